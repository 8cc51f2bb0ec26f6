// Says what a partition lacks, in the same words for operators and readers.
#pragma once

#include <string>
#include <vector>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Returns the reason in lower case, such as "late".
std::string get_reason_name(proto::PendingFile::Reason reason);

// Returns the number of pending files that are not acknowledged.
size_t count_pending_files(const proto::Partition& partition);

// Whether the partition has an unacknowledged entry, or is live and has neither output nor entry.
bool lacks_files(const proto::Partition& partition);

// Whether it is live and has no output, and the operator has acknowledged all its entries. Only its
// readers are warned.
bool is_given_up(const proto::Partition& partition);

// Returns one line for each reason for which `partition` lacks files, with their count, the first
// URL and its steps; and one if it has an open transaction, or is live and has no output.
// Returns none if the partition is complete.
std::vector<std::string> describe_problems(const std::string& root_url,
                                           const proto::DatasetSnapshot& snapshot,
                                           const proto::Partition& partition);

// Returns the first pending file with a message for each reason.
std::vector<const proto::PendingFile*> list_explained_files(const proto::Partition& partition);

}  // namespace rangesort::dataset
