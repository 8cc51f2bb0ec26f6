#include "output/record_locator.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <utility>

#include "base/parallel.h"
#include "sort/record_format.h"

namespace rangesort::output {
namespace {

// Each round of a search reads kSearchFanOut - 1 blocks concurrently. Round trips decide the time
// on an object store, and bytes on a disk. See journal/key-lookup.md.
constexpr uint64_t kSearchFanOut = 4;
// From this many outputs, their binary searches keep a store busy, with a third fewer reads.
constexpr size_t kMinBinarySearchOutputCount = 8;
// The blocks of several searches in the largest file.
constexpr uint64_t kMaxCachedBytes = 128 * kMaxBlockBytes;

}  // namespace

RecordLocator::RecordLocator(OutputFiles& files, const OutputFormat& format, size_t output_count)
    : files_(files),
      format_(format),
      fan_out_(output_count < kMinBinarySearchOutputCount ? kSearchFanOut : 2) {}

Result<uint64_t> RecordLocator::find_lower_bound(std::string_view key_prefix,
                                                 RecordInterval positions) {
  return find_partition_point([&](std::string_view key) { return key < key_prefix; }, key_prefix,
                              positions);
}

Result<uint64_t> RecordLocator::find_upper_bound(std::string_view key_prefix,
                                                 RecordInterval positions) {
  return find_partition_point(
      [&](std::string_view key) { return key.substr(0, key_prefix.size()) <= key_prefix; },
      key_prefix, positions);
}

Result<uint64_t> RecordLocator::find_value_end(std::string_view first_value,
                                               RecordInterval positions) {
  return find_partition_point(
      [&](std::string_view key) { return format_.get_first_field(key) <= first_value; },
      first_value, positions);
}

Result<std::string> RecordLocator::read_first_value(uint64_t position) {
  RS_RETURN_IF_ERROR(load_blocks({position}));
  const auto& [start, block] = *std::prev(blocks_.upper_bound(position));
  return std::string(format_.get_first_field(block.get_key(position - start)));
}

Result<RecordInterval> RecordLocator::locate_units(RecordInterval positions) {
  if (!format_.is_text()) return positions;
  RS_ASSIGN_OR_RETURN(const uint64_t begin, locate_unit(positions.begin));
  RS_ASSIGN_OR_RETURN(const uint64_t end, locate_unit(positions.end));
  return RecordInterval{begin, end};
}

Result<uint64_t> RecordLocator::locate_unit(uint64_t position) {
  const size_t range_index = files_.find_range_index(position);
  const uint64_t unit_start = files_.get_unit_start(range_index);
  if (position == files_.get_range_start(range_index)) return unit_start;
  RS_RETURN_IF_ERROR(load_blocks({position}));
  const auto& [start, block] = *std::prev(blocks_.upper_bound(position));
  return unit_start + block.get_offset_bytes(position - start);
}

Result<uint64_t> RecordLocator::find_partition_point(const KeyPredicate& is_left,
                                                     std::string_view bound,
                                                     RecordInterval positions) {
  // A key of the manifest that was truncated within `bound` may be on either side of it.
  const auto is_undecided = [&](std::string_view key) {
    return format_.is_text() && key.size() == sort::kMaxCutKeySize && bound.starts_with(key);
  };
  const std::vector<ManifestRange>& ranges = files_.get_manifest().ranges;
  const auto find_range_start = [&](const auto& is_left_range) {
    return files_.get_range_start(std::ranges::partition_point(ranges, is_left_range) -
                                  ranges.begin());
  };
  const uint64_t begin = find_range_start([&](const ManifestRange& range) {
    return !is_undecided(range.last_key) && is_left(range.last_key);
  });
  const uint64_t end = find_range_start([&](const ManifestRange& range) {
    return is_undecided(range.first_key) || is_left(range.first_key);
  });
  const auto clamp_position = [&](uint64_t position) {
    return std::clamp(position, positions.begin, positions.end);
  };
  if (begin >= end) return clamp_position(begin);
  // Otherwise the first and the last record are on different sides.
  const uint64_t known_count = bound.size() < sort::kMaxCutKeySize || !format_.is_text() ? 1 : 0;
  RecordInterval candidates = {clamp_position(begin + known_count),
                               clamp_position(end - known_count)};
  while (true) {
    candidates = search_cached_blocks(candidates, is_left);
    if (candidates.begin >= candidates.end) return candidates.end;
    std::vector<uint64_t> probes;
    for (uint64_t part = 1; part < fan_out_; ++part) {
      probes.push_back(candidates.begin + candidates.get_count() / fan_out_ * part);
    }
    RS_RETURN_IF_ERROR(load_blocks(probes));
  }
}

RecordInterval RecordLocator::search_cached_blocks(RecordInterval candidates,
                                                   const KeyPredicate& is_left) const {
  for (const auto& block : blocks_) {
    const uint64_t begin = std::max(candidates.begin, block.first);
    const uint64_t end = std::min(candidates.end, block.first + block.second.get_record_count());
    if (begin >= end) continue;
    const auto is_left_position = [&](uint64_t position) {
      return is_left(block.second.get_key(position - block.first));
    };
    const uint64_t point = *std::partition_point(
        boost::make_counting_iterator(begin), boost::make_counting_iterator(end), is_left_position);
    if (point > begin) candidates.begin = point;
    if (point < end) candidates.end = point;
  }
  return candidates;
}

Status RecordLocator::load_blocks(const std::vector<uint64_t>& positions) {
  struct BlockRead {
    const RangeReader* reader;
    uint64_t start;
    BlockLocation location;
    SearchBlock block;
  };
  if (cached_bytes_ >= kMaxCachedBytes) {
    blocks_.clear();
    cached_bytes_ = 0;
  }
  std::vector<BlockRead> reads;
  for (const uint64_t position : positions) {
    RS_RETURN_IF_ERROR(files_.open_ranges({position, position + 1}));
    const size_t range_index = files_.find_range_index(position);
    const uint64_t range_start = files_.get_range_start(range_index);
    const RangeReader& reader = files_.get_reader(range_index);
    RS_ASSIGN_OR_RETURN(
        const BlockLocation location,
        locate_block(format_, reader, files_.get_manifest().ranges[range_index].record_count,
                     position - range_start));
    const uint64_t start = range_start + location.records.begin;
    if (const auto cached = blocks_.find(start); cached != blocks_.end()) {
      if (position - start < cached->second.get_record_count()) continue;
    }
    if (reads.empty() || reads.back().start != start ||
        reads.back().location.units.begin != location.units.begin) {
      reads.push_back({&reader, start, location});
    }
  }
  RS_RETURN_IF_ERROR(run_in_parallel(reads.size(), reads.size(), [&](size_t index, size_t) {
    return reads[index].block.read_records(format_, *reads[index].reader, reads[index].location);
  }));
  for (BlockRead& read : reads) {
    cached_bytes_ += read.block.get_memory_bytes();
    blocks_[read.start] = std::move(read.block);
  }
  return absl::OkStatus();
}

}  // namespace rangesort::output
