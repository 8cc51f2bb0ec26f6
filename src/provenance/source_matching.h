// Applies the rule of overlap.h to many files, without comparing all pairs.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/refusal_list.h"
#include "proto/job.pb.h"
#include "provenance/overlap.h"

namespace rangesort::provenance {

struct Source {
  const proto::SourceFile* file = nullptr;
  // Sources of one group are not compared, because they have been accepted together.
  uint32_t group_index = 0;
  std::string_view output_url;  // For messages: the output that holds the file, if known.
  bool allows_overlap = false;  // It is different from every source that it does not equal.
};

struct SourceMatch {
  Relation relation = Relation::kDifferent;
  uint32_t earlier_index = 0;
  std::optional<uint32_t> second_index = std::nullopt;  // Only for kOverlapping: another such one.
};

// Returns for each of `sources` its closest relation to one in an earlier group. An equal one is
// the first such. An overlap can be missed if each of its records is in over 64 earlier sources.
// Takes O(n log n) time, and about as much memory as the digests.
// Requires: group_index does not decrease.
std::vector<SourceMatch> match_sources(std::span<const Source> sources);

// Returns "it is equal to URL" or "it overlaps URL", with what the digests can and cannot show.
// Requires: `relation` is not kDifferent.
std::string describe_match(const Source& source, const Source& earlier, Relation relation);

// Adds a refusal that names both files. Requires: `relation` is not kDifferent.
void refuse_duplicate(const Source& source, const Source& earlier, Relation relation,
                      RefusalList& refusals);

}  // namespace rangesort::provenance
