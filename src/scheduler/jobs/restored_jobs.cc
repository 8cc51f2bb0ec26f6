#include "scheduler/jobs/restored_jobs.h"

#include <fmt/format.h>

#include <algorithm>

#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "scheduler/context.h"

namespace rangesort::scheduler {
namespace {

int64_t find_last_submission_ms(const proto::JobRecord& job) {
  int64_t unix_ms = job.submit_unix_ms();
  for (const proto::JobEvent& event : job.events()) {
    if (event.type() != get_event_name(LifecycleEvent::kResumed)) continue;
    unix_ms = std::max(unix_ms, event.unix_ms());
  }
  return unix_ms;
}

}  // namespace

void add_cancellation(const proto::JobRecord& job, proto::CoordinatorMessage& message) {
  if (job.state() != proto::CANCELLED || job.request().has_dataset()) return;
  (*message.mutable_cancellations()->mutable_submission_unix_ms())[job.job_id()] =
      find_last_submission_ms(job);
}

bool lacks_cancellation(const proto::JobRecord& job, const proto::Cancellations& cancellations) {
  if (!proto::is_unfinished(job.state())) return false;
  const auto entry = cancellations.submission_unix_ms().find(job.job_id());
  return entry != cancellations.submission_unix_ms().end() &&
         find_last_submission_ms(job) <= entry->second;
}

proto::JobError make_restore_error(std::string_view certainty) {
  return proto::create_job_error(
      proto::ErrorCode::kStateRestored,
      fmt::format("the state was restored from a backup, after which the job {} cancelled: repeat "
                  "its command, or cancel it",
                  certainty));
}

}  // namespace rangesort::scheduler
