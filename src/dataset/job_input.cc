#include "dataset/job_input.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/parallel.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "dataset/source_lookup.h"
#include "dataset/url_resolver.h"
#include "input/file_names.h"
#include "output/manifest_warnings.h"
#include "output/pinned_url.h"
#include "output/sources.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::set<std::string> list_output_urls(const input::UrlExpansion& expansion) {
  std::set<std::string> urls(expansion.unfinished_output_urls.begin(),
                             expansion.unfinished_output_urls.end());
  for (const input::ListedOutput& output : expansion.outputs) urls.insert(output.url);
  for (const proto::InputFile& file : expansion.files) {
    if (auto url = output::get_range_output_url(file.url())) urls.insert(*std::move(url));
  }
  return urls;
}

void add_pending_files(const proto::Partition& partition, output::Manifest& manifest) {
  for (const proto::PendingFile& pending : partition.pending_files()) {
    if (pending.is_acknowledged()) continue;
    const std::string& url = pending.file().url();
    if (pending.reason() == proto::PendingFile::LATE) manifest.late_files.push_back(url);
    if (pending.reason() == proto::PendingFile::OMITTED ||
        pending.reason() == proto::PendingFile::UNREPAIRED) {
      manifest.omitted_files.push_back({url, "input_malformed", pending.message()});
    }
  }
}

// Moves the outputs that the walk has pinned out of `expansion`. The keys are their URLs.
using ExpansionsByOutput = std::map<std::string, input::UrlExpansion>;
ExpansionsByOutput take_listed_outputs(input::UrlExpansion& expansion) {
  ExpansionsByOutput parts;
  for (input::ListedOutput& output : std::exchange(expansion.outputs, {})) {
    input::UrlExpansion& part = parts[output.url];
    part.outputs.push_back(std::move(output));
  }
  for (proto::InputFile& file : std::exchange(expansion.files, {})) {
    const auto part = parts.find(file.sorted_output_url());
    (part == parts.end() ? expansion : part->second).files.push_back(std::move(file));
  }
  for (const proto::SkippedFile& file : expansion.skipped_files) {
    const auto part = parts.find(storage::get_parent_url(file.url()));
    if (part != parts.end()) part->second.skipped_files.push_back(file);
  }
  return parts;
}

// `part` is what the walk has found at the member's URL, if anything.
Status expand_member(const proto::JobRequest& request, const OutputSelection& selection,
                     const SelectedOutput& member, input::ListingBudget& budget,
                     input::UrlExpansion& part) {
  // The walk precedes the read of the log, so it may have found an earlier output.
  if (part.outputs.size() != 1 || !check_manifest(member, part.outputs[0].manifest).ok() ||
      input::is_input_url_excluded(request.input_options(), member.url, /*is_file=*/false)) {
    RS_ASSIGN_OR_RETURN(part, input::expand_url(member.url, request, budget));
  }
  if (part.outputs.size() != 1 || part.outputs[0].url != member.url) {
    RS_RETURN_IF_ERROR(selection.read_manifest(member).status());
    if (!part.outputs.empty() || !input::is_excluded(request.input_options(), member.url)) {
      part.omissions.add_refusal(member.url, "this output of the dataset could not be listed");
    }
    return {};
  }
  input::ListedOutput& output = part.outputs[0];
  RS_RETURN_IF_ERROR(check_manifest(member, output.manifest));
  output.manifest.retracted_sources = list_retracted_sources(*member.entry);
  output.is_in_dataset = true;
  output.pinned_url = selection.format_pinned_url(member);
  output::clear_file_lists(output.manifest);
  if (!member.is_late() && !request.has_dataset()) {
    add_pending_files(*member.partition, output.manifest);
  }
  return {};
}

Result<input::UrlExpansion> expand_members(const proto::JobRequest& request,
                                           const OutputSelection& selection,
                                           const SelectedOutputs& members,
                                           ExpansionsByOutput listed_outputs = {}) {
  const std::string& root_url = selection.get_log().get_root_url();
  input::ListingBudget budget;
  std::vector<input::UrlExpansion> parts(members.size());
  for (size_t index = 0; index < members.size(); ++index) {
    parts[index] = std::move(listed_outputs[members[index].url]);
  }
  RS_RETURN_IF_ERROR(
      run_in_parallel(members.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
        const SelectedOutput& member = members[index];
        input::UrlExpansion& part = parts[index];
        const std::string partition_url = storage::join_url(root_url, member.partition->name());
        if (input::is_excluded(request.input_options(), partition_url)) {
          part = {};
          part.add_skipped_file(partition_url, proto::SkippedFile::EXCLUDED);
          return {};
        }
        RS_RETURN_IF_ERROR(expand_member(request, selection, member, budget, part));
        // A job that has read them must not report their files as removed from its input.
        for (const proto::RetiredOutput& retired : member.partition->retired_outputs()) {
          const std::string& path = retired.output().path();
          if (find_successor(*member.partition, path) == member.entry &&
              path != member.entry->path()) {
            part.add_skipped_file(storage::join_url(root_url, path), proto::SkippedFile::SORTED);
          }
        }
        return {};
      }));
  input::UrlExpansion expansion{.is_resolved = true};
  for (input::UrlExpansion& part : parts) {
    std::ranges::move(part.outputs, std::back_inserter(expansion.outputs));
    std::ranges::move(part.files, std::back_inserter(expansion.files));
    std::ranges::move(part.skipped_files, std::back_inserter(expansion.skipped_files));
    expansion.omissions.add_list(part.omissions);
    part = {};
  }
  return expansion;
}

// Returns the dataset of `url`, which has a version, and adds its output unless it was selected.
Result<OutputSelection*> select_pinned_output(const output::PinnedUrl& url, UrlResolver& resolver,
                                              SelectedOutputs& members) {
  RS_ASSIGN_OR_RETURN(const auto root_url, resolver.find_root(storage::get_parent_url(url.text)));
  if (root_url) {
    RS_ASSIGN_OR_RETURN(OutputSelection* const selection,
                        resolver.open_dataset(*root_url, url.version));
    RS_ASSIGN_OR_RETURN(const auto selected,
                        selection->select_path(get_relative_path(*root_url, url.text)));
    for (const SelectedOutput& member : selected.value_or(SelectedOutputs())) {
      RS_RETURN_IF_ERROR(output::check_pin(
          url.text, url.pin,
          output::format_pin(member.entry->job_id(), member.entry->commit_unix_ms())));
      members.push_back(member);
    }
    if (selected) return selection;
  }
  return make_path_error(StatusCode::kInvalidArgument, url.text,
                         "output={} is pinned to version={} of a dataset, but no readable log "
                         "above it has that output",
                         url.text, url.version.value_or(0));
}

// Expands those of `urls` that name a version of a dataset, concurrently.
Status expand_versioned_urls(const proto::JobRequest& request,
                             std::span<const std::string* const> urls, UrlResolver& resolver,
                             std::span<input::UrlExpansion> expansions) {
  std::vector<const OutputSelection*> selections(urls.size());
  std::vector<SelectedOutputs> members(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    const output::PinnedUrl url = output::split_pinned_url(*urls[index]);
    if (url.pin.empty()) continue;
    if (url.selection.since_version) {
      return make_path_error(StatusCode::kInvalidArgument, url.text,
                             "url={} names the changes since version={}, but a job reads whole "
                             "outputs: list them without --since",
                             url.text, *url.selection.since_version);
    }
    if (!url.version) continue;
    RS_ASSIGN_OR_RETURN(selections[index], select_pinned_output(url, resolver, members[index]));
  }
  if (resolver.get_datasets().empty()) return {};
  return run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
    if (selections[index] == nullptr) return {};
    RS_ASSIGN_OR_RETURN(expansions[index],
                        expand_members(request, *selections[index], members[index]));
    for (input::ListedOutput& output : expansions[index].outputs) output.is_version_pinned = true;
    return {};
  });
}

// Requires: `url` names no version.
Result<input::UrlExpansion> expand_pinned_url(const proto::JobRequest& request,
                                              const output::PinnedUrl& url) {
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(input::UrlExpansion expansion, input::expand_url(url.text, request, budget));
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(url.text));
  RS_RETURN_IF_ERROR(output::check_pin(
      url.text, url.pin, output::format_pin(manifest.job_id, manifest.commit_unix_ms)));
  return expansion;
}

// Returns false if `url` selects nothing in a dataset.
Result<bool> replace_expansion(const proto::JobRequest& request, const std::string& url,
                               const std::set<std::string>& listed_urls, UrlResolver& resolver,
                               input::UrlExpansion& expansion, std::vector<std::string>& warnings) {
  RS_ASSIGN_OR_RETURN(const auto root_url,
                      resolver.find_root(std::string(input::get_root_url(url))));
  if (!root_url) return false;
  RS_ASSIGN_OR_RETURN(OutputSelection* const selection, resolver.open_dataset(*root_url));
  std::string path = get_relative_path(*root_url, url);
  if (path.ends_with('/')) path.pop_back();
  RS_ASSIGN_OR_RETURN(const auto members, selection->select_path(path));
  if (!members) {
    for (const std::string& listed_url : listed_urls) {
      const std::string listed_path = get_relative_path(*root_url, listed_url);
      if (is_path_used(selection->get_snapshot(), listed_path) &&
          input::is_matched_by_glob(path, listed_path)) {
        expansion.omissions.add_refusal(
            listed_url, "a glob selects partitions, and matches no partition's name in dataset={}",
            *root_url);
      }
    }
    return false;
  }
  RS_ASSIGN_OR_RETURN(input::UrlExpansion resolved, expand_members(request, *selection, *members,
                                                                   take_listed_outputs(expansion)));
  for (const std::string& listed_url : listed_urls) {
    if (is_path_used(selection->get_snapshot(), get_relative_path(*root_url, listed_url))) continue;
    if (std::ranges::count(expansion.unfinished_output_urls, listed_url) > 0) {
      warnings.push_back(fmt::format("output={} is left out: its job is unfinished", listed_url));
    } else {
      resolved.omissions.add_refusal(
          listed_url,
          "dataset={} has not committed this output; run `dataset sync`, or skip it with --exclude",
          *root_url);
    }
  }
  for (const proto::InputFile& file : expansion.files) {
    if (!file.sorted_output_url().empty() || output::get_range_output_url(file.url())) continue;
    resolved.omissions.add_refusal(
        file.url(),
        "this file is in no output of dataset={}; skip it with --exclude, or name it and the "
        "partitions separately",
        *root_url);
  }
  resolved.directory_urls = std::move(expansion.directory_urls);
  expansion = std::move(resolved);
  return true;
}

// For the outputs that a directory above a root, a link or the names of range files lead to.
Status refuse_stale_outputs(const std::string& url, const std::set<std::string>& listed_urls,
                            UrlResolver& resolver, input::UrlExpansion& expansion) {
  for (const std::string& listed_url : listed_urls) {
    const std::string target_url = storage::normalize_url(listed_url).value_or(listed_url);
    RS_ASSIGN_OR_RETURN(const auto root_url,
                        resolver.find_root(storage::get_parent_url(target_url)));
    if (!root_url) continue;
    RS_ASSIGN_OR_RETURN(const OutputSelection* const selection, resolver.open_dataset(*root_url));
    const std::string path = get_relative_path(*root_url, target_url);
    if (!is_path_used(selection->get_snapshot(), path)) continue;
    const proto::DatasetOutput* live = nullptr;
    for (const proto::Partition& partition : selection->get_snapshot().partitions()) {
      if (live == nullptr) live = find_live_output(partition, path);
    }
    std::string_view cause = "only its log says which outputs belong to";
    if (live == nullptr) {
      cause = "this output is not live in";
    } else if (!live->retracted_sources().empty()) {
      cause = "this output has records that are retracted in";
    } else if (!storage::is_below_url(*root_url, input::get_root_url(url))) {
      continue;
    }
    expansion.omissions.add_refusal(
        listed_url, "{} dataset={}; name that root, or a glob of its partitions, in --input", cause,
        *root_url);
  }
  return {};
}

}  // namespace

Result<std::vector<proto::SourceFile>> read_logged_sources(const std::string& pinned_url) {
  const output::PinnedUrl url = output::split_pinned_url(pinned_url);
  RS_ASSIGN_OR_RETURN(const auto root_url,
                      UrlResolver().find_root(storage::get_parent_url(url.text)));
  if (!root_url || !url.version) return absl::NotFoundError(pinned_url);
  RS_ASSIGN_OR_RETURN(const OutputSelection selection,
                      OutputSelection::open(*root_url, url.version));
  for (const proto::Partition& partition : selection.get_snapshot().partitions()) {
    const proto::DatasetOutput* const live =
        find_live_output(partition, get_relative_path(*root_url, url.text));
    if (live == nullptr || output::format_pin(live->job_id(), live->commit_unix_ms()) != url.pin)
      continue;
    std::vector<proto::SourceFile> files;
    RS_RETURN_IF_ERROR(visit_output_sources(
        *root_url, partition, *live,
        [&](const proto::SourceId&, const proto::SourceFile& file) { files.push_back(file); }));
    return files;
  }
  return absl::NotFoundError(pinned_url);
}

Status resolve_job_input(const proto::JobRequest& request, std::span<const std::string* const> urls,
                         std::span<input::UrlExpansion> expansions) {
  UrlResolver resolver;
  std::vector<input::ListedOutput*> outputs;
  std::vector<std::string> warnings(request.input_warnings().begin(),
                                    request.input_warnings().end());
  const auto add_warning = [&](const std::string& warning) {
    if (!warning.empty() && std::ranges::count(warnings, warning) == 0) warnings.push_back(warning);
  };
  RS_RETURN_IF_ERROR(expand_versioned_urls(request, urls, resolver, expansions));
  for (size_t index = 0; index < urls.size(); ++index) {
    input::UrlExpansion& expansion = expansions[index];
    RS_ASSIGN_OR_RETURN(const bool is_log, resolver.is_log_directory(*urls[index]));
    if (is_log && urls.size() > 1) {
      expansion = {.is_resolved = true};
      continue;
    }
    if (const output::PinnedUrl url = output::split_pinned_url(*urls[index]); !url.pin.empty()) {
      add_warning(url.selection.describe_omissions());
      if (!url.version) {
        RS_ASSIGN_OR_RETURN(expansion, expand_pinned_url(request, url));
        RS_RETURN_IF_ERROR(refuse_stale_outputs(url.text, {url.text}, resolver, expansion));
      }
      for (input::ListedOutput& output : expansion.outputs) outputs.push_back(&output);
      continue;
    }
    const std::set<std::string> listed_urls = list_output_urls(expansion);
    // A dataset's own job has no dataset in its input, which may well be empty.
    if (listed_urls.empty() && (!expansion.files.empty() || request.has_dataset())) continue;
    RS_ASSIGN_OR_RETURN(
        const bool is_replaced,
        replace_expansion(request, *urls[index], listed_urls, resolver, expansion, warnings));
    if (!is_replaced) {
      RS_RETURN_IF_ERROR(refuse_stale_outputs(*urls[index], listed_urls, resolver, expansion));
    }
    for (input::ListedOutput& output : expansion.outputs) outputs.push_back(&output);
  }
  if (outputs.empty()) return {};
  const bool has_distinct_sources = resolver.get_datasets().size() == 1 &&
                                    resolver.get_datasets().begin()->second.has_distinct_sources();
  for (input::ListedOutput* output : outputs) {
    output->has_distinct_sources = has_distinct_sources && output->is_in_dataset;
    output->read_logged_sources = read_logged_sources;
  }
  // What a compaction's partition lacks stays in the log.
  if (request.has_dataset() && outputs[0]->is_version_pinned) return {};
  RS_RETURN_IF_ERROR(resolver.find_unlogged_outputs());
  for (const auto& [root_url, selection] : resolver.get_datasets()) {
    for (const SelectionWarning& warning : selection.list_warnings()) {
      if (warning.output_url.empty() ||
          !input::is_excluded(request.input_options(), warning.output_url)) {
        add_warning(warning.message);
      }
    }
  }
  for (const input::ListedOutput* output : outputs) {
    // An adopted manifest names no dataset, so only markers show one whose log is denied.
    if (output->is_in_dataset || (!output->manifest.dataset && !resolver.has_denied_request())) {
      continue;
    }
    const std::string target_url = storage::normalize_url(output->url).value_or(output->url);
    RS_ASSIGN_OR_RETURN(const auto root_url,
                        resolver.find_root(storage::get_parent_url(target_url)));
    if (root_url && is_path_used(resolver.get_datasets().at(*root_url).get_snapshot(),
                                 get_relative_path(*root_url, target_url))) {
      continue;
    }
    RS_ASSIGN_OR_RETURN(const std::string warning,
                        check_outside_dataset(target_url, output->manifest));
    add_warning(warning);
    if (outputs.size() > 1 && request.input_options().duplicate_files() != proto::DUPLICATES_KEEP) {
      RS_RETURN_IF_ERROR(check_mergeable_copy(output->url, output->manifest));
    }
  }
  if (warnings.size() > RefusalList::kMaxShownCount) {
    warnings[RefusalList::kMaxShownCount] =
        fmt::format("and {} more", warnings.size() - RefusalList::kMaxShownCount);
    warnings.resize(RefusalList::kMaxShownCount + 1);
  }
  std::string& input_warning = outputs[0]->manifest.input_warning;
  if (!input_warning.empty()) warnings.push_back(input_warning);
  input_warning = absl::StrJoin(warnings, "; ");
  return {};
}

}  // namespace rangesort::dataset
