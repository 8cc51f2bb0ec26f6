#include "storage/storage.h"

#include <cstdlib>
#include <mutex>

#include "storage/posix_storage.h"
#include "storage/s3_storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// A failure is not cached: the credentials file may appear later.
Result<Storage*> get_s3_storage() {
  static std::mutex mutex;
  static S3Storage* storage = nullptr;
  const std::lock_guard lock(mutex);
  if (storage == nullptr) {
    RS_ASSIGN_OR_RETURN(const S3Settings settings, read_s3_settings(std::getenv));
    RS_ASSIGN_OR_RETURN(std::unique_ptr<S3Client> client, S3Client::create(settings));
    storage = new S3Storage(std::move(client));
  }
  return storage;
}

}  // namespace

Result<std::vector<std::string>> Storage::read_files(const std::vector<std::string>& urls,
                                                     uint64_t max_size_bytes) {
  std::vector<std::string> contents(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    RS_ASSIGN_OR_RETURN(contents[index], read_file(urls[index], max_size_bytes));
  }
  return contents;
}

Status Storage::list_keys(const KeyQuery& query,
                          const std::function<bool(FileInfo)>& /*visit_key*/) {
  return make_storage_error(StatusCode::kUnimplemented, query.url_prefix, "not an object store");
}

Result<std::vector<FileInfo>> Storage::list_staged_files(const std::string& output_url,
                                                         const std::string& staging_url) {
  RS_RETURN_IF_ERROR(check_output_unused(output_url));
  return list_files(staging_url);
}

Result<Storage*> get_storage(std::string_view url) {
  if (is_s3_url(url)) {
    Result<Storage*> storage = get_s3_storage();
    if (storage.ok()) return storage;
    return make_storage_error(storage.status().code(), url, "{}", get_message(storage.status()));
  }
  if (!url.starts_with('/')) {
    return make_storage_error(StatusCode::kInvalidArgument, url,
                              "expected an absolute path or s3://bucket/key");
  }
  static auto* const posix_storage = new PosixStorage;
  return posix_storage;
}

}  // namespace rangesort::storage
