#include "progress_checker.h"

#include "world.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kSampleIntervalMs = 1000;
// Twice the documented time after which a job names what it waits for.
constexpr int64_t kMaxSilentWaitMs = 60'000;

}  // namespace

void ProgressChecker::check_running_job(const scheduler::Scheduler& scheduler) {
  const int64_t now_ms = world_.loop.get_time();
  if (now_ms - sample_ms_ < kSampleIntervalMs) return;
  // After a longer gap, the process was paused or did not lead.
  const bool has_gap = now_ms - std::exchange(sample_ms_, now_ms) > 2 * kSampleIntervalMs;
  const std::vector<proto::JobStatus> statuses = scheduler.get_job_statuses();
  const auto status = std::ranges::find(statuses, proto::RUNNING, &proto::JobStatus::state);
  world_.blocked_reason = status == statuses.end() ? "" : status->blocked_reason();
  if (status == statuses.end()) return job_id_.clear();
  if (has_gap || status->has_blocked_reason() || status->job_id() != job_id_ ||
      status->phase() != phase_) {
    wait_start_ms_ = now_ms;
  }
  job_id_ = status->job_id();
  phase_ = status->phase();
  world_.checker.check_condition(
      now_ms - std::max(wait_start_ms_, world_.task_progress_ms) <= kMaxSilentWaitMs,
      "a job made no progress for 60 s, and had no blocked_reason:",
      fmt::format("job_id={} phase={}", job_id_, proto::Phase_Name(phase_)));
}

}  // namespace rangesort::simulation
