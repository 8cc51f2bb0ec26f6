#include "dataset/url_resolver.h"

#include <algorithm>

#include "dataset/adoption_markers.h"
#include "dataset/stale_outputs.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

// A log with a checkpoint opens without its entry 0.
Result<Log> open_whole_log(const std::string& root_url) {
  RS_ASSIGN_OR_RETURN(Log log, Log::open(root_url));
  RS_ASSIGN_OR_RETURN(const bool has_first_entry, has_log(root_url));
  if (has_first_entry) return log;
  return make_path_error(StatusCode::kDataLoss, root_url,
                         "dataset={}: log entry 0 is missing; restore it from a backup", root_url);
}

Status check_not_stale(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(const bool is_stale, has_stale_marker(output_url));
  if (!is_stale) return {};
  return make_path_error(
      StatusCode::kPermissionDenied, output_url,
      "output={} was superseded or corrected in a dataset whose ROOT/_dataset is "
      "denied or absent: allow reading it, or, to read the outdated records of a "
      "copy, delete {}",
      output_url, get_stale_marker_url(output_url));
}

}  // namespace

Result<std::optional<std::string>> UrlResolver::find_root(const std::string& url) {
  if (!has_log_by_url_.contains(url)) {
    Result<bool> is_root = has_log(url);
    if (is_s3_url(url) && absl::IsPermissionDenied(is_root.status())) {
      has_denied_request_ = true;
      is_root = false;
    }
    RS_RETURN_IF_ERROR(is_root.status());
    has_log_by_url_[url] = *is_root;
  }
  if (has_log_by_url_[url]) return url;
  const std::string parent_url = storage::get_parent_url(url);
  if (parent_url == url) return std::nullopt;
  return find_root(parent_url);
}

Result<bool> UrlResolver::is_log_directory(const std::string& url) {
  const std::string_view name = std::string_view(url).substr(0, url.size() - url.ends_with('/'));
  if (storage::get_base_name(name) != storage::kDatasetDirectoryName) return false;
  const std::string parent_url = storage::get_parent_url(name);
  RS_ASSIGN_OR_RETURN(const auto root_url, find_root(parent_url));
  return root_url == parent_url;
}

Result<OutputSelection*> UrlResolver::open_dataset(const std::string& root_url,
                                                   const std::optional<VersionName>& version) {
  if (!datasets_.contains(root_url)) {
    RS_ASSIGN_OR_RETURN(OutputSelection selection, OutputSelection::open(root_url, version));
    datasets_.emplace(root_url, std::move(selection));
  }
  OutputSelection& selection = datasets_.at(root_url);
  const uint64_t selected_version = selection.get_snapshot().version();
  RS_ASSIGN_OR_RETURN(const uint64_t number,
                      resolve_version(selection.get_log(), version.value_or(selected_version)));
  if (number == selected_version) return &selection;
  return make_error(StatusCode::kInvalidArgument,
                    "the arguments name version={} and version={} of dataset={}, but a read "
                    "returns one version",
                    selected_version, number, root_url);
}

Status UrlResolver::find_unlogged_outputs() {
  for (auto& [root_url, selection] : datasets_)
    RS_RETURN_IF_ERROR(selection.find_unlogged_outputs());
  return {};
}

Result<std::string> check_outside_dataset(const std::string& output_url,
                                          const output::Manifest& manifest) {
  if (!manifest.dataset) {
    RS_RETURN_IF_ERROR(check_not_stale(output_url));
    RS_ASSIGN_OR_RETURN(const bool is_adopted, has_adoption_marker(output_url));
    if (!is_adopted) return "";
    return fmt::format(
        "output={} was adopted by a dataset whose ROOT/_dataset is denied or absent: "
        "that may have added late files to it, or list files that it lacks",
        output_url);
  }
  std::string root_url = output_url;
  for (auto depth = std::ranges::count(manifest.dataset->root_path, '/'); depth >= 0; --depth) {
    root_url = storage::get_parent_url(root_url);
  }
  const Result<Log> log = open_whole_log(root_url);
  if (!absl::IsNotFound(log.status())) RS_RETURN_IF_ERROR(log.status());
  if (log.ok() && log->get_snapshot().settings().dataset_id() == manifest.dataset->dataset_id) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is not committed in dataset={}: read the root, or finish its "
                      "transaction with `dataset sync`",
                      output_url, root_url);
  }
  RS_RETURN_IF_ERROR(check_not_stale(output_url));
  return fmt::format(
      "output={} is a copy of an output of partition={}, without the log of its dataset: that may "
      "have corrected it or added late files",
      output_url, manifest.dataset->partition);
}

Status check_mergeable_copy(const std::string& output_url, const output::Manifest& manifest) {
  if (!manifest.dataset || !manifest.dataset->supersedes_outputs) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "output={} supersedes other outputs of partition={}, and only its dataset's "
                    "log says which: copy ROOT/_dataset too, or name only the live outputs and add "
                    "--duplicate-files keep",
                    output_url, manifest.dataset->partition);
}

Status check_no_damaged_log(const std::string& url) {
  Status status = open_whole_log(url).status();
  return absl::IsDataLoss(status) ? status : Status();
}

}  // namespace rangesort::dataset
