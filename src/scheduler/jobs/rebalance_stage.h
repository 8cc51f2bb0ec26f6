#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "partition/rebalancer.h"
#include "scheduler/jobs/map_stage.h"

namespace rangesort::scheduler {

// Runs a Rebalancer's rounds on the holders, so that each run is answered exactly once per round,
// and logs the ranges. The runs of a holder that fails are queried wherever they are next
// available. Requires: every run is recorded.
class RebalanceStage {
 public:
  RebalanceStage(JobContext& job, MapStage& maps);
  RebalanceStage(const RebalanceStage&) = delete;
  RebalanceStage& operator=(const RebalanceStage&) = delete;
  // Aborts all queries.
  ~RebalanceStage();

  void advance();
  // Withdraws queries whose runs now have a better holder, and reports a holder that lags.
  void handle_tick();
  // `result` is null if the session ended.
  void handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result);

 private:
  void start_round();
  void send_queries();
  void report_lagging_query(const Attempt& attempt);

  JobContext& job_;
  MapStage& maps_;
  partition::Rebalancer rebalancer_;
  const GroupId group_id_;
  const AttemptTable::Group& queries_;  // Each has its own index.
  std::set<uint32_t> unqueried_run_ids_;
  uint32_t round_count_ = 0;
  uint32_t query_count_ = 0;
  // Of this round.
  size_t answer_count_ = 0;
  std::optional<Instant> unconfirmed_lag_time_;  // Of the first slow verdict since the last answer.
  Duration slowest_answer_{};
};

}  // namespace rangesort::scheduler
