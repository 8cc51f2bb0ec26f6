#include "input/directory_reader.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <span>
#include <utility>

#include "base/parallel.h"
#include "input/file_names.h"
#include "output/input_list.h"
#include "output/sources.h"
#include "storage/parallel_listing.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

using Type = Entry::Type;

// Above this many subdirectories, one listing of all keys is faster than a request for each.
constexpr size_t kMaxShallowEntryCount = 64;

constexpr size_t kPageKeyCount = 1000;

// Whether half of the last page of `keys` are of one output that is a directory below `url_prefix`,
// so that its siblings probably need a request each anyway.
bool is_in_large_output(const std::string& url_prefix, std::span<const storage::FileInfo> keys) {
  const std::optional<std::string> url =
      output::get_range_output_url(keys[keys.size() - kPageKeyCount / 2].url);
  return url && url->size() >= url_prefix.size() && keys.back().url.starts_with(*url + '/');
}

// A directory sorts as if its name ended with a slash, which is the order of the files below it.
void sort_entries(Entries& entries) {
  for (Entry& entry : entries) {
    if (entry.type == Type::kDirectory) entry.file.url += '/';
  }
  const auto get_url = [](const Entry& entry) -> const auto& { return entry.file.url; };
  if (!std::ranges::is_sorted(entries, {}, get_url)) std::ranges::sort(entries, {}, get_url);
  for (Entry& entry : entries) {
    if (entry.type == Type::kDirectory) entry.file.url.pop_back();
  }
}

class PosixReader final : public DirectoryReader {
 public:
  explicit PosixReader(ListingBudget& budget) : budget_(budget) {}

  Result<Entries> find_entries(const std::string& url) override {
    RS_RETURN_IF_ERROR(budget_.add_entry(url));
    if (const storage::ListingCacheGuard* guard = budget_.get_cache_guard()) {
      guard->refresh_attributes(url);
    }
    Entry entry = storage::inspect_path(url);
    if (absl::IsNotFound(entry.error)) {
      // Unlike inspect_path, this bypasses the absence that an NFS client has cached.
      RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
      if (!storage->get_file_info(url).ok()) return Entries();
      entry = storage::inspect_path(url);
    }
    return Entries{std::move(entry)};
  }

  Result<Entries> find_directory(const std::string& url) override { return find_entries(url); }

  Result<Entries> read_entries(const std::string& directory_url, const EntryQuery& query) override {
    if (const storage::ListingCacheGuard* guard = budget_.get_cache_guard()) {
      RS_RETURN_IF_ERROR(guard->check_directory(directory_url));
    }
    Status status;
    const auto is_selected = [&](const std::string& name) {
      if (!status.ok() || !query.is_selected(name)) return false;
      status = budget_.add_bytes(directory_url,
                                 output::get_list_entry_bytes(directory_url) + 1 + name.size());
      return status.ok();
    };
    RS_ASSIGN_OR_RETURN(Entries entries,
                        storage::read_directory_entries(directory_url, is_selected));
    RS_RETURN_IF_ERROR(status);
    sort_entries(entries);
    return entries;
  }

 private:
  ListingBudget& budget_;
};

// Lists a prefix recursively, and answers all questions about the keys below it from that listing.
class S3Reader final : public DirectoryReader {
 public:
  S3Reader(storage::Storage& storage, ListingBudget& budget) : storage_(storage), budget_(budget) {}

  // The prefix comes first: a policy for `scans/*` denies every request for the key `scans`.
  Result<Entries> find_entries(const std::string& url) override {
    const bool is_listed = is_cached(url);
    Result<Keys> keys;
    std::optional<Result<storage::FileInfo>> listed_object;
    const auto list_prefix = [&] { return keep_outage((keys = get_keys(url + '/')).status()); };
    const auto list_object = [&] {
      listed_object = find_listed_object(url);
      return Status();
    };
    // Only a prefix needs the second listing, and most names with an extension are files.
    const bool may_be_prefix = !is_listed && get_extension(url).empty();
    RS_RETURN_IF_ERROR(may_be_prefix ? run_concurrently({list_prefix, list_object})
                                     : list_prefix());
    if (!keys.ok() && !absl::IsPermissionDenied(keys.status())) return keys.status();
    const bool is_directory = keys.ok() && !keys->empty();
    Result<storage::FileInfo> file = absl::NotFoundError(url);
    if (is_listed) {
      const Keys named_keys = *get_keys(url);
      if (!named_keys.empty() && named_keys.front().url == url) file = named_keys.front();
    } else if (is_directory) {
      file = listed_object ? *std::move(listed_object) : find_listed_object(url);
    } else {
      file = storage_.get_file_info(url);
    }
    if (!file.ok() && !absl::IsNotFound(file.status())) return file.status();
    // An empty object may only mark a prefix.
    const bool has_records = file.ok() && file->size_bytes > 0;
    if (!keys.ok() && !has_records) return keys.status();
    Entries entries;
    if (file.ok() && (has_records || !is_directory)) {
      RS_RETURN_IF_ERROR(budget_.add_entry(url));
      entries.push_back({Type::kFile, *std::move(file)});
    }
    if (is_directory) entries.push_back({Type::kDirectory, {.url = url}});
    return entries;
  }

  Result<Entries> find_directory(const std::string& url) override {
    return Entries{{Type::kDirectory, {.url = url}}};
  }

  Result<Entries> read_entries(const std::string& directory_url, const EntryQuery& query) override {
    const std::string prefix = directory_url + '/' + query.name_prefix;
    if (query.is_shallow && !is_cached(prefix)) {
      RS_ASSIGN_OR_RETURN(const auto keys, list_keys({.url_prefix = prefix,
                                                      .is_recursive = false,
                                                      .is_optional = query.is_optional}));
      Entries entries = group_keys(directory_url, keys, query);
      if (query.needs_only_names || entries.size() <= kMaxShallowEntryCount) return entries;
    }
    RS_ASSIGN_OR_RETURN(const Keys keys, get_keys(prefix));
    Entries entries = group_keys(directory_url, keys, query);
    // No later call needs the keys if all are files in `entries`.
    if (std::cmp_equal(std::ranges::count(entries, Type::kFile, &Entry::type),
                       cached_keys_.size())) {
      cached_prefix_.clear();
      cached_keys_ = std::vector<storage::FileInfo>();
    }
    return entries;
  }

 private:
  using Keys = std::span<const storage::FileInfo>;

  static Keys select_keys(Keys keys, std::string_view prefix) {
    keys = {std::ranges::lower_bound(keys, prefix, {}, &storage::FileInfo::url), keys.end()};
    return {keys.begin(), std::ranges::partition_point(keys, [&](const storage::FileInfo& key) {
              return key.url.starts_with(prefix);
            })};
  }

  static Entries group_keys(const std::string& directory_url, Keys keys, const EntryQuery& query) {
    const size_t name_offset = directory_url.size() + 1;
    Entries entries;
    while (!keys.empty()) {
      const std::string_view url = keys.front().url;
      const size_t slash = url.find('/', name_offset);
      const bool is_file = slash == std::string::npos;
      if (query.is_selected(std::string(url.substr(0, slash).substr(name_offset)))) {
        entries.push_back(is_file ? Entry{Type::kFile, keys.front()}
                                  : Entry{Type::kDirectory, {std::string(url.substr(0, slash))}});
      }
      keys = keys.subspan(is_file ? 1 : select_keys(keys, url.substr(0, slash + 1)).size());
    }
    return entries;
  }

  bool is_cached(std::string_view prefix) const {
    return !cached_prefix_.empty() && prefix.starts_with(cached_prefix_);
  }

  // The result is valid until the next call with a prefix that is not cached.
  Result<Keys> get_keys(const std::string& prefix) {
    if (!is_cached(prefix)) {
      RS_ASSIGN_OR_RETURN(auto keys,
                          storage::try_list_in_parallel(storage_, prefix, budget_.get_page_ends()));
      for (size_t index = 0; keys && index < keys->size(); ++index) {
        RS_RETURN_IF_ERROR(budget_.add_entry((*keys)[index].url));
      }
      RS_ASSIGN_OR_RETURN(cached_keys_, keys ? *std::move(keys) : list_keys({prefix}));
      cached_prefix_ = prefix;
    }
    return select_keys(cached_keys_, prefix);
  }

  Result<std::vector<storage::FileInfo>> list_keys(const storage::KeyQuery& query) const {
    std::vector<storage::FileInfo> keys;
    Status status;
    bool has_large_output = false;
    RS_RETURN_IF_ERROR(storage_.list_keys(query, [&](storage::FileInfo key) {
      status = budget_.add_entry(key.url);
      keys.push_back(std::move(key));
      has_large_output = query.is_recursive && keys.size() % kPageKeyCount == 0 &&
                         is_in_large_output(query.url_prefix, keys);
      return status.ok() && !has_large_output;
    }));
    RS_RETURN_IF_ERROR(status);
    if (has_large_output) {
      RS_ASSIGN_OR_RETURN(keys, list_directories_concurrently(query.url_prefix));
    }
    std::ranges::sort(keys, {}, &storage::FileInfo::url);
    return keys;
  }

  // The pages of one listing are serial, and a month of outputs has over a thousand.
  Result<std::vector<storage::FileInfo>> list_directories_concurrently(
      const std::string& url_prefix) const {
    RS_ASSIGN_OR_RETURN(std::vector<storage::FileInfo> keys,
                        list_keys({.url_prefix = url_prefix, .is_recursive = false}));
    const auto first_directory =
        std::partition(keys.begin(), keys.end(), [&](const storage::FileInfo& key) {
          return key.url == url_prefix || !key.url.ends_with('/');
        });
    const std::span directories(first_directory, keys.end());
    std::vector<std::vector<storage::FileInfo>> listings(directories.size());
    RS_RETURN_IF_ERROR(
        run_in_parallel(listings.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
          RS_ASSIGN_OR_RETURN(listings[index], list_keys({directories[index].url}));
          return {};
        }));
    keys.erase(first_directory, keys.end());
    for (std::vector<storage::FileInfo>& listing : listings) {
      std::ranges::move(std::exchange(listing, {}), std::back_inserter(keys));
    }
    return keys;
  }

  // Returns kNotFound also if a policy hides the key: the user then cannot mean that object.
  Result<storage::FileInfo> find_listed_object(const std::string& url) {
    Result<storage::FileInfo> file = absl::NotFoundError(url);
    if (storage::get_parent_url(url) == url) return file;
    const Status status = storage_.list_keys(
        {.url_prefix = url, .is_recursive = false, .page_size = 1}, [&](storage::FileInfo key) {
          if (key.url == url) file = std::move(key);
          return false;
        });
    if (!status.ok() && !absl::IsPermissionDenied(status)) return status;
    return file;
  }

  storage::Storage& storage_;
  ListingBudget& budget_;
  std::string cached_prefix_;
  std::vector<storage::FileInfo> cached_keys_;
};

}  // namespace

Status ListingBudget::add_bytes(std::string_view url, uint64_t size_bytes) {
  if (stop_token_.stop_requested()) return absl::CancelledError("the client has left");
  if ((used_bytes_ += size_bytes) <= output::kMaxInputListBytes) return absl::OkStatus();
  return make_path_error(
      StatusCode::kInvalidArgument, url,
      "input={}: the list of input files exceeds the limit of {} MiB, or about 1.4 million names; "
      "check for overlapping URLs, or concatenate small files",
      url, output::kMaxInputListBytes / kMiB);
}

Status ListingBudget::add_entry(std::string_view url) {
  return add_bytes(url, output::get_list_entry_bytes(url));
}

Result<std::unique_ptr<DirectoryReader>> DirectoryReader::create(const std::string& url,
                                                                 ListingBudget& budget) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  if (is_s3_url(url)) return std::make_unique<S3Reader>(*storage, budget);
  return std::make_unique<PosixReader>(budget);
}

}  // namespace rangesort::input
