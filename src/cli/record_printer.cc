#include "cli/record_printer.h"

#include <absl/strings/escaping.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include "cli/splice_writer.h"
#include "monitoring/status_json.h"
#include "output/columns.h"
#include "output/deduplicated_read.h"
#include "output/json_document.h"
#include "output/record_visitor.h"
#include "output/row_writer.h"

namespace rangesort::cli {
namespace {

using Json = nlohmann::ordered_json;
using output::ChangeEncoding;

Json describe_record(const output::OutputFormat& format, const sort::RowContent& row) {
  Json object = {{"key", format.format_key(row.key)}};
  if (format.is_text()) {
    object["record"] = output::encode_bytes(std::string(row.record));
  } else {
    object["hex"] = absl::BytesToHexString({row.record.data(), row.record.size()});
  }
  return object;
}

}  // namespace

Result<ChangeEncoding> RecordPrinter::choose_raw_encoding() const {
  if (options_.marks_changes) return ChangeEncoding::kSuffix;
  if (feed_ == nullptr || (options_.change_kind && !options_.row_format)) {
    return ChangeEncoding::kRecord;
  }
  if (reader_.get_format().is_text()) return ChangeEncoding::kColumn;
  return absl::InvalidArgumentError(
      "raw records do not show whether they were inserted or deleted: add --format csv, --format "
      "jsonl, or --changes insert or delete");
}

Status RecordPrinter::read_records(const output::RecordConsumer& consume) const {
  const auto read_selection = [&](const output::RecordConsumer& consume_selected) {
    return reader_.read_records(selection_, consume_selected);
  };
  if (!duplicate_rule_) return read_selection(consume);
  return output::read_deduplicated_records(*duplicate_rule_, reader_.get_format(), read_selection,
                                           consume);
}

Status RecordPrinter::read_chunks(ChangeEncoding encoding,
                                  const output::RecordConsumer& consume) const {
  return feed_ == nullptr
             ? read_records(consume)
             : feed_->read_changes(selection_, options_.change_kind, encoding, consume);
}

Status RecordPrinter::print_raw_records() const {
  const output::OutputFormat& format = reader_.get_format();
  RS_ASSIGN_OR_RETURN(const ChangeEncoding encoding, choose_raw_encoding());
  if (!format.is_text() && ::isatty(STDOUT_FILENO) == 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "standard output is a terminal and raw records are binary: redirect it, or "
                      "add --format csv");
  }
  std::string header;
  if (format.is_text() && !options_.omits_header) {
    header = encoding == ChangeEncoding::kColumn ? output::make_change_header(format.get_syntax())
                                                 : format.get_syntax().layout.header;
  }
  const auto write_header = [&] {
    return header.empty() ? Status() : console::write_output(std::exchange(header, {}));
  };
  SpliceWriter splice_writer;
  RS_RETURN_IF_ERROR(read_chunks(encoding, [&](const output::RecordChunk& chunk) {
    RS_RETURN_IF_ERROR(write_header());
    const std::string_view records(reinterpret_cast<const char*>(chunk.records.data()),
                                   chunk.records.size());
    return options_.splices_output ? splice_writer.write_output(records)
                                   : console::write_output(records);
  }));
  return write_header();
}

Status RecordPrinter::print_rows(output::RowFormat format,
                                 const std::vector<sort::KeyField>& columns) const {
  const sort::RecordLayout& layout = reader_.get_format().get_layout();
  std::optional<sort::KeyField> change_field;
  if (feed_ != nullptr) {
    change_field = output::make_change_field(layout.get_record_size(),
                                             output::list_table_fields(layout, columns));
  }
  const output::RowFormatter formatter(format, layout, columns, change_field);
  output::RowWriter writer(formatter, formatter.get_record_size(), console::write_output,
                           options_.omits_header);
  RS_RETURN_IF_ERROR(read_chunks(ChangeEncoding::kSuffix, [&](const output::RecordChunk& chunk) {
    return writer.add_records(chunk);
  }));
  return writer.finish();
}

Status RecordPrinter::print_json(const client::OutputUrls& urls) const {
  const output::OutputFormat& format = reader_.get_format();
  uint64_t record_count = 0;
  const auto print_objects = [&](std::span<const std::byte> records, std::string_view change) {
    std::string text;
    RS_RETURN_IF_ERROR(output::visit_records(format, records, [&](const sort::RowContent& row) {
      Json object = describe_record(format, row);
      if (!change.empty()) object["_change"] = change;
      if (record_count++ > 0) text += ',';
      text += monitoring::serialize_json(object);
    }));
    return console::write_output(text);
  };
  const auto print_chunk = [&](const output::RecordChunk& chunk) {
    return print_objects(chunk.records, "");
  };
  const auto print_change = [&](output::ChangeKind kind, std::string_view record) {
    return print_objects(std::as_bytes(std::span(record)), output::get_change_name(kind));
  };
  RS_RETURN_IF_ERROR(console::write_output(R"({"records":[)"));
  Status status = urls.explain_error(
      feed_ == nullptr ? read_records(print_chunk)
                       : feed_->visit_changes(selection_, options_.change_kind, print_change));
  const Json error = status.ok() ? Json() : console::convert_error_to_json(status);
  RS_RETURN_IF_ERROR(console::write_output(fmt::format(
      "],\"record_count\":{},\"error\":{}}}\n", record_count, monitoring::serialize_json(error))));
  return status;
}

}  // namespace rangesort::cli
