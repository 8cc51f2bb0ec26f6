#include "output/row_writer.h"

#include <algorithm>
#include <utility>

#include "base/resource_limits.h"
#include "base/sizes.h"
#include "base/threads.h"

namespace rangesort::output {
namespace {

// Takes about a millisecond to format, which is long beside the start of its thread.
constexpr size_t kMaxBatchBytes = 2 * kMiB;
// The row of a short record is many times its size.
constexpr size_t kMaxBatchRecordCount = 32768;
// This many threads format faster than a pipe or a file takes the text.
constexpr size_t kMaxStartedCount = 24;

}  // namespace

RowWriter::RowWriter(const RowFormatter& formatter, uint32_t record_size, TextConsumer consume,
                     bool omits_header)
    : formatter_(formatter),
      batch_bytes_(std::min(kMaxBatchBytes / record_size, kMaxBatchRecordCount) * record_size),
      max_started_count_(std::min<size_t>(2 * get_usable_cpu_count(), kMaxStartedCount)),
      consume_(std::move(consume)),
      unwritten_header_(omits_header ? std::string_view() : formatter.get_header()) {}

Status RowWriter::add_records(const RecordChunk& chunk) {
  for (std::span<const std::byte> records = chunk.records; !records.empty();) {
    const size_t size_bytes = std::min(records.size(), batch_bytes_ - next_batch_.record_bytes);
    next_batch_.chunks.push_back({chunk.buffer, records.first(size_bytes)});
    next_batch_.record_bytes += size_bytes;
    records = records.subspan(size_bytes);
    if (next_batch_.record_bytes == batch_bytes_) RS_RETURN_IF_ERROR(start_batch());
  }
  return absl::OkStatus();
}

Status RowWriter::finish() {
  RS_RETURN_IF_ERROR(start_batch());
  while (!started_batches_.empty()) RS_RETURN_IF_ERROR(consume_batch());
  return absl::OkStatus();
}

Status RowWriter::start_batch() {
  if (started_batches_.size() == max_started_count_) RS_RETURN_IF_ERROR(consume_batch());
  Batch& batch = started_batches_.emplace_back(std::exchange(next_batch_, {}));
  batch.text = std::exchange(spare_text_, {});
  batch.text_bytes = start_async([this, &batch] {
    size_t offset = 0;
    for (const RecordChunk& chunk : batch.chunks) {
      offset = formatter_.write_rows(chunk.records, batch.text, offset);
    }
    return offset;
  });
  return absl::OkStatus();
}

Status RowWriter::consume_batch() {
  Batch& batch = started_batches_.front();
  const size_t text_bytes = batch.text_bytes.get();
  if (!unwritten_header_.empty())
    RS_RETURN_IF_ERROR(consume_(std::exchange(unwritten_header_, {})));
  RS_RETURN_IF_ERROR(consume_({batch.text.data(), text_bytes}));
  spare_text_ = std::move(batch.text);
  started_batches_.pop_front();
  return absl::OkStatus();
}

}  // namespace rangesort::output
