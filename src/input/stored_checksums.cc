#include "input/stored_checksums.h"

#include "input/prefetcher.h"
#include "proto/input_file.h"
#include "sort/byte_hash.h"

namespace rangesort::input {

Result<std::vector<uint64_t>> compute_stored_checksums(
    const storage::ExtentList& extents, std::span<std::byte> buffer,
    const std::function<Status(double fraction)>& set_progress) {
  std::vector<Prefetcher::Request> requests;
  uint64_t total_bytes = 0;
  for (const proto::Extent& extent : extents) {
    const proto::InputFile& file = extent.file();
    const uint64_t offset = file.header_bytes() + extent.offset_bytes();
    requests.push_back(proto::is_compressed(file)
                           ? Prefetcher::Request{&file, 0, file.compressed_bytes()}
                           : Prefetcher::Request{&file, offset, offset + extent.size_bytes()});
    total_bytes += requests.back().expected_end_offset - requests.back().begin_offset;
  }
  Prefetcher prefetcher(requests, buffer);
  std::vector<uint64_t> checksums;
  uint64_t read_bytes = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    sort::ByteHasher hasher;
    for (uint64_t offset = requests[index].begin_offset;
         offset < requests[index].expected_end_offset;) {
      RS_ASSIGN_OR_RETURN(const std::span<const std::byte> bytes,
                          prefetcher.read_bytes(index, offset));
      hasher.add_bytes(bytes);
      offset += bytes.size();
      read_bytes += bytes.size();
      RS_RETURN_IF_ERROR(
          set_progress(static_cast<double>(read_bytes) / static_cast<double>(total_bytes)));
    }
    checksums.push_back(hasher.get_hash());
  }
  return checksums;
}

}  // namespace rangesort::input
