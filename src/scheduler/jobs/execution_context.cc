#include "scheduler/jobs/execution_context.h"

#include "proto/job_error.h"
#include "proto/record_sizes.h"
#include "scheduler/jobs/input_reconciliation.h"
#include "text/text_schema.h"

namespace rangesort::scheduler {
namespace {

// Names the other job with the most runs, if there is one.
std::string describe_retained_runs(const proto::PersistentState& state,
                                   const proto::JobRecord& job) {
  std::pair<uint64_t, std::string_view> largest;
  for (const proto::JobRecord& other : state.jobs()) {
    if (&other == &job || other.released()) continue;
    largest = std::max(largest, {other.shuffle_bytes(), other.job_id()});
  }
  if (largest.first == 0) return {};
  return fmt::format("; job_id={} keeps runs of up to size_bytes={} until it ends or is cancelled",
                     largest.second, largest.first);
}

std::optional<sort::TypedKeyField> find_first_field(const proto::JobRequest& request) {
  if (!request.has_text_format()) return std::nullopt;
  const std::vector<text::KeyField> key =
      text::RecordSyntax::parse(proto::make_record_format(request)).value().format.key;
  return key.size() > 1 ? std::optional(key.front().order) : std::nullopt;
}

// The submission has checked the options.
std::optional<output::DuplicateRule> find_duplicate_rule(const proto::JobRequest& request) {
  if (!request.has_deduplication()) return std::nullopt;
  return output::DuplicateRule::parse(request.deduplication(), proto::make_record_format(request))
      .value();
}

}  // namespace

ExecutionContext::ExecutionContext(Context& context, Cluster& cluster, const proto::JobRecord& job,
                                   proto::JobDetails& details)
    : context(context),
      cluster(cluster),
      job(job),
      details(details),
      format(sort::RecordFormat::parse(proto::make_run_format(job.request())).value()),
      first_field(find_first_field(job.request())),
      duplicate_rule(find_duplicate_rule(job.request())),
      statistics(context, cluster, job, details),
      budget(context, job) {}

void ExecutionContext::report_shortage(proto::JobError cause, ShortageTimer& timer) {
  if (proto::has_code(cause, proto::ErrorCode::kScratchExhausted)) {
    cause.mutable_message()->append(describe_retained_runs(context.get_state(), job));
  }
  const size_t expected_count = job.request().expected_worker_count();
  if ((expected_count > 0 && cluster.workers.get_connected_count() >= expected_count) ||
      timer.update_elapsed_time(cluster.workers, context.get_now()) >= kPolicy.shortage_timeout) {
    error = std::move(cause);
  } else {
    shortage = "waiting for more workers, memory or scratch: " + cause.message();
  }
}

bool ExecutionContext::try_change_input(proto::JobError cause) {
  if (job.input_change_count() >= kPolicy.max_input_changes) {
    error = std::move(cause);
    return false;
  }
  needs_restart = true;
  return true;
}

void ExecutionContext::reread_changed_files(const std::set<uint32_t>& file_indexes) {
  const std::string url = proto::PinnedInputs(job).get_file(*file_indexes.begin()).url();
  if (try_change_input(proto::create_job_error(
          proto::ErrorCode::kInputChanged,
          fmt::format("input changed: two reads of path={} differ at the same version", url),
          url))) {
    reread_files(context, job, file_indexes);
  }
}

void ExecutionContext::set_phase(proto::Phase phase) {
  proto::LogRecord record;
  record.set_phase(phase);
  context.update_job(job, std::move(record));
}

}  // namespace rangesort::scheduler
