#include "sort/row.h"

#include <xxhash.h>

#include <algorithm>

#include "sort/prefetch.h"

namespace rangesort::sort {

Row Row::write(const RowContent& content, std::span<std::byte> output) {
  const size_t row_bytes = content.get_row_bytes();
  RS_CHECK(row_bytes <= std::min(kMaxRowBytes, output.size()));
  prefetch_ahead(output, 0, row_bytes);
  const Header header = {static_cast<uint32_t>(row_bytes - kRowHeaderBytes),
                         static_cast<uint32_t>(content.key.size()), content.source.has_value(),
                         content.has_shared_key()};
  std::memcpy(output.data(), &header, sizeof header);
  char* body = reinterpret_cast<char*>(output.data() + kRowHeaderBytes);
  if (!content.has_shared_key()) body = std::ranges::copy(content.key, body).out;
  body = std::ranges::copy(content.record, body).out;
  if (content.source) std::memcpy(body, &*content.source, sizeof(uint32_t));
  return Row(output.data());
}

uint64_t Row::hash_record() const {
  const std::span<const std::byte> record = get_record();
  return XXH3_64bits(record.data(), record.size());
}

void add_to_sources(std::span<std::byte> rows, uint32_t first_index) {
  while (!rows.empty()) {
    const Row row(rows.data());
    const uint32_t source = row.get_source() + first_index;
    std::memcpy(&rows[row.get_size_bytes() - sizeof source], &source, sizeof source);
    rows = rows.subspan(row.get_size_bytes());
  }
}

bool has_whole_rows(std::span<const std::byte> bytes) {
  while (bytes.size() >= kRowHeaderBytes) {
    prefetch_ahead(bytes, 0, kTypicalRowBytes);
    const Row row(bytes.data());
    if (!row.has_valid_header() || row.get_size_bytes() > bytes.size()) return false;
    bytes = bytes.subspan(row.get_size_bytes());
  }
  return bytes.empty();
}

}  // namespace rangesort::sort
