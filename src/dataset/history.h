// What each version of a dataset has changed.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// One change of one entry.
struct HistoryItem {
  uint64_t version = 0;
  int64_t unix_ms = 0;
  std::string kind;       // The field's name in proto::DatasetChange.
  std::string partition;  // Empty for `configure`.
  std::string output_path;
  std::string tag;  // NAME=VERSION, or for `untag` the name.
  uint64_t added_file_count = 0;
  uint64_t added_record_count = 0;
  uint64_t removed_file_count = 0;
  uint64_t removed_record_count = 0;
  // The sources that it added and retracted. An expiry counts its sources, but does not list them.
  std::vector<std::string> added_table_ids;
  std::vector<proto::SourceId> retracted_sources;
};

// Reads the whole log.
Result<std::vector<HistoryItem>> read_history(const Log& log);

}  // namespace rangesort::dataset
