// Divides external runs into ranges by the keys in their manifests, without reading a file.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "partition/external_runs.h"
#include "partition/rebalancer.h"

namespace rangesort::partition {

struct ExternalCuts {
  std::vector<sort::Cut> hints;  // Increasing. For the Rebalancer, if there are no ranges.
  // Ranges between values, if the keys prove that each is nonempty, within the balance limit and
  // one window, wherever the job's other runs have their records. Otherwise empty.
  std::vector<proto::Range> ranges;
};

// `runs` have their ids. Requires: there is at least one.
ExternalCuts choose_external_cuts(const proto::JobRecord& job, std::span<const ExternalRun> runs,
                                  const Rebalancer::Parameters& parameters);

}  // namespace rangesort::partition
