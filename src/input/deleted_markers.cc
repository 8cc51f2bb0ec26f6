#include "input/deleted_markers.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/parallel.h"
#include "input/file_names.h"
#include "storage/extents.h"
#include "storage/object_storage.h"
#include "storage/s3_client.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// Returns whether the walk would enter a directory at `url`.
bool is_entered(const proto::InputOptions& options, const ListedPrefix& prefix, std::string url) {
  if (!prefix.pattern.empty()) {
    return matches_pattern(prefix.pattern, storage::get_base_name(url)) &&
           !is_excluded(options, url);
  }
  for (; url.size() > prefix.directory_url.size(); url = storage::get_parent_url(url)) {
    if (is_hidden_name(storage::get_base_name(url)) || is_excluded(options, url)) return false;
  }
  return true;
}

Result<std::vector<std::string>> find_markers(storage::ObjectStorage& store,
                                              const proto::InputOptions& options,
                                              const ListedPrefix& prefix) {
  const std::string name_prefix = prefix.pattern.substr(0, prefix.pattern.find_first_of("*?[\\"));
  RS_ASSIGN_OR_RETURN(
      std::vector<std::string> urls,
      store.list_deleted_keys({.url_prefix = storage::join_url(prefix.directory_url, name_prefix),
                               .is_recursive = prefix.pattern.empty()}));
  std::erase_if(urls, [&](const std::string& url) {
    return url.ends_with('/') || !get_extension(url).empty() ||
           !may_name_directory(storage::get_base_name(url)) || is_included(options, url) ||
           !is_entered(options, prefix, url);
  });
  return urls;
}

}  // namespace

Result<std::set<std::string>> find_deleted_markers(const proto::InputOptions& options,
                                                   std::span<const ListedPrefix> prefixes) {
  if (prefixes.empty()) return std::set<std::string>();
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage,
                      storage::get_storage(prefixes.front().directory_url));
  auto& store = dynamic_cast<storage::ObjectStorage&>(*storage);
  std::map<std::string, bool> is_affected_by_bucket;
  for (const ListedPrefix& prefix : prefixes) {
    const auto [entry, is_new] =
        is_affected_by_bucket.try_emplace(storage::get_s3_bucket(prefix.directory_url));
    if (!is_new) continue;
    RS_ASSIGN_OR_RETURN(entry->second, store.has_hiding_versions(prefix.directory_url));
  }
  std::vector<std::vector<std::string>> markers(prefixes.size());
  RS_RETURN_IF_ERROR(
      run_in_parallel(prefixes.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
        const ListedPrefix& prefix = prefixes[index];
        if (!is_affected_by_bucket.at(storage::get_s3_bucket(prefix.directory_url))) return {};
        RS_ASSIGN_OR_RETURN(markers[index], find_markers(store, options, prefix));
        return {};
      }));
  std::set<std::string> urls;
  for (const std::vector<std::string>& found : markers) urls.insert(found.begin(), found.end());
  return urls;
}

bool may_have_markers(const UrlExpansion& expansion) {
  const auto has_extension = [](const proto::InputFile& file) {
    return classify_file(file) == NameKind::kData && !get_extension(file.url()).empty();
  };
  return !expansion.listed_prefixes.empty() && std::ranges::any_of(expansion.files, has_extension);
}

void refuse_deleted_markers(const std::set<std::string>& marker_urls, UrlExpansion& expansion) {
  for (const std::string& url : marker_urls) {
    expansion.omissions.add_refusal(
        url,
        "this deleted object may mark a prefix, whose objects MinIO does not list while a version "
        "of it remains; delete all its versions and delete markers, or if nothing is below it, "
        "skip it with --exclude");
  }
}

Result<std::vector<std::string>> find_hidden_outputs(const std::string& glob,
                                                     const UrlExpansion& expansion) {
  RS_ASSIGN_OR_RETURN(std::set<std::string> marker_urls,
                      find_deleted_markers({}, expansion.listed_prefixes));
  for (const storage::FileInfo& file : expansion.possible_prefixes) marker_urls.insert(file.url);
  std::vector<std::string> urls;
  for (const std::string& marker_url : marker_urls) {
    size_t offset = 0;
    for (auto count = std::ranges::count(marker_url, '/'); count >= 0; --count) {
      offset = std::min(glob.find('/', offset), glob.size()) + 1;
    }
    const std::string rest = glob.substr(offset - 1);
    if (!is_glob(rest)) urls.push_back(marker_url + rest);
  }
  RS_RETURN_IF_ERROR(run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) {
    Status status =
        storage::pin_file(storage::join_url(urls[index], output::kManifestName)).status();
    if (!absl::IsNotFound(status)) return status;
    urls[index].clear();
    return Status();
  }));
  std::erase(urls, "");
  return urls;
}

}  // namespace rangesort::input
