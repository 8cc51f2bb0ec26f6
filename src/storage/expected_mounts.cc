#include "storage/expected_mounts.h"

#include <algorithm>
#include <cerrno>
#include <map>
#include <memory>

#include "base/host_name.h"
#include "base/mutex.h"
#include "storage/configured_mounts.h"
#include "storage/mount_points.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

using MountPoints = std::vector<proto::MountPoint>;

// No mount is read under the lock, since it may hang.
class ExpectedMounts {
 public:
  ExpectedMounts() : start_table_(read_mount_table().value_or(std::make_shared<MountTable>())) {
    for (const auto& [path, mount] : start_table_->mounts) {
      if (path != "/") records_[path] = describe_mount(*start_table_, path, /*is_unused=*/true);
    }
  }

  // A record replaces this process's own if that is unused, or if `replaces_used`. The same unused
  // mount of another host does not, since only this host's layer count can be compared.
  void add_records(const proto::MountPointList& recorded,
                   std::span<const std::string> forgotten_paths, bool replaces_used) {
    const MutexLock lock(&mutex_);
    has_state_ = true;
    for (const proto::MountPoint& record : recorded.mount_points()) {
      if (std::ranges::count(forgotten_paths, record.path()) > 0) continue;
      proto::MountPoint& own = records_.try_emplace(record.path(), record).first->second;
      const bool is_redundant = record.is_unused() && record.host_name() != host_name_ &&
                                record.source_directory() == own.source_directory();
      if (replaces_used || (own.is_unused() && !is_redundant)) own = record;
    }
  }

  proto::MountPointList list_records() const {
    const MutexLock lock(&mutex_);
    proto::MountPointList list;
    for (const auto& [path, record] : records_) *list.add_mount_points() = record;
    return list;
  }

  Status check_path(const std::string& path) {
    RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
    const std::string mount_point = table->find_mount_point(path);
    const MountPoints records = list_enclosing_records(path, mount_point);
    RS_RETURN_IF_ERROR(check_records(path, records, *table));
    RS_RETURN_IF_ERROR(check_configured_mounts(path, *table));
    const auto is_current = [&](const proto::MountPoint& record) {
      const Mount& mount = table->mounts.at(mount_point);
      return record.path() == mount_point && !record.is_unused() &&
             record.host_name() == host_name_ && record.source_directory() == mount.root &&
             record.layer_count() == mount.layer_count;
    };
    if (mount_point == "/" || std::ranges::any_of(records, is_current)) return {};
    proto::MountPoint used = describe_mount(*table, mount_point, /*is_unused=*/false);
    // After an unmount meanwhile, the inode number would be that of the bare mount point.
    RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> later_table, read_mount_table());
    if (later_table != table) return check_path(path);
    const MutexLock lock(&mutex_);
    records_[mount_point] = std::move(used);
    return {};
  }

  Status check_mounts_below(const std::string& path) const {
    RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
    return check_records(path, list_unmounted_records(path, *table), *table);
  }

  // Returns the records below `directory_path` whose path is no mount point.
  MountPoints list_unmounted_records(const std::string& directory_path,
                                     const MountTable& table) const {
    const std::string prefix = join_url(directory_path, "");
    const MutexLock lock(&mutex_);
    MountPoints records;
    for (auto entry = records_.upper_bound(prefix);
         entry != records_.end() && entry->first.starts_with(prefix); ++entry) {
      if (!table.mounts.contains(entry->first)) records.push_back(entry->second);
    }
    return records;
  }

 private:
  // Returns the records from `path` up to and with its ancestor `mount_point`.
  MountPoints list_enclosing_records(std::string_view path, std::string_view mount_point) const {
    const MutexLock lock(&mutex_);
    MountPoints records;
    for (; path.starts_with('/') && path.size() >= mount_point.size();
         path = path.substr(0, path.rfind('/'))) {
      if (const auto entry = records_.find(path); entry != records_.end()) {
        records.push_back(entry->second);
      }
    }
    return records;
  }

  Status check_records(const std::string& path, MountPoints records,
                       const MountTable& table) const {
    for (proto::MountPoint& record : records) {
      // This process has seen the unmount, so files beneath the mount point do not excuse it.
      if (start_table_->mounts.contains(record.path()) && !table.mounts.contains(record.path())) {
        record.set_is_unused(false);
        record.set_host_name(host_name_);
      }
      const Status status = check_mount_point(record);
      if (status.ok()) continue;
      const MutexLock lock(&mutex_);
      return make_path_error(
          StatusCode::kUnavailable, path,
          "path={}: {}; mount it again, or if the change is permanent and the "
          "path shows the correct files, restart {}",
          path, get_message(status),
          has_state_ ? "the coordinator with --forget-mount " + record.path() : "this process");
    }
    return {};
  }

  const std::string host_name_ = get_host_name();
  const std::shared_ptr<const MountTable> start_table_;
  mutable Mutex mutex_;
  std::map<std::string, proto::MountPoint, std::less<>> records_ ABSL_GUARDED_BY(mutex_);
  bool has_state_ ABSL_GUARDED_BY(mutex_) = false;
};

ExpectedMounts& get_expected_mounts() {
  static auto* const mounts = new ExpectedMounts();
  return *mounts;
}

}  // namespace

void expect_mounts(const proto::MountPointList& recorded,
                   std::span<const std::string> forgotten_paths) {
  get_expected_mounts().add_records(recorded, forgotten_paths, /*replaces_used=*/false);
}

void replace_expected_mounts(const proto::MountPointList& recorded,
                             std::span<const std::string> forgotten_paths) {
  get_expected_mounts().add_records(recorded, forgotten_paths, /*replaces_used=*/true);
}

proto::MountPointList list_expected_mounts() { return get_expected_mounts().list_records(); }

Status check_mount(const std::string& path) { return get_expected_mounts().check_path(path); }

Status trigger_and_check_mount(const std::string& path) {
  if (check_mount(path).ok()) return {};
  trigger_automount(path);
  return check_mount(path);
}

Status explain_by_absent_mount(const std::string& path, Status error) {
  const std::string real_path = normalize_url(path).value_or(path);
  Status status = check_mount(real_path);
  if (status.ok() && has_error_number(error, ENOENT)) {
    status = get_expected_mounts().check_mounts_below(real_path);
  }
  return status.ok() ? std::move(error) : std::move(status);
}

std::vector<std::string> list_absent_mount_names(const std::string& directory_path) {
  std::vector<std::string> names;
  const Result<std::shared_ptr<const MountTable>> table = read_mount_table();
  if (!table.ok()) return names;  // check_mount reports the error.
  const size_t name_offset = join_url(directory_path, "").size();
  for (const proto::MountPoint& record :
       get_expected_mounts().list_unmounted_records(directory_path, **table)) {
    if (check_mount(record.path()).ok()) continue;
    const std::string& path = record.path();
    names.push_back(path.substr(name_offset, path.find('/', name_offset) - name_offset));
  }
  return names;
}

}  // namespace rangesort::storage
