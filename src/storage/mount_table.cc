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

// See proc_pid_mountinfo(5). Paths have octal escapes.
MountTable parse_table(FILE* file) {
  std::string text;
  std::rewind(file);
  std::array<char, 4096> buffer{};
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file)) {
    text.append(buffer.data(), size);
  }
  MountTable table;
  std::map<std::string, std::vector<std::string>> fields_by_id;
  std::map<std::string, std::string> ids;  // By mount point.
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const size_t type_index = std::ranges::find(fields, "-") - fields.begin() + 1;
    std::string mount_point;
    if (type_index > kMountPointIndex && type_index < fields.size() &&
        fields[type_index] != "autofs" && absl::CUnescape(fields[kMountPointIndex], &mount_point)) {
      table.mounts[mount_point] = {fields[type_index], fields[kRootIndex]};
      fields_by_id[fields[0]] = fields;
      ids[mount_point] = fields[0];
    }
  }
  for (const auto& [mount_point, id] : ids) {
    table.mounts[mount_point].layer_count = count_layers(fields_by_id, fields_by_id[id]);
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

void expire_mount_table() { get_cache().expire_table(); }

}  // namespace rangesort::storage
