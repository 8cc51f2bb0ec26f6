#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/sizes.h"
#include "proto/run_starts.h"

namespace rangesort::scheduler {

// The run starts that maps have reported in this epoch. They outlive their job's executions, so a
// prepared job keeps them. They are never logged: they are only hints, and contain records.
class RunStartTable {
 public:
  // Holds about 7,000 checkpoints of gzip: one for every 6 GB of 40 TB.
  static constexpr uint64_t kDefaultMaxBytes = 64 * kMiB;

  explicit RunStartTable(uint64_t max_bytes = kDefaultMaxBytes) : max_bytes_(max_bytes) {}

  // Replaces the starts of the split of a successful map. Beyond max_bytes, thins those of all
  // splits.
  void add_result(const proto::TaskResult& result);
  void remove_job(const std::string& job_id);

  // Returns null if the split has none.
  std::shared_ptr<const proto::RunStarts> find_starts(uint64_t split_id) const;
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    std::string job_id;
    std::shared_ptr<const proto::RunStarts> starts;
  };

  void set_starts(uint64_t split_id, std::string job_id, proto::RunStarts starts);

  const uint64_t max_bytes_;
  std::map<uint64_t, Entry> entries_;  // By split id.
  uint64_t size_bytes_ = 0;
};

}  // namespace rangesort::scheduler
