#include "worker/external_search.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <optional>

#include "output/block_checksums.h"
#include "partition/external_runs.h"

namespace rangesort::worker {
namespace {

using output::kMaxBlockBytes;
using output::RecordInterval;

// The end of a workspace holds stored frames, and the rest the blocks that one row can touch.
constexpr uint64_t kFrameBufferBytes = 2 * kMaxBlockBytes;
static_assert(partition::kExternalWorkspaceBytes >= kFrameBufferBytes + 2 * kMaxBlockBytes);

// Evenly spaced keys need two or three. After this many, the search only bisects.
constexpr int kMaxInterpolatedProbeCount = 6;

}  // namespace

ExternalFileSearch::ExternalFileSearch(const ExternalFile& file,
                                       const partition::KeyInterpolator& interpolator,
                                       std::span<std::byte> workspace)
    : file_(file), interpolator_(interpolator), workspace_(workspace) {
  RS_CHECK(workspace.size() >=
           partition::get_search_workspace_bytes(file.get_range().max_row_bytes()));
  RS_CHECK(samples_.ParseFromString(file.get_range().samples()));
}

ExternalFileSearch::Bounds ExternalFileSearch::locate_by_samples(const sort::Cut& cut) const {
  const proto::SortedRange& range = file_.get_range();
  const auto is_left = [&](const std::string& key, uint64_t offset) {
    return sort::Cut{key, file_.run_id_, range.first_ordinal() + offset} < cut;
  };
  if (!is_left(range.first_key(), 0)) return {};
  if (is_left(range.last_key(), range.unit_count() - 1)) {
    return {{range.unit_count(), range.unit_count()}};
  }
  const int index = *std::partition_point(
      boost::make_counting_iterator(0), boost::make_counting_iterator(samples_.keys_size()),
      [&](int index) { return is_left(samples_.keys(index), samples_.offsets(index)); });
  const bool is_last = index == samples_.keys_size();
  return {{index == 0 ? 0 : samples_.offsets(index - 1),
           is_last ? range.unit_count() : samples_.offsets(index)},
          index == 0 ? range.first_key() : samples_.keys(index - 1),
          is_last ? range.last_key() : samples_.keys(index)};
}

// Returns the first record of the last block in which one starts at or before `offset`.
Result<uint64_t> ExternalFileSearch::find_first_record(uint64_t offset) const {
  const output::RangeReader& reader = file_.reader_;
  if (!file_.format_.is_text()) return reader.find_block(offset).begin;
  const uint64_t position = file_.header_bytes_ + offset;
  for (uint64_t index = position / kMaxBlockBytes + 1; index-- > 0;) {
    const Result<output::BlockEntry> entry = reader.read_block_entry(index);
    RS_RETURN_IF_ERROR(file_.describe_error(entry.status()));
    if (!entry->record_offset) continue;
    const uint64_t start = index * kMaxBlockBytes + *entry->record_offset;
    if (start < file_.header_bytes_) break;
    if (start <= position) return start - file_.header_bytes_;
  }
  return file_.make_corruption_error("its block index is corrupt");
}

// Returns the units from `offset` to the end of the last record that starts in its block, at least.
Result<std::span<const std::byte>> ExternalFileSearch::load_block(uint64_t offset) {
  const output::RangeReader& reader = file_.reader_;
  const uint64_t position = file_.header_bytes_ + offset;
  RecordInterval blocks = reader.find_block(position);
  if (file_.format_.is_text()) {
    const Result<uint64_t> end = reader.find_record_start(
        position / kMaxBlockBytes + 1,
        std::min(blocks.end + file_.get_range().max_row_bytes(), reader.get_unit_count()));
    RS_RETURN_IF_ERROR(file_.describe_error(end.status()));
    blocks.end = reader.find_block(*end - 1).end;
  }
  if (blocks.begin < loaded_units_.begin || blocks.end > loaded_units_.end) {
    const std::span<std::byte> bytes = workspace_.first(blocks.get_count() * file_.unit_size_);
    RS_RETURN_IF_ERROR(
        file_.describe_error(reader.read_blocks(blocks, bytes, workspace_.subspan(bytes.size()))));
    loaded_units_ = blocks;
    loaded_bytes_ = bytes;
  }
  return loaded_bytes_.subspan((position - loaded_units_.begin) * file_.unit_size_);
}

// Returns where the cut is if the keys within the bounds are evenly spaced.
std::optional<double> ExternalFileSearch::interpolate_offset(const sort::Cut& cut,
                                                             const Bounds& bounds) const {
  // A cut that was taken from this run has its own offset.
  if (cut.run_id == file_.run_id_ && cut.ordinal > file_.get_range().first_ordinal()) {
    return cut.ordinal - file_.get_range().first_ordinal();
  }
  const double distance = interpolator_.measure_distance(bounds.lower_key, bounds.upper_key);
  if (distance == 0) return std::nullopt;
  return static_cast<double>(bounds.offsets.begin) +
         interpolator_.measure_distance(bounds.lower_key, cut.key) / distance *
             static_cast<double>(bounds.offsets.get_count());
}

// Returns where the cut is if the keys continue as in `probe`. Ids are often evenly spaced only
// within clusters. The estimate for a cut in another cluster is then beyond the bounds.
std::optional<double> ExternalFileSearch::extrapolate_offset(const sort::Cut& cut,
                                                             const Bounds& probe) const {
  const double distance = interpolator_.measure_distance(probe.lower_key, probe.upper_key);
  if (distance == 0) return std::nullopt;
  const double density = static_cast<double>(probe.offsets.get_count()) / distance;
  return cut.key < probe.upper_key
             ? static_cast<double>(probe.offsets.begin) -
                   density * interpolator_.measure_distance(cut.key, probe.lower_key)
             : static_cast<double>(probe.offsets.end) +
                   density * interpolator_.measure_distance(probe.upper_key, cut.key);
}

// Moves at least one bound, by the records of the block of `probe_offset`. Unless the cut is among
// those records, returns their offsets and their first and last key.
Result<ExternalFileSearch::Bounds> ExternalFileSearch::narrow_bounds(const sort::Cut& cut,
                                                                     uint64_t probe_offset,
                                                                     Bounds& bounds) {
  RS_RETURN_IF_ERROR(file_.fetch_metadata(probe_offset));
  RS_ASSIGN_OR_RETURN(uint64_t start, find_first_record(probe_offset));
  start = std::max(start, bounds.offsets.begin);
  RS_ASSIGN_OR_RETURN(std::span<const std::byte> bytes, load_block(start));
  bytes = bytes.first(std::min(bytes.size(), (bounds.offsets.end - start) * file_.unit_size_));
  Bounds probe = {{start, start}};
  uint64_t left_end = start;
  if (file_.format_.is_text()) {
    const auto add_row = [&](const sort::RowContent& row, uint64_t offset) {
      probe.offsets.end = offset + row.record.size();
      probe.upper_key = sort::truncate_key(row.key);
      if (offset == start) probe.lower_key = probe.upper_key;
      if (left_end == offset && file_.is_left_of_cut(row, offset, cut)) {
        left_end = probe.offsets.end;
      }
      return left_end == start || left_end == probe.offsets.end;
    };
    RS_RETURN_IF_ERROR(file_.visit_rows(bytes, start, add_row).status());
  } else {
    const sort::RecordLayout& layout = file_.format_.get_layout();
    probe = {{start, start + bytes.size() / file_.unit_size_},
             layout.get_normalized_key(bytes.data()),
             layout.get_normalized_key(bytes.last(file_.unit_size_).data())};
    left_end += file_.count_left_records(bytes, start, cut);
  }
  if (probe.offsets.end == start) {
    return file_.make_corruption_error("a key sample is within a record");
  }
  if (left_end > start) bounds.offsets.begin = left_end;
  if (left_end < probe.offsets.end) bounds.offsets.end = left_end;
  return probe;
}

Result<RecordInterval> ExternalFileSearch::locate_cut(const sort::Cut& cut, bool is_exact) {
  Bounds bounds = locate_by_samples(cut);
  RecordInterval& offsets = bounds.offsets;
  if (offsets.begin < min_cut_offset_) {
    offsets = {min_cut_offset_, std::max(offsets.end, min_cut_offset_)};
    bounds.lower_key = previous_cut_key_;
  }
  std::optional<double> estimate = interpolate_offset(cut, bounds);
  const uint64_t max_count = is_exact ? 0 : 2 * output::get_block_record_count(file_.unit_size_);
  for (int estimate_count = 0; offsets.get_count() > max_count;) {
    uint64_t offset = offsets.begin + offsets.get_count() / 2;
    if (estimate && *estimate >= static_cast<double>(offsets.begin) &&
        *estimate <= static_cast<double>(offsets.end) &&
        ++estimate_count <= kMaxInterpolatedProbeCount) {
      offset = std::clamp(static_cast<uint64_t>(*estimate), offsets.begin, offsets.end - 1);
    }
    RS_ASSIGN_OR_RETURN(const Bounds probe, narrow_bounds(cut, offset, bounds));
    estimate = extrapolate_offset(cut, probe);
  }
  min_cut_offset_ = offsets.begin;
  previous_cut_key_ = cut.key;
  return offsets;
}

Result<std::string> ExternalFileSearch::read_key(uint64_t offset) {
  RS_RETURN_IF_ERROR(file_.fetch_metadata(offset));
  if (!file_.format_.is_text()) {
    RS_ASSIGN_OR_RETURN(const std::span<const std::byte> records, load_block(offset));
    return file_.format_.get_layout().get_normalized_key(records.data());
  }
  RS_ASSIGN_OR_RETURN(uint64_t start, find_first_record(offset));
  if (last_row_offset_ <= offset) start = std::max(start, last_row_offset_);
  std::optional<std::string> key;
  const auto is_before = [&](const sort::RowContent& row, uint64_t row_offset) {
    if (row_offset + row.record.size() > offset) key = sort::truncate_key(row.key);
    return !key;
  };
  RS_ASSIGN_OR_RETURN(const std::span<const std::byte> bytes, load_block(start));
  RS_ASSIGN_OR_RETURN(last_row_offset_, file_.visit_rows(bytes, start, is_before));
  if (!key) return file_.make_corruption_error("its block index is corrupt");
  return *std::move(key);
}

}  // namespace rangesort::worker
