#include "text/text_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/compressed_name.h"
#include "text/record_defect.h"

namespace rangesort::text {
namespace {

// Indexed by FormatKind.
constexpr std::array<std::string_view, 4> kFormatNames = {"lines", "csv", "tsv", "jsonl"};
constexpr std::array<char, 4> kDefaultDelimiters = {' ', ',', '\t', ' '};

constexpr std::pair<std::string_view, FormatKind> kExtensions[] = {
    {".txt", FormatKind::kLines},        {".log", FormatKind::kLines},
    {".csv", FormatKind::kCsv},          {".tsv", FormatKind::kTsv},
    {".tab", FormatKind::kTsv},          {".jsonl", FormatKind::kJsonLines},
    {".ndjson", FormatKind::kJsonLines}, {".json", FormatKind::kJsonLines}};

Result<char> parse_delimiter(std::string_view delimiter, bool has_quoted_fields) {
  if (delimiter == "\\t" || delimiter == "tab") return '\t';
  if (delimiter.size() != 1 || delimiter == "\n" || delimiter == "\r" ||
      (has_quoted_fields && delimiter == "\"")) {
    return make_error(StatusCode::kInvalidArgument,
                      "delimiter={} must be \\t or one byte other than CR, LF and the quote",
                      quote_value(delimiter));
  }
  return delimiter.front();
}

}  // namespace

std::string_view get_format_name(FormatKind kind) {
  return kFormatNames[static_cast<size_t>(kind)];
}

std::optional<FormatKind> find_format_by_name(std::string_view name) {
  const auto* found = std::ranges::find(kFormatNames, name);
  if (found == kFormatNames.end()) return std::nullopt;
  return static_cast<FormatKind>(found - kFormatNames.begin());
}

std::optional<FormatKind> find_format_by_extension(std::string_view url) {
  const std::string name = absl::AsciiStrToLower(std::string(remove_compression_extension(url)));
  for (const auto& [extension, kind] : kExtensions) {
    if (name.ends_with(extension)) return kind;
  }
  return std::nullopt;
}

Result<FormatKind> choose_format(std::span<const std::string> urls) {
  RS_CHECK(!urls.empty());
  FormatKind first_kind = FormatKind::kLines;
  for (const std::string& url : urls) {
    const std::optional<FormatKind> kind = find_format_by_extension(url);
    if (!kind) {
      return make_path_error(
          StatusCode::kInvalidArgument, url,
          "path={}: the extension names no format; set --input-format, or for records "
          "of fixed width a --key with offsets, such as parcel_id=0:20,time=20:8:int-be",
          url);
    }
    if (&url == &urls.front()) first_kind = *kind;
    if (*kind != first_kind) {
      return make_path_error(StatusCode::kInvalidArgument, url,
                             "path={} has the extension of {}, but path={} has that of {}; "
                             "exclude one of them, or set --input-format",
                             url, get_format_name(*kind), urls.front(),
                             get_format_name(first_kind));
    }
  }
  return first_kind;
}

Result<TextFormat> TextFormat::parse(const TextOptions& options) {
  TextFormat format{.kind = options.kind,
                    .delimiter = kDefaultDelimiters[static_cast<size_t>(options.kind)],
                    .null_text = options.null_text};
  format.has_header = format.has_quoted_fields() && !options.no_header;
  if (options.kind == FormatKind::kJsonLines && (options.delimiter || !options.null_text.empty())) {
    return make_error(StatusCode::kInvalidArgument, "{} does not apply to input_format=jsonl",
                      options.delimiter ? "--delimiter" : "--null");
  }
  if (options.delimiter) {
    RS_ASSIGN_OR_RETURN(format.delimiter,
                        parse_delimiter(*options.delimiter, format.has_quoted_fields()));
  }
  if (!options.key.empty()) {
    RS_ASSIGN_OR_RETURN(format.key, parse_key_specification(options.key, format.get_key_naming()));
  } else if (options.kind == FormatKind::kLines) {
    format.key.emplace_back();
  } else {
    return make_error(StatusCode::kInvalidArgument, "input_format={} requires --key",
                      get_format_name(options.kind));
  }
  return format;
}

TextOptions TextFormat::get_canonical_options() const {
  TextOptions options{.kind = kind,
                      .key = format_key_specification(key, get_key_naming()),
                      .no_header = has_quoted_fields() && !has_header,
                      .null_text = null_text};
  if (kind != FormatKind::kJsonLines) options.delimiter.emplace(1, delimiter);
  return options;
}

KeyNaming TextFormat::get_key_naming() const {
  if (kind == FormatKind::kLines) return KeyNaming::kPositionOrLine;
  if (kind == FormatKind::kJsonLines) return KeyNaming::kJsonPath;
  return has_header ? KeyNaming::kHeaderName : KeyNaming::kPosition;
}

}  // namespace rangesort::text
