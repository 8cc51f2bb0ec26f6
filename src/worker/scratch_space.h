// The scratch directories of one worker: locks, identity, placement of files and the size limit.
//
// A worker locks one subdirectory `rangesort-worker-N` of each scratch directory: a free one of its
// cluster, or else of another, first those with runs. It holds `worker_id`, unfinished files
// UNIQUE.tmp and runs RUN_SET_ID-RUN_NAME-UNIQUE.run. Files with other names are never read or
// deleted.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "base/status.h"
#include "worker/scratch_identity.h"

namespace rangesort::worker {

class ScratchSpace;

// Returns whether a subdirectory of the scratch directory `root_path` has a run. Given a
// `cluster_name`, only those of that cluster count.
bool has_stored_runs(const std::string& root_path, std::optional<std::string_view> cluster_name);

// Owns a path in scratch and its share of the size limit. Destruction deletes the file, or leaves
// that to ScratchSpace::retry_deletions.
class ScratchFile {
 public:
  ScratchFile(ScratchFile&& other) noexcept;
  ScratchFile& operator=(ScratchFile&&) = delete;
  ~ScratchFile();

  const std::string& get_path() const { return path_; }

  // Renames a finished temporary file, so that a later process finds it, and counts `size_bytes`
  // instead of the reserved size.
  Status rename_to_run(uint64_t run_set_id, uint64_t run_name, uint64_t size_bytes);

  // Makes destruction leave the file.
  void retain_file() { path_.clear(); }

 private:
  friend class ScratchSpace;
  ScratchFile(std::string path, uint64_t size_bytes, ScratchSpace& space);

  std::string path_;
  uint64_t size_bytes_;
  ScratchSpace& space_;
};

// Thread-safe. Must outlive its files.
class ScratchSpace {
 public:
  using TimePoint = std::chrono::system_clock::time_point;

  struct RecoveredRun {
    uint64_t run_set_id;
    uint64_t run_name;
    TimePoint modification_time;
    ScratchFile file;
  };

  // Creates and locks the subdirectories. Requires: `root_paths` is not empty.
  static Result<std::unique_ptr<ScratchSpace>> open(const std::vector<std::string>& root_paths,
                                                    std::optional<uint64_t> limit_bytes,
                                                    std::string_view cluster_name = {});

  // Records in the subdirectories for how long other workers must keep their runs.
  void set_run_retention(std::chrono::seconds retention);

  // Equal after a restart on the same directory; different on an emptied or copied one.
  const std::string& get_worker_id() const { return worker_id_; }

  // Equal for the workers of one host whose directories are on the same file systems.
  const std::string& get_file_system_id() const { return file_system_id_; }

  // Deletes the temporary files of earlier processes and returns their runs, without reading them.
  // Call it once, before create_file.
  std::vector<RecoveredRun> recover_files();

  // Returns an unused temporary path for at most `max_bytes`, and reserves nothing. Chooses
  // round-robin among the writable directories with that much space, and one with a recent write
  // error last. If none has the space, the file may still compress into the largest.
  Result<ScratchFile> create_file(uint64_t max_bytes);

  // Call it with the error of a write. It counts against the directory of its attached path.
  void record_write_error(const Status& error);

  // Reserves `size_bytes` for `file` if both its file system and the limit have space for them.
  bool try_reserve_bytes(ScratchFile& file, uint64_t size_bytes);

  // Raises the reservation of `file` to at least `size_bytes`. Returns kResourceExhausted if that
  // would exceed the limit. Never waits.
  Status extend_file(ScratchFile& file, uint64_t size_bytes);

  // In the subdirectories that no worker has locked, deletes files that are older than `cutoff` and
  // than the retention recorded there. Continues after an error, and returns the first one.
  Status delete_abandoned_files(TimePoint cutoff) const;

  // In those of this cluster, deletes the runs of one set, and the temporary files.
  Status delete_abandoned_runs(uint64_t run_set_id) const;

  // Returns the sets that have runs in those of this cluster.
  std::set<uint64_t> list_abandoned_run_set_ids() const;

  // Deletes the runs and temporary files of this worker, and all abandoned ones. Returns an error
  // if any may remain.
  Status delete_all_files();

  // Deletes the files whose deletion failed, as it does while a disk is read-only or unmounted.
  void retry_deletions();

  // Asks the file systems for the value that get_free_bytes is based on.
  void measure_capacity();

  // Reads a block past the page cache, and so waits while the first disk is stalled. Returns
  // false if every disk times out.
  bool probe_disk() const;

  // None of these waits for a disk.
  uint64_t get_free_bytes() const;
  uint64_t get_used_bytes() const { return used_bytes_; }
  // Returns the part of the free bytes that is not on the disk with the most.
  double get_other_disks_fraction() const { return other_disks_fraction_; }

 private:
  friend class ScratchFile;

  struct LockedDirectory {
    std::string path;
    FileDescriptor lock;
    std::pair<dev_t, ino_t> file_id;
    bool is_writable = true;  // At the last check.
    std::chrono::steady_clock::time_point avoided_until{};
  };

  ScratchSpace() = default;
  // Requires: `lock` is the locked directory at `path`.
  Result<LockedDirectory> take_subdirectory(std::string path, FileDescriptor lock)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Result<LockedDirectory> lock_subdirectory(const std::string& root_path, bool adopts_runs)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Locks a new subdirectory if the present one was deleted or its disk was replaced.
  Status ensure_writable_directory(size_t index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Result<size_t> choose_directory(uint64_t max_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::vector<std::string> root_paths_;
  uint64_t limit_bytes_ = 0;
  uint64_t cluster_hash_ = 0;
  std::string worker_id_;
  std::vector<std::string> probe_paths_;
  std::string file_system_id_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<double> other_disks_fraction_ = 0;

  Mutex mutex_;  // Held during file system calls, so nothing that a heartbeat needs may take it.
  std::vector<LockedDirectory> directories_ ABSL_GUARDED_BY(mutex_);  // One for each root path.
  // Of every subdirectory that it has used, since it keeps the id and the runs of each.
  std::vector<FileDescriptor> id_reservations_ ABSL_GUARDED_BY(mutex_);
  size_t next_directory_index_ ABSL_GUARDED_BY(mutex_) = 0;
  std::chrono::seconds run_retention_ ABSL_GUARDED_BY(mutex_){};

  Mutex undeleted_mutex_;  // Not held during file system calls.
  std::vector<std::string> undeleted_paths_ ABSL_GUARDED_BY(undeleted_mutex_);
};

}  // namespace rangesort::worker
