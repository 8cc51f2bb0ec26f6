#include "text/csv_scanner.h"

#include <emmintrin.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/record_content.h"

namespace rangesort::text {
namespace {

constexpr uint32_t kVectorBytes = sizeof(__m128i);
constexpr uint32_t kBlockBytes = 64;

uint64_t match_vector(const char* bytes, char delimiter) {
  __m128i vector;
  std::memcpy(&vector, bytes, sizeof vector);
  const auto match_byte = [&](char byte) { return _mm_cmpeq_epi8(vector, _mm_set1_epi8(byte)); };
  return _mm_movemask_epi8(
      _mm_or_si128(match_byte(delimiter), _mm_or_si128(match_byte('"'), match_byte('\r'))));
}

// Returns a bit for each delimiter, quote and CR in the block of `text` that starts at `offset`.
uint64_t match_block(std::string_view text, uint32_t offset, char delimiter) {
  if (text.size() < kVectorBytes) {
    char padded[kVectorBytes];
    std::memset(padded, '\n', sizeof padded);
    text.copy(padded, sizeof padded, offset);
    return match_vector(padded, delimiter);
  }
  // A vector that would pass the end of `text` is loaded from before it, and shifted out.
  const uint32_t last_offset = text.size() - kVectorBytes;
  uint64_t mask = 0;
  for (uint32_t start = 0; start < kBlockBytes; start += kVectorBytes) {
    const uint32_t load_offset = std::min(offset + start, last_offset);
    const uint32_t shift = offset + start - load_offset;
    mask |= match_vector(text.data() + load_offset, delimiter) >> shift << start;
  }
  return mask;
}

uint64_t count_lines(std::string_view record, size_t offset) {
  return std::ranges::count(record.substr(0, offset), '\n');
}

}  // namespace

CsvScanner::CsvScanner(char delimiter, size_t stored_field_count)
    : delimiter_(delimiter), field_ends_(stored_field_count) {}

void CsvScanner::start_record(bool is_inside_quotes) {
  state_ = {.is_inside_quotes = is_inside_quotes};
}

inline void CsvScanner::record_error(State& state, Error error, uint32_t end_offset) {
  if (state.error != Error::kNone) return;
  state.error = error;
  error_field_ = {state.field_count, state.field_offset, end_offset};
}

inline void CsvScanner::end_field(State& state, uint32_t end_offset) {
  if (state.quote_end != 0 && state.quote_end != end_offset) [[unlikely]] {
    record_error(state, Error::kTextAfterQuote, end_offset);
  }
  if (state.field_count < field_ends_.size()) field_ends_[state.field_count] = end_offset;
  ++state.field_count;
  state.field_offset = end_offset + 1;
  state.quote_end = 0;
}

bool CsvScanner::add_line(std::string_view record) {
  State state = state_;  // A local copy stays in registers.
  const std::string_view text = remove_terminator(record);
  for (uint32_t block = state.scanned_bytes; block < text.size(); block += kBlockBytes) {
    for (uint64_t mask = match_block(text, block, delimiter_); mask != 0; mask &= mask - 1) {
      const uint32_t offset = block + std::countr_zero(mask);
      if (text[offset] == '"') {
        if (state.is_inside_quotes) {
          state.is_inside_quotes = false;
          state.quote_end = offset + 1;
        } else {
          // It opens the field, or is the second of two.
          state.is_inside_quotes = offset == std::max(state.field_offset, state.quote_end);
        }
      } else if (!state.is_inside_quotes) {
        if (text[offset] == '\r') [[unlikely]] {
          record_error(state, Error::kCarriageReturn, offset + 2);
        } else {
          end_field(state, offset);
        }
      }
    }
  }
  if (!state.is_inside_quotes) end_field(state, text.size());
  state.scanned_bytes = record.size();
  state_ = state;
  return !state.is_inside_quotes;
}

std::optional<RecordDefect> CsvScanner::find_defect(std::string_view record) const {
  if (!has_defect()) return std::nullopt;
  FieldSpan field = error_field_;
  std::string cause;
  switch (state_.error) {
    case Error::kNone:
      field = {state_.field_count, state_.field_offset, state_.scanned_bytes};
      cause = "has no closing quote";
      break;
    case Error::kTextAfterQuote:
      cause = "continues after its closing quote; a quote inside quotes must be doubled";
      break;
    case Error::kCarriageReturn:
      cause = "has a CR outside quotes; lines must end with LF or CR LF";
      break;
  }
  const std::string_view value = record.substr(field.offset, field.end_offset - field.offset);
  return RecordDefect{count_lines(record, field.offset), field.index + uint64_t{1},
                      fmt::format("value={} {}", quote_content(value), cause),
                      state_.error != Error::kCarriageReturn};
}

std::string_view CsvScanner::decode_field(std::string_view record, size_t index,
                                          std::string& buffer) const {
  const uint32_t offset = get_field_offset(index);
  std::string_view value = record.substr(offset, field_ends_[index] - offset);
  if (!value.starts_with('"')) return value;
  value = value.substr(1, value.size() - 2);
  size_t quote_offset = value.find('"');
  if (quote_offset == std::string_view::npos) return value;
  buffer.clear();
  for (; quote_offset != std::string_view::npos; quote_offset = value.find('"')) {
    buffer += value.substr(0, quote_offset + 1);
    value.remove_prefix(quote_offset + 2);
  }
  return buffer += value;
}

RecordDefect CsvScanner::make_defect(std::string_view record, size_t index,
                                     std::string message) const {
  return {count_lines(record, get_field_offset(index)), index + 1, std::move(message)};
}

}  // namespace rangesort::text
