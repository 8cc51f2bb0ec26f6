#include "scheduler/failure_policy.h"

#include <fmt/chrono.h>

#include <string_view>

#include "proto/fetch_timeouts.h"

namespace rangesort::scheduler {

Status FailurePolicy::validate() const {
  struct Relation {
    std::string_view shorter_name;
    Duration shorter;
    std::string_view longer_name;
    Duration longer;
  };
  const Relation relations[] = {
      {"tick_interval", tick_interval, "max_tick_gap", max_tick_gap},
      {"max_tick_gap", max_tick_gap, "long_tick_gap", long_tick_gap},
      // Otherwise workers that left during a pause of the coordinator would count as lost.
      {"long_tick_gap + ping_interval", long_tick_gap + ping_interval,
       "coordinator_silence_timeout", coordinator_silence_timeout},
      // A new epoch waits until the workers have left its silent predecessor.
      {"coordinator_silence_timeout + ping_interval", coordinator_silence_timeout + ping_interval,
       "work_loss_timeout", work_loss_timeout},
      // An undetected pause of the coordinator must not make a worker suspect.
      {"heartbeat_interval + max_tick_gap", heartbeat_interval + max_tick_gap,
       "min_suspicion_timeout", min_suspicion_timeout},
      // Heartbeats that are on time must neither raise the timeout nor count as silence.
      {"heartbeat_interval * suspicion_gap_factor", heartbeat_interval * suspicion_gap_factor,
       "min_suspicion_timeout", min_suspicion_timeout},
      {"heartbeat_interval", heartbeat_interval, "recovery_period", recovery_period},
      {"min_suspicion_timeout", min_suspicion_timeout, "max_suspicion_timeout",
       max_suspicion_timeout},
      {"min_suspicion_timeout", min_suspicion_timeout, "work_loss_timeout", work_loss_timeout},
      {"the longest work_loss_timeout",
       work_loss_timeout * max_suspicion_timeout.count() / min_suspicion_timeout.count(),
       "session_timeout", session_timeout},
      {"2 * report_interval", 2 * proto::kFetchTimeouts.report_interval, "report_lifetime",
       report_lifetime},
      // A reducer that is cut off has reported all holders before it is judged.
      {"isolation_report_delay - unreachable_timeout",
       proto::kFetchTimeouts.get_isolation_report_delay() -
           proto::kFetchTimeouts.unreachable_timeout,
       "link_confirmation_time", link_confirmation_time},
      // Moving a reducer is cheaper than recomputing a holder's runs, so it is tried first.
      {"link_confirmation_time + attribution_interval",
       link_confirmation_time + attribution_interval, "work_loss_timeout", work_loss_timeout},
      {"connection_timeout - unreachable_timeout",
       proto::kFetchTimeouts.connection_timeout - proto::kFetchTimeouts.unreachable_timeout,
       "busy_holder_timeout", busy_holder_timeout},
      {"work_loss_timeout", work_loss_timeout, "exclusion_duration", exclusion_duration},
      {"2 * heartbeat_interval", 2 * heartbeat_interval, "serving_window", serving_window},
      {"2 * heartbeat_interval", 2 * heartbeat_interval, "progress_window", progress_window},
      // One window that ends a widespread stall must not confirm a slow holder.
      {"serving_window", serving_window, "slow_confirmation_time", slow_confirmation_time},
      {"slow_confirmation_time", slow_confirmation_time, "progress_timeout", progress_timeout},
      {"progress_timeout", progress_timeout, "widespread_fault_timeout", widespread_fault_timeout},
      {"min_retry_delay", min_retry_delay, "max_retry_delay", max_retry_delay},
      {"join_interval", join_interval, "max_planning_delay", max_planning_delay},
      {"max_planning_delay", max_planning_delay, "shortage_timeout", shortage_timeout},
      {"delayed_cleanup_delay", delayed_cleanup_delay, "delayed_cleanup_window",
       delayed_cleanup_window},
  };
  for (const Relation& relation : relations) {
    if (relation.shorter < relation.longer) continue;
    return make_error(StatusCode::kInvalidArgument, "{}={} must be less than {}={}",
                      relation.shorter_name, relation.shorter, relation.longer_name,
                      relation.longer);
  }
  return {};
}

}  // namespace rangesort::scheduler
