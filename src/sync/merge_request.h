// The job that merges outputs of one version of a dataset.
#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "dataset/output_selection.h"
#include "proto/job.pb.h"

namespace rangesort::sync {

struct MergeOptions {
  std::optional<proto::Compression> compression;  // By default, that of the last partition.
  uint32_t range_count = 0;                       // These two are as in proto::JobRequest.
  uint64_t range_size_bytes = 0;
  int32_t priority = 0;
};

// Returns a request without an output. Returns kInvalidArgument if the outputs differ in their key
// or format. Requires: `outputs` is not empty.
Result<proto::JobRequest> make_merge_request(const dataset::OutputSelection& selection,
                                             const dataset::SelectedOutputs& outputs,
                                             const MergeOptions& options);

}  // namespace rangesort::sync
