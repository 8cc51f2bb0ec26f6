#include "input/prefetcher.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/parallel.h"
#include "base/sizes.h"
#include "base/threads.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

// Beyond its estimate, a request doubles with each read, from the size of one zstd block.
constexpr uint64_t kMinExtensionBytes = 128 * kKiB;
// MinIO reads and verifies whole blocks, so one that two requests share costs twice.
constexpr uint64_t kStoreBlockBytes = kMiB;

}  // namespace

Prefetcher::Prefetcher(std::vector<Request> requests, std::span<std::byte> buffer)
    : requests_(std::move(requests)),
      halves_{buffer.first(divide_rounding_up(buffer.size(), 2)), buffer.last(buffer.size() / 2)} {}

Result<std::span<const std::byte>> Prefetcher::read_bytes(size_t request_index, uint64_t offset) {
  if (find_piece(request_index, offset) == nullptr) load_pieces(request_index, offset);
  const Piece& piece = *find_piece(request_index, offset);
  RS_RETURN_IF_ERROR(piece.status);
  return piece.bytes;
}

const Prefetcher::Piece* Prefetcher::find_piece(size_t request_index, uint64_t offset) const {
  const auto piece = std::ranges::lower_bound(pieces_, request_index, {}, &Piece::request_index);
  const bool is_found =
      piece != pieces_.end() && piece->request_index == request_index && piece->offset == offset;
  return is_found ? &*piece : nullptr;
}

void Prefetcher::load_pieces(size_t request_index, uint64_t offset) {
  if (next_pieces_.valid()) {
    pieces_ = next_pieces_.get();
    std::swap(halves_[0], halves_[1]);
  }
  if (find_piece(request_index, offset) == nullptr) {
    Request& request = requests_[request_index];
    if (offset >= request.expected_end_offset) {
      request.expected_end_offset =
          offset + std::max(kMinExtensionBytes, offset - request.begin_offset);
    }
    // Both halves are empty, so their requests wait for the store at the same time.
    pieces_ = plan_pieces(request_index, offset, halves_[0]);
    start_next_fetch();
    pieces_ = fetch_pieces(std::move(pieces_));
  } else {
    start_next_fetch();
  }
}

void Prefetcher::start_next_fetch() {
  const Piece& last = pieces_.back();
  Pieces next = plan_pieces(last.request_index, last.offset + last.bytes.size(), halves_[1]);
  if (next.empty() || !last.status.ok()) return;
  next_pieces_ = start_async(
      [this, next = std::move(next)]() mutable { return fetch_pieces(std::move(next)); });
}

Prefetcher::Pieces Prefetcher::plan_pieces(size_t request_index, uint64_t offset,
                                           std::span<std::byte> buffer) const {
  Pieces pieces;
  for (size_t index = request_index; index < requests_.size() && !buffer.empty(); ++index) {
    const Request& request = requests_[index];
    const uint64_t begin = index == request_index ? offset : request.begin_offset;
    const uint64_t end =
        proto::is_compressed(*request.file)
            ? std::min(request.expected_end_offset, request.file->compressed_bytes())
            : request.expected_end_offset;
    if (begin >= end) continue;
    if (end - begin > buffer.size()) {
      const uint64_t excess_bytes = (begin + buffer.size()) % kStoreBlockBytes;
      const bool is_aligned = buffer.size() >= 2 * kStoreBlockBytes;
      pieces.push_back(
          {index, begin, buffer.first(buffer.size() - (is_aligned ? excess_bytes : 0))});
      break;
    }
    pieces.push_back({index, begin, take_prefix(buffer, end - begin)});
  }
  return pieces;
}

Prefetcher::Pieces Prefetcher::fetch_pieces(Pieces pieces) const {
  const Status outage =
      run_in_parallel(pieces.size(), kStorageConcurrency, [&](size_t index, size_t) {
        Piece& piece = pieces[index];
        piece.status = storage::read_stored_range(*requests_[piece.request_index].file,
                                                  piece.offset, piece.bytes);
        return keep_outage(piece.status);
      });
  for (Piece& piece : pieces) piece.status.Update(outage);
  return pieces;
}

}  // namespace rangesort::input
