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

output::PinnedUrl make_pinned_url(const ResolvedOutput& output, const output::Manifest* manifest) {
  if (output.dataset != nullptr && !output.has_standalone_pin) {
    return {output.url, output.pin, output.dataset->get_snapshot().version()};
  }
  const std::string pin =
      manifest == nullptr ? output.pin : format_pin(manifest->job_id, manifest->commit_unix_ms);
  // The name shows that it is a late output, which must not move the boundaries of shards.
  const auto late_link = std::ranges::find_if(output.link_urls, is_late_output_url);
  return {late_link == output.link_urls.end() ? output.url : *late_link, pin};
}

Status agree_on_version(std::string_view option_name, std::optional<uint64_t> version,
                        std::optional<uint64_t>& pinned_version) {
  if (version && pinned_version && version != pinned_version) {
    return make_error(StatusCode::kInvalidArgument,
                      "a URL is pinned to {0} {1}, which contradicts {0} {2}", option_name,
                      *pinned_version, *version);
  }
  if (version) pinned_version = version;
  return {};
}

// A read returns either changes or whole outputs.
Status check_uniform_since(const std::vector<std::string>& arguments) {
  const auto has_since = [](const std::string& argument) {
    return output::split_pinned_url(argument).selection.since_version.has_value();
  };
  const auto changes = std::ranges::find_if(arguments, has_since);
  const auto whole = std::ranges::find_if_not(arguments, has_since);
  if (changes == arguments.end() || whole == arguments.end()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "url={} names the changes since a version, but url={} names whole outputs: "
                    "read them separately",
                    *changes, *whole);
}

}  // namespace

Result<OutputUrls> OutputUrls::resolve(const OutputQuery& query) {
  RS_RETURN_IF_ERROR(check_uniform_since(query.arguments));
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

Result<OutputUrls> OutputUrls::resolve_root(const std::string& root_url, uint64_t version) {
  OutputUrls urls;
  RS_ASSIGN_OR_RETURN(dataset::OutputSelection* const selection,
                      urls.resolver_.open_dataset(root_url, version));
  RS_RETURN_IF_ERROR(urls.add_root({.version = version}, *selection));
  return urls;
}

const dataset::OutputSelection* OutputUrls::get_only_dataset() const {
  const dataset::OutputSelection* first = outputs_.at(0).dataset;
  const bool has_other = std::ranges::any_of(
      outputs_, [&](const ResolvedOutput& output) { return output.dataset != first; });
  return has_other ? nullptr : first;
}

Status OutputUrls::pin_versions(const std::optional<dataset::VersionName>& since_version,
                                const std::optional<dataset::VersionName>& shard_version) {
  const auto pin_version = [&](std::string_view option_name,
                               const std::optional<dataset::VersionName>& name,
                               std::optional<uint64_t>& pinned_version) -> Status {
    if (!name && !pinned_version) return {};
    const dataset::OutputSelection* const selection = get_only_dataset();
    if (selection == nullptr) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} needs the partitions of exactly one dataset", option_name);
    }
    if (!name) return {};
    RS_ASSIGN_OR_RETURN(const uint64_t number,
                        dataset::resolve_version(selection->get_log(), name));
    return agree_on_version(option_name, number, pinned_version);
  };
  RS_RETURN_IF_ERROR(pin_version("--since", since_version, inherited_.since_version));
  return pin_version("--shard-version", shard_version, inherited_.shard_version);
}

bool OutputUrls::has_selected_root() const {
  const dataset::OutputSelection* const selection = get_only_dataset();
  return selection != nullptr && (inherited_.is_root || selection->has_selected_root());
}

std::vector<std::string> OutputUrls::format_pinned_urls(const output::OutputReader* reader) const {
  output::PinnedSelection selection = inherited_;
  selection.is_root =
      has_selected_root() && std::ranges::any_of(get_only_dataset()->get_snapshot().partitions(),
                                                 &proto::Partition::is_expired);
  std::set<std::string> subjects;
  for (const dataset::SelectionWarning& warning : list_selection_warnings()) {
    if (warning.is_omission) subjects.insert(warning.subject);
  }
  if (selection.omission_count == 0 && !subjects.empty()) {
    selection.omission_count = subjects.size();
    selection.first_omission = *subjects.begin();
  }
  std::vector<std::string> urls;
  for (const ResolvedOutput& output : outputs_) {
    output::PinnedUrl url = make_pinned_url(
        output, reader == nullptr ? nullptr : &reader->get_outputs()[urls.size()].manifest);
    url.selection = selection;
    urls.push_back(output::join_pinned_url(url));
  }
  return urls;
}

std::vector<dataset::SelectionWarning> OutputUrls::list_selection_warnings() const {
  std::vector<dataset::SelectionWarning> warnings;
  for (const auto& [url, warning] : glob_omissions_) warnings.push_back(warning);
  for (const auto& [root_url, selection] : resolver_.get_datasets()) {
    for (dataset::SelectionWarning& warning : selection.list_warnings()) {
      if (!glob_omissions_.contains(warning.output_url)) warnings.push_back(std::move(warning));
    }
  }
  std::set<std::string> named_urls;
  for (const ResolvedOutput& output : outputs_) {
    named_urls.insert(output.url);
    named_urls.insert(output.link_urls.begin(), output.link_urls.end());
  }
  std::erase_if(warnings,
                [&](const auto& warning) { return named_urls.contains(warning.output_url); });
  return warnings;
}

std::vector<std::string> OutputUrls::list_omissions() const {
  std::vector<std::string> messages;
  if (inherited_.omission_count > 0) messages.push_back(inherited_.describe_omissions());
  for (dataset::SelectionWarning& warning : list_selection_warnings()) {
    if (warning.is_omission) messages.push_back(std::move(warning.message));
  }
  return messages;
}

std::vector<std::string> OutputUrls::list_warnings() const {
  std::vector<std::string> messages = list_omissions();
  for (dataset::SelectionWarning& warning : list_selection_warnings()) {
    if (!warning.is_omission) messages.push_back(std::move(warning.message));
  }
  messages.insert(messages.end(), copy_warnings_.begin(), copy_warnings_.end());
  return messages;
}

Status OutputUrls::check_shardable() const {
  RS_RETURN_IF_ERROR(shard_refusal_);
  const auto unpinned = std::ranges::find(outputs_, "", &ResolvedOutput::pin);
  if (unpinned == outputs_.end()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "--shard needs the same outputs in every shard, but output={} is not pinned, "
                    "and may have been sorted again since an earlier shard: run this `read` once "
                    "with --list-outputs, and pass those URLs to all shards",
                    unpinned->url);
}

Result<std::vector<output::OutputReader::Output>> OutputUrls::read_manifests() {
  std::vector<output::OutputReader::Output> manifests(outputs_.size());
  std::vector<std::string> warnings(outputs_.size());
  const auto read_manifest = [&](size_t index, size_t) -> Status {
    const ResolvedOutput& output = outputs_[index];
    if (output.dataset != nullptr) {
      RS_ASSIGN_OR_RETURN(auto manifest, output.dataset->read_manifest(output.member));
      manifests[index] = {output.url, std::move(manifest),
                          output.has_standalone_pin ? is_late_output_url(output.url)
                                                    : !output.member.decides_shards(),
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

Status OutputUrls::inherit_selection(const output::PinnedSelection& selection) {
  inherited_.is_root |= selection.is_root;
  if (selection.omission_count > inherited_.omission_count) {
    inherited_.omission_count = selection.omission_count;
    inherited_.first_omission = selection.first_omission;
  }
  RS_RETURN_IF_ERROR(
      agree_on_version("--since", selection.since_version, inherited_.since_version));
  return agree_on_version("--shard-version", selection.shard_version, inherited_.shard_version);
}

Status OutputUrls::add_argument(const OutputQuery& query, const std::string& argument) {
  const auto [text, pin, version, selection] = output::split_pinned_url(argument);
  RS_RETURN_IF_ERROR(inherit_selection(selection));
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
    std::optional<dataset::SelectionWarning> omission;
    if (const std::string cause = describe_omission(match); !cause.empty()) {
      omission = {"output=" + match.url, fmt::format("output={} is left out: {}", match.url, cause),
                  /*is_omission=*/true, match.url};
    }
    RS_ASSIGN_OR_RETURN(const auto root_url,
                        resolver_.find_root(storage::get_parent_url(match.url)));
    if (root_url && !items.contains(match.url)) {
      RS_ASSIGN_OR_RETURN(const auto* selection, resolver_.open_dataset(*root_url, query.version));
      if (query.version || dataset::is_path_used(selection->get_log().get_snapshot(),
                                                 dataset::get_relative_path(*root_url, match.url)))
        continue;
      if (!omission) omission = dataset::make_unlogged_warning(*root_url, match.url);
    }
    if (omission) {
      hint = "; " + omission->message;
      glob_omissions_[match.url] = *std::move(omission);
    } else {
      items.emplace(match.url, &match);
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

}  // namespace rangesort::client
