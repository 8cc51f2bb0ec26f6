#include "input/key_values.h"

#include <absl/strings/escaping.h>

#include <string_view>

#include "input/input_errors.h"
#include "sort/converted_field.h"

namespace rangesort::input {

Status check_key_values(const sort::RecordLayout& layout, const RecordBlock& block) {
  if (!layout.has_converted_fields()) return {};
  const std::string_view records(reinterpret_cast<const char*>(block.records.data()),
                                 block.records.size());
  for (size_t offset = 0; offset < records.size(); offset += layout.get_record_size()) {
    for (const sort::KeyField& field : layout.get_fields()) {
      const std::string_view value = records.substr(offset + field.offset, field.length);
      if (!field.is_converted() || sort::is_valid_value(field, value)) continue;
      return make_malformed_error(
          block.file,
          fmt::format("offset_bytes={}: key_field={} has value=0x{}, but needs {}",
                      block.file.header_bytes() + block.offset_bytes + offset + field.offset,
                      sort::format_field_list({field}),
                      absl::BytesToHexString({value.data(), value.size()}),
                      field.type == sort::FieldType::kPacked
                          ? "the digits 0 to 9, and a last half byte from a to f"
                          : "the EBCDIC digits f0 to f9, and a to f as the last byte's high half"));
    }
  }
  return {};
}

}  // namespace rangesort::input
