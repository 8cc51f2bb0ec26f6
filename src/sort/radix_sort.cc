#include "sort/radix_sort.h"

#include <algorithm>
#include <array>
#include <bit>

namespace rangesort::sort {
namespace {

// The bucket offsets take 8 KiB, and stay in the L1 cache.
constexpr int kMaxDigitBits = 11;
constexpr uint32_t kMaxInsertionSortCount = 24;

// `output` may be `input`.
void sort_by_insertion(const uint64_t* input, uint64_t* output, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    const uint64_t entry = input[index];
    size_t position = index;
    for (; position > 0 && output[position - 1] > entry; --position) {
      output[position] = output[position - 1];
    }
    output[position] = entry;
  }
}

// Sorts `input` into `output`, which is either `input` or `spare`. Both are overwritten.
void sort_by_digits(uint64_t* input, uint64_t* spare, uint64_t* output, size_t count,
                    int index_bit_count) {
  uint64_t varying_bits = 0;
  for (size_t index = 0; index < count; ++index) varying_bits |= input[index] ^ input[0];
  const int key_bit_count = std::bit_width(varying_bits >> index_bit_count);
  if (key_bit_count == 0) {
    if (output != input) std::copy_n(input, count, output);
    return;
  }
  const int digit_bits = std::min<int>({kMaxDigitBits, key_bit_count, int(std::bit_width(count))});
  const int shift = index_bit_count + key_bit_count - digit_bits;
  const size_t bucket_count = size_t{1} << digit_bits;
  const auto get_digit = [=](uint64_t entry) { return (entry >> shift) & (bucket_count - 1); };

  std::array<uint32_t, size_t{1} << kMaxDigitBits> offsets;
  std::fill_n(offsets.begin(), bucket_count, 0);
  for (size_t index = 0; index < count; ++index) ++offsets[get_digit(input[index])];
  uint32_t largest_size = 0;
  for (uint32_t bucket = 0, offset = 0; bucket < bucket_count; ++bucket) {
    const uint32_t size = offsets[bucket];
    offsets[bucket] = offset;
    offset += size;
    largest_size = std::max(largest_size, size);
  }
  for (size_t index = 0; index < count; ++index) {
    spare[offsets[get_digit(input[index])]++] = input[index];
  }

  // Consecutive small buckets share one insertion sort.
  size_t sorted_end = 0;
  for (size_t bucket = 0, begin = 0; largest_size > kMaxInsertionSortCount && bucket < bucket_count;
       begin = offsets[bucket++]) {
    const size_t size = offsets[bucket] - begin;
    if (size <= kMaxInsertionSortCount) continue;
    sort_by_insertion(spare + sorted_end, output + sorted_end, begin - sorted_end);
    sort_by_digits(spare + begin, input + begin, output + begin, size, index_bit_count);
    sorted_end = begin + size;
  }
  sort_by_insertion(spare + sorted_end, output + sorted_end, count - sorted_end);
}

}  // namespace

void sort_entries(std::span<uint64_t> entries, uint64_t* temporary, int index_bit_count) {
  if (entries.size() <= kMaxInsertionSortCount) {
    sort_by_insertion(entries.data(), entries.data(), entries.size());
  } else {
    sort_by_digits(entries.data(), temporary, entries.data(), entries.size(), index_bit_count);
  }
}

}  // namespace rangesort::sort
