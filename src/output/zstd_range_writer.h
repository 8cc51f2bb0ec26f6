// The writer of a compressed file: one frame for each block of records, then a seek table.
// Measurements: journal/compressed-output.md.
#pragma once

#include "output/range_writer.h"

namespace rangesort::output {

// See RangeWriter::create.
Result<std::unique_ptr<RangeWriter>> create_zstd_range_writer(storage::Storage& storage,
                                                              const RangeWriter::Options& options,
                                                              std::span<std::byte> buffer);

}  // namespace rangesort::output
