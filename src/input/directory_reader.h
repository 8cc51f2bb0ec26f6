// Presents POSIX directories and S3 prefixes as one kind of tree, so that the rules of input
// selection exist once.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "storage/listing_cache.h"
#include "storage/posix_listing.h"

namespace rangesort::input {

using Entry = storage::DirectoryEntry;
using Entries = std::vector<Entry>;

// Stops a listing before it exceeds output::kMaxInputListBytes. Thread-safe.
class ListingBudget {
 public:
  explicit ListingBudget(std::stop_token stop_token = {},
                         const storage::ListingCacheGuard* cache_guard = nullptr,
                         std::span<const std::string> page_ends = {})
      : stop_token_(std::move(stop_token)), cache_guard_(cache_guard), page_ends_(page_ends) {}

  // From storage::choose_page_ends, if an earlier listing has shown the files.
  std::span<const std::string> get_page_ends() const { return page_ends_; }

  // Null if the listing may be as old as the caches of its mounts.
  const storage::ListingCacheGuard* get_cache_guard() const { return cache_guard_; }

  // Returns kInvalidArgument, naming `url`, once the limit is exceeded, and kCancelled after a stop
  // request.
  Status add_bytes(std::string_view url, uint64_t size_bytes);
  Status add_entry(std::string_view url);

 private:
  const std::stop_token stop_token_;
  const storage::ListingCacheGuard* const cache_guard_;
  const std::span<const std::string> page_ends_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

struct EntryQuery {
  std::string name_prefix;  // Of every selected name. S3 lists no other keys.
  std::function<bool(const std::string& name)> is_selected = [](const std::string&) {
    return true;
  };
  // The caller needs only the subdirectories, and probably a small part of each.
  bool is_shallow = false;
  bool needs_only_names = false;  // With is_shallow: the caller reads none of the subdirectories.
  bool is_optional = false;       // With is_shallow: see storage::KeyQuery.
};

// Not thread-safe. All results are in the bytewise order of the files' URLs.
class DirectoryReader {
 public:
  static Result<std::unique_ptr<DirectoryReader>> create(const std::string& url,
                                                         ListingBudget& budget);
  virtual ~DirectoryReader() = default;

  // Returns what `url` names: nothing or one entry, or on S3 both an object and a prefix.
  virtual Result<Entries> find_entries(const std::string& url) = 0;

  // As find_entries, for a URL that leads to further names. S3 assumes that it is a prefix.
  virtual Result<Entries> find_directory(const std::string& url) = 0;

  virtual Result<Entries> read_entries(const std::string& directory_url,
                                       const EntryQuery& query) = 0;
};

}  // namespace rangesort::input
