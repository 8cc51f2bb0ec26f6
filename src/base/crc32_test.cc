#include "base/crc32.h"

#include <gtest/gtest.h>
#include <zlib.h>

#include <random>
#include <vector>

namespace rangesort {
namespace {

TEST(Crc32Test, MatchesZlibForAnySizeAlignmentAndEarlierCrc) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    // The first sizes are multiples of a round of 9,600 bytes, and their neighbors.
    const size_t size_bytes = seed < 30 ? seed / 3 * 9600 + seed % 3 : random() % 300'000;
    std::vector<Bytef> buffer(size_bytes + random() % 64 + 1);
    for (Bytef& value : buffer) value = random();
    const std::span<const Bytef> bytes = std::span(buffer).last(size_bytes);
    const uint32_t crc = random();
    EXPECT_EQ(extend_crc32(crc, std::as_bytes(bytes)), crc32(crc, bytes.data(), bytes.size()))
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace rangesort
