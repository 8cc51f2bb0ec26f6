#include "input/text_inspection.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "input/file_names.h"
#include "input/text_layout.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

// The headers of this many evenly spaced files show whether the first file is the exception.
constexpr size_t kComparedHeaderCount = 16;

using Files = std::vector<const proto::InputFile*>;

Result<proto::TextFormat::Kind> choose_kind(const Files& files, const InputSelection& selection,
                                            const proto::TextFormat& known_format) {
  // An empty file, such as a flag, has a say only if there are no others.
  std::vector<std::string> urls;
  for (const proto::InputFile* const file : files) urls.push_back(file->url());
  if (urls.empty() && known_format.kind() != proto::TextFormat::BY_EXTENSION) {
    return known_format.kind();
  }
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

// What is kept of a file's layout, whose list of names may be large.
struct FileColumns {
  const proto::InputFile* file = nullptr;
  std::string header;
  uint32_t column_count = 0;  // 0 for a bad file, which the caller's checks or its map report.
  size_t names_hash = 0;      // Includes column_count.
};

Result<std::vector<FileColumns>> read_columns(const text::TextFormat& format,
                                              std::span<const proto::InputFile* const> files) {
  std::vector<FileColumns> columns(files.size());
  RS_RETURN_IF_ERROR(run_in_parallel(files.size(), kComparedHeaderCount, [&](size_t index, size_t) {
    const Result<text::FileLayout> layout = read_text_layout(format, *files[index]);
    if (layout.ok()) {
      columns[index] = {files[index], layout->header, static_cast<uint32_t>(layout->column_count),
                        absl::HashOf(layout->column_names, layout->column_count)};
    }
    return keep_outage(layout.status());
  }));
  std::erase_if(columns, [](const FileColumns& file) { return file.column_count == 0; });
  return columns;
}

// Returns the first file that has any columns, or those of `names_hash`.
Result<FileColumns> find_first_columns(const text::TextFormat& format,
                                       std::span<const proto::InputFile* const> files,
                                       std::optional<size_t> names_hash) {
  for (size_t count = 1; !files.empty(); count = kComparedHeaderCount) {
    count = std::min(count, files.size());
    RS_ASSIGN_OR_RETURN(std::vector<FileColumns> batch, read_columns(format, files.first(count)));
    for (FileColumns& columns : batch) {
      if (!names_hash || columns.names_hash == names_hash) return std::move(columns);
    }
    files = files.subspan(count);
  }
  return FileColumns();
}

// The first file gives the columns, unless other columns have both more files and more bytes.
Result<FileColumns> choose_columns(const text::TextFormat& format, const Files& files) {
  RS_ASSIGN_OR_RETURN(FileColumns first, find_first_columns(format, files, std::nullopt));
  const std::span others(std::ranges::find(files, first.file), files.end());
  if (others.size() < 3) return first;
  Files sample;
  const size_t count = std::min(others.size(), kComparedHeaderCount);
  for (size_t index = 1; index < count; ++index) {
    sample.push_back(others[index * (others.size() - 1) / (count - 1)]);
  }
  RS_ASSIGN_OR_RETURN(std::vector<FileColumns> sampled_columns, read_columns(format, sample));
  sampled_columns.push_back(first);
  struct Total {
    size_t file_count = 0;
    uint64_t size_bytes = 0;
  };
  std::map<size_t, Total> totals;
  for (const FileColumns& columns : sampled_columns) {
    ++totals[columns.names_hash].file_count;
    totals[columns.names_hash].size_bytes += proto::get_stored_bytes(*columns.file);
  }
  size_t names_hash = first.names_hash;
  for (const FileColumns& columns : sampled_columns) {
    const Total& total = totals[columns.names_hash];
    if (total.file_count > totals[names_hash].file_count &&
        total.size_bytes > totals[names_hash].size_bytes) {
      names_hash = columns.names_hash;
    }
  }
  if (names_hash == first.names_hash) return first;
  return find_first_columns(format, others, names_hash);
}

struct InferredFormat {
  proto::RecordFormat format;
  std::string url;  // Of a file that shows it.
};

// `requested` may lack the kind and the columns.
Result<InferredFormat> infer_format(const proto::RecordFormat& requested, const Files& files,
                                    const InputSelection& selection,
                                    const proto::TextFormat& known_format) {
  InferredFormat inferred{requested, files.empty() ? "" : files[0]->url()};
  proto::TextFormat message = requested.text_format();
  if (message.kind() == proto::TextFormat::BY_EXTENSION) {
    RS_ASSIGN_OR_RETURN(const auto kind, choose_kind(files, selection, known_format));
    message.set_kind(kind);
  }
  RS_ASSIGN_OR_RETURN(text::TextSchema schema, text::read_schema(message, requested.key()));
  RS_ASSIGN_OR_RETURN(const text::TextFormat format, text::TextFormat::parse(schema.options));
  schema.options = format.get_canonical_options();
  if (format.has_quoted_fields() && schema.column_count == 0) {
    RS_ASSIGN_OR_RETURN(FileColumns columns, choose_columns(format, files));
    text::TextSchema known{schema.options, known_format.header(), known_format.column_count()};
    if (columns.file != nullptr) {
      inferred.url = columns.file->url();
      schema.header = std::move(columns.header);
      schema.column_count = columns.column_count;
    } else if (text::RecordSyntax::parse(known).ok()) {
      schema = std::move(known);
    }
  }
  RS_RETURN_IF_ERROR(text::RecordSyntax::parse(schema).status());
  inferred.format.set_key(schema.options.key);
  *inferred.format.mutable_text_format() = text::convert_to_message(schema);
  return inferred;
}

Files select_pinned_files(const proto::JobRecord& job, Files files) {
  absl::flat_hash_set<std::string> urls;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) urls.insert(file.url());
  // A repaired file is no late one.
  for (const proto::BadFile& file : job.provenance().bad_files()) urls.insert(file.url());
  std::erase_if(files, [&](const proto::InputFile* file) { return !urls.contains(file->url()); });
  return files;
}

}  // namespace

Result<proto::RecordFormat> resolve_text_format(const proto::JobRequest& request,
                                                const proto::JobRecord& known_job,
                                                bool is_own_listing, InputSelection& selection) {
  Files files;
  for (const proto::InputFile& file : selection.files) {
    if (classify_file(file) == NameKind::kData && !proto::is_empty_file(file) &&
        !selection.bad_files.contains(file.url())) {
      files.push_back(&file);
    }
  }
  const proto::TextFormat& known_format = known_job.request().text_format();
  const auto fits_job = [&](const Result<InferredFormat>& inferred) {
    return inferred.ok() && text::can_take_format(known_format, inferred->format);
  };
  proto::RecordFormat requested = proto::make_record_format(request);
  if (is_own_listing && request.has_requested_text_format()) {
    *requested.mutable_text_format() = request.requested_text_format();
  }
  const Result<InferredFormat> inferred = infer_format(requested, files, selection, known_format);
  RS_RETURN_IF_ERROR(keep_outage(inferred.status()));
  if (fits_job(inferred)) return inferred->format;

  proto::RecordFormat format = proto::make_record_format(request);
  if (!is_own_listing) {
    const Files pinned_files = select_pinned_files(known_job, std::move(files));
    const Result<InferredFormat> pinned =
        infer_format(requested, pinned_files, selection, known_format);
    RS_RETURN_IF_ERROR(keep_outage(pinned.status()));
    if (pinned_files.empty() || !fits_job(pinned)) {
      RS_RETURN_IF_ERROR(inferred.status());
      return inferred->format;
    }
    format = pinned->format;
  }
  if (inferred.ok()) {
    selection.refusals.add_refusal(inferred->url,
                                   "has another format or other columns than the output's job; "
                                   "skip it with --exclude, or cancel that job");
  } else {
    selection.refusals.add_error(inferred.status());
  }
  return format;
}

}  // namespace rangesort::input
