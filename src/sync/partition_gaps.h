// Records the dates for which nothing was delivered. See "Missed dates" in docs/datasets.md.
#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "dataset/log.h"
#include "sync/series.h"
#include "sync/sync_options.h"

namespace rangesort::sync {

// A date that is further from the previous partition is probably mistyped.
inline constexpr int64_t kMaxGapDayCount = 366;

// Declares the interval of one series. The others keep theirs.
void record_series_interval(const std::string& series, int64_t interval_ms,
                            proto::DatasetSettings& settings);

// Requires: both are dates.
int64_t count_days_between(const std::string& first_key, const std::string& last_key);

// Returns the input in which the files of a partition without a directory are expected.
Result<std::string> format_expected_input(const SyncOptions& options, const std::string& key);

// Returns the changes that add a `missed` partition for each expected date between two members of
// `series` that are more than the expected interval apart.
Result<dataset::Changes> make_gap_changes(const SyncOptions& options,
                                          const proto::DatasetSnapshot& snapshot,
                                          const Series& series);

}  // namespace rangesort::sync
