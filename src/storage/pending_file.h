#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>
#include <string>

#include "base/status.h"

namespace rangesort::storage {

// Consecutive bytes of a file that the caller can produce without waiting, and produce again. S3
// can therefore send them in one request of any size, and retry it, without buffering them.
struct FileSegment {
  uint64_t size_bytes = 0;  // At most kMaxSegmentBytes.
  // Writes at least one byte, from `offset_bytes` of the segment, to `space` and returns their
  // count. `space` has at least 64 KiB. `offset_bytes` is 0, or continues the previous call.
  std::function<Result<size_t>(uint64_t offset_bytes, std::span<std::byte> space)> produce_bytes;
  std::stop_token stop_token;
  // Lets S3 send a file of unknown size in one PUT. No segment may follow.
  bool is_last = false;
};

// A file that appears under its URL only when it is complete. Destroying it earlier removes what
// was written. Not thread-safe.
class PendingFile {
 public:
  virtual ~PendingFile() = default;

  virtual Status append_segment(const FileSegment& segment) = 0;

  // Returns false if a segment of `size_bytes` would cause a request to an object store.
  virtual bool can_buffer(uint64_t /*size_bytes*/) const { return true; }

  // Makes content and name durable.
  virtual Status finish() = 0;

  // Returns FileInfo::version of the written file. Requires: finish() has succeeded.
  virtual std::string get_version() const = 0;
};

// A PendingFile that has each segment produced once, directly into its own buffer.
class BufferedPendingFile : public PendingFile {
 public:
  Status append_segment(const FileSegment& segment) override {
    for (uint64_t offset_bytes = 0; offset_bytes < segment.size_bytes;) {
      RS_ASSIGN_OR_RETURN(const std::span<std::byte> space, acquire_buffer());
      RS_ASSIGN_OR_RETURN(const size_t size_bytes, segment.produce_bytes(offset_bytes, space));
      RS_RETURN_IF_ERROR(append_buffer(size_bytes));
      offset_bytes += size_bytes;
    }
    return {};
  }

 private:
  // Returns contiguous space for the next bytes. Blocks while the buffer is full.
  virtual Result<std::span<std::byte>> acquire_buffer() = 0;

  // Appends the first `size_bytes` bytes of the span last returned by acquire_buffer().
  virtual Status append_buffer(size_t size_bytes) = 0;
};

}  // namespace rangesort::storage
