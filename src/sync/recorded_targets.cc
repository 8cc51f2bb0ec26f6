#include "sync/recorded_targets.h"
#include "storage/url.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <set>

#include "base/s3_url.h"
#include "base/shell_quoting.h"
#include "client/input_paths.h"
#include "dataset/input_owner.h"
#include "dataset/name_patterns.h"
#include "dataset/partition_order.h"
#include "input/file_names.h"
#include "input/input_listing.h"
#include "sync/input_templates.h"
#include "sync/path_template.h"

namespace rangesort::sync {
namespace {

using Strings = google::protobuf::RepeatedPtrField<std::string>;

void erase_absolute_patterns(Strings& patterns) {
  const auto is_absolute = [](const std::string& pattern) {
    return pattern.starts_with('/') || is_s3_url(pattern);
  };
  patterns.erase(std::remove_if(patterns.begin(), patterns.end(), is_absolute), patterns.end());
}

void keep_common_patterns(const Strings& others, Strings& patterns) {
  const auto is_own = [&](const std::string& pattern) {
    return std::ranges::count(others, pattern) == 0;
  };
  patterns.erase(std::remove_if(patterns.begin(), patterns.end(), is_own), patterns.end());
}

Result<std::string> format_input(const std::string& text, const proto::Partition& partition) {
  RS_ASSIGN_OR_RETURN(const auto input, PathTemplate::parse("--input", text));
  return input.format_path(partition.key());
}

// Returns the templates that the last command for the newest partition of the series has named.
// Release 2.0 did not mark them, so its templates count if they have given `model` an input.
std::vector<std::string> list_current_templates(const proto::DatasetSettings& settings,
                                                const proto::Partition& model) {
  std::vector<std::string> texts;
  for (const proto::InputTemplate& input : settings.input_templates()) {
    if (input.series() != model.series()) continue;
    if (input.has_is_current()
            ? input.is_current()
            : std::ranges::count(model.request().input_urls(),
                                 format_input(input.text(), model).value_or("")) > 0) {
      texts.push_back(input.text());
    }
  }
  return texts;
}

// Adds the inputs that a full sync would give `partition`.
void add_template_inputs(const proto::DatasetSettings& settings, const proto::Partition& model,
                         const proto::Partition& partition, Strings& urls,
                         std::set<std::string>& original_urls) {
  const std::vector<std::string> texts = list_current_templates(settings, model);
  const std::vector<bool> is_added = find_added_templates(settings, model.series(), texts);
  for (size_t index = 0; index < texts.size() && !partition.key().empty(); ++index) {
    const Result<std::string> url = format_input(texts[index], partition);
    if (!url.ok()) continue;
    if (std::ranges::count(urls, *url) == 0) *urls.Add() = *url;
    if (!is_added[index]) original_urls.insert(*url);
  }
}

// Returns the partitions of the same series that have recorded options, in order.
std::vector<const proto::Partition*> list_models(const proto::DatasetSnapshot& snapshot,
                                                 const proto::Partition& partition) {
  std::vector<const proto::Partition*> others = dataset::list_ordered_partitions(snapshot);
  std::erase_if(others, [&](const proto::Partition* other) {
    return other->series() != partition.series() || other->request().record_size() == 0;
  });
  return others;
}

// Returns the entry of an input that has files and no output, or null.
const proto::PendingFile* find_missed_files(const proto::Partition& partition) {
  for (const proto::PendingFile& entry : partition.pending_files()) {
    if (entry.reason() == proto::PendingFile::MISSED && !entry.is_absent()) return &entry;
  }
  return nullptr;
}

// A partition that was only reported as missed has the format of the newest other of its series,
// the current templates, and the patterns that all others have.
proto::JobRequest make_missed_request(const proto::DatasetSnapshot& snapshot,
                                      const proto::Partition& partition,
                                      std::set<std::string>& original_urls) {
  const std::vector<const proto::Partition*> others = list_models(snapshot, partition);
  if (others.empty()) return {};
  proto::JobRequest request = others.back()->request();
  request.clear_input_urls();
  request.clear_prefix_urls();
  request.clear_expected_record_count();
  proto::InputOptions& options = *request.mutable_input_options();
  options.clear_overlap_patterns();
  if (options.duplicate_files() == proto::DUPLICATES_KEEP) options.clear_duplicate_files();
  for (const proto::Partition* const other : others) {
    const proto::InputOptions& other_options = other->request().input_options();
    keep_common_patterns(other_options.exclude_patterns(), *options.mutable_exclude_patterns());
    keep_common_patterns(other_options.include_patterns(), *options.mutable_include_patterns());
  }
  for (const proto::PendingFile& entry : partition.pending_files()) {
    if (entry.reason() == proto::PendingFile::MISSED) request.add_input_urls(entry.file().url());
  }
  add_template_inputs(snapshot.settings(), *others.back(), partition, *request.mutable_input_urls(),
                      original_urls);
  return request;
}

// Such an entry shows that a later command than the recorded one lacked --duplicate-files keep.
bool has_pending_copy(const proto::Partition& partition) {
  return std::ranges::any_of(partition.pending_files(), [](const proto::PendingFile& entry) {
    return entry.reason() == proto::PendingFile::OVERLAPPING ||
           entry.reason() == proto::PendingFile::ORPHANED ||
           entry.reason() == proto::PendingFile::CLAIMED;
  });
}

Status add_declarations(const SyncOptions& options, PartitionTarget& target) {
  const client::JobOptions& job = options.job;
  proto::JobRequest& request = target.request;
  proto::InputOptions& input = *request.mutable_input_options();
  RS_ASSIGN_OR_RETURN(const client::InputPaths paths, client::InputPaths::create({}));
  const auto add_patterns = [&](std::string_view option_name, const std::vector<std::string>& texts,
                                Strings& patterns) -> Status {
    RS_ASSIGN_OR_RETURN(const auto resolved, paths.resolve_patterns(option_name, texts));
    for (const std::string& pattern : resolved) {
      if (std::ranges::count(patterns, pattern) == 0) *patterns.Add() = pattern;
    }
    return {};
  };
  RS_ASSIGN_OR_RETURN(const auto exclusions,
                      paths.resolve_patterns("--exclude", job.exclude_patterns));
  for (const std::string& pattern : exclusions) target.inherited_exclusions.erase(pattern);
  RS_RETURN_IF_ERROR(
      add_patterns("--exclude", job.exclude_patterns, *input.mutable_exclude_patterns()));
  RS_RETURN_IF_ERROR(
      add_patterns("--include", job.include_patterns, *input.mutable_include_patterns()));
  RS_RETURN_IF_ERROR(
      add_patterns("--allow-overlap", job.overlap_patterns, *input.mutable_overlap_patterns()));
  RS_ASSIGN_OR_RETURN(target.ended_exclusions,
                      paths.resolve_patterns("--end-exclusion", options.ended_exclusions));
  if (job.duplicate_files != proto::DUPLICATES_REFUSE) {
    input.set_duplicate_files(job.duplicate_files);
  }
  if (job.max_bad_file_count > 0) input.set_max_bad_file_count(job.max_bad_file_count);
  if (job.requires_checksums) input.set_requires_checksums(true);
  // The plan adds the recorded count, unless this command changes it.
  request.clear_expected_record_count();
  if (job.expected_record_count) request.set_expected_record_count(*job.expected_record_count);
  request.set_allow_empty(job.allow_empty);
  request.set_priority(job.priority);
  request.set_deadline_unix_ms(job.deadline_unix_ms);
  target.replaces_changed_files = options.replaces_changed_files;
  target.allows_duplicate_records = options.allows_duplicate_records;
  return {};
}

// Returns the exclusions of the newest other partition that may be its own, and removes them from
// `request`. One is inherited only for files that have been seen, and if two or more others all
// have it.
Strings take_unconfirmed_exclusions(const proto::DatasetSnapshot& snapshot,
                                    const proto::Partition& partition, proto::JobRequest& request) {
  if (partition.request().record_size() != 0) return {};
  const std::vector<const proto::Partition*> others = list_models(snapshot, partition);
  if (others.empty()) return {};
  Strings& inherited = *request.mutable_input_options()->mutable_exclude_patterns();
  if (find_missed_files(partition) == nullptr || others.size() == 1) inherited.Clear();
  Strings patterns;
  for (const std::string& pattern : others.back()->request().input_options().exclude_patterns()) {
    if (std::ranges::count(inherited, pattern) == 0) *patterns.Add() = pattern;
  }
  return patterns;
}

// Refuses a file that one of `patterns` would skip, unless the command decides about it.
Status check_unconfirmed_exclusions(const Strings& patterns, const PartitionTarget& target) {
  for (const std::string& pattern : patterns) {
    if (std::ranges::count(target.ended_exclusions, pattern) > 0) continue;
    proto::JobRequest request = target.request;
    request.set_allow_empty(true);
    request.mutable_input_options()->add_exclude_patterns(pattern);
    const auto drop_files = [](std::vector<proto::InputFile>& files) {
      files.clear();
      return Status();
    };
    RS_ASSIGN_OR_RETURN(const input::InputListing listing,
                        input::inspect_inputs(request, {.filter_files = drop_files}));
    for (const proto::SkippedFile& file : listing.provenance.skipped_files()) {
      if (file.reason() != proto::SkippedFile::EXCLUDED ||
          input::is_excluded(target.request.input_options(), file.url())) {
        continue;
      }
      return make_path_error(StatusCode::kInvalidArgument, file.url(),
                             "an exclusion of another partition matches path={0}; add --exclude "
                             "{1} to skip it, or --end-exclusion {1} to sort it",
                             file.url(), quote_argument(pattern));
    }
  }
  return {};
}

Result<std::set<std::string>> match_partitions(const proto::DatasetSnapshot& snapshot,
                                               const std::vector<std::string>& globs) {
  std::set<std::string> names;
  for (const std::string& glob : globs) {
    RS_ASSIGN_OR_RETURN(const auto partitions, dataset::select_partitions(snapshot, glob));
    for (const proto::Partition* const partition : partitions) names.insert(partition->name());
  }
  return names;
}

}  // namespace

bool only_closes_gap(const SyncOptions& options, const std::string& name, const std::string& key) {
  const auto is_exact = [&](const std::string& glob) {
    // A directory selects its partitions as a wildcard does.
    const std::string last_component =
        storage::get_base_name(std::string(absl::StripSuffix(glob, "/")));
    const auto names_text = [&](const std::string& text) {
      return dataset::matches_partition(glob, text) &&
             dataset::matches_partition(last_component, storage::get_base_name(text));
    };
    return !dataset::has_wildcard(glob) && (names_text(name) || names_text(key));
  };
  return options.job.allow_empty && !options.night &&
         std::ranges::none_of(options.partition_globs, is_exact) &&
         std::ranges::none_of(options.rebuilt_partitions, is_exact);
}

PartitionTarget make_recorded_target(const proto::DatasetSnapshot& snapshot,
                                     const proto::Partition& partition) {
  PartitionTarget target{.name = partition.name(),
                         .series = partition.series(),
                         .has_own_sources = partition.has_own_sources(),
                         .request = partition.request()};
  if (target.request.record_size() == 0) {
    target.request = make_missed_request(snapshot, partition, target.named_input_urls);
  }
  erase_absolute_patterns(*target.request.mutable_input_options()->mutable_overlap_patterns());
  if (target.request.input_options().duplicate_files() == proto::DUPLICATES_KEEP &&
      has_pending_copy(partition)) {
    target.request.mutable_input_options()->clear_duplicate_files();
  }
  const Strings& exclusions = partition.request().input_options().exclude_patterns();
  target.inherited_exclusions.insert(exclusions.begin(), exclusions.end());
  target.key = partition.key();
  target.name_template = partition.name_template();
  target.foreign_input_urls = dataset::list_foreign_inputs(snapshot, partition);
  return target;
}

Result<PartitionSelection> select_recorded_targets(const SyncOptions& options,
                                                   const proto::DatasetSnapshot& snapshot) {
  if (!options.last_partition.empty()) return absl::InvalidArgumentError("--through needs --input");
  RS_ASSIGN_OR_RETURN(const auto names, match_partitions(snapshot, options.partition_globs));
  RS_ASSIGN_OR_RETURN(const auto rebuilt_names,
                      match_partitions(snapshot, options.rebuilt_partitions));
  PartitionSelection selection;
  for (const proto::Partition* const partition : dataset::list_ordered_partitions(snapshot)) {
    const bool is_rebuilt = rebuilt_names.contains(partition->name());
    if (!is_rebuilt && !names.contains(partition->name())) continue;
    PartitionTarget& target =
        selection.targets.emplace_back(make_recorded_target(snapshot, *partition));
    const proto::PendingFile* const entry = find_missed_files(*partition);
    if (entry != nullptr && partition->request().input_urls().empty() &&
        only_closes_gap(options, partition->name(), partition->key())) {
      target.missed_reason = entry->message();
      target.precedes_start = partition->precedes_start();
      continue;
    }
    target.is_named = true;
    target.input_texts = list_current_templates(snapshot.settings(), *partition);
    target.input_texts.push_back(
        target.request.input_urls().empty() ? options.root_url : target.request.input_urls(0));
    target.rebuilds_deleted_outputs = is_rebuilt;
    const Strings patterns = take_unconfirmed_exclusions(snapshot, *partition, target.request);
    RS_RETURN_IF_ERROR(add_declarations(options, target));
    target.refusal = check_unconfirmed_exclusions(patterns, target);
  }
  return selection;
}

}  // namespace rangesort::sync
