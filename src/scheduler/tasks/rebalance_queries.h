#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "partition/rebalancer.h"
#include "scheduler/tasks/run_table.h"

namespace rangesort::scheduler {

// Runs a Rebalancer's rounds on the holders, so that each run is answered exactly once per round.
// The runs of a holder that fails are asked again wherever they are next available.
class RebalanceQueries {
 public:
  RebalanceQueries(Context& context, WorkerTable& workers, RunTable& runs, FetchHealth& health,
                   std::string job_id, const partition::Rebalancer::Parameters& parameters,
                   const proto::Partitioning& partitioning);
  RebalanceQueries(const RebalanceQueries&) = delete;
  RebalanceQueries& operator=(const RebalanceQueries&) = delete;
  // Aborts all queries.
  ~RebalanceQueries();

  const partition::Rebalancer& get_rebalancer() const { return rebalancer_; }
  uint32_t get_round_count() const { return round_count_; }

  void send_queries();
  // Withdraws queries whose runs now have a better holder, and reports a holder that lags.
  void handle_tick();
  // `result` is null if the session ended. Returns the runs that the holder failed to read.
  std::vector<uint32_t> handle_attempt_end(const RunningAttempt& attempt,
                                           const proto::TaskResult* result);

 private:
  void start_round();

  Context& context_;
  WorkerTable& workers_;
  RunTable& runs_;
  FetchHealth& health_;
  std::string job_id_;
  uint32_t run_count_;
  partition::Rebalancer rebalancer_;
  std::set<uint32_t> unasked_runs_;
  std::map<std::string, std::vector<uint32_t>> asked_runs_;  // By attempt id.
  uint32_t round_count_ = 0;
  uint64_t query_count_ = 0;
  int64_t slowest_answer_ms_ = 0;
};

}  // namespace rangesort::scheduler
