// What the results of a job's maps say about its whole input.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "partition/external_runs.h"
#include "proto/state.pb.h"

namespace rangesort::partition {

// A split keeps its result when one of its files gets another version, until it is mapped again.
// kAnyVersion includes such results, whose digests do not describe the pinned versions.
enum class MapResults : uint8_t { kPinnedVersions, kAnyVersion };

// Calls `visit_file` for each of the job's files, in input order. Those whose splits all have one
// of `results` get their size and digest, unless those have a gap or an overlap, or differ from a
// raw file's listed size. The job's own list of files has no digests, which would double its
// memory. With kPinnedVersions, the files of external runs get the totals in their manifests.
void visit_mapped_files(const proto::JobRecord& job,
                        const std::function<void(uint32_t index, proto::InputFile)>& visit_file,
                        MapResults results = MapResults::kPinnedVersions);

// The runs in input order, which breaks ties between equal keys.
struct RankedRuns {
  std::vector<uint64_t> names;             // By run id.
  std::vector<ExternalRun> external_runs;  // They count in all other members too.
  uint64_t unit_count = 0;
  uint64_t max_row_bytes = 0;
  uint64_t max_key_bytes = 0;  // Of rows: no key is longer, once it is truncated for a cut.
  uint64_t seal_hash = 0;      // Equal hashes give equal range files for equal ranges.
  // These two are as in RunRanks. The names determine them.
  std::vector<uint32_t> first_source_indexes;
  uint32_t source_count = 0;
};

// Requires: every split has a result.
RankedRuns rank_runs(const proto::JobRecord& job);

// Returns a hash of all that determines the content of one range file.
uint64_t compute_range_hash(const proto::JobRecord& job, uint32_t range_index);

// Returns how many records of `inputs` their job omits.
uint64_t count_retracted_records(const proto::PinnedInputs& inputs);

}  // namespace rangesort::partition
