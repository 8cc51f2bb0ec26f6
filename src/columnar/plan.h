// How to encode records: their division into fields, as learned from a sample. Any plan encodes any
// records of its size. Measurements: journal/field-codec.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "columnar/table.h"
#include "columnar/transforms.h"

namespace rangesort::columnar {

inline constexpr size_t kMaxFieldBytes = 255;

// See codec.h. The values are stored.
enum class FieldKind : uint8_t { kConstant, kBits, kDeltas, kRuns, kDictionary, kText };

struct FieldPlan;
using TablePlan = std::vector<FieldPlan>;  // From left to right.

struct FieldPlan {
  FieldKind kind = FieldKind::kBits;
  size_t size = 0;
  NumberFormat number_format{};  // Of kDeltas.
  // Of kText.
  std::byte delimiter{};
  std::byte padding{};
  // kRuns and kDictionary have that of their values, and kText one for each token. A table whose
  // plan is empty or missing is encoded as kBits.
  std::vector<TablePlan> tables;
  // The bits of each of those values, which decides whether a block is better without the field.
  double value_bits = 0;
};

struct Plan {
  TablePlan fields;
  double cpu_cost = 0;  // The estimated nanoseconds to encode and decode a byte.
};

// Minimizes the CPU time plus `stored_byte_cost` nanoseconds for each byte of the result. Takes
// about 20 ns for each byte of `sample`, which has at least one row.
Plan learn_plan(Table sample, double stored_byte_cost);

}  // namespace rangesort::columnar
