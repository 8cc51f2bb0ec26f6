// Finds the checksum files beside named files, and in the directories that a glob passes.
#pragma once

#include <stop_token>
#include <vector>

#include "base/status.h"
#include "input/input_selection.h"
#include "storage/storage.h"

namespace rangesort::input {

// Returns the checksum files in `selection.searched_directories`, except for NAME.md5 of a NAME
// beside it that the input cannot select. Adds a notice for a directory of which the store has
// listed only a part. The result may repeat `selection.checksum_files`.
Result<std::vector<storage::FileInfo>> search_checksum_files(const proto::InputOptions& options,
                                                             InputSelection& selection,
                                                             const std::stop_token& stop_token);

}  // namespace rangesort::input
