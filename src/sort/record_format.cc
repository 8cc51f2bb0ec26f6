#include "sort/record_format.h"

#include "proto/job.pb.h"

namespace rangesort::sort {

Result<RecordFormat> RecordFormat::parse(const proto::RecordFormat& message) {
  RecordFormat format;
  format.stores_sources_ = message.stores_sources();
  if (message.has_text_format()) return format;
  RS_ASSIGN_OR_RETURN(format.layout_, RecordLayout::parse(message.key(), message.record_size()));
  return format;
}

}  // namespace rangesort::sort
