#include "sync/dataset_watch.h"

#include <algorithm>
#include <map>

#include "base/backoff.h"
#include "base/fault_injection.h"
#include "base/refusal_reason.h"
#include "console/console.h"

namespace rangesort::sync {
namespace {

using Clock = std::chrono::steady_clock;

// The check of the outputs reads all manifests and --verify-bytes, which is most of an idle round.
constexpr std::chrono::hours kOutputCheckInterval{1};
constexpr std::chrono::milliseconds kMaxRetryDelay = std::chrono::minutes(5);

// Delays the partitions whose attempts fail: each attempt costs a job, or entries of the log.
class RetrySchedule {
 public:
  explicit RetrySchedule(std::chrono::milliseconds interval)
      : first_backoff_(std::min(interval, kMaxRetryDelay), kMaxRetryDelay) {}

  std::map<std::string, FailedAttempt> list_delayed_attempts(Clock::time_point now) const {
    std::map<std::string, FailedAttempt> attempts;
    for (const auto& [name, retry] : retries_) {
      if (now < retry.time) attempts[name] = retry.attempt;
    }
    return attempts;
  }

  void add_result(const PartitionResult& result, Clock::time_point start_time) {
    if (result.status.ok()) {
      retries_.erase(result.name);
    } else if (result.action != PartitionResult::Action::kNone) {
      Retry& retry = retries_.try_emplace(result.name, Retry{first_backoff_}).first->second;
      retry.time = start_time + retry.backoff.take_delay();
      retry.attempt = {result.status, result.listing_hash};
    }
  }

 private:
  struct Retry {
    Backoff backoff;
    Clock::time_point time;
    FailedAttempt attempt;
  };

  const Backoff first_backoff_;
  std::map<std::string, Retry> retries_;
};

// Input may still arrive.
bool is_refusal(const Status& status) {
  return absl::IsInvalidArgument(status) && get_attached_reason(status) != kReasonNoFiles;
}

}  // namespace

Status watch_dataset(SyncOptions options, const ClusterOptions& cluster_options,
                     std::chrono::milliseconds interval, client::SignalStopSource& stop,
                     const RoundReporter& report_round) {
  options.is_watching = true;
  RetrySchedule retries(interval);
  Clock::time_point output_check_time = Clock::now();
  while (true) {
    const Clock::time_point start_time = Clock::now();
    console::start_diagnostic_round();
    options.delayed_attempts = retries.list_delayed_attempts(start_time);
    options.is_quick_round = start_time < output_check_time;
    const Result<SyncResult> result = sync_dataset(options, cluster_options, stop);
    if (!stop.get_stop_reason().ok()) return {};
    if (options.dataset_id.empty() && is_refusal(result.status())) return result.status();
    if (result.ok()) {
      options.dataset_id = result->snapshot.settings().dataset_id();
      for (const PartitionResult& partition : result->partitions) {
        retries.add_result(partition, start_time);
      }
      if (start_time >= output_check_time) output_check_time = start_time + kOutputCheckInterval;
    }
    RS_RETURN_IF_ERROR(report_round(result));
    RS_RETURN_IF_ERROR(inject_fault("sync.round_ended"));
    const auto delay =
        std::chrono::ceil<std::chrono::milliseconds>(start_time + interval - Clock::now());
    if (!stop.wait_for_stop(std::max(delay, {})).ok()) return {};
  }
}

}  // namespace rangesort::sync
