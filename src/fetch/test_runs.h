// Run files and a RunSource for the tests and the benchmark of fetching.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <set>
#include <thread>

#include "base/aligned_buffer.h"
#include "base/mutex.h"
#include "base/random_id.h"
#include "fetch/disk_sweep.h"
#include "proto/worker.pb.h"
#include "run/run_reader.h"
#include "run/run_writer.h"
#include "sort/record_merger.h"
#include "sort/test_records.h"

namespace rangesort::test_records {

// Sorted runs of random records in a temporary directory, with partitions of about equal size.
class TestRuns {
 public:
  static constexpr uint32_t kRecordSize = 100;
  static constexpr uint64_t kSealHash = 42;

  TestRuns(uint32_t run_count, size_t record_count, size_t partition_count, run::BlockCodec codec) {
    std::filesystem::create_directory(directory_);
    Random random(1);
    const size_t random_byte_count =
        codec == run::BlockCodec::kNone ? kRecordSize : kRecordSize / 4;
    for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
      Bytes records(record_count * kRecordSize);
      for (size_t index = 0; index < records.size(); ++index) {
        if (index % kRecordSize < random_byte_count) records[index] = std::byte(random());
      }
      records_.push_back(sort_with_stable_sort(plan_->format.get_layout(), records));
    }
    for (size_t index = 1; index < partition_count; ++index) {
      plan_->partition_cuts.push_back(make_cut(index * record_count / partition_count));
    }
    const AlignedBuffer staging = AlignedBuffer::allocate(kMiB).value();
    for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
      const std::span<const std::byte> records = records_[run_id];
      RS_CHECK(run::write_run(*plan_,
                              {.path = get_path(run_id),
                               .name = run_names_.emplace_back(1000 + run_id),
                               .unit_count = record_count,
                               .codec = codec,
                               .staging = staging.get_span()},
                              *sort::make_record_merger(plan_->format.get_layout(), {&records, 1}))
                   .ok());
      readers_.push_back(run::RunReader::open(get_path(run_id), plan_, {run_names_.back(), run_id},
                                              cache_, &read_cache_)
                             .value());
    }
  }
  ~TestRuns() { std::filesystem::remove_all(directory_); }

  std::span<const uint64_t> get_run_names() const { return run_names_; }
  uint32_t get_run_count() const { return records_.size(); }
  std::string get_path(uint32_t run_id) const { return directory_ / std::to_string(run_id); }
  std::shared_ptr<const run::RunReader> get_reader(uint32_t run_id) const {
    return readers_[run_id];
  }

  // Returns the cut before record `ordinal` of run 0.
  sort::Cut make_cut(uint64_t ordinal) const {
    return {plan_->format.get_layout().get_normalized_key(&records_[0][ordinal * kRecordSize]), 0,
            ordinal};
  }

  proto::Interval make_interval(uint64_t lower_ordinal, uint64_t upper_ordinal) const {
    proto::Interval interval;
    interval.mutable_lower()->set_key(make_cut(lower_ordinal).key);
    interval.mutable_lower()->set_ordinal(lower_ordinal);
    interval.mutable_upper()->set_key(make_cut(upper_ordinal).key);
    interval.mutable_upper()->set_ordinal(upper_ordinal);
    return interval;
  }

  // Returns the windows between consecutive `ordinals` of run 0.
  std::vector<proto::Interval> make_windows(const std::vector<uint64_t>& ordinals) const {
    std::vector<proto::Interval> windows;
    for (size_t index = 1; index < ordinals.size(); ++index) {
      windows.push_back(make_interval(ordinals[index - 1], ordinals[index]));
    }
    return windows;
  }

  // Compares keys only, which are distinct.
  std::span<const std::byte> get_slice(uint32_t run_id, const proto::Interval& interval) const {
    const std::span<const std::byte> records = records_[run_id];
    const auto find_offset = [&](const proto::Cut& cut) {
      return kRecordSize * sort::count_records_left_of_cut(plan_->format.get_layout(), records, 0,
                                                           0, {cut.key()});
    };
    return records.first(interval.has_upper() ? find_offset(interval.upper()) : records.size())
        .subspan(interval.has_lower() ? find_offset(interval.lower()) : 0);
  }

  uint64_t count_records(const proto::Interval& interval) const {
    uint64_t size_bytes = 0;
    for (uint32_t run_id = 0; run_id < get_run_count(); ++run_id) {
      size_bytes += get_slice(run_id, interval).size();
    }
    return size_bytes / kRecordSize;
  }

  // That of a worker of 256 MiB with 750 connections.
  std::atomic<uint64_t> read_cache_bytes = 26 * kMiB;

 private:
  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("rangesort-runs-" + generate_random_id());
  const std::shared_ptr<run::RunPlan> plan_ = std::make_shared<run::RunPlan>(
      run::RunPlan{sort::RecordLayout::parse("0:10", kRecordSize).value(), 42, {}});
  run::RunIndexCache cache_{64 * kMiB};
  std::vector<uint64_t> run_names_;
  run::ReadCache read_cache_{{[this] { return read_cache_bytes.load(); }}};
  std::vector<Bytes> records_;
  std::vector<std::shared_ptr<const run::RunReader>> readers_;
};

// Holds each run of a TestRuns until it is reported lost.
class TestRunSource final : public fetch::RunSource {
 public:
  explicit TestRunSource(const TestRuns& runs) : runs_(runs) {}

  Result<std::shared_ptr<const run::RunReader>> get_run_reader(uint64_t, uint32_t run_id) override {
    last_thread_id = std::this_thread::get_id();
    if (holds_next_access.exchange(false)) {
      is_access_held = true;
      is_access_held.wait(true);
    }
    while (access_count >= stalled_access_index && std::this_thread::get_id() != exempt_thread_id) {
      ++stall_count;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    if (++access_count <= busy_access_count) return Status(StatusCode::kUnavailable, "busy");
    if (get_lost_run_ids().contains(run_id)) return Status(StatusCode::kNotFound, "lost");
    return runs_.get_reader(run_id);
  }

  void report_lost_run(uint64_t, uint32_t run_id, const run::RunReader*, const Status&) override {
    const MutexLock lock(&mutex_);
    lost_run_ids_.insert(run_id);
  }

  fetch::DiskSweep& get_sweep() { return sweep_; }

  std::set<uint32_t> get_lost_run_ids() const {
    const MutexLock lock(&mutex_);
    return lost_run_ids_;
  }

  std::atomic<uint64_t> access_count = 0;
  // This many accesses, counted from the first, fail with kUnavailable.
  std::atomic<uint64_t> busy_access_count = 0;
  // The access with this index blocks, as on a stalled disk, until the value is raised.
  std::atomic<uint64_t> stalled_access_index = UINT64_MAX;
  // The next access alone then sets `is_access_held`, and blocks until that is cleared and
  // notified.
  std::atomic<bool> holds_next_access = false;
  std::atomic<bool> is_access_held = false;
  std::atomic<std::thread::id> exempt_thread_id;  // Never blocks.
  std::atomic<std::thread::id> last_thread_id;
  std::atomic<uint64_t> stall_count = 0;  // Grows while an access blocks.

 private:
  const TestRuns& runs_;
  mutable Mutex mutex_;
  std::set<uint32_t> lost_run_ids_ ABSL_GUARDED_BY(mutex_);
  fetch::DiskSweep sweep_{*this, 0.5, 4};
};

}  // namespace rangesort::test_records
