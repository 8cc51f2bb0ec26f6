#include "worker/range_deduplicator.h"

#include <fcntl.h>

#include <algorithm>
#include <memory>
#include <string>

#include "base/fault_injection.h"
#include "base/file_io.h"
#include "worker/failure_cause.h"

namespace rangesort::worker {
namespace {

// Holds the largest record of fixed width.
constexpr size_t kBufferBytes = sort::kMaxRecordSize;

Result<output::SpillFile> create_spill_file(ScratchSpace& scratch, uint64_t size_bytes) {
  RS_ASSIGN_OR_RETURN(ScratchFile file, scratch.create_file(size_bytes));
  RS_RETURN_IF_ERROR(inject_fault("reduce.duplicates_spill", file.get_path()));
  RS_RETURN_IF_ERROR(scratch.extend_file(file, size_bytes));
  std::string path = file.get_path();
  RS_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_file(path, O_RDWR | O_CREAT | O_TRUNC, 0600));
  return output::SpillFile{std::make_shared<ScratchFile>(std::move(file)), std::move(path),
                           std::move(descriptor)};
}

}  // namespace

RangeDeduplicator::RangeDeduplicator(const output::DuplicateRule& rule,
                                     const sort::RecordFormat& format, RangeChecker& checker,
                                     ScratchSpace& scratch, TaskContext& context)
    : format_(format),
      checker_(checker),
      context_(context),
      input_checker_(format),
      auditor_(rule, std::bind_front(create_spill_file, std::ref(scratch))),
      filter_(rule, std::bind_front(create_spill_file, std::ref(scratch))),
      input_buffer_(format.has_rows() ? 0 : kBufferBytes),
      output_buffer_(input_buffer_.size()) {}

Result<RangeDeduplicator::Bytes> RangeDeduplicator::add_record(std::string_view key, Bytes record,
                                                               Bytes item) {
  const Status status = auditor_.add_record(key, record);
  Result<Bytes> kept = status.ok() ? filter_.add_record(key, record, item) : status;
  if (kept.ok()) [[likely]] {
    return kept;
  }
  if (absl::IsInvalidArgument(kept.status()) && get_attached_path(kept.status()).empty()) {
    proto::TaskFailure failure;
    failure.set_cause(proto::TaskFailure::INPUT_MALFORMED);
    return attach_failure(kept.status(), failure);
  }
  return attach_failure_cause(kept.status(), ErrorSource::kScratch);
}

// Returns the size of the records that it has written to `space`, which could hold all.
Result<size_t> RangeDeduplicator::filter_records(Bytes records, std::span<std::byte> space) {
  RS_RETURN_IF_ERROR(input_checker_.add_records(records));
  const sort::RecordLayout& layout = format_.get_layout();
  std::string key(layout.get_key_size(), '\0');
  size_t kept_bytes = 0;
  for (; !records.empty(); records = records.subspan(layout.get_record_size())) {
    const Bytes record = records.first(layout.get_record_size());
    layout.normalize_key(record.data(), reinterpret_cast<std::byte*>(key.data()));
    RS_ASSIGN_OR_RETURN(const Bytes kept, add_record(key, record, record));
    std::ranges::copy(kept, space.data() + kept_bytes);
    kept_bytes += kept.size();
  }
  filter_.copy_pending_item();
  return kept_bytes;
}

Status RangeDeduplicator::write_records(sort::RecordSource& source, uint64_t size_bytes,
                                        bool is_last, output::RangeWriter& writer) {
  uint64_t unread_bytes = size_bytes;
  const auto produce_records = [&](std::span<std::byte> space) -> Result<size_t> {
    context_.set_activity(Activity::kMerge);
    size_t kept_bytes = 0;
    while (kept_bytes == 0 && unread_bytes > 0) {
      const std::span<std::byte> buffer = std::span(input_buffer_).first(space.size());
      RS_ASSIGN_OR_RETURN(const size_t record_count, source.read_records(buffer));
      const Bytes records = buffer.first(record_count * format_.get_unit_size());
      RS_CHECK(!records.empty() && records.size() <= unread_bytes);
      unread_bytes -= records.size();
      RS_ASSIGN_OR_RETURN(kept_bytes, filter_records(records, space));
      RS_RETURN_IF_ERROR(context_.add_progress(records.size()));
    }
    if (kept_bytes == 0 && is_last) {
      kept_bytes = std::ranges::copy(filter_.take_pending_item(), space.data()).out - space.data();
    }
    if (kept_bytes > 0) RS_RETURN_IF_ERROR(checker_.add_records(space.first(kept_bytes)));
    context_.set_activity(Activity::kOutputWrite);
    return kept_bytes;
  };
  const auto produce_bytes = [&](uint64_t, std::span<std::byte> space) {
    return attach_failure_cause(produce_records(space), ErrorSource::kComputation);
  };
  return attach_failure_cause(
      writer.append_bounded_records(
          {size_bytes + get_pending_bytes(), produce_bytes, context_.get_stop_token(), is_last},
          output_buffer_),
      ErrorSource::kOutput);
}

Result<std::span<sort::Row>> RangeDeduplicator::filter_rows(
    std::span<sort::Row> rows, std::optional<std::string_view> previous_key) {
  RS_RETURN_IF_ERROR(input_checker_.add_rows(rows, previous_key));
  size_t kept_count = 0;
  uint64_t dropped_bytes = 0;
  for (const sort::Row row : rows) {
    RS_ASSIGN_OR_RETURN(const Bytes kept,
                        add_record(row.get_key(), row.get_record(), row.get_bytes()));
    if (kept.empty()) {
      dropped_bytes += row.get_record().size();
    } else {
      rows[kept_count++] = sort::Row(kept.data());
    }
  }
  RS_RETURN_IF_ERROR(context_.add_progress(dropped_bytes));
  return check_kept_rows(rows.first(kept_count));
}

Result<std::span<sort::Row>> RangeDeduplicator::finish_rows(std::span<sort::Row> rows) {
  const Bytes kept = filter_.take_pending_item();
  rows[0] = sort::Row(kept.data());
  return check_kept_rows(rows.first(kept.empty() ? 0 : 1));
}

// input_checker_ has compared the whole keys, so the truncated key of the predecessor suffices.
Result<std::span<sort::Row>> RangeDeduplicator::check_kept_rows(std::span<sort::Row> rows) {
  if (!rows.empty()) {
    RS_RETURN_IF_ERROR(checker_.add_rows(rows, checker_.get_state().summary.last_key()));
  }
  return rows;
}

}  // namespace rangesort::worker
