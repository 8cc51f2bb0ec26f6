// Every timeout and threshold of the scheduler. docs/fault-tolerance.md describes the rules.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace rangesort::scheduler {

using Duration = std::chrono::milliseconds;
using Instant = std::chrono::sys_time<Duration>;

inline int64_t convert_to_unix_ms(Instant time) { return time.time_since_epoch().count(); }
inline Instant convert_to_instant(int64_t unix_ms) { return Instant(Duration(unix_ms)); }

struct FailurePolicy {
  using Seconds = std::chrono::seconds;
  using Minutes = std::chrono::minutes;

  // Sessions.

  // The resolution of all timeouts.
  Duration tick_interval{50};
  // 1,000 workers then send 2,500 messages a second, a few percent of one coordinator core.
  Duration heartbeat_interval{400};
  Duration ping_interval = Seconds(1);
  // A worker leaves a coordinator that is silent for this long. It bounds the cost of a takeover.
  Duration coordinator_silence_timeout = Seconds(4);
  // A longer gap between ticks is a pause of the coordinator, and counts against no worker.
  Duration max_tick_gap{750};
  // During a longer gap, healthy workers may close their sessions and open new ones.
  Duration long_tick_gap{2500};
  // A new epoch waits for known workers for `work_loss_timeout`, and for this long after each
  // arrival: a worker may spend a connection timeout of 1 s on each of two coordinators.
  Duration next_arrival_timeout{2500};
  // The least wait of a new epoch: two of a worker's longest connection retry delays.
  Duration min_arrival_wait{400};
  // How long assignment waits for a returning worker's list of runs, which takes one disk scan.
  Duration inventory_timeout = Seconds(10);

  // Silent workers.

  // A silent worker is suspect after `suspicion_gap_factor` times the longest gap that any worker
  // has ended within `gap_lifetime` without becoming suspect, between these bounds. Late heartbeats
  // under load thus raise it.
  Duration min_suspicion_timeout = Seconds(2);
  Duration max_suspicion_timeout = Seconds(6);
  int suspicion_gap_factor = 2;
  Duration gap_lifetime = Seconds(30);
  // While most workers have had a gap of this many heartbeat intervals within the last
  // `max_suspicion_timeout`, they are overloaded alike, and that timeout applies.
  double late_heartbeat_factor = 1.5;
  // The work of a worker counts as lost once it is silent or unreachable for this long; for silence
  // it grows with the suspicion timeout. It outlasts the pauses of VM migration and of swapping.
  Duration work_loss_timeout = Seconds(6);
  // The session of a silent worker is closed.
  Duration session_timeout = Seconds(20);
  // A suspect worker recovers once it has sent messages for this long: two heartbeat intervals.
  Duration recovery_period{800};

  // Failed connections between workers.

  // A failed connection is current while its reducer has reported it within this time.
  Duration report_lifetime{2500};
  // A failed connection counts once it has been reported for this long. Other reducers can then
  // report the same holder, and the handshakes at the start of a reduce phase have finished.
  Duration link_confirmation_time = Seconds(3);
  // While a holder delivers to most reducers, a failed connection to it counts only once it has
  // been reported for this long: under load, handshakes fail until the connection is replaced.
  Duration busy_holder_timeout = Seconds(8);
  // Attribution takes time linear in the number of reports, which can reach workers times holders.
  Duration attribution_interval{250};
  // A worker that was found slow, isolated or unavailable gets another chance after this long.
  Duration exclusion_duration = Seconds(60);

  // Slow and stalled workers.

  // Serving is measured over this window: several heartbeats, and many requests.
  Duration serving_window = Seconds(2);
  // A holder that is busy for this share of the window limits its reducers.
  double saturated_busy_fraction = 0.9;
  // A saturated holder is slow if it serves this many times slower than the median holder, for
  // `slow_confirmation_time`, while most reduces wait for holders. Equal disks differ up to
  // threefold, by queue depth and page cache.
  double slow_rate_factor = 5;
  Duration slow_confirmation_time = Seconds(3);
  // A slow holder's runs move once it has delayed the job by this much. Most holders are briefly
  // the bottleneck when all reducers fetch at once, and a slow disk may cost 5 s more than a dead
  // one.
  Duration max_holder_delay = Seconds(4);
  // A holder or an attempt without any progress for this long has lost its work. It exceeds the 15
  // s after which a storage request is repeated. For an attempt it doubles with each stall of its
  // task.
  Duration progress_timeout = Seconds(30);
  // While most workers are stalled or unreachable alike, moving work would only add load, so
  // timeouts do not run. After this long they do, because a healthy minority may exist.
  Duration widespread_fault_timeout = Minutes(5);
  // No task waits for a worker that hangs, but a job counts on it for this long before it fails,
  // omits a file or discards its plan: disks recover from stalls of minutes.
  Duration hang_timeout = Minutes(5);

  // Optional work: backup attempts, and reruns of runs that may still be read.

  // The budget of a job is this share of its input, or `min_optional_task_count` of its largest
  // tasks if that is more. 5% covers six hosts of 125.
  double optional_work_fraction = 0.05;
  uint64_t min_optional_task_count = 2;
  // What the log has reserved from that budget is released after this long without a charge.
  Duration reservation_lifetime = Seconds(1);
  // An attempt is overdue after both of these. Shorter delays are scheduling noise.
  Duration min_overdue_age = Seconds(2);
  double overdue_duration_factor = 1.5;
  // If no attempt has succeeded and only one worker's has run for `trial_delay`, and needs as long
  // again, it gets a backup as a trial. Unless that is clearly faster, it is aborted after
  // `trial_duration`: several progress windows, and at most a sixth of the task's duration.
  Duration trial_delay = Seconds(30);
  Duration trial_duration = Seconds(10);
  // A task of this many times the median size gets a trial even if others have succeeded.
  double min_trial_size = 5;
  // A worker whose recent maps were this many times slower than another's is the later choice for a
  // backup. Equal workers differ less.
  double slow_map_factor = 3;
  // The speed of an attempt is measured over one to two of these windows.
  Duration progress_window = Seconds(2);
  // The median duration is that of this many recent attempts, so that it follows the load.
  size_t duration_history_size = 255;
  // A worker whose attempt lost to a backup before it was half done is slow for this many times
  // the attempt's age.
  int slow_penalty_factor = 4;
  double max_slow_progress = 0.5;
  // A further attempt first aborts the least advanced one.
  size_t max_attempts_per_task = 3;

  // Failed tasks.

  // A worker's next task of a kind waits this long after a failure, doubling up to the maximum.
  Duration min_retry_delay{100};
  Duration max_retry_delay{3200};
  // A worker is avoided for `failure_penalty` after this many failures in a row.
  uint32_t max_consecutive_failures = 3;
  Duration failure_penalty = Seconds(30);
  // A task fails the job once it has failed on this many workers that can run other tasks, on
  // `max_failed_workers` in all, or this often and on every worker.
  uint32_t max_task_failures = 3;
  size_t max_failed_workers = 32;
  // Scratch that loses one run this often while no range completes does not store data.
  uint32_t max_losses_per_run = 16;
  // Tasks that fail on unavailable storage for this long fail the job. A store restarts sooner.
  Duration storage_outage_timeout = Minutes(15);
  // A failure after this long without one starts another outage. An attempt gives up sooner.
  Duration storage_outage_gap = Minutes(5);

  // Planning.

  // Planning waits until no worker has joined for `join_interval`, but at most
  // `max_planning_delay`. A burst of joins that precedes the submission needs no such wait.
  Duration join_interval{300};
  Duration max_planning_delay = Seconds(3);
  // With an expected worker count, it waits for them until no new one has joined for this long.
  Duration expected_worker_timeout = Seconds(10);
  // Too little memory or scratch fails a job after this long; see ShortageTimer. Service managers
  // restart a worker sooner.
  Duration shortage_timeout = Seconds(30);
  // Each change of run locations goes to every worker, so changes are collected for long enough to
  // stay below this rate.
  int64_t location_messages_per_second = 8000;

  // Output and cleanup.

  // Between repetitions of an output operation with an unknown outcome.
  Duration output_retry_delay{500};
  // A publication that would start later than this after the commit's check needs a new check.
  Duration max_check_age = Seconds(2);
  // The reads of ranges beside the last reduces are repeated if those last this much longer.
  Duration max_early_read_age = Seconds(30);
  // More revocations of one range mean that workers and coordinator see different storage.
  size_t max_revocations_per_range = 3;
  // Input that changes under one submission more often than this is still being written.
  uint32_t max_input_changes = 8;
  // A write sets a file's times when it starts. One system call moves at most 2 GiB, and a mapped
  // page is written back after 30 s, so an older file is not being written, unless that stalls.
  Duration max_write_duration = Seconds(60);
  // How long cleanup waits for aborted reduces, which may still create a file.
  Duration abort_timeout{500};
  // S3 may complete a PUT after its sender has died, so cleanup is repeated after this delay, and
  // by a new epoch for jobs that ended within `delayed_cleanup_window`, which must outlast a
  // time without a leader.
  Duration delayed_cleanup_delay = Seconds(5);
  Duration delayed_cleanup_window = std::chrono::hours(1);
  Duration cleanup_retry_delay = Seconds(30);
  // Expiry scans all jobs, so it does not run at every tick.
  Duration expiry_check_interval{500};
};

inline constexpr FailurePolicy kPolicy;

}  // namespace rangesort::scheduler
