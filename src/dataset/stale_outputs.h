// An output is stale if its files hold records that its dataset has retracted, or holds elsewhere.
// A marker in it stops those who read it without the log. On POSIX that is an empty directory among
// the range files, so that `cat OUTPUT/part-*` fails.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

std::string get_stale_marker_url(std::string_view output_url);
Result<bool> has_stale_marker(const std::string& output_url);
Status delete_stale_marker(const std::string& output_url);

// Durably marks the outputs of `snapshot` that are stale, and were not in `earlier`. Leaves out a
// linked output, and warns of one that this process may not change.
Status mark_stale_outputs(const Log& log, const proto::DatasetSnapshot& snapshot,
                          const proto::DatasetSnapshot& earlier);

// Returns the first symbolic link on the way from the root to `url`, or else an empty string. Files
// behind one may belong to someone else, so the dataset changes none of them.
std::string find_link_below_root(std::string_view root_url, std::string_view url);

// Returns kInvalidArgument, with the operator's next step, if programs from before the adoption may
// still take an output's files for its records, so that no output may become stale.
Status check_retraction_consent(const std::string& root_url,
                                const proto::DatasetSnapshot& snapshot);

}  // namespace rangesort::dataset
