// Reads the stored bytes of compressed files ahead of their decoder, so that many small files cost
// one round of concurrent requests.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

class Prefetcher {
 public:
  // A sequential read, whose end is only an estimate.
  struct Request {
    const proto::InputFile* file;
    uint64_t begin_offset;
    uint64_t expected_end_offset;
  };

  // The files and `buffer` must outlive this object.
  Prefetcher(std::vector<Request> requests, std::span<std::byte> buffer)
      : requests_(std::move(requests)), buffer_(buffer) {}

  // Returns at least one byte from `offset`, valid until the next call. Requests are fastest in
  // their order. Requires: `offset` is below the stored size of the file.
  Result<std::span<const std::byte>> read_bytes(size_t request_index, uint64_t offset);

 private:
  struct Piece {
    uint64_t offset;
    std::span<std::byte> bytes;
  };

  Status fetch_pieces(size_t request_index, uint64_t offset);

  const std::vector<Request> requests_;
  const std::span<std::byte> buffer_;
  size_t first_request_index_ = 0;
  std::vector<Piece> pieces_;  // Of consecutive requests from that one.
};

}  // namespace rangesort::input
