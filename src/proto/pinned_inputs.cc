#include "proto/pinned_inputs.h"

#include <lz4.h>

#include <string>

#include "base/status.h"
#include "proto/input_file.h"

namespace rangesort::proto {
namespace {

// Part of the stored format. The directory that a block repeats then costs a byte for each file,
// and decoding a block takes about 20 microseconds.
constexpr uint32_t kFilesPerBlock = 128;

// Valid until this thread's next call. A block with digests has about 1 MB, and a new buffer of
// that size costs more in page faults than the block's encoding.
char* get_scratch_buffer(size_t size_bytes) {
  thread_local std::string buffer;
  if (buffer.size() < size_bytes) buffer.resize(size_bytes);
  return buffer.data();
}

void move_block(InputFileList& list, PackedInputs& packed) {
  const auto size_bytes = static_cast<int>(list.ByteSizeLong());
  const int max_compressed_bytes = LZ4_compressBound(size_bytes);
  char* const content = get_scratch_buffer(static_cast<size_t>(size_bytes) + max_compressed_bytes);
  char* const buffer = content + size_bytes;
  list.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(content));
  const int compressed_bytes =
      LZ4_compress_default(content, buffer, size_bytes, max_compressed_bytes);
  RS_CHECK(compressed_bytes > 0);
  PackedInputs::Block& block = *packed.add_blocks();
  block.set_size_bytes(size_bytes);
  block.set_compressed_content(buffer, compressed_bytes);
  packed.set_file_count(packed.file_count() + list.files_size());
  list.Clear();
}

// The log's checksum has covered `block`.
void decode_block(const PackedInputs::Block& block, InputFileList& list) {
  const std::string& compressed = block.compressed_content();
  const auto size_bytes = static_cast<int>(block.size_bytes());
  char* const content = get_scratch_buffer(size_bytes);
  RS_CHECK(LZ4_decompress_safe(compressed.data(), content, static_cast<int>(compressed.size()),
                               size_bytes) == size_bytes);
  RS_CHECK(list.ParseFromArray(content, size_bytes));
}

}  // namespace

void InputPacker::add_file(InputFile file) {
  InputSize& size = *input_.mutable_size();
  size.set_input_bytes(size.input_bytes() + file.size_bytes());
  size.set_is_estimated(size.is_estimated() || file.is_size_estimated());
  input_.set_stored_bytes(input_.stored_bytes() + get_stored_bytes(file));
  *block_.add_files() = std::move(file);
  if (block_.files_size() == kFilesPerBlock) move_block(block_, *input_.mutable_packed_inputs());
}

InputSet InputPacker::finish_set() && {
  if (!block_.files().empty()) move_block(block_, *input_.mutable_packed_inputs());
  return std::move(input_);
}

InputSet pack_input_set(std::vector<InputFile> files) {
  InputPacker packer;
  for (InputFile& file : files) packer.add_file(std::move(file));
  return std::move(packer).finish_set();
}

void set_pinned_inputs(JobRecord& job, std::vector<InputFile> files) {
  set_input_set(job, pack_input_set(std::move(files)));
}

void set_input_set(JobRecord& job, InputSet input) {
  *job.mutable_packed_inputs() = std::move(*input.mutable_packed_inputs());
  job.set_input_bytes(input.size().input_bytes());
  job.set_is_size_estimated(input.size().is_estimated());
  job.set_stored_input_bytes(input.stored_bytes());
}

void set_pinned_versions(JobRecord& job,
                         const google::protobuf::Map<uint32_t, std::string>& versions) {
  const PinnedInputs inputs(job);
  InputPacker packer;
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    InputFile file = inputs.get_file(index);
    if (versions.contains(index)) file.set_version(versions.at(index));
    packer.add_file(std::move(file));
  }
  set_input_set(job, std::move(packer).finish_set());
}

const InputFile& PinnedInputs::get_file(uint32_t index) const {
  RS_CHECK(index < get_count());
  if (!files_.empty()) return files_[index];
  if (block_index_ != index / kFilesPerBlock) {
    block_index_ = index / kFilesPerBlock;
    decode_block(packed_.blocks(static_cast<int>(*block_index_)), block_);
  }
  return block_.files(static_cast<int>(index % kFilesPerBlock));
}

std::vector<InputFile> PinnedInputs::copy_files() const {
  std::vector<InputFile> files;
  files.reserve(get_count());
  for (const InputFile& file : get_files()) files.push_back(file);
  return files;
}

}  // namespace rangesort::proto
