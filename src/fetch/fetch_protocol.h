// A fetch connection carries one request at a time: an rpc frame with a proto::FetchRequest. For
// each requested run, in order, the response has a SliceHeader followed by the blocks of that
// slice. A holder that cannot complete a response closes the connection.
//
// The response is divided, at arbitrary offsets, into frames: a FrameHeader and that many bytes.
// Between frames, a holder confirms that the request is waiting for it. On a Unix socket, which no
// network can cut, it may wait for a disk within a frame, so silence there has no meaning.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/sizes.h"

namespace rangesort::fetch {

inline constexpr size_t kMaxRunsPerRequest = 4096;
inline constexpr size_t kMaxFetchRequestBytes = kMiB;

using FrameHeader = uint32_t;
inline constexpr FrameHeader kConfirmationFrame = 0;
// Takes the place of the response; the holder then closes the connection.
inline constexpr FrameHeader kOverloadedFrame = UINT32_MAX;

enum class SliceState : uint16_t {
  kPresent = 1,
  kMissing = 2,  // The holder has reported the run as lost.
  kBusy = 3,     // A transient failure at the holder.
};

struct SliceHeader {
  uint32_t run_id = 0;
  SliceState state = SliceState::kMissing;
  uint16_t keep_alive = 0;  // 1 if the connection stays open after the response.
  uint64_t first_ordinal = 0;
  uint64_t record_count = 0;
};
static_assert(sizeof(SliceHeader) == 24);

// Names a holder's Unix socket. The port is part of the name, so that a holder that advertises the
// port of a proxy is reached through that proxy.
inline std::string format_endpoint_name(const std::string& worker_id, uint16_t port) {
  return worker_id + '/' + std::to_string(port);
}

}  // namespace rangesort::fetch
