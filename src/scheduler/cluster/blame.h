// Finds few workers that explain a set of failed connections.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>

namespace rangesort::scheduler {

struct FailedConnection {
  uint32_t reducer;
  uint32_t holder;
};

// Each failed connection has a blamed reducer or a blamed holder.
struct Blame {
  std::set<uint32_t> reducers;
  std::set<uint32_t> holders;

  size_t count_workers() const;
};

// Blames the end with the most unexplained failures first. A tie goes against the reducer, whose
// ranges are cheaper to move than a holder's runs, so one reducer's reports never blame a holder.
// `reference_worker` is blamed in neither role.
Blame assign_blame(std::span<const FailedConnection> connections,
                   std::optional<uint32_t> reference_worker = std::nullopt);

}  // namespace rangesort::scheduler
