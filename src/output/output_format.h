// The records and the key of an output, of fixed width or text.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/status.h"
#include "output/manifest.h"
#include "sort/record_layout.h"
#include "text/text_schema.h"

namespace rangesort::output {

// Immutable and copyable.
class OutputFormat {
 public:
  static Result<OutputFormat> parse(const Manifest& manifest);
  static Result<OutputFormat> parse(const proto::RecordFormat& message);

  bool is_text() const { return std::holds_alternative<text::RecordSyntax>(format_); }
  // Requires: !is_text().
  const sort::RecordLayout& get_layout() const { return std::get<sort::RecordLayout>(format_); }
  // Requires: is_text().
  const text::RecordSyntax& get_syntax() const { return std::get<text::RecordSyntax>(format_); }

  // Returns whether the records of both formats can be in one sorted stream.
  bool can_merge_with(const OutputFormat& other) const;
  // Likewise, but a key of fixed width may have further fields here.
  bool is_sorted_as(const OutputFormat& other) const;

  // Returns the start of a normalized key that its first field takes.
  std::string_view get_first_field(std::string_view key) const;

  // Returns a normalized key as `read --from` takes it.
  std::string format_key(std::string_view key) const;

 private:
  using Format = std::variant<sort::RecordLayout, text::RecordSyntax>;

  explicit OutputFormat(Format format) : format_(std::move(format)) {}

  Format format_;
};

}  // namespace rangesort::output
