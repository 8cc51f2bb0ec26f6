#include "sync/sync_report.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

#include "console/progress_display.h"
#include "dataset/pending_report.h"
#include "dataset/snapshot.h"
#include "monitoring/status_json.h"
#include "proto/job_error.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

using console::ExitStatus;
using proto::PendingFile;
using Action = PartitionResult::Action;
using Json = nlohmann::ordered_json;

constexpr std::array<std::string_view, 6> kActionNames = {"none", "record",  "prepare",
                                                          "sort", "retract", "rebuild"};

std::string_view get_action_name(Action action) {
  return kActionNames.at(static_cast<size_t>(action));
}

const proto::Partition& get_partition(const SyncResult& result, const std::string& name) {
  const proto::Partition* const partition = dataset::find_partition(result.snapshot, name);
  return partition == nullptr ? proto::Partition::default_instance() : *partition;
}

// A transaction that another command has begun since is for files that have arrived since.
bool is_incomplete(const proto::Partition& partition) {
  return !partition.name().empty() && dataset::lacks_files(partition);
}

ExitStatus get_partition_status(const SyncResult& result, const PartitionResult& partition) {
  const ExitStatus status = console::get_exit_status(partition.status);
  const proto::Partition& recorded = get_partition(result, partition.name);
  // The refusal of an earlier night that the command has not named leaves that night missed.
  if (status == ExitStatus::kInvalidUsage && !partition.is_requested && is_incomplete(recorded) &&
      recorded.outputs().empty()) {
    return ExitStatus::kIncomplete;
  }
  if (status != ExitStatus::kSuccess) return status;
  return is_incomplete(recorded) && !result.ignores_pending_files ? ExitStatus::kIncomplete
                                                                  : status;
}

const PartitionResult* find_worst_partition(const SyncResult& result) {
  const PartitionResult* worst = nullptr;
  for (const PartitionResult& partition : result.partitions) {
    const ExitStatus status = get_partition_status(result, partition);
    if (status == ExitStatus::kSuccess) continue;
    if (worst == nullptr || status < get_partition_status(result, *worst)) worst = &partition;
  }
  return worst;
}

Json convert_status_to_json(const Status& status) {
  return status.ok() ? Json() : console::convert_error_to_json(status);
}

// Replaces the lists of files by what the night lacks now.
void set_pending_files(const proto::Partition& partition, proto::JobStatus& job) {
  job.clear_late_files();
  job.clear_changed_files();
  job.clear_removed_sources();
  job.clear_omitted_files();
  for (const PendingFile& pending : partition.pending_files()) {
    const std::string& url = pending.file().url();
    if (pending.is_acknowledged() || pending.reason() == PendingFile::DAMAGED) continue;
    if (pending.reason() == PendingFile::CHANGED) {
      job.add_changed_files(url);
    } else if (pending.reason() == PendingFile::VANISHED) {
      job.add_removed_sources(url);
    } else if (pending.reason() == PendingFile::OMITTED ||
               pending.reason() == PendingFile::UNREPAIRED) {
      const auto bad_file = std::ranges::find(job.bad_files(), url, &proto::BadFile::url);
      proto::BadFile& file = *job.add_omitted_files();
      file.set_url(url);
      file.set_message(pending.message());
      file.set_code(bad_file != job.bad_files().end()
                        ? bad_file->code()
                        : std::string(proto::get_code_name(proto::ErrorCode::kInputMalformed)));
    } else {
      job.add_late_files(url);
    }
  }
}

proto::JobStatus describe_first_output(const proto::Partition& partition,
                                       const std::string& root_url) {
  const proto::DatasetOutput& output = partition.outputs(0);
  proto::JobStatus job;
  job.set_job_id(output.job_id());
  job.set_state(proto::SUCCEEDED);
  job.set_phase(proto::DONE);
  job.set_progress(1);
  job.set_cleaned_up(true);
  job.set_output(storage::join_url(root_url, output.path()));
  if (partition.request().has_text_format()) {
    job.set_record_count(output.totals().record_count());
  } else {
    job.set_input_bytes(output.totals().record_count() * partition.request().record_size());
  }
  job.set_submit_unix_ms(output.commit_unix_ms());
  return job;
}

}  // namespace

ExitStatus get_exit_status(const SyncResult& result) {
  if (const PartitionResult* const worst = find_worst_partition(result)) {
    return get_partition_status(result, *worst);
  }
  return result.warnings.empty() ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
}

bool has_unknown_outcome(const SyncResult& result) {
  return std::ranges::any_of(result.partitions, [](const PartitionResult& partition) {
    return console::get_exit_status(partition.status) == ExitStatus::kUnknown;
  });
}

void print_problems(const SyncResult& result) {
  for (const PartitionResult& partition : result.partitions) {
    const std::string prefix = fmt::format("partition={}: ", partition.name);
    if (!partition.withdrawn_urls.empty()) {
      console::print_notice(fmt::format(
          "{}skipped file_count={} with withdrawn content, first path={}; see `dataset restore`",
          prefix, partition.withdrawn_urls.size(), partition.withdrawn_urls[0]));
    }
    if (!partition.status.ok()) {
      console::print_diagnostic_line("rangesort: " + prefix + get_message(partition.status));
    }
    const proto::Partition& recorded = get_partition(result, partition.name);
    if (!is_incomplete(recorded)) continue;
    for (const std::string& problem :
         dataset::describe_problems(result.root_url, result.snapshot, recorded)) {
      console::print_warning(prefix + problem);
    }
    for (const PendingFile* file : dataset::list_explained_files(recorded)) {
      if (file->message() == get_message(partition.status)) continue;
      console::print_warning(
          fmt::format("{}path={}: {}", prefix, file->file().url(), file->message()));
    }
  }
  for (const std::string& warning : result.warnings) console::print_warning(warning);
}

void print_actions(const SyncResult& result, bool is_dry_run) {
  std::vector<std::vector<std::string>> rows = {{"PARTITION", "ACTION", "FILES", "PENDING"}};
  for (const PartitionResult& partition : result.partitions) {
    if (partition.action == Action::kNone && !is_dry_run) continue;
    rows.push_back(
        {partition.name,
         partition.status.ok() ? std::string(get_action_name(partition.action)) : "error",
         std::to_string(partition.sorted_file_count),
         std::to_string(dataset::count_pending_files(get_partition(result, partition.name)))});
  }
  if (rows.size() > 1) console::print_table(rows);
  if (!is_dry_run) console::print_output_line(fmt::format("version {}", result.snapshot.version()));
}

Json convert_result_to_json(const SyncResult& result) {
  Json partitions = Json::array();
  for (const PartitionResult& partition : result.partitions) {
    const proto::Partition& recorded = get_partition(result, partition.name);
    partitions.push_back({{"name", partition.name},
                          {"action", get_action_name(partition.action)},
                          {"file_count", partition.sorted_file_count},
                          {"record_count", dataset::sum_live_totals(recorded).record_count()},
                          {"pending_file_count", dataset::count_pending_files(recorded)},
                          {"withdrawn_files", partition.withdrawn_urls},
                          {"jobs", partition.jobs},
                          {"error", convert_status_to_json(partition.status)}});
  }
  const PartitionResult* const worst = find_worst_partition(result);
  return {{"version", result.snapshot.version()},
          {"error", worst == nullptr ? Json() : convert_status_to_json(worst->status)},
          {"partitions", std::move(partitions)}};
}

Json describe_night(const SyncResult& result) {
  const auto night = std::ranges::find(result.partitions, true, &PartitionResult::is_requested);
  const proto::Partition& partition = get_partition(result, night->name);
  std::optional<proto::JobStatus> job;
  if (!partition.outputs().empty()) {
    const auto own =
        std::ranges::find(night->jobs, partition.outputs(0).job_id(), &proto::JobStatus::job_id);
    job = own == night->jobs.end() ? describe_first_output(partition, result.root_url) : *own;
    set_pending_files(partition, *job);
  }
  if (!night->jobs.empty() && (!job || !night->status.ok())) job = night->jobs.back();
  Json object = job ? Json(*job) : Json::object();
  if (!job || !job->has_error()) object["error"] = convert_status_to_json(night->status);
  object["dataset"] = convert_result_to_json(result);
  return object;
}

}  // namespace rangesort::sync
