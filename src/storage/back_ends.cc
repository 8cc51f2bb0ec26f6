// Selects the back end of a URL. The simulator replaces this file at link time.

#include <cstdlib>

#include "base/mutex.h"
#include "storage/checked_storage.h"
#include "storage/output_storage.h"
#include "storage/s3_storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// A failure is not cached: the credentials file may appear later.
Result<OutputStorage*> get_s3_storage() {
  static Mutex mutex;
  static S3Storage* storage = nullptr;
  const MutexLock lock(&mutex);
  if (storage == nullptr) {
    RS_ASSIGN_OR_RETURN(const S3Settings settings, read_s3_settings(std::getenv));
    RS_ASSIGN_OR_RETURN(std::unique_ptr<S3Client> client, S3Client::create(settings));
    log_setting_warnings();
    storage = new S3Storage(std::move(client));
  }
  return storage;
}

}  // namespace

Result<OutputStorage*> get_output_storage(std::string_view url) {
  if (is_s3_url(url)) {
    Result<OutputStorage*> storage = get_s3_storage();
    if (storage.ok()) return storage;
    return make_storage_error(storage.status().code(), url, "{}", get_message(storage.status()));
  }
  if (!url.starts_with('/')) {
    return make_storage_error(StatusCode::kInvalidArgument, url,
                              "expected an absolute path or s3://bucket/key");
  }
  static auto* const posix_storage = create_checked_storage().release();
  return posix_storage;
}

}  // namespace rangesort::storage
