#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "net/address.h"

namespace rangesort::proto {
class RunLocations;
}

namespace rangesort::fetch {

struct RunHolder {
  std::string worker_id;
  net::Address address;

  bool operator==(const RunHolder&) const = default;
};

// An immutable view of a RunLocationTable.
struct RunLocationSnapshot {
  uint64_t version = 0;
  // By holder index. An index that was never defined has an empty worker_id.
  std::vector<RunHolder> holders;
  // By run id: indexes of defined holders, best first.
  std::vector<std::vector<uint32_t>> run_holders;
};

// Which workers hold each run of one seal. Thread-safe.
class RunLocationTable {
 public:
  // Starts with no holder for any run.
  RunLocationTable(uint64_t seal_hash, uint32_t run_count);

  // Ignores an update for another seal. Returns kDataLoss, and changes nothing, if the update has
  // a malformed address, a run id out of range or an undefined holder index.
  Status apply_update(const proto::RunLocations& update);

  uint64_t get_seal_hash() const { return seal_hash_; }
  uint32_t get_run_count() const { return run_count_; }
  // Increases with each applied update.
  uint64_t get_version() const { return version_; }
  std::shared_ptr<const RunLocationSnapshot> get_snapshot() const;

 private:
  const uint64_t seal_hash_;
  const uint32_t run_count_;
  std::atomic<uint64_t> version_ = 0;
  mutable Mutex mutex_;
  RunLocationSnapshot current_ ABSL_GUARDED_BY(mutex_);
  mutable std::shared_ptr<const RunLocationSnapshot> snapshot_
      ABSL_GUARDED_BY(mutex_);  // A copy made on demand.
};

}  // namespace rangesort::fetch
