#include "output/manifest.h"
#include "output/missing_files.h"

namespace rangesort::output {

std::vector<std::string> get_manifest_warnings(const std::string& output_url,
                                               const Manifest& manifest) {
  std::vector<std::string> warnings;
  absl::flat_hash_set<std::string> late_urls;
  const std::vector<LateFile> late_files = list_late_files(manifest);
  for (const LateFile& file : late_files) late_urls.insert(file.url);
  if (!late_files.empty()) {
    warnings.push_back(fmt::format(
        "output={} lacks the records of late_files: file_count={} arrived after the job listed its "
        "input, first file={}",
        output_url, late_urls.size(), late_files.front().url));
  }
  if (!manifest.omitted_files.empty()) {
    warnings.push_back(
        fmt::format("output={} lacks the records of omitted_files: file_count={} were malformed or "
                    "unreadable, first file={}",
                    output_url, manifest.omitted_files.size(), manifest.omitted_files.front().url));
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
