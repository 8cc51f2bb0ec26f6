#include "storage/storage.h"

#include "storage/storage_errors.h"

namespace rangesort::storage {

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

}  // namespace rangesort::storage
