// A job whose sample, map and query tasks run on a model of the input. For tests.
#pragma once

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <random>
#include <vector>

#include "base/sizes.h"
#include "partition/key_sample.h"
#include "partition/planner.h"
#include "partition/rebalancer.h"
#include "sort/cut_message.h"

namespace rangesort::test_partitioning {

inline constexpr uint32_t kRecordSize = 100;
inline constexpr uint32_t kKeySize = 8;
inline constexpr uint32_t kValueSize = 4;

constexpr uint64_t make_key(uint64_t value, uint32_t scan_time = 0) {
  return value << 32 | scan_time;
}

inline std::string encode_key(uint64_t key) {
  const uint64_t bytes = htobe64(key);
  return {reinterpret_cast<const char*>(&bytes), sizeof bytes};
}

inline uint64_t decode_key(const std::string& key) {
  uint64_t bytes = 0;
  key.copy(reinterpret_cast<char*>(&bytes), sizeof bytes);
  return be64toh(bytes);
}

inline sort::RecordLayout make_layout() {
  return sort::RecordLayout::parse("0:4,4:4", kRecordSize).value();
}

inline proto::JobRecord make_job(const std::vector<uint64_t>& file_record_counts,
                                 uint32_t record_size = kRecordSize,
                                 const std::string& root_url = "/data") {
  proto::JobRecord job;
  job.mutable_request()->set_record_size(record_size);
  job.mutable_request()->set_output_url(root_url + "/output");
  for (const uint64_t record_count : file_record_counts) {
    proto::InputFile& file = *job.add_unpacked_inputs();
    file.set_url(fmt::format("{}/input/{}", root_url, job.unpacked_inputs_size() - 1));
    file.set_size_bytes(record_count * record_size);
    job.set_input_bytes(job.input_bytes() + file.size_bytes());
  }
  return job;
}

// Keys in run-length encoding, so that a test can have more than 2^32 records.
class KeySequence {
 public:
  void append_key(uint64_t key, uint64_t count = 1) {
    keys_.push_back(key);
    starts_.push_back(get_size() + count);
  }
  uint64_t get_size() const { return starts_.back(); }
  uint64_t get_key(uint64_t ordinal) const { return keys_[find_entry(ordinal)]; }

  KeySequence sort_interval(uint64_t begin, uint64_t end) const {
    std::vector<std::pair<uint64_t, uint64_t>> entries;
    for (size_t index = find_entry(begin); starts_[index] < end; ++index) {
      entries.emplace_back(keys_[index],
                           std::min(starts_[index + 1], end) - std::max(starts_[index], begin));
    }
    std::ranges::sort(entries);
    KeySequence sorted;
    for (const auto& [key, count] : entries) sorted.append_key(key, count);
    return sorted;
  }

  // Requires: the sequence is sorted.
  uint64_t count_keys_below(uint64_t key) const {
    return starts_[std::ranges::lower_bound(keys_, key) - keys_.begin()];
  }

 private:
  size_t find_entry(uint64_t ordinal) const {
    return std::ranges::upper_bound(starts_, ordinal) - starts_.begin() - 1;
  }

  std::vector<uint64_t> keys_;
  std::vector<uint64_t> starts_{0};
};

enum class SampleKind {
  kReal,
  kUseless,     // Every key is the same.
  kMisleading,  // Every key is from the lowest tenth of the order.
};

class ModelJob {
 public:
  // Requires: no key has the largest value.
  ModelJob(KeySequence input, uint32_t range_count,
           const std::vector<partition::WorkerCapacity>& workers)
      : input_(std::move(input)),
        sorted_input_(input_.sort_interval(0, input_.get_size())),
        job_(make_job({input_.get_size()})),
        holder_count_(workers.size()) {
    job_.mutable_request()->set_range_count(range_count);
    *job_.mutable_plan() = partition::create_plan(job_, layout_, workers).value();
    uint64_t split_start = 0;
    for (const uint64_t split_end : job_.plan().split_ends()) {
      runs_.push_back(input_.sort_interval(std::exchange(split_start, split_end), split_end));
    }
  }

  const proto::JobRecord& get_record() const { return job_; }
  const KeySequence& get_sorted_input() const { return sorted_input_; }

  proto::Partitioning choose_partitioning(SampleKind kind) const {
    const partition::InputIndex index(job_);
    partition::KeySample sample(job_, layout_, index);
    for (uint32_t task = 0; task < job_.plan().sample_task_count(); ++task) {
      partition::InputIndex::Extents extents;
      sample.append_task_extents(task, extents);
      std::string keys;
      for (const proto::Extent& extent : extents) {
        for (uint64_t offset = 0; offset < extent.size_bytes(); offset += kRecordSize) {
          keys += encode_key(get_sampled_key(kind, (extent.offset_bytes() + offset) / kRecordSize));
        }
      }
      sample.store_task_keys(task, keys);
    }
    return sample.choose_partitioning();
  }

  partition::Rebalancer::Parameters get_rebalancer_parameters() const {
    return {.record_count = input_.get_size(),
            .range_count = job_.plan().range_count(),
            .window_capacity = job_.plan().window_capacity(),
            .run_count = static_cast<uint32_t>(runs_.size()),
            .key_size = kKeySize,
            .value_size = kValueSize,
            .max_samples_per_round = 20'000 * holder_count_};
  }

  // Adds every holder's answer to the current query, and finishes the round.
  void run_query_round(partition::Rebalancer& rebalancer, const proto::Partitioning& partitioning,
                       std::mt19937_64& random) const {
    const proto::Task& query = rebalancer.get_query();
    const auto& cuts = query.count_query().cuts();
    for (size_t holder = 0; holder < holder_count_; ++holder) {
      proto::TaskResult answer;
      if (query.has_count_query()) {
        for (const proto::Cut& cut : cuts.empty() ? partitioning.cuts() : cuts) {
          answer.add_counts(count_in_runs(cut, holder, holder_count_));
        }
      }
      for (const proto::SampleQuery::Item& item : query.sample_query().items()) {
        append_samples(item, holder, random() % item.stride(),
                       *answer.add_samples()->mutable_cuts());
      }
      RS_CHECK(rebalancer.add_answer(answer));
    }
    rebalancer.finish_round();
  }

  uint64_t get_rank(const proto::Cut& cut) const { return count_in_runs(cut, 0, 1); }

 private:
  uint64_t get_sampled_key(SampleKind kind, uint64_t record_index) const {
    if (kind == SampleKind::kReal) return input_.get_key(record_index);
    return sorted_input_.get_key(kind == SampleKind::kUseless ? input_.get_size() / 2
                                                              : record_index / 10);
  }

  uint64_t locate_cut(const proto::Cut& cut, size_t run_id) const {
    const uint64_t key = decode_key(cut.key());
    const KeySequence& run = runs_[run_id];
    if (run_id != cut.run_id()) return run.count_keys_below(run_id < cut.run_id() ? key + 1 : key);
    return std::clamp(cut.ordinal(), run.count_keys_below(key), run.count_keys_below(key + 1));
  }

  uint64_t count_in_runs(const proto::Cut& cut, size_t first_run_id, size_t step) const {
    uint64_t count = 0;
    for (size_t id = first_run_id; id < runs_.size(); id += step) count += locate_cut(cut, id);
    return count;
  }

  void append_samples(const proto::SampleQuery::Item& item, size_t holder, uint64_t offset,
                      google::protobuf::RepeatedPtrField<proto::Cut>& samples) const {
    const proto::Interval& interval = item.interval();
    for (uint32_t id = holder; id < runs_.size(); id += holder_count_) {
      uint64_t ordinal = offset + (interval.has_lower() ? locate_cut(interval.lower(), id) : 0);
      const uint64_t end =
          interval.has_upper() ? locate_cut(interval.upper(), id) : runs_[id].get_size();
      for (; ordinal < end; ordinal += item.stride()) {
        *samples.Add() =
            sort::make_cut_message({encode_key(runs_[id].get_key(ordinal)), id, ordinal});
      }
      offset = ordinal - end;
    }
  }

  const sort::RecordLayout layout_ = make_layout();
  const KeySequence input_;
  const KeySequence sorted_input_;
  proto::JobRecord job_;
  const size_t holder_count_;
  std::vector<KeySequence> runs_;
};

}  // namespace rangesort::test_partitioning
