#include "sort/record_format.h"

#include "proto/job.pb.h"

namespace rangesort::sort {

Result<RecordFormat> RecordFormat::parse(const proto::RecordFormat& message) {
  if (message.has_text_format()) return make_row_format();
  RS_ASSIGN_OR_RETURN(RecordLayout layout,
                      RecordLayout::parse(message.key(), message.record_size()));
  return RecordFormat(std::move(layout));
}

}  // namespace rangesort::sort
