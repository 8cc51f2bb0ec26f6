// Reads the few bytes of a text file that say how to decode its parts.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "proto/job.pb.h"
#include "text/text_schema.h"

namespace rangesort::input {

// As text::parse_file_layout, with the errors of input_errors.h. Also refuses other formats.
Result<std::optional<text::FileLayout>> parse_text_layout(const text::TextFormat& format,
                                                          const proto::InputFile& file,
                                                          std::string_view head,
                                                          bool is_whole_file);
Result<text::FileLayout> read_text_layout(const text::TextFormat& format,
                                          const proto::InputFile& file);

// Returns the layout of `file` if it is known without a read: that of a range without a header.
std::optional<text::FileLayout> find_range_layout(const text::RecordSyntax& syntax,
                                                  const proto::InputFile& file);

// Returns the file's layout, or an error of input_errors.h unless it has the columns of `syntax`.
Result<text::FileLayout> read_checked_layout(const text::RecordSyntax& syntax,
                                             const proto::InputFile& file);
Status check_columns(const text::RecordSyntax& syntax, const proto::InputFile& file,
                     const text::FileLayout& layout);

// As text::guess_record_start, in little memory. The result depends only on the content of `file`,
// which is raw, and not on format.max_record_bytes.
Result<uint64_t> guess_part_start(const text::TextFormat& format, const text::FileLayout& layout,
                                  const proto::InputFile& file, uint64_t offset);

}  // namespace rangesort::input
