// The synthetic datasets that `generate` offers. Each record is a function of its index.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/status.h"

namespace rangesort::tools {

inline constexpr std::string_view kDefaultDistribution = "scan-events";

// All that a record depends on, besides the distribution and its index.
struct DatasetParameters {
  uint64_t seed = 0;
  uint32_t record_size = 0;
  uint64_t total_record_count = 0;
  uint32_t file_index = 0;
};

struct Distribution {
  std::string_view name;
  std::string_view description;  // One line, for --help.
  std::string_view key;          // The recommended key specification.
  uint32_t record_size;          // The default.
  uint32_t min_record_size;      // Any size from this one to 64 KiB is valid.
  bool has_small_files;
  // Fills `records`, a whole number of records, starting with record `first_record_index`.
  void (*fill_records)(const DatasetParameters& dataset, uint64_t first_record_index,
                       std::span<std::byte> records);
};

std::span<const Distribution> get_distributions();

// Returns kInvalidArgument, with the valid names, if `name` is unknown.
Result<const Distribution*> find_distribution(std::string_view name);

}  // namespace rangesort::tools
