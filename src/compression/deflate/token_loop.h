// The inner loop of the inflater.
#pragma once

#include <cstddef>
#include <span>

#include "compression/deflate/bit_reader.h"
#include "compression/deflate/block_codes.h"

namespace rangesort::compression {

struct InflateOutput {
  // The output before `begin`. ShortTokenTable::kCopyBytes after it must be readable.
  std::span<const std::byte> window;
  std::byte* begin = nullptr;
  std::byte* next = nullptr;
  std::byte* end = nullptr;
};

// Decodes literals and matches until it is near the end of the input or the output, or before a
// token that is invalid, ends the block, or copies both from the window and from the output. May
// overwrite bytes between the final `output.next` and `output.end`.
using TokenLoop = void (*)(const BlockCodes& codes, BitReader& reader, InflateOutput& output);

void decode_tokens_portably(const BlockCodes& codes, BitReader& reader, InflateOutput& output);

// Returns the fastest loop that this processor runs.
TokenLoop select_token_loop();

}  // namespace rangesort::compression
