#pragma once

#include <map>
#include <string>

#include "scheduler/jobs/job_registry.h"
#include "scheduler/scheduler.h"

namespace rangesort::scheduler {

// Makes submissions idempotent: decides whether one attaches to, resumes or starts a job.
class JobAdmission {
 public:
  JobAdmission(Context& context, JobRegistry& registry) : context_(context), registry_(registry) {}

  // Returns the submission's job, or the refusal. A job that is known only from its manifest is
  // entered as succeeded. Adds to `submission.notices`.
  Result<const proto::JobRecord*> admit_submission(Submission& submission);

 private:
  const proto::JobRecord* find_latest_job(const std::string& output_url) const;
  Result<const proto::JobRecord*> attach_to_published_job(const Submission& submission);
  // A failed job resumes, and compares the content of `resubmitted_versions` with its runs.
  Result<const proto::JobRecord*> attach_to_job(
      const proto::JobRecord& job, const Submission& submission,
      const std::map<uint32_t, std::string>& resubmitted_versions);
  const proto::JobRecord* create_job(Submission& submission, const proto::JobRecord* previous);
  void update_late_files(const proto::JobRecord& job, const proto::JobRecord& pinned,
                         const Submission& submission);

  Context& context_;
  JobRegistry& registry_;
};

}  // namespace rangesort::scheduler
