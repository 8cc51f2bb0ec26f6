#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <set>
#include <span>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/status.h"

namespace rangesort {

// A byte stream that its producer writes in place into a ring buffer, and that background threads
// pass to a sink in chunks of one size. Not thread-safe. After an error of the sink, acquire_buffer
// and flush_chunks return that error. Destruction discards unwritten data and waits for the sink.
class BackgroundWriter {
 public:
  // Writes `chunk` at `offset` of the stream. Only the last chunk may be short; its sink may use
  // the rest of the chunk as padding.
  using Sink = std::function<Status(uint64_t offset, std::span<std::byte> chunk)>;

  struct Options {
    size_t chunk_bytes;
    size_t min_span_bytes;  // At most chunk_bytes.
    size_t thread_count;    // With 0, the producer calls the sink.
  };

  // Requires: `buffer` holds at least chunk_bytes + min_span_bytes.
  BackgroundWriter(std::span<std::byte> buffer, const Options& options, Sink sink);

  // Returns contiguous space for at least min_span_bytes. Blocks while the ring is full.
  Result<std::span<std::byte>> acquire_buffer();

  // Appends the first `size_bytes` bytes of the span last returned by acquire_buffer().
  Status append_buffer(size_t size_bytes);

  // Appends a copy of `data`, which may have any size.
  Status append_copy(std::span<const std::byte> data);

  // Ends the stream and waits until the sink has written all of it.
  Status flush_chunks();

  uint64_t get_size_bytes() const { return appended_bytes_; }

 private:
  // Lets the threads write the stream up to `end_offset`.
  void submit_bytes(uint64_t end_offset);
  // Waits until the ring has room for the stream up to `end_offset`.
  Status wait_for_space(uint64_t end_offset);
  bool has_chunk() const { return error_.ok() && started_bytes_ < submitted_bytes_; }
  // Releases `lock` while the sink runs.
  void write_next_chunk(std::unique_lock<std::mutex>& lock);
  void write_chunks(const std::stop_token& stop_token);

  std::span<std::byte> buffer_;
  Options options_;
  size_t ring_bytes_;  // Followed by min_span_bytes, into which an append may overflow.
  Sink sink_;
  uint64_t appended_bytes_ = 0;
  size_t acquired_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable_any chunk_submitted_;
  std::condition_variable chunk_written_;
  uint64_t submitted_bytes_ = 0;
  uint64_t started_bytes_ = 0;
  std::set<uint64_t> offsets_in_flight_;
  Status error_;
  std::vector<std::jthread> threads_;
};

}  // namespace rangesort
