// The scratch directories of one worker: locks, identity, placement of files and the size limit.
//
// A worker locks one subdirectory of each scratch directory: a free one that ScratchOwnership
// allows, first those of its cluster with runs.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "base/status.h"
#include "worker/scratch_directory.h"
#include "worker/scratch_ownership.h"

namespace rangesort::worker {

class ScratchSpace;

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

  // Creates and locks the subdirectories. Returns the error of `query_cluster` if the choice of one
  // depends on it. Requires: `root_paths` is not empty.
  static Result<std::unique_ptr<ScratchSpace>> open(
      const std::vector<std::string>& root_paths, std::optional<uint64_t> limit_bytes,
      std::string_view cluster_name = {},
      ClusterQuery query_cluster = [] { return ClusterMembers(); });

  // Records in the subdirectories their cluster, and for how long other workers must keep their
  // runs.
  void set_cluster(uint64_t cluster_id, std::chrono::seconds run_retention,
                   std::string state_record);

  std::string get_state_record() const { return ownership_.get_state_record(); }

  // Equal after a restart on the same directory; different on an emptied or copied one.
  const std::string& get_worker_id() const { return worker_id_; }

  // Equal for the workers of one host whose directories are on the same file systems.
  const std::string& get_file_system_id() const { return file_system_id_; }

  // Deletes the temporary files of earlier processes and returns their runs, without reading them.
  // A later call returns those of the subdirectories that were locked since.
  std::vector<RecoveredRun> recover_files();

  // Locks a subdirectory on each disk that was replaced or mounted late, as create_file would.
  void follow_replaced_disks();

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

  // Deletes the runs and temporary files of this worker, and the abandoned ones that it could take
  // over, which excludes another cluster's runs. Returns an error if any may remain.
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
    std::chrono::steady_clock::time_point exhausted_until{};  // Or until a write succeeds.
  };

  ScratchSpace(std::string_view cluster_name, ClusterQuery query_cluster)
      : ownership_(cluster_name, std::move(query_cluster)) {}
  void record_write_success(const std::string& path);
  // Returns a closed descriptor if another worker or another cluster needs the subdirectory.
  Result<FileDescriptor> try_lock_subdirectory(const std::string& path);
  // Requires: `lock` is the locked directory at `path`.
  Result<LockedDirectory> take_subdirectory(std::string path, FileDescriptor lock)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Result<LockedDirectory> lock_subdirectory(const std::string& root_path)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Locks a new subdirectory if the present one was deleted or its disk was replaced.
  Status ensure_writable_directory(size_t index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Result<size_t> choose_directory(uint64_t max_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::vector<std::string> root_paths_;
  uint64_t limit_bytes_ = 0;
  ScratchOwnership ownership_;
  std::string worker_id_;  // Constant after `open`.
  std::vector<std::string> probe_paths_;
  std::string file_system_id_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<double> other_disks_fraction_ = 0;
  // While these are false, a finished run does not wait for `mutex_`, and so for another disk.
  std::atomic<bool> was_exhausted_ = false;
  std::atomic<bool> has_inherited_files_ = false;

  Mutex mutex_;  // Held during file system calls, so nothing that a heartbeat needs may take it.
  std::vector<LockedDirectory> directories_ ABSL_GUARDED_BY(mutex_);  // One for each root path.
  // Of every subdirectory that it has used, since it keeps the id and the runs of each.
  std::map<std::string, FileDescriptor> id_reservations_ ABSL_GUARDED_BY(mutex_);
  std::vector<OwnedFile> inherited_files_ ABSL_GUARDED_BY(mutex_);  // Until recover_files.
  size_t next_directory_index_ ABSL_GUARDED_BY(mutex_) = 0;

  Mutex undeleted_mutex_;  // Not held during file system calls.
  std::vector<std::string> undeleted_paths_ ABSL_GUARDED_BY(undeleted_mutex_);
};

}  // namespace rangesort::worker
