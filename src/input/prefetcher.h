// Reads the stored bytes of compressed files ahead of their decoder: one half of a buffer is being
// filled while the other is decoded, and many small files cost one round of concurrent requests.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <future>
#include <span>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

class Prefetcher {
 public:
  // A sequential read, whose end is only an estimate.
  struct Request {
    const proto::InputFile* file = nullptr;
    uint64_t begin_offset = 0;
    uint64_t expected_end_offset = 0;
  };

  // The files and `buffer` must outlive this object, whose destructor waits for a read in progress.
  Prefetcher(std::vector<Request> requests, std::span<std::byte> buffer);

  // Returns at least one byte from `offset`, valid until the next call. Requests are fastest in
  // their order. An error concerns the file of this request, unless it is kUnavailable.
  // Requires: `offset` is below the stored size of the file.
  Result<std::span<const std::byte>> read_bytes(size_t request_index, uint64_t offset);

 private:
  struct Piece {
    size_t request_index = 0;
    uint64_t offset = 0;
    std::span<std::byte> bytes;
    Status status;
  };
  using Pieces = std::vector<Piece>;  // In the order of the requests, at most one for each.

  Pieces plan_pieces(size_t request_index, uint64_t offset, std::span<std::byte> buffer) const;
  Pieces fetch_pieces(Pieces pieces) const;
  const Piece* find_piece(size_t request_index, uint64_t offset) const;
  void load_pieces(size_t request_index, uint64_t offset);
  void start_next_fetch();

  std::vector<Request> requests_;
  std::array<std::span<std::byte>, 2> halves_;  // Of `pieces_` and of `next_pieces_`.
  Pieces pieces_;
  std::future<Pieces> next_pieces_;
};

}  // namespace rangesort::input
