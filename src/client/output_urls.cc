#include "client/output_urls.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "base/late_output.h"
#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "client/job_options.h"
#include "client/output_globs.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "input/file_names.h"
#include "output/pinned_url.h"
#include "storage/url.h"

namespace rangesort::client {
namespace {

using output::check_pin;
using output::format_pin;

template <typename... Args>
Status make_no_output_error(fmt::format_string<Args...> format, Args&&... args) {
  return attach_reason(
      make_error(StatusCode::kInvalidArgument, format, std::forward<Args>(args)...),
      kReasonNoManifest);
}

Status make_no_root_error(const std::string& url) {
  RS_RETURN_IF_ERROR(dataset::check_no_damaged_log(url));
  return make_error(StatusCode::kInvalidArgument,
                    "--partition needs the root of a dataset, which url={} is not", url);
}

// Returns the part of `glob` that applies below `root_url`, or nothing if it cannot match there.
std::optional<std::string> get_relative_glob(const std::string& glob, const std::string& root_url) {
  if (root_url == "/") return glob.substr(1);
  size_t offset = 0;
  for (auto count = std::ranges::count(root_url, '/'); count >= 0; --count) {
    offset = std::min(glob.find('/', offset), glob.size()) + 1;
  }
  if (!input::is_matched_by_glob(glob.substr(0, offset - 1), root_url)) return std::nullopt;
  return glob.substr(std::min(offset, glob.size()));
}

std::string describe_unlogged_output(const std::string& root_url) {
  return fmt::format("dataset={} has not committed it; run `dataset sync`, or move it", root_url);
}

std::string describe_omission(const GlobMatch& match) {
  if (match.is_hidden) return "a glob skips names that start with '_', so name it";
  if (match.staging_url.empty()) return "";
  return fmt::format("its job is unfinished or has failed (staging={})", match.staging_url);
}

Result<output::OutputReader::Output> read_standalone_manifest(const ResolvedOutput& output) {
  Result<output::Manifest> manifest = output::read_required_manifest(output.url);
  if (get_attached_reason(manifest.status()) == kReasonNoManifest) {
    RS_RETURN_IF_ERROR(dataset::check_no_damaged_log(output.url));
    return attach_path(
        make_no_output_error("{}, and no log of a dataset ({})", get_message(manifest.status()),
                             storage::kDatasetDirectoryName),
        output.url);
  }
  RS_RETURN_IF_ERROR(manifest.status());
  RS_RETURN_IF_ERROR(
      check_pin(output.url, output.pin, format_pin(manifest->job_id, manifest->commit_unix_ms)));
  return output::OutputReader::Output{
      output.url, *std::move(manifest),
      is_late_output_url(output.url) || std::ranges::any_of(output.link_urls, is_late_output_url)};
}

}  // namespace

Result<OutputUrls> OutputUrls::resolve(const OutputQuery& query) {
  OutputUrls urls;
  for (const std::string& argument : query.arguments) {
    RS_RETURN_IF_ERROR(urls.add_argument(query, argument));
  }
  if (urls.outputs_.empty()) {
    return make_no_output_error("url={} has no committed output: {}", query.arguments.at(0),
                                absl::StrJoin(urls.list_omissions(), "; "));
  }
  if (query.version && urls.get_only_dataset() == nullptr) {
    return make_error(StatusCode::kInvalidArgument,
                      "--as-of needs outputs of exactly one dataset, unlike those of url={}",
                      absl::StrJoin(query.arguments, " and url="));
  }
  return urls;
}

const dataset::OutputSelection* OutputUrls::get_only_dataset() const {
  const dataset::OutputSelection* first = outputs_.at(0).dataset;
  const bool has_other = std::ranges::any_of(
      outputs_, [&](const ResolvedOutput& output) { return output.dataset != first; });
  return has_other ? nullptr : first;
}

Status OutputUrls::find_unlogged_outputs() {
  for (const auto& [root_url, selection] : resolver_.get_datasets()) {
    RS_ASSIGN_OR_RETURN(const std::vector<std::string> urls, selection.find_unlogged_urls());
    for (const std::string& url : urls) omissions_[url] = describe_unlogged_output(root_url);
  }
  return {};
}

std::vector<std::string> OutputUrls::list_omissions() const {
  std::set<std::string> named_urls;
  for (const ResolvedOutput& output : outputs_) {
    named_urls.insert(output.url);
    named_urls.insert(output.link_urls.begin(), output.link_urls.end());
  }
  std::vector<std::string> warnings;
  for (const auto& [url, cause] : omissions_) {
    if (named_urls.contains(url)) continue;
    warnings.push_back(fmt::format("output={} is left out: {}", url, cause));
  }
  for (const auto& [root_url, selection] : resolver_.get_datasets()) {
    std::ranges::move(selection.list_warnings(/*has_outputs=*/false), std::back_inserter(warnings));
  }
  return warnings;
}

std::vector<std::string> OutputUrls::list_warnings() const {
  std::vector<std::string> warnings = list_omissions();
  for (const auto& [root_url, selection] : resolver_.get_datasets()) {
    std::ranges::move(selection.list_warnings(/*has_outputs=*/true), std::back_inserter(warnings));
  }
  warnings.insert(warnings.end(), copy_warnings_.begin(), copy_warnings_.end());
  return warnings;
}

Status OutputUrls::check_shardable() const { return shard_refusal_; }

Result<std::vector<output::OutputReader::Output>> OutputUrls::read_manifests() {
  std::vector<output::OutputReader::Output> manifests(outputs_.size());
  std::vector<std::string> warnings(outputs_.size());
  const auto read_manifest = [&](size_t index, size_t) -> Status {
    const ResolvedOutput& output = outputs_[index];
    if (output.dataset != nullptr) {
      RS_ASSIGN_OR_RETURN(auto manifest, output.dataset->read_manifest(output.member));
      manifests[index] = {
          output.url, std::move(manifest),
          output.has_standalone_pin ? is_late_output_url(output.url) : output.member.is_late(),
          dataset::make_live_filter(*output.member.entry)};
      return {};
    }
    RS_ASSIGN_OR_RETURN(manifests[index], read_standalone_manifest(output));
    RS_ASSIGN_OR_RETURN(warnings[index],
                        dataset::check_outside_dataset(output.url, manifests[index].manifest));
    return {};
  };
  RS_RETURN_IF_ERROR(
      explain_error(run_in_parallel(outputs_.size(), output::kOutputConcurrency, read_manifest)));
  std::erase(warnings, "");
  copy_warnings_ = std::move(warnings);
  return manifests;
}

Status OutputUrls::explain_error(const Status& error) const {
  Status status = error;
  for (const auto& [root_url, selection] : resolver_.get_datasets()) {
    status = selection.explain_error(status);
  }
  return status;
}

Status OutputUrls::add_argument(const OutputQuery& query, const std::string& argument) {
  const auto [text, pin, version] = output::split_pinned_url(argument);
  // The working directory is no pattern, so the argument decides, and not its absolute URL.
  if (!pin.empty() || !input::is_glob(text)) return add_named_url(query, text, pin, version);
  RS_ASSIGN_OR_RETURN(const std::string glob, resolve_url_option("OUTPUT", text));
  return add_glob(query, glob);
}

Status OutputUrls::add_named_url(const OutputQuery& query, const std::string& text,
                                 const std::string& pin, std::optional<uint64_t> version) {
  RS_ASSIGN_OR_RETURN(const std::string url, resolve_url_option("OUTPUT", text));
  RS_ASSIGN_OR_RETURN(const bool is_log, resolver_.is_log_directory(url));
  if (is_log && query.arguments.size() > 1) return {};
  RS_ASSIGN_OR_RETURN(std::vector<std::string> link_urls, storage::list_link_urls(text));
  // A dataset's output may be a link to another disk, and a link may lead into a dataset.
  std::vector<std::string> paths = link_urls;
  paths.insert(paths.begin(), url);
  for (const std::string& path : paths) {
    const bool may_be_root = pin.empty() && path == url;
    RS_ASSIGN_OR_RETURN(const auto root_url,
                        resolver_.find_root(may_be_root ? path : storage::get_parent_url(path)));
    if (!root_url) continue;
    RS_ASSIGN_OR_RETURN(dataset::OutputSelection* const selection,
                        resolver_.open_dataset(*root_url, query.version ? query.version : version));
    if (const uint64_t number = selection->get_snapshot().version(); version && version != number) {
      return make_error(StatusCode::kInvalidArgument,
                        "url={} is pinned to version={}, which contradicts --as-of {}", text,
                        *version, number);
    }
    if (*root_url == path) return add_root(query, *selection);
    if (!query.partition_glob.empty()) break;
    const std::string relative_path = dataset::get_relative_path(*root_url, path);
    RS_ASSIGN_OR_RETURN(const auto members, selection->select_path(relative_path));
    if (!members) {
      if (!dataset::is_path_used(selection->get_log().get_snapshot(), relative_path)) continue;
      return make_no_output_error("output={} is not committed in version={} of dataset={}", path,
                                  selection->get_snapshot().version(), *root_url);
    }
    for (const dataset::SelectedOutput& member : *members) {
      RS_RETURN_IF_ERROR(
          check_pin(path, pin, format_pin(member.entry->job_id(), member.entry->commit_unix_ms())));
      if (pin.empty() || version || member.entry->retracted_sources().empty()) continue;
      return make_error(
          StatusCode::kInvalidArgument,
          "output={} was replaced in part by a retraction, and its URL pins no version; "
          "discard the results of all shards, and list the outputs again",
          path);
    }
    // Otherwise it is a directory of partitions, or a partition without an output of its name.
    has_only_named_outputs_ &=
        members->size() == 1 && !storage::is_below_url(members->at(0).url, path);
    add_members(*selection, *members, !pin.empty() || query.version);
    if (!pin.empty() && !version && !members->empty()) outputs_.back().has_standalone_pin = true;
    return {};
  }
  if (!query.partition_glob.empty()) return make_no_root_error(url);
  if (version) {
    RS_RETURN_IF_ERROR(dataset::check_no_damaged_log(storage::get_parent_url(url)));
    return make_path_error(StatusCode::kFailedPrecondition, url,
                           "output={} is pinned to version={} of a dataset, but no readable log "
                           "above it has that output",
                           url, *version);
  }
  outputs_.push_back({url, pin, std::move(link_urls)});
  return {};
}

Status OutputUrls::add_root(const OutputQuery& query, dataset::OutputSelection& selection) {
  has_only_named_outputs_ = false;
  const std::string& pattern = query.partition_glob;
  RS_ASSIGN_OR_RETURN(const auto members, selection.select_partitions(pattern));
  if (!members) {
    return make_no_output_error("version={} of dataset={} has no partition{}{}",
                                selection.get_snapshot().version(),
                                selection.get_log().get_root_url(),
                                pattern.empty() ? "" : " that matches --partition ", pattern);
  }
  add_members(selection, *members, query.version.has_value());
  return {};
}

Status OutputUrls::add_glob(const OutputQuery& query, const std::string& glob) {
  has_only_named_outputs_ = false;
  // The listing precedes the logs, so these know the transaction of each listed directory.
  RS_ASSIGN_OR_RETURN(const std::vector<GlobMatch> matches, find_glob_matches(glob));
  RS_ASSIGN_OR_RETURN(std::vector<std::string> candidate_urls, list_glob_parents(glob));
  for (const GlobMatch& match : matches) {
    if (!match.has_manifest && describe_omission(match).empty()) {
      candidate_urls.push_back(match.url);
    }
  }
  // The roots and the standalone matches, in bytewise order. A root has no GlobMatch.
  std::map<std::string, const GlobMatch*> items;
  for (const std::string& url : candidate_urls) {
    RS_ASSIGN_OR_RETURN(const auto root_url, resolver_.find_root(url));
    if (root_url) items[*root_url] = nullptr;
  }
  std::string hint;
  for (const GlobMatch& match : matches) {
    std::string cause = describe_omission(match);
    RS_ASSIGN_OR_RETURN(const auto root_url,
                        resolver_.find_root(storage::get_parent_url(match.url)));
    if (root_url && !items.contains(match.url)) {
      RS_ASSIGN_OR_RETURN(const auto* selection, resolver_.open_dataset(*root_url, query.version));
      if (query.version || dataset::is_path_used(selection->get_log().get_snapshot(),
                                                 dataset::get_relative_path(*root_url, match.url)))
        continue;
      if (cause.empty()) cause = describe_unlogged_output(*root_url);
    }
    if (cause.empty()) {
      items.emplace(match.url, &match);
    } else {
      hint = fmt::format("; output={} is left out: {}", match.url, cause);
      omissions_[match.url] = std::move(cause);
    }
  }
  size_t match_count = 0;
  for (const auto& [url, match] : items) {
    RS_ASSIGN_OR_RETURN(const bool is_match, add_glob_item(query, glob, url, match == nullptr));
    match_count += is_match ? 1 : 0;
  }
  if (match_count == 0) {
    return make_no_output_error("OUTPUT: glob={} matches no output{}", glob, hint);
  }
  if (match_count > 1 && !query.version && shard_refusal_.ok()) {
    shard_refusal_ = make_error(
        StatusCode::kInvalidArgument,
        "--shard needs the same outputs in every shard, but glob={} matches several, and may have "
        "matched fewer for an earlier shard: expand it once with `read --list-outputs`, and pass "
        "those URLs to all shards",
        glob);
  }
  return {};
}

Result<bool> OutputUrls::add_glob_item(const OutputQuery& query, const std::string& glob,
                                       const std::string& url, bool is_root) {
  if (!is_root) {
    RS_ASSIGN_OR_RETURN(const auto link_urls, storage::list_link_urls(url));
    if (!query.partition_glob.empty()) return make_no_root_error(url);
    if (link_urls.empty()) {
      outputs_.push_back({url});
    } else {
      RS_RETURN_IF_ERROR(add_named_url(query, url, "", std::nullopt));
    }
    return true;
  }
  const std::optional<std::string> pattern = get_relative_glob(glob, url);
  if (!pattern) return false;
  RS_ASSIGN_OR_RETURN(dataset::OutputSelection* const selection,
                      resolver_.open_dataset(url, query.version));
  if (pattern->empty()) {
    RS_RETURN_IF_ERROR(add_root(query, *selection));
    return true;
  }
  if (!query.partition_glob.empty()) return make_no_root_error(glob);
  RS_ASSIGN_OR_RETURN(const auto members, selection->select_matches(*pattern));
  if (members) add_members(*selection, *members, query.version.has_value());
  return members.has_value();
}

void OutputUrls::add_members(const dataset::OutputSelection& selection,
                             const dataset::SelectedOutputs& members, bool is_pinned) {
  for (const dataset::SelectedOutput& member : members) {
    outputs_.push_back({member.url,
                        format_pin(member.entry->job_id(), member.entry->commit_unix_ms()),
                        {},
                        &selection,
                        member});
  }
  if (is_pinned) return;
  shard_refusal_ = make_error(
      StatusCode::kInvalidArgument,
      "--shard needs the same version of dataset={} in every shard: add --as-of {}, its present "
      "version, to all shards, or pass them the URLs of one `read --list-outputs`",
      selection.get_log().get_root_url(), selection.get_snapshot().version());
}

std::string format_pinned_url(const ResolvedOutput& output, const output::Manifest* manifest) {
  if (output.dataset != nullptr && !output.has_standalone_pin) {
    return output::join_pinned_url(
        {output.url, output.pin, output.dataset->get_snapshot().version()});
  }
  const std::string pin =
      manifest == nullptr ? output.pin : format_pin(manifest->job_id, manifest->commit_unix_ms);
  // The name shows that it is a late output, which must not move the boundaries of shards.
  const bool is_late_link = std::ranges::any_of(output.link_urls, is_late_output_url);
  const std::string& url =
      is_late_link ? *std::ranges::find_if(output.link_urls, is_late_output_url) : output.url;
  return output::join_pinned_url({url, pin});
}

}  // namespace rangesort::client
