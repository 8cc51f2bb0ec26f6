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

void add_block(const InputFileList& list, PackedInputs& packed) {
  const std::string content = list.SerializeAsString();
  const auto size_bytes = static_cast<int>(content.size());
  std::string buffer(LZ4_compressBound(size_bytes), '\0');
  const int compressed_bytes = LZ4_compress_default(content.data(), buffer.data(), size_bytes,
                                                    static_cast<int>(buffer.size()));
  RS_CHECK(compressed_bytes > 0);
  PackedInputs::Block& block = *packed.add_blocks();
  block.set_size_bytes(size_bytes);
  block.set_compressed_content(buffer.data(), compressed_bytes);
}

// The log's checksum has covered `block`.
void decode_block(const PackedInputs::Block& block, InputFileList& list) {
  const std::string& compressed = block.compressed_content();
  const auto size_bytes = static_cast<int>(block.size_bytes());
  std::string content(size_bytes, '\0');
  RS_CHECK(LZ4_decompress_safe(compressed.data(), content.data(),
                               static_cast<int>(compressed.size()), size_bytes) == size_bytes);
  RS_CHECK(list.ParseFromString(content));
}

}  // namespace

InputSet pack_input_set(std::vector<InputFile> files) {
  InputSet input;
  InputSize& size = *input.mutable_size();
  input.mutable_packed_inputs()->set_file_count(files.size());
  InputFileList list;
  for (size_t index = 0; index < files.size(); ++index) {
    size.set_input_bytes(size.input_bytes() + files[index].size_bytes());
    size.set_is_estimated(size.is_estimated() || files[index].is_size_estimated());
    input.set_stored_bytes(input.stored_bytes() + get_stored_bytes(files[index]));
    *list.add_files() = std::move(files[index]);
    if ((index + 1) % kFilesPerBlock != 0 && index + 1 < files.size()) continue;
    add_block(list, *input.mutable_packed_inputs());
    list.Clear();
  }
  return input;
}

void set_pinned_inputs(JobRecord& job, std::vector<InputFile> files) {
  InputSet input = pack_input_set(std::move(files));
  *job.mutable_packed_inputs() = std::move(*input.mutable_packed_inputs());
  job.set_input_bytes(input.size().input_bytes());
  job.set_is_size_estimated(input.size().is_estimated());
  job.set_stored_input_bytes(input.stored_bytes());
}

void set_pinned_versions(JobRecord& job,
                         const google::protobuf::Map<uint32_t, std::string>& versions) {
  std::vector<InputFile> files = PinnedInputs(job).copy_files();
  for (const auto& [index, version] : versions) files.at(index).set_version(version);
  set_pinned_inputs(job, std::move(files));
}

const InputFile& PinnedInputs::get_file(uint32_t index) const {
  RS_CHECK(index < get_count());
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
