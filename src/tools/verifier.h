// Rereads a job's output and input and compares both with the manifest.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "sort/checksum.h"
#include "tools/task_runner.h"

namespace rangesort::tools {

struct VerifyOptions {
  std::string output_url;                     // Absolute.
  std::vector<std::string> input_urls;        // Absolute. Empty: the manifest's input list.
  bool is_output_only = false;                // No input file is read.
  std::vector<std::string> include_patterns;  // For input_urls, beside those of the job.
  // The symbolic links that lead to input_urls.
  std::vector<std::string> link_urls;
  // A listed input file that is absent counts with its recorded totals, and gives a notice.
  bool allows_absent_input = false;
  // So does one that is recorded here, by URL, with another checksum. It outlives the call.
  const std::map<std::string, uint64_t>* latest_checksums = nullptr;
  std::set<std::string> overwritten_urls;  // So does each of these.
  // Their records count neither in the output nor in the input. As in output::Manifest.
  std::vector<output::RetractedSource> retracted_sources;
};

struct VerifyReport {
  // Each names a file and a mismatch. The output is correct if and only if this is empty.
  std::vector<std::string> problems;
  std::vector<std::string> notices;     // Skipped input names.
  std::vector<std::string> warnings;    // Why a correct output may be incomplete or less protected.
  std::vector<std::string> late_files;  // As in the manifest.
  std::vector<std::string> changed_files;

  std::string job_id;
  uint64_t range_count = 0;
  uint64_t record_count = 0;  // Counts and checksums are those read, not the manifest's.
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  sort::CrcSum crc_sum = 0;  // The checksum that valsort computes; not for text.
  bool is_text = false;
  uint64_t rejected_count = 0;  // As in the manifest.
  uint64_t rejected_checksum = 0;
  std::optional<output::DroppedRecords> dropped;  // As in the manifest.
  uint64_t input_file_count = 0;
  uint64_t absent_file_count = 0;  // Of input_file_count.
  uint64_t input_record_count = 0;
  uint64_t input_checksum = 0;
  double max_range_to_mean_ratio = 0;  // Reported, not judged.
};

// Mismatches, a damaged manifest, and missing or changed files are problems in the report. Errors:
// kInvalidArgument if there is no manifest or `input_urls` are refused, and those of `run_tasks`.
Result<VerifyReport> verify_output(const VerifyOptions& options, const TaskRunner& run_tasks);

}  // namespace rangesort::tools
