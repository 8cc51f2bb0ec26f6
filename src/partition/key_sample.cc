#include "partition/key_sample.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "base/memory_layout.h"
#include "base/s3_url.h"
#include "partition/boundary_placement.h"
#include "partition/cut_memory.h"
#include "partition/planner.h"
#include "partition/text_memory.h"
#include "partition/value_bounds.h"
#include "proto/input_file.h"
#include "sort/cut_message.h"
#include "sort/record_sorter.h"

namespace rangesort::partition {
namespace {

// Predicted range sizes, relative to the mean, that may be used to keep values whole. They leave
// room for the sample's error below the balance limit of 1.1.
constexpr std::array kRangeSizeRatios = {1.025, 1.05};

// Keeps the result of a task in one small message.
constexpr uint64_t kMaxKeyBytesPerTask = 2 * kMiB;
// A worker keeps several copies of each extent's URL outside its arena.
constexpr uint64_t kMaxUrlBytesPerTask = kMiB;
// More extents follow ordered input more closely, but on S3 each costs as much as megabytes.
constexpr int kExtentsPerSplit = 32;
constexpr int kMaxS3ExtentsPerSplit = 4;
constexpr int kMaxS3ExtentCount = 1024;
// The heads of streams are a biased sample, so more of them rarely give better cuts. See
// journal/coordinator-waits.md.
constexpr uint64_t kMaxStreamSampleBytes = 8 * kMiB;

bool is_seekable(const proto::InputFile& file) {
  return !proto::is_compressed(file) ||
         (file.compression() == proto::COMPRESSION_ZSTD && file.frame_count() > 1);
}

class SortedSample {
 public:
  SortedSample(std::string_view keys, const sort::RecordLayout& layout,
               std::optional<sort::TypedKeyField> first_field)
      : key_size_(layout.get_key_size()),
        value_size_(layout.get_first_field_size()),
        first_field_(first_field),
        keys_(keys.size(), '\0') {
    const sort::RecordLayout key_layout =
        sort::RecordLayout::parse(fmt::format("0:{}", key_size_), key_size_).value();
    std::vector<std::byte> workspace(get_size() * kSortBytesPerRecord);
    RS_CHECK(sort::make_record_sorter(key_layout, std::as_bytes(std::span(keys)), workspace)
                 ->read_records(std::as_writable_bytes(std::span(keys_)))
                 .ok());
  }

  size_t get_size() const { return keys_.size() / key_size_; }
  std::string_view get_key(size_t rank) const {
    return std::string_view(keys_).substr(rank * key_size_, key_size_);
  }

  size_t get_value_size(size_t rank) const {
    if (!first_field_) return value_size_;
    return sort::measure_key_field(*first_field_, get_key(rank)).value_or(value_size_);
  }

  bool is_value_start(size_t rank) const {
    return rank == 0 ||
           !get_key(rank - 1).starts_with(get_key(rank).substr(0, get_value_size(rank)));
  }

  std::vector<ValueRanks> list_repeated_values() const {
    std::vector<ValueRanks> values;
    for (size_t start = 0, end = 1; end <= get_size(); ++end) {
      if (end < get_size() && !is_value_start(end)) continue;
      if (end - start > 1) values.push_back({start, end});
      start = end;
    }
    return values;
  }

 private:
  size_t key_size_;
  size_t value_size_;
  std::optional<sort::TypedKeyField> first_field_;
  std::string keys_;
};

// Returns the ranks in the sample at which ranges start, and then its size.
std::vector<uint64_t> choose_boundary_ranks(const SortedSample& sample, size_t range_count) {
  const size_t size = sample.get_size();
  std::vector<uint64_t> ranks;
  for (size_t index = 0; index <= range_count; ++index) ranks.push_back(size * index / range_count);
  if (size < range_count) return ranks;
  std::vector<uint64_t> size_limits;
  size_limits.reserve(kRangeSizeRatios.size());
  for (const double ratio : kRangeSizeRatios) {
    size_limits.push_back(static_cast<uint64_t>(std::ceil(ratio * size / range_count)));
  }
  return move_boundaries_out_of_values(ranks, sample.list_repeated_values(), size_limits);
}

}  // namespace

KeySample::KeySample(const proto::JobRecord& job, const sort::RecordFormat& format,
                     uint32_t min_task_count, std::optional<sort::TypedKeyField> first_field)
    : job_(job), layout_(get_sampled_layout(format)), first_field_(first_field), inputs_(job) {
  const sort::RecordLayout& layout = layout_;
  const proto::Plan& plan = job.plan();
  const uint64_t partition_count = uint64_t{plan.range_count()} * plan.partitions_per_range();
  if (partition_count <= 1 || job.splits().empty()) return;
  const uint64_t record_count = plan.input_bytes() / layout.get_record_size();
  if (record_count == 0) return;
  uint64_t url_bytes = 0;
  uint64_t stream_bytes = 0;
  for (const proto::InputFile& file : inputs_.get_files()) {
    url_bytes += file.url().size();
    if (!is_seekable(file)) stream_bytes += file.size_bytes();
  }
  uint64_t sample_count = choose_sample_count(partition_count, record_count, layout);
  if (stream_bytes > job.input_bytes() / 2) {
    sample_count = std::min(sample_count, std::max(kMaxStreamSampleBytes / layout.get_key_size(),
                                                   partition_count * kMinSamplesPerPart));
  }
  // A task's records must fit in half a slot. Its splits may be twice as large as the mean.
  const uint64_t max_count_per_task = std::min(plan.slot_bytes() / 2 / layout.get_record_size(),
                                               kMaxKeyBytesPerTask / layout.get_key_size());
  const uint64_t split_count = job.splits_size();
  const uint64_t file_count = std::max<uint64_t>(inputs_.get_count(), 1);
  const uint64_t extent_count = std::min(sample_count, file_count + kExtentsPerSplit * split_count);
  task_count_ = std::min<uint64_t>(
      split_count,
      std::max<uint64_t>({divide_rounding_up(2 * sample_count, max_count_per_task),
                          extent_count * (url_bytes / file_count) / kMaxUrlBytesPerTask,
                          min_task_count}));
  sampled_fraction_ = static_cast<double>(sample_count) / record_count;
  max_count_per_split_ =
      std::max<uint64_t>(max_count_per_task / divide_rounding_up(split_count, task_count_), 1);
}

Extents KeySample::get_task_extents(uint32_t task_index) const {
  const uint64_t split_count = job_.splits_size();
  Extents extents;
  for (uint64_t index = task_index * split_count / task_count_;
       index < (task_index + 1) * split_count / task_count_; ++index) {
    append_split_extents(index, extents);
  }
  return extents;
}

// Takes consecutive records at a random position in each of several equal strata. A compressed file
// gets one extent, and that is at its start unless it is seekable.
void KeySample::append_split_extents(uint32_t split_index, Extents& extents) const {
  const uint32_t record_size = layout_.get_record_size();
  Extents sources = get_split_extents(inputs_, job_.splits(static_cast<int>(split_index)));
  std::vector<uint64_t> source_starts = {0};
  for (proto::Extent& source : sources) {
    source.mutable_file()->clear_sources();  // Each sampled extent has a copy of its file.
    source_starts.push_back(source_starts.back() + estimate_extent_bytes(source) / record_size);
  }
  const uint64_t record_count = source_starts.back();
  const uint64_t sample_count =
      std::min({static_cast<uint64_t>(std::ceil(record_count * sampled_fraction_)), record_count,
                max_count_per_split_});
  const uint64_t stratum_count = std::min<uint64_t>(
      sample_count,
      is_s3_url(sources[0].file().url())
          ? std::clamp(kMaxS3ExtentCount / job_.splits_size(), 1, kMaxS3ExtentsPerSplit)
          : kExtentsPerSplit);
  std::minstd_rand random(split_index + 1);
  uint64_t stratum_start = 0;
  const proto::Extent* previous_source = nullptr;
  for (uint64_t stratum = 0; stratum < stratum_count; ++stratum) {
    const uint64_t read_count = (sample_count + stratum) / stratum_count;
    const uint64_t gap_count = (record_count - sample_count + stratum) / stratum_count;
    random.discard(2);
    uint64_t position = stratum_start + random() % (gap_count + 1);
    for (const uint64_t end = position + read_count; position < end;) {
      const auto next_start = std::ranges::upper_bound(source_starts, position);
      const proto::Extent& source =
          sources[static_cast<int>(next_start - source_starts.begin() - 1)];
      const uint64_t count = std::min(end, *next_start) - position;
      const bool is_compressed = proto::is_compressed(source.file());
      if (std::exchange(previous_source, &source) != &source || !is_compressed) {
        proto::Extent& extent = *extents.Add();
        *extent.mutable_file() = source.file();
        extent.set_offset_bytes(
            source.offset_bytes() +
            (is_seekable(source.file()) ? (position - *(next_start - 1)) * record_size : 0));
      }
      proto::Extent& extent = *extents.rbegin();
      extent.set_size_bytes(extent.size_bytes() + count * record_size);
      position += count;
    }
    stratum_start += read_count + gap_count;
  }
}

void KeySample::add_keys(std::string_view keys) {
  if (keys.size() % layout_.get_key_size() == 0) keys_ += keys;
}

proto::Partitioning KeySample::choose_partitioning() const {
  proto::Partitioning partitioning;
  if (task_count_ == 0) return partitioning;
  const size_t key_size = layout_.get_key_size();
  const std::string zero_key(key_size, '\0');
  const SortedSample sample(keys_.empty() ? zero_key : keys_, layout_, first_field_);
  std::vector<std::pair<sort::Cut, bool>> cuts;  // With is_inner_cut.
  bool is_inner = false;
  const bool shortens_cuts =
      job_.plan().range_count() >= kMinRangesForShortCuts && !job_.request().has_text_format();
  // Adds the cuts around the records that share the first `size` bytes of a key.
  const auto add_edges = [&](size_t rank, size_t size) {
    cuts.emplace_back(get_value_start(sample.get_key(rank), size), is_inner);
    if (auto end = get_value_end(sample.get_key(rank), size))
      cuts.emplace_back(*std::move(end), is_inner);
  };
  // With cuts at both ends of a repeated key, a position among its records divides only one run.
  const auto add_cut = [&](size_t rank) {
    if (rank > 0 && sample.get_key(rank - 1) == sample.get_key(rank)) add_edges(rank, key_size);
    const bool starts_value = sample.is_value_start(rank);
    // The start of a repeated value may be needed to measure it.
    const bool is_shortened = shortens_cuts && starts_value && rank > 0 &&
                              rank + 1 < sample.get_size() && sample.is_value_start(rank + 1);
    cuts.emplace_back(is_shortened
                          ? get_shortest_separator(sample.get_key(rank - 1), sample.get_key(rank))
                          : get_value_start(sample.get_key(rank),
                                            starts_value ? sample.get_value_size(rank) : key_size),
                      is_inner);
    return starts_value;
  };

  const size_t range_count = job_.plan().range_count();
  const double mean_size = static_cast<double>(sample.get_size()) / range_count;
  const double partition_size = mean_size / job_.plan().partitions_per_range();
  const std::vector<uint64_t> ranks = choose_boundary_ranks(sample, range_count);
  for (size_t range_index = 0; range_index < range_count; ++range_index) {
    const size_t start = ranks[range_index];
    const size_t end = ranks[range_index + 1];
    const auto partition_count = static_cast<size_t>((end - start) / partition_size + 0.9);
    is_inner = true;
    for (size_t index = 1; index < partition_count; ++index) {
      add_cut(start + (end - start) * index / partition_count);
    }
    is_inner = false;
    if (range_index + 1 == range_count) break;
    // The rebalancer needs the exact size of a value that a boundary divides.
    if (!add_cut(end)) add_edges(end, sample.get_value_size(end));
  }

  if (job_.request().has_text_format()) {
    for (auto& [cut, _] : cuts) cut = remove_padding(std::move(cut));
  }
  std::ranges::sort(cuts);
  const auto is_same_cut = [](const auto& left, const auto& right) {
    return left.first == right.first;
  };
  cuts.erase(std::unique(cuts.begin(), cuts.end(), is_same_cut), cuts.end());
  const uint64_t hint_count =
      std::min(cuts.size(), get_max_cut_count(job_.plan().slot_bytes(), key_size));
  for (uint64_t index = 1; index <= hint_count; ++index) {
    const auto& [cut, is_inner_cut] = cuts[index * (cuts.size() + 1) / (hint_count + 1) - 1];
    *partitioning.add_cuts() = sort::make_cut_message(cut);
    partitioning.add_is_inner_cut(is_inner_cut);
  }
  return partitioning;
}

}  // namespace rangesort::partition
