#include "text/key_specification.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "text/record_defect.h"

namespace rangesort::text {
namespace {

constexpr std::string_view kWholeLineName = "line";

// Indexed by sort::ValueType.
constexpr std::array<std::string_view, 6> kTypeNames = {"text",  "int",       "decimal",
                                                        "float", "timestamp", "date"};

std::string_view get_name_terminators(KeyNaming naming) {
  return naming == KeyNaming::kJsonPath ? ",:." : ",:";
}

// As a member's name, such an element would match nothing and make every key null.
bool has_foreign_path_syntax(std::string_view element) {
  return element == "$" || element.find('[') != std::string_view::npos;
}

class KeyParser {
 public:
  KeyParser(std::string_view specification, KeyNaming naming)
      : specification_(specification), rest_(specification), naming_(naming) {}

  Result<std::vector<KeyField>> parse_fields() {
    std::vector<KeyField> fields;
    do {
      if (fields.size() == kMaxKeyFieldCount) {
        return report_error(fmt::format("it has more than {} fields", kMaxKeyFieldCount));
      }
      KeyField& field = fields.emplace_back();
      RS_RETURN_IF_ERROR(parse_name(field));
      RS_RETURN_IF_ERROR(parse_modifiers(field.order));
    } while (take_character(','));
    if (!rest_.empty()) return report_error(quote_value(rest_) + " follows a closing quote");
    return fields;
  }

 private:
  Status report_error(std::string_view cause) const {
    return make_error(StatusCode::kInvalidArgument, "key={}: {}", quote_value(specification_),
                      cause);
  }

  bool take_character(char character) {
    if (!rest_.starts_with(character)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  void skip_spaces() { rest_.remove_prefix(std::min(rest_.find_first_not_of(' '), rest_.size())); }

  std::string_view take_token(std::string_view terminators) {
    skip_spaces();
    const std::string_view token = rest_.substr(0, rest_.find_first_of(terminators));
    rest_.remove_prefix(token.size());
    return token.substr(0, token.find_last_not_of(' ') + 1);
  }

  // The opening quote has been taken.
  Result<std::string> parse_quoted_element() {
    std::string element;
    while (true) {
      const size_t size = rest_.find('"');
      if (size == std::string_view::npos) return report_error("a quote is not closed");
      element += rest_.substr(0, size);
      rest_.remove_prefix(size + 1);
      if (!take_character('"')) break;
      element += '"';
    }
    skip_spaces();
    return element;
  }

  Result<std::string> parse_element() {
    skip_spaces();
    if (take_character('"')) return parse_quoted_element();
    const std::string_view element = take_token(get_name_terminators(naming_));
    if (element.empty()) return report_error("a name is empty");
    if (naming_ == KeyNaming::kJsonPath && has_foreign_path_syntax(element)) {
      return report_error(
          fmt::format("write a path as in items.0.id, or put a member's name {} in double quotes",
                      quote_value(element)));
    }
    return std::string(element);
  }

  Status parse_name(KeyField& field) {
    if (naming_ == KeyNaming::kHeaderName || naming_ == KeyNaming::kJsonPath) {
      do {
        RS_ASSIGN_OR_RETURN(field.path.emplace_back(), parse_element());
      } while (naming_ == KeyNaming::kJsonPath && take_character('.'));
      return {};
    }
    RS_ASSIGN_OR_RETURN(const std::string name, parse_element());
    const bool allows_line = naming_ == KeyNaming::kPositionOrLine;
    if (allows_line && name == kWholeLineName) return {};
    const char* const end = name.data() + name.size();
    if (std::from_chars(name.data(), end, field.position).ptr == end && field.position > 0) {
      return {};
    }
    return report_error(
        fmt::format("name={} is not a position from 1{}", quote_value(name),
                    allows_line ? " or \"line\"; for named fields use the format csv, tsv or jsonl"
                                : ", which a file without a header requires"));
  }

  Status parse_modifiers(sort::TypedKeyField& order) {
    bool has_type = false;
    bool has_direction = false;
    bool has_null_order = false;
    while (take_character(':')) {
      const std::string_view modifier = take_token(",:");
      bool* is_set = nullptr;
      if (const auto* type = std::ranges::find(kTypeNames, modifier); type != kTypeNames.end()) {
        order.type = static_cast<sort::ValueType>(type - kTypeNames.begin());
        is_set = &has_type;
      } else if (modifier == "asc" || modifier == "desc") {
        order.descending = modifier == "desc";
        is_set = &has_direction;
      } else if (modifier == "nulls-first" || modifier == "nulls-last") {
        order.nulls_first = modifier == "nulls-first";
        is_set = &has_null_order;
      } else {
        return report_error(fmt::format(
            "modifier={} is not one of {}, asc, desc, nulls-first, nulls-last; put a name that has "
            "a colon in double quotes",
            quote_value(modifier), fmt::join(kTypeNames, ", ")));
      }
      if (std::exchange(*is_set, true)) {
        return report_error(
            fmt::format("modifier={} conflicts with an earlier one", quote_value(modifier)));
      }
    }
    return {};
  }

  const std::string_view specification_;
  std::string_view rest_;
  const KeyNaming naming_;
};

std::string format_element(const std::string& element, KeyNaming naming) {
  const bool needs_quotes =
      element.empty() || element.starts_with(' ') || element.ends_with(' ') ||
      element.starts_with('"') ||
      element.find_first_of(get_name_terminators(naming)) != std::string::npos ||
      (naming == KeyNaming::kJsonPath && has_foreign_path_syntax(element));
  return needs_quotes ? '"' + absl::StrReplaceAll(element, {{"\"", "\"\""}}) + '"' : element;
}

}  // namespace

Result<std::vector<KeyField>> parse_key_specification(std::string_view specification,
                                                      KeyNaming naming) {
  return KeyParser(specification, naming).parse_fields();
}

std::string format_field_name(const KeyField& field, KeyNaming naming) {
  if (field.position > 0) return std::to_string(field.position);
  if (field.path.empty()) return std::string(kWholeLineName);
  std::string name;
  for (const std::string& element : field.path) {
    if (!name.empty()) name += '.';
    name += format_element(element, naming);
  }
  return name;
}

std::string_view get_type_name(sort::ValueType type) {
  return kTypeNames[static_cast<size_t>(type)];
}

std::string format_key_specification(std::span<const KeyField> fields, KeyNaming naming) {
  std::string specification;
  for (const KeyField& field : fields) {
    specification += fmt::format("{}{}:{}{}{}", specification.empty() ? "" : ",",
                                 format_field_name(field, naming), get_type_name(field.order.type),
                                 field.order.descending ? ":desc" : "",
                                 field.order.nulls_first ? ":nulls-first" : "");
  }
  return specification;
}

}  // namespace rangesort::text
