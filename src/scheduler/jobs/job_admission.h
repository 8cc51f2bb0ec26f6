#pragma once

#include <string>

#include "scheduler/dispatcher.h"
#include "scheduler/jobs/job_registry.h"
#include "scheduler/scheduler.h"

namespace rangesort::scheduler {

// Makes submissions idempotent: decides whether one attaches to, continues or starts a job.
class JobAdmission {
 public:
  JobAdmission(Context& context, JobRegistry& registry, Dispatcher& dispatcher)
      : context_(context), registry_(registry), dispatcher_(dispatcher) {}

  // Returns the submission's job, or the refusal. A job that is known only from its manifest is
  // entered as succeeded. Adds to `submission.notices`.
  Result<const proto::JobRecord*> admit_submission(Submission& submission);

 private:
  // Lets an open job end whose manifest a submission has found.
  void settle_published_job(const proto::JobRecord& job, const proto::JobRecord& published);
  Result<const proto::JobRecord*> attach_to_published_job(const Submission& submission);
  // Keeps the job's input and request. A stopped job resumes.
  Result<const proto::JobRecord*> attach_to_job(const proto::JobRecord& job,
                                                Submission& submission);
  // Gives the job the submission's input and request.
  Result<const proto::JobRecord*> continue_job(const proto::JobRecord& job, Submission& submission);
  Result<const proto::JobRecord*> replace_job(const proto::JobRecord& job, Submission& submission);
  const proto::JobRecord* create_job(Submission& submission, const proto::JobRecord* previous);
  void update_late_files(const proto::JobRecord& job, const proto::JobRecord& pinned,
                         const Submission& submission);

  Context& context_;
  JobRegistry& registry_;
  Dispatcher& dispatcher_;
};

}  // namespace rangesort::scheduler
