#include "sort/record_sorter.h"

#include <gtest/gtest.h>

#include "base/avx2.h"
#include "base/memory_layout.h"
#include "sort/extract_bits.h"
#include "sort/radix_sort.h"
#include "sort/test_records.h"
#include "sort/vector_sort.h"

namespace rangesort::test_records {
namespace {

void expect_stable_order(const sort::RecordLayout& layout, const Bytes& records, Random& random) {
  Bytes workspace(records.size() / layout.get_record_size() * kSortBytesPerRecord);
  const Bytes expected = sort_with_stable_sort(layout, records);
  const std::span<const std::byte> slice = records;
  for (const auto& vector_key :
       {sort::VectorKey::create_permuted(layout), sort::VectorKey::create_contiguous(layout), {}}) {
    const auto sorter = sort::make_slice_sorter(layout, {&slice, 1}, workspace, vector_key);
    EXPECT_TRUE(read_all_records(*sorter, layout.get_record_size(), random) == expected)
        << "key=" << layout.format_specification() << " record_size=" << layout.get_record_size()
        << " has_vector_key=" << (vector_key != nullptr);
  }
}

TEST(RecordSorterTest, MatchesStableSort) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const sort::RecordLayout layout = make_random_layout(random);
    const size_t record_count = choose_record_count(layout, 10000, random);
    expect_stable_order(layout, make_random_records(layout, record_count, random), random);
  }
}

TEST(ContiguousKeyTest, RefusesOtherLayouts) {
  for (const auto& [key, record_size] :
       {std::pair("0:33", 100), {"0:8", 31}, {"0:4,5:4", 100}, {"0:4:uint-le", 100}}) {
    EXPECT_FALSE(
        sort::VectorKey::create_contiguous(sort::RecordLayout::parse(key, record_size).value()))
        << key;
  }
}

TEST(ContiguousKeyTest, SortsAndComparesAsTheFieldsDo) {
  if (!has_avx2()) GTEST_SKIP() << "the processor lacks AVX2";
  constexpr size_t kRecordSize = 50;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    Random random(seed);
    const std::string specification = choose_value(
        random,
        {"0:1", "49:1:desc", "0:32", "18:32", "30:14", "3:20,23:8:int-be", "25:7:desc,32:18"});
    SCOPED_TRACE(fmt::format("seed={} key={}", seed, specification));
    const sort::RecordLayout layout = sort::RecordLayout::parse(specification, kRecordSize).value();
    const auto key = sort::VectorKey::create_contiguous(layout);
    ASSERT_TRUE(key);
    const Bytes records = make_random_records(layout, 2 + random() % 5000, random);
    expect_stable_order(layout, records, random);
    ASSERT_EQ(key->find_inversion_offset(sort_with_stable_sort(layout, records)), records.size());
    for (size_t offset = 0; offset + kRecordSize < records.size(); offset += kRecordSize) {
      const auto pair = std::span(records).subspan(offset, 2 * kRecordSize);
      const bool is_inverted = compare_records(layout, &pair[kRecordSize], pair.data()) < 0;
      ASSERT_EQ(key->find_inversion_offset(pair), is_inverted ? kRecordSize : pair.size());
      const std::byte* const record = &pair[kRecordSize];
      int order = 2;
      key->compare_keys({&record, 1}, pair.data(), &order);
      ASSERT_EQ(order <=> 0, compare_records(layout, record, pair.data()) <=> 0);
    }
  }
}

TEST(RecordSorterTest, SortsLargeRandomSortedAndReversedInput) {
  const sort::RecordLayout layout = sort::RecordLayout::parse("0:12,12:4:int-le", 20).value();
  const sort::RecordLayout reversed =
      sort::RecordLayout::parse("0:12:desc,12:4:int-le:desc", 20).value();
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const Bytes records = make_random_records(layout, 1 << 17, random);
    expect_stable_order(layout, records, random);
    expect_stable_order(layout, sort_with_stable_sort(layout, records), random);
    expect_stable_order(layout, sort_with_stable_sort(reversed, records), random);
  }
}

TEST(RecordSorterTest, FindsOneDifferingBitAtEveryKeyPosition) {
  const sort::RecordLayout layout = sort::RecordLayout::parse("0:70", 72).value();
  Random random(1);
  for (size_t bit = 0; bit < size_t{70} * 8; ++bit) {
    SCOPED_TRACE(fmt::format("bit={}", bit));
    Bytes records(size_t{1000} * 72);
    for (size_t index = 0; index < 1000; ++index) {
      records[index * 72 + 69] = static_cast<std::byte>(random() % 4);
      records[index * 72 + 71] = static_cast<std::byte>(index);
    }
    records[random() % 1000 * 72 + bit / 8] ^= std::byte{1} << bit % 8;
    expect_stable_order(layout, records, random);
  }
}

// The outlier is in a group of the second level, whose sample misses it.
TEST(RecordSorterTest, FindsOneDifferingBitInALargeGroup) {
  Random random(1);
  for (size_t bit = 0; bit < size_t{64} * 8; ++bit) {
    SCOPED_TRACE(fmt::format("bit={}", bit));
    Bytes records(size_t{600} * 70);
    std::fill_n(records.begin(), 70, std::byte{0xff});
    for (size_t index = 1; index < 600; ++index) {
      records[index * 70 + 59] = static_cast<std::byte>(random() % 4);
      records[index * 70 + 69] = static_cast<std::byte>(index);
    }
    records[(1 + random() % 599) * 70 + 3 + bit / 8] ^= std::byte{1} << bit % 8;
    for (const char* key : {"3:8:desc,11:48,59:8:int-le", "28:8:desc,36:24"}) {
      expect_stable_order(sort::RecordLayout::parse(key, 70).value(), records, random);
    }
  }
}

TEST(EntrySortTest, AllImplementationsSortEveryCount) {
  constexpr int kIndexBitCount = 16;
  Random random(1);
  for (size_t count = 0; count < 50'000; count += count < 300 ? 1 : random() % count) {
    for (const uint64_t mask :
         {UINT64_MAX, UINT64_MAX >> 2, uint64_t{3} << 62, uint64_t{0xff} << kIndexBitCount}) {
      std::vector<uint64_t> entries(count);
      for (size_t index = 0; index < count; ++index) {
        entries[index] = (random() << kIndexBitCount & mask) | index;
      }
      std::vector<uint64_t> expected = entries;
      std::ranges::sort(expected);
      std::vector<uint64_t> temporary(count);
      std::vector<uint64_t> sorted = entries;
      sort::sort_entries(sorted, temporary.data(), kIndexBitCount);
      ASSERT_TRUE(sorted == expected) << "count=" << count;
      for (const auto& [is_supported, sort_entries] :
           {std::pair(has_avx512(), &sort::sort_entries_with_avx512),
            {has_avx2(), [](auto entries,
                            auto*temporary) { sort::sort_entries_with_avx2(entries, temporary); }},
            {has_avx2(), [](auto entries, auto*temporary) {
               sort::sort_entries_with_avx2(entries, temporary,
                                            entries.empty() ? 0 : std::ranges::max(entries));
             }}}) {
        if (!is_supported) continue;
        sorted = entries;
        sort_entries(sorted, temporary.data());
        ASSERT_TRUE(sorted == expected) << "count=" << count;
      }
    }
  }
}

TEST(ExtractBitsTest, BothImplementationsMatchDefinition) {
  Random random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const uint64_t value = random();
    const auto mask =
        choose_value<uint64_t>(random, {0, UINT64_MAX, random(), random() | std::rotl(value, 17)});
    uint64_t expected = 0;
    for (int bit = 63; bit >= 0; --bit) {
      if ((mask >> bit & 1) != 0) expected = expected << 1 | (value >> bit & 1);
    }
    ASSERT_EQ(sort::extract_bits(value, mask), expected);
    ASSERT_EQ(sort::extract_bits_portably(value, mask), expected);
    const uint64_t unused_bits = mask == UINT64_MAX ? 0 : random() << std::popcount(mask);
    ASSERT_EQ(sort::deposit_bits(expected | unused_bits, mask), value & mask);
    ASSERT_EQ(sort::deposit_bits_portably(expected | unused_bits, mask), value & mask);
  }
}

// Later parts have bits that were constant before, which changes the prefixes of earlier ones.
TEST(RecordSorterTest, IndexesPartsAsTheyArrive) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    const sort::RecordLayout layout = make_random_layout(random);
    SCOPED_TRACE(fmt::format("seed={} key={}", seed, layout.format_specification()));
    const size_t record_size = layout.get_record_size();
    const size_t record_count = choose_record_count(layout, 5000, random);
    const Bytes records = make_random_records(layout, record_count, random);
    Bytes buffer(records.size(), std::byte{0x5a});
    Bytes workspace(record_count * kSortBytesPerRecord);
    const auto sorter = sort::make_record_sorter(layout, buffer, workspace);
    for (size_t count = 1; count < record_count; count += 1 + random() % count) {
      std::copy_n(records.begin(), count * record_size, buffer.begin());
      sorter->index_records(count);
    }
    std::ranges::copy(records, buffer.begin());
    EXPECT_TRUE(read_all_records(*sorter, record_size, random) ==
                sort_with_stable_sort(layout, records));
  }
}

}  // namespace
}  // namespace rangesort::test_records
