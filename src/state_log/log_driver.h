// Drives the state log on one thread: watches it as a standby, takes over, and as the leader
// writes records with group commit and renews the lease.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/background_threads.h"
#include "base/runtime.h"
#include "base/status.h"
#include "state_log/state_log.h"

namespace rangesort::state_log {

struct LogDriverOptions {
  bool standby = false;  // Otherwise the driver starts by taking over.
  std::chrono::milliseconds lease_interval{1000};
  std::chrono::milliseconds poll_interval{250};
  // A standby takes over after this many poll intervals without a new segment. A slow poll counts
  // for at most three, so that one stalled request cannot end the observation.
  uint32_t takeover_poll_count = 12;
  // A longer append needs StateLog::confirm_slow_append. Neither a takeover by a standby nor the
  // loss and return of a store's quorum fits into a shorter one.
  std::chrono::milliseconds max_fast_append_duration{2000};
};

struct Election {
  std::string epoch_id;
  proto::PersistentState state;
  std::string cluster_id;
};

struct LogProgress {
  uint64_t epoch = 0;                // 0: not the leader.
  std::optional<Election> election;  // Set in the first progress of an epoch.
  uint64_t durable_sequence = 0;     // The number of this epoch's records that are durable.
  uint64_t confirmation = 0;         // See request_confirmation.
  Status append_error;               // Why the current append or takeover is late, if it is.
  Status standby_error;              // Why the standby could not take over now.
  Status fatal_error;                // The driver has stopped.
};

// Thread-safe. Calls that name an epoch are ignored unless it is the current one.
class LogDriver {
 public:
  // `on_progress` is called on the driver's thread when take_progress has something new. It must
  // not call the driver. Compactions run on `threads`.
  LogDriver(StateLog log, LogDriverOptions options, BackgroundThreads& threads,
            std::function<void()> on_progress);

  // The driver's thread. Returns after a fatal error, or after request_stop and one attempt to
  // write the queued records.
  void run_until_stopped();
  void request_stop();

  void append_records(uint64_t epoch, std::vector<proto::LogRecord> records);

  // Ends `epoch` at once, and starts one of at least `minimum_epoch` unless fenced.
  void raise_epoch(uint64_t epoch, uint64_t minimum_epoch);

  // Returns the value that LogProgress::confirmation reaches once a write that starts after this
  // call is durable.
  uint64_t request_confirmation();

  // Blocks until a write that starts after this call is durable, the driver is a standby or has
  // stopped, or `timeout` has passed.
  void confirm_role(std::chrono::milliseconds timeout);

  LogProgress take_progress();

 private:
  // Extends the takeover timeout until the successor has written the same records.
  struct FencedWrite {
    SteadyTime::duration extension{};
    uint64_t size_bytes = 0;
    SteadyTime expiry_time;  // The client may never send them again.
  };

  // What the next segment holds and confirms.
  struct Write {
    std::vector<proto::LogRecord> records;
    uint64_t minimum_epoch = 0;
    uint64_t confirmation = 0;
  };

  Status run_roles();
  Status watch_leader(bool has_read_log);
  Status take_over(Takeover takeover);
  Status lead_epochs();
  Result<Write> wait_for_write();
  void finish_write(size_t record_count, uint64_t confirmation);
  Status write_records(std::vector<proto::LogRecord> records);
  Status confirm_slow_append();
  Status retry_write(const std::function<Status()>& write);
  Status measure_write(const std::function<Status()>& write);
  SteadyTime::duration get_takeover_timeout() const;
  void start_epoch();
  void start_compaction();
  void report_error(const Status& error);
  void become_standby(LogProgress progress);
  // Returns false if a stop was requested.
  bool sleep_until(SteadyTime deadline);

  StateLog log_;                                                // Used only by the driver's thread.
  std::array<SteadyTime::duration, 2> last_write_durations_{};  // Likewise.
  SteadyTime last_write_start_time_;  // Of the last successful one. Likewise.
  FencedWrite fenced_write_;          // Likewise.
  const LogDriverOptions options_;
  BackgroundThreads& threads_;
  const std::function<void()> on_progress_;

  Mutex mutex_;
  std::condition_variable_any condition_;
  LogProgress progress_ ABSL_GUARDED_BY(mutex_);
  std::vector<proto::LogRecord> queued_records_ ABSL_GUARDED_BY(mutex_);
  uint64_t minimum_epoch_ ABSL_GUARDED_BY(mutex_) = 0;  // Nonzero: raise_epoch was called.
  std::optional<SteadyTime> write_start_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t requested_confirmation_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t completed_confirmation_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_standby_ ABSL_GUARDED_BY(mutex_);
  bool is_compacting_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stop_requested_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rangesort::state_log
