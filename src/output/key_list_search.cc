#include "output/key_list_search.h"

#include <algorithm>

#include "base/parallel.h"

namespace rangesort::output {
namespace {

using Keys = std::span<const text::KeyInterval>;

// A search reads about 15 blocks, so it adds little to a part of this many.
constexpr uint64_t kMaxScannedBlockCount = 256;

// Searches one output. Not thread-safe.
class KeySearch {
 public:
  KeySearch(const OutputFiles& files, size_t output_index, const OutputFormat& format)
      : files_(files.get_url(), files.get_manifest()),
        locator_(files_, format, kOutputConcurrency),
        output_index_(output_index) {
    const Manifest& manifest = files.get_manifest();
    const uint64_t size_bytes = files.get_unit_start(manifest.ranges.size()) * manifest.record_size;
    block_record_count_ =
        std::max<uint64_t>(1, __uint128_t{manifest.record_count} * kMaxBlockBytes / size_bytes);
  }

  Status add_parts(Keys keys, RecordInterval positions, std::vector<OutputPart>& parts) {
    RS_ASSIGN_OR_RETURN(positions.begin, locator_.find_lower_bound(keys.front().begin, positions));
    if (const std::optional<std::string>& end = keys.back().end) {
      RS_ASSIGN_OR_RETURN(positions.end, locator_.find_lower_bound(*end, positions));
    }
    if (positions.get_count() == 0) return {};
    const uint64_t block_count = positions.get_count() / block_record_count_;
    if (keys.size() > 1 && block_count > std::min(keys.size(), kMaxScannedBlockCount)) {
      RS_RETURN_IF_ERROR(add_parts(keys.first(keys.size() / 2), positions, parts));
      return add_parts(keys.subspan(keys.size() / 2), positions, parts);
    }
    RS_ASSIGN_OR_RETURN(const RecordInterval units, locator_.locate_units(positions));
    parts.push_back({output_index_, positions, units});
    return {};
  }

 private:
  OutputFiles files_;
  RecordLocator locator_;
  const size_t output_index_;
  uint64_t block_record_count_;
};

}  // namespace

Result<std::vector<OutputPart>> locate_listed_keys(const KeyList& keys,
                                                   std::span<const SelectedInterval> intervals,
                                                   const OutputFormat& format,
                                                   const std::deque<OutputFiles>& files) {
  const Keys all_keys = keys.get_intervals();
  if (intervals.empty()) return std::vector<OutputPart>();
  // A search is a chain of round trips, so few outputs share the threads by slices of the list.
  const size_t slice_count =
      std::min(all_keys.size(), divide_rounding_up(kOutputConcurrency, intervals.size()));
  std::vector<std::vector<OutputPart>> parts_by_search(intervals.size() * slice_count);
  RS_RETURN_IF_ERROR(
      run_in_parallel(parts_by_search.size(), kOutputConcurrency, [&](size_t index, size_t) {
        const auto& [output_index, positions] = intervals[index / slice_count];
        const size_t begin = all_keys.size() * (index % slice_count) / slice_count;
        const size_t end = all_keys.size() * (index % slice_count + 1) / slice_count;
        return KeySearch(files[output_index], output_index, format)
            .add_parts(all_keys.subspan(begin, end - begin), positions, parts_by_search[index]);
      }));
  std::vector<OutputPart> parts;
  for (const std::vector<OutputPart>& found : parts_by_search) {
    parts.insert(parts.end(), found.begin(), found.end());
  }
  return parts;
}

}  // namespace rangesort::output
