// An *external run* is a sequence of adjacent range files of one sorted output. It has a run id
// like a map's run, but no split and no holder: tasks read it from durable storage. Its ordinals
// are positions in the output, and its units of text are the bytes of records, without keys.
//
// A job's files that are in no split after its plan are those of its external runs.
// See journal/external-runs.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "base/status.h"
#include "proto/pinned_inputs.h"
#include "proto/state.pb.h"
#include "proto/worker.pb.h"
#include "sort/cut.h"

namespace rangesort::partition {

// What a thread needs to read and check blocks.
inline constexpr uint64_t kExternalWorkspaceBytes = kMiB;
// The threads of a task that read from an object store: one for each night of a month.
inline constexpr size_t kExternalConcurrency = 32;
// A task's message, which is outside the arena, lists its files.
inline constexpr uint64_t kMaxExternalFilesPerTask = 4096;

// Returns what a thread needs to search a file, including the decoder's copies of a row.
constexpr uint64_t get_search_workspace_bytes(uint64_t max_row_bytes) {
  return kExternalWorkspaceBytes + 4 * max_row_bytes;
}

// Returns what a reducer's copies of a run's rows and keys take on the heap, if that is too much
// for the allowance above --memory. As much of the task's memory is then not resident.
constexpr uint64_t get_row_copy_bytes(uint64_t max_row_bytes) {
  return max_row_bytes > 128 * kKiB ? 4 * max_row_bytes : 0;
}

// Returns the least memory in which a reducer buffers `size_bytes` of a run. A buffer that is
// smaller than a block reads that block several times. Below 64 KiB, maps would cost less.
constexpr uint64_t get_min_stream_bytes(uint64_t size_bytes, uint32_t unit_size,
                                        uint64_t max_row_bytes) {
  return std::min(size_bytes, 64 * kKiB) + 2 * uint64_t{unit_size} + 8 * max_row_bytes +
         get_row_copy_bytes(max_row_bytes) + 256;
}

// Returns the part of a reducer's memory that is left for external runs, at least. Windows of the
// job's other runs take the rest.
constexpr uint64_t get_external_memory_bytes(uint64_t slot_bytes, bool has_other_runs) {
  return (slot_bytes - get_staging_bytes(slot_bytes)) / (has_other_runs ? 2 : 1);
}

// Returns the part of such memory that holds the workspaces of all threads.
constexpr uint64_t get_external_workspace_bytes(uint64_t memory_bytes) {
  return std::max(kExternalWorkspaceBytes, memory_bytes / 8);
}

struct ExternalRun {
  uint32_t first_file_index = 0;
  uint32_t end_file_index = 0;
  uint32_t run_id = 0;  // Only rank_runs sets it.
  uint64_t name = 0;    // A hash of the files' URLs and content.
  uint64_t unit_count = 0;
  uint64_t size_bytes = 0;  // Of the files, decompressed.
  // Units and sizes include retracted records, but these two do not.
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  uint64_t max_row_bytes = 0;
  std::optional<proto::RangeSources> sources;  // Of its first file.
  // False if only that file has the retracted indexes, or in a compaction of fixed-width records.
  bool can_be_mapped = true;

  uint32_t get_file_count() const { return end_file_index - first_file_index; }
};

// Returns the runs in input order. Before the plan, these are the candidates.
std::vector<ExternalRun> list_external_runs(const proto::JobRecord& job);

// Returns the largest candidates that a reducer with `slot_bytes` can read together, in input
// order. Returns kInvalidArgument if that omits one that cannot be mapped. If the mean range is
// limited to `max_range_bytes`, it omits those whose slices would be smaller than their edge
// blocks.
Result<std::vector<ExternalRun>> select_external_runs(const proto::JobRecord& job,
                                                      uint64_t slot_bytes,
                                                      uint64_t max_range_bytes);

uint64_t sum_unit_counts(std::span<const ExternalRun> runs);

// Returns the run that has nearly all of a job's `unit_count`, or null. Its files are then about as
// balanced in the job as they are in their output.
const ExternalRun* find_dominant_run(std::span<const ExternalRun> runs, uint64_t unit_count);

// Returns whether `range_count` groups of the files of `run` can have about equal file counts.
bool has_even_file_groups(const ExternalRun& run, uint64_t range_count);

// Visits the first key at offset 0, the samples, and the last key at the file's unit count.
void visit_known_keys(const proto::SortedRange& range,
                      absl::FunctionRef<void(const std::string& key, uint64_t offset)> visit_key);

// Returns ExternalInput.key_alphabet.
std::string build_key_alphabet(const proto::JobRecord& job, std::span<const ExternalRun> runs);

// Finds the files that a reduce reads. `job` must outlive it.
class ExternalFileIndex {
 public:
  ExternalFileIndex(const proto::JobRecord& job, std::span<const ExternalRun> runs);

  // Adds an element for every run, with the files and the samples that `interval` needs.
  void add_files(const proto::Interval& interval, proto::ExternalInput& input) const;

 private:
  struct IndexedRun {
    uint32_t run_id;
    uint32_t first_file_index;
    std::vector<sort::Cut> file_starts;  // The position of each file's first record.
    google::protobuf::RepeatedField<uint32_t> retracted_indexes;
    // Caches the files of the previous range. Runs with few files share one.
    std::shared_ptr<proto::PinnedInputs> inputs;
  };

  std::vector<IndexedRun> runs_;
  std::string key_alphabet_;
};

}  // namespace rangesort::partition
