#include "tools/duplicate_scan.h"

#include "output/record_visitor.h"

namespace rangesort::tools {

Result<std::unique_ptr<DuplicateScanner>> DuplicateScanner::create(const proto::ScanTask& task,
                                                                   proto::ScanSummary& summary) {
  proto::RecordFormat message;
  message.set_key(task.key());
  message.set_record_size(task.record_size());
  if (task.has_text_format()) *message.mutable_text_format() = task.text_format();
  RS_ASSIGN_OR_RETURN(output::OutputFormat format, output::OutputFormat::parse(message));
  RS_ASSIGN_OR_RETURN(auto rule, output::DuplicateRule::parse(task.deduplication(), format));
  return std::make_unique<DuplicateScanner>(std::move(rule), std::move(format), summary);
}

Status DuplicateScanner::add_row(const sort::RowContent& row) {
  RS_ASSIGN_OR_RETURN(const bool is_new,
                      filter_.is_new_record(row.key, std::as_bytes(std::span(row.record))));
  if (!is_new) summary_.set_duplicate_count(summary_.duplicate_count() + 1);
  return {};
}

Status DuplicateScanner::add_records(std::span<const std::byte> records) {
  Status status;
  RS_RETURN_IF_ERROR(output::visit_records(format_, records, [&](const sort::RowContent& row) {
    if (status.ok()) status = add_row(row);
  }));
  return status;
}

}  // namespace rangesort::tools
