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

void set_pinned_inputs(JobRecord& job, std::vector<InputFile> files) {
  uint64_t stored_bytes = 0;
  for (const InputFile& file : files) stored_bytes += get_stored_bytes(file);
  job.set_stored_input_bytes(stored_bytes);
  job.clear_unpacked_inputs();
  job.clear_repinned_versions();
  job.clear_packed_inputs();
  PackedInputs& packed = *job.mutable_packed_inputs();
  packed.set_file_count(files.size());
  InputFileList list;
  for (size_t index = 0; index < files.size(); ++index) {
    *list.add_files() = std::move(files[index]);
    if ((index + 1) % kFilesPerBlock != 0 && index + 1 < files.size()) continue;
    add_block(list, packed);
    list.Clear();
  }
}

uint32_t PinnedInputs::get_count() const {
  return job_.has_packed_inputs() ? job_.packed_inputs().file_count() : job_.unpacked_inputs_size();
}

const InputFile& PinnedInputs::get_file(uint32_t index) const {
  RS_CHECK(index < get_count());
  if (job_.has_packed_inputs() && block_index_ != index / kFilesPerBlock) {
    block_index_ = index / kFilesPerBlock;
    decode_block(job_.packed_inputs().blocks(static_cast<int>(*block_index_)), block_);
  }
  const InputFile& file = job_.has_packed_inputs()
                              ? block_.files(static_cast<int>(index % kFilesPerBlock))
                              : job_.unpacked_inputs(static_cast<int>(index));
  const auto version = job_.repinned_versions().find(index);
  if (version == job_.repinned_versions().end()) return file;
  repinned_file_ = file;
  repinned_file_.set_version(version->second);
  return repinned_file_;
}

}  // namespace rangesort::proto
