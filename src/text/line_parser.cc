#include <algorithm>

#include "text/line_text.h"
#include "text/record_parser.h"

namespace rangesort::text {
namespace {

// The line itself sorts as its normalized key would, and a row stores it only once.
class WholeLineParser final : public RecordParser {
 public:
  ParsedRecord parse_record(std::string_view record) override {
    return {.key = record.substr(0, record.size() - 1), .present_field_mask = 1};
  }
};

std::optional<std::string_view> find_field(std::string_view text, char delimiter,
                                           uint32_t position) {
  for (; position > 1; --position) {
    const size_t size = text.find(delimiter);
    if (size == std::string_view::npos) return std::nullopt;
    text.remove_prefix(size + 1);
  }
  return text.substr(0, text.find(delimiter));
}

class LineFieldParser final : public RecordParser {
 public:
  explicit LineFieldParser(const TextFormat& format) : format_(format) {}

  ParsedRecord parse_record(std::string_view record) override {
    key_.clear();
    uint64_t present_field_mask = 0;
    uint64_t empty_field_mask = 0;
    for (size_t index = 0; index < format_.key.size(); ++index) {
      const KeyField& field = format_.key[index];
      const std::optional<std::string_view> text =
          field.position == 0
              ? record.substr(0, record.size() - 1)
              : find_field(remove_terminator(record), format_.delimiter, field.position);
      const std::string_view value = text.value_or("");
      // Indented lines start with empty fields.
      present_field_mask |= uint64_t{field.position == 0 || !value.empty()} << index;
      empty_field_mask |= uint64_t{text && value.empty()} << index;
      if (is_null(field, value)) {
        key_.add_null(field.order);
      } else if (!key_.try_add_value(field.order, value)) {
        return make_defective_record(
            {.column = std::max(field.position, 1U),
             .message =
                 describe_value_error(format_, field, sort::make_value_error(field.order, value))});
      }
    }
    return {.key = key_.get_key(),
            .present_field_mask = present_field_mask,
            .empty_field_mask = empty_field_mask};
  }

 private:
  bool is_null(const KeyField& field, std::string_view text) const {
    const std::string_view content = text.substr(0, text.find_last_not_of('\r') + 1);
    return content.empty() ? field.order.type != sort::ValueType::kText
                           : content == format_.null_text;
  }

  const TextFormat& format_;
  sort::KeyBuilder key_;
};

}  // namespace

std::unique_ptr<RecordParser> make_line_parser(const TextFormat& format) {
  if (format.has_line_key()) return std::make_unique<WholeLineParser>();
  return std::make_unique<LineFieldParser>(format);
}

}  // namespace rangesort::text
