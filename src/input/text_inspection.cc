#include "input/text_inspection.h"

#include <string>
#include <vector>

#include "base/refusal_reason.h"
#include "input/file_names.h"
#include "input/text_layout.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"

namespace rangesort::input {
namespace {

// With --max-bad-files, all files may be bad, and they are read one after another here.
constexpr size_t kMaxFailedReadCount = 100;

using Files = std::vector<const proto::InputFile*>;

Result<proto::TextFormat::Kind> choose_kind(const Files& files, const InputSelection& selection,
                                            const proto::TextFormat* known_format) {
  // An empty file, such as a flag, has a say only if there are no others.
  std::vector<std::string> urls;
  for (const proto::InputFile* const file : files) urls.push_back(file->url());
  if (urls.empty() && known_format != nullptr) return known_format->kind();
  if (urls.empty() && !selection.files.empty()) urls.push_back(selection.files.front().url());
  if (!urls.empty()) {
    RS_ASSIGN_OR_RETURN(const text::FormatKind kind, text::choose_format(urls));
    return text::convert_to_message(kind);
  }
  for (const ListedOutput& output : selection.outputs) {
    if (output.manifest.text) return text::convert_to_message(output.manifest.text->options.kind);
  }
  RS_RETURN_IF_ERROR(selection.omissions.get_status());
  RS_RETURN_IF_ERROR(selection.refusals.get_status());
  return attach_reason(
      absl::InvalidArgumentError("no input file shows the format; set --input-format"),
      kReasonNoFiles);
}

// Passes over a bad file, which the caller's checks or its map report.
Result<text::FileLayout> find_columns(const text::TextFormat& format, const Files& files) {
  size_t failed_count = 0;
  for (const proto::InputFile* const file : files) {
    Result<text::FileLayout> layout = read_text_layout(format, *file);
    RS_RETURN_IF_ERROR(keep_outage(layout.status()));
    if (layout.ok() && layout->column_count > 0) return layout;
    if (!layout.ok() && ++failed_count == kMaxFailedReadCount) break;
  }
  return text::FileLayout();
}

}  // namespace

Result<proto::RecordFormat> resolve_text_format(const proto::JobRequest& request,
                                                const InputSelection& selection,
                                                const proto::TextFormat* known_format) {
  Files files;
  for (const proto::InputFile& file : selection.files) {
    if (classify_file(file) == NameKind::kData && !proto::is_empty_file(file) &&
        !selection.bad_files.contains(file.url())) {
      files.push_back(&file);
    }
  }
  proto::TextFormat message = request.text_format();
  if (message.kind() == proto::TextFormat::BY_EXTENSION) {
    RS_ASSIGN_OR_RETURN(const auto kind, choose_kind(files, selection, known_format));
    message.set_kind(kind);
  }
  RS_ASSIGN_OR_RETURN(text::TextSchema schema, text::read_schema(message, request.key()));
  RS_ASSIGN_OR_RETURN(const text::TextFormat format, text::TextFormat::parse(schema.options));
  schema.options = format.get_canonical_options();
  if (format.has_quoted_fields() && schema.column_count == 0) {
    RS_ASSIGN_OR_RETURN(text::FileLayout layout, find_columns(format, files));
    if (known_format != nullptr) {
      const Result<text::RecordSyntax> known = text::RecordSyntax::parse(
          text::TextSchema{schema.options, known_format->header(), known_format->column_count()});
      if (known.ok() && text::check_same_columns(known->layout, "", layout).ok()) {
        layout = known->layout;
      }
    }
    schema.header = std::move(layout.header);
    schema.column_count = layout.column_count;
  }
  RS_RETURN_IF_ERROR(text::RecordSyntax::parse(schema).status());
  proto::RecordFormat resolved = proto::make_record_format(request);
  resolved.set_key(schema.options.key);
  *resolved.mutable_text_format() = text::convert_to_message(schema);
  return resolved;
}

}  // namespace rangesort::input
