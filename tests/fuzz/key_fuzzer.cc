// Input: a key specification, a newline and the text of a key. It also serves as a list of cuts.
#include <absl/strings/str_split.h>

#include "partition/cut_list.h"
#include "sort/key_text.h"

using namespace rangesort;

namespace {

void check_cut_list(std::string bytes, uint32_t key_size) {
  std::vector<sort::Cut> cuts;
  if (!partition::CutDecoder(std::move(bytes), key_size).read_cuts(UINT64_MAX, cuts)) return;
  std::vector<sort::Cut> decoded_cuts;
  partition::CutDecoder decoder(partition::encode_cuts(cuts, key_size), key_size);
  RS_CHECK(decoder.read_cuts(UINT64_MAX, decoded_cuts) && decoded_cuts == cuts);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  for (const uint32_t key_size : {10U, sort::kVariableKeySize}) {
    check_cut_list(std::string(data, data + size), key_size);
  }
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
    // Zeros are no ordered form of a converted field.
    if (layout->has_converted_fields() && key->size() < layout->get_key_size()) continue;
    key->resize(layout->get_key_size());
    RS_CHECK(
        key->starts_with(sort::parse_key_prefix(*layout, sort::format_key(*layout, *key)).value()));
  }
  return 0;
}
