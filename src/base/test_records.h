// Random fixed-width records with the kinds of redundancy that the codecs look for.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <random>
#include <vector>

namespace rangesort {

// Each field has a random size, alphabet, number of distinct values and probability of changing
// between records. In text fields, the values have different lengths and start with '|'.
inline std::vector<std::byte> make_structured_records(uint64_t seed, uint32_t record_size,
                                                      size_t record_count) {
  std::mt19937_64 random(seed);
  std::vector<std::byte> records(record_count * record_size);
  const uint32_t max_field_bytes = 2U << random() % 7;
  for (uint32_t offset = 0, size = 0; offset < record_size; offset += size) {
    size = std::min<uint32_t>(record_size - offset, 1 + random() % max_field_bytes);
    const uint32_t alphabet_size = 1U << random() % 9;
    const uint64_t first_byte = random();
    const uint64_t change_period = uint64_t{1} << random() % 8;
    const bool is_text = random() % 6 == 0;
    // A value is `size` bytes from any offset of the pool.
    std::vector<std::byte> pool(size + (size_t{1} << random() % 14));
    std::ranges::generate(pool, [&] {
      return static_cast<std::byte>(
          is_text && random() % 9 == 0 ? '|' : first_byte + random() % alphabet_size);
    });
    const std::byte* value = pool.data();
    for (size_t row = 0; row < record_count; ++row) {
      if (random() % change_period == 0) value = &pool[random() % (pool.size() - size)];
      std::copy_n(value, size, &records[row * record_size + offset]);
    }
  }
  return records;
}

}  // namespace rangesort
