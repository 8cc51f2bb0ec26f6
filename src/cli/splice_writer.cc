#include "cli/splice_writer.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/sizes.h"
#include "console/console.h"

namespace rangesort::cli {
namespace {

constexpr size_t kRingBytes = 2 * kMiB;  // Twice the pipe's capacity.
constexpr size_t kMaxPieceBytes = 256 * kKiB;

}  // namespace

Status SpliceWriter::write_output(std::string_view data) {
  if (ring_.size() == 0) {
    RS_ASSIGN_OR_RETURN(ring_, AlignedBuffer::allocate(kRingBytes));
  }
  while (!data.empty()) {
    const std::string_view piece =
        data.substr(0, std::min(kMaxPieceBytes, kRingBytes - ring_offset_));
    const size_t spliced_bytes = splice_prefix(piece);
    if (spliced_bytes < piece.size()) {
      RS_RETURN_IF_ERROR(console::write_output(piece.substr(spliced_bytes)));
    }
    data.remove_prefix(piece.size());
  }
  return {};
}

size_t SpliceWriter::splice_prefix(std::string_view data) {
  // The pipe refers to at most the `unread_bytes` before ring_offset_.
  int unread_bytes = 0;
  if (::ioctl(STDOUT_FILENO, FIONREAD, &unread_bytes) != 0 ||
      static_cast<size_t>(unread_bytes) > kRingBytes - data.size()) {
    return 0;
  }
  std::byte* const start = ring_.get_span().data() + ring_offset_;
  std::memcpy(start, data.data(), data.size());
  size_t spliced_bytes = 0;
  while (spliced_bytes < data.size()) {
    const iovec remainder{start + spliced_bytes, data.size() - spliced_bytes};
    const ssize_t size_bytes = ::vmsplice(STDOUT_FILENO, &remainder, 1, 0);
    if (size_bytes <= 0) break;
    spliced_bytes += size_bytes;
  }
  ring_offset_ = (ring_offset_ + spliced_bytes) % kRingBytes;
  return spliced_bytes;
}

}  // namespace rangesort::cli
