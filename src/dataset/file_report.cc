#include "dataset/file_report.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "dataset/pending_report.h"
#include "dataset/retraction_index.h"
#include "dataset/source_table.h"

namespace rangesort::dataset {
namespace {

// Sets the state of a row that is no alias.
void describe_source(const proto::Partition& partition, const RetractionIndex& retractions,
                     const proto::SourceId& source, FileReport& report) {
  if (const proto::Retraction* const retraction = retractions.find_retraction(source)) {
    report.state = absl::AsciiStrToLower(proto::Retraction::Kind_Name(retraction->kind()));
    report.since_version = retraction->version();
    return;
  }
  report.state = partition.is_expired() ? "expired" : "sorted";
  if (partition.is_expired() && !partition.retired_outputs().empty()) {
    report.since_version = partition.retired_outputs().rbegin()->retire_version();
  }
  for (const proto::DatasetOutput& output : partition.outputs()) {
    if (std::ranges::count(output.table_ids(), source.table_id()) > 0) {
      report.output_path = output.path();
    }
  }
}

}  // namespace

Result<std::vector<FileReport>> FileReporter::list_files(const proto::Partition& partition) {
  const RetractionIndex retractions(partition);
  std::vector<FileReport> reports;
  absl::flat_hash_set<std::pair<std::string, uint64_t>> reported_files;  // By URL and source.
  for (const proto::SourceTableInfo& info : partition.tables()) {
    RS_ASSIGN_OR_RETURN(const auto table, read_source_table(root_url_, info.table_id()));
    proto::SourceId source;
    source.set_table_id(info.table_id());
    for (int index = 0; index < table.rows_size(); ++index) {
      const proto::SourceRow& row = table.rows(index);
      source.set_index(index);
      const uint64_t source_hash = hash_source_id(row.has_original() ? row.original() : source);
      if (!reported_files.emplace(row.file().url(), source_hash).second) continue;
      FileReport& report = reports.emplace_back(FileReport{.url = row.file().url(),
                                                           .state = "copy",
                                                           .since_version = info.commit_version(),
                                                           .record_count = row.record_count()});
      if (row.has_original()) {
        RS_ASSIGN_OR_RETURN(report.original_url, find_source_url(row.original()));
      } else {
        describe_source(partition, retractions, source, report);
      }
    }
  }
  for (const proto::PendingFile& file : partition.pending_files()) {
    reports.push_back({.url = file.file().url(),
                       .state = file.is_acknowledged() ? "acknowledged" : "pending",
                       .since_version = file.since_version(),
                       .reason = get_reason_name(file.reason()),
                       .message = file.message()});
  }
  return reports;
}

Result<std::vector<std::string>> FileReporter::list_source_urls(const std::string& table_id) const {
  RS_ASSIGN_OR_RETURN(const proto::SourceTable table, read_source_table(root_url_, table_id));
  std::vector<std::string> urls;
  for (const proto::SourceRow& row : table.rows()) {
    if (!row.has_original()) urls.push_back(row.file().url());
  }
  return urls;
}

Result<std::string> FileReporter::find_source_url(const proto::SourceId& source) {
  std::vector<std::string>& urls = urls_by_table_id_[source.table_id()];
  if (urls.empty()) {
    RS_ASSIGN_OR_RETURN(const auto table, read_source_table(root_url_, source.table_id()));
    for (const proto::SourceRow& row : table.rows()) urls.push_back(row.file().url());
  }
  if (source.index() < urls.size()) return urls[source.index()];
  return make_error(StatusCode::kDataLoss, "dataset={}: table_id={} has no row with index={}",
                    root_url_, source.table_id(), source.index());
}

}  // namespace rangesort::dataset
