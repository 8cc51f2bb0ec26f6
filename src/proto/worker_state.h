// The values of WorkerStatus.state, which users see in `workers`, the API and the metrics.
#pragma once

#include <array>

namespace rangesort::proto {

inline constexpr const char* kWorkerAlive = "alive";
inline constexpr const char* kWorkerSuspect = "suspect";    // Connected, but silent.
inline constexpr const char* kWorkerDraining = "draining";  // Gets no new tasks.
inline constexpr const char* kWorkerDrained = "drained";    // Has exited on request.
inline constexpr const char* kWorkerLost = "lost";

inline constexpr std::array kWorkerStates = {kWorkerAlive, kWorkerSuspect, kWorkerDraining,
                                             kWorkerDrained, kWorkerLost};

}  // namespace rangesort::proto
