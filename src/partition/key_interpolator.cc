#include "partition/key_interpolator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace rangesort::partition {
namespace {

constexpr size_t kBitmapBytes = 256 / 8;
// A byte that is this much rarer than the mean is no digit, since few keys would fill its interval.
constexpr uint64_t kRareByteFactor = 8;
// An interpolated key is precise to this fraction of the distance.
constexpr double kKeyPrecision = 1.0 / 1024;

}  // namespace

void KeyAlphabetBuilder::add_key(std::string_view key) {
  key = key.substr(0, kMaxInterpolatedKeySize);
  if (counts_.size() < key.size()) counts_.resize(key.size());
  for (size_t index = std::ranges::mismatch(key, previous_key_).in1 - key.begin();
       index < key.size(); ++index) {
    ++counts_[index][static_cast<uint8_t>(key[index])];
  }
  previous_key_ = key;
}

std::string KeyAlphabetBuilder::serialize_alphabet() const {
  std::string alphabet(counts_.size() * kBitmapBytes, '\0');
  for (size_t index = 0; index < counts_.size(); ++index) {
    const std::array<uint32_t, 256>& counts = counts_[index];
    const uint64_t total_count = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
    const uint64_t symbol_count = counts.size() - std::ranges::count(counts, 0U);
    for (size_t byte = 0; byte < counts.size(); ++byte) {
      if (kRareByteFactor * counts[byte] * symbol_count < total_count) continue;
      char& bits = alphabet[index * kBitmapBytes + byte / 8];
      bits = static_cast<char>(bits | 1 << byte % 8);
    }
  }
  return alphabet;
}

KeyInterpolator::KeyInterpolator(std::string_view alphabet)
    : symbols_(std::min(alphabet.size() / kBitmapBytes, kMaxInterpolatedKeySize)),
      digits_(symbols_.size()) {
  for (size_t index = 0; index < symbols_.size(); ++index) {
    for (size_t byte = 0; byte < 256; ++byte) {
      digits_[index][byte] = static_cast<uint8_t>(symbols_[index].size());
      if ((alphabet[index * kBitmapBytes + byte / 8] >> byte % 8 & 1) == 0) continue;
      symbols_[index].push_back(static_cast<uint8_t>(byte));
    }
    if (symbols_[index].empty()) symbols_[index].push_back(0);
  }
}

// The digits after a byte that is no symbol are 0, which preserves the order of keys.
KeyInterpolator::Digits KeyInterpolator::convert_to_digits(std::string_view key) const {
  Digits digits{};
  for (size_t index = 0; index < std::min(key.size(), symbols_.size()); ++index) {
    const std::vector<uint8_t>& symbols = symbols_[index];
    const auto byte = static_cast<uint8_t>(key[index]);
    const uint8_t digit = digits_[index][byte];
    digits[index] = digit;
    if (digit == symbols.size() || symbols[digit] != byte) break;
  }
  return digits;
}

double KeyInterpolator::measure_distance(std::string_view lower, std::string_view upper) const {
  const Digits lower_digits = convert_to_digits(lower);
  const Digits upper_digits = convert_to_digits(upper);
  double distance = 0;
  for (size_t index = 0; index < symbols_.size(); ++index) {
    distance = distance * static_cast<double>(symbols_[index].size()) +
               (upper_digits[index] - lower_digits[index]);
  }
  return std::max(distance, 0.0);
}

std::string KeyInterpolator::interpolate_key(std::string_view lower, std::string_view upper,
                                             double fraction) const {
  const double distance = measure_distance(lower, upper);
  double weight = 1;
  for (const std::vector<uint8_t>& symbols : symbols_)
    weight *= static_cast<double>(symbols.size());
  Digits digits = convert_to_digits(lower);
  double rest = distance * std::clamp(fraction, 0.0, 1.0);
  size_t size = 0;
  for (; size < symbols_.size() && weight > kKeyPrecision * distance; ++size) {
    weight /= static_cast<double>(symbols_[size].size());
    digits[size] += static_cast<int>(rest / weight);
    rest -= std::floor(rest / weight) * weight;
  }
  std::string key(size, '\0');
  int carry = 0;
  for (size_t index = size; index-- > 0;) {
    const int radix = static_cast<int>(symbols_[index].size());
    const int digit = std::max(digits[index] + carry, 0);
    key[index] = static_cast<char>(symbols_[index][digit % radix]);
    carry = digit / radix;
  }
  return std::string(carry > 0 ? upper : std::clamp<std::string_view>(key, lower, upper));
}

}  // namespace rangesort::partition
