#include "input/checksum_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/parallel.h"
#include "input/file_names.h"
#include "input/hadoop_checksums.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// A smaller directory takes one request, like the listing of a prefix.
constexpr size_t kMinCachedNameCount = 1000;

// S3 cannot list by suffix, so this lists every name. See
// journal/bug-350-checksum-file-beside-a-glob.md for the cost.
class DirectorySearch {
 public:
  explicit DirectorySearch(std::string url) : url_(std::move(url)) {}

  // The input selects entries that start with `name_prefix`.
  void add_selected_prefix(const std::string& name_prefix) {
    is_outer_ = false;
    add_prefix(name_prefix);
  }

  // The entry `name` is input, or leads to it.
  void add_child(const std::string& name) {
    child_names_.insert(name);
    add_prefix(name.substr(0, name.find('.')));
  }

  Status find_files(const ListingContext& context) {
    if (!is_s3_url(url_)) {
      RS_RETURN_IF_ERROR(find_posix_files());
    } else {
      RS_RETURN_IF_ERROR(is_outer_ ? find_outer_objects(context.stop_token)
                                   : find_objects(context));
    }
    name_hashes_ = {};
    return {};
  }

  void add_results(const proto::InputOptions& options, ChecksumSearchCache* cache,
                   ChecksumSearchResult& result, RefusalList& omissions) const {
    const auto is_used = [&](const std::string& url) {
      return is_checksum_file(options, url) && !is_excluded(options, url, /*is_file=*/true);
    };
    std::vector<FoundChecksumFile>* const cached_files =
        cache != nullptr && is_cacheable_ ? &cache->files_by_url[url_] : nullptr;
    for (const FoundChecksumFile& found : files_) {
      const std::string name = storage::get_base_name(found.file.url);
      if (is_needed(name, found.is_sidecar) && is_used(found.file.url)) {
        (is_outer_ ? result.outer_files : result.files).push_back(found.file);
      }
      if (cached_files != nullptr && !follows_subject(name, found.is_sidecar)) {
        cached_files->push_back(found);
      }
    }
    for (const Entry& entry : unreadable_entries_) {
      if (is_used(entry.file.url)) omissions.add_error(entry.error);
    }
    std::ranges::copy(hadoop_urls_, std::back_inserter(result.hadoop_urls));
    // A permission that is limited to the input is usual, and makes it the whole delivery.
    if (!denial_.ok() && !is_outer_) result.denials.emplace(url_, denial_);
  }

 private:
  void add_prefix(const std::string& prefix) {
    if (!std::exchange(has_name_prefix_, true)) name_prefix_ = prefix;
    name_prefix_.erase(std::ranges::mismatch(name_prefix_, prefix).in1, name_prefix_.end());
  }

  bool has_subject(std::string_view name) const {
    return name_hashes_.contains(absl::HashOf(get_checksum_subject(name)));
  }

  // Without this, each listing would read the sidecars of all other files.
  bool is_needed(std::string_view name, bool is_sidecar) const {
    const std::string_view subject = get_checksum_subject(name);
    if (is_outer_) {
      return subject.empty() || child_names_.contains(subject) ||
             subject == storage::get_base_name(url_);
    }
    return !is_sidecar || name.starts_with(name_prefix_) || subject.starts_with(name_prefix_);
  }

  static bool follows_subject(std::string_view name, bool is_sidecar) {
    return is_sidecar && name.starts_with(get_checksum_subject(name));
  }

  Status find_posix_files() {
    std::vector<std::string> names;
    const auto visit_name = [&](const std::string& name) {
      if (!is_outer_ && !name.starts_with(name_prefix_))
        name_hashes_.insert(absl::HashOf(std::string_view(name)));
      if (is_checksum_file_name(name)) names.push_back(name);
      add_if_hadoop_name(name);
      return false;
    };
    RS_RETURN_IF_ERROR(record_denial(storage::read_directory_entries(url_, visit_name).status()));
    for (const std::string& name : names) {
      if (!is_needed(name, has_subject(name))) continue;
      Entry entry = storage::inspect_path(storage::join_url(url_, name));
      RS_RETURN_IF_ERROR(keep_outage(entry.error));
      if (entry.type == Entry::Type::kFile) {
        files_.push_back({std::move(entry.file)});
      } else if (!entry.error.ok() && !absl::IsNotFound(entry.error)) {
        unreadable_entries_.push_back(std::move(entry));
      }
    }
    return {};
  }

  void add_if_hadoop_name(std::string_view name) {
    if (!is_outer_ && is_hadoop_checksum_name(name) && name.substr(1).starts_with(name_prefix_)) {
      hadoop_urls_.push_back(storage::join_url(url_, name));
    }
  }

  // Returns any other error.
  Status record_denial(const Status& status) {
    if (!absl::IsPermissionDenied(status)) return status;
    denial_.Update(status);
    return {};
  }

  // A directory above the input may have any number of other keys.
  Status find_outer_objects(const std::stop_token& stop_token) {
    RS_RETURN_IF_ERROR(list_keys("", stop_token, kMinCachedNameCount));
    if (name_hashes_.size() < kMinCachedNameCount) return {};
    for (const std::string& prefix : {name_prefix_, storage::get_base_name(url_) + '.'}) {
      RS_RETURN_IF_ERROR(list_keys(prefix, stop_token));
    }
    return list_directory_wide_keys(stop_token);
  }

  Status list_directory_wide_keys(const std::stop_token& stop_token) {
    for (const char* prefix : {"SHA", "MD5", "sha", "md5", "checksum"}) {
      RS_RETURN_IF_ERROR(list_keys(prefix, stop_token));
    }
    return {};
  }

  Status find_objects(const ListingContext& context) {
    if (context.search_cache != nullptr && context.search_cache->files_by_url.contains(url_)) {
      RS_RETURN_IF_ERROR(list_keys(name_prefix_, context.stop_token));
      std::ranges::copy(context.search_cache->files_by_url.at(url_), std::back_inserter(files_));
      return {};
    }
    RS_RETURN_IF_ERROR(list_keys("", context.stop_token));
    is_cacheable_ = denial_.ok() && name_hashes_.size() >= kMinCachedNameCount;
    if (denial_.ok() || name_prefix_.empty()) return {};
    RS_RETURN_IF_ERROR(list_keys(name_prefix_, context.stop_token));
    return list_directory_wide_keys(context.stop_token);
  }

  Status list_keys(const std::string& key_prefix, const std::stop_token& stop_token,
                   size_t max_name_count = SIZE_MAX) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const store, storage::get_storage(url_));
    const auto visit_key = [&](storage::FileInfo key) {
      std::string_view name = std::string_view(key.url).substr(url_.size() + 1);
      const bool is_directory = name.ends_with('/');
      name.remove_suffix(is_directory ? 1 : 0);
      name_hashes_.insert(absl::HashOf(name));
      if (!is_directory) add_if_hadoop_name(name);
      if (!is_directory && is_checksum_file_name(name)) {
        // Dropping them at once keeps the sidecars of a year out of memory.
        const bool is_sidecar = has_subject(name);
        if (is_needed(name, is_sidecar) || !follows_subject(name, is_sidecar)) {
          files_.push_back({std::move(key)});
        }
      }
      return !stop_token.stop_requested() && name_hashes_.size() < max_name_count;
    };
    const Status status =
        store->list_keys({.url_prefix = url_ + '/' + key_prefix, .is_recursive = false}, visit_key);
    if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
    RS_RETURN_IF_ERROR(record_denial(status));
    for (FoundChecksumFile& found : files_) {
      found.is_sidecar = has_subject(storage::get_base_name(found.file.url));
    }
    return {};
  }

  std::string url_;
  bool is_outer_ = true;  // The input only lies below it.
  std::set<std::string, std::less<>> child_names_;
  bool has_name_prefix_ = false;
  std::string name_prefix_;                  // Of all names that the input selects.
  absl::flat_hash_set<size_t> name_hashes_;  // On POSIX, only of the names without that prefix.
  std::vector<FoundChecksumFile> files_;
  Entries unreadable_entries_;
  std::vector<std::string> hadoop_urls_;
  Status denial_;
  bool is_cacheable_ = false;
};

std::vector<DirectorySearch> plan_searches(const proto::JobRequest& request,
                                           const LinkTargets& links,
                                           const InputSelection& selection) {
  std::map<std::string, DirectorySearch> searches;
  const auto get_search = [&](const std::string& url) -> DirectorySearch& {
    return searches.try_emplace(url, url).first->second;
  };
  // A named file is covered by the search beside it.
  absl::flat_hash_set<std::string> outer_urls;
  for (const auto& [url, name_prefix] : selection.searched_directories) {
    get_search(url).add_selected_prefix(name_prefix);
    outer_urls.insert(url);
  }
  for (const auto& [url, target_url] : links) {
    outer_urls.insert(url);
    if (storage::inspect_path(target_url).type != Entry::Type::kFile) continue;
    const std::string name = storage::get_base_name(url);
    get_search(storage::get_parent_url(url)).add_selected_prefix(name.substr(0, name.find('.')));
  }
  const absl::flat_hash_set<std::string_view> directory_urls(selection.directory_urls.begin(),
                                                             selection.directory_urls.end());
  for (const std::string& url : request.input_urls()) {
    if (directory_urls.contains(url)) outer_urls.insert(url);
  }
  // An earlier output has its own checksums.
  const bool has_only_outputs =
      !selection.outputs.empty() && std::ranges::none_of(selection.files, [](const auto& file) {
        return file.sorted_output_url().empty();
      });
  if (has_only_outputs) outer_urls.clear();
  for (std::string url : outer_urls) {
    for (std::string parent_url; (parent_url = storage::get_parent_url(url)) != url;) {
      get_search(parent_url).add_child(storage::get_base_name(url));
      url = parent_url;
    }
  }
  std::vector<DirectorySearch> planned_searches;
  planned_searches.reserve(searches.size());
  for (auto& [url, search] : searches) planned_searches.push_back(std::move(search));
  return planned_searches;
}

}  // namespace

Result<ChecksumSearchResult> search_checksum_files(const proto::JobRequest& request,
                                                   const LinkTargets& links,
                                                   InputSelection& selection,
                                                   const ListingContext& context) {
  std::vector<DirectorySearch> searches = plan_searches(request, links, selection);
  RS_RETURN_IF_ERROR(
      run_in_parallel(searches.size(), kStorageConcurrency, [&](size_t index, size_t) {
        if (context.stop_token.stop_requested()) return absl::CancelledError("the client has left");
        return searches[index].find_files(context);
      }));
  ChecksumSearchResult result;
  for (const DirectorySearch& search : searches) {
    search.add_results(request.input_options(), context.search_cache, result, selection.omissions);
  }
  return result;
}

}  // namespace rangesort::input
