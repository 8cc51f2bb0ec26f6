#include "dataset/stale_outputs.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <set>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/shell_quoting.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::set<std::string_view> list_stale_paths(const proto::DatasetSnapshot& snapshot) {
  std::set<std::string_view> paths;
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::DatasetOutput& output : partition.outputs()) {
      if (!output.retracted_sources().empty()) paths.insert(output.path());
    }
    for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
      if (retired.state() == proto::RetiredOutput::RETAINED &&
          (!retired.successor_path().empty() || !retired.output().retracted_sources().empty())) {
        paths.insert(retired.output().path());
      }
    }
  }
  return paths;
}

Status create_stale_marker(const Log& log, const std::string& output_url) {
  const std::string url = get_stale_marker_url(output_url);
  if (is_s3_url(url)) {
    return storage::ignore_already_exists(log.get_storage().create_if_absent(url, ""));
  }
  if (!find_link_below_root(log.get_root_url(), output_url).empty()) return {};
  if (::mkdir(url.c_str(), ACCESSPERMS) != 0 && errno != EEXIST) {
    return errno == ENOENT ? Status() : make_errno_error(errno, "mkdir", url);
  }
  return storage::ignore_not_found(sync_directory(output_url));
}

}  // namespace

std::string get_stale_marker_url(std::string_view output_url) {
  return storage::join_url(output_url, is_s3_url(output_url) ? "_superseded" : "part--retracted");
}

Result<bool> has_stale_marker(const std::string& output_url) {
  const std::string url = get_stale_marker_url(output_url);
  if (!is_s3_url(url)) return ::access(url.c_str(), F_OK) == 0;
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  // Without s3:ListBucket, an absent key is denied.
  const Status status = storage->get_file_info(url).status();
  RS_RETURN_IF_ERROR(keep_outage(status));
  return status.ok();
}

Status delete_stale_marker(const std::string& output_url) {
  const std::string url = get_stale_marker_url(output_url);
  if (is_s3_url(url)) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
    return storage->delete_file(url);
  }
  ::rmdir(url.c_str());  // Fails unless it is empty.
  return {};
}

Status mark_stale_outputs(const Log& log, const proto::DatasetSnapshot& snapshot,
                          const proto::DatasetSnapshot& earlier) {
  const std::set<std::string_view> marked_paths = list_stale_paths(earlier);
  for (const std::string_view path : list_stale_paths(snapshot)) {
    if (marked_paths.contains(path)) continue;
    const Status status = create_stale_marker(log, storage::join_url(log.get_root_url(), path));
    // The successor is published already, so a permanent error must not hold back its commit.
    if (!absl::IsPermissionDenied(status)) RS_RETURN_IF_ERROR(status);
    if (!status.ok()) log_warning("stale output not marked error={}", get_message(status));
  }
  return {};
}

std::string find_link_below_root(std::string_view root_url, std::string_view url) {
  std::string link_path;
  if (is_s3_url(url)) return link_path;
  for (std::string path(url); path.size() > root_url.size(); path = storage::get_parent_url(path)) {
    struct stat attributes {};
    if (::lstat(path.c_str(), &attributes) == 0 && S_ISLNK(attributes.st_mode)) link_path = path;
  }
  return link_path;
}

Status check_retraction_consent(const std::string& root_url,
                                const proto::DatasetSnapshot& snapshot) {
  const proto::DatasetSettings& settings = snapshot.settings();
  const auto has_retracted = [](const proto::Partition& partition) {
    return !partition.retractions().empty() ||
           std::ranges::any_of(partition.retired_outputs(), [](const auto& retired) {
             return !retired.successor_path().empty() &&
                    retired.successor_path() != retired.output().path();
           });
  };
  const bool has_adopted =
      !settings.last_adopted_partition().empty() ||
      std::ranges::any_of(snapshot.partitions(), &proto::Partition::is_adopted);
  if (is_s3_url(root_url) || !has_adopted || settings.allows_retractions() ||
      settings.correction_method() != proto::CORRECTION_RETRACT ||
      std::ranges::any_of(snapshot.partitions(), has_retracted)) {
    return {};
  }
  return make_error(
      StatusCode::kInvalidArgument,
      "dataset={} has adopted outputs, whose range files programs may still read directly, and "
      "this change would leave outdated records in such files; make those programs use `rangesort "
      "read` instead of `cat`, and then run `rangesort dataset init {} --corrections retract` once",
      root_url, quote_argument(root_url));
}

}  // namespace rangesort::dataset
