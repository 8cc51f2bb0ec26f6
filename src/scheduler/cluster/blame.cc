#include "scheduler/cluster/blame.h"

#include <algorithm>
#include <vector>

namespace rangesort::scheduler {

size_t Blame::count_workers() const {
  return reducers.size() +
         std::ranges::count_if(holders, [&](uint32_t index) { return !reducers.contains(index); });
}

// A greedy vertex cover. Vertices below `worker_count` are reducers, and the others holders.
Blame assign_blame(std::span<const FailedConnection> connections,
                   std::optional<uint32_t> reference_worker) {
  uint32_t worker_count = reference_worker.value_or(0) + 1;
  for (const auto& [reducer, holder] : connections) {
    worker_count = std::max({worker_count, reducer + 1, holder + 1});
  }
  std::vector<std::vector<uint32_t>> neighbors(2 * worker_count);
  std::vector<int64_t> degrees(2 * worker_count);
  for (const auto& [reducer, holder] : connections) {
    neighbors[reducer].push_back(worker_count + holder);
    neighbors[worker_count + holder].push_back(reducer);
    ++degrees[reducer];
    ++degrees[worker_count + holder];
  }
  Blame blame;
  const auto blame_vertex = [&](uint32_t vertex) {
    (vertex < worker_count ? blame.reducers : blame.holders).insert(vertex % worker_count);
    degrees[vertex] = 0;
    for (const uint32_t neighbor : neighbors[vertex]) --degrees[neighbor];
  };
  if (reference_worker) {
    for (const uint32_t vertex : {*reference_worker, worker_count + *reference_worker}) {
      for (const uint32_t neighbor : neighbors[vertex]) blame_vertex(neighbor);
    }
  }
  while (true) {
    const auto highest = std::ranges::max_element(degrees);
    if (*highest <= 0) return blame;
    blame_vertex(highest - degrees.begin());
  }
}

}  // namespace rangesort::scheduler
