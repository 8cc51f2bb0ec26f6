// A restricted output stays restricted when it is deleted and sorted again. Only on POSIX.
#pragma once

#include <string>

#include "base/status.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Sets directory_rules, unless every user may read the output.
void record_directory_rules(const std::string& output_url, proto::DatasetOutput& output);

// If the live output at `path` was restricted and its directory is absent, creates that, so that a
// job gives the output the same rules. Without recorded ones, takes those of another live output.
Status restore_output_directory(const std::string& root_url, const proto::Partition& partition,
                                const std::string& path);

}  // namespace rangesort::dataset
