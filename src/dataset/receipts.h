// A receipt is written once its entry is durable, and has the entry's checksum. It shows that the
// newest entry was lost or replaced, which no later entry can.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace rangesort::dataset {

struct Receipt {
  std::string url;
  uint64_t version = 0;
  std::optional<uint64_t> entry_checksum;  // Absent if release 2.0 wrote it, or it is unreadable.
};

Status write_receipt(const std::string& root_url, uint64_t version, uint64_t entry_checksum);

// Returns the receipts of `version` and of the next one. Fails only for an outage.
Result<std::vector<Receipt>> read_receipts(const std::string& root_url, uint64_t version);

}  // namespace rangesort::dataset
