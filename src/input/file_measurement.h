// Finds the decompressed sizes of compressed files. See journal/compressed-input.md.
#pragma once

#include <cstddef>
#include <functional>
#include <span>

#include "base/status.h"
#include "input/content_stream.h"
#include "proto/worker.pb.h"

namespace rangesort::input {

// Gets the position in the concatenated files. Its error ends the measurement.
using PositionCallback = std::function<Status(StreamPosition)>;

// Takes a size from a seek table or a frame header if `task` allows it and the statement is
// plausible, and otherwise decompresses the file to its end. Refuses a file whose content has a
// signature or is not whole records. Errors are those of ContentStream::read_content and of
// `on_progress`. If `memory` is empty, uses the heap.
Result<proto::Measurements> measure_files(const proto::MeasureTask& task,
                                          std::span<std::byte> memory,
                                          const PositionCallback& on_progress = {});

// Returns `file` with its exact size, which need not be whole records. Returns kOutOfRange once it
// has decompressed more than `max_bytes`. Returns a file whose size is known as it is.
Result<proto::InputFile> measure_file(proto::InputFile file, uint64_t max_bytes);

// Whether `file`, a compressed file without records at an earlier version, decompresses to nothing
// but its header. Only an outage is an error.
Result<bool> is_still_empty(proto::InputFile file);

}  // namespace rangesort::input
