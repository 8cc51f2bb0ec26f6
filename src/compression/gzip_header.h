// The header of a gzip member (RFC 1952).
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/status.h"

namespace rangesort::compression {

// Parses one header that arrives in pieces, within a fixed amount of memory.
class GzipHeaderParser {
 public:
  // Removes the header's bytes from `input`. Returns kDataLoss for an invalid header.
  Status parse_bytes(std::span<const std::byte>& input);

  bool has_ended() const { return field_ == Field::kEnd; }

  // Returns the stored size of the member, if bgzip has stated it.
  std::optional<uint32_t> get_bgzip_member_bytes() const;

 private:
  enum class Field : uint8_t { kFixed, kExtraSize, kExtra, kName, kComment, kCrc, kEnd };

  Status parse_byte(uint8_t value);
  void start_next_field();

  Field field_ = Field::kFixed;
  size_t field_offset_ = 0;
  uint8_t flags_ = 0;
  uint16_t extra_bytes_ = 0;
  std::array<uint8_t, 6> extra_start_{};
  uint32_t crc_ = 0;  // Of the bytes before Field::kCrc.
};

}  // namespace rangesort::compression
