#include "input/sorted_ranges.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>

#include "output/block_checksums.h"
#include "output/output_format.h"
#include "proto/record_sizes.h"
#include "sort/record_format.h"
#include "storage/url.h"
#include "text/part_decoder.h"

namespace rangesort::input {
namespace {

// Of all outputs of a job, whose state holds them.
constexpr uint64_t kMaxSampleBytes = 16 * kMiB;

// Returns the size to which the output's normalized keys are cut to give the job's, if there is
// one.
std::optional<size_t> match_key(const output::OutputFormat& job, const output::Manifest& manifest) {
  const Result<output::OutputFormat> format = output::OutputFormat::parse(manifest);
  if (!format.ok() || !format->is_sorted_as(job) ||
      manifest.block_record_count != output::get_block_record_count(manifest.record_size)) {
    return std::nullopt;
  }
  if (!job.is_text()) return job.get_layout().get_key_size();
  // A reducer holds several rows of each output, and a search needs one to start in each block.
  const bool has_short_rows =
      manifest.max_row_bytes > 0 && manifest.max_row_bytes <= text::kMaxSmallRecordBytes;
  return has_short_rows ? std::optional(sort::kMaxCutKeySize) : std::nullopt;
}

// Takes every stride-th sample. They only save reads, so those that contradict the range are
// ignored.
void add_samples(const std::string& bytes, size_t key_size, bool is_text, int stride,
                 proto::SortedRange& range) {
  proto::KeySamples listed;
  if (!listed.ParseFromString(bytes) || listed.keys_size() != listed.offsets_size()) return;
  proto::KeySamples samples;
  for (int index = stride - 1; index < listed.keys_size(); index += stride) {
    std::string& key = *listed.mutable_keys(index);
    if (!is_text || key.size() > key_size) key.resize(key_size);
    samples.add_keys(std::move(key));
    samples.add_offsets(listed.offsets(index));
  }
  const auto& [offsets, keys] = std::tie(samples.offsets(), samples.keys());
  if (!keys.empty() && offsets[0] > 0 && *offsets.rbegin() < range.unit_count() &&
      std::adjacent_find(offsets.begin(), offsets.end(), std::greater_equal()) == offsets.end() &&
      range.first_key() <= keys[0] && *keys.rbegin() <= range.last_key() &&
      std::is_sorted(keys.begin(), keys.end())) {
    range.set_samples(samples.SerializeAsString());
  }
}

void add_retractions(const output::Manifest& manifest, proto::Retractions& retractions) {
  for (const output::RetractedSource& source : manifest.retracted_sources) {
    retractions.add_source_indexes(source.index);
    retractions.set_record_count(retractions.record_count() + source.record_count);
    retractions.set_checksum(retractions.checksum() + source.checksum);
  }
}

// The seed ties the file to its range, so any version will do.
void add_source_column(const ListedOutput& output, const output::ManifestRange& range,
                       proto::SourceColumnFile& column) {
  column.set_record_count(range.record_count);
  column.set_source_count(std::max(output.manifest.source_count, 1U));
  if (column.source_count() == 1) return;
  column.set_url(storage::join_url(output.url, range.sources.path));
  column.set_seed(range.sources.seed);
}

using FilesByUrl = absl::flat_hash_map<std::string_view, proto::InputFile*>;

// Returns the number of files that it has described.
size_t describe_output(const ListedOutput& output, size_t key_size, int sample_stride,
                       bool needs_sources, const FilesByUrl& files) {
  const output::Manifest& manifest = output.manifest;
  const std::vector<output::ChecksumLocation> locations = output::locate_block_checksums(manifest);
  uint64_t end_ordinal = 0;
  size_t file_count = 0;
  for (size_t index = 0; index < manifest.ranges.size(); ++index) {
    const output::ManifestRange& listed = manifest.ranges[index];
    const uint64_t unit_count =
        manifest.count_units(listed) - (manifest.text ? manifest.text->header.size() : 0);
    end_ordinal += unit_count;
    const auto file = files.find(storage::join_url(output.url, listed.path));
    if (file == files.end()) continue;
    output::describe_range_content(manifest, listed, *file->second);
    file->second->set_is_size_estimated(false);
    proto::SortedRange& range = *file->second->mutable_sorted_range();
    range.set_first_ordinal(end_ordinal - unit_count);
    range.set_unit_count(unit_count);
    range.set_record_count(listed.record_count);
    range.set_first_key(listed.first_key.substr(0, key_size));
    range.set_last_key(listed.last_key.substr(0, key_size));
    add_samples(listed.key_samples, key_size, manifest.text.has_value(), sample_stride, range);
    range.set_max_row_bytes(manifest.max_row_bytes);
    range.set_block_digest(listed.block_digest);
    const output::ChecksumFile& checksums = manifest.checksum_files[locations[index].file_index];
    range.set_checksum_url(storage::join_url(output.url, checksums.path));
    range.set_checksum_file_bytes(checksums.size_bytes);
    range.set_checksum_offset_bytes(locations[index].offset_bytes);
    if (needs_sources) add_source_column(output, listed, *range.mutable_sources());
    if (needs_sources && index == 0) add_retractions(manifest, *range.mutable_retractions());
    ++file_count;
  }
  return file_count;
}

}  // namespace

void describe_sorted_ranges(const proto::JobRequest& request, InputSelection& selection) {
  if (selection.outputs.empty()) return;
  const Result<output::OutputFormat> job_format =
      output::OutputFormat::parse(proto::make_record_format(request));
  if (!job_format.ok()) return;
  FilesByUrl files;
  for (proto::InputFile& file : selection.files) {
    // Only a map confirms the hash from a checksum file.
    if (!file.sorted_output_url().empty() && file.expected_hashes().empty()) {
      files[file.url()] = &file;
    }
  }
  uint64_t sample_bytes = 0;
  for (const ListedOutput& output : selection.outputs) {
    for (const output::ManifestRange& range : output.manifest.ranges)
      sample_bytes += range.key_samples.size();
  }
  const auto sample_stride = static_cast<int>(sample_bytes / kMaxSampleBytes + 1);
  for (const ListedOutput& output : selection.outputs) {
    // Except in a compaction, a dataset takes each range file as a source, whose digest it needs.
    if (request.has_dataset() && !output.is_version_pinned) continue;
    const bool needs_sources =
        request.stores_sources() || !output.manifest.retracted_sources.empty();
    const std::optional<size_t> key_size = match_key(*job_format, output.manifest);
    const size_t file_count =
        key_size ? describe_output(output, *key_size, sample_stride, needs_sources, files) : 0;
    if (needs_sources && file_count < output.manifest.ranges.size()) {
      selection.refusals.add_refusal(
          output.url,
          "{}, which needs its own key={}, block checksums, which release 1.0 did not write, and "
          "records of at most {} bytes with their keys; for another key, run `dataset compact` "
          "first, and otherwise use `read | sort --input -`",
          request.stores_sources() ? "a compaction keeps its source column"
                                   : "the job must omit its retracted records",
          output.manifest.key, text::kMaxSmallRecordBytes);
    }
  }
}

}  // namespace rangesort::input
