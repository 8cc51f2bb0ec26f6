// Finds the records of one or more outputs that a read selects.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/key_list.h"
#include "output/record_locator.h"
#include "sort/key_text.h"
#include "text/key_values.h"

namespace rangesort::output {

// The outputs that are opened or searched at once: those of each hour of a day, or day of a month.
inline constexpr size_t kOutputConcurrency = 32;

struct Shard {
  uint32_t index = 0;  // From 0.
  uint32_t count = 1;
};

// The records that meet every given condition. Keys are as typed: comma-separated field values,
// of which trailing ones may be omitted. A short value of type bytes matches that value padded with
// NUL bytes or with spaces; the last one is a prefix instead, except in `exact_key`. For text
// formats, see text/key_values.h.
struct RecordSelection {
  std::optional<std::string> from_key;  // Inclusive.
  std::optional<std::string> to_key;    // Exclusive.
  std::optional<std::string> prefix_key;
  std::optional<std::string> exact_key;
  // One of `count` consecutive parts, of about equal size, of the records that the keys select.
  // No value of the first key field is in two shards. Late outputs move no boundary.
  std::optional<Shard> shard;
  sort::HexPadding hex_padding = sort::HexPadding::kNul;
  // Normalized, such as those of a shard of other outputs.
  std::optional<text::KeyInterval> key_interval;
  const KeyList* key_list = nullptr;  // It moves no boundary of a shard.

  bool has_key() const {
    return from_key || to_key || prefix_key || exact_key || key_interval || key_list != nullptr;
  }
};

struct SelectedInterval {
  size_t output_index = 0;
  RecordInterval positions;
};

// Consecutive records of one output.
struct OutputPart {
  size_t output_index = 0;
  RecordInterval positions;
  RecordInterval units;
};

// Returns the errors of locate_selection for its keys.
Status check_selection(const RecordSelection& selection, const OutputFormat& format);

// Ignores key_list. Returns nonempty intervals in order of output. `locators` and `is_late` have
// one element for each output. Returns kInvalidArgument for an invalid key or shard, and if
// from_key is after to_key.
Result<std::vector<SelectedInterval>> locate_selection(const RecordSelection& selection,
                                                       const OutputFormat& format,
                                                       std::span<RecordLocator> locators,
                                                       const std::vector<bool>& is_late);

// As above, but returns the normalized keys of the shard. Those of all shards cover every key.
Result<text::KeyInterval> locate_shard_keys(const RecordSelection& selection,
                                            const OutputFormat& format,
                                            std::span<RecordLocator> locators,
                                            const std::vector<bool>& is_late);

// Calls `visit_interval` with each index of `intervals`, which are in order of output. The calls
// for different outputs are concurrent.
Status visit_intervals(std::span<const SelectedInterval> intervals,
                       const std::function<Status(size_t interval_index)>& visit_interval);

uint64_t count_records(std::span<const SelectedInterval> intervals);

}  // namespace rangesort::output
