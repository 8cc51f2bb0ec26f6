#include "worker/scratch_space.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/fault_injection.h"
#include "base/file_io.h"
#include "base/host_name.h"
#include "base/logging.h"
#include "base/page_cache.h"
#include "base/path_owners.h"
#include "base/random_id.h"
#include "storage/expected_mounts.h"
#include "storage/url.h"
#include "worker/failure_cause.h"
#include "worker/process_info.h"
#include "worker/scratch_directory.h"

namespace rangesort::worker {
namespace {

// Each new use of a failed disk costs an attempt, so this exceeds the duration of a long map.
constexpr std::chrono::hours kWriteErrorPenalty(6);
// A disk without inodes or quota still reports free bytes. One that was only full soon has space.
constexpr std::chrono::hours kExhaustionPenalty(1);

// Returns the subdirectories of the cluster, first those with runs. Then follow those with runs of
// another name, which the cluster may have had. Equal ones are in ascending order of their index.
std::vector<std::string> list_preferred_subdirectories(const std::string& root_path,
                                                       const ScratchOwnership& ownership) {
  Status ignored_error;  // A run that is not found is recomputed.
  std::set<std::tuple<bool, bool, size_t, std::string>> entries;
  for (const std::string& path : list_subdirectories(root_path, ignored_error)) {
    const std::optional<ScratchOwner> owner = read_scratch_owner(path);
    const bool is_foreign = !ownership.is_of_cluster(owner);
    const bool is_empty = !has_runs(path);
    if (owner && !(is_foreign && is_empty))
      entries.emplace(is_foreign, is_empty, path.size(), path);
  }
  std::vector<std::string> paths;
  paths.reserve(entries.size());
  for (const auto& entry : entries) paths.push_back(std::get<std::string>(entry));
  return paths;
}

uint64_t get_available_bytes(const std::string& path) {
  struct statvfs file_system {};
  if (::statvfs(path.c_str(), &file_system) != 0) return 0;
  return uint64_t{file_system.f_bavail} * file_system.f_frsize;
}

std::map<dev_t, uint64_t> get_available_bytes_by_device(const std::vector<std::string>& paths) {
  std::map<dev_t, uint64_t> available_bytes;
  for (const std::string& path : paths) {
    struct stat attributes {};
    if (::stat(path.c_str(), &attributes) != 0) continue;
    available_bytes[attributes.st_dev] = get_available_bytes(path);
  }
  return available_bytes;
}

}  // namespace

ScratchFile::ScratchFile(std::string path, uint64_t size_bytes, ScratchSpace& space)
    : path_(std::move(path)), size_bytes_(size_bytes), space_(space) {
  space_.used_bytes_ += size_bytes_;
}

ScratchFile::ScratchFile(ScratchFile&& other) noexcept
    : path_(std::exchange(other.path_, {})),
      size_bytes_(std::exchange(other.size_bytes_, 0)),
      space_(other.space_) {}

ScratchFile::~ScratchFile() {
  // ENOENT may mean that the disk is unmounted.
  if (!path_.empty() && ::unlink(path_.c_str()) != 0) {
    const MutexLock lock(&space_.undeleted_mutex_);
    space_.undeleted_paths_.push_back(std::move(path_));
  }
  space_.used_bytes_ -= size_bytes_;
}

Status ScratchFile::rename_to_run(uint64_t run_set_id, uint64_t run_name, uint64_t size_bytes) {
  std::string run_path = fmt::format("{}/{:016x}-{:016x}-{}.run", storage::get_parent_url(path_),
                                     run_set_id, run_name, generate_random_id());
  if (std::rename(path_.c_str(), run_path.c_str()) != 0) {
    Status error = make_errno_error(errno, "rename", path_);
    space_.record_write_error(error);
    return error;
  }
  path_ = std::move(run_path);
  space_.record_write_success(path_);
  space_.used_bytes_ -= std::exchange(size_bytes_, size_bytes) - size_bytes;
  return absl::OkStatus();
}

Result<std::unique_ptr<ScratchSpace>> ScratchSpace::open(const std::vector<std::string>& root_paths,
                                                         std::optional<uint64_t> limit_bytes,
                                                         std::string_view cluster_name,
                                                         ClusterQuery query_cluster) {
  std::unique_ptr<ScratchSpace> space(new ScratchSpace(cluster_name, std::move(query_cluster)));
  const MutexLock lock(&space->mutex_);
  space->limit_bytes_ = limit_bytes.value_or(UINT64_MAX);
  for (const std::string& text : root_paths) {
    RS_ASSIGN_OR_RETURN(const std::string root_path, storage::normalize_url(text));
    if (is_s3_url(root_path)) {
      return make_error(StatusCode::kInvalidArgument, "scratch={} must be a local directory", text);
    }
    space->root_paths_.push_back(root_path);
    RS_ASSIGN_OR_RETURN(space->directories_.emplace_back(), space->lock_subdirectory(root_path));
    space->probe_paths_.push_back(get_identity_path(space->directories_.back().path));
    storage::check_mount(root_path).IgnoreError();  // Makes the mount known.
  }
  space->file_system_id_ = fmt::format("{} {}", get_host_name(), get_boot_id());
  for (const auto& [device, size_bytes] : get_available_bytes_by_device(space->root_paths_)) {
    space->file_system_id_ += fmt::format(" {}", device);
  }
  space->measure_capacity();
  return space;
}

Result<ScratchSpace::LockedDirectory> ScratchSpace::take_subdirectory(std::string path,
                                                                      FileDescriptor lock) {
  struct stat attributes {};
  if (::fstat(lock.get(), &attributes) != 0) return make_errno_error(errno, "fstat", path);
  if (worker_id_.empty()) {
    RS_ASSIGN_OR_RETURN(worker_id_, load_worker_id(path));
  }
  // A disk may be full or read-only. Without an owner, its runs are kept for the default time.
  ownership_.write_owner(path, worker_id_).IgnoreError();
  const std::string id = load_worker_id(path).value_or(path);
  const auto [entry, is_new] = id_reservations_.try_emplace(id);
  if (is_new) {
    entry->second = reserve_worker_id(path).value_or(FileDescriptor());
    Status ignored_error;  // A run that is not found is recomputed.
    std::ranges::move(list_owned_files(path, ignored_error), std::back_inserter(inherited_files_));
    has_inherited_files_ = true;
  }
  return LockedDirectory{std::move(path), std::move(lock), {attributes.st_dev, attributes.st_ino}};
}

Result<FileDescriptor> ScratchSpace::try_lock_subdirectory(const std::string& path) {
  RS_ASSIGN_OR_RETURN(FileDescriptor lock, try_lock_unused_directory(path));
  if (!lock.is_open()) return lock;
  const std::optional<ScratchOwner> owner = read_scratch_owner(path);
  // Its own worker may be starting, and would skip a subdirectory that is locked during a query.
  if (!ownership_.is_of_cluster(owner)) lock = FileDescriptor();
  RS_ASSIGN_OR_RETURN(const bool may_take, ownership_.may_take(owner, has_runs(path)));
  if (!may_take) return FileDescriptor();
  return lock.is_open() ? std::move(lock) : try_lock_unused_directory(path);
}

Result<ScratchSpace::LockedDirectory> ScratchSpace::lock_subdirectory(
    const std::string& root_path) {
  for (std::string& path : list_preferred_subdirectories(root_path, ownership_)) {
    RS_ASSIGN_OR_RETURN(FileDescriptor lock, try_lock_subdirectory(path));
    if (lock.is_open()) return take_subdirectory(std::move(path), std::move(lock));
  }
  std::error_code error;
  std::filesystem::create_directories(root_path, error);
  if (error) return make_errno_error(error.value(), "mkdir", root_path);
  for (size_t index = 0;; ++index) {
    std::string path = get_subdirectory_path(root_path, index);
    // Runs hold the user's records, so other users get no access.
    if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
      return make_errno_error(errno, "mkdir", path);
    }
    RS_RETURN_IF_ERROR(check_path_owners(path));
    RS_ASSIGN_OR_RETURN(FileDescriptor lock, try_lock_subdirectory(path));
    if (lock.is_open()) return take_subdirectory(std::move(path), std::move(lock));
  }
}

void ScratchSpace::set_cluster(uint64_t cluster_id, std::chrono::seconds run_retention,
                               std::string state_record) {
  ownership_.set_cluster(cluster_id, run_retention, std::move(state_record));
  const MutexLock lock(&mutex_);
  for (const LockedDirectory& directory : directories_) {
    if (!check_directory_path(directory.lock, directory.path).ok()) continue;
    ownership_.write_owner(directory.path, worker_id_).IgnoreError();
  }
}

std::vector<ScratchSpace::RecoveredRun> ScratchSpace::recover_files() {
  std::vector<RecoveredRun> runs;
  if (!has_inherited_files_.exchange(false)) return runs;
  const MutexLock lock(&mutex_);
  for (const OwnedFile& owned : std::exchange(inherited_files_, {})) {
    ScratchFile file(owned.path, owned.size_bytes, *this);
    if (!owned.is_run) continue;
    runs.push_back({owned.run_set_id, owned.run_name, owned.modification_time, std::move(file)});
  }
  measure_capacity();
  return runs;
}

void ScratchSpace::follow_replaced_disks() {
  const MutexLock lock(&mutex_);
  for (size_t index = 0; index < directories_.size(); ++index) {
    ensure_writable_directory(index).IgnoreError();  // create_file reports it.
  }
}

Status ScratchSpace::ensure_writable_directory(size_t index) {
  LockedDirectory& directory = directories_[index];
  struct stat found {};
  const int error_number = ::stat(directory.path.c_str(), &found) == 0 ? 0 : errno;
  if (error_number != 0 || std::pair(found.st_dev, found.st_ino) != directory.file_id) {
    // Runs beneath the mount point would fill another disk, and be hidden by the next mount.
    Status cause = storage::explain_by_absent_mount(
        directory.path,
        make_errno_error(error_number == 0 ? ENOENT : error_number, "stat", directory.path));
    // After any other error the subdirectory may still be there, and without its lock another
    // worker would get the same id.
    if (!absl::IsNotFound(cause)) return cause;
    // After a remount, its own path still has its id.
    FileDescriptor lock;
    if (check_path_owners(directory.path).ok() &&
        id_reservations_.contains(load_worker_id(directory.path).value_or(""))) {
      lock = try_lock_directory(directory.path).value_or(FileDescriptor());
    }
    RS_ASSIGN_OR_RETURN(directory, lock.is_open()
                                       ? take_subdirectory(directory.path, std::move(lock))
                                       : lock_subdirectory(root_paths_[index]));
  }
  // Other errors are left to the write, since access ignores the capabilities of the process.
  if (::access(directory.path.c_str(), W_OK) == 0 || errno != EROFS) return absl::OkStatus();
  return make_errno_error(errno, "access", directory.path);
}

Result<size_t> ScratchSpace::choose_directory(uint64_t max_bytes) {
  const auto now = std::chrono::steady_clock::now();
  Status first_error;
  // Whether the file fits, whether that can be trusted, the age of the last write error, and the
  // space.
  using Rank = std::tuple<bool, bool, std::chrono::steady_clock::duration, uint64_t>;
  std::optional<std::pair<Rank, size_t>> best;
  for (size_t count = 0; count < root_paths_.size(); ++count) {
    const size_t index = next_directory_index_++ % root_paths_.size();
    const Status status = ensure_writable_directory(index);
    if (std::exchange(directories_[index].is_writable, status.ok()) && !status.ok()) {
      log_warning("scratch_directory_skipped: {}", get_message(status));
    }
    first_error.Update(status);
    if (!status.ok()) continue;
    const uint64_t available_bytes = get_available_bytes(root_paths_[index]);
    const auto avoided_until = std::max(directories_[index].avoided_until, now);
    const bool fits = available_bytes >= max_bytes;
    const bool has_space = fits && directories_[index].exhausted_until <= now;
    if (has_space && avoided_until == now) return index;
    const Rank rank = {fits, has_space, now - avoided_until, available_bytes};
    if (!best || rank > best->first) best = {rank, index};
  }
  if (!best) return first_error;
  return best->second;
}

Result<ScratchFile> ScratchSpace::create_file(uint64_t max_bytes) {
  const MutexLock lock(&mutex_);
  RS_ASSIGN_OR_RETURN(const size_t index, choose_directory(max_bytes));
  return ScratchFile(storage::join_url(directories_[index].path, generate_random_id() + ".tmp"), 0,
                     *this);
}

void ScratchSpace::record_write_error(const Status& error) {
  const std::string path = get_attached_path(error);
  if (path.empty()) return;
  const MutexLock lock(&mutex_);
  const auto now = std::chrono::steady_clock::now();
  for (LockedDirectory& directory : directories_) {
    if (directory.path != storage::get_parent_url(path)) continue;
    if (absl::IsResourceExhausted(error)) {
      directory.exhausted_until = now + kExhaustionPenalty;
      was_exhausted_ = true;
    } else {
      directory.avoided_until = now + kWriteErrorPenalty;
    }
  }
}

void ScratchSpace::record_write_success(const std::string& path) {
  if (!was_exhausted_) return;
  const MutexLock lock(&mutex_);
  for (LockedDirectory& directory : directories_) {
    if (directory.path == storage::get_parent_url(path)) directory.exhausted_until = {};
  }
}

bool ScratchSpace::try_reserve_bytes(ScratchFile& file, uint64_t size_bytes) {
  return get_free_bytes() >= size_bytes &&
         get_available_bytes(std::string(storage::get_parent_url(file.path_))) >= size_bytes &&
         extend_file(file, size_bytes).ok();
}

Status ScratchSpace::extend_file(ScratchFile& file, uint64_t size_bytes) {
  if (size_bytes <= file.size_bytes_) return absl::OkStatus();
  const uint64_t added_bytes = size_bytes - file.size_bytes_;
  uint64_t used_bytes = used_bytes_;
  while (used_bytes + added_bytes <= limit_bytes_) {
    if (!used_bytes_.compare_exchange_weak(used_bytes, used_bytes + added_bytes)) continue;
    file.size_bytes_ = size_bytes;
    return absl::OkStatus();
  }
  const std::string root_path(storage::get_parent_url(storage::get_parent_url(file.path_)));
  return make_path_error(StatusCode::kResourceExhausted, root_path,
                         "No space left for scratch: path={}: size_bytes={} and "
                         "used_bytes={} exceed --scratch-limit={}",
                         root_path, size_bytes, used_bytes - file.size_bytes_, limit_bytes_);
}

Status ScratchSpace::delete_abandoned_files(TimePoint cutoff) const {
  const TimePoint now = std::chrono::system_clock::now();
  Status first_error;
  for (AbandonedDirectory& directory : list_abandoned_directories(root_paths_, first_error)) {
    const TimePoint expiry_time =
        std::min(cutoff, now - directory.owner.value_or(ScratchOwner()).run_retention);
    std::erase_if(directory.files,
                  [&](const OwnedFile& file) { return file.modification_time >= expiry_time; });
    delete_files(directory.files, first_error);
  }
  return first_error;
}

Status ScratchSpace::delete_abandoned_runs(uint64_t run_set_id) const {
  Status first_error;
  for (AbandonedDirectory& directory : list_abandoned_directories(root_paths_, first_error)) {
    if (!ownership_.is_of_cluster(directory.owner)) continue;
    // A worker on another host may be writing the temporary files.
    const bool keeps_temporary_files = ownership_.is_of_other_host(directory.owner);
    std::erase_if(directory.files, [&](const OwnedFile& file) {
      return file.is_run ? file.run_set_id != run_set_id : keeps_temporary_files;
    });
    delete_files(directory.files, first_error);
  }
  return first_error;
}

std::set<uint64_t> ScratchSpace::list_abandoned_run_set_ids() const {
  Status ignored_error;  // Runs that are not found expire by their age.
  std::set<uint64_t> run_set_ids;
  for (const auto& [owner, files] : list_abandoned_directories(root_paths_, ignored_error)) {
    for (const OwnedFile& file : files) {
      if (file.is_run && ownership_.is_of_cluster(owner)) run_set_ids.insert(file.run_set_id);
    }
  }
  return run_set_ids;
}

Status ScratchSpace::delete_all_files() {
  Status first_error;
  for (const auto& [owner, files] : list_abandoned_directories(root_paths_, first_error)) {
    const Result<bool> may_take =
        ownership_.may_take(owner, std::ranges::any_of(files, &OwnedFile::is_run));
    first_error.Update(may_take.status());
    if (may_take.value_or(false)) delete_files(files, first_error);
  }
  const MutexLock lock(&mutex_);
  for (const LockedDirectory& directory : directories_) {
    first_error.Update(check_directory_path(directory.lock, directory.path));
    delete_files(list_owned_files(directory.path, first_error), first_error);
  }
  return first_error;
}

void ScratchSpace::retry_deletions() {
  std::vector<std::string> paths;
  if (const MutexLock lock(&undeleted_mutex_); !undeleted_paths_.empty()) {
    paths.swap(undeleted_paths_);
  } else {
    return;
  }
  std::set<std::string> absent_directory_paths;
  {
    const MutexLock lock(&mutex_);
    for (const LockedDirectory& directory : directories_) {
      if (!check_directory_path(directory.lock, directory.path).ok()) {
        absent_directory_paths.insert(directory.path);
      }
    }
  }
  std::erase_if(paths, [&](const std::string& path) {
    return !absent_directory_paths.contains(std::string(storage::get_parent_url(path))) &&
           (::unlink(path.c_str()) == 0 || errno == ENOENT);
  });
  const MutexLock lock(&undeleted_mutex_);
  undeleted_paths_.insert(undeleted_paths_.end(), paths.begin(), paths.end());
}

void ScratchSpace::measure_capacity() {
  uint64_t capacity_bytes = used_bytes_;
  uint64_t max_available_bytes = 0;
  const std::map<dev_t, uint64_t> available_bytes = get_available_bytes_by_device(root_paths_);
  for (const auto& [device, size_bytes] : available_bytes) {
    capacity_bytes += size_bytes;
    max_available_bytes = std::max(max_available_bytes, size_bytes);
  }
  capacity_bytes_ = std::min(capacity_bytes, limit_bytes_);
  const uint64_t free_bytes = get_free_bytes();
  other_disks_fraction_ = available_bytes.size() > 1 && free_bytes > max_available_bytes
                              ? 1 - 1.0 * max_available_bytes / free_bytes
                              : 0;
}

// A file system without O_DIRECT is not probed.
bool ScratchSpace::probe_disk() const {
  return std::ranges::any_of(probe_paths_, [](const std::string& path) {
    Status status = inject_fault("scratch.probe");
    alignas(kDirectIoAlignmentBytes) char block[kDirectIoAlignmentBytes];
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    if (!file.is_open() || ::read(file.get(), block, sizeof(block)) < 0) {
      status.Update(make_errno_error(errno, "read", path));
    }
    return !is_timeout_error(status);
  });
}

uint64_t ScratchSpace::get_free_bytes() const {
  const uint64_t capacity_bytes = capacity_bytes_;
  return capacity_bytes - std::min(capacity_bytes, get_used_bytes());
}

}  // namespace rangesort::worker
