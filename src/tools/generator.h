// Writes synthetic datasets. File names and content depend only on GenerateOptions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/record_selection.h"
#include "proto/worker.pb.h"
#include "tools/distributions.h"
#include "tools/task_runner.h"

namespace rangesort::tools {

struct GenerateOptions {
  std::string output_url;   // Absolute.
  uint64_t size_bytes = 0;  // Rounded down to whole records.
  std::string distribution{kDefaultDistribution};
  uint64_t seed = 0;
  uint32_t record_size = 0;  // 0: the distribution's default.
  proto::Compression compression = proto::COMPRESSION_NONE;
  // Selects one of several disjoint sets of the files, which have about equal sizes.
  output::Shard shard = {};
};

struct GenerateSummary {
  uint64_t file_count = 0;
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  uint32_t record_size = 0;
  std::string key;  // The recommended key specification.
  bool has_overlapping_files = false;
};

// Returns one GenerateTask for each file, largest first, without I/O, or kInvalidArgument.
Result<std::vector<proto::Task>> plan_generate_tasks(const GenerateOptions& options);

// Writes one file. `buffer` is as for RangeWriter::create, and the only data buffer used.
Status execute_generate_task(const proto::GenerateTask& task, std::span<std::byte> buffer,
                             const ProgressCallback& on_progress = {});

// Creates the output directory and writes the dataset. Returns kInvalidArgument if the options
// are invalid, or the directory holds anything but an unfinished dataset with the same options.
Result<GenerateSummary> generate_dataset(const GenerateOptions& options,
                                         const TaskRunner& run_tasks);

}  // namespace rangesort::tools
