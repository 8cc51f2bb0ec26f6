#include "output/manifest_warnings.h"

#include <functional>

#include "proto/input_file.h"

namespace rangesort::output {

FileVersion get_file_version(const proto::SourceFile& file) {
  return {file.url(), proto::get_stored_bytes(file), file.version()};
}

std::vector<LateFile> list_late_files(const Manifest& manifest) {
  std::vector<LateFile> files = manifest.late_file_details;
  std::erase_if(files, std::mem_fn(&LateFile::is_copy));
  absl::flat_hash_set<std::string_view> urls;
  for (const LateFile& file : manifest.late_file_details) urls.insert(file.url);
  for (const std::string& url : manifest.late_files) {
    if (!urls.contains(url)) files.push_back({.url = url});
  }
  return files;
}

void remove_held_late_files(const FileVersions& held_files, Manifest& manifest) {
  manifest.late_file_details = list_late_files(manifest);
  std::erase_if(manifest.late_file_details, [&](const LateFile& file) {
    return held_files.contains(FileVersion(file.url, file.size_bytes, file.version));
  });
  absl::flat_hash_set<std::string_view> urls;
  for (const LateFile& file : manifest.late_file_details) urls.insert(file.url);
  std::erase_if(manifest.late_files, [&](const std::string& url) { return !urls.contains(url); });
}

void clear_file_lists(Manifest& manifest) {
  manifest.late_files.clear();
  manifest.late_file_details.clear();
  manifest.changed_files.clear();
  manifest.omitted_files.clear();
  manifest.removed_sources.clear();
  manifest.input_warning.clear();
}

std::string describe_rejected_records(const Manifest& manifest) {
  if (manifest.rejected.record_count == 0) return "";
  return fmt::format("lacks rejected_record_count={} that --max-bad-records has left out",
                     manifest.rejected.record_count);
}

std::vector<std::string> get_manifest_warnings(const std::string& output_url,
                                               const Manifest& manifest) {
  std::vector<std::string> warnings;
  absl::flat_hash_set<std::string> late_urls;
  const std::vector<LateFile> late_files = list_late_files(manifest);
  for (const LateFile& file : late_files) late_urls.insert(file.url);
  if (!late_files.empty()) {
    warnings.push_back(
        fmt::format("output={} may lack the records of late_files: file_count={} arrived after the "
                    "job listed its "
                    "input, first file={}",
                    output_url, late_urls.size(), late_files.front().url));
  }
  if (!manifest.omitted_files.empty()) {
    warnings.push_back(
        fmt::format("output={} lacks the records of omitted_files: file_count={} were malformed or "
                    "unreadable, first file={}",
                    output_url, manifest.omitted_files.size(), manifest.omitted_files.front().url));
  }
  if (manifest.rejected.record_count > 0) {
    warnings.push_back(
        fmt::format("output={} {}", output_url, describe_rejected_records(manifest)));
  }
  if (!manifest.changed_files.empty()) {
    warnings.push_back(fmt::format(
        "output={} has the earlier content of changed_files: file_count={} changed after the job "
        "read them, first file={}",
        output_url, manifest.changed_files.size(), manifest.changed_files.front()));
  }
  if (!manifest.input_warning.empty()) {
    warnings.push_back(
        fmt::format("output={} may be incomplete: {}", output_url, manifest.input_warning));
  }
  if (!manifest.has_block_checksums() && !manifest.ranges.empty()) {
    warnings.push_back(fmt::format(
        "output={} has no block checksums, because rangesort 1.0 wrote it: a read checks only "
        "whole files, at their end; sort it again to add them",
        output_url));
  }
  return warnings;
}

}  // namespace rangesort::output
