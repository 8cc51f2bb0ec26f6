// Finds the outputs below a directory in storage, for those cases in which no log lists them.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "output/manifest.h"

namespace rangesort::dataset {

// As in YEAR/MONTH/DAY/NAME.
inline constexpr uint32_t kMaxOutputDepth = 4;

struct FoundOutput {
  std::string path;  // Relative to the root.
  // Only its header and its lists of input files: `ranges` is empty. kNotFound if its job is
  // unfinished.
  Result<output::Manifest> manifest;
};

// Returns the outputs whose paths have at most `max_depth` components, in bytewise order of path.
// Leaves out hidden directories, other datasets, symbolic links within the root, and without a
// request each path that `is_known`.
Result<std::vector<FoundOutput>> find_outputs(
    const std::string& root_url, uint32_t max_depth,
    const std::function<bool(const std::string& path)>& is_known);

// Returns the finished outputs beside those of the log that it lacks, and whose manifests name no
// dataset. A job without a transaction has published them since the adoption, such as one of the
// nightly script of release 1.3. Returns none if the root cannot be listed for lack of permission.
// Returns kDataLoss if an output shows that the log has lost its newest entries.
Result<std::vector<std::string>> find_unlogged_outputs(const Log& log);

// Returns the number of components in the longest name of a partition, and at least 1.
uint32_t get_partition_depth(const proto::DatasetSnapshot& snapshot);

// Returns a function for find_outputs, which is true for each output that the log has or reserves,
// unless it is deleted, and for any other output of an expired partition.
std::function<bool(const std::string& path)> make_logged_path_predicate(
    const proto::DatasetSnapshot& snapshot);

// Returns whether the job of `manifest` has published an output of the log, of which this is a
// copy.
bool is_copy_of_logged_output(const proto::DatasetSnapshot& snapshot,
                              const output::Manifest& manifest);

}  // namespace rangesort::dataset
