#include "output/output_reader.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "base/parallel.h"
#include "base/sizes.h"
#include "base/units.h"
#include "output/key_list_search.h"
#include "output/manifest.h"
#include "sort/row.h"
#include "text/record_defect.h"

namespace rangesort::output {
namespace {

// Keeps a disk or an object store busy. Merged streams share it in proportion to their sizes.
constexpr uint64_t kReadAheadBytes = 48 * kMiB;
// With fewer chunks, cores are idle behind the slowest one. See journal/text-readers.md.
constexpr uint64_t kCompressedTextReadAheadBytes = 128 * kMiB;
constexpr uint64_t kMinStreamReadAheadBytes = 2 * kMiB;
// Lowers that minimum for many outputs. A stream reads whole blocks in any case.
constexpr uint64_t kMaxTotalReadAheadBytes = 128 * kMiB;
// Whatever its read-ahead, a stream holds its current block, the next two, and their checksums.
constexpr uint64_t kMinOutputMemoryBytes = 5 * kMiB / 4;
// A stream's buffers also hold the chunks that its consumer has not released.
constexpr uint64_t kMemoryBytesPerReadAheadByte = 4;
constexpr uint64_t kBaseMemoryBytes = 16 * kMiB;

std::string describe_format(const Manifest& manifest) {
  if (!manifest.text) {
    return fmt::format("key={} and record_size={}", manifest.key, manifest.record_size);
  }
  const auto& [options, header, column_count] = *manifest.text;
  return fmt::format("key={} and input_format={} (delimiter={} null={} column_count={} header={})",
                     manifest.key, text::get_format_name(options.kind),
                     text::quote_value(options.delimiter.value_or("")),
                     text::quote_value(options.null_text), column_count, text::quote_value(header));
}

// Returns the format of the first output that has columns, or of the first of all.
Result<OutputFormat> find_common_format(std::span<const OutputReader::Output> outputs) {
  const auto with_columns = std::ranges::find_if(outputs, [](const OutputReader::Output& output) {
    return !output.manifest.text || output.manifest.text->column_count > 0;
  });
  const OutputReader::Output& first = with_columns == outputs.end() ? outputs[0] : *with_columns;
  RS_ASSIGN_OR_RETURN(OutputFormat common_format, OutputFormat::parse(first.manifest));
  for (const auto& [url, manifest, is_late, omitted_sources] : outputs) {
    RS_ASSIGN_OR_RETURN(const OutputFormat format, OutputFormat::parse(manifest));
    if (common_format.can_merge_with(format)) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "output={} has {}, but output={} has {}: they cannot be merged", url,
                      describe_format(manifest), first.url, describe_format(first.manifest));
  }
  return common_format;
}

// Empty outputs give no boundaries for shards. If all first outputs are empty, the oldest late one
// with records stands in, so that later ones still move no record.
std::vector<bool> mark_late_outputs(std::span<const OutputReader::Output> outputs) {
  std::vector<bool> is_late;
  for (const OutputReader::Output& output : outputs) is_late.push_back(output.is_late);
  if (std::ranges::count(is_late, false) == 0) return is_late;
  std::optional<size_t> oldest_index;
  for (size_t index = 0; index < outputs.size(); ++index) {
    const Manifest& manifest = outputs[index].manifest;
    if (manifest.record_count == 0) continue;
    if (!is_late[index]) return is_late;
    if (!oldest_index || manifest.commit_unix_ms < outputs[*oldest_index].manifest.commit_unix_ms) {
      oldest_index = index;
    }
  }
  if (oldest_index) is_late[*oldest_index] = false;
  return is_late;
}

// The open files of one read, and the searches in them.
struct OpenOutputs {
  OpenOutputs(std::span<const OutputReader::Output> outputs, const OutputFormat& format) {
    locators.reserve(outputs.size());
    for (const OutputReader::Output& output : outputs) {
      locators.emplace_back(files.emplace_back(output.url, output.manifest, output.omitted_sources),
                            format, outputs.size());
    }
  }

  std::deque<OutputFiles> files;
  std::vector<RecordLocator> locators;
};

// Returns the parts of each output, whose ranges it opens.
Result<std::vector<std::vector<OutputPart>>> open_parts(std::span<const SelectedInterval> intervals,
                                                        const KeyList* key_list,
                                                        const OutputFormat& format,
                                                        OpenOutputs& outputs) {
  std::vector<OutputPart> parts(intervals.size());
  if (key_list != nullptr) {
    RS_ASSIGN_OR_RETURN(parts, locate_listed_keys(*key_list, intervals, format, outputs.files));
  } else {
    RS_RETURN_IF_ERROR(visit_intervals(intervals, [&](size_t index) -> Status {
      const auto& [output_index, positions] = intervals[index];
      RS_ASSIGN_OR_RETURN(const auto units, outputs.locators[output_index].locate_units(positions));
      parts[index] = {output_index, positions, units};
      return {};
    }));
  }
  outputs.locators.clear();
  std::vector<std::vector<OutputPart>> groups;
  for (const OutputPart& part : parts) {
    if (groups.empty() || groups.back()[0].output_index != part.output_index) groups.emplace_back();
    groups.back().push_back(part);
  }
  RS_RETURN_IF_ERROR(run_in_parallel(groups.size(), kOutputConcurrency, [&](size_t index, size_t) {
    for (const OutputPart& part : groups[index]) {
      RS_RETURN_IF_ERROR(outputs.files[part.output_index].open_ranges(part.positions));
    }
    return Status();
  }));
  return groups;
}

uint64_t sum_counts(std::span<const OutputPart> parts, RecordInterval OutputPart::*interval) {
  uint64_t count = 0;
  for (const OutputPart& part : parts) count += (part.*interval).get_count();
  return count;
}

RecordConsumer filter_listed_keys(const KeyList& keys, const RecordConsumer& consume) {
  return [&keys, &consume, selected = std::string(),
          buffers = ChunkBuffers()](const RecordChunk& chunk) mutable -> Status {
    selected.clear();
    RS_RETURN_IF_ERROR(keys.select_records(chunk.records, selected));
    if (selected.empty()) return {};
    RS_ASSIGN_OR_RETURN(const RecordChunk copy, buffers.copy_records(selected));
    return consume(copy);
  };
}

}  // namespace

Result<OutputReader> OutputReader::create(std::vector<Output> outputs, uint64_t memory_bytes) {
  const uint64_t required_bytes = kBaseMemoryBytes + outputs.size() * kMinOutputMemoryBytes;
  if (required_bytes > memory_bytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "a merge of output_count={} needs --memory {}MiB, but has {}: read fewer "
                      "partitions or outputs at once, or merge them with a job",
                      outputs.size(), divide_rounding_up(required_bytes, kMiB),
                      format_binary_size(memory_bytes));
  }
  RS_ASSIGN_OR_RETURN(OutputFormat format, find_common_format(outputs));
  return OutputReader(std::move(outputs), std::move(format),
                      std::min(kMaxTotalReadAheadBytes,
                               (memory_bytes - required_bytes) / kMemoryBytesPerReadAheadByte));
}

Result<OutputReader> OutputReader::open(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(Manifest manifest, read_required_manifest(output_url));
  return create({{output_url, std::move(manifest)}});
}

Result<std::string> OutputReader::get_columns() const {
  const Output* first = nullptr;
  for (const Output& output : outputs_) {
    if (output.manifest.columns.empty()) continue;
    if (first == nullptr) first = &output;
    if (output.manifest.columns != first->manifest.columns) {
      return make_error(
          StatusCode::kInvalidArgument,
          "output={} has columns={}, but output={} has columns={}: choose with --columns",
          output.url, output.manifest.columns, first->url, first->manifest.columns);
    }
  }
  return first == nullptr ? "" : first->manifest.columns;
}

Status OutputReader::check_files() const {
  for (const auto& [url, manifest, is_late, omitted_sources] : outputs_) {
    RS_RETURN_IF_ERROR(
        OutputFiles(url, manifest, omitted_sources).open_ranges({0, manifest.record_count}));
  }
  return absl::OkStatus();
}

Result<text::KeyInterval> OutputReader::find_shard_keys(const RecordSelection& selection) const {
  OpenOutputs open(outputs_, format_);
  return locate_shard_keys(selection, format_, open.locators, mark_late_outputs(outputs_));
}

Status OutputReader::read_records(const RecordSelection& selection,
                                  const RecordConsumer& consume) const {
  OpenOutputs open(outputs_, format_);
  RS_ASSIGN_OR_RETURN(
      const std::vector<SelectedInterval> intervals,
      locate_selection(selection, format_, open.locators, mark_late_outputs(outputs_)));
  RS_ASSIGN_OR_RETURN(const auto groups, open_parts(intervals, selection.key_list, format_, open));
  if (groups.empty()) return {};
  uint64_t record_count = 0;
  uint64_t unit_count = 0;
  for (const std::vector<OutputPart>& parts : groups) {
    record_count += sum_counts(parts, &OutputPart::positions);
    unit_count += sum_counts(parts, &OutputPart::units);
  }
  const bool merges_rows = format_.is_text() && groups.size() > 1;
  // A row has a header and a key beside its record.
  const uint64_t memory_factor =
      merges_rows ? 2 + 2 * sort::kRowHeaderBytes * record_count / unit_count : 1;
  const uint64_t read_ahead_bytes = max_read_ahead_bytes_ / memory_factor;
  const uint64_t min_share_bytes =
      std::clamp(read_ahead_bytes / outputs_.size(), kKiB, kMinStreamReadAheadBytes);
  const bool is_compressed_text = format_.is_text() && outputs_[0].manifest.is_compressed();
  const uint64_t shared_bytes = std::min(
      is_compressed_text ? kCompressedTextReadAheadBytes : kReadAheadBytes, read_ahead_bytes);
  std::vector<RecordStream> streams;
  streams.reserve(groups.size());
  for (const std::span<const OutputPart> parts : groups) {
    const uint64_t share_bytes =
        __uint128_t{shared_bytes} * sum_counts(parts, &OutputPart::units) / unit_count;
    RecordStream& stream = streams.emplace_back(
        open.files[parts[0].output_index], parts[0].units, std::max(share_bytes, min_share_bytes),
        /*checks_last_file=*/!selection.has_key(), merges_rows ? &format_.get_syntax() : nullptr);
    for (const OutputPart& part : parts.subspan(1)) stream.append_positions(part.units);
    RS_RETURN_IF_ERROR(stream.start_reads());
  }
  const RecordConsumer target = selection.key_list == nullptr
                                    ? std::cref(consume)
                                    : filter_listed_keys(*selection.key_list, consume);
  Status status = streams.size() == 1 ? copy_stream(streams[0], target)
                  : merges_rows       ? merge_row_streams(streams, target)
                                      : merge_streams(format_.get_layout(), streams, target);
  if (!absl::IsNotFound(status)) return status;
  return change_error_code(status, StatusCode::kDataLoss);  // Deleted since open_ranges.
}

}  // namespace rangesort::output
