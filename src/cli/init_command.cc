#include <CLI/Option.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"
#include "cli/dataset_commands.h"
#include "cli/sync_commands.h"
#include "dataset/adoption.h"
#include "dataset/pending_report.h"
#include "sync/dataset_sync.h"

namespace rangesort::cli {
namespace {

// Unlike that of a sync, its --expected-interval applies to every series.
void apply_init_settings(const sync::SyncOptions& options, proto::DatasetSettings& settings) {
  sync::apply_settings(options, settings);
  if (!options.expected_interval_ms) return;
  settings.set_expected_interval_ms(*options.expected_interval_ms);
  settings.clear_series_intervals();
}

Status change_settings(const sync::SyncOptions& options, dataset::Log& log) {
  return log.append([&](const proto::DatasetSnapshot& head) -> Result<dataset::Changes> {
    dataset::Changes changes(1);
    proto::DatasetSettings& settings = *changes[0].mutable_configure() = head.settings();
    apply_init_settings(options, settings);
    if (settings.SerializeAsString() == head.settings().SerializeAsString()) changes.clear();
    return changes;
  });
}

void print_result(const proto::DatasetSnapshot& snapshot, bool prints_json) {
  size_t output_count = 0;
  size_t pending_count = 0;
  for (const proto::Partition& partition : snapshot.partitions()) {
    output_count += partition.outputs_size();
    pending_count += dataset::count_pending_files(partition);
  }
  const proto::DatasetSettings& settings = snapshot.settings();
  const nlohmann::ordered_json result = {
      {"version", snapshot.version()},
      {"partition_count", snapshot.partitions_size()},
      {"output_count", output_count},
      {"pending_file_count", pending_count},
      {"retention_seconds", static_cast<double>(settings.retention_ms()) / 1000},
      {"expected_interval_seconds", static_cast<double>(settings.expected_interval_ms()) / 1000},
      {"identity_scope",
       settings.identity_scope() == proto::SCOPE_DATASET ? "dataset" : "partition"}};
  if (prints_json) return console::print_json(result);
  for (const auto& member : result.items()) {
    const auto& value = member.value();
    console::print_output_line(fmt::format(
        "{}: {}", member.key(), value.is_string() ? value.get<std::string>() : value.dump()));
  }
  if (pending_count > 0)
    console::print_notice("`rangesort dataset status` names the pending files");
}

}  // namespace

void declare_init(OptionSet& set, CommandOptions& options) {
  set.add_url({"ROOT", "", "The directory above the outputs"}, options.dataset.root_url)
      ->required();
  set.add_strings(
      {"--expired", "URL", "An output, such as a merged month, whose files count as sorted"},
      options.dataset.expired_urls);
  declare_dataset_settings(set, options);
  declare_json(set, options);
}

Result<console::ExitStatus> run_init(const CommandOptions& options) {
  dataset::AdoptionOptions adoption;
  apply_init_settings(options.sync, adoption.settings);
  for (const std::string& text : options.dataset.expired_urls) {
    RS_ASSIGN_OR_RETURN(adoption.expired_urls.emplace_back(),
                        client::resolve_url_option("--expired", text));
  }
  RS_ASSIGN_OR_RETURN(dataset::Log log, dataset::adopt_outputs(options.dataset.root_url, adoption));
  RS_RETURN_IF_ERROR(change_settings(options.sync, log));
  print_result(log.get_snapshot(), options.client.json);
  return console::ExitStatus::kSuccess;
}

}  // namespace rangesort::cli
