#include "storage/parallel_listing.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/sizes.h"

namespace rangesort::storage {
namespace {

constexpr size_t kMaxPageSize = 1000;
// MinIO reads the names of the whole directory for each request, and then each listed object.
constexpr size_t kMinExpectedKeyCount = 250;
// A page has room for this many unexpected keys. More take further requests.
constexpr size_t kSpareKeyCount = 100;
// Bounds the memory and the time that are lost if most keys are unexpected.
constexpr size_t kMaxKeysPerInterval = 2 * kMaxPageSize;

// Returns the number of expected keys in a page, such that one round of requests lists them all.
size_t choose_expected_key_count(size_t url_count) {
  return std::clamp<size_t>(divide_rounding_up(url_count, kStorageConcurrency),
                            kMinExpectedKeyCount, kMaxPageSize - kSpareKeyCount);
}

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
  const size_t step = choose_expected_key_count(url_count);
  for (size_t count = step; count < url_count; count += step) urls.push_back(get_url(count - 1));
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
  // MinIO reads as many objects as a request allows, and so few pages have the minimum size.
  const bool has_small_pages = page_ends.size() + 1 < kStorageConcurrency;
  const auto page_size =
      static_cast<uint32_t>(has_small_pages ? kMinExpectedKeyCount + kSpareKeyCount : 0);
  std::vector<std::vector<FileInfo>> intervals(ends.size() + 1);
  const Status status =
      run_in_parallel(intervals.size(), kStorageConcurrency, [&](size_t index, size_t) {
        return list_interval(storage,
                             {.url_prefix = url_prefix,
                              .page_size = page_size,
                              .start_after_url = index == 0 ? "" : ends[index - 1]},
                             index == ends.size() ? std::string_view() : ends[index],
                             intervals[index]);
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
