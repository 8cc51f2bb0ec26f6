#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "input/record_framing.h"

namespace rangesort::input {

// Either part is on the heap if it is empty.
struct DecompressionMemory {
  std::span<std::byte> buffer;             // For compressed bytes.
  std::span<std::byte> decoder_workspace;  // See compression::make_zstd_decoder.
};

struct ReadOptions {
  RecordFormat format;
  DecompressionMemory memory;
  // Refuses a file whose header starts with the signature of another format.
  bool checks_headers = false;
  // Allows other records than those of a compressed extent, if they are much nearer to the start of
  // its frame, and confirms no seek table.
  bool is_sample = false;
  // Compares the file of each extent that holds all its records with its expected_hashes.
  bool checks_hashes = false;
  // The least content between two calls of ReadCallbacks::add_checkpoint. 0: there are none.
  uint64_t checkpoint_interval_bytes = 0;
};

}  // namespace rangesort::input
