#include "partition/key_sample.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/memory_layout.h"
#include "partition/boundary_placement.h"
#include "partition/value_bounds.h"
#include "proto/pinned_inputs.h"
#include "sort/cut_message.h"
#include "sort/record_sorter.h"

namespace rangesort::partition {
namespace {

// Predicted range sizes, relative to the mean, that may be used to keep values whole. They leave
// room for the sample's error below the balance limit of 1.1.
constexpr std::array kRangeSizeRatios = {1.025, 1.05};

// The sample in key order, equal keys in input order.
class SortedSample {
 public:
  SortedSample(std::string_view keys, const sort::RecordLayout& layout,
               const std::vector<uint32_t>& split_starts, const InputIndex& input)
      : key_size_(layout.get_key_size()),
        entry_size_(key_size_ + sizeof(uint32_t)),
        value_size_(layout.get_first_field_size()),
        input_(input),
        entries_(split_starts.back() * entry_size_),
        ranks_in_split_(split_starts.back()) {
    std::vector<std::byte> unsorted(entries_.size());
    for (uint32_t split = 0; split + 1 < split_starts.size(); ++split) {
      for (size_t index = split_starts[split]; index < split_starts[split + 1]; ++index) {
        std::memcpy(&unsorted[index * entry_size_], &keys[index * key_size_], key_size_);
        std::memcpy(&unsorted[index * entry_size_ + key_size_], &split, sizeof split);
      }
    }
    const sort::RecordLayout entry_layout =
        sort::RecordLayout::parse(fmt::format("0:{}", key_size_), entry_size_).value();
    std::vector<std::byte> workspace(get_size() * kSortBytesPerRecord);
    RS_CHECK(
        sort::make_record_sorter(entry_layout, unsorted, workspace)->read_records(entries_).ok());
    std::vector<uint32_t> seen_counts(split_starts.size());
    for (size_t rank = 0; rank < get_size(); ++rank) {
      ranks_in_split_[rank] = seen_counts[get_split(rank)]++;
    }
  }

  size_t get_size() const { return ranks_in_split_.size(); }
  std::string_view get_key(size_t rank) const {
    return {reinterpret_cast<const char*>(&entries_[rank * entry_size_]), key_size_};
  }

  // Returns the estimated position of the sampled record in its sorted run.
  sort::Cut get_position(size_t rank) const {
    const uint32_t split = get_split(rank);
    return {std::string(get_key(rank)), split,
            ranks_in_split_[rank] * input_.get_split_record_count(split) /
                input_.get_sample_count(split)};
  }

  bool is_value_start(size_t rank) const {
    return rank == 0 || !get_key(rank - 1).starts_with(get_key(rank).substr(0, value_size_));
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
  uint32_t get_split(size_t rank) const {
    uint32_t split = 0;
    std::memcpy(&split, &entries_[rank * entry_size_ + key_size_], sizeof split);
    return split;
  }

  size_t key_size_;
  size_t entry_size_;
  size_t value_size_;
  const InputIndex& input_;
  std::vector<std::byte> entries_;  // Each is a key and the index of its split.
  std::vector<uint32_t> ranks_in_split_;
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

uint64_t hash_message(const google::protobuf::MessageLite& message, uint64_t seed) {
  const std::string bytes = message.SerializeAsString();
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace

KeySample::KeySample(const proto::JobRecord& job, const sort::RecordLayout& layout,
                     const InputIndex& input)
    : job_(job), layout_(layout), input_(input), split_starts_{0} {
  for (int split = 0; split < job.plan().split_ends_size(); ++split) {
    split_starts_.push_back(split_starts_.back() + input.get_sample_count(split));
  }
  keys_.resize(size_t{split_starts_.back()} * layout.get_key_size());
}

uint32_t KeySample::get_first_split(uint32_t task_index) const {
  return uint64_t{task_index} * job_.plan().split_ends_size() / job_.plan().sample_task_count();
}

void KeySample::append_task_extents(uint32_t task_index, InputIndex::Extents& extents) const {
  for (uint32_t split = get_first_split(task_index); split < get_first_split(task_index + 1);
       ++split) {
    input_.append_sample_extents(split, extents);
  }
}

void KeySample::store_task_keys(uint32_t task_index, std::string_view keys) {
  const size_t key_size = layout_.get_key_size();
  const size_t start = split_starts_[get_first_split(task_index)] * key_size;
  const size_t end = split_starts_[get_first_split(task_index + 1)] * key_size;
  if (keys.size() == end - start) keys.copy(keys_.data() + start, keys.size());
}

proto::Partitioning KeySample::choose_partitioning() const {
  proto::Partitioning partitioning;
  if (keys_.empty()) return partitioning;
  const SortedSample sample(keys_, layout_, split_starts_, input_);
  const size_t value_size = layout_.get_first_field_size();
  std::vector<sort::Cut> cuts;
  std::vector<sort::Cut> boundaries;
  const auto add_cut = [&](size_t rank) {
    const bool starts_value = sample.is_value_start(rank);
    cuts.push_back(starts_value ? get_value_start(sample.get_key(rank), value_size)
                                : sample.get_position(rank));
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
    for (size_t index = 1; index < partition_count; ++index) {
      add_cut(start + (end - start) * index / partition_count);
    }
    if (range_index + 1 == range_count) break;
    const bool starts_value = add_cut(end);
    boundaries.push_back(cuts.back());
    if (!starts_value) {
      // The rebalancer needs the exact size of a value that a boundary divides.
      cuts.push_back(get_value_start(sample.get_key(end), value_size));
      if (auto value_end = get_value_end(sample.get_key(end), value_size)) {
        cuts.push_back(*std::move(value_end));
      }
    }
  }

  std::ranges::sort(cuts);
  cuts.erase(std::unique(cuts.begin(), cuts.end()), cuts.end());
  for (const sort::Cut& cut : cuts) *partitioning.add_cuts() = sort::make_cut_message(cut);
  for (const sort::Cut& boundary : boundaries) {
    partitioning.add_boundary_cut_indexes(std::ranges::lower_bound(cuts, boundary) - cuts.begin());
  }
  return partitioning;
}

uint64_t compute_plan_hash(const proto::JobRecord& job, const proto::Partitioning& partitioning) {
  proto::JobRecord identity;
  identity.set_previous_job_id(job.previous_job_id());
  *identity.mutable_discarded_plan_hashes() = job.discarded_plan_hashes();
  identity.mutable_request()->set_output_url(job.request().output_url());
  identity.mutable_request()->set_key(job.request().key());
  identity.mutable_request()->set_record_size(job.request().record_size());
  *identity.mutable_plan()->mutable_split_ends() = job.plan().split_ends();
  uint64_t hash = hash_message(identity, 0);
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) hash = hash_message(file, hash);
  return hash_message(partitioning, hash);
}

uint64_t compute_range_hash(const proto::JobRecord& job, uint32_t range_index) {
  return hash_message(job.ranges(range_index), job.partitioning().plan_hash());
}

}  // namespace rangesort::partition
