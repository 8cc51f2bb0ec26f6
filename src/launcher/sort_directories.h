#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace rangesort::launcher {

// Returns $TMPDIR, or else a directory that is usually on a disk.
std::string get_temporary_directory();

// The private directories of one `sort`. Their names depend only on the output URL, so the same
// command finds them again. Not thread-safe.
class SortDirectories {
 public:
  // Creates nothing. `scratch_options` are the values of --scratch. A dry run has directories of
  // its own, so that it does not resume an unfinished job.
  static Result<SortDirectories> locate(const std::string& output_url,
                                        const std::vector<std::string>& scratch_options,
                                        bool is_dry_run);

  // Creates and locks the directories. Returns kAlreadyExists while another `sort` uses them.
  Status create_and_lock();

  // Holds the coordinator's state and the logs: a hidden sibling of the output or, for an output
  // on S3, a directory in $TMPDIR or /var/tmp.
  const std::string& get_work_directory() const { return work_directory_; }

  // One for each --scratch.
  const std::vector<std::string>& get_scratch_directories() const { return scratch_directories_; }

  // Whether an earlier `sort` left coordinator state. Requires: create_and_lock() succeeded.
  bool has_earlier_state() const { return has_earlier_state_; }

  // Deletes the directories, the scratch directories of earlier runs, and any empty parent that
  // create_and_lock() created. Does nothing without the lock.
  Status delete_all();

 private:
  SortDirectories() = default;

  std::string get_scratch_name() const { return name_ + "-scratch"; }
  Status create_private_directory(const std::string& path);

  std::string name_;
  std::string work_directory_;
  std::vector<std::string> scratch_directories_;
  std::vector<std::string> created_parents_;
  FileDescriptor lock_;
  bool has_earlier_state_ = false;
};

}  // namespace rangesort::launcher
