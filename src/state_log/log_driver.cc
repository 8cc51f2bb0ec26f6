#include "state_log/log_driver.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <string_view>
#include <utility>

#include "base/backoff.h"
#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/random_id.h"
#include "base/sizes.h"
#include "storage/retry_status.h"

namespace rangesort::state_log {
namespace {

using namespace std::chrono_literals;

constexpr auto kMinRetryDelay = 20ms;
constexpr auto kMaxRetryDelay = 1000ms;
constexpr auto kLateWriteThreshold = 5s;
constexpr auto kMaxTakeoverExtension = 60s;
constexpr auto kFencedWriteLifetime = 15min;
constexpr uint64_t kMinWriteBytesPerSecond = 64 * kKiB;
// A slow poll counts with its duration, up to this many poll intervals: a listing of a large,
// busy store takes a second. A takeover still needs four polls, in which a live leader can write.
constexpr int64_t kMaxPollWeight = 3;

bool is_fatal(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsFailedPrecondition(status);
}

bool is_transient(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsResourceExhausted(status);
}

// Returns the suffixes of the fault points "coordinator.before_" and "coordinator.after_".
std::set<std::string_view> get_fault_points(const std::vector<proto::LogRecord>& records) {
  std::set<std::string_view> points;
  for (const proto::LogRecord& record : records) {
    points.insert("append");
    if (record.has_creation()) points.insert("log.job");
    if (record.has_input_change()) points.insert("log.input");
    if (record.has_plan_change()) points.insert("log.plan");
    if (record.has_partitioning()) points.insert("log.partitioning");
    if (record.has_seal()) points.insert("log.ranges");
    if (record.has_accepted_range()) points.insert("log.acceptance");
    if (record.has_commit_decision()) points.insert("log.commit");
    if (record.state_change().state() == proto::SUCCEEDED) points.insert("log.success");
    if (record.cleaned_up()) points.insert("log.cleanup");
  }
  return points;
}

Status inject_faults(std::string_view moment, const std::set<std::string_view>& points) {
  for (const std::string_view point : points) {
    RS_RETURN_IF_ERROR(inject_fault(fmt::format("coordinator.{}_{}", moment, point)));
  }
  return {};
}

}  // namespace

LogDriver::LogDriver(StateLog log, LogDriverOptions options, BackgroundThreads& threads,
                     std::function<void()> on_progress)
    : log_(std::move(log)),
      options_(options),
      threads_(threads),
      on_progress_(std::move(on_progress)),
      is_standby_(options.standby) {}

void LogDriver::run_until_stopped() {
  const Status status = run_roles();
  become_standby({.fatal_error = absl::IsCancelled(status) ? Status() : status});
}

void LogDriver::request_stop() {
  const MutexLock lock(&mutex_);
  is_stop_requested_ = true;
  condition_.notify_all();
}

void LogDriver::append_records(uint64_t epoch, std::vector<proto::LogRecord> records) {
  const MutexLock lock(&mutex_);
  if (epoch != progress_.epoch) return;
  std::ranges::move(records, std::back_inserter(queued_records_));
  condition_.notify_all();
}

void LogDriver::raise_epoch(uint64_t epoch, uint64_t minimum_epoch) {
  const MutexLock lock(&mutex_);
  if (epoch != progress_.epoch) return;
  progress_.epoch = 0;
  minimum_epoch_ = minimum_epoch;
  condition_.notify_all();
}

uint64_t LogDriver::request_confirmation() {
  const MutexLock lock(&mutex_);
  condition_.notify_all();
  return ++requested_confirmation_;
}

void LogDriver::confirm_role(std::chrono::milliseconds timeout) {
  const uint64_t confirmation = request_confirmation();
  const MutexLock lock(&mutex_);
  const auto is_confirmed = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return is_standby_ || completed_confirmation_ >= confirmation;
  };
  wait_until(condition_, mutex_, is_confirmed, get_steady_time() + timeout);
}

LogProgress LogDriver::take_progress() {
  const MutexLock lock(&mutex_);
  std::optional<Election> election = std::exchange(progress_.election, std::nullopt);
  LogProgress progress = progress_;
  progress.election = std::move(election);
  progress.confirmation = completed_confirmation_;
  if (progress.append_error.ok() && write_start_time_ &&
      get_steady_time() - *write_start_time_ > kLateWriteThreshold) {
    const std::string cause = storage::get_storage_retry_error();
    progress.append_error =
        make_error(StatusCode::kUnavailable, "a write has not finished within {} s{}{}",
                   kLateWriteThreshold.count(), cause.empty() ? "" : ": ", cause);
  }
  return progress;
}

// Returns kCancelled after a stop request, or a fatal error.
Status LogDriver::run_roles() {
  Status status;
  if (options_.standby) {
    RS_RETURN_IF_ERROR(watch_leader(/*has_read_log=*/false));
    status = take_over(Takeover::kIfIdle);
  } else {
    status = take_over(Takeover::kForced);
    while (is_transient(status)) {
      log_warning("state log takeover failed, retrying: {}", get_message(status));
      report_error(status);
      if (!sleep_until(get_steady_time() + options_.poll_interval)) return absl::CancelledError();
      status = take_over(Takeover::kForced);
    }
  }
  // Until the first epoch, a permanent error is a configuration error.
  if (!status.ok() && !is_transient(status) && !is_fenced(status)) return status;

  while (true) {
    const bool has_yielded = is_fenced(status);
    if (status.ok()) status = lead_epochs();
    if (is_fatal(status) || absl::IsCancelled(status)) return status;
    become_standby({.append_error = is_fenced(status) ? Status() : status});
    if (!has_yielded) log_warning("became standby: {}", get_message(status));
    RS_RETURN_IF_ERROR(watch_leader(/*has_read_log=*/true));
    status = take_over(Takeover::kIfIdle);
  }
}

// Returns OK once the leader's segments have ceased.
Status LogDriver::watch_leader(bool has_read_log) {
  Status previous_error;
  for (SteadyTime::duration idle_duration{};;) {
    const SteadyTime poll_time = get_steady_time();
    const Result<bool> has_advanced = log_.read_new_segments();
    const Status& error = has_advanced.status();
    if (is_fatal(error) || (!error.ok() && !has_read_log && !is_transient(error))) return error;
    const Status standby_error = error.ok() ? log_.get_directory_error() : error;
    if (!standby_error.ok() && previous_error.ok()) {
      log_warning("state log read failed, retrying: {}", get_message(standby_error));
    }
    if (std::exchange(previous_error, standby_error) != standby_error) {
      const MutexLock lock(&mutex_);
      progress_.standby_error = standby_error;
    }
    if (has_advanced.value_or(false)) report_error({});
    has_read_log = has_read_log || error.ok();
    // The successor may put some of the fenced records in other segments.
    if (log_.take_largest_segment_bytes() >= fenced_write_.size_bytes / 2 ||
        poll_time >= fenced_write_.expiry_time) {
      fenced_write_ = {};
    }
    const auto poll_duration =
        std::clamp<SteadyTime::duration>(get_steady_time() - poll_time, options_.poll_interval,
                                         kMaxPollWeight * options_.poll_interval);
    idle_duration = has_advanced.value_or(true) ? 0s : idle_duration + poll_duration;
    if (idle_duration >= get_takeover_timeout()) return {};

    const SteadyTime wake_time = std::max(get_steady_time(), poll_time + options_.poll_interval);
    if (!sleep_until(wake_time)) return absl::CancelledError();
    if (was_paused_since(wake_time)) idle_duration = 0s;
  }
}

Status LogDriver::take_over(Takeover takeover) {
  {
    const MutexLock lock(&mutex_);
    write_start_time_ = get_steady_time();
  }
  RS_RETURN_IF_ERROR(inject_fault("coordinator.before_log.epoch"));
  RS_RETURN_IF_ERROR(measure_write([&] { return log_.take_over(generate_random_id(), takeover); }));
  return inject_fault("coordinator.after_log.epoch");
}

// Returns only errors: fenced, fatal, or kCancelled after a stop request.
Status LogDriver::lead_epochs() {
  start_epoch();
  while (true) {
    RS_ASSIGN_OR_RETURN(Write write, wait_for_write());
    const size_t record_count = write.records.size();
    RS_RETURN_IF_ERROR(write_records(std::move(write.records)));
    if (write.minimum_epoch != 0) {
      const std::string epoch_id = generate_random_id();
      RS_RETURN_IF_ERROR(
          retry_write([&] { return log_.raise_epoch(epoch_id, write.minimum_epoch); }));
      start_epoch();
      continue;
    }
    finish_write(record_count, write.confirmation);
    on_progress_();
    start_compaction();
  }
}

// Returns a write without records when the lease is due, and kCancelled after a stop request.
Result<LogDriver::Write> LogDriver::wait_for_write() {
  const MutexLock lock(&mutex_);
  const auto has_work = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !queued_records_.empty() || minimum_epoch_ != 0 || is_stop_requested_ ||
           requested_confirmation_ > completed_confirmation_;
  };
  wait_until(condition_, mutex_, has_work, get_steady_time() + options_.lease_interval);
  if (is_stop_requested_ && queued_records_.empty()) return absl::CancelledError();
  write_start_time_ = get_steady_time();
  return Write{std::exchange(queued_records_, {}), minimum_epoch_, requested_confirmation_};
}

void LogDriver::finish_write(size_t record_count, uint64_t confirmation) {
  const MutexLock lock(&mutex_);
  progress_.durable_sequence += record_count;
  progress_.append_error = {};
  write_start_time_.reset();
  completed_confirmation_ = confirmation;
  condition_.notify_all();
}

Status LogDriver::write_records(std::vector<proto::LogRecord> records) {
  const std::set<std::string_view> points = get_fault_points(records);
  uint64_t size_bytes = 0;
  for (const proto::LogRecord& record : records) size_bytes += record.ByteSizeLong();
  const SteadyTime start_time = get_steady_time();
  Status status = retry_write([&]() -> Status {
    RS_RETURN_IF_ERROR(points.empty() ? inject_fault("coordinator.lease")
                                      : inject_faults("before", points));
    // After an error the log retries these records itself.
    RS_RETURN_IF_ERROR(log_.append_records(std::exchange(records, {})));
    return inject_faults("after", points);
  });
  if (status.ok() && get_steady_time() - start_time > options_.max_fast_append_duration) {
    status = confirm_slow_append();
  }
  // A segment that outlasts the takeover timeout is fenced. The successor will write the same
  // records, so it gets the time for that. Only the size tells such a write from a pause.
  fenced_write_.extension =
      std::min<SteadyTime::duration>(is_fenced(status) ? 3 * (get_steady_time() - start_time) : 0s,
                                     std::chrono::seconds(size_bytes / kMinWriteBytesPerSecond));
  fenced_write_.size_bytes = size_bytes;
  fenced_write_.expiry_time = get_steady_time() + fenced_write_.extension + kFencedWriteLifetime;
  log_.take_largest_segment_bytes();  // Only later segments end the extension.
  return status;
}

Status LogDriver::confirm_slow_append() {
  {
    const MutexLock lock(&mutex_);
    write_start_time_ = get_steady_time();
  }
  return retry_write(
      [this, number = log_.get_segment_number()] { return log_.confirm_slow_append(number); });
}

Status LogDriver::retry_write(const std::function<Status()>& write) {
  for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay);;) {
    // A store hides a segment only after two outages, which take longer.
    const bool was_silent = get_steady_time() - last_write_start_time_ > kLateWriteThreshold;
    Status status = was_silent ? log_.check_successor_not_hidden() : Status();
    if (status.ok()) status = measure_write(write);
    if (status.ok() || is_fenced(status) || is_fatal(status)) return status;
    log_warning("state log append failed, retrying: {}", get_message(status));
    report_error(status);
    if (!sleep_until(get_steady_time() + backoff.take_delay())) return absl::CancelledError();
  }
}

Status LogDriver::measure_write(const std::function<Status()>& write) {
  const SteadyTime start_time = get_steady_time();
  Status status = write();
  if (!status.ok()) return status;
  last_write_durations_ = {last_write_durations_[1], get_steady_time() - start_time};
  last_write_start_time_ = start_time;
  return status;
}

// If writes take longer than the takeover timeout, two coordinators would fence each other without
// end, so this process's own slow writes extend the timeout. One slow write may be a pause.
SteadyTime::duration LogDriver::get_takeover_timeout() const {
  const auto extension = std::min<SteadyTime::duration>(3 * std::ranges::min(last_write_durations_),
                                                        kMaxTakeoverExtension);
  return options_.takeover_poll_count * options_.poll_interval +
         std::max(extension, fenced_write_.extension);
}

void LogDriver::start_epoch() {
  log_info("became leader epoch={} epoch_id={} segment={} cluster_id={}", log_.get_epoch(),
           log_.get_epoch_id(), log_.get_segment_number(), log_.get_cluster_id());
  Election election{log_.get_epoch_id(), log_.get_state(), log_.get_cluster_id()};
  {
    const MutexLock lock(&mutex_);
    progress_ = {.epoch = log_.get_epoch(), .election = std::move(election)};
    queued_records_.clear();
    minimum_epoch_ = 0;
    write_start_time_.reset();
    completed_confirmation_ = requested_confirmation_;
    is_standby_ = false;
    condition_.notify_all();
  }
  on_progress_();
}

void LogDriver::start_compaction() {
  if (const MutexLock lock(&mutex_); is_compacting_) return;
  std::optional<LogCompaction> compaction = log_.take_compaction();
  if (!compaction) return;
  const MutexLock lock(&mutex_);
  is_compacting_ = true;
  threads_.start_thread([this, compaction = *std::move(compaction)]() mutable {
    const Status status = compaction.compact_log();
    if (!status.ok()) log_warning("state log compaction failed: {}", get_message(status));
    const MutexLock exit_lock(&mutex_);
    is_compacting_ = false;
  });
}

void LogDriver::report_error(const Status& error) {
  {
    const MutexLock lock(&mutex_);
    progress_.append_error = error;
  }
  on_progress_();
}

void LogDriver::become_standby(LogProgress progress) {
  {
    const MutexLock lock(&mutex_);
    progress_ = std::move(progress);
    write_start_time_.reset();
    is_standby_ = true;
    condition_.notify_all();
  }
  on_progress_();
}

bool LogDriver::sleep_until(SteadyTime deadline) {
  const MutexLock lock(&mutex_);
  return !wait_until(
      condition_, mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return is_stop_requested_; },
      deadline);
}

}  // namespace rangesort::state_log
