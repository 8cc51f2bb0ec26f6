// `--input -` and `--output -` of `sort`. Tasks may read their input twice and finish in any order,
// so both streams pass through files in a temporary directory.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "cli/commands.h"
#include "client/stop_source.h"

namespace rangesort::cli {

// Destruction deletes the files. Not thread-safe.
class SortStreams {
 public:
  explicit SortStreams(client::StopSource& stop) : stop_(stop) {}
  SortStreams(const SortStreams&) = delete;
  ~SortStreams();

  // Replaces each `-` in `options` by a path, and copies standard input there. With `--output -`,
  // whatever else the process prints goes to standard error from now on.
  Status replace_streams(CommandOptions& options);

  bool has_output() const { return !output_path_.empty(); }

  // Prints the sorted records. If their reader has left, deletes the files and raises SIGPIPE.
  // Requires: has_output(), and the job has succeeded.
  Status print_output();

 private:
  Status copy_input(const std::string& path);
  void delete_directory();

  client::StopSource& stop_;
  std::string directory_;
  std::string output_path_;
  FileDescriptor output_descriptor_;
};

}  // namespace rangesort::cli
