#include "output/deduplicated_read.h"

#include <string>

#include "output/duplicate_filter.h"
#include "output/record_visitor.h"

namespace rangesort::output {

Status read_deduplicated_records(const DuplicateRule& rule, const OutputFormat& format,
                                 const std::function<Status(const RecordConsumer&)>& read_records,
                                 const RecordConsumer& consume) {
  DuplicateFilter filter(rule, create_temporary_spill_file);
  ChunkBuffers buffers;
  std::string kept_records;
  const auto keep_record = [&](DuplicateFilter::Bytes record) {
    if (record.empty()) return;
    kept_records.append(reinterpret_cast<const char*>(record.data()), record.size());
  };
  const auto flush_records = [&]() -> Status {
    if (kept_records.empty()) return {};
    RS_ASSIGN_OR_RETURN(const RecordChunk chunk, buffers.copy_records(kept_records));
    kept_records.clear();
    return consume(chunk);
  };
  RS_RETURN_IF_ERROR(read_records([&](const RecordChunk& chunk) {
    Status status;
    RS_RETURN_IF_ERROR(visit_records(format, chunk.records, [&](const sort::RowContent& row) {
      if (!status.ok()) return;
      const auto record = std::as_bytes(std::span(row.record));
      const Result<DuplicateFilter::Bytes> kept = filter.add_record(row.key, record, record);
      status = kept.status();
      if (kept.ok()) keep_record(*kept);
      // A decoder's record is valid only during this call.
      if (format.is_text()) filter.copy_pending_item();
    }));
    RS_RETURN_IF_ERROR(status);
    filter.copy_pending_item();
    return flush_records();
  }));
  keep_record(filter.take_pending_item());
  return flush_records();
}

}  // namespace rangesort::output
