#include "state_log/log_driver.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <string_view>
#include <utility>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/random_id.h"
#include "storage/retry_status.h"

namespace rangesort::state_log {
namespace {

using namespace std::chrono_literals;

constexpr auto kMinRetryDelay = 20ms;
constexpr auto kMaxRetryDelay = 1000ms;
constexpr auto kLateWriteThreshold = 5s;
// A sleep that ends this much too late means that the process was paused.
constexpr auto kPauseThreshold = 1s;
constexpr auto kMaxTakeoverExtension = 60s;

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
    const proto::JobRecord& job = record.job();
    points.insert("append");
    if (job.has_staging_url()) points.insert("log.job");
    if (job.has_plan()) points.insert("log.plan");
    if (job.has_partitioning()) points.insert("log.partitioning");
    if (!job.ranges().empty()) points.insert("log.ranges");
    if (!job.accepted_files().empty()) points.insert("log.acceptance");
    if (job.commit_decided()) points.insert("log.commit");
    if (job.state() == proto::SUCCEEDED) points.insert("log.success");
    if (job.cleaned_up()) points.insert("log.cleanup");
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
  update_progress([&] {
    if (!absl::IsCancelled(status)) progress_.fatal_error = status;
    is_standby_ = true;
  });
}

void LogDriver::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stop_requested_ = true;
  condition_.notify_all();
}

void LogDriver::append_records(uint64_t epoch, std::vector<proto::LogRecord> records) {
  const std::lock_guard lock(mutex_);
  if (epoch != progress_.epoch) return;
  std::ranges::move(records, std::back_inserter(queued_records_));
  condition_.notify_all();
}

void LogDriver::raise_epoch(uint64_t epoch, uint64_t minimum_epoch) {
  const std::lock_guard lock(mutex_);
  if (epoch != progress_.epoch) return;
  progress_.epoch = 0;
  minimum_epoch_ = minimum_epoch;
  condition_.notify_all();
}

uint64_t LogDriver::request_confirmation() {
  const std::lock_guard lock(mutex_);
  condition_.notify_all();
  return ++requested_confirmation_;
}

void LogDriver::confirm_role(std::chrono::milliseconds timeout) {
  const uint64_t confirmation = request_confirmation();
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, timeout,
                      [&] { return is_standby_ || completed_confirmation_ >= confirmation; });
}

LogProgress LogDriver::take_progress() {
  const std::lock_guard lock(mutex_);
  std::optional<Election> election = std::exchange(progress_.election, std::nullopt);
  LogProgress progress = progress_;
  progress.election = std::move(election);
  progress.confirmation = completed_confirmation_;
  if (progress.append_error.ok() && write_start_time_ &&
      Clock::now() - *write_start_time_ > kLateWriteThreshold) {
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
    status = take_over();
  } else {
    status = take_over();
    while (is_transient(status)) {
      log_warning("state log takeover failed, retrying: {}", get_message(status));
      update_progress([&] { progress_.append_error = status; });
      if (!sleep_until(Clock::now() + options_.poll_interval)) return absl::CancelledError();
      status = take_over();
    }
  }
  // Until the first epoch, a permanent error is a configuration error.
  if (!status.ok() && !is_transient(status) && !is_fenced(status)) return status;

  while (true) {
    if (status.ok()) status = lead_epochs();
    if (is_fatal(status) || absl::IsCancelled(status)) return status;
    update_progress([&] {
      progress_ = {.append_error = is_fenced(status) ? Status() : status};
      write_start_time_.reset();
      is_standby_ = true;
    });
    log_warning("became standby: {}", get_message(status));
    RS_RETURN_IF_ERROR(watch_leader(/*has_read_log=*/true));
    status = take_over();
  }
}

// Returns OK once the leader's segments have ceased.
Status LogDriver::watch_leader(bool has_read_log) {
  Status previous_error;
  for (uint32_t idle_poll_count = 0;;) {
    const Clock::time_point poll_time = Clock::now();
    const Result<bool> has_advanced = log_.read_new_segments();
    const Status& error = has_advanced.status();
    if (is_fatal(error) || (!error.ok() && !has_read_log && !is_transient(error))) return error;
    if (!error.ok() && previous_error.ok()) {
      log_warning("state log read failed, retrying: {}", get_message(error));
    }
    previous_error = error;
    if (has_advanced.value_or(false)) update_progress([&] { progress_.append_error = {}; });
    has_read_log = has_read_log || error.ok();
    idle_poll_count = has_advanced.value_or(true) ? 0 : idle_poll_count + 1;
    if (idle_poll_count >= get_takeover_poll_count()) return {};

    const Clock::time_point wake_time = std::max(Clock::now(), poll_time + options_.poll_interval);
    if (!sleep_until(wake_time)) return absl::CancelledError();
    if (Clock::now() - wake_time > kPauseThreshold) idle_poll_count = 0;
  }
}

Status LogDriver::take_over() {
  update_progress([&] { write_start_time_ = Clock::now(); });
  RS_RETURN_IF_ERROR(inject_fault("coordinator.before_log.epoch"));
  RS_RETURN_IF_ERROR(measure_write([&] { return log_.take_over(generate_random_id()); }));
  return inject_fault("coordinator.after_log.epoch");
}

// Returns only errors: fenced, fatal, or kCancelled after a stop request.
Status LogDriver::lead_epochs() {
  start_epoch();
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, options_.lease_interval, [&] {
      return !queued_records_.empty() || minimum_epoch_ != 0 || is_stop_requested_ ||
             requested_confirmation_ > completed_confirmation_;
    });
    if (is_stop_requested_ && queued_records_.empty()) return absl::CancelledError();
    std::vector<proto::LogRecord> records = std::exchange(queued_records_, {});
    const size_t record_count = records.size();
    const uint64_t minimum_epoch = minimum_epoch_;
    const uint64_t confirmation = requested_confirmation_;
    write_start_time_ = Clock::now();
    lock.unlock();

    RS_RETURN_IF_ERROR(write_records(std::move(records)));
    if (minimum_epoch != 0) {
      const std::string epoch_id = generate_random_id();
      RS_RETURN_IF_ERROR(retry_write([&] { return log_.raise_epoch(epoch_id, minimum_epoch); }));
      start_epoch();
      continue;
    }
    update_progress([&] {
      progress_.durable_sequence += record_count;
      progress_.append_error = {};
      write_start_time_.reset();
      completed_confirmation_ = confirmation;
    });
    start_compaction();
  }
}

Status LogDriver::write_records(std::vector<proto::LogRecord> records) {
  const std::set<std::string_view> points = get_fault_points(records);
  return retry_write([&]() -> Status {
    RS_RETURN_IF_ERROR(points.empty() ? inject_fault("coordinator.lease")
                                      : inject_faults("before", points));
    // After an error the log retries these records itself.
    RS_RETURN_IF_ERROR(log_.append_records(std::exchange(records, {})));
    return inject_faults("after", points);
  });
}

Status LogDriver::retry_write(const std::function<Status()>& write) {
  for (auto delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Status status = measure_write(write);
    if (status.ok() || is_fenced(status) || is_fatal(status)) return status;
    log_warning("state log append failed, retrying: {}", get_message(status));
    update_progress([&] { progress_.append_error = status; });
    if (!sleep_until(Clock::now() + delay)) return absl::CancelledError();
  }
}

Status LogDriver::measure_write(const std::function<Status()>& write) {
  const Clock::time_point start_time = Clock::now();
  Status status = write();
  if (status.ok()) last_write_durations_ = {last_write_durations_[1], Clock::now() - start_time};
  return status;
}

// If writes take longer than the takeover timeout, two coordinators would fence each other without
// end, so this process's own slow writes extend the timeout. One slow write may be a pause.
uint32_t LogDriver::get_takeover_poll_count() const {
  const auto extension =
      std::min<Clock::duration>(3 * std::ranges::min(last_write_durations_), kMaxTakeoverExtension);
  return options_.takeover_poll_count + extension / options_.poll_interval;
}

void LogDriver::start_epoch() {
  log_info("became leader epoch={} epoch_id={} segment={}", log_.get_epoch(), log_.get_epoch_id(),
           log_.get_segment_number());
  Election election{log_.get_epoch_id(), log_.get_state()};
  update_progress([&] {
    progress_ = {.epoch = log_.get_epoch(), .election = std::move(election)};
    queued_records_.clear();
    minimum_epoch_ = 0;
    write_start_time_.reset();
    completed_confirmation_ = requested_confirmation_;
    is_standby_ = false;
  });
}

void LogDriver::start_compaction() {
  if (const std::lock_guard lock(mutex_); is_compacting_) return;
  std::optional<LogCompaction> compaction = log_.take_compaction();
  if (!compaction) return;
  const std::lock_guard lock(mutex_);
  is_compacting_ = true;
  threads_.start_thread([this, compaction = *std::move(compaction)] {
    const Status status = compaction.compact_log();
    if (!status.ok()) log_warning("state log compaction failed: {}", get_message(status));
    const std::lock_guard exit_lock(mutex_);
    is_compacting_ = false;
  });
}

void LogDriver::update_progress(const std::function<void()>& update) {
  {
    const std::lock_guard lock(mutex_);
    update();
    condition_.notify_all();
  }
  on_progress_();
}

bool LogDriver::sleep_until(Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  return !condition_.wait_until(lock, deadline, [&] { return is_stop_requested_; });
}

}  // namespace rangesort::state_log
