#pragma once

#include <optional>
#include <set>
#include <string>

#include "output/duplicate_rule.h"
#include "partition/splits.h"
#include "scheduler/cluster/cluster.h"
#include "scheduler/jobs/job_statistics.h"
#include "scheduler/jobs/optional_work_budget.h"
#include "scheduler/jobs/shortage_timer.h"
#include "sort/record_format.h"
#include "sort/typed_key.h"

namespace rangesort::scheduler {

// What the stages of one execution share. All arguments outlive it.
struct ExecutionContext {
  ExecutionContext(Context& context, Cluster& cluster, const proto::JobRecord& job,
                   proto::JobDetails& details);

  // Fails the job if more workers are not to be expected. Otherwise only sets `shortage`, and the
  // caller reports it again while it lasts, and then stops `timer`.
  void report_shortage(proto::JobError cause, ShortageTimer& timer);
  // Call before logging a change that the input has undergone. Returns true and sets needs_restart,
  // unless the input has changed too often. The job then fails with `cause`.
  bool try_change_input(proto::JobError cause);
  // As try_change_input, for files of which two reads differ at the same version.
  void reread_changed_files(const std::set<uint32_t>& file_indexes);
  void set_phase(proto::Phase phase);

  bool is_map_attempt(const proto::Attempt& identity) const {
    return identity.job_id() == job.job_id() && identity.kind() == proto::MAP_TASK;
  }

  Context& context;
  Cluster& cluster;
  const proto::JobRecord& job;
  proto::JobDetails& details;
  const sort::RecordFormat format;
  const std::optional<sort::TypedKeyField> first_field;  // Of a text key with several fields.
  const std::optional<output::DuplicateRule> duplicate_rule;
  JobStatistics statistics;
  OptionalWorkBudget budget;

  std::optional<proto::JobError> error;  // Set once the job cannot continue.
  bool needs_restart = false;            // Set once its stages are out of date.
  std::string shortage;                  // Why it waits for more memory or scratch.
};

}  // namespace rangesort::scheduler
