// The difference between the records of two readers.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/status.h"
#include "output/output_reader.h"

namespace rangesort::output {

enum class ChangeKind : uint8_t { kDelete, kInsert };

constexpr std::string_view get_change_name(ChangeKind kind) {
  return kind == ChangeKind::kDelete ? "delete" : "insert";
}

// `record` is valid during the call.
using ChangeVisitor = std::function<Status(ChangeKind kind, std::string_view record)>;

// Visits, in key order, the selected records that `earlier` has more often than `later`, and the
// reverse. A null reader has no records. Of one key, deletions come first. Beyond 128 MiB, the
// changes of one key go to temporary files. Requires: the readers' formats can be merged.
Status visit_difference(const OutputReader* earlier, const OutputReader* later,
                        const RecordSelection& selection, const ChangeVisitor& visit_change);

}  // namespace rangesort::output
