#include "output/record_locator.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <utility>

#include "base/parallel.h"

namespace rangesort::output {
namespace {

// Each round of a search reads kSearchFanOut - 1 blocks concurrently. Round trips decide the time
// on an object store, and bytes on a disk. See journal/key-lookup.md.
constexpr uint64_t kSearchFanOut = 4;
// From this many outputs, their binary searches keep a store busy, with a third fewer reads.
constexpr size_t kMinBinarySearchOutputCount = 8;
// The blocks of several searches in the largest file.
constexpr size_t kMaxCachedBlockCount = 128;

}  // namespace

RecordLocator::RecordLocator(OutputFiles& files, const sort::RecordLayout& layout,
                             size_t output_count)
    : files_(files),
      layout_(layout),
      fan_out_(output_count < kMinBinarySearchOutputCount ? kSearchFanOut : 2) {}

Result<uint64_t> RecordLocator::find_lower_bound(std::string_view key_prefix,
                                                 RecordInterval positions) {
  return find_partition_point([&](std::string_view key) { return key < key_prefix; }, positions);
}

Result<uint64_t> RecordLocator::find_upper_bound(std::string_view key_prefix,
                                                 RecordInterval positions) {
  return find_partition_point(
      [&](std::string_view key) { return key.substr(0, key_prefix.size()) <= key_prefix; },
      positions);
}

Result<std::string> RecordLocator::read_key(uint64_t position) {
  RS_RETURN_IF_ERROR(load_blocks({position}));
  const auto& [start, records] = *std::prev(blocks_.upper_bound(position));
  return layout_.get_normalized_key(&records[(position - start) * layout_.get_record_size()]);
}

Result<uint64_t> RecordLocator::find_partition_point(const KeyPredicate& is_left,
                                                     RecordInterval positions) {
  const std::vector<ManifestRange>& ranges = files_.get_manifest().ranges;
  const auto range = std::ranges::partition_point(ranges, is_left, &ManifestRange::last_key);
  const size_t range_index = range - ranges.begin();
  const uint64_t range_start = files_.get_range_start(range_index);
  const auto clamp_position = [&](uint64_t position) {
    return std::clamp(position, positions.begin, positions.end);
  };
  if (range == ranges.end() || !is_left(range->first_key)) return clamp_position(range_start);
  RecordInterval candidates = {clamp_position(range_start + 1),
                               clamp_position(range_start + range->record_count - 1)};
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
  const uint32_t record_size = layout_.get_record_size();
  for (const auto& block : blocks_) {
    const uint64_t begin = std::max(candidates.begin, block.first);
    const uint64_t end = std::min(candidates.end, block.first + block.second.size() / record_size);
    if (begin >= end) continue;
    const auto is_left_position = [&](uint64_t position) {
      return is_left(
          layout_.get_normalized_key(&block.second[(position - block.first) * record_size]));
    };
    const uint64_t point = *std::partition_point(
        boost::make_counting_iterator(begin), boost::make_counting_iterator(end), is_left_position);
    if (point > begin) candidates.begin = point;
    if (point < end) candidates.end = point;
  }
  return candidates;
}

Status RecordLocator::load_blocks(const std::vector<uint64_t>& positions) {
  RS_RETURN_IF_ERROR(files_.open_ranges({positions.front(), positions.front() + 1}));
  const size_t range_index = files_.find_range_index(positions.front());
  const uint64_t range_start = files_.get_range_start(range_index);
  const RangeReader& reader = files_.get_reader(range_index);
  if (blocks_.size() >= kMaxCachedBlockCount) blocks_.clear();
  std::vector<std::pair<RecordInterval, std::vector<std::byte>>> reads;
  for (const uint64_t position : positions) {
    const RecordInterval block = reader.find_block(position - range_start);
    if (blocks_.contains(range_start + block.begin)) continue;
    if (!reads.empty() && reads.back().first.begin == block.begin) continue;
    reads.emplace_back(block, block.get_count() * layout_.get_record_size());
  }
  RS_RETURN_IF_ERROR(run_in_parallel(reads.size(), reads.size(), [&](size_t index, size_t) {
    return reader.read_blocks(reads[index].first, reads[index].second);
  }));
  for (auto& [block, records] : reads) blocks_[range_start + block.begin] = std::move(records);
  return absl::OkStatus();
}

}  // namespace rangesort::output
