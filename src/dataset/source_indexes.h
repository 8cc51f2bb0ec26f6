// The sources for which the indexes in an output's source column stand. Performs no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "output/manifest.h"
#include "output/source_column.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Returns 0 if there is no column.
uint32_t count_sources(const proto::SourceColumn& column);

// Gives the next index to `source`, whose records have `checksum`.
void append_source(const proto::SourceId& source, uint64_t checksum, proto::SourceColumn& column);

// Returns nothing if the column does not tell this source's records from the others.
std::optional<uint32_t> find_source_index(const proto::DatasetOutput& output,
                                          const proto::SourceId& source);

// Requires: `index` is below the source count.
proto::SourceId get_source_id(const proto::DatasetOutput& output, uint32_t index);

// Returns the live output from which a log entry alone can retract `source`, or null.
const proto::DatasetOutput* find_indexing_output(const proto::Partition& partition,
                                                 const proto::SourceId& source);

// Omits the sources for which `is_omitted` returns true. An empty `table_id` stands for adopted
// records, which only a rebuild can retract.
output::SourceFilter make_source_filter(
    const proto::DatasetOutput& output,
    const std::function<bool(const std::string& table_id, uint32_t row_index)>& is_omitted);

// Returns them as in output::Manifest.
std::vector<output::RetractedSource> list_retracted_sources(const proto::DatasetOutput& output);

// These two leave out the retracted sources.
output::SourceFilter make_live_filter(const proto::DatasetOutput& output);
proto::RecordTotals get_live_totals(const proto::DatasetOutput& output);

// Returns the output that has the live records of `inputs`, without its path and its job. Each
// input with records gets consecutive indexes: those of its column, or one.
proto::DatasetOutput describe_compacted_output(
    const google::protobuf::RepeatedPtrField<proto::DatasetOutput>& inputs);

// Gives `output`, the compaction of `inputs`, the retractions that these have got since. Requires:
// they are live in `partition`.
void inherit_retractions(const google::protobuf::RepeatedPtrField<proto::DatasetOutput>& inputs,
                         const proto::Partition& partition, proto::DatasetOutput& output);

}  // namespace rangesort::dataset
