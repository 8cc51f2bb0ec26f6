#include "run/row_layout.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

namespace rangesort::run {
namespace {

using columnar::load_value;
using columnar::store_value;

constexpr size_t kSourceOffset = 3;
constexpr size_t kSlotsOffset = 7;

constexpr size_t kVectorBytes = 16;
constexpr size_t kMaskBytes = 64;

// Holds a record, and what a conversion may access after it.
using RecordBuffer = std::array<char, RowLayout::kMaxWidth + kMaskBytes>;

uint64_t find_bytes(__m128i bytes, char value) {
  return static_cast<uint32_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(value))));
}

// Divides a record after each delimiter outside quotes, into `field_count` fields. The last takes
// the rest, and missing ones are empty. Returns false if the record has a zero byte. Requires: its
// size is from 1 to kMaxWidth, and kMaskBytes after it are readable.
bool try_split_record(std::string_view record, char delimiter, size_t field_count,
                      FieldOffsets& offsets) {
  std::array<uint64_t, RowLayout::kMaxWidth / kMaskBytes> end_masks;
  const size_t last_index = (record.size() - 1) / kMaskBytes;
  const uint64_t last_bit = uint64_t{1} << (record.size() - 1) % kMaskBytes;
  uint64_t is_quoted = 0;
  for (size_t index = 0; index <= last_index; ++index) {
    uint64_t delimiters = 0;
    uint64_t quotes = 0;
    uint64_t zeros = 0;
#pragma GCC unroll 4
    for (size_t offset = 0; offset < kMaskBytes; offset += kVectorBytes) {
      const auto bytes = load_value<__m128i>(record.data() + index * kMaskBytes + offset);
      delimiters |= find_bytes(bytes, delimiter) << offset;
      quotes |= find_bytes(bytes, '"') << offset;
      zeros |= find_bytes(bytes, 0) << offset;
    }
    const uint64_t valid_bits = index == last_index ? last_bit | (last_bit - 1) : UINT64_MAX;
    if ((zeros & valid_bits) != 0) return false;
#pragma GCC unroll 6
    for (int shift = 1; shift < 64; shift *= 2) quotes ^= quotes << shift;
    quotes ^= is_quoted;
    is_quoted = 0 - (quotes >> 63);
    end_masks[index] = delimiters & ~quotes & valid_bits;
  }
  offsets[0] = 0;
  size_t count = 1;
  for (size_t index = 0; index <= last_index; ++index) {
    for (uint64_t mask = end_masks[index]; mask != 0 && count < field_count; mask &= mask - 1) {
      offsets[count++] = index * kMaskBytes + std::countr_zero(mask) + 1;
    }
  }
  for (; count <= field_count; ++count) offsets[count] = record.size();
  return true;
}

std::string_view get_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void add_key_field(const KeyRule& rule, const char* record, const uint16_t* field_offsets,
                   sort::KeyBuilder& key) {
  const size_t begin = field_offsets[rule.slot_index] + rule.prefix_bytes;
  const size_t end = field_offsets[rule.slot_index + 1];
  std::string_view value;
  if (begin + rule.suffix_bytes < end) value = {record + begin, end - begin - rule.suffix_bytes};
  if (value.size() >= 2 && value.front() == '"') value = value.substr(1, value.size() - 2);
  const sort::TypedKeyField field = {static_cast<sort::ValueType>(rule.type), rule.descending != 0,
                                     rule.nulls_first != 0};
  if (value.empty() || !key.try_add_value(field, value)) key.add_null(field);
}

// Finds the slots of rows, and by trial the rules of their keys.
class LayoutLearner {
 public:
  explicit LayoutLearner(std::span<const std::byte> rows) {
    size_t row_count = 0;
    for (size_t offset = 0; offset < rows.size(); ++row_count) {
      offset += sort::Row(&rows[offset]).get_size_bytes();
    }
    for (size_t offset = 0; offset < rows.size();) {
      const sort::Row row(&rows[offset]);
      offset += row.get_size_bytes();
      // A rare long record would widen the slots of all others.
      if (!row.get_record().empty() && row.get_record().size() <= RowLayout::kMaxWidth &&
          row.get_size_bytes() <= 2 * rows.size() / row_count) {
        rows_.push_back(row);
      }
    }
  }

  RowLayout learn_layout() {
    if (rows_.empty()) return {};
    for (const char delimiter : rank_delimiters()) {
      RowLayout layout = {.delimiter = delimiter};
      measure_slots(layout);
      if (try_learn_key_rules(layout) && layout.is_valid()) return layout;
    }
    return {};
  }

 private:
  static constexpr size_t kTrialRowCount = 16;
  // A slot of fields of several sizes allows for longer ones than those of the sample.
  static constexpr size_t kSpareSlotBytes = 2;

  struct TrialRow {
    const char* record;
    FieldOffsets offsets;
    std::string_view key;  // The part that no rule explains yet.
  };

  // The most frequent comes first, but spaces are common within fields.
  std::string rank_delimiters() const {
    std::array<size_t, 256> counts{};
    for (const sort::Row row : std::span(rows_).first(std::min(rows_.size(), kTrialRowCount))) {
      for (const std::byte value : row.get_record()) ++counts[static_cast<size_t>(value)];
    }
    const auto get_count = [&](char value) { return counts[static_cast<uint8_t>(value)]; };
    std::string delimiters = ",\t;|";
    std::erase_if(delimiters, [&](char value) { return get_count(value) == 0; });
    std::ranges::stable_sort(delimiters, std::greater(), get_count);
    return delimiters + ' ';
  }

  void measure_slots(RowLayout& layout) {
    std::array<size_t, RowLayout::kMaxSlotCount> min_sizes;
    std::array<size_t, RowLayout::kMaxSlotCount> max_sizes{};
    min_sizes.fill(SIZE_MAX);
    trial_rows_.clear();
    const size_t stride = (rows_.size() + kTrialRowCount - 1) / kTrialRowCount;
    RecordBuffer buffer{};
    FieldOffsets offsets;
    for (size_t row_index = 0; row_index < rows_.size(); ++row_index) {
      const std::string_view record = get_text(rows_[row_index].get_record());
      if (!try_split_record({buffer.data(), record.copy(buffer.data(), record.size())},
                            layout.delimiter, RowLayout::kMaxSlotCount, offsets)) {
        continue;
      }
      for (size_t index = 0; index < RowLayout::kMaxSlotCount; ++index) {
        const size_t size = offsets[index + 1] - offsets[index];
        min_sizes[index] = std::min(min_sizes[index], size);
        max_sizes[index] = std::max(max_sizes[index], size);
      }
      if (row_index % stride == 0 && !rows_[row_index].has_shared_key()) {
        trial_rows_.push_back({record.data(), offsets, rows_[row_index].get_key()});
      }
    }
    for (size_t index = 0; index < RowLayout::kMaxSlotCount && max_sizes[index] > 0; ++index) {
      const size_t spare_bytes = min_sizes[index] < max_sizes[index] ? kSpareSlotBytes : 0;
      layout.slot_widths.push_back(std::min<size_t>(max_sizes[index] + spare_bytes, UINT8_MAX));
    }
  }

  // Returns the size of the field that `rule` gives, or 0 unless it continues the row's key.
  size_t match_rule(const KeyRule& rule, const TrialRow& row) {
    key_.clear();
    add_key_field(rule, row.record, row.offsets.data(), key_);
    return row.key.starts_with(key_.get_key()) ? key_.get_key().size() : 0;
  }

  // In JSON, a name and a colon precede the value.
  static size_t measure_member_name(const TrialRow& row, size_t slot_index) {
    const std::string_view field(row.record + row.offsets[slot_index],
                                 row.record + row.offsets[slot_index + 1]);
    const size_t colon = field.rfind("\":");
    if (colon == std::string_view::npos) return 0;
    return std::min<size_t>(field.find_first_not_of(' ', colon + 2), UINT8_MAX);
  }

  std::vector<KeyRule> list_candidate_rules(size_t slot_count) const {
    std::vector<KeyRule> rules;
    for (size_t slot_index = 0; slot_index < slot_count; ++slot_index) {
      KeyRule rule = {static_cast<uint8_t>(slot_index),
                      static_cast<uint8_t>(measure_member_name(trial_rows_[0], slot_index))};
      // The longest suffix is a brace, CR and LF.
      for (rule.suffix_bytes = 1; rule.suffix_bytes <= 3; ++rule.suffix_bytes) {
        for (rule.type = 0; rule.type <= static_cast<uint8_t>(sort::ValueType::kDate);
             ++rule.type) {
          for (int flags = 0; flags < 4; ++flags) {
            rule.descending = flags % 2;
            rule.nulls_first = flags / 2;
            rules.push_back(rule);
          }
        }
      }
    }
    return rules;
  }

  // Takes the rule that explains the most bytes for each field, while half of the rows match.
  bool try_learn_key_rules(RowLayout& layout) {
    if (trial_rows_.empty()) return true;
    const size_t min_row_count = (trial_rows_.size() + 1) / 2;
    const std::vector<KeyRule> candidates = list_candidate_rules(layout.slot_widths.size());
    while (!trial_rows_[0].key.empty() && layout.key_rules.size() < RowLayout::kMaxSlotCount) {
      const KeyRule* best_rule = nullptr;
      size_t best_bytes = 0;
      for (const KeyRule& rule : candidates) {
        size_t matched_bytes = 0;
        size_t row_count = trial_rows_.size();
        for (const TrialRow& row : trial_rows_) {
          const size_t size_bytes = match_rule(rule, row);
          matched_bytes += size_bytes;
          if (size_bytes == 0 && --row_count < min_row_count) break;
        }
        if (row_count < min_row_count || matched_bytes <= best_bytes) continue;
        best_rule = &rule;
        best_bytes = matched_bytes;
      }
      if (best_rule == nullptr) return false;
      layout.key_rules.push_back(*best_rule);
      std::erase_if(trial_rows_,
                    [&](const TrialRow& row) { return match_rule(*best_rule, row) == 0; });
      for (TrialRow& row : trial_rows_) row.key.remove_prefix(match_rule(*best_rule, row));
    }
    return true;
  }

  std::vector<sort::Row> rows_;
  std::vector<TrialRow> trial_rows_;
  sort::KeyBuilder key_;
};

}  // namespace

size_t RowLayout::get_width() const {
  return std::accumulate(slot_widths.begin(), slot_widths.end(), kSlotsOffset);
}

bool RowLayout::is_valid() const {
  const auto is_valid_rule = [&](const KeyRule& rule) {
    return rule.slot_index < slot_widths.size() &&
           rule.type <= static_cast<uint8_t>(sort::ValueType::kDate);
  };
  return !slot_widths.empty() && slot_widths.size() <= kMaxSlotCount &&
         std::ranges::min(slot_widths) > 0 && get_width() <= kMaxWidth &&
         key_rules.size() <= kMaxSlotCount && std::ranges::all_of(key_rules, is_valid_rule);
}

RowLayout learn_row_layout(std::span<const std::byte> rows) {
  return sort::has_whole_rows(rows) ? LayoutLearner(rows).learn_layout() : RowLayout();
}

void RowConverter::mark_verbatim(size_t row_bytes, std::byte* padded) {
  store_value<uint16_t>(padded, row_bytes);
  padded[kFormOffset] &= std::byte{kHasSource};
}

RowConverter::RowConverter(RowLayout layout)
    : layout_(std::move(layout)), record_(layout_.get_width() + kMaskBytes) {
  for (const KeyRule& rule : layout_.key_rules) {
    key_slot_count_ = std::max<size_t>(key_slot_count_, rule.slot_index + 1);
  }
  if (layout_.key_rules.empty()) key_slot_count_ = layout_.slot_widths.size();
}

size_t RowConverter::get_key_prefix_bytes() const {
  const std::span<const uint8_t> widths = std::span(layout_.slot_widths).first(key_slot_count_);
  return std::accumulate(widths.begin(), widths.end(), kSlotsOffset);
}

std::string_view RowConverter::build_key(std::string_view record, uint8_t form) {
  if (layout_.key_rules.empty()) {
    return record.substr(0, record.size() - ((form & ~kHasSource) - kPadded));
  }
  key_.clear();
  for (const KeyRule& rule : layout_.key_rules) {
    add_key_field(rule, record.data(), field_offsets_.data(), key_);
  }
  return key_.get_key();
}

bool RowConverter::try_pad_row(std::span<const std::byte> rows, std::byte* padded) {
  static constexpr uint64_t kMasks[4] = {UINT64_MAX, UINT64_MAX};
  const sort::Row row(rows.data());
  const std::string_view key = row.get_key();
  std::string_view record = get_text(row.get_record());
  if (record.empty() || record.size() + kMaskBytes > record_.size()) return false;
  if (rows.size() < row.get_size_bytes() + kMaskBytes) {
    record = {record_.data(), record.copy(record_.data(), record.size())};
  }
  const std::span<const uint8_t> widths = layout_.slot_widths;
  const FieldOffsets& offsets = field_offsets_;
  if (row.has_shared_key() != layout_.key_rules.empty() ||
      !try_split_record(record, layout_.delimiter, widths.size(), field_offsets_)) {
    return false;
  }
  const size_t form = kPadded + (row.has_shared_key() ? record.size() - key.size() : 0);
  if (row.has_shared_key() ? form >= kHasSource : build_key(record, form) != key) return false;
  store_value<uint16_t>(padded, row.get_size_bytes());
  store_value<uint8_t>(padded + kFormOffset, form | (row.has_source() ? kHasSource : 0));
  store_value<uint32_t>(padded + kSourceOffset, row.get_source());
  std::byte* slot = padded + kSlotsOffset;
  for (size_t index = 0; index < widths.size(); ++index) {
    const size_t width = widths[index];
    const char* field = record.data() + offsets[index];
    size_t size = offsets[index + 1] - offsets[index];
    if (size > width) return false;
    for (size_t offset = 0; offset < width; offset += kVectorBytes) {
      const size_t part_size = std::min(size, kVectorBytes);
      const auto mask =
          load_value<__m128i>(reinterpret_cast<const char*>(kMasks) + kVectorBytes - part_size);
      store_value(slot + offset, load_value<__m128i>(field) & mask);
      field += part_size;
      size -= part_size;
    }
    slot += width;
  }
  return true;
}

std::string_view RowConverter::join_slots(const std::byte* padded, size_t slot_count) {
  char* const record = record_.data();
  const std::span<const uint8_t> widths = std::span(layout_.slot_widths).first(slot_count);
  const std::byte* slot = padded + kSlotsOffset;
  size_t size = 0;
  for (size_t index = 0; index < widths.size(); ++index) {
    const size_t width = widths[index];
    field_offsets_[index] = size;
    for (size_t offset = 0; offset < width; offset += kVectorBytes) {
      const auto bytes = load_value<__m128i>(slot + offset);
      store_value(record + size, bytes);
      size += std::countr_zero(find_bytes(bytes, 0) |
                               uint64_t{1} << std::min(width - offset, kVectorBytes));
    }
    slot += width;
  }
  field_offsets_[slot_count] = size;
  return {record, size};
}

std::string_view RowConverter::restore_key(const std::byte* padded) {
  return build_key(join_slots(padded, key_slot_count_), load_value<uint8_t>(padded + kFormOffset));
}

bool RowConverter::try_restore_row(const std::byte* padded, std::span<std::byte> output) {
  const auto form = load_value<uint8_t>(padded + kFormOffset);
  sort::RowContent row = {.record = join_slots(padded, layout_.slot_widths.size())};
  row.key = build_key(row.record, form);
  if ((form & kHasSource) != 0) row.source = load_value<uint32_t>(padded + kSourceOffset);
  if (row.get_row_bytes() != output.size()) return false;
  sort::Row::write(row, output);
  return true;
}

}  // namespace rangesort::run
