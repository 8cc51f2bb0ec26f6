#include "partition/compressed_splits.h"

#include <algorithm>

#include "base/sizes.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"

namespace rangesort::partition {
namespace {

constexpr int kMaxSplitsPerSegment = 4;
// The range count stays, so ranges grow as the input does. More growth than a sixteenth comes from
// many files or large ones, and is found while few maps have finished.
constexpr uint64_t kMaxGrowthDivisor = 16;

}  // namespace

CompressedInput describe_compressed_input(const proto::JobRecord& job) {
  const uint32_t record_size = job.request().record_size();
  const proto::PinnedInputs inputs(job);
  CompressedInput input;
  uint64_t file_end = 0;
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    const proto::InputFile& file = inputs.get_file(index);
    const uint64_t file_start = std::exchange(file_end, file_end + file.size_bytes() / record_size);
    if (!proto::is_compressed(file) || file_start == file_end) continue;
    if (file.decoder_bytes() > input.max_decoder_bytes) {
      input.max_decoder_bytes = file.decoder_bytes();
      input.max_decoder_url = file.url();
    }
    uint64_t begin_index = file_start;
    const auto end_segment = [&](uint64_t end_index) {
      if (begin_index < end_index) input.segments.push_back({begin_index, end_index});
      begin_index = end_index;
    };
    if (const auto points = job.entry_points().find(index); points != job.entry_points().end()) {
      for (const uint64_t offset_bytes : points->second.offsets()) {
        end_segment(file_start + divide_rounding_up(offset_bytes, record_size));
      }
    }
    end_segment(file_end);
  }
  return input;
}

void limit_splits_per_segment(const CompressedInput& input, std::set<uint64_t>& split_ends) {
  for (const auto& [begin_index, end_index] : input.segments) {
    const auto first = split_ends.upper_bound(begin_index);
    const auto last = split_ends.lower_bound(end_index);
    if (std::distance(first, last) < kMaxSplitsPerSegment) continue;
    split_ends.erase(first, last);
    for (int index = begin_index == 0 ? 1 : 0; index <= kMaxSplitsPerSegment; ++index) {
      split_ends.insert(begin_index + (end_index - begin_index) * index / kMaxSplitsPerSegment);
    }
  }
}

std::optional<std::vector<uint64_t>> extend_splits(const proto::JobRecord& job,
                                                   const std::vector<proto::InputFile>& files) {
  const uint32_t record_size = job.request().record_size();
  const proto::PinnedInputs inputs(job);
  const auto& old_ends = job.plan().split_ends();
  std::vector<uint64_t> added_counts(old_ends.size());
  uint64_t file_end = 0;
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    const uint64_t old_bytes = inputs.get_file(index).size_bytes();
    const proto::InputFile& file = files[index];
    file_end += old_bytes / record_size;
    if (file.size_bytes() < old_bytes ||
        !proto::has_room_for_decoder(job.plan().slot_bytes(), file.decoder_bytes())) {
      return std::nullopt;
    }
    if (file.size_bytes() == old_bytes) continue;
    const uint32_t run_id = std::ranges::lower_bound(old_ends, file_end) - old_ends.begin();
    if (old_bytes == 0 || job.runs().contains(run_id)) return std::nullopt;
    added_counts[run_id] += (file.size_bytes() - old_bytes) / record_size;
  }
  std::vector<uint64_t> split_ends(old_ends.begin(), old_ends.end());
  uint64_t added_count = 0;
  for (size_t run_id = 0; run_id < split_ends.size(); ++run_id) {
    added_count += added_counts[run_id];
    split_ends[run_id] += added_count;
  }
  if (added_count > file_end / kMaxGrowthDivisor) return std::nullopt;
  return split_ends;
}

uint64_t find_entry_offset(const proto::EntryPoints& points, uint64_t offset_bytes) {
  const auto next = std::ranges::upper_bound(points.offsets(), offset_bytes);
  return next == points.offsets().begin() ? 0 : *(next - 1);
}

void add_entry_points(const proto::EntryPoints& points, proto::Extent& extent) {
  const auto& offsets = points.offsets();
  const uint64_t end_offset = extent.offset_bytes() + extent.size_bytes();
  const auto first =
      std::ranges::lower_bound(offsets, find_entry_offset(points, extent.offset_bytes()));
  for (auto index = static_cast<int>(first - offsets.begin()); index < offsets.size(); ++index) {
    extent.mutable_entry_points()->add_offsets(offsets[index]);
    extent.mutable_entry_points()->add_compressed_offsets(points.compressed_offsets(index));
    if (offsets[index] >= end_offset) break;
  }
}

}  // namespace rangesort::partition
