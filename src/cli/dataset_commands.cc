#include "cli/dataset_commands.h"

#include <CLI/Option.hpp>
#include <nlohmann/json.hpp>

#include <filesystem>
#include <map>

#include "base/s3_url.h"
#include "cli/common_options.h"
#include "dataset/input_declarations.h"
#include "dataset/lease.h"
#include "dataset/maintenance.h"
#include "dataset/name_patterns.h"
#include "dataset/snapshot.h"
#include "dataset/transaction_recovery.h"
#include "dataset/vacuum.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::cli {
namespace {

using dataset::Log;
using Names = Result<std::vector<std::string>>;

void declare_root(OptionSet& set, CommandOptions& options) {
  set.add_url({"ROOT", "", "The dataset's directory"}, options.dataset.root_url)->required();
  declare_json(set, options);
}

CLI::Option* declare_partition(OptionSet& set, CommandOptions& options) {
  return set.add_literal_string({"--partition", "GLOB", "Only the partitions with such a name"},
                                options.dataset.partition_glob);
}

void declare_history(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  declare_partition(set, options);
}

void declare_report(OptionSet& set, CommandOptions& options) {
  declare_history(set, options);
  declare_version(set, options);
}

void declare_tag(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  CLI::Option* const name = set.add_value({"NAME", "", "The tag; without it, all tags are listed"},
                                          options.dataset.tag_name, dataset::parse_tag_name);
  CLI::Option* const version = declare_version(set, options)->needs(name);
  set.add_flag("--delete", "Delete the tag, so that vacuum may delete its outputs",
               options.dataset.deletes_tag)
      ->needs(name)
      ->excludes(version);
}

void declare_files(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  set.add_strings({"--file", "URL_OR_GLOB", "Input files, or a directory that holds them"},
                  options.dataset.file_patterns)
      ->required();
}

void declare_acknowledge(OptionSet& set, CommandOptions& options) {
  declare_files(set, options);
  declare_partition(set, options);
}

void declare_expire(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  declare_partition(set, options)->required();
  set.add_flag("--dry-run", "Only print the partitions", options.dry_run);
}

void declare_vacuum(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  set.add_value({"--retention", "DURATION",
                 "Keep what was live this recently (default: the\n"
                 "dataset's setting, at first 168h)"},
                options.dataset.retention_ms, parse_duration_ms);
  set.add_flag("--dry-run", "Only print the outputs", options.dry_run);
}

void declare_abort(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  declare_partition(set, options);
}

void declare_move(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  set.add_string({"--from", "URL", "The directory or file, as the dataset has recorded it"},
                 options.dataset.old_input_url)
      ->required();
  set.add_url({"--to", "URL", "Where it is now"}, options.dataset.new_input_url)->required();
  set.add_flag("--dry-run", "Only print the partitions", options.dry_run);
}

void declare_separation(OptionSet& set, CommandOptions& options) {
  declare_root(set, options);
  set.add_strings({"--input", "URL", "Two or more directories"}, options.dataset.input_urls)
      ->required();
}

// Returns the URLs under which the log may have the path `text`, with ever more links resolved. A
// listing keeps the links below its input, and a move may leave one at a recorded path.
Result<std::vector<std::string>> list_url_forms(std::string_view option_name,
                                                const std::string& text) {
  RS_ASSIGN_OR_RETURN(const std::string resolved_url,
                      client::resolve_url_option(option_name, text));
  std::vector<std::string> urls;
  if (std::error_code error; !is_s3_url(resolved_url)) {
    const std::string path =
        (std::filesystem::absolute(text, error) / "").lexically_normal().parent_path();
    for (size_t slash = 0; slash != std::string::npos; slash = path.find('/', slash + 1)) {
      const Result<std::string> parent_url = storage::normalize_url(path.substr(0, slash + 1));
      if (parent_url.ok()) urls.push_back(storage::join_url(*parent_url, path.substr(slash + 1)));
    }
  }
  urls.push_back(resolved_url);
  urls.erase(std::unique(urls.begin(), urls.end()), urls.end());
  return urls;
}

Names move_input(Log& log, const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto old_urls, list_url_forms("--from", options.dataset.old_input_url));
  if (!options.dry_run) RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log));
  return dataset::move_input(log, old_urls, options.dataset.new_input_url, options.dry_run);
}

Names separate_inputs(Log& log, const CommandOptions& options) {
  std::vector<std::string> urls;
  for (const std::string& text : options.dataset.input_urls) {
    RS_ASSIGN_OR_RETURN(urls.emplace_back(), client::resolve_url_option("--input", text));
    if (!input::is_glob(text) && text.find('{') == std::string::npos) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "--input {} must be a directory, without a glob or a placeholder", text);
  }
  return dataset::separate_inputs(log, std::move(urls));
}

Names acknowledge_files(Log& log, const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto globs, resolve_file_patterns(options));
  return dataset::acknowledge_files(log, options.dataset.partition_glob, globs);
}

Names restore_files(Log& log, const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto globs, resolve_file_patterns(options));
  return dataset::restore_files(log, globs);
}

Names expire_partitions(Log& log, const CommandOptions& options) {
  if (!options.dry_run) RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log));
  return dataset::expire_partitions(log, options.dataset.partition_glob, options.dry_run);
}

Names vacuum_outputs(Log& log, const CommandOptions& options) {
  Names paths = dataset::vacuum_outputs(
      log, options.dataset.retention_ms.value_or(log.get_snapshot().settings().retention_ms()),
      options.dry_run);
  std::map<std::string, size_t> output_counts_by_tag;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
      const proto::Tag* const tag = dataset::find_protecting_tag(log.get_snapshot(), retired);
      if (tag != nullptr && retired.state() == proto::RetiredOutput::RETAINED) {
        ++output_counts_by_tag[tag->name()];
      }
    }
  }
  for (const auto& [name, output_count] : output_counts_by_tag) {
    console::print_notice(fmt::format("tag={} keeps output_count={}", name, output_count));
  }
  return paths;
}

Names abort_transactions(Log& log, const CommandOptions& options) {
  const proto::DatasetSnapshot snapshot = log.get_snapshot();
  RS_ASSIGN_OR_RETURN(const auto partitions,
                      dataset::select_partitions(snapshot, options.dataset.partition_glob));
  std::vector<std::string> names;
  for (const proto::Partition* partition : partitions) {
    const proto::Transaction* const compaction =
        dataset::find_open_compaction(snapshot, partition->name());
    const proto::Transaction* open = dataset::find_open_transaction(snapshot, partition->name());
    if (open == nullptr) {
      open = compaction;
    } else if (compaction != nullptr) {
      RS_RETURN_IF_ERROR(dataset::abort_transaction(log, compaction->transaction_id()));
    }
    if (open == nullptr) continue;
    RS_RETURN_IF_ERROR(dataset::abort_transaction(log, open->transaction_id()));
    const proto::DatasetOutput* const output = dataset::find_live_output(
        *dataset::find_partition(log.get_snapshot(), partition->name()), open->output_path());
    if (output != nullptr && output->commit_version() > snapshot.version()) {
      console::print_notice(
          fmt::format("output={} was published already, and is committed", output->path()));
    } else {
      names.push_back(partition->name());
    }
  }
  RS_RETURN_IF_ERROR(dataset::delete_ended_leases(log));
  return names;
}

// Prints each name after `verb`, or in JSON the names under `verb`.
Result<console::ExitStatus> run_change(const CommandOptions& options, const std::string& verb,
                                       Names (*change_dataset)(Log&, const CommandOptions&)) {
  RS_ASSIGN_OR_RETURN(Log log, Log::open(options.dataset.root_url));
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> names, change_dataset(log, options));
  if (options.client.json) {
    console::print_json({{"version", log.get_snapshot().version()}, {verb, names}});
    return console::ExitStatus::kSuccess;
  }
  for (const std::string& name : names) {
    console::print_output_line(
        fmt::format("{}{} {}", options.dry_run ? "would be " : "", verb, name));
  }
  if (names.empty()) console::print_notice("nothing needs to be " + verb);
  return console::ExitStatus::kSuccess;
}

// Returns the line that reports the change.
Result<std::string> change_tag(Log& log, const DatasetOptions& options) {
  const std::string& name = options.tag_name;
  if (!options.deletes_tag) {
    RS_ASSIGN_OR_RETURN(const uint64_t version, dataset::set_tag(log, name, options.version));
    return fmt::format("tag {} is version {}", name, version);
  }
  RS_ASSIGN_OR_RETURN(const std::optional<uint64_t> version, dataset::delete_tag(log, name));
  return version ? fmt::format("deleted tag {} of version {}", name, *version)
                 : fmt::format("tag {} does not exist", name);
}

Result<console::ExitStatus> run_tag(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(Log log, Log::open(options.dataset.root_url));
  std::string line;
  if (!options.dataset.tag_name.empty()) {
    RS_ASSIGN_OR_RETURN(line, change_tag(log, options.dataset));
  }
  auto versions_by_tag = nlohmann::ordered_json::object();
  std::vector<std::vector<std::string>> rows = {{"TAG", "VERSION"}};
  for (const proto::Tag& tag : log.get_snapshot().tags()) {
    versions_by_tag[tag.name()] = tag.version();
    rows.push_back({tag.name(), std::to_string(tag.version())});
  }
  if (options.client.json) {
    console::print_json({{"version", log.get_snapshot().version()}, {"tags", versions_by_tag}});
  } else if (line.empty()) {
    console::print_table(rows);
  } else {
    console::print_output_line(line);
  }
  return console::ExitStatus::kSuccess;
}

}  // namespace

CLI::Option* declare_version(OptionSet& set, CommandOptions& options) {
  return set.add_value({"--as-of", "VERSION", "The dataset's version or tag (default: the newest)"},
                       options.dataset.version, dataset::parse_version_name);
}

Result<std::vector<std::string>> resolve_file_patterns(const CommandOptions& options) {
  std::vector<std::string> globs;
  for (const std::string& pattern : options.dataset.file_patterns) {
    RS_ASSIGN_OR_RETURN(const auto forms, list_url_forms("--file", pattern));
    globs.push_back(forms.back());
    for (const std::string& form : std::span(forms).first(forms.size() - 1)) {
      RS_ASSIGN_OR_RETURN(const Log log, Log::open(options.dataset.root_url));
      RS_ASSIGN_OR_RETURN(const bool is_recorded, dataset::has_matching_file(log, form));
      if (!is_recorded) continue;
      globs.back() = form;
      break;
    }
  }
  return globs;
}

std::vector<Command> add_dataset_commands(std::vector<Command> commands) {
  using Options = const CommandOptions&;
  const std::string file = "sorted --file scans/2027-03-01/depot-7.dat.gz";
  const std::vector<Command> added = {
      {"dataset status", "Show each partition, and what it lacks", "sorted", declare_report,
       run_dataset_status},
      {"dataset files", "List the input files, and what became of each",
       "sorted --partition 2027-03-01", declare_report, run_dataset_files},
      {"dataset history", "List the versions, and what each added or removed", "sorted",
       declare_history, run_dataset_history},
      {"dataset acknowledge", "Stop reporting pending files; changes no record", file,
       declare_acknowledge,
       [](Options options) { return run_change(options, "acknowledged", acknowledge_files); }},
      {"dataset restore", "Undo the withdrawal or the acknowledgement of files", file,
       declare_files,
       [](Options options) { return run_change(options, "restored", restore_files); }},
      {"dataset move-input", "Declare that input files have moved, so that they keep their history",
       "sorted --from scans --to /mnt/scans", declare_move,
       [](Options options) { return run_change(options, "moved", move_input); }},
      {"dataset separate-inputs", "Declare that equal names in some inputs are different files",
       "sorted --input north --input south", declare_separation,
       [](Options options) { return run_change(options, "separated", separate_inputs); }},
      {"dataset tag", "Name a version and keep it readable, or list the tags",
       "sorted billed --as-of 41", declare_tag, run_tag},
      {"dataset expire", "End partitions for good; their files are never sorted again",
       "sorted --partition '2027-01-*'", declare_expire,
       [](Options options) { return run_change(options, "expired", expire_partitions); }},
      {"dataset vacuum", "Delete superseded and expired outputs after the retention", "sorted",
       declare_vacuum,
       [](Options options) { return run_change(options, "deleted", vacuum_outputs); }},
      {"dataset abort", "End open transactions; their jobs publish nothing",
       "sorted --partition 2027-03-01", declare_abort,
       [](Options options) { return run_change(options, "aborted", abort_transactions); }},
  };
  commands.insert(commands.end(), added.begin(), added.end());
  return commands;
}

}  // namespace rangesort::cli
