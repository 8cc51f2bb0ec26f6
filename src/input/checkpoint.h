// A point within a compressed file from which it can be decompressed again.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "proto/job.pb.h"

namespace rangesort::input {

struct StreamPosition {
  uint64_t compressed_offset = 0;
  uint64_t content_offset = 0;

  bool operator==(const StreamPosition&) const = default;
};

struct FrameBoundary {
  StreamPosition position;
  // Of the frames before it; see compression/frame_checksums.h. A seek table may not give it.
  std::optional<uint64_t> digest;
};

struct RestartPoint {
  FrameBoundary start;        // Within a frame only if there is a decoder_state.
  std::string decoder_state;  // From Decoder::save_state.
};

// A serialized RestartPoint. It contains up to 32 KiB of the file's records.
struct Checkpoint {
  uint64_t offset_bytes = 0;  // The least Extent.offset_bytes that it serves: that of a record.
  std::string data;           // For Extent.checkpoint.
};

// Returns Checkpoint::data.
std::string encode_checkpoint(const proto::InputFile& file, const RestartPoint& point);

// Returns nothing if `data` is damaged, or is of a file with another format or stored size.
std::optional<RestartPoint> decode_checkpoint(const proto::InputFile& file, std::string_view data);

}  // namespace rangesort::input
