#pragma once

#include <functional>

#include "base/status.h"
#include "output/duplicate_rule.h"
#include "output/output_format.h"
#include "output/stream_merger.h"

namespace rangesort::output {

// Gives `consume` the records that remain of those which `read_records` gives its argument.
Status read_deduplicated_records(const DuplicateRule& rule, const OutputFormat& format,
                                 const std::function<Status(const RecordConsumer&)>& read_records,
                                 const RecordConsumer& consume);

}  // namespace rangesort::output
