#include "input/sorted_ranges.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>

#include "output/block_checksums.h"
#include "output/output_format.h"
#include "sort/record_format.h"
#include "storage/url.h"
#include "text/part_decoder.h"

namespace rangesort::input {
namespace {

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

// Samples only save reads, so those that contradict the range are ignored.
void add_samples(const std::string& bytes, size_t key_size, bool is_text,
                 proto::SortedRange& range) {
  proto::KeySamples samples;
  if (!samples.ParseFromString(bytes) || samples.keys().empty()) return;
  for (std::string& key : *samples.mutable_keys()) {
    if (!is_text || key.size() > key_size) key.resize(key_size);
  }
  const auto& [offsets, keys] = std::tie(samples.offsets(), samples.keys());
  if (offsets.size() == keys.size() && offsets[0] > 0 && *offsets.rbegin() < range.unit_count() &&
      std::adjacent_find(offsets.begin(), offsets.end(), std::greater_equal()) == offsets.end() &&
      range.first_key() <= keys[0] && *keys.rbegin() <= range.last_key() &&
      std::is_sorted(keys.begin(), keys.end())) {
    *range.mutable_samples() = std::move(samples);
  }
}

using FilesByUrl = absl::flat_hash_map<std::string_view, proto::InputFile*>;

void describe_output(const ListedOutput& output, size_t key_size, const FilesByUrl& files) {
  const output::Manifest& manifest = output.manifest;
  const std::vector<output::ChecksumLocation> locations = output::locate_block_checksums(manifest);
  uint64_t end_ordinal = 0;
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
    add_samples(listed.key_samples, key_size, manifest.text.has_value(), range);
    range.set_max_row_bytes(manifest.max_row_bytes);
    range.set_block_digest(listed.block_digest);
    const output::ChecksumFile& checksums = manifest.checksum_files[locations[index].file_index];
    range.set_checksum_url(storage::join_url(output.url, checksums.path));
    range.set_checksum_file_bytes(checksums.size_bytes);
    range.set_checksum_offset_bytes(locations[index].offset_bytes);
  }
}

}  // namespace

void describe_sorted_ranges(const proto::RecordFormat& format, InputSelection& selection) {
  if (selection.outputs.empty()) return;
  const Result<output::OutputFormat> job_format = output::OutputFormat::parse(format);
  if (!job_format.ok()) return;
  FilesByUrl files;
  for (proto::InputFile& file : selection.files) {
    // Only a map confirms the hash from a checksum file.
    if (!file.sorted_output_url().empty() && file.expected_hashes().empty()) {
      files[file.url()] = &file;
    }
  }
  for (const ListedOutput& output : selection.outputs) {
    if (const std::optional<size_t> key_size = match_key(*job_format, output.manifest)) {
      describe_output(output, *key_size, files);
    }
  }
}

}  // namespace rangesort::input
