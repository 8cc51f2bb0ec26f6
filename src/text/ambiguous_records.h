// Valid records that were probably not meant as one. Only new input is refused for them: outputs
// may hold them, from an earlier release or by --include.
#pragma once

#include <optional>
#include <string_view>

#include "text/file_layout.h"
#include "text/record_defect.h"
#include "text/text_format.h"

namespace rangesort::text {

// `record` has its terminator, and no defect.
std::optional<RecordDefect> find_ambiguity(const TextFormat& format, const FileLayout& layout,
                                           std::string_view record, bool has_several_lines);

}  // namespace rangesort::text
