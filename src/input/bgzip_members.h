// The members of a file from bgzip, whose headers and trailers state their sizes. Only
// decompression can confirm those.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/status.h"
#include "input/checkpoint.h"
#include "input/prefetcher.h"

namespace rangesort::input {

Result<bool> has_bgzip_header(const proto::InputFile& file);

// Follows the stated sizes from the start of a file, which it reads sequentially.
class BgzipScanner {
 public:
  // The arguments are those of a request from offset 0, and must outlive this object.
  BgzipScanner(const proto::InputFile& file, Prefetcher& prefetcher, size_t request_index)
      : file_(file), prefetcher_(prefetcher), request_index_(request_index) {}

  // Returns the start of the next member, from the second. Returns nothing after the last member or
  // one that states no size, and must then not be called again.
  Result<std::optional<StreamPosition>> find_next_member();

 private:
  Status copy_bytes(uint64_t offset, std::span<std::byte> target);

  const proto::InputFile& file_;
  Prefetcher& prefetcher_;
  const size_t request_index_;
  StreamPosition position_;
  std::span<const std::byte> piece_;
  uint64_t piece_end_offset_ = 0;
};

}  // namespace rangesort::input
