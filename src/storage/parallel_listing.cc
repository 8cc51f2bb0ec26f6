#include "storage/parallel_listing.h"

#include <algorithm>

#include "base/parallel.h"

namespace rangesort::storage {
namespace {

constexpr size_t kMaxPageSize = 1000;
// Leaves a page room for unexpected keys. Smaller pages are slower, since each request makes a
// distributed MinIO read the whole directory on all its erasure sets.
constexpr size_t kExpectedKeysPerPage = 900;
// Bounds the memory and the time that are lost if most keys are unexpected.
constexpr size_t kMaxKeysPerInterval = 2 * kMaxPageSize;

// Lists the keys after query.start_after_url, up to and with `end_url` unless that is empty.
// Returns kAborted if the reply does not prove that these are all.
Status list_interval(Storage& storage, const KeyQuery& query, std::string_view end_url,
                     std::vector<FileInfo>& keys) {
  bool is_valid = true;
  RS_RETURN_IF_ERROR(storage.list_keys(query, [&](FileInfo key) {
    is_valid = key.url > (keys.empty() ? query.start_after_url : keys.back().url) &&
               (end_url.empty() || key.url <= end_url) && keys.size() < kMaxKeysPerInterval;
    keys.push_back(std::move(key));
    return is_valid && keys.back().url != end_url;
  }));
  const bool has_end = end_url.empty() || (!keys.empty() && keys.back().url == end_url);
  return is_valid && has_end ? Status() : absl::AbortedError("the listing has other keys");
}

}  // namespace

std::vector<std::string> choose_page_ends(size_t url_count,
                                          const std::function<std::string(size_t index)>& get_url) {
  std::vector<std::string> urls;
  if (url_count <= kMaxPageSize) return urls;
  for (size_t count = kExpectedKeysPerPage; count < url_count; count += kExpectedKeysPerPage) {
    urls.push_back(get_url(count - 1));
  }
  std::ranges::sort(urls);
  urls.erase(std::unique(urls.begin(), urls.end()), urls.end());
  return urls;
}

Result<std::optional<std::vector<FileInfo>>> try_list_in_parallel(
    Storage& storage, const std::string& url_prefix, std::span<const std::string> page_ends) {
  const auto first = std::ranges::lower_bound(page_ends, url_prefix);
  const std::span ends(first, std::partition_point(first, page_ends.end(), [&](const auto& url) {
                         return url.starts_with(url_prefix);
                       }));
  if (ends.empty()) return std::nullopt;
  std::vector<std::vector<FileInfo>> intervals(ends.size() + 1);
  const Status status =
      run_in_parallel(intervals.size(), kStorageConcurrency, [&](size_t index, size_t) {
        return list_interval(
            storage,
            {.url_prefix = url_prefix, .start_after_url = index == 0 ? "" : ends[index - 1]},
            index == ends.size() ? std::string_view() : ends[index], intervals[index]);
      });
  RS_RETURN_IF_ERROR(keep_outage(status));
  if (!status.ok()) return std::nullopt;
  std::vector<FileInfo> keys;
  for (std::vector<FileInfo>& interval : intervals) {
    std::ranges::move(std::exchange(interval, {}), std::back_inserter(keys));
  }
  return keys;
}

}  // namespace rangesort::storage
