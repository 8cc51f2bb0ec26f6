#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/memory_layout.h"
#include "fetch/run_location_table.h"
#include "model_coordinator.h"
#include "world.h"

namespace rangesort::simulation {

inline constexpr int64_t kProbeTimeoutMs = 2000;  // As in worker/worker_service.cc.

class ModelTask;

// What the maps of one job share.
struct ActiveRunSet {
  uint64_t get_id() const { return context->run_set_id(); }

  std::shared_ptr<const proto::JobContext> context;  // The latest.
};

// What the queries and reduces of one seal share.
struct ActiveJob {
  uint64_t get_seal_hash() const { return ranks->seal_hash(); }

  std::shared_ptr<const proto::RunRanks> ranks;
  fetch::RunLocationTable locations;
};

// Scratch space, which outlives the process, and the attached runs, which the next one lacks.
struct Disk {
  uint64_t get_used_bytes() const;
  // Whether it holds the last run of the split, and so its result.
  bool has_split(uint64_t split_id) const;

  std::string worker_id;
  uint64_t highest_epoch = 0;
  std::map<uint64_t, std::map<uint64_t, RunPointer>> runs;  // By run set id and name.
};

// A worker's share of its host, and the faults that affect it.
struct Hardware {
  Host& host;
  ModelResource processor;
  ModelResource disk;
  uint64_t scratch_bytes = 1024 * kGiB;
  int64_t scratch_full_until_ms = 0;
  // On saturated processors, a thread that is due runs up to this much later.
  int64_t max_scheduling_delay_ms = 0;
  // Until these times, a firewall drops fetch connections from and to this worker.
  int64_t outbound_blocked_until_ms = 0;
  int64_t inbound_blocked_until_ms = 0;
  bool has_power = true;
  bool is_disk_hung = false;  // It never answers again, and even cached writes block.
};

// The process and its session. Follows the contract in proto/worker.proto.
class ModelWorker {
 public:
  // The part of the arena that tasks hold or wait for.
  struct Arena {
    uint64_t free_bytes = 0;
    uint64_t awaited_map_bytes = 0;
  };

  ModelWorker(World& world, Node node, size_t host_index, uint64_t memory_bytes);
  ~ModelWorker();

  Node get_node() const { return node_; }
  const ProcessPointer& get_process() const { return process_; }
  const std::string& get_incarnation() const { return memory_.incarnation; }
  bool has_session() const { return memory_.session && memory_.session->is_open; }
  int64_t get_session_start_ms() const { return session_start_ms_; }  // Of its last one.
  bool is_large() const { return memory_bytes_ >= kLargeWorkerMemoryBytes; }
  Disk& get_disk() { return disk_; }
  Hardware& get_hardware() { return hardware_; }
  Arena& get_arena() { return memory_.arena; }
  uint64_t get_scratch_free_bytes() const;
  int64_t draw_scheduling_delay_ms();
  const std::list<ModelTask>& get_tasks() const { return memory_.tasks; }
  uint64_t get_served_bytes() const { return memory_.served_bytes; }
  // Whether a query or a fetch request waits for its disk.
  bool has_pending_read() const;
  // Returns the attempts that are running, or whose results await acknowledgement.
  std::vector<proto::Attempt> get_attempts() const;

  // Does nothing if the process is running.
  void start_process();
  // A silent death, as in a power loss, does not close the connections.
  void kill_process(bool is_silent);
  // Loses the messages in transit.
  void close_session();
  // Its other runs of that split have other content, so no map could skip them.
  void forget_replaced_runs(const proto::MappedSplit& result);

  // The following are for tasks.
  void send_message(const proto::WorkerMessage& message);
  // Returns nothing under other ranks, or if the run is absent, which it tells the coordinator.
  std::optional<ModelRun> find_run(uint64_t seal_hash, uint32_t run_id);
  // Queues the disk reads of one fetch request.
  Reservation serve_slices(size_t slice_count, uint64_t size_bytes);

 private:
  struct ServedRequest {
    Reservation reads;
    uint64_t size_bytes;
    int64_t end_ms;  // As last estimated.
  };
  // All that ends with the process.
  struct Memory {
    std::string incarnation;
    std::shared_ptr<Session> session;
    proto::Welcome welcome;
    std::set<std::string> session_attempt_ids;
    int64_t last_message_ms = 0;
    bool is_exiting = false;  // Once its session ends.
    std::shared_ptr<ActiveRunSet> run_set;
    std::shared_ptr<ActiveJob> job;
    Arena arena;
    std::list<ModelTask> tasks;
    std::map<std::string, proto::TaskResult> unacknowledged_results;
    std::map<uint64_t, std::map<uint64_t, int64_t>> run_report_times_ms;  // By split id and name.
    std::deque<ServedRequest> served_requests;
    uint64_t served_bytes = 0;
    int64_t serving_busy_ms = 0;
    int64_t serving_update_ms = 0;
    int64_t start_ms = 0;
    int64_t probe_ms = 0;  // When the disk last answered.
  };

  uint64_t get_run_set_id() const { return memory_.run_set ? memory_.run_set->get_id() : 0; }
  uint64_t get_arena_bytes() const;
  // Calls handle_timer once the thread that was due at `due_ms` has waited for a processor.
  void wait_for_processor(int64_t due_ms, int64_t delay_ms);
  void handle_timer();
  // Returns false if the disk has not answered for the probe's timeout.
  bool try_probe_disk();
  void send_heartbeat();
  void update_serving_totals();
  void open_session();
  bool has_successor() const;
  void handle_message(const std::shared_ptr<const proto::CoordinatorMessage>& message);
  void set_context(const std::shared_ptr<const proto::JobContext>& context);
  void set_ranks(const std::shared_ptr<const proto::RunRanks>& ranks);
  void delete_runs(const proto::RunDeletion& deletion);
  void end_job();
  void confirm_drain();
  void start_task(proto::Task task);
  void check_task_fits(const proto::Task& task) const;
  void check_map_is_needed(const proto::MapTask& map) const;
  void abort_attempt(const std::string& attempt_id);

  World& world_;
  Node node_;
  size_t host_index_;
  uint64_t memory_bytes_;
  MemoryLayout layout_;
  Hardware hardware_;
  Disk disk_;
  Memory memory_;
  int64_t session_start_ms_ = 0;
  ProcessPointer process_ = std::make_shared<Process>(Process{.is_alive = false});
};

}  // namespace rangesort::simulation
