#include "scheduler/jobs/run_ledger.h"

#include <algorithm>

#include "proto/job_error.h"
#include "sort/extent_digester.h"

namespace rangesort::scheduler {

partition::InputIndex::Extents RunLedger::get_extents(uint32_t run_id) const {
  partition::InputIndex::Extents extents;
  job_.input.append_split_extents(run_id, extents);
  return extents;
}

bool RunLedger::try_adopt_run(const proto::RunSummary& run) {
  const proto::JobRecord& job = job_.job;
  if (std::cmp_greater_equal(run.run_id(), job.plan().split_ends_size()) ||
      run.record_count() != job_.input.get_split_record_count(run.run_id())) {
    return false;
  }
  if (const auto recorded = job.runs().find(run.run_id()); recorded != job.runs().end()) {
    return recorded->second.checksum() == run.checksum() &&
           std::ranges::equal(recorded->second.extent_digests(), run.extent_digests(),
                              sort::is_same_content);
  }
  if (run.version_hash() != sort::compute_version_hash(get_extents(run.run_id()))) return false;
  proto::JobRecord update;
  (*update.mutable_runs())[run.run_id()] = run;
  update.set_shuffle_bytes(job.shuffle_bytes() + run.stored_bytes());
  job_.context.update_job(job, std::move(update));
  return true;
}

bool RunLedger::try_accept_run(const proto::RunSummary& run, const Worker& worker, bool is_holder) {
  if (std::cmp_greater_equal(run.run_id(), job_.job.plan().split_ends_size())) return false;
  if (try_adopt_run(run)) return true;
  const partition::InputIndex::Extents extents = get_extents(run.run_id());
  if (!is_holder && run.version_hash() != sort::compute_version_hash(extents)) return false;

  int extent_index = 0;
  if (const auto recorded = job_.job.runs().find(run.run_id()); recorded != job_.job.runs().end()) {
    const auto [digest, _] = std::ranges::mismatch(
        run.extent_digests(), recorded->second.extent_digests(), sort::is_same_content);
    extent_index = std::min<int>(digest - run.extent_digests().begin(), extents.size() - 1);
  }
  const proto::Extent& extent = extents[extent_index];
  job_.error = proto::create_job_error(
      proto::ErrorCode::kInputChanged,
      fmt::format("input changed: path={} has other records from offset={} than when run_id={} was "
                  "first read",
                  extent.file().url(), extent.offset_bytes(), run.run_id()),
      extent.file().url());
  job_.error->set_worker(worker.get_id());
  job_.error->set_retryable(false);
  return false;
}

}  // namespace rangesort::scheduler
