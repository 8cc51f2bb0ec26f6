#include "output/fingerprint_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace rangesort::output {
namespace {

Fingerprint make_fingerprint(uint64_t number) {
  return compute_fingerprint(std::as_bytes(std::span(&number, 1)), /*seed=*/1);
}

TEST(FingerprintSetTest, MatchesStandardSetAcrossGrowthAndClearing) {
  int file_count = 0;
  FingerprintSet set([&](uint64_t size_bytes) {
    ++file_count;
    return create_temporary_spill_file(size_bytes);
  });
  std::mt19937_64 random(1);
  for (const uint64_t value_count : {100'000, 10, 20'000}) {
    set.clear();
    file_count = 0;
    std::set<uint64_t> expected;
    for (uint64_t index = 0; index < 2 * value_count; ++index) {
      const uint64_t number = random() % value_count;
      ASSERT_EQ(set.insert(make_fingerprint(number)).value(), expected.insert(number).second);
    }
    EXPECT_EQ(file_count > 0, value_count > FingerprintSet::kMaxMemoryCount);
  }
}

TEST(FingerprintSetTest, ReturnsErrorOfSpillFile) {
  FingerprintSet set([](uint64_t) { return absl::ResourceExhaustedError("scratch is full"); });
  for (uint64_t number = 0; number < FingerprintSet::kMaxMemoryCount; ++number) {
    ASSERT_TRUE(set.insert(make_fingerprint(number)).value());
  }
  EXPECT_FALSE(set.insert(make_fingerprint(0)).value());
  EXPECT_TRUE(absl::IsResourceExhausted(set.insert(make_fingerprint(UINT64_MAX)).status()));
}

}  // namespace
}  // namespace rangesort::output
