// Turns rows of delimited text into fixed-width records for columnar/codec.h, and back. Such a
// record has no key: the key is computed again from the fields. Measurements: journal/row-codec.md.
//
// A padded record is the row's size (2 bytes), its form (1), its source (4), and one slot for each
// field. A slot has the field with its delimiter, and then zeros.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "columnar/table.h"
#include "sort/row.h"
#include "sort/typed_key.h"

namespace rangesort::run {

// How a field of the key follows from a slot.
struct KeyRule {
  uint8_t slot_index = 0;
  // What precedes and follows the value, apart from any quotes around it.
  uint8_t prefix_bytes = 0;
  uint8_t suffix_bytes = 0;
  uint8_t type = 0;  // A sort::ValueType.
  uint8_t descending = 0;
  uint8_t nulls_first = 0;
};

// Any layout is correct for any rows: those that it does not restore exactly are not padded.
struct RowLayout {
  static constexpr size_t kMaxSlotCount = 64;
  static constexpr size_t kMaxWidth = 1024;

  char delimiter = 0;                // Only for padding.
  std::vector<uint8_t> slot_widths;  // Empty if there is no layout.
  std::vector<KeyRule> key_rules;    // Empty if keys are the starts of their records.

  // Of a padded record.
  size_t get_width() const;
  bool is_valid() const;
};

// The start of each field, and the end of the last.
using FieldOffsets = std::array<uint16_t, RowLayout::kMaxSlotCount + 1>;

// Returns an empty layout unless `rows` are whole, and one suits most of them.
RowLayout learn_row_layout(std::span<const std::byte> rows);

// Not thread-safe.
class RowConverter {
 public:
  // The start of a padded record that get_row_bytes and is_verbatim read.
  static constexpr size_t kPrefixBytes = 3;
  // The memory after a padded record that a conversion may access.
  static constexpr size_t kSlackBytes = 16;

  static size_t get_row_bytes(const std::byte* padded) {
    return columnar::load_value<uint16_t>(padded);
  }
  // Whether the padded record only stands for a row that is stored elsewhere.
  static bool is_verbatim(const std::byte* padded) {
    return (columnar::load_value<uint8_t>(padded + kFormOffset) & ~kHasSource) == kVerbatim;
  }
  static void mark_verbatim(size_t row_bytes, std::byte* padded);

  // Requires: `layout` is valid.
  explicit RowConverter(RowLayout layout);

  const RowLayout& get_layout() const { return layout_; }
  // The start of a padded record that restore_key reads.
  size_t get_key_prefix_bytes() const;

  // Converts the whole row that starts `rows`. Returns false if try_restore_row would not restore
  // it.
  bool try_pad_row(std::span<const std::byte> rows, std::byte* padded);
  // Returns false unless the row fills `output`. Requires: `padded` is not verbatim.
  bool try_restore_row(const std::byte* padded, std::span<std::byte> output);
  // The result is valid until the next call of any method. Requires: `padded` is not verbatim.
  std::string_view restore_key(const std::byte* padded);

 private:
  static constexpr size_t kFormOffset = 2;
  // A form is one of these, with kHasSource. A shared key adds the size of the rest of its record.
  static constexpr uint8_t kVerbatim = 0;
  static constexpr uint8_t kPadded = 1;
  static constexpr uint8_t kHasSource = 0x80;

  // Sets record_ and field_offsets_.
  std::string_view join_slots(const std::byte* padded, size_t slot_count);
  std::string_view build_key(std::string_view record, uint8_t form);

  RowLayout layout_;
  size_t key_slot_count_ = 0;  // Up to the last that the key needs.
  std::vector<char> record_;
  FieldOffsets field_offsets_{};
  sort::KeyBuilder key_;
};

}  // namespace rangesort::run
