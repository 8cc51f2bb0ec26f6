#include "partition/key_interpolator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace rangesort::partition {
namespace {

std::string format_id(int number) { return fmt::format("1Z{:06}", number); }

KeyInterpolator create_interpolator(std::vector<std::string> keys) {
  std::ranges::sort(keys);
  KeyAlphabetBuilder builder;
  for (const std::string& key : keys) builder.add_key(key);
  return KeyInterpolator(builder.serialize_alphabet());
}

std::vector<std::string> list_decimal_ids() {
  std::vector<std::string> keys;
  for (int number = 0; number < 1'000'000; number += 499) keys.push_back(format_id(number));
  return keys;
}

TEST(KeyInterpolatorTest, SpacesDecimalIdsEvenlyDespiteOutliersAndHotKeys) {
  std::vector<std::string> keys = list_decimal_ids();
  keys.insert(keys.end(), 5000, "1Z12NOID");
  const KeyInterpolator interpolator = create_interpolator(keys);
  EXPECT_EQ(interpolator.measure_distance(format_id(199'990), format_id(200'010)), 20);
  EXPECT_EQ(interpolator.interpolate_key(format_id(199'990), format_id(200'010), 0.75),
            format_id(200'005));
}

TEST(KeyInterpolatorTest, KeepsAnyKeyWithinItsBounds) {
  std::mt19937 random(1);
  const auto draw_key = [&] {
    std::string key = format_id(static_cast<int>(random() % 1'000'000));
    key[random() % key.size()] = static_cast<char>(random());
    key.resize(random() % (kMaxInterpolatedKeySize + 8), '\xff');
    return key;
  };
  std::vector<std::string> keys(300);
  std::ranges::generate(keys, draw_key);
  for (const KeyInterpolator& interpolator :
       {create_interpolator(list_decimal_ids()), create_interpolator(keys), KeyInterpolator("")}) {
    for (int index = 0; index < 10'000; ++index) {
      const auto [lower, upper] = std::minmax({draw_key(), draw_key()});
      const std::string key = interpolator.interpolate_key(lower, upper, index % 11 / 10.0);
      ASSERT_LE(lower, key);
      ASSERT_LE(key, upper);
    }
  }
}

}  // namespace
}  // namespace rangesort::partition
