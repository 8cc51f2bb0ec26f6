#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/status.h"
#include "proto/worker.pb.h"
#include "sort/cut.h"
#include "worker/external_file.h"

namespace rangesort::worker {

// Reads the records of one external run between two cuts into a buffer: at their fixed width, or as
// rows. A `workspace` is as for ExternalFile::read_units. Not thread-safe.
class ExternalStream {
 public:
  struct Options {
    const output::OutputFormat& format;
    sort::Cut lower;
    std::optional<sort::Cut> upper;
    uint64_t cached_block_count = 0;  // See ExternalFile.
  };

  // Both arguments must outlive the stream.
  ExternalStream(const Options& options, const proto::ExternalFiles& run)
      : options_(options), run_(run) {}

  uint32_t get_run_id() const { return run_.run_id(); }

  // Finds the cuts to within two blocks. Call it first.
  Status locate_cuts(std::span<std::byte> workspace);
  // Returns the size that it will read, and the least buffer.
  uint64_t get_size_bytes() const { return size_bytes_; }
  uint64_t get_min_buffer_bytes() const;
  // Call it next.
  void set_buffer(std::span<std::byte> buffer);

  // Returns whether the buffer has all remaining records.
  bool is_complete() const { return file_index_ == end_file_index_; }
  bool needs_fill() const { return !is_complete() && records_.size() <= buffer_.size() / 2; }
  // Afterwards, it has a record or is complete. Requires: needs_fill().
  Status fill_buffer(std::span<std::byte> workspace);

  std::span<const std::byte> get_records() const { return records_; }
  // Requires: it has a record.
  const std::byte* get_last_record() const {
    return records_.data() + records_.size() - last_record_bytes_;
  }
  // Removes the first records. They stay valid until the next fill_buffer.
  std::span<const std::byte> take_records(size_t size_bytes);

 private:
  void open_file(int index);
  uint64_t get_end_offset() const;
  Result<std::span<std::byte>> read_next_units(std::span<std::byte> space,
                                               std::span<std::byte> workspace);
  Result<bool> try_append_records(std::span<std::byte> workspace);
  Result<bool> try_append_rows(std::span<std::byte> workspace);

  const Options& options_;
  const proto::ExternalFiles& run_;
  int first_file_index_ = 0;
  int end_file_index_ = 0;
  uint64_t last_end_offset_ = 0;  // In the last file.
  uint64_t size_bytes_ = 0;

  int file_index_ = 0;
  std::unique_ptr<ExternalFile> file_;
  uint64_t read_offset_ = 0;
  std::span<std::byte> buffer_;
  std::span<std::byte> records_;  // In buffer_.
  size_t last_record_bytes_ = 0;
  // Only for text: the bytes before read_offset_ that are no rows yet.
  std::span<std::byte> text_buffer_;
  std::span<std::byte> text_;
};

}  // namespace rangesort::worker
