#include "sync/dataset_export.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "console/console.h"
#include "console/progress_display.h"
#include "dataset/name_patterns.h"
#include "dataset/record_totals.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "output/duplicate_rule.h"
#include "output/output_files.h"
#include "output/pinned_url.h"
#include "output/publication.h"
#include "proto/persistent_state.h"
#include "scheduler/jobs/status_builder.h"
#include "storage/url.h"
#include "sync/transaction_runner.h"

namespace rangesort::sync {
namespace {

using dataset::OutputSelection;
using dataset::SelectedOutputs;

Result<SelectedOutputs> select_outputs(OutputSelection& selection, const ExportOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto outputs, selection.select_partitions(options.partition_glob));
  if (outputs && !outputs->empty()) return *outputs;
  return make_error(StatusCode::kInvalidArgument, "version={} of dataset={} has no output{}{}",
                    selection.get_snapshot().version(), options.root_url,
                    options.partition_glob.empty() ? "" : " that matches --partition ",
                    options.partition_glob);
}

// Returns what the job cannot learn from the URLs of its outputs.
Result<std::vector<std::string>> report_omissions(OutputSelection& selection, bool is_strict) {
  RS_RETURN_IF_ERROR(selection.find_unlogged_outputs());
  std::vector<std::string> messages;
  for (dataset::SelectionWarning& warning : selection.list_warnings()) {
    if (is_strict || warning.is_omission) messages.push_back(std::move(warning.message));
  }
  if (is_strict && !messages.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "--strict: {}",
                      absl::StrJoin(messages, "; "));
  }
  for (const std::string& message : messages) console::print_warning(message);
  return messages;
}

// Returns the version that an existing export has, if the selected partitions have the same totals.
// Entries for other partitions, tags and compactions then do not make its command fail.
std::optional<uint64_t> find_equal_version(const ExportOptions& options,
                                           const proto::DatasetSnapshot& snapshot) {
  const Result<output::Manifest> manifest = output::read_manifest(options.output_url);
  if (!manifest.ok() || manifest->input_urls.empty()) return std::nullopt;
  proto::RecordTotals totals;
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (dataset::matches_partition(options.partition_glob, partition.name())) {
      dataset::add_totals(totals, dataset::sum_live_totals(partition));
    }
  }
  const output::PinnedUrl url = output::split_pinned_url(manifest->input_urls.front());
  const output::DroppedRecords dropped = manifest->get_dropped();
  const bool is_equal = storage::is_below_url(url.text, options.root_url) &&
                        (!options.version || url.version == snapshot.version()) &&
                        totals.record_count() == manifest->record_count + dropped.record_count &&
                        totals.checksum() == manifest->checksum + dropped.checksum;
  return is_equal ? url.version : std::nullopt;
}

// For an export whose input has been vacuumed, so that no coordinator accepts its job again.
Result<proto::JobStatus> read_finished_job(const ExportOptions& options) {
  const std::string& url = options.output_url;
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(url));
  if (options.merge.compression.value_or(manifest.compression) != manifest.compression) {
    return make_path_error(StatusCode::kInvalidArgument, url,
                           "output={} already exists with another --compression", url);
  }
  proto::Deduplication deduplication;
  if (options.deduplication) {
    RS_ASSIGN_OR_RETURN(
        const auto rule,
        output::DuplicateRule::parse(*options.deduplication, output::make_record_format(manifest)));
    deduplication = rule.options;
  }
  if (!manifest.has_deduplication(deduplication)) {
    return make_path_error(
        StatusCode::kInvalidArgument, url,
        "output={} already exists with other --unique, --keep or --duplicate-records", url);
  }
  RS_RETURN_IF_ERROR(output::OutputFiles(url, manifest).open_ranges({0, manifest.record_count}));
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  RS_ASSIGN_OR_RETURN(std::optional<proto::JobRecord> job,
                      output::read_published_job(*storage, url));
  if (!job) return make_path_error(StatusCode::kDataLoss, url, "output={} was deleted", url);
  job->set_state(proto::SUCCEEDED);
  job->set_phase(proto::DONE);
  job->mutable_reduces()->set_total(job->accepted_files_size());
  console::print_notice(fmt::format("output={} is exported already", url));
  return scheduler::build_job_status(*job, proto::SUCCEEDED, job->end_unix_ms());
}

}  // namespace

Result<ExportResult> export_partitions(const ExportOptions& options,
                                       const ClusterOptions& cluster_options,
                                       client::SignalStopSource& stop) {
  if (options.output_url == options.root_url ||
      storage::is_below_url(options.output_url, options.root_url)) {
    return make_error(StatusCode::kInvalidArgument, "--output {} must be outside dataset={}",
                      options.output_url, options.root_url);
  }
  RS_ASSIGN_OR_RETURN(auto selection, OutputSelection::open(options.root_url, options.version));
  Result<SelectedOutputs> outputs = select_outputs(selection, options);
  // An earlier version may have been exported before its vacuum.
  if (!options.version || !absl::IsFailedPrecondition(outputs.status()))
    RS_RETURN_IF_ERROR(outputs.status());
  RS_ASSIGN_OR_RETURN(const auto omissions, report_omissions(selection, options.is_strict));
  JobCluster cluster(cluster_options, options.root_url, stop, options.output_url);
  if (!options.version && !cluster.is_local()) {
    // An interrupted command has left it, and the dataset may have a later version by now.
    RS_ASSIGN_OR_RETURN(const auto job, cluster.find_open_job(options.output_url));
    if (job && proto::is_unfinished(job->state())) {
      RS_RETURN_IF_ERROR(follow_job(cluster, {}, job->job_id()).status);
    }
  }
  if (const auto version = find_equal_version(options, selection.get_snapshot())) {
    RS_ASSIGN_OR_RETURN(selection, OutputSelection::open(options.root_url, *version));
    outputs = select_outputs(selection, options);
    if (absl::IsFailedPrecondition(outputs.status())) {
      RS_ASSIGN_OR_RETURN(proto::JobStatus job, read_finished_job(options));
      return ExportResult{*version, std::move(job)};
    }
  }
  RS_RETURN_IF_ERROR(outputs.status());
  RS_ASSIGN_OR_RETURN(proto::JobRequest request,
                      make_merge_request(selection, *outputs, options.merge));
  request.set_output_url(options.output_url);
  request.mutable_input_warnings()->Assign(omissions.begin(), omissions.end());
  if (options.deduplication) *request.mutable_deduplication() = *options.deduplication;
  RS_RETURN_IF_ERROR(output::normalize_deduplication(request));
  cluster.complete_request(request);
  JobOutcome outcome = run_job(cluster, request);
  if (outcome.job.state() == proto::FAILED) {
    // The job names only the file that it could not read.
    const Status retention = selection.check_retention();
    if (absl::IsFailedPrecondition(retention)) return retention;
  }
  RS_RETURN_IF_ERROR(outcome.status);
  return ExportResult{selection.get_snapshot().version(), std::move(outcome.job)};
}

}  // namespace rangesort::sync
