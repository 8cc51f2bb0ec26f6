#include "input/content_digests.h"

#include <algorithm>
#include <vector>

#include "base/sizes.h"
#include "input/file_measurement.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

// Amortizes the latency of a request, and keeps kStorageConcurrency comparisons within 64 MiB.
constexpr uint64_t kComparisonBufferBytes = 4 * kMiB;

}  // namespace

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

Result<proto::ContentDigest> compute_digest(const proto::Extent& extent, uint32_t record_size) {
  sort::Extents extents;
  *extents.Add() = extent;
  std::vector<std::byte> buffer(
      std::clamp<uint64_t>(extent.size_bytes(), record_size, kComparisonBufferBytes));
  InputReader reader(extents);
  RS_ASSIGN_OR_RETURN(const sort::ContentDigests digests,
                      compute_extent_digests(extents, reader, record_size, buffer));
  return digests[0];
}

Result<bool> has_same_content(const proto::InputFile& file, const proto::ContentDigest& digest,
                              uint32_t record_size) {
  if (proto::is_empty_stream(file)) return is_still_empty(file);
  RS_ASSIGN_OR_RETURN(
      const proto::ContentDigest current,
      compute_digest(storage::make_extent(file, 0, file.size_bytes()), record_size));
  return sort::is_same_content(current, digest);
}

}  // namespace rangesort::input
