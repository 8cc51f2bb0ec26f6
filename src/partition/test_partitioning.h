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
#include "partition/query_evaluator.h"
#include "partition/rebalancer.h"
#include "proto/persistent_state.h"
#include "sort/byte_hash.h"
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
  std::vector<proto::InputFile> files;
  for (const uint64_t record_count : file_record_counts) {
    proto::InputFile& file = files.emplace_back();
    file.set_url(fmt::format("{}/input/{}", root_url, files.size() - 1));
    file.set_size_bytes(record_count * record_size);
  }
  proto::set_pinned_inputs(job, std::move(files));
  return job;
}

// Applies partition::plan_job to `job`.
inline Status add_plan(proto::JobRecord& job, const std::vector<partition::WorkerCapacity>& workers,
                       const sort::RecordLayout& layout = make_layout()) {
  proto::LogRecord record;
  RS_ASSIGN_OR_RETURN(*record.mutable_plan_change(), partition::plan_job(job, layout, workers));
  job.set_job_id("job");
  record.set_job_id("job");
  proto::PersistentState state;
  state.add_jobs()->Swap(&job);
  proto::apply_log_record(record, state);
  state.mutable_jobs(0)->Swap(&job);
  return {};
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

class ModelRun final : public partition::QueriedRun {
 public:
  ModelRun(const KeySequence& keys, uint32_t run_id, uint64_t index_stride)
      : keys_(keys), run_id_(run_id), index_stride_(index_stride) {}

  uint64_t get_record_count() const override { return keys_.get_size(); }
  run::OrdinalSequence get_indexed_ordinals() const override {
    return {sort::hash_with_context({}, {run_id_, keys_.get_key(0)}), index_stride_};
  }

  uint64_t locate_cut(const sort::Cut& cut) const {
    const uint64_t key = decode_key(cut.key);
    if (run_id_ != cut.run_id) return keys_.count_keys_below(run_id_ < cut.run_id ? key + 1 : key);
    return std::clamp(cut.ordinal, keys_.count_keys_below(key), keys_.count_keys_below(key + 1));
  }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    std::vector<uint64_t> ordinals;
    for (const sort::Cut& cut : cuts) ordinals.push_back(locate_cut(cut));
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      samples.push_back({encode_key(keys_.get_key(ordinal)), run_id_, ordinal});
    }
    return {};
  }

 private:
  const KeySequence& keys_;
  const uint32_t run_id_;
  const uint64_t index_stride_;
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
    RS_CHECK(add_plan(job_, workers).ok());
    for (const proto::Split& split : job_.splits()) {
      const uint64_t start = split.offset_bytes() / kRecordSize;
      runs_.push_back(input_.sort_interval(start, split.size_bytes() == 0
                                                      ? input_.get_size()
                                                      : start + split.size_bytes() / kRecordSize));
    }
  }

  const proto::JobRecord& get_record() const { return job_; }
  const KeySequence& get_sorted_input() const { return sorted_input_; }

  proto::Partitioning choose_partitioning(SampleKind kind) const {
    partition::KeySample sample(job_, layout_, holder_count_);
    for (uint32_t task = 0; task < sample.get_task_count(); ++task) {
      std::string keys;
      for (const proto::Extent& extent : sample.get_task_extents(task)) {
        for (uint64_t offset = 0; offset < extent.size_bytes(); offset += kRecordSize) {
          keys += encode_key(get_sampled_key(kind, (extent.offset_bytes() + offset) / kRecordSize));
        }
      }
      sample.add_keys(keys);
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

  proto::TaskResult answer_query(const proto::Query& query, size_t holder,
                                 uint64_t index_stride) const {
    auto evaluator = partition::QueryEvaluator::create(query, kKeySize).value();
    for (uint32_t run_id = holder; run_id < runs_.size(); run_id += holder_count_) {
      ModelRun run(runs_[run_id], run_id, index_stride);
      RS_CHECK(evaluator.add_run(run).ok());
    }
    proto::TaskResult answer;
    evaluator.write_answer(answer);
    return answer;
  }

  // Adds every holder's answer to the current query, and finishes the round.
  void run_query_round(partition::Rebalancer& rebalancer, uint64_t index_stride,
                       std::mt19937_64& random) const {
    proto::Query query = rebalancer.get_query();
    for (size_t holder = 0; holder < holder_count_; ++holder) {
      query.set_seed(random());
      RS_CHECK(rebalancer.add_answer(answer_query(query, holder, index_stride)));
    }
    while (!rebalancer.try_finish_round()) {
    }
  }

  uint64_t get_rank(const proto::Cut& cut) const {
    uint64_t rank = 0;
    for (uint32_t run_id = 0; run_id < runs_.size(); ++run_id) {
      rank += ModelRun(runs_[run_id], run_id, 1).locate_cut(sort::read_cut_message(cut));
    }
    return rank;
  }

 private:
  uint64_t get_sampled_key(SampleKind kind, uint64_t record_index) const {
    if (kind == SampleKind::kReal) return input_.get_key(record_index);
    return sorted_input_.get_key(kind == SampleKind::kUseless ? input_.get_size() / 2
                                                              : record_index / 10);
  }

  const sort::RecordLayout layout_ = make_layout();
  const KeySequence input_;
  const KeySequence sorted_input_;
  proto::JobRecord job_;
  const size_t holder_count_;
  std::vector<KeySequence> runs_;
};

}  // namespace rangesort::test_partitioning
