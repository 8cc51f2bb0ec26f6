// Streaming decompression of concatenated gzip members or zstd frames, both called frames here.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace rangesort::compression {

class Decoder {
 public:
  virtual ~Decoder() = default;

  // Removes what it has read from `input` and what it has written from `output`, whose rest it may
  // overwrite. Stops when either is empty, and at the end of a frame, whose checksum it has then
  // verified. Returns kDataLoss for invalid data, kUnimplemented for valid data that no workspace
  // allows it to decode, and kResourceExhausted if get_required_bytes() exceeds the workspace.
  virtual Status decode(std::span<const std::byte>& input, std::span<std::byte>& output) = 0;

  // Whether no frame is unfinished.
  virtual bool is_at_boundary() const = 0;

  // Returns kDataLoss if the frames so far show that more must follow. Requires: is_at_boundary().
  virtual Status check_complete() const { return {}; }

  // The stored size that bgzip states for the unfinished frame, or else for the last one.
  virtual std::optional<uint32_t> get_stated_frame_bytes() const { return std::nullopt; }

  // The workspace that the frames so far have needed.
  virtual uint64_t get_required_bytes() const { return 0; }

  // A restart point is the start of a deflate block, or a boundary between zstd frames. While
  // `stops` is true, decode also stops at each.
  virtual void set_stops_at_restart_points(bool /*stops*/) {}

  // Returns all that a new decoder needs for the rest of the input, if this is a restart point.
  virtual std::optional<std::string> save_state() const = 0;

  // Takes the result of save_state before any input. Returns kDataLoss if it is invalid.
  virtual Status restore_state(std::string_view state) = 0;
};

// Takes about 70 KiB from the heap.
std::unique_ptr<Decoder> make_gzip_decoder();

// `workspace` is aligned to 8 bytes and outlives the result. If it is empty, the window is on the
// heap, where only as much becomes resident as has been decompressed.
std::unique_ptr<Decoder> make_zstd_decoder(std::span<std::byte> workspace);

}  // namespace rangesort::compression
