#include "input/stored_checksums.h"

#include "input/prefetcher.h"
#include "sort/byte_hash.h"

namespace rangesort::input {

Result<std::vector<uint64_t>> compute_stored_checksums(
    const storage::ExtentList& extents, std::span<std::byte> buffer,
    const std::function<Status(double fraction)>& set_progress) {
  std::vector<Prefetcher::Request> requests;
  uint64_t total_bytes = 0;
  for (const proto::Extent& extent : extents) {
    requests.push_back({&extent.file(), 0, extent.file().compressed_bytes()});
    total_bytes += extent.file().compressed_bytes();
  }
  Prefetcher prefetcher(requests, buffer);
  std::vector<uint64_t> checksums;
  uint64_t read_bytes = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    sort::ByteHasher hasher;
    for (uint64_t offset = 0; offset < requests[index].expected_end_offset;) {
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
