// The series of outputs that `dataset init` adopts, which no command has named yet. No I/O.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "dataset/adoption_builder.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Returns what the names of all nights have in common.
std::string remove_digits(std::string_view name);

// Whether both requests put records in the same order. The names of fields do not matter.
bool has_same_sort_key(const proto::JobRequest& left, const proto::JobRequest& right);

// Returns the series by the name of each partition of `outputs`. Names that differ only in their
// date are one series. Other names join a series with their sort key, unless that has the same
// records for one of their dates, and so sorts the same input once more.
std::map<std::string, std::string> assign_series(const proto::DatasetSnapshot& head,
                                                 const OutputsByPartition& outputs);

}  // namespace rangesort::dataset
