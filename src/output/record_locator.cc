#include "output/record_locator.h"

#include <algorithm>
#include <utility>

#include "base/sizes.h"
#include "storage/extents.h"

namespace rangesort::output {
namespace {

// Each round of a search reads kSearchFanOut - 1 records concurrently, because on an object store
// the number of round trips decides the time. See journal/key-lookup.md.
constexpr uint64_t kSearchFanOut = 8;
// An interval this small is read whole.
constexpr uint64_t kFinalReadBytes = 128 * kKiB;
constexpr uint64_t kMaxFinalRecordCount = 2048;

}  // namespace

RecordLocator::RecordLocator(std::string output_url, const Manifest& manifest,
                             const sort::RecordLayout& layout)
    : output_url_(std::move(output_url)),
      manifest_(manifest),
      layout_(layout),
      range_starts_{0},
      files_(manifest.ranges.size()) {
  for (const ManifestRange& range : manifest.ranges) {
    range_starts_.push_back(range_starts_.back() + range.record_count);
  }
}

size_t RecordLocator::find_range_index(uint64_t position) const {
  return std::ranges::upper_bound(range_starts_, position) - range_starts_.begin() - 1;
}

Result<uint64_t> RecordLocator::find_lower_bound(std::string_view key_prefix) {
  return find_partition_point([&](std::string_view key) { return key < key_prefix; });
}

Result<uint64_t> RecordLocator::find_upper_bound(std::string_view key_prefix) {
  return find_partition_point(
      [&](std::string_view key) { return key.substr(0, key_prefix.size()) <= key_prefix; });
}

Result<uint64_t> RecordLocator::find_field_boundary(uint64_t position, uint64_t begin,
                                                    uint64_t end) {
  // With the neighbors' keys, the searches for a value with few records need no further read.
  const size_t range_index = find_range_index(position);
  const uint64_t radius =
      std::min(kMaxFinalRecordCount, kFinalReadBytes / manifest_.record_size) / 2;
  const uint64_t first = position - std::min(radius, position - range_starts_[range_index]);
  RS_RETURN_IF_ERROR(
      read_keys({first}, std::min(position + radius, range_starts_[range_index + 1]) - first));

  const std::string value = known_keys_.at(position).substr(0, layout_.get_first_field_size());
  RS_ASSIGN_OR_RETURN(uint64_t lower, find_lower_bound(value));
  RS_ASSIGN_OR_RETURN(uint64_t upper, find_upper_bound(value));
  lower = std::clamp(lower, begin, position);
  upper = std::clamp(upper, position, end);
  return position - lower <= upper - position ? lower : upper;
}

Result<std::span<const proto::InputFile>> RecordLocator::pin_files(size_t first_index,
                                                                   size_t last_index) {
  const std::span<proto::InputFile> files =
      std::span(files_).subspan(first_index, last_index - first_index + 1);
  RS_RETURN_IF_ERROR(pin_range_files(
      output_url_, std::span(manifest_.ranges).subspan(first_index, files.size()), files));
  return files;
}

Result<uint64_t> RecordLocator::find_partition_point(
    const std::function<bool(std::string_view key)>& is_left) {
  const auto range =
      std::ranges::partition_point(manifest_.ranges, is_left, &ManifestRange::last_key);
  const size_t range_index = range - manifest_.ranges.begin();
  if (range == manifest_.ranges.end() || !is_left(range->first_key)) {
    return range_starts_[range_index];
  }
  // The record at `left` satisfies is_left, and the one at `right` does not.
  uint64_t left = range_starts_[range_index];
  uint64_t right = range_starts_[range_index + 1] - 1;
  while (true) {
    for (auto known = known_keys_.upper_bound(left);
         known != known_keys_.end() && known->first < right; ++known) {
      (is_left(known->second) ? left : right) = known->first;
    }
    if (right - left <= 1) return right;
    const uint64_t unknown_count = right - left - 1;
    if (unknown_count < kSearchFanOut ||
        (unknown_count <= kMaxFinalRecordCount &&
         unknown_count * manifest_.record_size <= kFinalReadBytes)) {
      RS_RETURN_IF_ERROR(read_keys({left + 1}, unknown_count));
      continue;
    }
    std::vector<uint64_t> positions;
    for (uint64_t part = 1; part < kSearchFanOut; ++part) {
      positions.push_back(left + (right - left) / kSearchFanOut * part);
    }
    RS_RETURN_IF_ERROR(read_keys(positions, 1));
  }
}

Status RecordLocator::read_keys(const std::vector<uint64_t>& positions, uint64_t record_count) {
  const size_t range_index = find_range_index(positions.front());
  const uint64_t record_size = manifest_.record_size;
  RS_ASSIGN_OR_RETURN(const auto files, pin_files(range_index, range_index));
  storage::ExtentList extents;
  for (const uint64_t position : positions) {
    *extents.Add() =
        storage::make_extent(files.front(), (position - range_starts_[range_index]) * record_size,
                             record_count * record_size);
  }
  std::vector<std::byte> records(storage::get_total_bytes(extents));
  RS_RETURN_IF_ERROR(storage::read_extents(extents, 0, records));
  const std::byte* record = records.data();
  for (const uint64_t position : positions) {
    for (uint64_t index = 0; index < record_count; ++index, record += record_size) {
      known_keys_.emplace(position + index, layout_.get_normalized_key(record));
    }
  }
  return absl::OkStatus();
}

}  // namespace rangesort::output
