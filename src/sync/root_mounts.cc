#include "sync/root_mounts.h"

#include <cstdlib>

#include "base/shell_quoting.h"
#include "base/text_file.h"
#include "console/progress_display.h"
#include "dataset/metadata_files.h"
#include "dataset/source_table.h"
#include "storage/mount_points.h"
#include "storage/storage.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

bool can_have_record(const std::string& root_url) {
  const char* const home_directory = std::getenv("HOME");
  return !is_s3_url(root_url) && home_directory != nullptr && *home_directory == '/';
}

std::string get_record_path(const std::string& root_url) {
  return expand_home_directory(
      fmt::format("~/.local/state/rangesort/dataset-{:016x}", dataset::hash_url(root_url)));
}

proto::MountPointList read_record(const std::string& root_url) {
  proto::MountPointList mounts;
  const Result<std::string> content = dataset::read_checked_file(get_record_path(root_url));
  if (!content.ok() || !mounts.ParseFromString(*content)) mounts.Clear();
  return mounts;
}

Status replace_record(const std::string& path, const proto::MountPointList& mounts) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(path));
  RS_RETURN_IF_ERROR(storage->prepare_directory(storage::get_parent_url(path)));
  RS_RETURN_IF_ERROR(storage->delete_file(path));
  return dataset::write_checked_file(path, mounts.SerializeAsString());
}

}  // namespace

Status check_root_mounts(const std::string& root_url) {
  if (!can_have_record(root_url)) return {};
  const Status status = storage::check_mount_points(read_record(root_url).mount_points());
  if (status.ok()) return {};
  return make_path_error(
      status.code(), get_attached_path(status),
      "{}; dataset={} was on it: mount it, or if it is gone for good, run `rm {}`",
      get_message(status), root_url, quote_argument(get_record_path(root_url)));
}

Status record_root_mounts(const std::string& root_url) {
  if (!can_have_record(root_url)) return {};
  RS_ASSIGN_OR_RETURN(const auto mount_points, storage::list_mount_points(root_url));
  RS_RETURN_IF_ERROR(check_root_mounts(root_url));
  proto::MountPointList mounts;
  mounts.mutable_mount_points()->Assign(mount_points.begin(), mount_points.end());
  if (mounts.SerializeAsString() == read_record(root_url).SerializeAsString()) return {};
  if (const Status status = replace_record(get_record_path(root_url), mounts); !status.ok()) {
    console::print_warning("a later command cannot tell an absent mount from an empty dataset: " +
                           get_message(status));
  }
  return {};
}

}  // namespace rangesort::sync
