#include "tools/dataset_verifier.h"

#include <algorithm>

#include "dataset/input_owner.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "input/input_listing.h"
#include "output/manifest_warnings.h"
#include "storage/extents.h"
#include "storage/url.h"
#include "tools/verified_input.h"

namespace rangesort::tools {
namespace {

void add_report(const VerifyReport& part, VerifyReport& report) {
  report.problems.insert(report.problems.end(), part.problems.begin(), part.problems.end());
  report.notices.insert(report.notices.end(), part.notices.begin(), part.notices.end());
  report.range_count += part.range_count;
  report.record_count += part.record_count;
  report.size_bytes += part.size_bytes;
  report.checksum += part.checksum;
  report.crc_sum += part.crc_sum;
  report.is_text |= part.is_text;
  report.input_file_count += part.input_file_count;
  report.absent_file_count += part.absent_file_count;
  report.input_record_count += part.input_record_count;
  report.input_checksum += part.input_checksum;
  report.max_range_to_mean_ratio =
      std::max(report.max_range_to_mean_ratio, part.max_range_to_mean_ratio);
}

// Reading a table checks it against its id. The log has checked its totals against the output's.
Status add_live_sources(const std::string& root_url, const dataset::SelectedOutput& output,
                        VerifiedInput& input) {
  for (const std::string& table_id : output.entry->table_ids()) {
    RS_ASSIGN_OR_RETURN(const proto::SourceTable table,
                        dataset::read_source_table(root_url, table_id));
    proto::SourceId source;
    source.set_table_id(table_id);
    for (const proto::SourceRow& row : table.rows()) {
      if (!row.has_original() && dataset::find_retraction(*output.partition, source) == nullptr) {
        input.source_checksums.insert(row.file().digest().checksum());
      }
      source.set_index(source.index() + 1);
    }
  }
  return {};
}

// A file that was overwritten since may still be a source: in an earlier version, or through a
// copy.
Status read_latest_checksums(const dataset::Log& log, const std::string& partition_name,
                             std::map<std::string, uint64_t>& checksums) {
  checksums.clear();
  return dataset::visit_rows(log.get_root_url(),
                             *dataset::find_partition(log.get_snapshot(), partition_name),
                             [&](const proto::SourceRow& row) {
                               checksums[row.file().url()] = row.file().digest().checksum();
                             });
}

// Returns the URLs of the output's sources at which the log expects other content by now.
Result<std::set<std::string>> list_overwritten_urls(
    const dataset::Log& log, const dataset::SelectedOutput& output,
    const std::map<std::string, uint64_t>& latest_checksums, VerifyReport& report) {
  const proto::Partition& partition =
      *dataset::find_partition(log.get_snapshot(), output.partition->name());
  std::set<std::string_view> acknowledged_urls;
  for (const proto::PendingFile& pending : partition.pending_files()) {
    if (pending.is_acknowledged()) acknowledged_urls.insert(pending.file().url());
  }
  proto::JobRequest foreign_request;
  for (const std::string& url : dataset::list_foreign_inputs(log.get_snapshot(), partition)) {
    foreign_request.add_input_urls(url);
  }
  const input::InputMatcher foreign_inputs(foreign_request);
  std::set<std::string> urls;
  const auto add_source = [&](const proto::SourceId&, const proto::SourceFile& source) {
    const std::string& url = source.url();
    const auto latest = latest_checksums.find(url);
    if (latest != latest_checksums.end() && latest->second != source.digest().checksum()) {
      urls.insert(url);
      return;
    }
    const bool is_acknowledged = acknowledged_urls.contains(url);
    if (!is_acknowledged && !foreign_inputs.is_selected(url)) return;
    const Result<proto::InputFile> file = storage::pin_file(url);
    if (!file.ok() || file->version() == source.version()) return;
    urls.insert(url);
    if (!is_acknowledged) return;
    report.notices.push_back(
        fmt::format("path={} has an acknowledged change, so output={} has its earlier records", url,
                    output.url));
  };
  RS_RETURN_IF_ERROR(dataset::visit_output_sources(log.get_root_url(), *output.partition,
                                                   *output.entry, add_source));
  return urls;
}

// A sync needs the tables of all partitions, also of those without a live output.
Status check_source_tables(const dataset::OutputSelection& selection, VerifyReport& report) {
  const std::vector<const proto::Partition*> selected = selection.list_partitions();
  const auto& partitions = selection.get_snapshot().partitions();
  if (std::ranges::any_of(partitions, [&](const proto::Partition& partition) {
        return !partition.is_expired() && std::ranges::count(selected, &partition) == 0;
      })) {
    return {};
  }
  const std::string& root_url = selection.get_log().get_root_url();
  for (const proto::Partition& partition : partitions) {
    for (const proto::SourceTableInfo& table : partition.tables()) {
      Status status = dataset::read_source_table(root_url, table.table_id()).status();
      status.Update(dataset::read_checksum_index(root_url, table.table_id()).status());
      status.Update(dataset::read_url_index(root_url, table.table_id()).status());
      if (std::ranges::count(report.problems, get_message(status)) > 0) continue;
      RS_RETURN_IF_ERROR(record_problem(status, report));
    }
  }
  return {};
}

// The newest version counts, since the input also has the files that arrived later.
Status add_recorded_contents(const dataset::Log& log, VerifiedInput& input) {
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    for (const proto::SourceTableInfo& table : partition.tables()) {
      RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> checksums,
                          dataset::read_checksum_index(log.get_root_url(), table.table_id()));
      input.other_checksums.insert(checksums.begin(), checksums.end());
    }
    for (const proto::PendingFile& pending : partition.pending_files()) {
      if (pending.file().has_digest()) {
        input.other_checksums.insert(dataset::get_identity_checksum(pending.file().digest()));
      }
    }
  }
  return {};
}

// An omitted file has no digest, and may have been archived with the input, so its name identifies
// it.
Status list_input(const dataset::OutputSelection& selection, const VerifyOptions& options,
                  const proto::Partition& first_partition, const proto::RecordFormat& format,
                  VerifiedInput& input, VerifyReport& report) {
  std::set<std::string> pending_names;
  for (const proto::Partition& partition : selection.get_log().get_snapshot().partitions()) {
    for (const proto::PendingFile& pending : partition.pending_files()) {
      if (pending.reason() == proto::PendingFile::OMITTED) {
        pending_names.insert(storage::get_base_name(pending.file().url()));
      }
    }
  }
  proto::InputOptions input_options = first_partition.request().input_options();
  input_options.set_duplicate_files(proto::DUPLICATES_KEEP);
  input_options.set_max_bad_file_count(UINT32_MAX);
  RS_ASSIGN_OR_RETURN(const input::InputListing listing,
                      list_verified_files(options, format, std::move(input_options), report));
  for (const proto::BadFile& file : listing.provenance.bad_files()) {
    if (pending_names.contains(storage::get_base_name(file.url()))) continue;
    report.problems.push_back(file.message());
  }
  input.files.assign(listing.files.begin(), listing.files.end());
  input.omitted_names = std::move(pending_names);
  return {};
}

}  // namespace

Result<VerifyReport> verify_dataset(const dataset::OutputSelection& selection,
                                    std::span<const dataset::SelectedOutput> outputs,
                                    const VerifyOptions& options, const TaskRunner& run_tasks) {
  const bool has_named_input = !options.input_urls.empty();
  VerifyReport report;
  VerifiedInput input;
  std::optional<output::Manifest> last_manifest;
  const proto::Partition* last_partition = nullptr;
  std::map<std::string, uint64_t> latest_checksums;  // Of last_partition.
  for (const dataset::SelectedOutput& output : outputs) {
    Result<output::Manifest> manifest = selection.read_manifest(output);
    if (!absl::IsDataLoss(manifest.status())) RS_RETURN_IF_ERROR(manifest.status());
    RS_RETURN_IF_ERROR(record_problem(manifest.status(), report));
    if (!manifest.ok()) continue;
    RS_RETURN_IF_ERROR(record_problem(
        add_live_sources(selection.get_log().get_root_url(), output, input), report));
    const bool is_output_only = options.is_output_only || has_named_input;
    if (!is_output_only && std::exchange(last_partition, output.partition) != output.partition) {
      RS_RETURN_IF_ERROR(record_problem(
          read_latest_checksums(selection.get_log(), output.partition->name(), latest_checksums),
          report));
    }
    Result<std::set<std::string>> overwritten_urls = std::set<std::string>();
    if (!is_output_only) {
      overwritten_urls =
          list_overwritten_urls(selection.get_log(), output, latest_checksums, report);
      // add_live_sources has reported a damaged table.
      RS_RETURN_IF_ERROR(keep_outage(overwritten_urls.status()));
    }
    RS_ASSIGN_OR_RETURN(
        const VerifyReport part,
        verify_output({.output_url = output.url,
                       .is_output_only = is_output_only,
                       .allows_absent_input = true,
                       .latest_checksums = &latest_checksums,
                       .overwritten_urls = overwritten_urls.value_or(std::set<std::string>()),
                       .retracted_sources = manifest->retracted_sources},
                      run_tasks));
    add_report(part, report);
    const proto::RecordTotals live = dataset::get_live_totals(*output.entry);
    if (part.problems.empty() &&
        (part.record_count != live.record_count() || part.checksum != live.checksum())) {
      report.problems.push_back(fmt::format(
          "output={} has live record_count={} and checksum={:016x}, but the dataset's log has "
          "record_count={} and checksum={:016x}",
          output.url, part.record_count, part.checksum, live.record_count(), live.checksum()));
    }
    if (outputs.size() == 1) report.job_id = part.job_id;
    output::clear_file_lists(*manifest);
    std::ranges::move(output::get_manifest_warnings(output.url, *manifest),
                      std::back_inserter(report.warnings));
    // An empty output of CSV may have no columns.
    if (!last_manifest || manifest->record_count > 0) last_manifest = *std::move(manifest);
  }
  for (const proto::Partition* partition : selection.list_partitions()) {
    for (const proto::PendingFile& pending : partition->pending_files()) {
      if (pending.is_acknowledged()) continue;
      const std::string& url = pending.file().url();
      if (pending.reason() == proto::PendingFile::LATE) report.late_files.push_back(url);
      if (pending.reason() == proto::PendingFile::CHANGED) report.changed_files.push_back(url);
    }
  }
  RS_RETURN_IF_ERROR(check_source_tables(selection, report));
  if (report.absent_file_count > 0) {
    report.notices.push_back(
        fmt::format("file_count={} of the input are absent or corrected, so their recorded totals "
                    "were compared instead; "
                    "name their archive with --input to read them",
                    report.absent_file_count));
  }
  if (!has_named_input || !last_manifest) return report;
  RS_RETURN_IF_ERROR(record_problem(add_recorded_contents(selection.get_log(), input), report));
  RS_RETURN_IF_ERROR(list_input(selection, options, *outputs[0].partition,
                                output::make_record_format(*last_manifest), input, report));
  RS_ASSIGN_OR_RETURN(const std::vector<proto::ScanSummary> summaries,
                      scan_files(*last_manifest, {}, {}, {}, input.files, run_tasks));
  check_input(input, summaries, options.output_url, report);
  return report;
}

}  // namespace rangesort::tools
