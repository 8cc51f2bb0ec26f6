#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rpc/fetch.pb.h"
#include "rpc/stream.h"
#include "shuffle/fetch_decoder.h"
#include "shuffle/run_format.h"
#include "shuffle/run_plan.h"

namespace rangesort {

// Consecutive partitions. Partition i lies between partition cuts i - 1 and i.
struct PartitionRange {
  size_t first = 0;
  size_t end = 0;
};

// Stores, in one file, the segments that maps push to this worker. A segment is the blocks of one
// run in the worker's partitions. Thread-safe.
class PushStore {
 public:
  PushStore(std::shared_ptr<const RunPlan> plan, uint32_t run_count, PartitionRange partitions,
            FileDescriptor file, std::string path);

  uint64_t get_plan_hash() const { return plan_->plan_hash; }

  // Stops awaiting a run that this worker holds whole.
  void add_local_run(uint32_t run_id);

  // If the worker owns `interval`, waits while segments arrive, then fills in every slice that is
  // stored and intact.
  void read_slices(const proto::Interval& interval, std::span<std::byte> staging,
                   WindowSlices& window);

 private:
  friend class PushReceiver;
  using Clock = std::chrono::steady_clock;
  // The start of each owned partition and the end of the last. Empty if the segment is absent.
  using Segment = std::vector<BlockBoundary>;

  void add_segment(uint32_t run_id, Segment segment);
  void wait_for_segments();

  const std::shared_ptr<const RunPlan> plan_;
  const PartitionRange partitions_;
  const FileDescriptor file_;
  const std::string path_;
  std::atomic<uint64_t> file_bytes_ = 0;
  std::atomic<Clock::time_point> progress_time_;

  std::mutex mutex_;
  std::condition_variable completion_;
  std::vector<std::optional<Segment>> segments_;  // By run id; nullopt while awaited.
  size_t awaited_count_;
  bool has_waited_ = false;
};

// Writes the body of one push request to a store.
class PushReceiver {
 public:
  static Result<std::unique_ptr<PushReceiver>> create(proto::FetchRequest request,
                                                      std::shared_ptr<PushStore> store);

  // Returns true once the segments are stored, and false if the caller must wait for POLLIN.
  Result<bool> receive_body(Stream& stream, std::span<std::byte> buffer);

 private:
  proto::FetchRequest request_;
  std::shared_ptr<PushStore> store_;
  uint64_t file_offset_ = 0;
  uint64_t body_bytes_ = 0;
  uint64_t received_bytes_ = 0;
};

}  // namespace rangesort
