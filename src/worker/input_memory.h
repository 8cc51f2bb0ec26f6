// The memory of a task that reads input, whose zstd windows are unknown until it reads them.
#pragma once

#include <cstddef>
#include <functional>
#include <span>

#include "base/status.h"
#include "input/read_options.h"
#include "storage/extents.h"
#include "worker/task_context.h"

namespace rangesort::worker {

struct InputMemory {
  std::span<std::byte> records;  // Page-aligned; at least 2 MiB.
  input::DecompressionMemory decompression;
};

// Calls `read_input` with the task's share of `arena`. After a window error, releases all of it
// and starts again with a larger decoder, calling any `before_growth` if that exceeds the share.
// After a text record that is too large, it starts again with the decompression beside the share.
// The failure is ARENA_TOO_SMALL if the window needs more than a task may ever take.
Status execute_with_input_memory(const storage::ExtentList& extents, TaskArena& arena,
                                 const TaskContext& context,
                                 const std::function<Status(const InputMemory&)>& read_input,
                                 const std::function<Status()>& before_growth = {});

}  // namespace rangesort::worker
