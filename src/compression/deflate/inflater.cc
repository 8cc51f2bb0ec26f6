#include "compression/deflate/inflater.h"

#include <algorithm>
#include <cstring>

namespace rangesort::compression {

void Inflater::restore_state(const InflaterState& state) {
  part_ = Part::kBlockHeader;
  reader_ = {.bits = state.bits, .bit_count = state.bit_count};
  remaining_bytes_ = 0;
  code_header_.reset_state();
  history_bytes_ = 0;
  extend_window(std::as_bytes(std::span(state.window)));
}

InflaterState Inflater::save_state() const {
  const std::span<const std::byte> window = get_window();
  return {static_cast<uint8_t>(reader_.bit_count), static_cast<uint8_t>(reader_.bits),
          std::string(reinterpret_cast<const char*>(window.data()), window.size())};
}

Status Inflater::inflate(std::span<const std::byte>& input, std::span<std::byte>& output,
                         bool stops_at_block) {
  reader_.next = input.data();
  reader_.end = input.data() + input.size();
  InflateOutput target = {get_window(), output.data(), output.data(),
                          output.data() + output.size()};
  Outcome outcome = Outcome::kPartEnded;
  while (outcome == Outcome::kPartEnded && !has_ended()) {
    RS_ASSIGN_OR_RETURN(outcome, decode_part(input.data(), target));
    if (stops_at_block && part_ == Part::kBlockHeader) break;
  }
  if (outcome != Outcome::kNeedsInput) reader_.unread_bytes(input.data());
  if (!has_ended()) extend_window({target.begin, target.next});
  input = {reader_.next, reader_.end};
  output = {target.next, target.end};
  return {};
}

Result<Inflater::Outcome> Inflater::decode_part(const std::byte* input_begin,
                                                InflateOutput& output) {
  switch (part_) {
    case Part::kBlockHeader:
      return parse_block_header();
    case Part::kStoredHeader:
      return parse_stored_header(input_begin);
    case Part::kStored:
      return copy_stored_bytes(output);
    case Part::kCodeHeader: {
      RS_ASSIGN_OR_RETURN(const bool has_codes, code_header_.parse_bits(reader_, dynamic_codes_));
      if (!has_codes) return Outcome::kNeedsInput;
      part_ = Part::kTokens;
      return Outcome::kPartEnded;
    }
    default:
      return decode_tokens(output);
  }
}

Result<Inflater::Outcome> Inflater::parse_block_header() {
  if (!reader_.try_fill_bits(3)) return Outcome::kNeedsInput;
  is_last_block_ = reader_.take_bits(1) != 0;
  switch (reader_.take_bits(2)) {
    case 0:
      reader_.take_bits(reader_.bit_count % 8);
      part_ = Part::kStoredHeader;
      break;
    case 1:
      codes_ = &BlockCodes::get_fixed_codes();
      part_ = Part::kTokens;
      break;
    case 2:
      codes_ = &dynamic_codes_;
      part_ = Part::kCodeHeader;
      break;
    default:
      return absl::DataLossError("invalid block type");
  }
  return Outcome::kPartEnded;
}

Result<Inflater::Outcome> Inflater::parse_stored_header(const std::byte* input_begin) {
  if (!reader_.try_fill_bits(32)) return Outcome::kNeedsInput;
  remaining_bytes_ = reader_.take_bits(16);
  if ((reader_.take_bits(16) ^ remaining_bytes_) != UINT16_MAX) {
    return absl::DataLossError("invalid size of a stored block");
  }
  reader_.unread_bytes(input_begin);
  part_ = Part::kStored;
  return Outcome::kPartEnded;
}

Inflater::Outcome Inflater::copy_stored_bytes(InflateOutput& output) {
  const size_t size_bytes = std::min({remaining_bytes_, reader_.get_remaining_bytes(),
                                      static_cast<size_t>(output.end - output.next)});
  output.next = std::copy_n(reader_.next, size_bytes, output.next);
  reader_.next += size_bytes;
  remaining_bytes_ -= size_bytes;
  if (remaining_bytes_ == 0) return end_block();
  return output.next == output.end ? Outcome::kNeedsOutput : Outcome::kNeedsInput;
}

// Decodes, one at a time, the tokens at which `token_loop_` stops.
Result<Inflater::Outcome> Inflater::decode_tokens(InflateOutput& output) {
  while (true) {
    copy_match(output);
    if (output.next == output.end) return Outcome::kNeedsOutput;
    token_loop_(*codes_, reader_, output);
    reader_.fill_bits();
    const Token token = codes_->decode_token(reader_.bits);
    if (token.bit_count > reader_.bit_count) return Outcome::kNeedsInput;
    reader_.take_bits(token.bit_count);
    switch (token.kind) {
      case Token::Kind::kLiteral:
        *output.next++ = static_cast<std::byte>(token.value);
        break;
      case Token::Kind::kMatch:
        if (token.distance > output.window.size() + (output.next - output.begin)) {
          return make_error(StatusCode::kDataLoss, "a match with distance={} precedes the content",
                            token.distance);
        }
        remaining_bytes_ = token.value;
        match_distance_ = token.distance;
        break;
      case Token::Kind::kEndOfBlock:
        return end_block();
      case Token::Kind::kInvalidLength:
        return absl::DataLossError("invalid literal or length symbol");
      case Token::Kind::kInvalidDistance:
        return absl::DataLossError("invalid distance symbol");
    }
  }
}

void Inflater::copy_match(InflateOutput& output) {
  const size_t length = std::min<size_t>(remaining_bytes_, output.end - output.next);
  remaining_bytes_ -= length;
  std::byte* next = output.next;
  std::byte* const end = output.next += length;
  const size_t distance = match_distance_;
  if (const size_t written_bytes = next - output.begin; length > 0 && distance > written_bytes) {
    const std::span<const std::byte> source = output.window.last(distance - written_bytes);
    next = std::copy_n(source.begin(), std::min(source.size(), length), next);
  }
  for (; next != end; ++next) *next = *(next - distance);
}

Inflater::Outcome Inflater::end_block() {
  part_ = is_last_block_ ? Part::kEnd : Part::kBlockHeader;
  return Outcome::kPartEnded;
}

std::span<const std::byte> Inflater::get_window() const {
  return std::span(history_)
      .first(history_bytes_)
      .last(std::min(history_bytes_, kDeflateWindowBytes));
}

void Inflater::extend_window(std::span<const std::byte> bytes) {
  bytes = bytes.last(std::min(bytes.size(), kDeflateWindowBytes));
  if (history_bytes_ + bytes.size() > kDeflateWindowBytes + kWindowSpareBytes) {
    const std::span<const std::byte> kept = get_window().last(kDeflateWindowBytes - bytes.size());
    std::memmove(history_.data(), kept.data(), kept.size());
    history_bytes_ = kept.size();
  }
  std::ranges::copy(bytes, &history_[history_bytes_]);
  history_bytes_ += bytes.size();
}

}  // namespace rangesort::compression
