#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "cost_model_holder.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

// What the workers of a projection share.
struct CostModelCluster {
  EventLoop& loop;
  const CostModel& costs;
  std::deque<CostModelHost>& hosts;
  uint64_t record_count = 0;        // Of the input.
  std::set<uint64_t> missing_runs;  // The names of lost runs. Every batch waits for them.
  uint32_t holder_count = 0;
  std::vector<CostModelHolder*> sampled_holders;
  double store_recovery_time_ms = 0;  // Requests to the store wait until then.
  // All holders get the same cuts, so they are decoded once in each round.
  std::string encoded_cuts;
  std::vector<uint64_t> cut_positions;
  uint64_t fetch_request_count = 0;
  uint64_t get_request_count = 0;
  uint64_t put_request_count = 0;
};

// Returns the key at `position` / 2^64 of the order.
std::string create_key(uint64_t position);

// Answers tasks as if keys were uniformly distributed, after using the resources of its host.
// Transfers are symmetric, so a task's own host pays the CPU and link time of both ends.
class CostModelWorker {
 public:
  using Sender = std::function<void(const proto::WorkerMessage&)>;
  using MessagePointer = std::shared_ptr<const proto::CoordinatorMessage>;

  // `id` counts from 1, through the workers of one host after another.
  CostModelWorker(CostModelCluster& cluster, CostModelHost& host, uint64_t id, Sender send_message)
      : cluster_(cluster),
        loop_(cluster.loop),
        costs_(cluster.costs),
        host_(host),
        id_(id),
        send_message_(std::move(send_message)),
        holder_(loop_, costs_, host, id) {}

  void start_process();
  void kill_process();
  void handle_message(const MessagePointer& message);
  const CostModelHolder& get_holder() const { return holder_; }

 private:
  struct Step {
    enum class Kind {
      kGet,
      kSort,
      kMergeChunks,
      kFetch,
      kPut,
      kVerify,
      kSearch,        // Reads and decodes single blocks of sorted outputs, on many threads.
      kLoadExternal,  // Loads their stored blocks.
      kMergeExternal  // Decodes and merges those, and uploads the result.
    };
    Kind kind;
    double size_bytes;         // Of the records.
    double request_count = 0;  // To the store.
    KeyInterval interval;      // Of a fetch.
    int edge_count = 0;        // The cuts of a fetch that are no hints.
    double request_concurrency = 1;
    bool is_prefetched = false;  // It is concurrent with the next step.

    bool uses_store() const {
      return kind != Kind::kSort && kind != Kind::kMergeChunks && kind != Kind::kFetch;
    }
  };
  struct RunningTask {
    MessagePointer message;
    uint64_t record_count = 0;
    std::vector<Step> steps;
    size_t step_index = 0;
    double total_bytes = 0;  // Summed over the steps.
    double finished_bytes = 0;
    proto::TaskResult search_result;
    double prefetch_end_time_ms = 0;
    // Of the current fetch.
    std::vector<CostModelHolder*> unrequested_holders;
    size_t undelivered_count = 0;
    size_t fetch_holder_count = 0;
    double thread_free_time_ms = 0;  // The task's thread decodes one response at a time.

    // Adds several steps, so that tasks interleave and report progress.
    void add_steps(Step::Kind kind, double size_bytes, double request_count = 0,
                   double request_concurrency = 1);
  };
  // Expires when the task is aborted.
  using TaskReference = std::weak_ptr<RunningTask>;

  uint64_t get_host_index() const { return (id_ - 1) / costs_.workers_per_host; }
  void send_heartbeat();
  void start_task(const MessagePointer& message);
  void plan_read_steps(RunningTask& running);
  void plan_reduce_steps(RunningTask& running);
  void plan_merge_steps(RunningTask& running);
  void plan_search_steps(RunningTask& running);
  void add_search_steps(RunningTask& running, double block_count, double file_count,
                        double thread_count);
  void plan_verify_steps(RunningTask& running);
  const std::vector<uint64_t>& decode_cuts(const proto::Query& query);
  void fill_query_result(const proto::Query& query, proto::TaskResult& result);
  proto::TaskResult compute_search_result(const proto::Query& query);
  double reserve_query(const proto::Query& query);
  bool is_hint(double key_fraction) const;
  uint64_t count_records(const proto::Query& query) const;
  void schedule_step(const TaskReference& reference, double start_time_ms);
  void run_step(const std::shared_ptr<RunningTask>& running);
  double reserve_disk_step(const Step& step, uint64_t memory_bytes);
  double reserve_store_step(const Step& step);
  CostModelHost& choose_store_host(const Step& step);
  double reserve_processor(CostModelHost& host, double thread_seconds, double transfer_seconds);
  void start_fetch(const std::shared_ptr<RunningTask>& running);
  uint64_t count_permits(const RunningTask& running, size_t added_count) const;
  void send_fetch_requests(const std::shared_ptr<RunningTask>& running);
  void receive_fetch_response(const TaskReference& reference, CostModelHolder& holder);
  void finish_task(const std::string& attempt_id, bool is_aborted);
  void add_run(uint64_t name, uint64_t record_count);
  uint64_t get_run_size(uint32_t run_id) const;
  void fill_map_result(const proto::MapTask& map, uint64_t record_count, proto::TaskResult& result);
  void fill_result(const RunningTask& running, proto::TaskResult& result);

  CostModelCluster& cluster_;
  EventLoop& loop_;
  const CostModel& costs_;
  CostModelHost& host_;
  uint64_t id_;
  Sender send_message_;
  ProcessPointer process_ = std::make_shared<Process>();
  MessagePointer context_message_;
  MessagePointer ranks_message_;
  std::map<std::string, std::shared_ptr<RunningTask>> tasks_;
  std::map<uint64_t, uint64_t> run_sizes_;  // By name.
  uint64_t index_stride_ = 1;               // The largest among its runs.
  CostModelHolder holder_;
};

}  // namespace rangesort::simulation
