// Turns standalone outputs into source tables and the changes of one log entry.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "dataset/standalone_output.h"

namespace rangesort::dataset {

// By the name of their partition, each in bytewise order of URL, as a glob has read them.
using OutputsByPartition = std::map<std::string, std::vector<StandaloneOutput>>;

// Writes the source tables, and returns the changes that follow `head`:
// - Each of `outputs` becomes the last of its partition. A new partition gets `series`, or else
//   that of assign_series.
// - Each of `expired_urls` becomes an expired partition with those of its sources that are new. So
//   does an output outside the dataset to which one of `outputs` has left files by
//   --exclude-sorted.
// - A skipped copy becomes an alias, or is pending if no source has its content.
// - A source that the dataset holds already is pending, as is each unresolved warning of a
// manifest.
Result<Changes> build_adoption(const std::string& root_url, const proto::DatasetSnapshot& head,
                               const OutputsByPartition& outputs,
                               const std::optional<std::string>& series,
                               std::span<const std::string> expired_urls);

}  // namespace rangesort::dataset
