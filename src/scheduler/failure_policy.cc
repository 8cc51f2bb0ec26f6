// The relations that the values of FailurePolicy must keep.

#include "scheduler/failure_policy.h"

#include "proto/fetch_timeouts.h"

namespace rangesort::scheduler {

using proto::kFetchTimeouts;

static_assert(kPolicy.tick_interval < kPolicy.max_tick_gap);
static_assert(kPolicy.max_tick_gap < kPolicy.long_tick_gap);
// Otherwise workers that left during a pause of the coordinator would count as lost.
static_assert(kPolicy.long_tick_gap + kPolicy.ping_interval < kPolicy.coordinator_silence_timeout);
// A new epoch waits until the workers have left its silent predecessor.
static_assert(kPolicy.coordinator_silence_timeout + kPolicy.ping_interval <
              kPolicy.work_loss_timeout);
// An undetected pause of the coordinator must not make a worker suspect.
static_assert(kPolicy.heartbeat_interval + kPolicy.max_tick_gap < kPolicy.min_suspicion_timeout);
// Heartbeats that are on time must neither raise the timeout nor count as silence.
static_assert(kPolicy.heartbeat_interval * kPolicy.suspicion_gap_factor <
              kPolicy.min_suspicion_timeout);
static_assert(kPolicy.heartbeat_interval < kPolicy.recovery_period);
static_assert(kPolicy.min_suspicion_timeout < kPolicy.max_suspicion_timeout);
static_assert(kPolicy.min_suspicion_timeout < kPolicy.work_loss_timeout);
static_assert(kPolicy.work_loss_timeout * kPolicy.max_suspicion_timeout.count() /
                  kPolicy.min_suspicion_timeout.count() <
              kPolicy.session_timeout);
static_assert(2 * kFetchTimeouts.report_interval < kPolicy.report_lifetime);
// A reducer that is cut off has reported all holders before it is judged.
static_assert(kFetchTimeouts.get_isolation_report_delay() - kFetchTimeouts.unreachable_timeout <
              kPolicy.link_confirmation_time);
// Moving a reducer is cheaper than recomputing a holder's runs, so it is tried first.
static_assert(kPolicy.link_confirmation_time + kPolicy.attribution_interval <
              kPolicy.work_loss_timeout);
static_assert(kFetchTimeouts.connection_timeout - kFetchTimeouts.unreachable_timeout <
              kPolicy.busy_holder_timeout);
static_assert(kPolicy.work_loss_timeout < kPolicy.exclusion_duration);
static_assert(2 * kPolicy.heartbeat_interval < kPolicy.serving_window);
static_assert(2 * kPolicy.heartbeat_interval < kPolicy.progress_window);
// One window that ends a widespread stall must not confirm a slow holder.
static_assert(kPolicy.serving_window < kPolicy.slow_confirmation_time);
static_assert(kPolicy.slow_confirmation_time < kPolicy.progress_timeout);
static_assert(kPolicy.progress_timeout < kPolicy.widespread_fault_timeout);
static_assert(kPolicy.min_retry_delay < kPolicy.max_retry_delay);
static_assert(kPolicy.join_interval < kPolicy.max_planning_delay);
static_assert(kPolicy.max_planning_delay < kPolicy.shortage_timeout);
static_assert(kPolicy.delayed_cleanup_delay < kPolicy.delayed_cleanup_window);

}  // namespace rangesort::scheduler
