#include "input/prefetcher.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/parallel.h"
#include "base/sizes.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

// Beyond its estimate, a request doubles with each read, from the size of one zstd block.
constexpr uint64_t kMinExtensionBytes = 128 * kKiB;

}  // namespace

Result<std::span<const std::byte>> Prefetcher::read_bytes(size_t request_index, uint64_t offset) {
  if (request_index < first_request_index_ ||
      request_index - first_request_index_ >= pieces_.size() ||
      pieces_[request_index - first_request_index_].offset != offset) {
    RS_RETURN_IF_ERROR(fetch_pieces(request_index, offset));
  }
  return pieces_[request_index - first_request_index_].bytes;
}

Status Prefetcher::fetch_pieces(size_t request_index, uint64_t offset) {
  pieces_.clear();
  std::vector<Piece> pieces;
  std::span<std::byte> free_bytes = buffer_;
  const auto add_piece = [&](const Request& request, uint64_t begin, uint64_t end) {
    end = std::min(end, request.file->compressed_bytes());
    pieces.push_back({begin, take_prefix(free_bytes, std::min(end - begin, free_bytes.size()))});
  };
  const Request& first = requests_[request_index];
  if (offset < first.expected_end_offset) {
    add_piece(first, offset, first.expected_end_offset);
    for (size_t index = request_index + 1; index < requests_.size() && !free_bytes.empty();
         ++index) {
      const Request& request = requests_[index];
      add_piece(request, request.begin_offset, request.expected_end_offset);
    }
  } else {
    add_piece(first, offset, offset + std::max(kMinExtensionBytes, offset - first.begin_offset));
  }
  RS_RETURN_IF_ERROR(run_in_parallel(pieces.size(), kStorageConcurrency, [&](size_t index, size_t) {
    return storage::read_stored_range(*requests_[request_index + index].file, pieces[index].offset,
                                      pieces[index].bytes);
  }));
  first_request_index_ = request_index;
  pieces_ = std::move(pieces);
  return {};
}

}  // namespace rangesort::input
