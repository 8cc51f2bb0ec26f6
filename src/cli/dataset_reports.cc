// `dataset status`, `dataset files` and `dataset history`.
#include <nlohmann/json.hpp>

#include "cli/dataset_commands.h"
#include "dataset/file_report.h"
#include "dataset/history.h"
#include "dataset/name_patterns.h"
#include "dataset/partition_status.h"
#include "dataset/pending_report.h"
#include "dataset/pending_steps.h"
#include "dataset/snapshot.h"
#include "output/json_document.h"

namespace rangesort::cli {
namespace {

using Json = nlohmann::ordered_json;
using Rows = std::vector<std::vector<std::string>>;

Result<proto::DatasetSnapshot> read_selected_version(const DatasetOptions& options) {
  RS_ASSIGN_OR_RETURN(const dataset::Log log, dataset::Log::open(options.root_url));
  RS_ASSIGN_OR_RETURN(const uint64_t version, dataset::resolve_version(log, options.version));
  return log.read_snapshot(version);
}

// It is no problem of its partition, whose records it does not change.
Json convert_compaction(const proto::Transaction* compaction) {
  if (compaction == nullptr) return nullptr;
  Json inputs = Json::array();
  for (const std::string& path : compaction->superseded_paths()) inputs.push_back(path);
  return {{"output", compaction->output_path()},
          {"inputs", inputs},
          {"since_version", compaction->begin_version()}};
}

std::string format_compaction(const proto::Transaction& compaction) {
  return fmt::format(
      "open compaction of {}: output_count={} into output={} since version={}; if its job has "
      "stopped, run `dataset compact` or `dataset abort`",
      compaction.partition(), compaction.superseded_paths_size(), compaction.output_path(),
      compaction.begin_version());
}

Json convert_steps(const std::vector<dataset::PendingStep>& steps) {
  const auto convert_count = [](std::optional<uint64_t> count) {
    return count ? Json(*count) : Json();
  };
  Json elements = Json::array();
  for (const dataset::PendingStep& step : steps) {
    elements.push_back({{"outcome", step.outcome},
                        {"effect", step.effect},
                        {"added_record_count", convert_count(step.added_record_count)},
                        {"removed_record_count", convert_count(step.removed_record_count)},
                        {"files", step.urls},
                        {"commands", step.commands}});
  }
  return elements;
}

Json convert_partition(const std::string& root_url, const proto::DatasetSnapshot& snapshot,
                       const proto::Partition& partition, const dataset::PartitionStatus& status,
                       const proto::Transaction* compaction) {
  const proto::RecordTotals totals = dataset::sum_live_totals(partition);
  Json outputs = Json::array();
  for (const proto::DatasetOutput& output : partition.outputs()) outputs.push_back(output.path());
  Json pending_files = Json::array();
  for (const proto::PendingFile& file : partition.pending_files()) {
    if (file.is_acknowledged()) continue;
    pending_files.push_back(
        {{"url", file.file().url()},
         {"reason", dataset::get_reason_name(file.reason())},
         {"message", file.message()},
         {"since_version", file.since_version()},
         {"steps", convert_steps(dataset::list_steps(root_url, snapshot, partition, file))}});
  }
  return {{"name", partition.name()},
          {"state", status.state},
          {"record_count", totals.record_count()},
          {"checksum", output::format_checksum(totals.checksum())},
          {"output_count", partition.outputs_size()},
          {"outputs", outputs},
          {"open_compaction", convert_compaction(compaction)},
          {"pending_files", pending_files},
          {"problems", status.problems}};
}

Json convert_file(const std::string& partition_name, const dataset::FileReport& file) {
  Json json = {{"partition", partition_name},
               {"url", file.url},
               {"state", file.state},
               {"since_version", file.since_version},
               {"record_count", file.record_count}};
  for (const auto& [name, value] :
       {std::pair("output", &file.output_path), std::pair("copy_of", &file.original_url),
        std::pair("reason", &file.reason), std::pair("message", &file.message)}) {
    json[name] = value->empty() ? Json() : Json(*value);
  }
  return json;
}

std::string format_details(const dataset::FileReport& file) {
  if (!file.original_url.empty()) return "of " + file.original_url;
  if (!file.output_path.empty()) return "in " + file.output_path;
  return file.message.empty() ? file.reason : file.reason + ": " + file.message;
}

Result<Json> convert_history_item(const dataset::HistoryItem& item,
                                  dataset::FileReporter& reporter) {
  Json added_urls = Json::array();
  for (const std::string& table_id : item.added_table_ids) {
    RS_ASSIGN_OR_RETURN(const auto urls, reporter.list_source_urls(table_id));
    for (const std::string& url : urls) added_urls.push_back(url);
  }
  Json retracted_urls = Json::array();
  for (const proto::SourceId& source : item.retracted_sources) {
    RS_ASSIGN_OR_RETURN(const std::string url, reporter.find_source_url(source));
    retracted_urls.push_back(url);
  }
  return Json{{"version", item.version},
              {"time", format_timestamp(item.unix_ms)},
              {"change", item.kind},
              {"partition", item.partition.empty() ? Json() : Json(item.partition)},
              {"output", item.output_path.empty() ? Json() : Json(item.output_path)},
              {"tag", item.tag.empty() ? Json() : Json(item.tag)},
              {"added_file_count", item.added_file_count},
              {"added_record_count", item.added_record_count},
              {"removed_file_count", item.removed_file_count},
              {"removed_record_count", item.removed_record_count},
              {"added_files", added_urls},
              {"retracted_files", retracted_urls}};
}

std::string format_difference(uint64_t added_count, uint64_t removed_count) {
  std::string added = added_count > 0 ? fmt::format("+{}", added_count) : "";
  if (removed_count == 0) return added;
  return fmt::format("{}{}-{}", added, added.empty() ? "" : " ", removed_count);
}

}  // namespace

Result<console::ExitStatus> run_dataset_status(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto snapshot, read_selected_version(options.dataset));
  RS_ASSIGN_OR_RETURN(const auto partitions,
                      dataset::select_partitions(snapshot, options.dataset.partition_glob));
  RS_ASSIGN_OR_RETURN(const auto statuses,
                      dataset::inspect_partitions(options.dataset.root_url, snapshot, partitions,
                                                  /*checks_outputs=*/!options.dataset.version));
  Json elements = Json::array();
  Rows rows = {{"PARTITION", "STATE", "RECORDS", "OUTPUTS", "PENDING", "PROBLEMS"}};
  std::vector<std::string> compaction_lines;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const proto::Partition& partition = *partitions[index];
    const proto::Transaction* const compaction =
        dataset::find_open_compaction(snapshot, partition.name());
    if (compaction != nullptr) compaction_lines.push_back(format_compaction(*compaction));
    elements.push_back(convert_partition(options.dataset.root_url, snapshot, partition,
                                         statuses[index], compaction));
    rows.push_back({partition.name(), statuses[index].state,
                    std::to_string(dataset::sum_live_totals(partition).record_count()),
                    std::to_string(partition.outputs_size()),
                    std::to_string(dataset::count_pending_files(partition)),
                    fmt::to_string(fmt::join(statuses[index].problems, " | "))});
  }
  const std::string time = format_timestamp(snapshot.unix_ms());
  if (options.client.json) {
    console::print_json({{"version", snapshot.version()},
                         {"time", time},
                         {"dataset_id", snapshot.settings().dataset_id()},
                         {"partitions", elements}});
  } else {
    console::print_output_line(fmt::format("version {} of {}", snapshot.version(), time));
    console::print_table(rows);
    for (const std::string& line : compaction_lines) console::print_output_line(line);
  }
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_dataset_files(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto snapshot, read_selected_version(options.dataset));
  RS_ASSIGN_OR_RETURN(const auto partitions,
                      dataset::select_partitions(snapshot, options.dataset.partition_glob));
  dataset::FileReporter reporter(options.dataset.root_url);
  Json elements = Json::array();
  Rows rows = {{"PARTITION", "URL", "STATE", "SINCE_VERSION", "RECORDS", "DETAILS"}};
  for (const proto::Partition* partition : partitions) {
    RS_ASSIGN_OR_RETURN(const auto files, reporter.list_files(*partition));
    for (const dataset::FileReport& file : files) {
      if (options.client.json) {
        elements.push_back(convert_file(partition->name(), file));
        continue;
      }
      rows.push_back({partition->name(), file.url, file.state, std::to_string(file.since_version),
                      file.reason.empty() ? std::to_string(file.record_count) : "",
                      format_details(file)});
    }
  }
  if (options.client.json) {
    console::print_json({{"version", snapshot.version()}, {"files", std::move(elements)}});
  } else {
    console::print_table(rows);
  }
  return console::ExitStatus::kSuccess;
}

Result<console::ExitStatus> run_dataset_history(const CommandOptions& options) {
  const std::string& glob = options.dataset.partition_glob;
  RS_ASSIGN_OR_RETURN(const dataset::Log log, dataset::Log::open(options.dataset.root_url));
  RS_RETURN_IF_ERROR(dataset::select_partitions(log.get_snapshot(), glob).status());
  RS_ASSIGN_OR_RETURN(const auto items, dataset::read_history(log));
  dataset::FileReporter reporter(log.get_root_url());
  Json elements = Json::array();
  Rows rows = {{"VERSION", "TIME", "CHANGE", "PARTITION", "FILES", "RECORDS", "DETAILS"}};
  for (const dataset::HistoryItem& item : items) {
    if (!dataset::matches_partition(glob, item.partition)) continue;
    if (options.client.json) {
      RS_ASSIGN_OR_RETURN(elements.emplace_back(), convert_history_item(item, reporter));
      continue;
    }
    rows.push_back({std::to_string(item.version), format_timestamp(item.unix_ms), item.kind,
                    item.partition,
                    format_difference(item.added_file_count, item.removed_file_count),
                    format_difference(item.added_record_count, item.removed_record_count),
                    item.output_path + item.tag});
  }
  if (options.client.json) {
    console::print_json(
        {{"version", log.get_snapshot().version()}, {"history", std::move(elements)}});
  } else {
    console::print_table(rows);
  }
  return console::ExitStatus::kSuccess;
}

}  // namespace rangesort::cli
