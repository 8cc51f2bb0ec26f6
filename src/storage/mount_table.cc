#include "storage/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <set>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr char kTablePath[] = "/proc/self/mountinfo";
constexpr size_t kParentIdIndex = 1;
constexpr size_t kDeviceIndex = 2;
constexpr size_t kRootIndex = 3;
constexpr size_t kMountPointIndex = 4;

// The kernel reports each change once for each open file.
bool has_changed(FILE* file) {
  pollfd request{.fd = ::fileno(file), .events = POLLPRI};
  return ::poll(&request, 1, 0) != 0;
}

// Counts the devices of the mount with `fields` and of its ancestors at the same mount point.
uint32_t count_layers(const std::map<std::string, std::vector<std::string>>& fields_by_id,
                      const std::vector<std::string>& fields) {
  std::set<std::string> devices = {fields[kDeviceIndex]};
  std::set<std::string> visited_ids;  // The root of a namespace is its own parent.
  for (auto parent = fields_by_id.find(fields[kParentIdIndex]);
       parent != fields_by_id.end() && visited_ids.insert(parent->first).second &&
       parent->second[kMountPointIndex] == fields[kMountPointIndex];
       parent = fields_by_id.find(parent->second[kParentIdIndex])) {
    devices.insert(parent->second[kDeviceIndex]);
  }
  return devices.size();
}

// Whether a later mount of an ancestor directory covers the mount with `id`, or one that it is
// on. `attachments` has the parent ID and the mount point of every mount.
bool is_hidden(const std::map<std::string, std::vector<std::string>>& fields_by_id,
               const std::set<std::pair<std::string, std::string>>& attachments,
               const std::string& id) {
  std::set<std::string> visited_ids;
  for (auto mount = fields_by_id.find(id);
       mount != fields_by_id.end() && visited_ids.insert(mount->first).second;
       mount = fields_by_id.find(mount->second[kParentIdIndex])) {
    // A mount over "/" does not change the root of a process.
    for (std::string path = get_parent_url(mount->second[kMountPointIndex]); path.size() > 1;
         path = get_parent_url(path)) {
      if (attachments.contains({mount->second[kParentIdIndex], path})) return true;
    }
  }
  return false;
}

// See proc_pid_mountinfo(5). Paths have octal escapes.
MountTable parse_table(FILE* file) {
  std::string text;
  std::rewind(file);
  std::array<char, 4096> buffer{};
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file)) {
    text.append(buffer.data(), size);
  }
  std::map<std::string, std::vector<std::string>> fields_by_id;
  std::set<std::pair<std::string, std::string>> attachments;
  std::vector<std::pair<std::string, size_t>> ids_and_type_indexes;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const size_t type_index = std::ranges::find(fields, "-") - fields.begin() + 1;
    std::string mount_point;
    if (type_index > kMountPointIndex && type_index + 1 < fields.size() &&
        absl::CUnescape(fields[kMountPointIndex], &mount_point) && mount_point.starts_with('/')) {
      fields[kMountPointIndex] = mount_point;
      attachments.emplace(fields[kParentIdIndex], mount_point);
      if (fields[type_index] == "autofs") continue;
      ids_and_type_indexes.emplace_back(fields[0], type_index);
      fields_by_id[fields[0]] = fields;
    }
  }
  MountTable table;
  for (const auto& [id, type_index] : ids_and_type_indexes) {
    if (is_hidden(fields_by_id, attachments, id)) continue;
    const std::vector<std::string>& fields = fields_by_id.at(id);
    std::string source;
    if (!absl::CUnescape(fields[type_index + 1], &source)) source.clear();
    table.mounts[fields[kMountPointIndex]] = {fields[type_index], source, fields[kRootIndex],
                                              count_layers(fields_by_id, fields)};
  }
  return table;
}

class MountTableCache {
 public:
  Result<std::shared_ptr<const MountTable>> read_table() {
    const MutexLock lock(&mutex_);
    if (file_ == nullptr) {
      file_ = std::fopen(kTablePath, "re");
      if (file_ == nullptr && errno == ENOENT) return table_;
      if (file_ == nullptr) return make_errno_error(errno, "open", kTablePath);
      table_ = std::make_shared<const MountTable>(parse_table(file_));
    }
    if (std::exchange(is_expired_, false)) {
      MountTable table = parse_table(file_);
      if (table.mounts != table_->mounts) table_ = std::make_shared<MountTable>(std::move(table));
    }
    while (has_changed(file_)) table_ = std::make_shared<const MountTable>(parse_table(file_));
    return table_;
  }

  void expire_table() {
    const MutexLock lock(&mutex_);
    is_expired_ = true;
  }

 private:
  Mutex mutex_;
  bool is_expired_ ABSL_GUARDED_BY(mutex_) = false;
  FILE* file_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::shared_ptr<const MountTable> table_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<const MountTable>();
};

MountTableCache& get_cache() {
  static auto* const cache = new MountTableCache();
  return *cache;
}

}  // namespace

std::string MountTable::find_mount_point(std::string_view path) const {
  for (; path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
    if (mounts.contains(path)) return std::string(path);
  }
  return "/";
}

Result<std::shared_ptr<const MountTable>> read_mount_table() { return get_cache().read_table(); }

bool may_change_without_version(const std::string& path) {
  // A read causes no writeback on the first two, so a mapping's stores set no time. sshfs shows no
  // change time, and a writer on its server can restore the modification time.
  constexpr std::array<std::string_view, 3> kTypes = {"tmpfs", "overlay", "fuse.sshfs"};
  const Result<std::shared_ptr<const MountTable>> table = read_mount_table();
  if (!table.ok()) return true;
  const auto mount =
      (*table)->mounts.find((*table)->find_mount_point(normalize_url(path).value_or(path)));
  return mount != (*table)->mounts.end() && std::ranges::count(kTypes, mount->second.type) > 0;
}

void expire_mount_table() { get_cache().expire_table(); }

}  // namespace rangesort::storage
