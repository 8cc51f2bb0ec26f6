#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "input/input_reader.h"
#include "proto/worker.pb.h"

namespace rangesort::worker {

// Returns keys of the whole records in the task's extents, each row's in proportion to its size.
// They have partition::kSampledTextKeySize. Ignores defects: a wrong sample costs only time.
Result<std::string> sample_text_keys(const proto::SampleTask& task,
                                     const input::ReadOptions& options, std::span<std::byte> buffer,
                                     std::function<Status(double)> set_progress);

}  // namespace rangesort::worker
