#include "input/checksum_files.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/parallel.h"
#include "base/shell_quoting.h"
#include "base/sizes.h"
#include "input/checksum_format.h"
#include "input/checksum_search.h"
#include "input/file_names.h"
#include "input/hadoop_checksums.h"
#include "input/input_errors.h"
#include "output/sources.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

using Hashes = std::set<std::string>;

// Holds 1.4 million lines of SHA-256 with names of 120 bytes.
constexpr uint64_t kMaxChecksumFileBytes = 256 * kMiB;
// The work for an entry grows with the product of these two.
constexpr size_t kMaxPathBytes = 4096;
constexpr ptrdiff_t kMaxPathDepth = 128;

size_t count_common_bytes(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

// Returns those in the input, beside it and above it, by URL.
std::vector<storage::FileInfo> merge_checksum_files(const InputSelection& selection,
                                                    const ChecksumSearchResult& search) {
  std::vector<storage::FileInfo> files = selection.checksum_files;
  files.insert(files.end(), search.files.begin(), search.files.end());
  files.insert(files.end(), search.outer_files.begin(), search.outer_files.end());
  std::ranges::sort(files, {}, &storage::FileInfo::url);
  const auto has_same_url = [](const auto& left, const auto& right) {
    return left.url == right.url;
  };
  files.erase(std::unique(files.begin(), files.end(), has_same_url), files.end());
  return files;
}

Result<LinkTargets> read_link_targets(const proto::JobRequest& request) {
  LinkTargets links;
  for (const std::string& url : request.link_urls()) {
    RS_ASSIGN_OR_RETURN(std::string target_url, storage::normalize_url(url));
    if (target_url != url) links.emplace(url, std::move(target_url));
  }
  return links;
}

Status make_invalid_file_error(const storage::FileInfo& file, std::string_view cause) {
  return make_malformed_error(
      storage::make_input_file(file),
      fmt::format("the checksum file is invalid: {}; correct it, or skip it with --exclude",
                  cause));
}

// The valid lines of an invalid file count too, since --max-bad-files may omit that file.
ChecksumList read_checksum_file(const storage::FileInfo& file) {
  if (file.size_bytes > kMaxChecksumFileBytes) {
    return {.error = make_invalid_file_error(
                file, fmt::format("size_bytes={} exceeds the limit of {} MiB", file.size_bytes,
                                  kMaxChecksumFileBytes / kMiB))};
  }
  const Result<storage::Storage*> storage = storage::get_storage(file.url);
  const Result<std::string> content =
      storage.ok() ? (*storage)->read_file(file.url, kMaxChecksumFileBytes) : storage.status();
  if (absl::IsPermissionDenied(content.status())) {
    return {.error = make_path_error(StatusCode::kPermissionDenied, file.url,
                                     "{}; this checksum file may list the input, so permit reading "
                                     "it, or skip it with --exclude {}",
                                     get_message(content.status()),
                                     quote_argument(escape_glob(file.url)))};
  }
  if (!content.ok()) return {.error = content.status()};
  ChecksumList list = parse_checksum_file(*content);
  const bool has_subject = list.error.ok() && list.entries.size() == 1 &&
                           !get_checksum_subject(storage::get_base_name(file.url)).empty();
  const auto lacks_path = [](const ChecksumEntry& entry) { return entry.path.empty(); };
  if (!has_subject && std::erase_if(list.entries, lacks_path) > 0) {
    list.error.Update(absl::InvalidArgumentError("a hash has no file name, or an abbreviated one"));
  }
  const auto is_too_long = [](const ChecksumEntry& entry) {
    return entry.path.size() > kMaxPathBytes || std::ranges::count(entry.path, '/') > kMaxPathDepth;
  };
  if (std::erase_if(list.entries, is_too_long) > 0) {
    list.error.Update(make_error(StatusCode::kInvalidArgument,
                                 "a path exceeds max_bytes={} or max_depth={}", kMaxPathBytes,
                                 kMaxPathDepth));
  }
  if (!list.error.ok()) list.error = make_invalid_file_error(file, get_message(list.error));
  return list;
}

bool is_absolute_path(std::string_view path) {
  return path.starts_with('/') || path.find(":/") == 1;
}

// `path` is relative to `directory_url`, even if it starts with a slash.
std::string resolve_path(std::string directory_url, const std::string& path) {
  for (const auto name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    if (name == "..") {
      directory_url = storage::get_parent_url(directory_url);
    } else if (name != ".") {
      directory_url.append(directory_url.ends_with('/') ? "" : "/")
          .append(name.data(), name.size());
    }
  }
  return directory_url;
}

// Ends with a slash for a checksum file of the whole directory.
std::string get_subject_url(const std::string& checksum_url) {
  const size_t name_offset = checksum_url.rfind('/') + 1;
  return checksum_url.substr(0, name_offset)
      .append(get_checksum_subject(std::string_view(checksum_url).substr(name_offset)));
}

// Empty, or ends with a slash. Requires: `entries` is not empty.
std::string get_common_directory(std::span<const ChecksumEntry> entries) {
  std::string common = entries.front().path;
  for (const ChecksumEntry& entry : entries) common.resize(count_common_bytes(common, entry.path));
  common.resize(common.rfind('/') + 1);
  return common;
}

class ChecksumMatcher {
 public:
  ChecksumMatcher(const proto::JobRequest& request, const LinkTargets& links,
                  InputSelection& selection, std::stop_token stop_token)
      : selection_(selection),
        links_(links),
        input_matcher_(request, selection.literal_urls),
        stop_token_(std::move(stop_token)) {
    for (size_t index = 0; index < selection.files.size(); ++index) {
      indexes_.emplace(selection.files[index].url(), index);
    }
    for (const proto::SkippedFile& file : selection.skipped_files) skipped_urls_.insert(file.url());
  }

  // Returns whether an entry names an input file, or else an outage, or why `file` is invalid.
  Result<bool> add_entries(const storage::FileInfo& file, std::vector<ChecksumEntry> entries) {
    const std::string directory_url = storage::get_parent_url(file.url);
    const auto first_relative =
        std::stable_partition(entries.begin(), entries.end(),
                              [](const auto& entry) { return is_absolute_path(entry.path); });
    remove_producer_directory(directory_url, {entries.begin(), first_relative});
    remove_producer_directory(directory_url, {first_relative, entries.end()});
    bool is_applied = false;
    std::string url;
    for (const ChecksumEntry& entry : entries) {
      if (stop_token_.stop_requested()) return absl::CancelledError("the client has left");
      url = resolve_entry(directory_url, entry.path);
      if (entries.size() == 1 && !is_listed(url)) url = find_subject(file.url, entry, url);
      is_applied |= try_add_hash(file, url, entry.hash);
    }
    if (!is_applied) RS_RETURN_IF_ERROR(check_unapplied_file(file, url));
    return is_applied;
  }

  // As add_entries, for a file above the input. It may well be meant for other files, so only the
  // paths count that lead to the input from its own directory, or from the one that it is named
  // for.
  Result<bool> add_outer_entries(const storage::FileInfo& file,
                                 std::vector<ChecksumEntry> entries) {
    const std::string directory_url = storage::get_parent_url(file.url);
    const std::string prefix = storage::join_url(directory_url, "");
    bool has_local_paths = false;
    for (ChecksumEntry& entry : entries) {
      if (!entry.path.starts_with(prefix)) continue;
      entry.path.erase(0, prefix.size());
      has_local_paths = true;
    }
    std::erase_if(entries, [](const ChecksumEntry& entry) { return entry.path.empty(); });
    const auto first_relative =
        std::stable_partition(entries.begin(), entries.end(),
                              [](const auto& entry) { return is_absolute_path(entry.path); });
    bool is_applied = false;
    for (const std::span<ChecksumEntry> group :
         {std::span(entries.begin(), first_relative), std::span(first_relative, entries.end())}) {
      if (group.empty()) continue;
      const bool is_absolute = is_absolute_path(group.front().path);
      std::optional<std::string> base_url;
      if (!has_local_paths && (is_absolute || !lists_input(directory_url, group, 0))) {
        RS_ASSIGN_OR_RETURN(base_url, rebase_on_named_directory(file.url, group));
      }
      if (!base_url && is_absolute) continue;
      for (const ChecksumEntry& entry : group) {
        if (stop_token_.stop_requested()) return absl::CancelledError("the client has left");
        is_applied |= try_add_hash(
            file, resolve_entry(base_url.value_or(directory_url), entry.path), entry.hash);
      }
    }
    return is_applied;
  }

  // For a file that the listing lacks.
  void add_bad_file(proto::InputFile file, Status error) {
    selection_.bad_files[file.url()] = std::move(error);
    added_files_.push_back(std::move(file));
  }

  // Call it last.
  Status update_selection() {
    RS_RETURN_IF_ERROR(open_unlisted_files());
    insert_added_files();
    for (proto::InputFile& file : selection_.files) {
      const auto expectation = expectations_.find(file.url());
      if (expectation == expectations_.end()) continue;
      for (const std::string& hash : expectation->second.hashes) file.add_expected_hashes(hash);
    }
    return {};
  }

 private:
  struct Expectation {
    Hashes hashes;
    std::string checksum_url;
  };

  bool is_listed(const std::string& url) const {
    return indexes_.contains(url) || skipped_urls_.contains(url);
  }

  bool try_add_hash(const storage::FileInfo& file, const std::string& url,
                    const std::string& hash) {
    if (!indexes_.contains(url) && !is_expected(storage::get_parent_url(file.url), url)) {
      return false;
    }
    auto& [hashes, first_checksum_url] = expectations_[url];
    hashes.insert(hash);
    if (first_checksum_url.empty()) first_checksum_url = file.url;
    return true;
  }

  // Returns the URL that the listing has or would have for `path`.
  std::string resolve_entry(const std::string& directory_url, const std::string& path) const {
    std::string url = resolve_path(directory_url, path);
    // A target has no links, so each step leaves less of `path`.
    for (size_t end = 0; !links_.empty() && end < url.size() && !is_listed(url);) {
      end = std::min(url.find('/', end + 1), url.size());
      const auto link = links_.find(std::string_view(url).substr(0, end));
      if (link == links_.end() || input_matcher_.is_selected(url)) continue;
      url = resolve_path(link->second, url.substr(end));
      end = link->second.size();
    }
    return url;
  }

  bool lists_input(const std::string& directory_url, std::span<const ChecksumEntry> entries,
                   size_t skipped_bytes) const {
    return std::ranges::any_of(entries, [&](const ChecksumEntry& entry) {
      return stop_token_.stop_requested() ||
             indexes_.contains(resolve_entry(directory_url, entry.path.substr(skipped_bytes)));
    });
  }

  // A checksum file that is named for input files, but lists none, must be meant for other files
  // that exist. Otherwise it is cut off, or its paths are misread. `last_url` is empty without
  // entries.
  Status check_unapplied_file(const storage::FileInfo& file, const std::string& last_url) const {
    const std::string prefix = get_subject_url(file.url);
    const auto first = indexes_.lower_bound(prefix);
    if (first == indexes_.end() || !first->first.starts_with(prefix)) return {};
    if (last_url.empty()) return make_invalid_file_error(file, "it has no hash");
    // An excluded file may be absent.
    if (is_excluded(input_matcher_.get_options(), last_url, /*is_file=*/true)) return {};
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(last_url));
    const Status status = storage->get_file_info(last_url).status();
    if (!absl::IsNotFound(status)) return keep_outage(status);
    return make_invalid_file_error(
        file, fmt::format("it lists no input file, and its entry {} does not exist", last_url));
  }

  // A producer may write its own paths, as with `sha256sum /export/a.dat`. Removes the fewest
  // common leading components with which any entry is in the listing, or else all of absolute
  // paths.
  void remove_producer_directory(const std::string& directory_url,
                                 std::span<ChecksumEntry> entries) const {
    if (entries.empty()) return;
    const std::string common = get_common_directory(entries);
    size_t removed_bytes = is_absolute_path(common) ? common.size() : 0;
    for (size_t size = 0; size <= common.size(); ++size) {
      if (size > 0 && common[size - 1] != '/') continue;
      if (lists_input(directory_url, entries, size)) {
        removed_bytes = size;
        break;
      }
    }
    for (ChecksumEntry& entry : entries) entry.path.erase(0, removed_bytes);
  }

  // Makes `entries` relative to the directory that their checksum file is named for, and returns
  // its URL, or nothing if they do not describe it. A producer's directories end with that name.
  // If they lack it, they are removed only where a checksum file inside would be no outer one.
  Result<std::optional<std::string>> rebase_on_named_directory(
      const std::string& checksum_url, std::span<ChecksumEntry> entries) const {
    std::string named_url = get_subject_url(checksum_url);
    if (named_url.ends_with('/')) return std::nullopt;
    const std::string name = storage::get_base_name(named_url);
    const std::string directory_url = storage::get_parent_url(checksum_url);
    const std::string target_url = resolve_entry(directory_url, name);
    const auto first = indexes_.lower_bound(target_url + '/');
    const bool has_input =
        first != indexes_.end() && storage::is_below_url(first->first, target_url);
    if (!has_input && name == storage::get_base_name(directory_url)) named_url = directory_url;

    const std::string common = get_common_directory(entries);
    const bool has_name = ('/' + common).find('/' + name + '/') != std::string::npos;
    const bool is_input = std::ranges::count(selection_.searched_directories, target_url,
                                             &SearchedDirectory::url) > 0 ||
                          std::ranges::count(selection_.directory_urls, target_url) > 0;
    std::optional<size_t> removed_bytes;
    for (size_t size = 0; size <= common.size(); ++size) {
      if (size > 0 && common[size - 1] != '/') continue;
      const bool follows_name = ('/' + common.substr(0, size)).ends_with('/' + name + '/');
      if (size > 0 && !follows_name && (has_name || !is_input)) continue;
      const bool is_match = lists_input(named_url, entries, size);
      if (is_match || follows_name) removed_bytes = size;
      if (is_match) break;
    }
    if (!removed_bytes) return std::nullopt;
    if (*removed_bytes > 0 && !is_absolute_path(common)) {
      // A relative path that exists as written names that file.
      const std::string url = resolve_entry(directory_url, entries.front().path);
      RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
      const Status status = storage->get_file_info(url).status();
      RS_RETURN_IF_ERROR(keep_outage(status));
      if (status.ok()) return std::nullopt;
    }
    for (ChecksumEntry& entry : entries) entry.path.erase(0, *removed_bytes);
    return named_url;
  }

  // The only hash of NAME.sha256 is that of NAME, which may have been renamed since. A bare hash
  // may also be that of the only NAME.EXTENSION.
  std::string find_subject(const std::string& checksum_url, const ChecksumEntry& entry,
                           const std::string& named_url) const {
    std::string url = get_subject_url(checksum_url);
    const std::string name = url.substr(url.rfind('/') + 1);
    std::string resolved_url = resolve_entry(storage::get_parent_url(checksum_url), name);
    if (is_listed(resolved_url) || storage::get_base_name(named_url) == name) return resolved_url;
    if (!entry.path.empty()) return named_url;
    const auto first = indexes_.lower_bound(url + '.');
    const auto end = indexes_.lower_bound(url + '/');
    return first != end && std::next(first) == end ? std::string(first->first) : url;
  }

  // Whether a file at `url`, which the listing lacks, would be read as records.
  bool is_expected(const std::string& directory_url, const std::string& url) const {
    if (!input_matcher_.is_selected(url) || is_checksum_file_name(storage::get_base_name(url))) {
      return false;
    }
    for (std::string path = url; storage::is_below_url(path, directory_url);
         path = storage::get_parent_url(path)) {
      if (skipped_urls_.contains(path) || is_bookkeeping(path, /*is_file=*/path == url)) {
        return false;
      }
    }
    return true;
  }

  // A cache of a mount, or an object with the name of a prefix, can hide a file from a listing.
  Status open_unlisted_files() {
    std::vector<const std::string*> urls;
    ListingBudget budget(stop_token_);
    for (const auto& [url, expectation] : expectations_) {
      if (indexes_.contains(url)) continue;
      RS_RETURN_IF_ERROR(budget.add_entry(url));
      urls.push_back(&url);
    }
    std::vector<Result<storage::FileInfo>> results(urls.size());
    RS_RETURN_IF_ERROR(
        run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
          RS_RETURN_IF_ERROR(budget.add_bytes(*urls[index], 0));
          RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(*urls[index]));
          results[index] = storage->get_file_info(*urls[index]);
          return keep_outage(results[index].status());
        }));
    for (size_t index = 0; index < urls.size(); ++index) {
      const std::string& url = *urls[index];
      if (results[index].ok()) {
        const auto identity =
            is_s3_url(url) ? storage::FileIdentity() : storage::inspect_path(url).identity;
        added_files_.push_back(make_listed_file(input_matcher_.get_options(),
                                                {Entry::Type::kFile, *results[index], identity}));
        continue;
      }
      proto::InputFile file = storage::make_input_file({url});
      file.set_is_absent(true);
      const Status& error = results[index].status();
      add_bad_file(std::move(file),
                   !absl::IsNotFound(error)
                       ? error
                       : make_path_error(StatusCode::kDataLoss, url,
                                         "input={}: is missing, although checksum_file={} lists "
                                         "it; wait for it, or skip it with --exclude",
                                         url, expectations_.at(url).checksum_url));
    }
    return {};
  }

  // Returns the index before which `url` belongs: beside the nearer of its neighbours in bytewise
  // order, which is from the same input URL if any file is.
  size_t find_insertion_index(const std::string& url) const {
    const auto next = indexes_.lower_bound(url);
    if (next == indexes_.begin()) return indexes_.empty() ? 0 : next->second;
    const auto previous = std::prev(next);
    const bool is_next_nearer =
        next != indexes_.end() &&
        count_common_bytes(next->first, url) > count_common_bytes(previous->first, url);
    return is_next_nearer ? next->second : previous->second + 1;
  }

  void insert_added_files() {
    if (added_files_.empty()) return;
    std::ranges::sort(added_files_, {}, &proto::InputFile::url);
    std::multimap<size_t, proto::InputFile> insertions;
    for (proto::InputFile& file : added_files_) {
      const size_t index = find_insertion_index(file.url());
      insertions.emplace(index, std::move(file));
    }
    indexes_.clear();
    std::vector<proto::InputFile> listed_files = std::exchange(selection_.files, {});
    auto insertion = insertions.begin();
    for (size_t index = 0; index <= listed_files.size(); ++index) {
      for (; insertion != insertions.end() && insertion->first == index; ++insertion) {
        selection_.files.push_back(std::move(insertion->second));
      }
      if (index < listed_files.size()) selection_.files.push_back(std::move(listed_files[index]));
    }
  }

  InputSelection& selection_;
  const LinkTargets& links_;
  const InputMatcher input_matcher_;
  const std::stop_token stop_token_;
  std::map<std::string_view, size_t> indexes_;  // In selection_.files, by URL.
  absl::flat_hash_set<std::string_view> skipped_urls_;
  std::map<std::string, Expectation> expectations_;  // By URL.
  std::vector<proto::InputFile> added_files_;
};

// Removes the files that are read together from `files`. Their lists are in memory at once.
std::span<const storage::FileInfo> take_batch(std::span<const storage::FileInfo>& files) {
  constexpr uint64_t kBatchBytes = 32 * kMiB;
  size_t count = 0;
  for (uint64_t size_bytes = 0; count < files.size() && size_bytes < kBatchBytes; ++count) {
    size_bytes += files[count].size_bytes;
  }
  return std::exchange(files, files.subspan(count)).first(count);
}

Status apply_lists(const proto::JobRequest& request, const LinkTargets& links,
                   const ChecksumSearchResult& search, InputSelection& selection,
                   const std::stop_token& stop_token) {
  const std::vector<storage::FileInfo> files = merge_checksum_files(selection, search);
  if (files.empty()) return {};
  absl::flat_hash_set<std::string_view> selected_urls;
  for (const storage::FileInfo& file : selection.checksum_files) selected_urls.insert(file.url);
  absl::flat_hash_set<std::string_view> outer_urls;
  for (const storage::FileInfo& file : search.outer_files) {
    if (!selected_urls.contains(file.url)) outer_urls.insert(file.url);
  }
  ChecksumMatcher matcher(request, links, selection, stop_token);
  std::vector<const std::string*> reported_urls;
  for (std::span unread_files = files; !unread_files.empty();) {
    const std::span batch = take_batch(unread_files);
    std::vector<ChecksumList> lists(batch.size());
    RS_RETURN_IF_ERROR(
        run_in_parallel(batch.size(), kStorageConcurrency, [&](size_t index, size_t) {
          if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
          lists[index] = read_checksum_file(batch[index]);
          return keep_outage(lists[index].error);
        }));
    for (size_t index = 0; index < batch.size(); ++index) {
      const storage::FileInfo& file = batch[index];
      auto& [entries, error] = lists[index];
      const bool is_outer = outer_urls.contains(file.url);
      const bool is_read = file.size_bytes <= kMaxChecksumFileBytes && is_malformed_input(error);
      const Result<bool> is_applied = is_outer ? matcher.add_outer_entries(file, std::move(entries))
                                               : matcher.add_entries(file, std::move(entries));
      if (absl::IsCancelled(is_applied.status())) return is_applied.status();
      if (is_outer && is_read && !*is_applied) continue;
      error.Update(is_applied.status());
      RS_RETURN_IF_ERROR(keep_outage(error));
      if (!error.ok()) {
        matcher.add_bad_file(storage::make_input_file(file), error);
      } else if (*is_applied || selected_urls.contains(file.url)) {
        reported_urls.push_back(&file.url);
      }
    }
  }
  RS_RETURN_IF_ERROR(matcher.update_selection());
  for (const std::string* url : reported_urls) {
    selection.add_skipped_file(*url, proto::SkippedFile::CHECKSUMS);
  }
  return {};
}

// Any checksum file may be in a directory that cannot be listed.
void refuse_unsearched_files(const proto::InputOptions& options, const LinkTargets& links,
                             std::map<std::string, Status> denials, InputSelection& selection) {
  std::erase_if(denials, [&](const auto& denial) { return is_included(options, denial.first); });
  std::multimap<std::string_view, std::string_view> links_by_target;
  for (const auto& [url, target_url] : links) links_by_target.emplace(target_url, url);
  const auto refuse_denied_ancestors = [&](std::string_view url, const proto::InputFile& file) {
    for (size_t end = url.find('/'); end < url.size(); end = url.find('/', end + 1)) {
      const auto denial = denials.extract(std::string(url.substr(0, std::max<size_t>(end, 1))));
      if (!denial) continue;
      selection.refusals.add_refusal(
          file.url(),
          "directory={} cannot be searched for checksum files: {}; permit its listing, or add the "
          "checksum file to --input, or if there is none, pass --include {}",
          denial.key(), get_message(denial.mapped()), quote_argument(escape_glob(denial.key())));
    }
  };
  for (const proto::InputFile& file : selection.files) {
    if (denials.empty()) return;
    if (!file.expected_hashes().empty() || output::get_range_output_url(file.url())) continue;
    refuse_denied_ancestors(file.url(), file);
    for (auto [link, end] = links_by_target.equal_range(file.url()); link != end; ++link) {
      refuse_denied_ancestors(link->second, file);
    }
  }
}

}  // namespace

Status apply_checksum_files(const proto::JobRequest& request, InputSelection& selection,
                            const ListingContext& context) {
  RS_ASSIGN_OR_RETURN(const LinkTargets links, read_link_targets(request));
  RS_ASSIGN_OR_RETURN(ChecksumSearchResult search,
                      search_checksum_files(request, links, selection, context));
  RS_RETURN_IF_ERROR(apply_lists(request, links, search, selection, context.stop_token));
  RS_RETURN_IF_ERROR(apply_hadoop_checksums(request.input_options(), std::move(search.hadoop_urls),
                                            selection, context.stop_token));
  refuse_unsearched_files(request.input_options(), links, std::move(search.denials), selection);
  return {};
}

}  // namespace rangesort::input
