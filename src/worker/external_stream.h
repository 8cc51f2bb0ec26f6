#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/status.h"
#include "output/source_column.h"
#include "partition/key_interpolator.h"
#include "proto/worker.pb.h"
#include "sort/cut.h"
#include "worker/external_file.h"
#include "worker/external_prefetcher.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Reads the records of one external run between two cuts into a buffer: at their fixed width, or as
// rows. Omits those of retracted sources. A `workspace` is as for ExternalFile::read_units. Not
// thread-safe.
class ExternalStream {
 public:
  struct Options {
    const output::OutputFormat& format;
    partition::KeyInterpolator interpolator;
    sort::Cut lower;
    std::optional<sort::Cut> upper;
    uint64_t cached_block_count = 0;  // See ExternalFile.
    // By run id. Empty unless the job stores sources, which rows then carry.
    std::span<const uint32_t> first_source_indexes;
    TaskContext& context;  // Retracted records count as its progress.
  };

  // Both arguments must outlive the stream.
  ExternalStream(const Options& options, const proto::ExternalFiles& run);

  uint32_t get_run_id() const { return run_.run_id(); }

  // Finds the cuts to within two blocks. Call it first. `workspace` is as for ExternalFileSearch.
  Status locate_cuts(std::span<std::byte> workspace);
  // Returns the size that it will read, and the least buffer.
  uint64_t get_size_bytes() const { return size_bytes_; }
  uint64_t get_min_buffer_bytes() const;
  // Call it next.
  void set_buffer(std::span<std::byte> buffer);
  // Optional, before the first fill. The stream then uses `prefetcher`, which must stop before it
  // ends, instead of making requests.
  void add_to_prefetcher(ExternalPrefetcher& prefetcher, std::span<std::byte> memory);
  bool is_prefetched() const { return prefetcher_ != nullptr; }

  // Returns whether the buffer has all remaining records.
  bool is_complete() const { return file_index_ == end_file_index_; }
  bool needs_fill() const { return !is_complete() && records_.size() <= buffer_.size() / 2; }
  // Afterwards, it has a record or is complete. Requires: needs_fill().
  Status fill_buffer(std::span<std::byte> workspace);

  std::span<const std::byte> get_records() const { return records_; }
  // Returns the index in the run's output of each one's source, or null if all are 0. Only for
  // records of fixed width.
  const uint32_t* get_sources() const;
  // Requires: it has a record.
  const std::byte* get_last_record() const {
    return records_.data() + records_.size() - last_record_bytes_;
  }
  // Removes the first records. They stay valid until the next fill_buffer.
  std::span<const std::byte> take_records(size_t size_bytes);

 private:
  std::shared_ptr<const ExternalFile> open_file(int index, const ExternalFile* previous) const;
  uint64_t get_end_offset(int file_index) const;
  uint64_t get_end_offset() const { return get_end_offset(file_index_); }
  Result<std::span<std::byte>> read_next_units(std::span<std::byte> space,
                                               std::span<std::byte> workspace);
  Status omit_sources(uint64_t offset, std::span<std::byte>& records);
  Result<uint32_t> read_row_source();
  Result<bool> try_append_records(std::span<std::byte> workspace);
  Result<bool> try_append_rows(std::span<std::byte> workspace);

  const Options& options_;
  const proto::ExternalFiles& run_;
  int first_file_index_ = 0;
  int end_file_index_ = 0;
  uint64_t last_end_offset_ = 0;                   // In the last file.
  std::shared_ptr<const ExternalFile> last_file_;  // Keeps what its search has cached.
  uint64_t size_bytes_ = 0;
  ExternalPrefetcher* prefetcher_ = nullptr;
  size_t prefetcher_index_ = 0;

  int file_index_ = 0;
  std::shared_ptr<const ExternalFile> file_;
  const LoadedBlocks* loaded_ = nullptr;  // Of file_.
  uint64_t read_offset_ = 0;
  std::span<std::byte> buffer_;
  std::span<std::byte> records_;  // In buffer_.
  size_t last_record_bytes_ = 0;
  // Only for text: the bytes before read_offset_ that are no rows yet.
  std::span<std::byte> text_buffer_;
  std::span<std::byte> text_;
  uint64_t record_index_ = 0;  // Of text_, in its file. Only with sources.

  output::SourceFilter filter_;
  bool has_sources_ = false;
  // At fixed width, one for each record of buffer_. For text, those from first_cached_index_ on.
  std::span<uint32_t> source_buffer_;
  uint64_t first_cached_index_ = 0;
  uint64_t end_cached_index_ = 0;
};

}  // namespace rangesort::worker
