#include "scheduler/jobs/progress_estimator.h"

#include <algorithm>
#include <chrono>

namespace rangesort::scheduler {
namespace {

using Seconds = std::chrono::duration<double>;

// A dozen heartbeats, which carry the progress of tasks.
constexpr Duration kRecentDuration = std::chrono::seconds(5);
// The estimate covers this much progress: more than the slow end of a phase, yet little enough
// that it follows a change in the number of workers.
constexpr double kWindowProgress = 0.25;
// Limits the window to 250 steps.
constexpr double kMinStepProgress = 0.001;
// Less progress than this is mostly start-up time, and would give a far too late estimate.
constexpr double kMinProgressForEstimate = 0.01;

}  // namespace

void ProgressEstimator::add_sample(Instant time, double progress) {
  recent_samples_.push_back({time, progress});
  while (time - recent_samples_.front().time > kRecentDuration) recent_samples_.pop_front();

  // Progress decreases when attempts are lost or files are added.
  while (!steps_.empty() && steps_.back().progress > progress) steps_.pop_back();
  // The time before the first progress is spent waiting for workers.
  if (steps_.size() == 1 && steps_.back().progress == progress) steps_.clear();
  if (steps_.empty() || progress - steps_.back().progress >= kMinStepProgress) {
    steps_.push_back({time, progress});
  }
  while (steps_.size() > 1 && progress - steps_[1].progress >= kWindowProgress) steps_.pop_front();
}

double ProgressEstimator::get_recent_speed() const {
  if (recent_samples_.empty()) return 0;
  const Sample& first = recent_samples_.front();
  const Sample& last = recent_samples_.back();
  if (last.progress <= first.progress || last.time == first.time) return 0;
  return (last.progress - first.progress) / Seconds(last.time - first.time).count();
}

std::optional<Duration> ProgressEstimator::estimate_duration(double fraction) const {
  if (steps_.empty()) return std::nullopt;
  double progress = steps_.back().progress - steps_.front().progress;
  Duration duration = steps_.back().time - steps_.front().time;
  if (progress < kMinProgressForEstimate) return std::nullopt;
  // The longest step is omitted. It holds the stall if there was one, and is typical otherwise.
  std::pair<Duration, double> longest_step;
  for (size_t index = 1; index < steps_.size(); ++index) {
    longest_step = std::max(longest_step, {steps_[index].time - steps_[index - 1].time,
                                           steps_[index].progress - steps_[index - 1].progress});
  }
  if (steps_.size() > 2) {
    duration -= longest_step.first;
    progress -= longest_step.second;
  }
  return std::chrono::floor<Duration>(duration * fraction / progress);
}

}  // namespace rangesort::scheduler
