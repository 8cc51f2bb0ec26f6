// Input: a key specification, a newline and the text of a key.
#include <absl/strings/str_split.h>

#include "sort/key_text.h"

using namespace rangesort;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::pair<std::string, std::string> lines =
      absl::StrSplit(std::string(data, data + size), absl::MaxSplits('\n', 1));
  for (const uint32_t record_size : {1U, 100U, sort::kMaxRecordSize}) {
    const Result<sort::RecordLayout> layout = sort::RecordLayout::parse(lines.first, record_size);
    if (!layout.ok()) continue;
    const std::string specification = layout->format_specification();
    RS_CHECK(sort::RecordLayout::parse(specification, record_size).value().format_specification() ==
             specification);
    for (const sort::KeyByte key_byte : layout->get_key_bytes())
      RS_CHECK(key_byte.record_offset < record_size);

    Result<std::string> key = sort::parse_key_prefix(*layout, lines.second);
    if (!key.ok()) continue;
    RS_CHECK(key->size() <= layout->get_key_size());
    key->resize(layout->get_key_size());
    RS_CHECK(
        key->starts_with(sort::parse_key_prefix(*layout, sort::format_key(*layout, *key)).value()));
  }
  return 0;
}
