#include "storage/storage.h"

#include <utility>

#include "base/parallel.h"
#include "storage/output_storage.h"
#include "storage/url.h"

namespace rangesort::storage {

Result<std::vector<std::string>> Storage::read_files(const std::vector<std::string>& urls,
                                                     uint64_t max_size_bytes) {
  std::vector<std::string> contents(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    RS_ASSIGN_OR_RETURN(contents[index], read_file(urls[index], max_size_bytes));
  }
  return contents;
}

Status Storage::delete_files(const std::vector<std::string>& urls) {
  return run_in_parallel(urls.size(), kStorageConcurrency,
                         [&](size_t index, size_t) { return delete_file(urls[index]); });
}

Status Storage::list_keys(const KeyQuery& query, const std::function<bool(FileInfo)>& visit_key) {
  RS_ASSIGN_OR_RETURN(std::vector<FileInfo> files, list_files(get_parent_url(query.url_prefix)));
  std::string previous_url;
  for (FileInfo& file : files) {
    if (!file.url.starts_with(query.url_prefix)) continue;
    const size_t slash = file.url.find('/', query.url_prefix.size());
    if (!query.is_recursive && slash != std::string::npos) file = {file.url.substr(0, slash + 1)};
    if (std::exchange(previous_url, file.url) != file.url && !visit_key(std::move(file))) break;
  }
  return {};
}

Result<Storage*> get_storage(std::string_view url) { return get_output_storage(url); }

}  // namespace rangesort::storage
