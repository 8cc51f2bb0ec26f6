#include "client/output_globs.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/parallel.h"
#include "input/deleted_markers.h"
#include "input/file_names.h"
#include "input/url_expansion.h"
#include "output/record_selection.h"
#include "storage/extents.h"
#include "storage/object_storage.h"
#include "storage/url.h"

namespace rangesort::client {
namespace {

Status check_manifest_exists(const std::string& output_url) {
  return storage::pin_file(storage::join_url(output_url, output::kManifestName)).status();
}

// Returns the staging directory of an unfinished job for an S3 output without a manifest. Returns
// an empty string if there is none, or if a job has published there and its manifest is lost.
// Returns nothing for a prefix without keys, which MinIO lists before its first object is complete,
// and in a versioned bucket after the last one is deleted.
Result<std::optional<std::string>> find_s3_staging_url(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  const std::string data_url = output_url + "/_data";
  std::string staging_url;
  std::string marked_url;
  bool has_other_key = false;
  bool was_published = false;
  RS_RETURN_IF_ERROR(storage->list_keys({output_url + '/'}, [&](const storage::FileInfo& key) {
    const std::string name = storage::get_base_name(key.url);
    if (!storage::is_below_url(key.url, data_url)) {
      has_other_key = true;
      return key.url < data_url;
    }
    staging_url = storage::get_parent_url(key.url);
    if (name == storage::kUnfinishedMarkerName) marked_url = staging_url;
    // The input list precedes every manifest. Another job's marker may have outlived its state.
    was_published = name.starts_with("_inputs") && staging_url != marked_url;
    return !was_published;
  }));
  if (was_published) return std::string();
  if (staging_url.empty() && !has_other_key) return std::nullopt;
  // The marker is absent during the store's probe and during cleanup, and up to release 1.2.
  return marked_url.empty() && !has_other_key ? staging_url : marked_url;
}

// Returns OK if `output_url` has a staging directory or a manifest. A job deletes the first after
// it has published the second.
Status check_output_started(const std::string& output_url) {
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(const auto reader, input::DirectoryReader::create(output_url, budget));
  const bool is_s3 = is_s3_url(output_url);
  const auto is_staging = [&](const std::string& name) {
    return is_s3 ? input::is_job_id(name)
                 : input::parse_staging_name(name) == storage::get_base_name(output_url);
  };
  const Result<input::Entries> entries = reader->read_entries(
      is_s3 ? output_url + "/_data" : storage::get_parent_url(output_url),
      {.is_selected = is_staging, .is_shallow = true, .needs_only_names = true});
  RS_RETURN_IF_ERROR(keep_outage(entries.status()));
  return entries.ok() && !entries->empty() ? Status() : check_manifest_exists(output_url);
}

// Adds the outputs that `glob` would match if it did not skip `hidden_url`, whose name starts
// with an underscore.
Status add_hidden_matches(const std::string& glob, const std::string& hidden_url,
                          std::vector<GlobMatch>& matches) {
  size_t offset = 0;
  for (auto count = std::ranges::count(hidden_url, '/'); count >= 0; --count) {
    offset = std::min(glob.find('/', offset), glob.size()) + 1;
  }
  // A pattern may match the name of a staging directory, but not that of its output.
  if (!input::matches_pattern(storage::get_base_name(glob.substr(0, offset - 1)),
                              storage::get_base_name(hidden_url))) {
    return absl::OkStatus();
  }
  const std::string rest = glob.substr(offset - 1);
  std::vector<GlobMatch> candidates = {{hidden_url + rest}};
  if (rest.find_first_of(input::kGlobCharacters) != std::string::npos) {
    RS_ASSIGN_OR_RETURN(candidates, find_glob_matches(hidden_url + rest));
  }
  for (const GlobMatch& candidate : candidates) {
    Status status = check_output_started(candidate.url);
    if (absl::IsUnavailable(status)) return status;
    if (status.ok()) matches.push_back({.url = candidate.url, .is_hidden = true});
  }
  return absl::OkStatus();
}

Result<input::UrlExpansion> expand_directories(const std::string& glob) {
  proto::JobRequest request;
  // An output may be named `day.old`.
  request.mutable_input_options()->add_include_patterns()->push_back('*');
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(input::UrlExpansion expansion,
                      input::expand_url(glob + "/.", request, budget));
  RS_RETURN_IF_ERROR(expansion.omissions.get_status());
  return expansion;
}

}  // namespace

Result<std::vector<std::string>> list_glob_parents(const std::string& glob) {
  std::vector<std::string> urls = {std::string(input::get_root_url(glob))};
  for (std::string parent = storage::get_parent_url(glob); parent.size() > urls[0].size();
       parent = storage::get_parent_url(parent)) {
    RS_ASSIGN_OR_RETURN(const input::UrlExpansion expansion, expand_directories(parent));
    urls.insert(urls.end(), expansion.directory_urls.begin(), expansion.directory_urls.end());
  }
  return urls;
}

Result<std::vector<GlobMatch>> find_glob_matches(const std::string& glob) {
  RS_ASSIGN_OR_RETURN(const input::UrlExpansion expansion, expand_directories(glob));
  std::map<std::string, std::string> staging_urls;
  for (const std::string& url : expansion.directory_urls) staging_urls[url];
  RS_ASSIGN_OR_RETURN(const auto marked_urls, input::find_hidden_outputs(glob, expansion));
  for (const std::string& url : marked_urls) staging_urls[url];
  for (const proto::SkippedFile& file : expansion.skipped_files) {
    const auto name = input::parse_staging_name(storage::get_base_name(file.url()));
    if (!name) continue;
    const std::string url = storage::join_url(storage::get_parent_url(file.url()), *name);
    if (input::is_matched_by_glob(glob, url)) staging_urls[url] = file.url();
  }
  std::vector<GlobMatch> matches;
  matches.reserve(staging_urls.size());
  for (const auto& [url, staging_url] : staging_urls) matches.push_back({url, staging_url});
  RS_RETURN_IF_ERROR(run_in_parallel(
      matches.size(), output::kOutputConcurrency, [&](size_t index, size_t) -> Status {
        auto& [url, staging_url, is_hidden, has_manifest] = matches[index];
        has_manifest = !absl::IsNotFound(check_manifest_exists(url));
        if (has_manifest) {
          staging_url.clear();
        } else if (is_s3_url(url)) {
          RS_ASSIGN_OR_RETURN(const auto found_url, find_s3_staging_url(url));
          if (!found_url) url.clear();
          staging_url = found_url.value_or("");
        }
        return absl::OkStatus();
      }));
  std::erase_if(matches, [](const GlobMatch& match) { return match.url.empty(); });
  std::set<std::string> hidden_urls;
  for (const proto::SkippedFile& file : expansion.skipped_files) {
    const std::string entry_name = storage::get_base_name(file.url());
    const std::string name = input::parse_staging_name(entry_name).value_or(entry_name);
    const std::string url = storage::join_url(storage::get_parent_url(file.url()), name);
    if (name.starts_with('_') && !staging_urls.contains(url)) hidden_urls.insert(url);
  }
  for (const std::string& url : hidden_urls) {
    RS_RETURN_IF_ERROR(add_hidden_matches(glob, url, matches));
  }
  return matches;
}

}  // namespace rangesort::client
