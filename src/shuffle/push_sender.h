#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "shuffle/fetch_connection_pool.h"
#include "shuffle/push_store.h"
#include "shuffle/run_source.h"

namespace rangesort {

struct PartitionOwner {
  RunHolder worker;
  PartitionRange partitions;
};

// Sends the segments of finished runs to their owners, on its own thread. It visits the owners
// cyclically, and one request carries all runs that finished since the last visit. A failed request
// is repeated when the next run finishes. Reducers pull the segments that never arrive.
class PushSender {
 public:
  PushSender(uint64_t plan_hash, std::vector<PartitionOwner> owners, RunSource& runs,
             FetchConnectionPool& pool);

  // Thread-safe.
  void add_run(uint32_t run_id);

 private:
  void send_runs(const std::stop_token& stop_token);

  const uint64_t plan_hash_;
  const std::vector<PartitionOwner> owners_;
  RunSource& runs_;
  FetchConnectionPool& pool_;
  std::mutex mutex_;
  std::condition_variable_any run_added_;
  std::vector<uint32_t> run_ids_;
  std::jthread thread_;
};

}  // namespace rangesort
