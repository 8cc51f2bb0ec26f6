#pragma once

#include <cstdint>
#include <string>

namespace rangesort::scheduler {

struct SchedulerOptions {
  uint64_t epoch = 1;
  std::string epoch_id;  // Random; the prefix of attempt ids.
  int64_t retain_failed_ms = int64_t{48} * 3600 * 1000;
  // Plans the map-side merge for any input, so that tests need no gigabytes to reach it.
  bool force_map_merge = false;
};

}  // namespace rangesort::scheduler
