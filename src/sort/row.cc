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
                         static_cast<uint32_t>(content.key.size()), content.has_shared_key()};
  std::memcpy(output.data(), &header, sizeof header);
  char* body = reinterpret_cast<char*>(output.data() + kRowHeaderBytes);
  if (!content.has_shared_key()) body = std::ranges::copy(content.key, body).out;
  std::ranges::copy(content.record, body);
  return Row(output.data());
}

uint64_t Row::hash_record() const {
  const std::span<const std::byte> record = get_record();
  return XXH3_64bits(record.data(), record.size());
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
