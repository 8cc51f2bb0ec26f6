// The declarations of an operator that need no job. Each appends at most one entry, and returns
// what it has changed. A pattern that matches nothing is kInvalidArgument, and changes nothing.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// Returns the URLs of the pending files that `file_globs` match, acknowledged already or not. An
// empty `partition_glob` selects all partitions.
Result<std::vector<std::string>> acknowledge_files(Log& log, const std::string& partition_glob,
                                                   const std::vector<std::string>& file_globs);

// Lets a sync sort the content of the withdrawn sources that match, or whose copies do, again, and
// makes the acknowledged files that a glob names exactly pending again. Returns the URLs of both.
Result<std::vector<std::string>> restore_files(Log& log,
                                               const std::vector<std::string>& file_globs);

// Returns whether `file_glob` matches a pending or recorded file.
Result<bool> has_matching_file(const Log& log, const std::string& file_glob);

// Returns the names of the matching partitions that were live. Refuses an open transaction.
Result<std::vector<std::string>> expire_partitions(Log& log, const std::string& partition_glob,
                                                   bool is_dry_run);

}  // namespace rangesort::dataset
