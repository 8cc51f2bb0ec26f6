// Estimates where a key lies between two others. Its results only save reads, so they may be wrong.
//
// Keys are taken as numbers in a mixed radix. The digits of each byte index are the bytes that are
// common there, so decimal ids are as evenly spaced as binary ones. See journal/merge-speed.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace rangesort::partition {

// Further bytes of a key are ignored. The number of such keys fits in a double.
inline constexpr size_t kMaxInterpolatedKeySize = 64;

class KeyAlphabetBuilder {
 public:
  // Counts the bytes after the prefix that `key` shares with the previous one, so that a hot key
  // has no more weight than any other.
  void add_key(std::string_view key);
  // Returns a bitmap of 32 bytes for each byte index.
  std::string serialize_alphabet() const;

 private:
  std::vector<std::array<uint32_t, 256>> counts_;
  std::string previous_key_;
};

// Immutable.
class KeyInterpolator {
 public:
  // `alphabet` is from KeyAlphabetBuilder. If it is empty, all distances are 0.
  explicit KeyInterpolator(std::string_view alphabet);

  // Distances add up. Requires: lower <= upper.
  double measure_distance(std::string_view lower, std::string_view upper) const;

  // Returns a short key at about `fraction` of the distance, from `lower` to `upper` inclusive.
  std::string interpolate_key(std::string_view lower, std::string_view upper,
                              double fraction) const;

 private:
  using Digits = std::array<int, kMaxInterpolatedKeySize>;

  Digits convert_to_digits(std::string_view key) const;

  // Both are by byte index. The symbols are increasing, and never empty.
  std::vector<std::vector<uint8_t>> symbols_;
  std::vector<std::array<uint8_t, 256>> digits_;  // By byte: the number of smaller symbols.
};

}  // namespace rangesort::partition
