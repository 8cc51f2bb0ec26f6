// Lets the overlap rule find an input file that is a copy of a range file of the dataset.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/metadata_files.h"
#include "proto/dataset.pb.h"
#include "proto/state.pb.h"

namespace rangesort::dataset {

// Stores the samples that the reducers of `job` have taken, if its output is published and each
// range has one.
Status write_range_samples(const proto::JobRecord& job);

// Returns for each range of `output` the digest of its first records, and its size and checksum
// without samples. Both have the range's path below the root as their URL. If the dataset has not
// stored them, reads the ranges and stores the result. Leaves out what is absent or damaged, and
// fails only for an outage.
Result<std::vector<proto::SourceFile>> read_range_samples(const std::string& root_url,
                                                          const proto::DatasetOutput& output,
                                                          MetadataReader& reader);

// Lets `reader` request the file of read_range_samples early.
void expect_range_samples(const std::string& root_url, const proto::DatasetOutput& output,
                          MetadataReader& reader);

// Reads the ranges of `output` and stores their samples, unless the dataset has them.
Status complete_range_samples(const std::string& root_url, const proto::DatasetOutput& output,
                              const std::stop_token& stop_token);

}  // namespace rangesort::dataset
