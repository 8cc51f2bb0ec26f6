// Enters into a dataset's log the outputs that no transaction has published. See
// docs/adoption.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "dataset/output_search.h"

namespace rangesort::dataset {

struct AdoptionOptions {
  // Takes the path of an output without its suffix -late-N. The outputs of a partition that the log
  // has are always selected. If unset, a new log takes all outputs, and an existing one no others.
  std::function<bool(const std::string& partition_name)> is_selected;
  uint32_t max_depth = kMaxOutputDepth;  // The number of components in a selected name, at most.
  std::optional<std::string> series;     // Of the new partitions. If absent, see assign_series.
  proto::DatasetSettings settings = make_default_settings();  // Of a new log.
  // Outputs whose sources count as sorted, but which are not read as part of the dataset.
  std::vector<std::string> expired_urls;
  // Partitions that the caller will sort, which continues their unfinished jobs.
  std::function<bool(const std::string& partition_name)> may_be_unfinished;
};

// Returns the log of `root_url`, which it creates if there is none, after it has adopted the
// selected outputs that the log lacks. Modifies no output. Writes the source tables first and then
// one entry, so it is atomic, and safe to repeat and to run concurrently. If there is nothing to
// adopt, it costs one listing for each directory above the outputs. An output of a partition with
// an open transaction is left to a later call.
//
// Returns kInvalidArgument if there is no log yet and a selected job is unfinished, and kDataLoss
// if a transaction that the log lacks has published an output.
Result<Log> adopt_outputs(const std::string& root_url, const AdoptionOptions& options);

// Likewise for a log that is open.
Status adopt_new_outputs(Log& log, const AdoptionOptions& options);

}  // namespace rangesort::dataset
