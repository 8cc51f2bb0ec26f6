#include "dataset/partition_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <chrono>

namespace rangesort::dataset {
namespace {

constexpr size_t kDateSize = 10;

// Removes the leading digits of `text`, and returns them without leading zeros.
std::string_view take_number(std::string_view& text) {
  const size_t size = std::min(text.find_first_not_of("0123456789"), text.size());
  std::string_view number = text.substr(0, size);
  text.remove_prefix(size);
  number.remove_prefix(std::min(number.find_first_not_of('0'), number.size()));
  return number;
}

std::strong_ordering compare_by_value(std::string_view left, std::string_view right) {
  while (!left.empty() && !right.empty()) {
    std::strong_ordering order = left.substr(0, 1) <=> right.substr(0, 1);
    if (absl::ascii_isdigit(left[0]) && absl::ascii_isdigit(right[0])) {
      const std::string_view left_number = take_number(left);
      const std::string_view right_number = take_number(right);
      order = std::pair(left_number.size(), left_number) <=>
              std::pair(right_number.size(), right_number);
    } else {
      left.remove_prefix(1);
      right.remove_prefix(1);
    }
    if (std::is_neq(order)) return order;
  }
  return left.size() <=> right.size();
}

}  // namespace

bool is_date_key(std::string_view key) {
  // Each comparison of two keys calls this, and absl::ParseCivilTime takes a microsecond.
  const auto parse_number = [&](size_t offset, size_t size) {
    unsigned number = 0;
    const char* const end = key.data() + offset + size;
    return std::from_chars(key.data() + offset, end, number).ptr == end ? number : 0;
  };
  if (key.size() != kDateSize || key[4] != '-' || key[7] != '-') return false;
  const auto year = static_cast<int>(parse_number(0, 4));
  return year >= 1000 && (std::chrono::year(year) / std::chrono::month(parse_number(5, 2)) /
                          std::chrono::day(parse_number(8, 2)))
                             .ok();
}

std::strong_ordering compare_partition_keys(std::string_view left, std::string_view right) {
  if (is_date_key(left) && is_date_key(right)) return left <=> right;
  const std::strong_ordering kind_order =
      is_date_key(left.substr(0, kDateSize)) <=> is_date_key(right.substr(0, kDateSize));
  if (std::is_neq(kind_order)) return kind_order;
  const std::strong_ordering value_order = compare_by_value(left, right);
  return std::is_neq(value_order) ? value_order : left <=> right;
}

std::strong_ordering compare_partitions(const proto::Partition& left,
                                        const proto::Partition& right) {
  const std::strong_ordering key_order = compare_partition_keys(left.key(), right.key());
  return std::is_neq(key_order) ? key_order : left.name() <=> right.name();
}

std::vector<const proto::Partition*> list_ordered_partitions(
    const proto::DatasetSnapshot& snapshot) {
  std::vector<const proto::Partition*> partitions(snapshot.partitions().pointer_begin(),
                                                  snapshot.partitions().pointer_end());
  std::ranges::sort(partitions, [](const proto::Partition* left, const proto::Partition* right) {
    return std::is_lt(compare_partitions(*left, *right));
  });
  return partitions;
}

}  // namespace rangesort::dataset
