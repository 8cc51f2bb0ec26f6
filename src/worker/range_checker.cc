#include "worker/range_checker.h"

#include "sort/checksum.h"

namespace rangesort::worker {

RangeChecker::RangeChecker(const sort::RecordLayout& layout)
    : layout_(layout), key_words_(sort::make_key_words(layout, sizeof(uint64_t))) {}

bool RangeChecker::is_inverted(const std::byte* previous_record, const std::byte* record) const {
  for (const sort::KeyWord& word : key_words_) {
    if (word.has_equal_value(record, previous_record)) continue;
    return word.load_value(record) < word.load_value(previous_record);
  }
  return false;
}

Status RangeChecker::add_records(std::span<const std::byte> records) {
  const size_t record_size = layout_.get_record_size();
  const auto make_order_error = [&](size_t offset) {
    return make_error(StatusCode::kDataLoss,
                      "record_index={} of a range has a smaller key than its predecessor",
                      summary_.record_count() + offset / record_size);
  };
  if (summary_.record_count() == 0) {
    summary_.set_first_key(layout_.get_normalized_key(records.data()));
  } else if (layout_.compare_key(records.data(), summary_.last_key()) < 0) {
    return make_order_error(0);
  }
  for (size_t offset = record_size; offset < records.size(); offset += record_size) {
    if (is_inverted(&records[offset - record_size], &records[offset])) {
      return make_order_error(offset);
    }
  }
  summary_.set_last_key(layout_.get_normalized_key(records.last(record_size).data()));
  summary_.set_record_count(summary_.record_count() + records.size() / record_size);
  summary_.set_checksum(summary_.checksum() + sort::compute_record_checksum(records, record_size));
  return absl::OkStatus();
}

}  // namespace rangesort::worker
