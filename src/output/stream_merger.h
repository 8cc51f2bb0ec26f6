// Merges sorted streams of records as they are read.
#pragma once

#include <functional>
#include <span>

#include "base/status.h"
#include "output/record_stream.h"
#include "sort/record_layout.h"

namespace rangesort::output {

// Gets consecutive records in order, on the calling thread. An error stops the read.
using RecordConsumer = std::function<Status(const RecordChunk& chunk)>;

// Equal keys are in the order of `streams`. A stream with most of the records is rarely copied.
Status merge_streams(const sort::RecordLayout& layout, std::span<RecordStream> streams,
                     const RecordConsumer& consume);

// As above, for streams of rows. `consume` gets their records.
Status merge_row_streams(std::span<RecordStream> streams, const RecordConsumer& consume);

// Passes on the chunks of one stream.
Status copy_stream(RecordStream& stream, const RecordConsumer& consume);

}  // namespace rangesort::output
