#include "input/checksum_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "base/parallel.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// S3 cannot list by suffix, and a page has 1,000 keys, so a flat bucket would cost thousands of
// requests in succession. See journal/bug-350-checksum-file-beside-a-glob.md.
constexpr size_t kMaxUnselectedKeyCount = 20'000;

class DirectorySearch {
 public:
  DirectorySearch(std::string url, std::string name_prefix)
      : url_(std::move(url)), name_prefix_(std::move(name_prefix)) {}

  Status find_files(const std::stop_token& stop_token) {
    RS_RETURN_IF_ERROR(is_s3_url(url_) ? find_objects(stop_token) : find_posix_files());
    other_name_hashes_ = {};
    return {};
  }

  std::vector<storage::FileInfo>& get_files() { return files_; }

  // Empty if the whole directory was searched, or if the input's permissions prevent that.
  const std::string& get_notice() const { return notice_; }

 private:
  void add_name(std::string_view name) {
    if (!name.starts_with(name_prefix_)) other_name_hashes_.insert(absl::HashOf(name));
  }

  // Without this, each listing would read the sidecars of all other files.
  bool is_sidecar_of_other_name(std::string_view name) const {
    const std::string_view subject = get_checksum_subject(name);
    return !name.starts_with(name_prefix_) && other_name_hashes_.contains(absl::HashOf(subject));
  }

  Status find_posix_files() {
    std::vector<std::string> names;
    const auto visit_name = [&](const std::string& name) {
      add_name(name);
      if (is_checksum_file_name(name)) names.push_back(name);
      return false;
    };
    const Status status = storage::read_directory_entries(url_, visit_name).status();
    // A named file may be readable in a directory that is not.
    if (!absl::IsPermissionDenied(status)) RS_RETURN_IF_ERROR(status);
    for (const std::string& name : names) {
      if (is_sidecar_of_other_name(name)) continue;
      Entry entry = storage::inspect_path(storage::join_url(url_, name));
      RS_RETURN_IF_ERROR(keep_outage(entry.error));
      if (entry.type == Entry::Type::kFile) files_.push_back(std::move(entry.file));
    }
    return {};
  }

  Status find_objects(const std::stop_token& stop_token) {
    RS_ASSIGN_OR_RETURN(const bool is_complete, try_list_keys("", stop_token));
    if (!is_complete && !name_prefix_.empty()) {
      for (const char* prefix : {name_prefix_.c_str(), "SHA", "MD5", "sha2", "md5", "checksum"}) {
        other_name_hashes_.clear();
        RS_RETURN_IF_ERROR(try_list_keys(prefix, stop_token).status());
      }
    }
    return {};
  }

  // Returns false if the listing is forbidden, or exceeds kMaxUnselectedKeyCount.
  Result<bool> try_list_keys(const std::string& key_prefix, const std::stop_token& stop_token) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const store, storage::get_storage(url_));
    std::vector<storage::FileInfo> keys;
    const auto exceeds_limit = [&] { return other_name_hashes_.size() > kMaxUnselectedKeyCount; };
    const auto visit_key = [&](storage::FileInfo key) {
      std::string_view name = std::string_view(key.url).substr(url_.size() + 1);
      const bool is_directory = name.ends_with('/');
      name.remove_suffix(is_directory ? 1 : 0);
      add_name(name);
      if (!is_directory && is_checksum_file_name(name)) keys.push_back(std::move(key));
      return !exceeds_limit() && !stop_token.stop_requested();
    };
    const Status status =
        store->list_keys({.url_prefix = url_ + '/' + key_prefix, .is_recursive = false}, visit_key);
    if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
    if (absl::IsPermissionDenied(status)) return false;
    RS_RETURN_IF_ERROR(status);
    for (storage::FileInfo& key : keys) {
      if (!is_sidecar_of_other_name(storage::get_base_name(key.url)))
        files_.push_back(std::move(key));
    }
    if (!exceeds_limit()) return true;
    notice_ = fmt::format(
        "path={} has over {} names that are not in the input, so only checksum files like "
        "SHA256SUMS or {}* are sure to be found; name any other in --input",
        url_, kMaxUnselectedKeyCount, name_prefix_);
    return false;
  }

  std::string url_;
  std::string name_prefix_;                        // Of all names that the input selects.
  absl::flat_hash_set<size_t> other_name_hashes_;  // Of the names without that prefix.
  std::vector<storage::FileInfo> files_;
  std::string notice_;
};

}  // namespace

Result<std::vector<storage::FileInfo>> search_checksum_files(const proto::InputOptions& options,
                                                             InputSelection& selection,
                                                             const std::stop_token& stop_token) {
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
        if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
        return searches[index].find_files(stop_token);
      }));
  std::vector<storage::FileInfo> files;
  for (DirectorySearch& search : searches) {
    if (!search.get_notice().empty() && selection.notices.size() < RefusalList::kMaxShownCount) {
      selection.notices.push_back(search.get_notice());
    }
    for (storage::FileInfo& file : search.get_files()) {
      if (is_checksum_file(options, file.url) && !is_excluded(options, file.url, /*is_file=*/true))
        files.push_back(std::move(file));
    }
  }
  return files;
}

}  // namespace rangesort::input
