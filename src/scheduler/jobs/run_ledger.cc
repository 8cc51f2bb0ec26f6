#include "scheduler/jobs/run_ledger.h"

#include "proto/job_error.h"

namespace rangesort::scheduler {

bool RunLedger::try_adopt_run(const proto::RunSummary& run) {
  const proto::JobRecord& job = job_.job;
  if (std::cmp_greater_equal(run.run_id(), job.plan().split_ends_size()) ||
      run.record_count() != job_.input.get_split_record_count(run.run_id())) {
    return false;
  }
  if (const auto recorded = job.runs().find(run.run_id()); recorded != job.runs().end()) {
    return recorded->second.checksum() == run.checksum();
  }
  proto::JobRecord update;
  (*update.mutable_runs())[run.run_id()] = run;
  update.set_shuffle_bytes(job.shuffle_bytes() + run.stored_bytes());
  job_.context.update_job(job, std::move(update));
  return true;
}

bool RunLedger::try_accept_run(const proto::RunSummary& run, const Worker& worker) {
  if (std::cmp_greater_equal(run.run_id(), job_.job.plan().split_ends_size())) return false;
  if (try_adopt_run(run)) return true;
  partition::InputIndex::Extents extents;
  job_.input.append_split_extents(run.run_id(), extents);
  const std::string& url = extents.Get(0).file().url();
  job_.error = proto::create_job_error(
      "input_changed",
      fmt::format("input changed: run_id={}, which starts in path={} at offset={}, now has "
                  "record_count={} checksum={:016x}, unlike when it was first read",
                  run.run_id(), url, extents.Get(0).offset_bytes(), run.record_count(),
                  run.checksum()),
      url);
  job_.error->set_worker(worker.get_id());
  job_.error->set_retryable(false);
  return false;
}

}  // namespace rangesort::scheduler
