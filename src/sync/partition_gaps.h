// Records the dates for which nothing was delivered. See "Missed dates" in docs/datasets.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "dataset/log.h"
#include "sync/partition_selection.h"

namespace rangesort::sync {

// A date that is further from the previous partition is probably mistyped.
inline constexpr int64_t kMaxGapDayCount = 366;

// Declares the interval of one series. The others keep theirs.
void record_series_interval(const std::string& series, int64_t interval_ms,
                            proto::DatasetSettings& settings);

// Requires: both are dates.
int64_t count_days_between(const std::string& first_key, const std::string& last_key);

// Returns the input in which the files of a partition without a directory are expected.
// `texts` is a PartitionTarget.input_texts.
Result<std::string> format_expected_input(std::span<const std::string> texts,
                                          const std::string& key);

// Adds a `missed` partition for each expected date between two partitions of the series of `target`
// that are more than the expected interval apart. One whose transaction is open counts already,
// since its job may commit after the command has ended.
Status record_gaps(dataset::Log& log, const PartitionTarget& target);

}  // namespace rangesort::sync
