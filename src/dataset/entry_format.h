// The JSON text of a log entry. See docs/dataset-log.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

inline constexpr uint32_t kLogFormatVersion = 1;

std::string serialize_entry(const proto::DatasetEntry& entry);

// Returns kInvalidArgument for a newer format_version, and kDataLoss for any other text that
// serialize_entry did not return. Ignores the members that this program does not know.
Result<proto::DatasetEntry> parse_entry(std::string_view content);

// Returns the value that the next entry has as previous_checksum.
uint64_t compute_entry_checksum(std::string_view content);

}  // namespace rangesort::dataset
