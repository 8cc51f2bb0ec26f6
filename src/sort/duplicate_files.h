// Decides by content whether two files hold the same records. No function performs I/O. See
// "Duplicates" in docs/input.md; python/rangesort/duplicates.py implements the same rule.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::sort {

struct Source {
  const proto::SourceFile* file = nullptr;
  // Sources of one group are not compared, because one job has accepted them together.
  uint32_t group_index = 0;
  std::string_view output_url;  // For messages: the output that holds the file, if known.
  // Only the first records were read: the digest has no checksum, and size_bytes is a lower bound.
  bool is_head_only = false;
};

// In order of precedence.
enum class Relation : uint8_t {
  kEqual,        // Size and checksum are equal.
  kOverlapping,  // Most first records, or all last ones, are equal: a grown, cut or corrected copy.
  kUndecided,    // They start alike, and the digests cannot show that the rest differs.
  kDifferent,
};

struct SourceMatch {
  Relation relation = Relation::kDifferent;
  uint32_t earlier_index = 0;
};

// Returns for each of `sources` its closest relation to an earlier one. Takes O(n log n) time and
// 60 to 160 bytes for each source. Requires: group_index does not decrease.
std::vector<SourceMatch> match_sources(std::span<const Source> sources, uint32_t record_size);

// Adds a refusal that names both files. Requires: `relation` is not kDifferent.
void refuse_duplicate(const Source& source, const Source& earlier, Relation relation,
                      RefusalList& refusals);

// Applies --duplicate-files to a job whose maps have finished. `files` are its input files in input
// order, without the `ranges` of earlier outputs. They are compared with each other, with those,
// and with `provenance.inherited_sources`. Returns the increasing indexes of the `files` that
// `skip` leaves out, or else the refusal, with the later file as its path.
Result<std::vector<uint32_t>> find_duplicate_files(std::span<const proto::SourceFile> files,
                                                   const proto::Provenance& provenance,
                                                   const proto::JobRequest& request,
                                                   std::span<const proto::SourceFile> ranges = {});

}  // namespace rangesort::sort
