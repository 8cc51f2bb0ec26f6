#include "compression/gzip_header.h"

#include <libdeflate.h>

#include <algorithm>

namespace rangesort::compression {
namespace {

constexpr std::array<uint8_t, 2> kSignature = {0x1f, 0x8b};
constexpr size_t kMethodOffset = 2;
constexpr size_t kFlagsOffset = 3;
constexpr size_t kFixedBytes = 10;
constexpr uint8_t kDeflateMethod = 8;

constexpr uint8_t kHasCrc = 2;
constexpr uint8_t kHasExtra = 4;
constexpr uint8_t kHasName = 8;
constexpr uint8_t kHasComment = 16;
constexpr uint8_t kReservedFlags = 0xe0;

// The identifier and the length of the extra field in which bgzip states a member's size.
constexpr std::array<uint8_t, 4> kBgzipField = {'B', 'C', 2, 0};

}  // namespace

Status GzipHeaderParser::parse_bytes(std::span<const std::byte>& input) {
  for (; !input.empty() && !has_ended(); input = input.subspan(1)) {
    RS_RETURN_IF_ERROR(parse_byte(static_cast<uint8_t>(input.front())));
  }
  return {};
}

std::optional<uint32_t> GzipHeaderParser::get_bgzip_member_bytes() const {
  if (!has_ended() ||
      !std::ranges::equal(std::span(extra_start_).first<kBgzipField.size()>(), kBgzipField)) {
    return std::nullopt;
  }
  return 1U + extra_start_[4] + (extra_start_[5] << 8U);
}

Status GzipHeaderParser::parse_byte(uint8_t value) {
  const size_t offset = field_offset_++;
  if (field_ != Field::kCrc) crc_ = libdeflate_crc32(crc_, &value, 1);
  bool is_last_byte = value == 0;
  switch (field_) {
    case Field::kFixed:
      if (offset < kSignature.size() && value != kSignature[offset]) {
        return absl::DataLossError("incorrect header signature");
      }
      if (offset == kMethodOffset && value != kDeflateMethod) {
        return make_error(StatusCode::kDataLoss, "unknown compression_method={}", value);
      }
      if (offset == kFlagsOffset) flags_ = value;
      if ((flags_ & kReservedFlags) != 0) {
        return make_error(StatusCode::kDataLoss, "unknown header_flags={:#x}", flags_);
      }
      is_last_byte = field_offset_ == kFixedBytes;
      break;
    case Field::kExtraSize:
      extra_bytes_ |= value << (8 * offset);
      is_last_byte = field_offset_ == sizeof extra_bytes_;
      break;
    case Field::kExtra:
      if (offset < extra_start_.size()) extra_start_[offset] = value;
      is_last_byte = field_offset_ == extra_bytes_;
      break;
    case Field::kCrc:
      if (value != static_cast<uint8_t>(crc_ >> (8 * offset))) {
        return absl::DataLossError("incorrect header CRC");
      }
      is_last_byte = field_offset_ == sizeof(uint16_t);
      break;
    default:
      break;
  }
  if (is_last_byte) start_next_field();
  return {};
}

void GzipHeaderParser::start_next_field() {
  field_offset_ = 0;
  const auto has_flag = [&](uint8_t flag) { return (flags_ & flag) != 0; };
  const std::array is_present = {true,
                                 has_flag(kHasExtra),
                                 extra_bytes_ > 0,
                                 has_flag(kHasName),
                                 has_flag(kHasComment),
                                 has_flag(kHasCrc),
                                 true};
  auto index = static_cast<size_t>(field_) + 1;
  while (!is_present[index]) ++index;
  field_ = static_cast<Field>(index);
}

}  // namespace rangesort::compression
