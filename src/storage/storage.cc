#include "storage/storage.h"

#include "storage/posix_storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort {

Result<std::vector<std::string>> Storage::read_files(const std::vector<std::string>& urls,
                                                     uint64_t max_size_bytes) {
  std::vector<std::string> contents(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    RS_ASSIGN_OR_RETURN(contents[index], read_file(urls[index], max_size_bytes));
  }
  return contents;
}

Result<Storage*> get_storage(std::string_view url) {
  if (!url.starts_with('/')) {
    return make_storage_error(StatusCode::kInvalidArgument, url,
                              "expected an absolute path or s3://bucket/key");
  }
  static auto* const posix_storage = new PosixStorage;
  return posix_storage;
}

}  // namespace rangesort
