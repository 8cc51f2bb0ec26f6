// Random layouts and records, and a reference order that does not use normalized keys. For tests.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "sort/record_layout.h"
#include "sort/record_source.h"

namespace rangesort::test_records {

using Bytes = std::vector<std::byte>;
using Random = std::mt19937_64;

template <typename T>
T choose_value(Random& random, std::initializer_list<T> values) {
  return values.begin()[random() % values.size()];
}

inline sort::RecordLayout make_random_layout(Random& random) {
  const auto record_size =
      choose_value<uint32_t>(random, {1, 2, 3, 7, 8, 9, 16, 37, 100, 100, 100, 300, 4096, 65536});
  std::string specification;
  uint32_t key_size = 0;
  for (auto count = choose_value(random, {1, 1, 2, 3, 16}); count > 0 && key_size < 240; --count) {
    const std::string type =
        choose_value(random, {"bytes", "bytes", "uint-be", "uint-le", "int-be", "int-le"});
    const uint32_t max_length = std::min(record_size, sort::kMaxKeySize - key_size);
    uint32_t length = type == "bytes" ? 1 + random() % max_length : 1U << random() % 4;
    while (length > max_length) length /= 2;
    key_size += length;
    specification += fmt::format("{}{}:{}:{}{}", specification.empty() ? "" : ",",
                                 random() % (record_size - length + 1), length, type,
                                 random() % 3 ? "" : ":desc");
  }
  return sort::RecordLayout::parse(specification, record_size).value();
}

inline int compare_field(const sort::KeyField& field, const std::byte* left,
                         const std::byte* right) {
  if (field.type == sort::FieldType::kBytes) return std::memcmp(left, right, field.length);
  const auto decode_integer = [&field](const std::byte* bytes) {
    __int128 value = 0;
    for (uint32_t index = 0; index < field.length; ++index) {
      const std::byte digit = bytes[field.is_little_endian() ? field.length - 1 - index : index];
      const int number = std::to_integer<int>(digit);
      value =
          value * 256 + (index == 0 && field.is_signed() && number >= 128 ? number - 256 : number);
    }
    return value;
  };
  const __int128 difference = decode_integer(left) - decode_integer(right);
  return static_cast<int>(difference > 0) - static_cast<int>(difference < 0);
}

inline int compare_records(const sort::RecordLayout& layout, const std::byte* left,
                           const std::byte* right) {
  for (const sort::KeyField& field : layout.get_fields()) {
    const int order = compare_field(field, left + field.offset, right + field.offset);
    if (order != 0) return field.descending ? -order : order;
  }
  return 0;
}

inline Bytes sort_with_stable_sort(const sort::RecordLayout& layout,
                                   std::span<const std::byte> records) {
  const size_t record_size = layout.get_record_size();
  std::vector<const std::byte*> pointers;
  for (size_t offset = 0; offset < records.size(); offset += record_size) {
    pointers.push_back(&records[offset]);
  }
  std::stable_sort(pointers.begin(), pointers.end(), [&](const auto* left, const auto* right) {
    return compare_records(layout, left, right) < 0;
  });
  Bytes sorted;
  for (const std::byte* record : pointers)
    sorted.insert(sorted.end(), record, record + record_size);
  return sorted;
}

// Each key is an earlier one with a random suffix replaced, so keys share prefixes of any length.
// The seed decides how often keys repeat, which bits vary, and how often one other bit does.
inline Bytes make_random_records(const sort::RecordLayout& layout, size_t record_count,
                                 Random& random) {
  const size_t record_size = layout.get_record_size();
  const std::vector<sort::KeyByte>& key_bytes = layout.get_key_bytes();
  const auto repeat_percent = choose_value<size_t>(random, {0, 0, 50, 95, 100});
  const auto parent_count = choose_value<size_t>(random, {1, 5, SIZE_MAX});
  const auto outlier_period = choose_value<size_t>(random, {50, 3000, SIZE_MAX});
  const auto varying_bits =
      std::byte{choose_value<uint8_t>(random, {0xff, 0xff, 0x0f, 0x81, 0x01})};
  const size_t shared_size = random() % 2 == 0 ? 0 : random() % key_bytes.size();
  const bool has_random_suffix_size = random() % 2 == 0;

  Bytes records(record_count * record_size);
  for (size_t offset = 0; offset < records.size(); offset += sizeof(uint64_t)) {
    const uint64_t bits = random();
    std::memcpy(&records[offset], &bits, std::min(sizeof bits, records.size() - offset));
  }
  for (size_t index = 1; index < record_count; ++index) {
    std::byte* record = &records[index * record_size];
    const std::byte* parent = &records[random() % std::min(index, parent_count) * record_size];
    size_t kept_size = shared_size;
    if (has_random_suffix_size) kept_size += random() % (key_bytes.size() - shared_size);
    if (random() % 100 < repeat_percent) kept_size = key_bytes.size();
    for (size_t key_offset = 0; key_offset < key_bytes.size(); ++key_offset) {
      const size_t offset = key_bytes[key_offset].record_offset;
      const std::byte change = key_offset < kept_size ? std::byte{} : record[offset] & varying_bits;
      record[offset] = parent[offset] ^ change;
    }
    if (random() % outlier_period == 0) {
      record[key_bytes[random() % key_bytes.size()].record_offset] ^= std::byte{1} << random() % 8;
    }
  }
  return records;
}

// Returns a count from 0 to `max_count`, of records that fit in 2 MB.
inline size_t choose_record_count(const sort::RecordLayout& layout, size_t max_count,
                                  Random& random) {
  const auto limit = choose_value<size_t>(random, {6, 300, max_count, max_count});
  return random() % (std::min<size_t>(limit, 2'000'000 / layout.get_record_size()) + 1);
}

// Reads all of `source` through buffers of random sizes.
inline Bytes read_all_records(sort::RecordSource& source, size_t record_size, Random& random) {
  Bytes records;
  while (true) {
    const size_t capacity =
        1 + random() % choose_value<size_t>(random, {1, 10, 70000 / record_size});
    Bytes buffer(capacity * record_size + random() % record_size);
    const size_t count = source.read_records(buffer).value();
    records.insert(records.end(), buffer.data(), buffer.data() + count * record_size);
    if (count < capacity) return records;
  }
}

}  // namespace rangesort::test_records
