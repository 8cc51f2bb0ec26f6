#include "storage/mount_table.h"

#include <mntent.h>
#include <poll.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>

#include "base/mutex.h"

namespace rangesort::storage {
namespace {

constexpr char kTablePath[] = "/proc/self/mounts";

// The kernel reports each change once for each open file.
bool has_changed(FILE* file) {
  pollfd request{.fd = ::fileno(file), .events = POLLPRI};
  return ::poll(&request, 1, 0) != 0;
}

MountTable parse_table(FILE* file) {
  MountTable table;
  std::rewind(file);
  mntent entry{};
  std::array<char, size_t{4} * PATH_MAX> line{};
  while (::getmntent_r(file, &entry, line.data(), line.size()) != nullptr) {
    if (std::string_view(entry.mnt_type) != "autofs") table.types[entry.mnt_dir] = entry.mnt_type;
  }
  return table;
}

class MountTableCache {
 public:
  Result<std::shared_ptr<const MountTable>> read_table() {
    const MutexLock lock(&mutex_);
    if (file_ == nullptr) {
      file_ = ::setmntent(kTablePath, "re");
      if (file_ == nullptr && errno == ENOENT) return table_;
      if (file_ == nullptr) return make_errno_error(errno, "open", kTablePath);
      table_ = std::make_shared<const MountTable>(parse_table(file_));
    }
    while (has_changed(file_)) table_ = std::make_shared<const MountTable>(parse_table(file_));
    return table_;
  }

 private:
  Mutex mutex_;
  FILE* file_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::shared_ptr<const MountTable> table_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<const MountTable>();
};

}  // namespace

std::string MountTable::find_mount_point(std::string_view path) const {
  for (; path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
    if (types.contains(path)) return std::string(path);
  }
  return "/";
}

Result<std::shared_ptr<const MountTable>> read_mount_table() {
  static auto* const cache = new MountTableCache();
  return cache->read_table();
}

}  // namespace rangesort::storage
