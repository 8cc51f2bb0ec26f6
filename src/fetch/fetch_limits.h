// How the fetch server and the fetch client of one worker divide its serving memory and
// half of its open-file limit. See journal/connections.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/sizes.h"
#include "run/run_reader.h"

namespace rangesort::fetch {

// Holds a typical response whole, so that only its last packet is short.
inline constexpr uint64_t kSendBufferBytes = 256 * kKiB;
inline constexpr uint64_t kServingThreadBytes = kSendBufferBytes + run::kRunWorkspaceBytes;

class FetchLimits {
 public:
  FetchLimits(uint64_t serving_bytes, uint64_t open_file_limit)
      : memory_bytes_(serving_bytes), descriptor_count_(open_file_limit / 2) {}

  // There are more serving threads than `thread_count` because they block on disk reads.
  uint64_t get_serving_thread_count(uint64_t thread_count) const {
    return std::clamp<uint64_t>(
        std::min(memory_bytes_ / 32 / kServingThreadBytes, descriptor_count_ / 16), 1,
        2 * thread_count);
  }

  // Each thread reads one run, on any disk, so 4 threads keep only 57% of four disks busy and 64
  // keep 96%. Like the serving threads, they are bounded by memory. See journal/projection.md.
  uint64_t get_sweep_thread_count(uint64_t thread_count) const {
    return std::clamp<uint64_t>(2 * get_serving_thread_count(thread_count), 4, 64);
  }

  // Returns the limit on accepted connections that close after one response.
  uint64_t get_transient_connection_count() const {
    return std::clamp<uint64_t>(
        std::min(memory_bytes_ / 32 / kSendingConnectionBytes, descriptor_count_ / 8),
        kMinTransientCount, 1024);
  }

  // Returns the limit, in each direction, on connections that stay open between requests.
  uint64_t get_persistent_connection_count() const {
    return std::min(std::max(get_idle_bytes() / 2 / kIdleConnectionBytes, kMinPersistentCount),
                    descriptor_count_ / 4);
  }

  // Returns the size of the ReadCache: the memory of the connections that are not open, and 8 MiB
  // of the allowance above --memory, which holds the slices that 12 reducers are receiving.
  // `other_bytes` are taken from it, down to 4 MiB.
  uint64_t get_read_cache_bytes(uint64_t tls_connection_count, uint64_t other_bytes = 0) const {
    const uint64_t idle_bytes = get_idle_bytes();
    const uint64_t size_bytes =
        8 * kMiB + idle_bytes - std::min(idle_bytes, tls_connection_count * kIdleConnectionBytes);
    return size_bytes - std::min(size_bytes - 4 * kMiB, other_bytes);
  }

  // Returns the limit on concurrent requests of each of `batch_count` reducers.
  uint64_t get_transfer_count(uint64_t batch_count) const {
    const uint64_t count_by_memory = std::max<uint64_t>(
        memory_bytes_ / 16 / kReceivingConnectionBytes / batch_count, kMinTransferCount);
    return std::clamp<uint64_t>(std::min(count_by_memory, descriptor_count_ / 4 / batch_count), 1,
                                64);
  }

  // Returns the number of concurrent requests that one permit allows a reducer. A reducer takes
  // permits until it waits at all holders, since a sweep reads only for the requests that it has.
  uint64_t get_fan_out_count() const {
    return std::min<uint64_t>(descriptor_count_ / 2, kMaxFanOutCount);
  }

  // Returns how many permits a worker's reducers share. The connections of the first take about 12
  // MiB of the allowance above --memory.
  uint64_t get_fan_out_permit_count() const {
    // They share a quarter of the descriptors with the transient connections.
    const uint64_t free_count =
        descriptor_count_ / 4 - std::min(descriptor_count_ / 4, get_transient_connection_count());
    return 1 +
           std::min(get_fan_out_bytes() / kReceivingConnectionBytes, free_count) / kMaxFanOutCount;
  }

 private:
  uint64_t get_idle_bytes() const {
    const uint64_t active_bytes = std::max(memory_bytes_ / 8, kMinActiveBytes);
    return memory_bytes_ - std::min(memory_bytes_, active_bytes + get_fan_out_bytes());
  }

  // Returns half of the memory beyond what keeps the connections of 1,000 workers.
  uint64_t get_fan_out_bytes() const {
    return (memory_bytes_ - std::min(memory_bytes_, 33 * kMiB)) / 2;
  }

  static constexpr uint64_t kMaxFanOutCount = 256;

  // Heap memory of one TLS session.
  static constexpr uint64_t kIdleConnectionBytes = 14 * kKiB;
  static constexpr uint64_t kSendingConnectionBytes = 48 * kKiB;
  static constexpr uint64_t kReceivingConnectionBytes = 80 * kKiB;

  static constexpr uint64_t kMinPersistentCount = 32;
  static constexpr uint64_t kMinTransientCount = 8;
  static constexpr uint64_t kMinTransferCount = 6;
  static constexpr uint64_t kMinActiveBytes =
      kServingThreadBytes + kMinTransientCount * kSendingConnectionBytes;

  uint64_t memory_bytes_;
  uint64_t descriptor_count_;
};

}  // namespace rangesort::fetch
