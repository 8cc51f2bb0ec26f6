#include "dataset/metadata_files.h"

#include <algorithm>
#include <vector>

#include "base/parallel.h"
#include "dataset/log.h"
#include "sort/byte_hash.h"
#include "storage/gateway_reply.h"
#include "storage/storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::string format_file_checksum(const std::string& url, std::string_view content) {
  const std::string name = storage::get_base_name(url);
  const uint64_t seed = sort::hash_bytes(std::as_bytes(std::span(name)));
  return fmt::format("{:016x}", sort::hash_bytes(std::as_bytes(std::span(content)), seed));
}

}  // namespace

std::string get_metadata_url(std::string_view root_url, std::string_view relative_path) {
  return storage::join_url(storage::join_url(root_url, storage::kDatasetDirectoryName),
                           relative_path);
}

Result<std::string> read_metadata_file(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  Result<std::string> content = storage->read_file(url, kMaxMetadataBytes);
  if (storage::is_gateway_reply_error(content.status())) {
    return change_error_code(content.status(), StatusCode::kUnavailable);
  }
  return content;
}

Status write_checked_file(const std::string& url, std::string content) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  content += format_file_checksum(url, content);
  Status status = storage->create_if_absent(url, content);
  if (absl::IsNotFound(status)) {
    // A copy of a dataset may lack its empty directories. An absent mount lacks the log too.
    const std::string directory_url = storage::get_parent_url(url);
    RS_ASSIGN_OR_RETURN(const bool is_mounted,
                        has_log(storage::get_parent_url(storage::get_parent_url(directory_url))));
    if (!is_mounted) return change_error_code(status, StatusCode::kUnavailable);
    RS_RETURN_IF_ERROR(storage->prepare_directory(directory_url));
    status = storage->create_if_absent(url, content);
  }
  return storage::ignore_already_exists(status);
}

Result<std::string> read_checked_file(const std::string& url) {
  RS_ASSIGN_OR_RETURN(std::string content, read_metadata_file(url));
  const size_t size_bytes = content.size() - kFileChecksumBytes;
  if (content.size() < kFileChecksumBytes ||
      !content.ends_with(
          format_file_checksum(url, std::string_view(content).substr(0, size_bytes)))) {
    return make_path_error(StatusCode::kDataLoss, url,
                           "path={}: its checksum does not match its content", url);
  }
  content.resize(size_bytes);
  return content;
}

Status run_metadata_steps(const std::string& root_url,
                          std::initializer_list<std::function<Status()>> steps) {
  if (is_s3_url(root_url)) return run_concurrently(steps);
  for (const auto& step : steps) RS_RETURN_IF_ERROR(step());
  return {};
}

void MetadataReader::expect_file(std::string url, uint64_t estimated_bytes) {
  if (is_s3_url(url)) expected_files_.emplace_back(std::move(url), estimated_bytes);
}

Result<std::string> MetadataReader::read_file(const std::string& url) {
  // The indexes, tables and range samples of a month fit in one round.
  constexpr size_t kMaxFileCount = 6 * kStorageConcurrency;
  constexpr uint64_t kMaxBytes = 128 * kMiB;
  if (auto entry = contents_by_url_.extract(url)) return std::move(entry.mapped());
  const auto first =
      std::ranges::find(expected_files_, url, &std::pair<std::string, uint64_t>::first);
  if (first == expected_files_.end()) return read_checked_file(url);
  expected_files_.erase(expected_files_.begin(), first);
  std::vector<std::string> urls;
  for (uint64_t size_bytes = 0; !expected_files_.empty() && urls.size() < kMaxFileCount;
       expected_files_.pop_front()) {
    size_bytes += expected_files_.front().second;
    if (size_bytes > kMaxBytes && !urls.empty()) break;
    urls.push_back(std::move(expected_files_.front().first));
  }
  contents_by_url_.clear();
  std::vector<Result<std::string>> contents(urls.size());
  RS_RETURN_IF_ERROR(run_in_parallel(urls.size(), urls.size(), [&](size_t index, size_t) {
    contents[index] = read_checked_file(urls[index]);
    return keep_outage(contents[index].status());
  }));
  for (size_t index = 1; index < urls.size(); ++index) {
    contents_by_url_.emplace(std::move(urls[index]), std::move(contents[index]));
  }
  return std::move(contents[0]);
}

}  // namespace rangesort::dataset
