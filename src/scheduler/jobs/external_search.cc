#include "scheduler/jobs/external_search.h"

#include <algorithm>

#include "partition/query_evaluator.h"
#include "proto/job_error.h"
#include "proto/record_sizes.h"
#include "text/part_decoder.h"

namespace rangesort::scheduler {
namespace {

// Each task gets its own copy of the query, which the coordinator keeps until it is sent.
constexpr uint64_t kMaxQueryBytesInFlight = 256 * kMiB;

uint64_t count_files(std::span<const partition::ExternalRun> runs) {
  uint64_t count = 0;
  for (const partition::ExternalRun& run : runs) count += run.get_file_count();
  return count;
}

uint32_t choose_task_count(const Cluster& cluster, uint64_t file_count, const proto::Query& query) {
  const uint64_t parallel_count =
      std::min<uint64_t>({file_count, cluster.workers.get_connected_count(),
                          kMaxQueryBytesInFlight / (query.ByteSizeLong() + 1)});
  return std::max(parallel_count,
                  divide_rounding_up(file_count, partition::kMaxExternalFilesPerTask));
}

// Without sizes, a task gets a slot of its worker, which may be too small for long rows.
TaskMemory choose_task_memory(const proto::Plan& plan) {
  return plan.max_row_bytes() > text::kMaxSmallRecordBytes ? TaskMemory{plan.slot_bytes()}
                                                           : TaskMemory{};
}

}  // namespace

uint64_t estimate_search_task_units(const Cluster& cluster,
                                    std::span<const partition::ExternalRun> runs) {
  uint64_t file_units = 1;
  for (const partition::ExternalRun& run : runs) {
    file_units = std::max(file_units, run.unit_count / run.get_file_count());
  }
  const uint64_t file_count = count_files(runs);
  return std::min(
      file_units * divide_rounding_up(file_count, choose_task_count(cluster, file_count, {})),
      partition::sum_unit_counts(runs));
}

ExternalSearch::ExternalSearch(ExecutionContext& job, std::span<const partition::ExternalRun> runs,
                               partition::Rebalancer& rebalancer, uint32_t round_index)
    : job_(job),
      runs_(runs),
      rebalancer_(rebalancer),
      round_index_(round_index),
      file_count_(count_files(runs)),
      task_count_(choose_task_count(job.cluster, file_count_, rebalancer.get_query())),
      key_alphabet_(partition::build_key_alphabet(job.job, runs)),
      tasks_(job.context, job.cluster, task_count_,
             {.job_id = job.job.job_id(),
              .kind = proto::SEARCH_TASK,
              .memory = choose_task_memory(job.job.plan()),
              .fill_task = [this](proto::Task& task) { fill_task(task); }}) {
  if (rebalancer.get_query().record_stride() > 0) {
    for (uint32_t index = 0; index < task_count_; ++index) tasks_.set_need(index, Need::kRequired);
    return;
  }
  // A search costs the same at every stride.
  proto::TaskResult answer;
  answer.mutable_counts()->Resize(partition::kStrideClassCount, 0);
  answer.set_counts(0, partition::sum_unit_counts(runs));
  RS_CHECK(rebalancer.add_answer(answer));
}

void ExternalSearch::fill_task(proto::Task& task) const {
  const uint64_t task_index = task.attempt().index();
  proto::Query& query = *task.mutable_query() = rebalancer_.get_query();
  query.set_seed(~(uint64_t{round_index_} << 32 | task_index));
  proto::ExternalInput& input = *query.mutable_external_input();
  *input.mutable_format() = proto::make_record_format(job_.job.request());
  input.set_key_alphabet(key_alphabet_);
  const uint64_t begin = file_count_ * task_index / task_count_;
  const uint64_t end = file_count_ * (task_index + 1) / task_count_;
  const proto::PinnedInputs inputs(job_.job);
  uint64_t run_end = 0;  // Like `begin` and `end`, it counts the files of all runs.
  for (const partition::ExternalRun& run : runs_) {
    const uint64_t run_begin = std::exchange(run_end, run_end + run.get_file_count());
    if (run_end <= begin || run_begin >= end) continue;
    proto::ExternalFiles& files = *input.add_runs();
    files.set_run_id(run.run_id);
    for (uint64_t index = std::max(begin, run_begin); index < std::min(end, run_end); ++index) {
      *files.add_files() = inputs.get_file(run.first_file_index + index - run_begin);
    }
  }
}

void ExternalSearch::handle_success(const Attempt& attempt, const proto::TaskResult& result) {
  tasks_.set_need(attempt.identity.index(), Need::kNone);
  if (rebalancer_.add_answer(result)) return;
  job_.error = proto::create_job_error(proto::ErrorCode::kTaskFailed,
                                       "the answer of a search does not fit its query",
                                       job_.job.request().output_url());
}

}  // namespace rangesort::scheduler
