// Which outputs, and which of their sources, differ between two versions. Performs no I/O.
#pragma once

#include <vector>

#include "output/source_column.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

struct ChangedOutput {
  const proto::DatasetOutput* entry = nullptr;
  output::SourceFilter omitted_sources;
};

// Returns the parts of the outputs of `partition` whose records `other`, the same partition in
// another version, may lack. The live records that it leaves out are those that it leaves out for
// the swapped arguments, so the difference of the two results is that of the two versions.
std::vector<ChangedOutput> list_changed_outputs(const proto::Partition& partition,
                                                const proto::Partition& other);

// Whether a source has been added to `partition`, or retracted from it, after `earlier`.
bool has_changed_sources(const proto::Partition& earlier, const proto::Partition& partition);

}  // namespace rangesort::dataset
