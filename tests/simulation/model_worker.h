#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "scheduler/effects.h"
#include "world.h"

namespace rangesort::simulation {

// Follows the contract in proto/worker.proto. Tasks compute real results from the model input.
// model_worker.cc has the process and its session, and model_worker_tasks.cc the tasks.
class ModelWorker {
 public:
  struct Disk {
    std::string worker_id;
    uint64_t highest_epoch = 0;
    std::map<uint64_t, std::map<uint32_t, RunPointer>> runs;  // By plan hash and run id.
  };

  ModelWorker(World& world, Node node, uint64_t memory_bytes)
      : world_(world), node_(node), memory_bytes_(memory_bytes) {}

  Node get_node() const { return node_; }
  const ProcessPointer& get_process() const { return process_; }
  Disk& get_disk() { return disk_; }
  void set_slowdown(int64_t factor) { slowdown_ = factor; }

  // Does nothing if the process is running.
  void start_process();
  // A silent death, as in a power loss, does not close the connection.
  void kill_process(bool is_silent);
  // Loses the messages in transit.
  void close_session();

  void handle_message(scheduler::SessionId session_id, const proto::CoordinatorMessage& message);
  void handle_session_closed(scheduler::SessionId session_id);

 private:
  struct RunningTask {
    proto::Task task;
    int window_index = 0;
    std::map<uint32_t, RunPointer> fetched_runs;  // For the current window.
    std::vector<std::pair<std::string, uint32_t>> output;
    int64_t next_report_ms = 0;
  };
  // All that ends with the process.
  struct Memory {
    std::string incarnation;
    ModelCoordinator* coordinator = nullptr;
    scheduler::SessionId session_id = 0;
    std::shared_ptr<Channel> channel;
    int64_t last_message_ms = 0;
    proto::JobContext context;
    std::map<uint32_t, proto::RunLocations::Holder> holders;
    std::map<uint32_t, proto::RunLocations::Location> locations;
    std::map<std::string, RunningTask> tasks;
    std::map<std::string, proto::TaskResult> unacknowledged_results;
    std::map<std::pair<uint64_t, uint32_t>, int64_t> run_report_times_ms;
  };

  uint64_t get_plan_hash() const { return memory_.context.partitioning().plan_hash(); }
  void handle_timer();
  void open_session();
  void send_message(const proto::WorkerMessage& message);
  void set_context(const proto::JobContext& context);
  void abort_job_tasks();

  void start_task(const proto::Task& task);
  void check_map_is_needed(uint32_t run_id);
  void schedule_step(const std::string& attempt_id, int64_t max_delay_ms);
  void run_step(RunningTask& running);
  void run_query(const proto::Task& task, proto::TaskResult& result);
  // Returns true once the file is written.
  bool continue_reduce(RunningTask& running, proto::TaskResult& result);
  void fetch_runs(RunningTask& running);
  // Returns null, and tells the coordinator, if the run is absent.
  RunPointer find_run(uint64_t plan_hash, uint32_t run_id);
  void finish_task(const std::string& attempt_id, proto::TaskResult result);
  void abort_task(const std::string& attempt_id);

  World& world_;
  Node node_;
  uint64_t memory_bytes_;
  int64_t slowdown_ = 1;
  Disk disk_;
  Memory memory_;
  ProcessPointer process_ = std::make_shared<Process>(Process{.is_alive = false});
};

}  // namespace rangesort::simulation
