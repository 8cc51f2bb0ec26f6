#include "cli/config_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

namespace rangesort::cli {
namespace {

// The parser recurses once for each dot of a key. No option's value has nearly as many.
constexpr size_t kMaxDotCount = 256;

Status check_key_depth(const std::string& text, const std::string& path) {
  size_t dot_count = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '\n' || character == ',') dot_count = 0;
    // An ellipsis or a dotted rule in a comment is no key.
    if (character != '.' || text[offset + 1] == '.' || ++dot_count <= kMaxDotCount) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "{}: a key or value exceeds the limit of {} dots", path, kMaxDotCount);
  }
  return absl::OkStatus();
}

Result<std::string> format_argument(const toml::node& value, std::string_view key,
                                    const std::string& path) {
  if (value.is_string()) return value.as_string()->get();
  if (value.is_integer()) return std::to_string(value.as_integer()->get());
  if (value.is_boolean()) return value.as_boolean()->get() ? "true" : "false";
  if (value.is_date_time()) return (std::ostringstream() << value.as_date_time()->get()).str();
  return make_error(StatusCode::kInvalidArgument,
                    "{}:{}: {} must be a top-level key whose value is a string, an integer, a "
                    "boolean, a timestamp or an array of strings",
                    path, value.source().begin.line, key);
}

}  // namespace

Result<ConfigValues> parse_config(const std::string& text, const std::string& path) {
  RS_RETURN_IF_ERROR(check_key_depth(text, path));
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path,
                      error.source().begin.line, error.description());
  }
  ConfigValues values;
  for (const auto& [key, value] : document) {
    std::string name(key.str());
    std::ranges::replace(name, '_', '-');
    if (values.contains(name)) {
      return make_error(StatusCode::kInvalidArgument, "{} sets {} twice", path, name);
    }
    std::vector<std::string>& arguments = values[name];
    if (!value.is_array()) {
      RS_ASSIGN_OR_RETURN(arguments.emplace_back(), format_argument(value, key.str(), path));
      continue;
    }
    for (const toml::node& element : *value.as_array()) {
      RS_ASSIGN_OR_RETURN(arguments.emplace_back(), format_argument(element, key.str(), path));
    }
  }
  return values;
}

}  // namespace rangesort::cli
