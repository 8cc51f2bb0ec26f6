#include "worker/range_sources.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/aligned_buffer.h"
#include "sort/checksum.h"

namespace rangesort::worker {
namespace {

// Records are hashed, moved and hashed again in steps that stay in the processor's cache.
constexpr size_t kStepRecordCount = 2048;
// The indexes that a map reads ahead are outside the arena.
constexpr uint64_t kCursorBlockCount = 8;

output::SourceFilter make_filter(const proto::RangeSources& sources) {
  return output::make_source_filter(sources.column().source_count(), sources.retracted_indexes());
}

}  // namespace

RowSourceReader::RowSourceReader(const proto::RangeSources& sources)
    : first_index_(sources.first_index()),
      filter_(make_filter(sources)),
      cursor_(sources.column(), /*first_record_index=*/0, UINT64_MAX, kCursorBlockCount) {}

Result<std::optional<uint32_t>> RowSourceReader::read_source() {
  RS_ASSIGN_OR_RETURN(const std::span<const uint32_t> indexes, cursor_.read_indexes(1));
  if (!filter_.empty() && filter_[indexes[0]]) return std::nullopt;
  return first_index_ + indexes[0];
}

RetractionFilter::RetractionFilter(const storage::ExtentList& extents, uint32_t record_size)
    : extents_(extents),
      record_size_(record_size),
      has_retractions_(std::ranges::any_of(extents, [](const proto::Extent& extent) {
        return !extent.file().sources().retracted_indexes().empty();
      })) {}

void RetractionFilter::add_block(const input::RecordBlock& block) {
  if (parts_.empty() || parts_.back().extent_index != block.extent_index) {
    parts_.push_back({block.extent_index, block.offset_bytes / record_size_, 0});
  }
  parts_.back().record_count += block.records.size() / record_size_;
}

Result<RetractionFilter::Omission> RetractionFilter::omit_records(std::span<std::byte> load) {
  Omission omission;
  std::byte* live_end = load.data();
  for (Part part : std::exchange(parts_, {})) {
    const proto::RangeSources& sources = extents_[part.extent_index].file().sources();
    const output::SourceFilter filter = make_filter(sources);
    output::SourceColumnCursor cursor(sources.column(), part.first_record_index,
                                      part.first_record_index + part.record_count,
                                      kCursorBlockCount);
    while (part.record_count > 0) {
      std::span<const uint32_t> indexes;
      if (!filter.empty()) {
        RS_ASSIGN_OR_RETURN(indexes, cursor.read_indexes(kStepRecordCount));
      }
      const uint64_t count = filter.empty() ? part.record_count : indexes.size();
      part.record_count -= count;
      std::span<std::byte> records = take_prefix(load, count * record_size_);
      if (!filter.empty()) {
        omission.checksum += sort::compute_record_checksum(records, record_size_);
        records = records.first(output::omit_records(filter, indexes, records, record_size_));
        omission.checksum -= sort::compute_record_checksum(records, record_size_);
        omission.record_count += count - records.size() / record_size_;
      }
      std::memmove(live_end, records.data(), records.size());
      live_end += records.size();
    }
  }
  return omission;
}

}  // namespace rangesort::worker
