// The memory and the size of a compressed output file, for the planner and the writer.
#pragma once

#include <cstdint>

#include "base/sizes.h"

namespace rangesort {

// The part of a writer's buffer that holds the encoder's state and one frame, before and after
// compression.
inline constexpr uint64_t kEncoderWorkspaceBytes = 1284 * kKiB;

// Returns a number of record bytes whose compressed file has at most `file_bytes`. A frame of over
// 128 KiB adds less than 64 bytes to incompressible records, its seek table entry included.
constexpr uint64_t get_max_content_bytes(uint64_t file_bytes) {
  return file_bytes - file_bytes / 1024;
}

}  // namespace rangesort
