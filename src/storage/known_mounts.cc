#include "storage/known_mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/mutex.h"
#include "base/text_file.h"
#include "storage/mount_table.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

Status append_line(const std::string& file_path, const std::string& line) {
  std::error_code error;
  std::filesystem::create_directories(get_parent_url(file_path), error);
  if (error) return make_errno_error(error.value(), "mkdir", get_parent_url(file_path));
  RS_ASSIGN_OR_RETURN(FileDescriptor file, open_file(file_path, O_WRONLY | O_CREAT | O_APPEND));
  // Linux ignores the offset of a write to a file with O_APPEND.
  RS_RETURN_IF_ERROR(write_fully(file.get(), std::as_bytes(std::span(line)), 0, file_path));
  RS_RETURN_IF_ERROR(close_written_file(std::move(file), /*make_durable=*/true, file_path));
  return sync_directory(get_parent_url(file_path));
}

// How a mount point became known, which decides how an operator can make it unknown.
enum class Origin : uint8_t { kProcessStart, kUnsavedUse, kFile };

class KnownMounts {
 public:
  void set_file_path(std::string file_path) {
    const MutexLock lock(&mutex_);
    file_path_ = std::move(file_path);
    update_table().IgnoreError();  // check_mount reports the error.
    load_file();
  }

  Status check_mount(const std::string& path) {
    const MutexLock lock(&mutex_);
    RS_RETURN_IF_ERROR(update_table());
    const std::string mount_point = table_->find_mount_point(path);
    // An operator may have deleted the file.
    if (find_absent_mount(path, mount_point)) load_file();
    if (const std::optional<std::string> absent = find_absent_mount(path, mount_point)) {
      return make_path_error(
          StatusCode::kUnavailable, path,
          "path={}: mount_point={} is no longer mounted; mount it again, or if it was removed "
          "permanently, {}",
          path, *absent,
          origins_.at(*absent) == Origin::kFile ? "delete its line from " + file_path_
                                                : "restart this process");
    }
    const auto known = origins_.find(mount_point);
    if (mount_point != "/" && (known == origins_.end() || known->second == Origin::kProcessStart)) {
      origins_[mount_point] = try_save(mount_point) ? Origin::kFile : Origin::kUnsavedUse;
    }
    return {};
  }

  std::vector<std::string> list_absent_names(const std::string& directory_path) {
    const MutexLock lock(&mutex_);
    std::vector<std::string> names;
    if (!update_table().ok()) return names;  // check_mount reports the error.
    for (const auto& [mount_point, origin] : origins_) {
      if (get_parent_url(mount_point) == directory_path && !table_->types.contains(mount_point)) {
        names.push_back(get_base_name(mount_point));
      }
    }
    return names;
  }

 private:
  Status update_table() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
    // A standby uses the mounts of a job only after its takeover.
    if (table_ == nullptr) {
      for (const auto& [path, type] : table->types) origins_.emplace(path, Origin::kProcessStart);
    }
    // A standby shares the file with a leader on its host.
    if (std::exchange(table_, table) != table) load_file();
    return {};
  }

  // Returns a known mount point that encloses `path` more closely than `mount_point`.
  std::optional<std::string> find_absent_mount(std::string_view path,
                                               std::string_view mount_point) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (; path.starts_with('/') && path != mount_point; path = path.substr(0, path.rfind('/'))) {
      if (origins_.contains(path)) return std::string(path);
    }
    return std::nullopt;
  }

  void load_file() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (file_path_.empty()) return;
    const Result<std::string> text = read_text_file(file_path_);
    std::error_code error;
    // Only an absent file forgets the mounts, and an unreadable one does not.
    if (!text.ok() && (std::filesystem::exists(file_path_, error) || error)) return;
    std::erase_if(origins_, [](const auto& entry) { return entry.second == Origin::kFile; });
    const std::string lines = text.value_or("");
    for (const absl::string_view line : absl::StrSplit(lines, absl::ByAnyChar("\r\n"))) {
      std::string path;
      if (absl::CUnescape(line, &path) && path.starts_with('/')) origins_[path] = Origin::kFile;
    }
  }

  bool try_save(const std::string& mount_point) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (file_path_.empty()) return false;
    const Status status = append_line(file_path_, absl::Utf8SafeCEscape(mount_point) + '\n');
    if (!status.ok()) {
      log_warning("a restart will forget mount_point={}; set {} to a writable path: {}",
                  mount_point, kKnownMountsVariable, get_message(status));
    }
    return status.ok();
  }

  Mutex mutex_;
  std::string file_path_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const MountTable> table_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Origin, std::less<>> origins_ ABSL_GUARDED_BY(mutex_);  // By mount point.
};

KnownMounts& get_known_mounts() {
  static auto* const mounts = new KnownMounts();
  return *mounts;
}

}  // namespace

void persist_known_mounts(std::string file_path) {
  get_known_mounts().set_file_path(std::move(file_path));
}

Status check_mount(const std::string& path) { return get_known_mounts().check_mount(path); }

Status explain_by_absent_mount(const std::string& path, Status error) {
  Status status = check_mount(normalize_url(path).value_or(path));
  return status.ok() ? std::move(error) : std::move(status);
}

std::vector<std::string> list_absent_mount_names(const std::string& directory_path) {
  return get_known_mounts().list_absent_names(directory_path);
}

}  // namespace rangesort::storage
