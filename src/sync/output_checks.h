// Finds damage in a dataset's live outputs, at a cost that does not grow with the dataset's bytes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::sync {

struct OutputCheckOptions {
  std::set<std::string> partition_names;
  uint64_t verified_bytes =
      0;  // About this many bytes of records are read, from a random position.
  std::set<std::string> verified_job_ids;  // Their commits have just read their outputs.
  std::function<bool(const std::string& url)> is_suspect_range;  // These are read in full.
  std::set<std::string> fully_read_paths;  // Of outputs, unless verified_job_ids has their jobs.
  bool records_damage = true;
};

struct CheckedOutput {
  std::string partition_name;
  proto::DatasetOutput entry;
  std::optional<uint64_t> damaged_slice_index;
  uint64_t size_bytes = 0;  // Of its records. 0 unless they may be verified.
  bool has_damage_entry = false;
  bool is_fully_read = false;
  Status status;
};

// The reads of check_outputs for the outputs of one version, on a thread, beside the command's
// jobs.
class EarlyOutputCheck {
 public:
  EarlyOutputCheck(const dataset::Log& log, OutputCheckOptions options,
                   const std::stop_token& stop_token);

  std::vector<CheckedOutput> wait_for_outputs() &&;

 private:
  std::vector<CheckedOutput> outputs_;
  std::jthread thread_;
};

// Checks the manifest, and the presence and size of the files, of each live output of the
// partitions. Records damage as a pending entry, and checks that position again until it is intact
// or its output is retired. Returns by partition the first damage or outage. Ignores a deleted
// output, and one that this process may not read. Repeats no read of `early_outputs`.
Result<std::map<std::string, Status>> check_outputs(
    dataset::Log& log, const OutputCheckOptions& options, const std::stop_token& stop_token,
    std::span<const CheckedOutput> early_outputs = {});

// Returns the paths of the outputs that a night's command reads in full: those of its night, and
// the later outputs of the three preceding nights of its series.
std::set<std::string> list_recent_outputs(const proto::DatasetSnapshot& snapshot,
                                          const std::string& night_name);

}  // namespace rangesort::sync
