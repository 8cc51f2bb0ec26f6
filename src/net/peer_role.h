#pragma once

#include <cstdint>

namespace rangesort::net {

// What the connecting side declares in the handshake.
enum class PeerRole : uint8_t { kWorker = 1, kClient = 2, kFetch = 3 };

}  // namespace rangesort::net
