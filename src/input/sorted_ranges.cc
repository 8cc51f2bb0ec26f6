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
// Of the retracted indexes in all files of one external run. With a copy in each file, maps can
// replace the run.
constexpr uint64_t kMaxCopiedIndexCount = 100'000;

bool has_job_key(const output::OutputFormat& job, const output::Manifest& manifest) {
  const Result<output::OutputFormat> format = output::OutputFormat::parse(manifest);
  return format.ok() && format->is_sorted_as(job);
}

// Returns the size to which the output's normalized keys are cut to give the job's, if there is
// one.
std::optional<size_t> match_key(const output::OutputFormat& job, const output::Manifest& manifest) {
  if (!has_job_key(job, manifest) ||
      manifest.block_record_count != output::get_block_record_count(manifest.record_size)) {
    return std::nullopt;
  }
  if (!job.is_text()) return job.get_layout().get_key_size();
  // The plan reserves memory by this size; see partition::select_external_runs.
  return manifest.max_row_bytes > 0 ? std::optional(sort::kMaxCutKeySize) : std::nullopt;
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

// The job's file for each range of an output, or null if it reads none.
using RangeFiles = std::vector<proto::InputFile*>;

RangeFiles find_range_files(const ListedOutput& output,
                            const absl::flat_hash_map<std::string_view, proto::InputFile*>& files) {
  RangeFiles range_files;
  for (const output::ManifestRange& range : output.manifest.ranges) {
    const auto file = files.find(storage::join_url(output.url, range.path));
    range_files.push_back(file == files.end() ? nullptr : file->second);
  }
  return range_files;
}

// Requires: no element of `files` is null.
void describe_sources(const ListedOutput& output, uint32_t first_index, const RangeFiles& files) {
  const output::Manifest& manifest = output.manifest;
  // Long rows may not fit in a reducer's stream, so maps must be able to replace their run.
  const bool omits_copies =
      files.size() * manifest.retracted_sources.size() > kMaxCopiedIndexCount &&
      manifest.max_row_bytes <= text::kMaxSmallRecordBytes;
  for (size_t index = 0; index < files.size(); ++index) {
    const output::ManifestRange& range = manifest.ranges[index];
    proto::RangeSources& sources = *files[index]->mutable_sources();
    sources.set_first_index(first_index);
    proto::SourceColumnFile& column = *sources.mutable_column();
    column.set_record_count(range.record_count);
    column.set_source_count(std::max(manifest.source_count, 1U));
    if (column.source_count() > 1) {
      // The seed ties the file to its range, so any version will do.
      column.set_url(storage::join_url(output.url, range.sources.path));
      column.set_seed(range.sources.seed);
    }
    if (index > 0 && omits_copies && files[index]->has_sorted_range()) continue;
    for (const output::RetractedSource& source : manifest.retracted_sources) {
      sources.add_retracted_indexes(source.index);
      if (index > 0) continue;
      sources.set_retracted_count(sources.retracted_count() + source.record_count);
      sources.set_retracted_checksum(sources.retracted_checksum() + source.checksum);
    }
  }
}

void describe_order(const ListedOutput& output, size_t key_size, int sample_stride,
                    const RangeFiles& files) {
  const output::Manifest& manifest = output.manifest;
  const std::vector<output::ChecksumLocation> locations = output::locate_block_checksums(manifest);
  uint64_t end_ordinal = 0;
  for (size_t index = 0; index < manifest.ranges.size(); ++index) {
    const output::ManifestRange& listed = manifest.ranges[index];
    const uint64_t unit_count =
        manifest.count_units(listed) - (manifest.text ? manifest.text->header.size() : 0);
    end_ordinal += unit_count;
    if (files[index] == nullptr) continue;
    output::describe_range_content(manifest, listed, *files[index]);
    files[index]->set_is_size_estimated(false);
    proto::SortedRange& range = *files[index]->mutable_sorted_range();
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
  }
}

// Only a map confirms the hash from a checksum file.
bool needs_map(const proto::InputFile* file) {
  return file != nullptr && !file->expected_hashes().empty();
}

// The dataset knows neither the sources of `output` nor its source column.
void check_dataset_sources(const proto::JobRequest& request, const ListedOutput& output,
                           const RangeFiles& files, RefusalList& refusals) {
  const auto is_new = [](const proto::InputFile* file) { return file && !file->is_accepted(); };
  if (std::ranges::none_of(files, is_new)) return;
  if (!output.manifest.retracted_sources.empty()) {
    refusals.add_refusal(output.url,
                         "its range files hold retracted records, so they cannot be sources of a "
                         "dataset; use `dataset export` first");
  } else if (request.input_options().duplicate_files() != proto::DUPLICATES_KEEP) {
    refusals.add_refusal(output.url, "{}", kSortedOutputInDataset);
  }
}

}  // namespace

void describe_sorted_ranges(const proto::JobRequest& request, InputSelection& selection) {
  if (selection.outputs.empty()) return;
  const Result<output::OutputFormat> job_format =
      output::OutputFormat::parse(proto::make_record_format(request));
  if (!job_format.ok()) return;
  absl::flat_hash_map<std::string_view, proto::InputFile*> files_by_url;
  for (proto::InputFile& file : selection.files) {
    if (!file.sorted_output_url().empty()) files_by_url[file.url()] = &file;
  }
  uint64_t sample_bytes = 0;
  for (const ListedOutput& output : selection.outputs) {
    for (const output::ManifestRange& range : output.manifest.ranges)
      sample_bytes += range.key_samples.size();
  }
  const auto sample_stride = static_cast<int>(sample_bytes / kMaxSampleBytes + 1);
  uint32_t source_count = 0;
  for (const ListedOutput& output : selection.outputs) {
    const bool has_retractions = !output.manifest.retracted_sources.empty();
    // Except in a compaction, a dataset takes each range file as a source, whose digest it needs.
    const RangeFiles files = find_range_files(output, files_by_url);
    if (request.has_dataset() && !output.is_version_pinned) {
      check_dataset_sources(request, output, files, selection.refusals);
      continue;
    }
    if (job_format->is_text() && has_job_key(*job_format, output.manifest)) {
      for (proto::InputFile* const file : files) {
        if (file != nullptr) file->set_has_job_key(true);
      }
    }
    const std::optional<size_t> key_size = match_key(*job_format, output.manifest);
    const bool is_mapped = !key_size || std::ranges::any_of(files, needs_map);
    if (!is_mapped) describe_order(output, *key_size, sample_stride, files);
    if (files.empty() || (!request.stores_sources() && !has_retractions)) continue;
    if (std::ranges::count(files, nullptr) > 0) {
      selection.refusals.add_refusal(
          output.url, "the job needs its source column, and so all of range_count={}",
          files.size());
    } else if (is_mapped && request.stores_sources() && !job_format->is_text()) {
      // Unlike a row, a record of a run has no room for an index.
      selection.refusals.add_refusal(output.url,
                                     "a compaction keeps its source column, which needs key={} and "
                                     "block checksums, which release 1.0 did not write",
                                     request.key());
    } else {
      describe_sources(output, source_count, files);
      if (request.stores_sources()) source_count += files[0]->sources().column().source_count();
    }
  }
}

}  // namespace rangesort::input
