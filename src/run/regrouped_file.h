// The rival of the sweep: a holder copies the blocks of all its runs into one file, in the order of
// their partitions, so that one request reads one contiguous range. It is off unless
// RANGESORT_REGROUP_RUNS is set, because it costs a third pass; see journal/batches-and-sweep.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "base/page_cache.h"

namespace rangesort::run {

class RunReader;

struct RegroupedFile {
  FileDescriptor file;  // Has no name, and does not count towards --scratch-limit.
  std::optional<FileCache> cache;
  Mutex load_mutex;
};

// Where the blocks of one run are in a RegroupedFile.
struct RegroupedRun {
  std::shared_ptr<RegroupedFile> file;
  std::vector<uint64_t> source_offsets;  // Of each piece, and of the end of the last.
  std::vector<uint64_t> target_offsets;

  // Returns the parts of the regrouped file that hold `range` of the run's blocks.
  std::vector<FileRange> translate_range(FileRange range) const;
};

// Writes the file, and makes `readers`, which are of one plan, read their blocks from it.
Status regroup_runs(std::span<const std::shared_ptr<const RunReader>> readers);

}  // namespace rangesort::run
