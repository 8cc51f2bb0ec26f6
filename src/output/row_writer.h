// Formats records on several threads, and passes the text on in order.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <future>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/chunk_buffers.h"
#include "output/row_format.h"

namespace rangesort::output {

// Not thread-safe.
class RowWriter {
 public:
  // Gets whole lines, on the thread that calls the writer.
  using TextConsumer = std::function<Status(std::string_view text)>;

  // `formatter` must outlive the writer.
  RowWriter(const RowFormatter& formatter, uint32_t record_size, TextConsumer consume,
            bool omits_header = false);

  Status add_records(const RecordChunk& chunk);

  // Passes on the remaining rows. The header is passed on with the first rows or here, so that a
  // read that is refused prints nothing.
  Status finish();

 private:
  struct Batch {
    std::vector<RecordChunk> chunks;
    size_t record_bytes = 0;
    std::string text;
    std::future<size_t> text_bytes;  // Last, so that destruction first waits for the formatting.
  };

  Status start_batch();
  Status consume_batch();

  const RowFormatter& formatter_;
  const size_t batch_bytes_;
  const size_t max_started_count_;
  const TextConsumer consume_;
  std::string_view unwritten_header_;
  std::string spare_text_;
  Batch next_batch_;
  std::deque<Batch> started_batches_;
};

}  // namespace rangesort::output
