#include "compression/deflate/code_header.h"

#include <algorithm>

namespace rangesort::compression {
namespace {

constexpr std::array<uint8_t, 19> kLengthSymbolOrder = {16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                                        11, 4,  12, 3, 13, 2, 14, 1, 15};
// This symbol repeats the previous length, and the two after it repeat 0.
constexpr uint32_t kRepeatSymbol = 16;
constexpr std::array<SymbolRange, 3> kRepeatRanges = {{{3, 2}, {3, 3}, {11, 7}}};

}  // namespace

Result<bool> CodeHeaderParser::parse_bits(BitReader& reader, BlockCodes& codes) {
  const std::span<const uint8_t> bit_counts = bit_counts_;
  if (part_ == Part::kCounts) {
    if (!reader.try_fill_bits(5 + 5 + 4)) return false;
    literal_count_ = reader.take_bits(5) + kEndOfBlockSymbol + 1;
    distance_count_ = reader.take_bits(5) + 1;
    length_symbol_count_ = reader.take_bits(4) + 4;
    if (literal_count_ > kMaxLiteralCount || distance_count_ > kDistanceRanges.size()) {
      return make_error(StatusCode::kDataLoss, "invalid literal_count={} or distance_count={}",
                        literal_count_, distance_count_);
    }
    std::fill_n(bit_counts_.begin(), kLengthSymbolCount, 0);
    parsed_count_ = 0;
    part_ = Part::kLengthCode;
  }
  if (part_ == Part::kLengthCode) {
    for (; parsed_count_ < length_symbol_count_; ++parsed_count_) {
      if (!reader.try_fill_bits(3)) return false;
      bit_counts_[kLengthSymbolOrder[parsed_count_]] = reader.take_bits(3);
    }
    if (!length_code_.try_assign(bit_counts.first(kLengthSymbolCount), /*may_be_trivial=*/false)) {
      return absl::DataLossError("invalid code for the code lengths");
    }
    parsed_count_ = 0;
    part_ = Part::kLengths;
  }
  RS_ASSIGN_OR_RETURN(const bool has_ended, parse_lengths(reader));
  if (!has_ended) return false;
  if (bit_counts[kEndOfBlockSymbol] == 0 ||
      !codes.try_assign(bit_counts.first(literal_count_),
                        bit_counts.subspan(literal_count_, distance_count_))) {
    return absl::DataLossError("invalid code lengths");
  }
  part_ = Part::kCounts;
  return true;
}

Result<bool> CodeHeaderParser::parse_lengths(BitReader& reader) {
  // A byte store could alias the originals, which would keep them out of registers.
  BitReader local_reader = reader;
  uint32_t index = parsed_count_;
  const uint32_t total_count = literal_count_ + distance_count_;
  while (index < total_count) {
    local_reader.fill_bits();
    const auto [symbol, bit_count] = length_code_.decode_symbol(local_reader.bits);
    if (bit_count > local_reader.bit_count) break;
    if (symbol < kRepeatSymbol) {
      local_reader.take_bits(bit_count);
      bit_counts_[index++] = symbol;
      continue;
    }
    const auto [base, extra_bit_count] = kRepeatRanges[symbol - kRepeatSymbol];
    if (bit_count + extra_bit_count > local_reader.bit_count) break;
    local_reader.take_bits(bit_count);
    const uint32_t count = base + local_reader.take_bits(extra_bit_count);
    if (count > total_count - index || (symbol == kRepeatSymbol && index == 0)) {
      return absl::DataLossError("invalid repetition of a code length");
    }
    std::fill_n(&bit_counts_[index], count,
                symbol == kRepeatSymbol ? bit_counts_[index - 1] : uint8_t{0});
    index += count;
  }
  reader = local_reader;
  parsed_count_ = index;
  return index == total_count;
}

}  // namespace rangesort::compression
