#pragma once

#include "base/status.h"
#include "worker/input_memory.h"
#include "worker/split_writer.h"

namespace rangesort::worker {

// Reads a split of text once, and stores its runs. The task's progress ends at `end_fraction`.
// A record that is too large for `memory` gives INPUT_MALFORMED with required_arena_bytes.
Status map_text_split(MapState& state, const InputMemory& memory, double end_fraction);

}  // namespace rangesort::worker
