// What all records of a job or an output have in common: the options, and the columns.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/job.pb.h"
#include "text/file_layout.h"
#include "text/text_format.h"

namespace rangesort::text {

// As proto::TextFormat, with the key.
struct TextSchema {
  TextOptions options;
  std::string header;
  uint32_t column_count = 0;

  bool operator==(const TextSchema&) const = default;
};

proto::TextFormat::Kind convert_to_message(FormatKind kind);
proto::TextFormat convert_to_message(const TextSchema& schema);

// Returns kInvalidArgument if the kind is BY_EXTENSION or unknown.
Result<TextSchema> read_schema(const proto::TextFormat& message, std::string_view key);

// A parsed schema: all that a PartDecoder needs for a range file.
struct RecordSyntax {
  // Return kInvalidArgument if an option is invalid, or if the columns do not fit the key.
  static Result<RecordSyntax> parse(const TextSchema& schema);
  static Result<RecordSyntax> parse(const proto::RecordFormat& message);

  // Returns the start of a normalized, possibly truncated key that its first field takes.
  std::string_view get_first_field(std::string_view key) const;

  TextFormat format;
  // Of a range file, whose data_offset is the size of the header. Do not parse such a file's start:
  // its first record may look like a byte order mark.
  FileLayout layout;
};

// Whether records that were read as `known` are also those of `other`: the two differ at most in
// the spelling of the header, or `known` has no columns yet.
bool can_take_format(const proto::TextFormat& known, const proto::RecordFormat& other);

}  // namespace rangesort::text
