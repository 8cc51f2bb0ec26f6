#include "sort/cut.h"

namespace rangesort::sort {

size_t count_records_left_of_cut(const RecordLayout& layout, std::span<const std::byte> records,
                                 uint32_t run_id, uint64_t first_ordinal, const Cut& cut) {
  const size_t record_size = layout.get_record_size();
  const auto is_left = [&](size_t index) {
    return is_left_of_cut(layout, &records[index * record_size], run_id, first_ordinal + index,
                          cut);
  };
  size_t begin = 0;
  size_t end = records.size() / record_size;
  if (end == 0 || is_left(end - 1)) return end;
  while (begin < end) {
    const size_t middle = begin + (end - begin) / 2;
    if (is_left(middle)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace rangesort::sort
