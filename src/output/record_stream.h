// Reads consecutive records of one output, ahead of their consumer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <future>

#include "base/status.h"
#include "output/chunk_buffers.h"
#include "output/output_files.h"
#include "text/text_schema.h"

namespace rangesort::output {

// Other threads read and check the chunks that follow the current one, and remove the records of
// the sources that `files` omits. `files` must outlive the stream, and have the ranges of
// `positions` open. Not thread-safe.
//
// An output without block checksums has only one checksum for each file. The stream checks it
// before the last chunk of a file that it reads in full. With `checks_last_file`, it also reads
// and checks the rest of a file that starts in `positions`.
class RecordStream {
 public:
  // `positions` count units. With `row_syntax`, which must outlive the stream, a chunk holds rows
  // (sort/row.h) in place of text records.
  RecordStream(const OutputFiles& files, RecordInterval positions, uint64_t read_ahead_bytes,
               bool checks_last_file, const text::RecordSyntax* row_syntax = nullptr);
  RecordStream(RecordStream&&) = default;

  // Continues with `positions` at the end. Requires: they follow the others, no read has started,
  // and `checks_last_file` is false.
  void append_positions(RecordInterval positions);

  uint64_t get_unit_count() const { return unit_count_; }

  // Starts the reads that fit in `read_ahead_bytes`, without waiting for any.
  Status start_reads();

  // Returns no records at the end.
  Result<RecordChunk> read_chunk();

 private:
  struct ReadResult {
    uint64_t record_checksum = 0;
    size_t size_bytes = 0;  // Of the chunk's rows, or of the records that it keeps.
  };
  struct PendingChunk {
    size_t range_index;
    RecordChunk chunk;
    std::shared_ptr<AlignedBuffer> rows;
    bool needs_file_checksum;
    bool is_last_of_file;
    std::future<Result<ReadResult>> result;  // Last, so that destruction first waits for the read.
  };

  Status start_read();

  const OutputFiles& files_;
  RecordInterval positions_;  // Those of the next read.
  std::deque<RecordInterval> later_positions_;
  uint64_t unit_count_;
  const text::RecordSyntax* const row_syntax_;
  const uint64_t chunk_bytes_;
  const size_t max_pending_count_;
  uint64_t read_position_;
  uint64_t read_end_;
  uint64_t file_checksum_ = 0;  // Of the returned chunks of the current file.
  ChunkBuffers buffers_;
  ChunkBuffers row_buffers_;
  std::deque<PendingChunk> pending_chunks_;
};

}  // namespace rangesort::output
