#pragma once

#include <cstddef>
#include <span>
#include <utility>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort {

// On x86-64, and on ARM with 4 KiB pages.
inline constexpr size_t kHugePageBytes = 2 * kMiB;

// Owns zero-filled, page-aligned anonymous memory that is advised to use huge pages. Pages become
// resident on first access; the resident size never exceeds the size rounded up to 4 KiB.
class AlignedBuffer {
 public:
  // Returns kResourceExhausted if the kernel refuses the mapping.
  static Result<AlignedBuffer> allocate(size_t size_bytes);

  AlignedBuffer() = default;
  AlignedBuffer(AlignedBuffer&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  AlignedBuffer& operator=(AlignedBuffer&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~AlignedBuffer();

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  std::span<std::byte> get_span() const { return bytes_; }

 private:
  explicit AlignedBuffer(std::span<std::byte> bytes) : bytes_(bytes) {}

  std::span<std::byte> bytes_;
};

// Removes the first `size_bytes` from `bytes` and returns them. Requires that they exist.
inline std::span<std::byte> take_prefix(std::span<std::byte>& bytes, size_t size_bytes) {
  RS_CHECK(size_bytes <= bytes.size());
  const std::span<std::byte> prefix = bytes.first(size_bytes);
  bytes = bytes.subspan(size_bytes);
  return prefix;
}

}  // namespace rangesort
