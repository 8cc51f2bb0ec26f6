// What an operator declares about two input directories. Each declaration appends at most one
// entry.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// Gives each recorded file at or below the old URL its history under `new_url`, and returns the
// names of the partitions that this has changed. The old URL is the first of `old_urls` that the
// dataset has had. Returns kInvalidArgument if it has had none, if one of its partitions has an
// open transaction, or if a file has other live records under its new URL.
Result<std::vector<std::string>> move_input(Log& log, const std::vector<std::string>& old_urls,
                                            const std::string& new_url, bool is_dry_run);

// Records that equal names below any two of `urls` are different files. Returns `urls` if that is
// new.
Result<std::vector<std::string>> separate_inputs(Log& log, std::vector<std::string> urls);

// Returns the rows that give each new URL the history of its old one, which no longer exists.
Result<proto::SourceTable> make_renamed_rows(
    const std::string& root_url, const proto::Partition& partition,
    const std::map<std::string, std::string>& new_urls_by_old);

}  // namespace rangesort::dataset
