#include "proto/text_parts.h"

#include "proto/input_file.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"

namespace rangesort::proto {

void visit_text_contents(
    const JobRecord& job,
    const std::function<void(const InputFile&, const MappedSplit::Content&)>& visit) {
  const PinnedInputs inputs(job);
  for (const Split& split : job.splits()) {
    const MappedSplit result = unpack_contents(job.mapped_splits().at(split.id()));
    auto content = result.contents().begin();
    for (uint32_t index = 0; index < split.file_count(); ++index) {
      const InputFile& file = inputs.get_file(split.first_file_index() + index);
      if (file.size_bytes() == 0 && !is_compressed(file)) continue;  // It has no extent.
      visit(file, *content++);
    }
  }
}

void visit_text_parts(
    const JobRecord& job,
    const std::function<void(const InputFile&, const TextPart&, uint64_t first_line)>& visit) {
  uint64_t line = 0;
  visit_text_contents(job, [&](const InputFile& file, const MappedSplit::Content& content) {
    const TextPart& part = content.text_part();
    if (part.first_line() > 0) line = part.first_line();
    visit(file, part, line);
    line += part.line_count();
  });
}

}  // namespace rangesort::proto
