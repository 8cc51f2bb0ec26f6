#include "storage/known_mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/mutex.h"
#include "base/random_id.h"
#include "base/runtime.h"
#include "base/text_file.h"
#include "storage/mount_table.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// Starts the line that distinguishes an edited file from another file at the same path.
constexpr std::string_view kFileIdPrefix = "# Keep this line. file_id=";
// The owner in the line of a mount that a process had at its start.
constexpr std::string_view kStartOwner = "(at start)";
constexpr std::chrono::seconds kFileCheckInterval{2};
constexpr std::chrono::seconds kFileCheckTimeout{1};
constexpr std::chrono::seconds kMaxEditDuration{10};

std::vector<std::string> read_lines(const std::string& file_path) {
  return split_nonblank_lines(read_text_file(file_path).value_or(""));
}

// Returns an empty string if there is none.
std::string find_id_line(const std::vector<std::string>& lines) {
  const auto id_line = std::ranges::find_if(
      lines, [](const std::string& line) { return line.starts_with(kFileIdPrefix); });
  return id_line == lines.end() ? "" : *id_line;
}

Status append_line(const std::string& file_path, std::string line) {
  std::error_code error;
  std::filesystem::create_directories(get_parent_url(file_path), error);
  if (error) return make_errno_error(error.value(), "mkdir", get_parent_url(file_path));
  RS_ASSIGN_OR_RETURN(FileDescriptor file, open_file(file_path, O_WRONLY | O_CREAT | O_APPEND));
  if (find_id_line(read_lines(file_path)).empty()) {
    line = fmt::format("\n{}{}{}", kFileIdPrefix, generate_random_id(), line);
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
  // An unmount of the top layer leaves a mount point too. A source or a device would not tell the
  // layers apart, since both change at a reboot or a file server's failover.
  uint32_t layer_count;
};

class KnownMounts {
 public:
  void set_file_path(std::string file_path, std::string owner) {
    const MutexLock lock(&mutex_);
    file_path_ = std::move(file_path);
    owner_ = std::move(owner);
    update_table().IgnoreError();  // check_mount reports the error.
    load_file();
    save_start_mounts();
  }

  [[noreturn]] void maintain_file(const std::string& file_path) {
    const std::string real_path = normalize_url(file_path).value_or(file_path);
    while (true) {
      const uint64_t request_count = wait_for_check_request();
      // Without the lock, since the file's mount may hang.
      const std::string id_line = find_id_line(read_lines(file_path));
      const MutexLock lock(&mutex_);
      if (!id_line.empty()) edit_deadline_.reset();
      // Beneath its own absent mount, the file would be lost again.
      if (update_table().ok() &&
          !find_absent_mount(real_path, table_->find_mount_point(real_path))) {
        if (id_line.empty() || id_line != file_id_line_) load_file();
        if (!has_saved_start_mounts_) save_start_mounts();
        for (auto& [path, mount] : mounts_) {
          if (mount.origin == Origin::kUnsavedUse) save_mount(path, mount).IgnoreError();
        }
      }
      completed_check_count_ = request_count;
      condition_.notify_all();
    }
  }

  void request_file_check() {
    const MutexLock lock(&mutex_);
    if (!has_thread_) return;
    const uint64_t request_count = ++requested_check_count_;
    condition_.notify_all();
    const auto is_checked = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return completed_check_count_ >= request_count;
    };
    wait_until(condition_, mutex_, is_checked, get_steady_time() + kFileCheckTimeout);
  }

  Status check_mount(const std::string& path) {
    const MutexLock lock(&mutex_);
    RS_RETURN_IF_ERROR(update_table());
    // Not before the first use of storage, so that the thread inherits the final signal mask.
    if (!file_path_.empty() && !std::exchange(has_thread_, true)) {
      start_detached_thread([this, file_path = file_path_] { maintain_file(file_path); });
    }
    const std::string mount_point = table_->find_mount_point(path);
    // An operator may have deleted the line.
    if (find_absent_mount(path, mount_point)) load_file();
    if (const std::optional<std::string> absent = find_absent_mount(path, mount_point)) {
      return make_absence_error(path, *absent);
    }
    const auto known = mounts_.find(mount_point);
    if (mount_point == "/") return {};
    const Mount& mount = table_->mounts.at(mount_point);
    if (known == mounts_.end() || known->second.origin == Origin::kProcessStart ||
        known->second.origin == Origin::kOtherOwner ||
        known->second.layer_count < mount.layer_count) {
      KnownMount& used =
          mounts_[mount_point] = {Origin::kUnsavedUse, mount.root, mount.layer_count};
      if (const Status status = save_mount(mount_point, used); !status.ok()) {
        log_warning("a restart will forget mount_point={}; set {} to a writable path: {}",
                    mount_point, kKnownMountsVariable, get_message(status));
      }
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
  uint64_t wait_for_check_request() {
    const MutexLock lock(&mutex_);
    const auto is_requested = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return requested_check_count_ > completed_check_count_;
    };
    wait_until(condition_, mutex_, is_requested, get_steady_time() + kFileCheckInterval);
    return requested_check_count_;
  }

  Status make_absence_error(const std::string& path, const std::string& mount_point) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto entry = mounts_.find(mount_point);
    KnownMount known =
        entry == mounts_.end() ? KnownMount{Origin::kOtherOwner, "", 1} : entry->second;
    if (shows_bare_volume(mount_point)) {
      known = {Origin::kFile, saved_start_roots_.at(mount_point), 1};
    }
    const bool has_line = known.is_in_file() || saved_start_roots_.contains(mount_point);
    std::string remedy = has_line ? "delete its line from " + file_path_ : "restart this process";
    if (has_line && known.origin != Origin::kFile && start_mounts_.contains(mount_point)) {
      remedy += " and restart this process";
    }
    const auto mount = table_->mounts.find(mount_point);
    std::string change;
    if (mount != table_->mounts.end()) {
      change = mount->second.layer_count < known.layer_count
                   ? fmt::format(" with layer_count={} stacked file systems, but with {}",
                                 known.layer_count, mount->second.layer_count)
                   : fmt::format(" from source_directory={}, but from {}", known.root,
                                 mount->second.root);
    }
    return make_path_error(
        StatusCode::kUnavailable, path,
        "path={}: mount_point={} is no longer mounted{}; mount it again, or if the change is "
        "permanent and the path shows the correct files, {}",
        path, mount_point, change, remedy);
  }

  std::vector<std::string> list_absent_below(const std::string& directory_path) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    std::vector<std::string> paths;
    const std::string prefix = join_url(directory_path, "");
    const auto add_paths = [&, &present_mounts = table_->mounts](const auto& entries,
                                                                 const auto& is_selected) {
      for (auto entry = entries.upper_bound(prefix);
           entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
        if (is_selected(entry->second) && !present_mounts.contains(entry->first))
          paths.push_back(entry->first);
      }
    };
    add_paths(mounts_, [](const KnownMount&) { return true; });
    // An unused mount of another owner is no entry of this host's directories.
    add_paths(saved_start_roots_, [](const std::string& root) { return !root.empty(); });
    return paths;
  }

  // Whether an unused mount is empty, and had another root at an earlier start of this owner.
  bool shows_bare_volume(const std::string& mount_point) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto known = mounts_.find(mount_point);
    const auto saved = saved_start_roots_.find(mount_point);
    const auto mount = table_->mounts.find(mount_point);
    return known != mounts_.end() && known->second.origin == Origin::kProcessStart &&
           saved != saved_start_roots_.end() && !saved->second.empty() &&
           mount != table_->mounts.end() && saved->second != mount->second.root &&
           is_empty_or_absent(mount_point);
  }

  Status update_table() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
    // A standby uses the mounts of a job only after its takeover.
    if (table_ == nullptr) {
      for (const auto& [path, mount] : table->mounts) {
        mounts_.emplace(path, KnownMount{Origin::kProcessStart, mount.root, mount.layer_count});
      }
      start_mounts_ = mounts_;
    }
    table_ = table;
    return {};
  }

  // Returns a known mount point that encloses `path` more closely than `mount_point`, or that one
  // if it had more layers, or showed another directory when it was used.
  std::optional<std::string> find_absent_mount(std::string_view path,
                                               const std::string& mount_point) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (; path.starts_with('/') && path != mount_point; path = path.substr(0, path.rfind('/'))) {
      if (mounts_.contains(path) ||
          (saved_start_roots_.contains(path) && is_empty_or_absent(std::string(path)))) {
        return std::string(path);
      }
    }
    const auto known = mounts_.find(mount_point);
    if (mount_point == "/" || known == mounts_.end()) return std::nullopt;
    const Mount& mount = table_->mounts.at(mount_point);
    if (mount.layer_count < known->second.layer_count || shows_bare_volume(mount_point) ||
        (known->second.origin != Origin::kProcessStart && !known->second.root.empty() &&
         known->second.root != mount.root)) {
      return mount_point;
    }
    return std::nullopt;
  }

  // The file's own mount may be absent, so a file that is unreadable
  // or has another ID is not an operator's edit: the entries of the former file become unsaved.
  void update_file_id(const std::vector<std::string>& lines) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const std::string id_line = find_id_line(lines);
    if (id_line.empty() || id_line != file_id_line_) {
      for (auto& [path, mount] : mounts_) {
        if (mount.is_in_file()) mount.origin = Origin::kUnsavedUse;
      }
      file_id_line_ = id_line;
      has_saved_start_mounts_ = false;
    }
  }

  // An editor that writes in place empties the file first. The modification time cannot tell, since
  // a truncation sets it after the size.
  bool is_being_written(const std::vector<std::string>& lines)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (!lines.empty() || ::access(file_path_.c_str(), F_OK) != 0) {
      edit_deadline_.reset();
      return false;
    }
    if (!edit_deadline_) edit_deadline_ = get_steady_time() + kMaxEditDuration;
    return get_steady_time() < *edit_deadline_;
  }

  void load_file() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (file_path_.empty()) return;
    const std::vector<std::string> lines = read_lines(file_path_);
    if (is_being_written(lines)) return;
    update_file_id(lines);
    // A mount that this process had at its start does not depend on another owner's line.
    for (const auto& [path, start_mount] : start_mounts_) {
      const auto known = mounts_.find(path);
      if (known != mounts_.end() && known->second.origin == Origin::kOtherOwner) {
        known->second = start_mount;
      }
    }
    std::erase_if(mounts_, [](const auto& entry) { return entry.second.is_in_file(); });
    saved_start_roots_.clear();
    for (const std::string& line : lines) {
      std::vector<std::string> fields = absl::StrSplit(line, '\t');
      fields.resize(5);
      uint32_t layer_count = 0;
      if (!absl::SimpleAtoi(fields[3], &layer_count)) layer_count = 1;
      std::string path;
      if (!absl::CUnescape(fields[0], &path) || !path.starts_with('/')) continue;
      if (fields[2] == kStartOwner) {
        std::string& root = saved_start_roots_[path];
        if (fields[4] == owner_) root = fields[1];
      } else {
        add_saved_mount(path, /*root=*/fields[1], /*owner=*/fields[2], layer_count);
      }
    }
  }

  void add_saved_mount(const std::string& path, const std::string& root, const std::string& owner,
                       uint32_t layer_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (owner.empty() || owner_.empty() || owner == owner_) {
      mounts_[path] = {Origin::kFile, root, layer_count};
      return;
    }
    const auto known = mounts_.find(path);
    if (table_ == nullptr ||
        (known != mounts_.end() &&
         (known->second.origin == Origin::kFile || known->second.origin == Origin::kUnsavedUse)))
      return;
    // A present mount is not read, since its server may hang.
    const auto mount = table_->mounts.find(path);
    if ((mount != table_->mounts.end() && mount->second.root == root &&
         mount->second.layer_count >= layer_count) ||
        is_empty_or_absent(path)) {
      mounts_[path] = {Origin::kOtherOwner, root, layer_count};
    }
  }

  Status save_mount(const std::string& mount_point, KnownMount& mount)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (file_path_.empty()) return {};
    // An editor may have left the last line without its end.
    RS_RETURN_IF_ERROR(append_line(
        file_path_, fmt::format("\n{}\t{}\t{}\t{}\n", absl::Utf8SafeCEscape(mount_point),
                                mount.root, owner_, mount.layer_count)));
    update_file_id(read_lines(file_path_));  // The append may have created a file with a new ID.
    mount.origin = Origin::kFile;
    return {};
  }

  // Saves them once for each file ID, so that a deleted line stays deleted. A process without a
  // writable file is warned at its first use of a mount.
  void save_start_mounts() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    std::string lines;
    for (const auto& [path, mount] : start_mounts_) {
      const auto saved = saved_start_roots_.find(path);
      if (path == "/" || (saved != saved_start_roots_.end() && !saved->second.empty())) continue;
      lines += fmt::format("\n{}\t{}\t{}\t{}\t{}", absl::Utf8SafeCEscape(path), mount.root,
                           kStartOwner, mount.layer_count, owner_);
    }
    if (!file_path_.empty() && !lines.empty()) {
      if (!append_line(file_path_, lines + "\n").ok()) return;
      load_file();
    }
    has_saved_start_mounts_ = true;
  }

  Mutex mutex_;
  // By mount point. The root is empty if only other owners had that mount at their start.
  std::map<std::string, std::string, std::less<>> saved_start_roots_ ABSL_GUARDED_BY(mutex_);
  bool has_saved_start_mounts_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<SteadyTime> edit_deadline_ ABSL_GUARDED_BY(mutex_);
  std::string file_path_ ABSL_GUARDED_BY(mutex_);
  std::string file_id_line_ ABSL_GUARDED_BY(mutex_);
  std::string owner_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const MountTable> table_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, KnownMount, std::less<>> mounts_
      ABSL_GUARDED_BY(mutex_);  // By mount point.
  std::map<std::string, KnownMount, std::less<>> start_mounts_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any condition_;
  bool has_thread_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t requested_check_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t completed_check_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

KnownMounts& get_known_mounts() {
  static auto* const mounts = new KnownMounts();
  return *mounts;
}

}  // namespace

void persist_known_mounts(std::string file_path, std::string owner) {
  get_known_mounts().set_file_path(std::move(file_path), std::move(owner));
}

void sync_known_mounts() { get_known_mounts().request_file_check(); }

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
