#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "base/sizes.h"
#include "event_loop.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

// One worker's hardware and unit costs. Durable storage is reached through the worker's network
// link, and is assumed never to be the limit.
struct CostModel {
  static constexpr uint32_t kRecordSize = 100;
  static constexpr uint32_t kKeySize = 28;

  uint64_t memory_bytes = 24 * kGiB;
  uint32_t thread_count = 16;
  double network_gb_per_second = 1.0;
  double disk_gb_per_second = 2.0;
  double map_cpu_seconds_per_gb = 4.0;
  double reduce_cpu_seconds_per_gb = 4.0;
  double compression_ratio = 3.0;
};

// Answers tasks as if keys were uniformly distributed, after the time that `costs` gives them.
// The shuffle is symmetric, so a fetch also occupies the reducer's own disk and outgoing link.
class CostModelWorker {
 public:
  using Sender = std::function<void(const proto::WorkerMessage&)>;
  using MessagePointer = std::shared_ptr<const proto::CoordinatorMessage>;

  // All workers share `missing_runs`: the runs that have no holder.
  CostModelWorker(EventLoop& loop, const CostModel& costs, uint64_t id,
                  std::set<uint32_t>& missing_runs, Sender send_message)
      : loop_(loop),
        costs_(costs),
        id_(id),
        missing_runs_(missing_runs),
        send_message_(std::move(send_message)) {}

  void start_process();
  void kill_process() { process_->is_alive = false; }
  void handle_message(const MessagePointer& message);

 private:
  // Serves requests in arrival order.
  struct Resource {
    // Returns the time at which the request is complete.
    double reserve_time(int64_t now_ms, double seconds) {
      return free_ms = std::max(free_ms, static_cast<double>(now_ms)) + 1000 * seconds;
    }
    double free_ms = 0;
  };
  struct RunningTask {
    MessagePointer message;
    uint64_t record_count = 0;
    int step_count = 0;
    int step = 0;
  };

  void send_heartbeat();
  void start_task(const MessagePointer& message);
  void run_step(const std::string& attempt_id);
  double reserve_step(const RunningTask& running);
  void finish_task(const std::string& attempt_id, bool is_aborted);
  void fill_result(const RunningTask& running, proto::TaskResult& result);

  EventLoop& loop_;
  const CostModel& costs_;
  uint64_t id_;
  std::set<uint32_t>& missing_runs_;
  Sender send_message_;
  ProcessPointer process_ = std::make_shared<Process>();
  MessagePointer context_message_;
  std::map<std::string, RunningTask> tasks_;
  std::map<uint32_t, uint64_t> run_sizes_;
  Resource inbound_link_, outbound_link_, disk_, processor_;
};

}  // namespace rangesort::simulation
