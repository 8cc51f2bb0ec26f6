#include "storage/known_mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/mutex.h"
#include "base/random_id.h"
#include "base/text_file.h"
#include "storage/mount_table.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// Starts the line that distinguishes an edited file from another file at the same path.
constexpr std::string_view kFileIdPrefix = "# Keep this line. file_id=";

Status append_line(const std::string& file_path, std::string line) {
  std::error_code error;
  std::filesystem::create_directories(get_parent_url(file_path), error);
  if (error) return make_errno_error(error.value(), "mkdir", get_parent_url(file_path));
  RS_ASSIGN_OR_RETURN(FileDescriptor file, open_file(file_path, O_WRONLY | O_CREAT | O_APPEND));
  if (::lseek(file.get(), 0, SEEK_END) == 0) {
    line = fmt::format("{}{}{}", kFileIdPrefix, generate_random_id(), line);
  }
  // Linux ignores the offset of a write to a file with O_APPEND.
  RS_RETURN_IF_ERROR(write_fully(file.get(), std::as_bytes(std::span(line)), 0, file_path));
  RS_RETURN_IF_ERROR(close_written_file(std::move(file), /*make_durable=*/true, file_path));
  return sync_directory(get_parent_url(file_path));
}

bool is_empty_or_absent(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_empty(path, error) || error == std::errc::no_such_file_or_directory;
}

// How a mount point became known, which decides how an operator can make it unknown.
enum class Origin : uint8_t { kProcessStart, kUnsavedUse, kFile, kOtherOwner };

struct KnownMount {
  bool is_in_file() const { return origin == Origin::kFile || origin == Origin::kOtherOwner; }

  Origin origin;
  // A container's volume is a mount point even while it shows the bare mount point of its host.
  // Empty, as in a line without this field, matches any root.
  std::string root;
};

class KnownMounts {
 public:
  void set_file_path(std::string file_path, std::string owner) {
    const MutexLock lock(&mutex_);
    file_path_ = std::move(file_path);
    owner_ = std::move(owner);
    update_table().IgnoreError();  // check_mount reports the error.
    load_file();
  }

  Status check_mount(const std::string& path) {
    const MutexLock lock(&mutex_);
    RS_RETURN_IF_ERROR(update_table());
    const std::string mount_point = table_->find_mount_point(path);
    // An operator may have deleted the line.
    if (find_absent_mount(path, mount_point)) load_file();
    if (const std::optional<std::string> absent = find_absent_mount(path, mount_point)) {
      return make_absence_error(path, *absent);
    }
    const auto known = mounts_.find(mount_point);
    if (mount_point != "/" &&
        (known == mounts_.end() || known->second.origin == Origin::kProcessStart ||
         known->second.origin == Origin::kOtherOwner)) {
      const std::string& root = table_->mounts.at(mount_point).root;
      mounts_[mount_point] = {try_save(mount_point, root) ? Origin::kFile : Origin::kUnsavedUse,
                              root};
    }
    return {};
  }

  std::vector<std::string> list_absent_names(const std::string& directory_path) {
    const MutexLock lock(&mutex_);
    std::vector<std::string> names;
    if (!update_table().ok()) return names;  // check_mount reports the error.
    const size_t name_offset = join_url(directory_path, "").size();
    for (const std::string& path : list_absent_below(directory_path)) {
      names.push_back(path.substr(name_offset, path.find('/', name_offset) - name_offset));
    }
    return names;
  }

  Status check_mounts_below(const std::string& path) {
    const MutexLock lock(&mutex_);
    if (!list_absent_below(path).empty()) load_file();
    const std::vector<std::string> absent_paths = list_absent_below(path);
    return absent_paths.empty() ? Status() : make_absence_error(path, absent_paths.front());
  }

 private:
  Status make_absence_error(const std::string& path, const std::string& mount_point) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const KnownMount& known = mounts_.at(mount_point);
    std::string remedy =
        known.is_in_file() ? "delete its line from " + file_path_ : "restart this process";
    if (known.origin == Origin::kOtherOwner && start_roots_.contains(mount_point)) {
      remedy += " and restart this process";
    }
    const auto mount = table_->mounts.find(mount_point);
    return make_path_error(
        StatusCode::kUnavailable, path,
        "path={}: mount_point={} is no longer mounted{}; mount it again, or if the change is "
        "permanent and the path shows the correct files, {}",
        path, mount_point,
        mount == table_->mounts.end()
            ? ""
            : fmt::format(" from source_directory={}, but from {}", known.root, mount->second.root),
        remedy);
  }

  std::vector<std::string> list_absent_below(const std::string& directory_path) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    std::vector<std::string> paths;
    const std::string prefix = join_url(directory_path, "");
    for (auto entry = mounts_.upper_bound(prefix);
         entry != mounts_.end() && entry->first.starts_with(prefix); ++entry) {
      if (!table_->mounts.contains(entry->first)) paths.push_back(entry->first);
    }
    return paths;
  }

  Status update_table() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
    // A standby uses the mounts of a job only after its takeover.
    if (table_ == nullptr) {
      for (const auto& [path, mount] : table->mounts) {
        mounts_.emplace(path, KnownMount{Origin::kProcessStart, mount.root});
        start_roots_.emplace(path, mount.root);
      }
    }
    table_ = table;
    return {};
  }

  // Returns a known mount point that encloses `path` more closely than `mount_point`, or that one
  // if it showed another directory when it was used.
  std::optional<std::string> find_absent_mount(std::string_view path,
                                               const std::string& mount_point) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (; path.starts_with('/') && path != mount_point; path = path.substr(0, path.rfind('/'))) {
      if (mounts_.contains(path)) return std::string(path);
    }
    const auto known = mounts_.find(mount_point);
    if (mount_point != "/" && known != mounts_.end() &&
        known->second.origin != Origin::kProcessStart && !known->second.root.empty() &&
        known->second.root != table_->mounts.at(mount_point).root) {
      return mount_point;
    }
    return std::nullopt;
  }

  // Returns the lines of the file. The file's own mount may be absent, so a file that is unreadable
  // or has another ID is not an operator's edit: the entries of the former file become unsaved.
  std::vector<std::string> read_file_lines() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    std::vector<std::string> lines = split_nonblank_lines(read_text_file(file_path_).value_or(""));
    const auto id_line = std::ranges::find_if(
        lines, [](const std::string& line) { return line.starts_with(kFileIdPrefix); });
    if (id_line == lines.end() || *id_line != file_id_line_) {
      for (auto& [path, mount] : mounts_) {
        if (mount.is_in_file()) mount.origin = Origin::kUnsavedUse;
      }
      file_id_line_ = id_line == lines.end() ? "" : *id_line;
    }
    return lines;
  }

  void load_file() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (file_path_.empty()) return;
    const std::vector<std::string> lines = read_file_lines();
    // A mount that this process had at its start does not depend on another owner's line.
    for (const auto& [path, root] : start_roots_) {
      const auto known = mounts_.find(path);
      if (known != mounts_.end() && known->second.origin == Origin::kOtherOwner) {
        known->second = {Origin::kProcessStart, root};
      }
    }
    std::erase_if(mounts_, [](const auto& entry) { return entry.second.is_in_file(); });
    for (const std::string& line : lines) {
      std::vector<std::string> fields = absl::StrSplit(line, '\t');
      fields.resize(3);
      std::string path;
      if (absl::CUnescape(fields[0], &path) && path.starts_with('/')) {
        add_saved_mount(path, /*root=*/fields[1], /*owner=*/fields[2]);
      }
    }
  }

  void add_saved_mount(const std::string& path, const std::string& root, const std::string& owner)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (owner.empty() || owner_.empty() || owner == owner_) {
      mounts_[path] = {Origin::kFile, root};
      return;
    }
    const auto known = mounts_.find(path);
    if (table_ == nullptr ||
        (known != mounts_.end() &&
         (known->second.origin == Origin::kFile || known->second.origin == Origin::kUnsavedUse)))
      return;
    // A present mount is not read, since its server may hang.
    const auto mount = table_->mounts.find(path);
    if ((mount != table_->mounts.end() && mount->second.root == root) || is_empty_or_absent(path)) {
      mounts_[path] = {Origin::kOtherOwner, root};
    }
  }

  bool try_save(const std::string& mount_point, const std::string& root)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (file_path_.empty()) return false;
    // An editor may have left the last line without its end.
    const Status status = append_line(
        file_path_,
        fmt::format("\n{}\t{}\t{}\n", absl::Utf8SafeCEscape(mount_point), root, owner_));
    if (!status.ok()) {
      log_warning("a restart will forget mount_point={}; set {} to a writable path: {}",
                  mount_point, kKnownMountsVariable, get_message(status));
    }
    if (status.ok()) read_file_lines();  // The append may have created a file with a new ID.
    return status.ok();
  }

  Mutex mutex_;
  std::string file_path_ ABSL_GUARDED_BY(mutex_);
  std::string file_id_line_ ABSL_GUARDED_BY(mutex_);
  std::string owner_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const MountTable> table_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, KnownMount, std::less<>> mounts_
      ABSL_GUARDED_BY(mutex_);                                              // By mount point.
  std::map<std::string, std::string> start_roots_ ABSL_GUARDED_BY(mutex_);  // By mount point.
};

KnownMounts& get_known_mounts() {
  static auto* const mounts = new KnownMounts();
  return *mounts;
}

}  // namespace

void persist_known_mounts(std::string file_path, std::string owner) {
  get_known_mounts().set_file_path(std::move(file_path), std::move(owner));
}

Status check_mount(const std::string& path) { return get_known_mounts().check_mount(path); }

Status trigger_and_check_mount(const std::string& path) {
  if (check_mount(path).ok()) return {};
  // A lookup triggers an automount only in the components before the last.
  std::ignore = ::access(join_url(path, ".").c_str(), F_OK);
  return check_mount(path);
}

Status explain_by_absent_mount(const std::string& path, Status error) {
  const std::string real_path = normalize_url(path).value_or(path);
  Status status = check_mount(real_path);
  if (status.ok() && has_error_number(error, ENOENT)) {
    status = get_known_mounts().check_mounts_below(real_path);
  }
  return status.ok() ? std::move(error) : std::move(status);
}

std::vector<std::string> list_absent_mount_names(const std::string& directory_path) {
  return get_known_mounts().list_absent_names(directory_path);
}

}  // namespace rangesort::storage
