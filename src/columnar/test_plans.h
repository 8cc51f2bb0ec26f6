// Arbitrary plans, and the checks that the unit tests and the fuzzer share.
#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "base/status.h"
#include "columnar/codec.h"

namespace rangesort::columnar {

// Returns a plan that ignores the records, and may be nested too deeply.
inline TablePlan make_random_plan(size_t width, std::mt19937_64& random, int depth = 0) {
  TablePlan plan;
  while (width > 0 && random() % 20 >= static_cast<size_t>(depth)) {
    FieldPlan& field = plan.emplace_back();
    field.kind = static_cast<FieldKind>(random() % (static_cast<size_t>(FieldKind::kText) + 1));
    const bool is_word = field.kind == FieldKind::kBits || field.kind == FieldKind::kDeltas;
    const size_t max_size = std::min(width, is_word ? kWordBytes : kMaxFieldBytes);
    field.size = random() % 2 == 0 ? max_size : 1 + random() % std::min<size_t>(max_size, 40);
    field.number_format = static_cast<NumberFormat>(random() % 3);
    field.delimiter = random() % 2 == 0 ? std::byte{'|'} : static_cast<std::byte>(random());
    field.padding = random() % 2 == 0 ? field.delimiter : static_cast<std::byte>(random());
    field.value_bits = 1000;
    if (!is_word) {
      field.tables.push_back(
          make_random_plan(field.kind == FieldKind::kText ? TextBuffer::kTokenBytes : field.size,
                           random, depth + 2));
    }
    width -= field.size;
  }
  return plan;
}

// Returns the records, or none if the payload is invalid. Aborts unless a random part, a prefix and
// a slice of a slice agree with them.
inline std::vector<std::byte> decode_in_every_way(const Payload& payload, std::mt19937_64& random,
                                                  std::span<std::byte> workspace,
                                                  int slice_depth = 2) {
  const size_t record_size = payload.record_size;
  std::vector<std::byte> records(payload.record_count * record_size);
  const MutableTable table = {records.data(), record_size, payload.record_count};
  const bool is_valid = decode_records(payload, 0, table.select_rows(0, 0), workspace);
  RS_CHECK(decode_records(payload, 0, table, workspace) == is_valid);
  if (!is_valid) return {};

  const size_t first_row = random() % payload.record_count;
  const size_t row_count = 1 + (random() % (payload.record_count - first_row) >> random() % 6);
  const std::vector<std::byte> expected(table.get_row(first_row),
                                        table.get_row(first_row + row_count));
  std::vector<std::byte> part(expected.size());
  const size_t prefix_bytes = 1 + random() % record_size;
  decode_prefixes(payload, first_row, prefix_bytes, {part.data(), record_size, row_count},
                  workspace);
  for (size_t offset = 0; offset < part.size(); offset += record_size) {
    RS_CHECK(std::equal(&part[offset], &part[offset] + prefix_bytes, &expected[offset]));
  }
  RS_CHECK(decode_records(payload, first_row, {part.data(), record_size, row_count}, workspace));
  RS_CHECK(part == expected);
  if (slice_depth == 0) return records;

  std::vector<std::byte> slice(payload.bytes.size() * 2);
  slice.resize(slice_records(payload, first_row, row_count, slice, workspace));
  slice.shrink_to_fit();
  RS_CHECK(decode_in_every_way({slice, record_size, row_count}, random, workspace,
                               slice_depth - 1) == expected);
  return records;
}

}  // namespace rangesort::columnar
