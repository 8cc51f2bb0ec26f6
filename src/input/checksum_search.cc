#include "input/checksum_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "base/parallel.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// A smaller directory takes one request, like the listing of a prefix.
constexpr size_t kMinCachedNameCount = 1000;

// S3 cannot list by suffix, so this lists every name. See
// journal/bug-350-checksum-file-beside-a-glob.md for the cost.
class DirectorySearch {
 public:
  DirectorySearch(std::string url, std::string name_prefix)
      : url_(std::move(url)), name_prefix_(std::move(name_prefix)) {}

  Status find_files(const ListingContext& context) {
    RS_RETURN_IF_ERROR(is_s3_url(url_) ? find_objects(context) : find_posix_files());
    name_hashes_ = {};
    return {};
  }

  void add_results(std::vector<storage::FileInfo>& files, ChecksumSearchCache* cache) const {
    std::vector<FoundChecksumFile>* const cached_files =
        cache != nullptr && is_cacheable_ ? &cache->files_by_url[url_] : nullptr;
    for (const FoundChecksumFile& found : files_) {
      const std::string name = storage::get_base_name(found.file.url);
      if (is_needed(name, found.is_sidecar)) files.push_back(found.file);
      if (cached_files != nullptr && !follows_subject(name, found.is_sidecar)) {
        cached_files->push_back(found);
      }
    }
  }

 private:
  bool has_subject(std::string_view name) const {
    return name_hashes_.contains(absl::HashOf(get_checksum_subject(name)));
  }

  // Without this, each listing would read the sidecars of all other files.
  bool is_needed(std::string_view name, bool is_sidecar) const {
    return !is_sidecar || name.starts_with(name_prefix_) ||
           get_checksum_subject(name).starts_with(name_prefix_);
  }

  static bool follows_subject(std::string_view name, bool is_sidecar) {
    return is_sidecar && name.starts_with(get_checksum_subject(name));
  }

  Status find_posix_files() {
    std::vector<std::string> names;
    const auto visit_name = [&](const std::string& name) {
      if (!name.starts_with(name_prefix_))
        name_hashes_.insert(absl::HashOf(std::string_view(name)));
      if (is_checksum_file_name(name)) names.push_back(name);
      return false;
    };
    const Status status = storage::read_directory_entries(url_, visit_name).status();
    // A named file may be readable in a directory that is not.
    if (!absl::IsPermissionDenied(status)) RS_RETURN_IF_ERROR(status);
    for (const std::string& name : names) {
      if (!is_needed(name, has_subject(name))) continue;
      Entry entry = storage::inspect_path(storage::join_url(url_, name));
      RS_RETURN_IF_ERROR(keep_outage(entry.error));
      if (entry.type == Entry::Type::kFile) files_.push_back({std::move(entry.file)});
    }
    return {};
  }

  Status find_objects(const ListingContext& context) {
    if (context.search_cache != nullptr && context.search_cache->files_by_url.contains(url_)) {
      RS_RETURN_IF_ERROR(try_list_keys(name_prefix_, context.stop_token).status());
      std::ranges::copy(context.search_cache->files_by_url.at(url_), std::back_inserter(files_));
      return {};
    }
    RS_ASSIGN_OR_RETURN(const bool is_permitted, try_list_keys("", context.stop_token));
    is_cacheable_ = is_permitted && name_hashes_.size() >= kMinCachedNameCount;
    if (!is_permitted && !name_prefix_.empty()) {
      for (const char* prefix : {name_prefix_.c_str(), "SHA", "MD5", "sha2", "md5", "checksum"}) {
        RS_RETURN_IF_ERROR(try_list_keys(prefix, context.stop_token).status());
      }
    }
    return {};
  }

  // Returns false if the listing is forbidden.
  Result<bool> try_list_keys(const std::string& key_prefix, const std::stop_token& stop_token) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const store, storage::get_storage(url_));
    const auto visit_key = [&](storage::FileInfo key) {
      std::string_view name = std::string_view(key.url).substr(url_.size() + 1);
      const bool is_directory = name.ends_with('/');
      name.remove_suffix(is_directory ? 1 : 0);
      name_hashes_.insert(absl::HashOf(name));
      if (!is_directory && is_checksum_file_name(name)) {
        // Dropping them at once keeps the sidecars of a year out of memory.
        const bool is_sidecar = has_subject(name);
        if (is_needed(name, is_sidecar) || !follows_subject(name, is_sidecar)) {
          files_.push_back({std::move(key)});
        }
      }
      return !stop_token.stop_requested();
    };
    const Status status =
        store->list_keys({.url_prefix = url_ + '/' + key_prefix, .is_recursive = false}, visit_key);
    if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
    if (absl::IsPermissionDenied(status)) return false;
    RS_RETURN_IF_ERROR(status);
    for (FoundChecksumFile& found : files_) {
      found.is_sidecar = has_subject(storage::get_base_name(found.file.url));
    }
    return true;
  }

  std::string url_;
  std::string name_prefix_;                  // Of all names that the input selects.
  absl::flat_hash_set<size_t> name_hashes_;  // On POSIX, only of the names without that prefix.
  std::vector<FoundChecksumFile> files_;
  bool is_cacheable_ = false;
};

}  // namespace

Result<std::vector<storage::FileInfo>> search_checksum_files(const proto::InputOptions& options,
                                                             const InputSelection& selection,
                                                             const ListingContext& context) {
  std::map<std::string, std::string> prefixes_by_url;
  for (const auto& [url, name_prefix] : selection.searched_directories) {
    std::string& prefix = prefixes_by_url.try_emplace(url, name_prefix).first->second;
    prefix.erase(std::ranges::mismatch(prefix, name_prefix).in1, prefix.end());
  }
  std::vector<DirectorySearch> searches;
  searches.reserve(prefixes_by_url.size());
  for (const auto& [url, name_prefix] : prefixes_by_url) searches.emplace_back(url, name_prefix);
  RS_RETURN_IF_ERROR(
      run_in_parallel(searches.size(), kStorageConcurrency, [&](size_t index, size_t) {
        if (context.stop_token.stop_requested()) return absl::CancelledError("the client has left");
        return searches[index].find_files(context);
      }));
  std::vector<storage::FileInfo> files;
  for (const DirectorySearch& search : searches) search.add_results(files, context.search_cache);
  std::erase_if(files, [&](const storage::FileInfo& file) {
    return !is_checksum_file(options, file.url) || is_excluded(options, file.url, /*is_file=*/true);
  });
  return files;
}

}  // namespace rangesort::input
