#include "dataset/adoption_markers.h"

#include <vector>

#include "base/logging.h"
#include "base/parallel.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::string get_marker_url(std::string_view output_url) {
  return storage::join_url(output_url, "_adopted");
}

}  // namespace

Status mark_adopted_outputs(const Log& log) {
  if (!is_s3_url(log.get_root_url())) return {};
  std::vector<std::string> urls;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    for (const proto::DatasetOutput& output : partition.outputs()) {
      if (!partition.is_adopted() || !output.source_column().spans().empty()) continue;
      urls.push_back(get_marker_url(storage::join_url(log.get_root_url(), output.path())));
    }
  }
  return run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
    Status status =
        storage::ignore_already_exists(log.get_storage().create_if_absent(urls[index], ""));
    if (!absl::IsPermissionDenied(status)) return status;
    log_warning("adopted output not marked error={}", get_message(status));
    return {};
  });
}

Result<bool> has_adoption_marker(const std::string& output_url) {
  if (!is_s3_url(output_url)) return false;
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  // Without s3:ListBucket, an absent key is denied.
  const Status status = storage->get_file_info(get_marker_url(output_url)).status();
  RS_RETURN_IF_ERROR(keep_outage(status));
  return status.ok();
}

Status delete_adoption_marker(const std::string& output_url) {
  if (!is_s3_url(output_url)) return {};
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  return storage->delete_file(get_marker_url(output_url));
}

}  // namespace rangesort::dataset
