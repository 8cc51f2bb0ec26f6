// The synthetic datasets that `generate` offers. Each record is a function of its index.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/status.h"
#include "tools/scan_event.h"

namespace rangesort::tools {

inline constexpr std::string_view kDefaultDistribution = "scan-events";

// All that a record depends on, besides the distribution and its index.
struct DatasetParameters {
  uint64_t seed = 0;
  uint32_t record_size = 0;
  uint64_t total_record_count = 0;
  uint32_t file_index = 0;
  uint32_t file_count = 1;
  uint64_t file_first_record_index = 0;
  uint64_t file_record_count = total_record_count;
};

// How a dataset is divided into files.
enum class FileLayout {
  kEqual,
  kLargeEqual,
  kSmallBesideOneLarge,
  kUneven,
  kUnevenHourly,  // In one directory for each hour.
};

inline constexpr uint32_t kHoursPerDay = 24;

// Returns the hour of the day that a file of FileLayout::kUnevenHourly covers.
constexpr uint64_t get_file_hour(uint64_t file_index, uint64_t file_count) {
  return file_index * kHoursPerDay / file_count;
}

struct Distribution {
  std::string_view name;
  std::string_view description;  // One line, for --help.
  // Fills `records`, a whole number of records, starting with record `first_record_index`.
  void (*fill_records)(const DatasetParameters& dataset, uint64_t first_record_index,
                       std::span<std::byte> records);
  FileLayout file_layout = FileLayout::kEqual;
  uint32_t record_size = kScanEventSize;    // The default.
  uint32_t min_record_size = kScanKeySize;  // Any size from this one to 64 KiB is valid.
  std::string_view key = "parcel_id=0:20,scan_time=20:8:int-be";  // The recommended one.
  bool has_overlapping_files = false;
};

std::span<const Distribution> get_distributions();

// Returns kInvalidArgument, with the valid names, if `name` is unknown.
Result<const Distribution*> find_distribution(std::string_view name);

}  // namespace rangesort::tools
