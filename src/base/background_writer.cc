#include "base/background_writer.h"

#include <algorithm>
#include <cstring>

#include "base/threads.h"

namespace rangesort {

BackgroundWriter::BackgroundWriter(std::span<std::byte> buffer, const Options& options, Sink sink)
    : buffer_(buffer),
      options_(options),
      ring_bytes_((buffer.size() - options.min_span_bytes) / options.chunk_bytes *
                  options.chunk_bytes),
      sink_(std::move(sink)) {
  RS_CHECK(options.min_span_bytes <= options.chunk_bytes &&
           options.chunk_bytes + options.min_span_bytes <= buffer.size());
  for (size_t index = 0; index < options.thread_count; ++index) {
    threads_.push_back(
        start_thread([this](const std::stop_token& stop_token) { write_chunks(stop_token); }));
  }
}

Result<std::span<std::byte>> BackgroundWriter::acquire_buffer() {
  const size_t ring_offset = appended_bytes_ % ring_bytes_;
  const size_t span_bytes =
      std::max(options_.chunk_bytes - ring_offset % options_.chunk_bytes, options_.min_span_bytes);
  RS_RETURN_IF_ERROR(
      wait_for_space(appended_bytes_ + std::min(span_bytes, ring_bytes_ - ring_offset)));
  acquired_bytes_ = span_bytes;
  return buffer_.subspan(ring_offset, span_bytes);
}

Status BackgroundWriter::append_buffer(size_t size_bytes) {
  RS_CHECK(size_bytes <= acquired_bytes_);
  acquired_bytes_ = 0;
  const size_t ring_end = appended_bytes_ % ring_bytes_ + size_bytes;
  appended_bytes_ += size_bytes;
  submit_bytes(appended_bytes_ / options_.chunk_bytes * options_.chunk_bytes);
  if (ring_end > ring_bytes_) {
    RS_RETURN_IF_ERROR(wait_for_space(appended_bytes_));
    std::memcpy(buffer_.data(), buffer_.data() + ring_bytes_, ring_end - ring_bytes_);
  }
  return {};
}

Status BackgroundWriter::append_copy(std::span<const std::byte> data) {
  while (!data.empty()) {
    RS_ASSIGN_OR_RETURN(const std::span<std::byte> space, acquire_buffer());
    const size_t size_bytes = std::min(space.size(), data.size());
    std::memcpy(space.data(), data.data(), size_bytes);
    RS_RETURN_IF_ERROR(append_buffer(size_bytes));
    data = data.subspan(size_bytes);
  }
  return {};
}

Status BackgroundWriter::flush_chunks() {
  submit_bytes(appended_bytes_);
  return wait_for_space(appended_bytes_ + ring_bytes_);
}

void BackgroundWriter::submit_bytes(uint64_t end_offset) {
  std::unique_lock lock(mutex_);
  if (end_offset == submitted_bytes_) return;
  submitted_bytes_ = end_offset;
  chunk_submitted_.notify_one();
  while (threads_.empty() && has_chunk()) write_next_chunk(lock);
}

Status BackgroundWriter::wait_for_space(uint64_t end_offset) {
  std::unique_lock lock(mutex_);
  chunk_written_.wait(lock, [&] {
    const uint64_t written_bytes =
        offsets_in_flight_.empty() ? started_bytes_ : *offsets_in_flight_.begin();
    return !error_.ok() || end_offset <= written_bytes + ring_bytes_;
  });
  return error_;
}

void BackgroundWriter::write_next_chunk(std::unique_lock<std::mutex>& lock) {
  const uint64_t offset = started_bytes_;
  const size_t size_bytes = std::min<uint64_t>(options_.chunk_bytes, submitted_bytes_ - offset);
  started_bytes_ += size_bytes;
  offsets_in_flight_.insert(offset);
  if (has_chunk()) chunk_submitted_.notify_one();
  lock.unlock();
  Status status = sink_(offset, buffer_.subspan(offset % ring_bytes_, size_bytes));
  lock.lock();
  error_.Update(std::move(status));
  offsets_in_flight_.erase(offset);
  chunk_written_.notify_one();
}

void BackgroundWriter::write_chunks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (chunk_submitted_.wait(lock, stop_token, [&] { return has_chunk(); }) &&
         !stop_token.stop_requested()) {
    write_next_chunk(lock);
  }
}

}  // namespace rangesort
