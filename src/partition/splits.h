// Divides a job's files into splits, and keeps the splits whose files a new listing still has.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "partition/external_runs.h"
#include "proto/pinned_inputs.h"
#include "proto/state.pb.h"

namespace rangesort::partition {

using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

void set_split_id(const proto::JobRecord& job, const proto::PinnedInputs& inputs,
                  proto::Split& split);

// Returns the size of a file's records, or an estimate that is positive.
uint64_t estimate_file_bytes(const proto::InputFile& file);

// Returns a hash of InputFile.sources, or 0 if `file` has none.
uint64_t hash_sources(const proto::InputFile& file);

// Returns whether several maps may share `file`.
bool is_divisible(const proto::JobRequest& request, const proto::InputFile& file);

// Has one extent for each file of `split` but the empty raw ones. If `file_indexes` is not null, it
// gets the index of each extent's file.
Extents get_split_extents(const proto::PinnedInputs& inputs, const proto::Split& split,
                          std::vector<uint32_t>* file_indexes = nullptr);
uint64_t estimate_extent_bytes(const proto::Extent& extent);

// Returns MapTask.version_hash.
uint64_t compute_version_hash(const proto::Split& split, const Extents& extents);

struct SplitSummary {
  uint64_t version_hash = 0;
  uint64_t size_bytes = 0;  // The sum of estimate_extent_bytes.
  bool has_compressed_file = false;
};

// Describes the result of get_split_extents in a third of its time.
SplitSummary summarize_split(const proto::PinnedInputs& inputs, const proto::Split& split);

struct SplitSizes {
  uint64_t target_bytes;
  // The largest runs. Decompression leaves less memory for those of compressed files.
  uint64_t raw_run_record_count;
  uint64_t compressed_run_record_count;
};

// Calls `visit` with the index of each file of `job` that is in no split.
void visit_unplanned_files(const proto::JobRecord& job, const std::function<void(uint32_t)>& visit);

// Returns the estimated size of those files.
uint64_t sum_unplanned_bytes(const proto::JobRecord& job);

// Returns splits for those files, except those of `external_runs`. Raw and seekable files are
// divided into parts of about `target_bytes`, and adjacent small files share a split. Other files
// have one each.
std::vector<proto::Split> plan_splits(const proto::JobRecord& job, const SplitSizes& sizes,
                                      std::span<const ExternalRun> external_runs = {});

// Returns two splits with the records of `split` in their order: halves of its files, or of its
// part of one file. Requires: its files are raw, it has at least two records, and a single file is
// divisible.
std::array<proto::Split, 2> halve_split(const proto::JobRecord& job,
                                        const proto::PinnedInputs& inputs,
                                        const proto::Split& split);

// Returns the splits of `job` whose files are in `files` too, with the same sizes, and still
// adjacent. Their file indexes are those of `files`.
std::vector<proto::Split> find_retained_splits(const proto::JobRecord& job,
                                               std::span<const proto::InputFile> files);

}  // namespace rangesort::partition
