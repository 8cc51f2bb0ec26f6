#include "input/content_digests.h"

#include <algorithm>

#include "storage/extents.h"

namespace rangesort::input {

Result<sort::ContentDigests> compute_extent_digests(
    const sort::Extents& extents, InputReader& reader, uint32_t record_size,
    std::span<std::byte> buffer, const std::function<Status(double)>& set_progress) {
  sort::ExtentDigester digester(extents, record_size);
  const uint64_t total_bytes = storage::get_total_bytes(extents);
  const uint64_t read_size = storage::get_read_size(buffer.size(), record_size);
  uint64_t read_bytes = 0;
  const auto add_read_bytes = [&](uint64_t size_bytes) {
    read_bytes += size_bytes;
    return set_progress ? set_progress(static_cast<double>(read_bytes) / reader.get_work_bytes())
                        : Status();
  };
  for (uint64_t offset_bytes = 0; offset_bytes < total_bytes; offset_bytes += read_size) {
    const std::span<std::byte> records =
        buffer.first(std::min(read_size, total_bytes - offset_bytes));
    RS_RETURN_IF_ERROR(reader.read_next(records, add_read_bytes));
    digester.add_records(offset_bytes, records);
  }
  return digester.get_digests();
}

}  // namespace rangesort::input
