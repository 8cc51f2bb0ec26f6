#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "fetch/run_location_table.h"
#include "net/cluster_secret.h"
#include "net/stream.h"

namespace rangesort::fetch {

// Opens connections to holders and keeps idle ones. A full pool refuses a connection instead of
// evicting one, because reducers visit holders cyclically. Thread-safe.
class FetchConnectionPool {
 public:
  FetchConnectionPool(net::ClusterSecret secret, size_t max_idle_count)
      : secret_(std::move(secret)), max_idle_count_(max_idle_count) {}

  // Starts a connection: over a Unix socket if `holder` is on this host, otherwise over TLS.
  Result<std::unique_ptr<net::Stream>> open_stream(const RunHolder& holder) const;

  // Returns null if there is none. The holder may have closed the stream.
  std::unique_ptr<net::Stream> take_idle_stream(const RunHolder& holder);

  // Closes `stream` if the pool is full.
  void add_idle_stream(const RunHolder& holder, std::unique_ptr<net::Stream> stream);

  bool has_capacity() const;

  // Closes streams that have been idle for minutes, such as those to departed workers.
  void close_expired_streams();

 private:
  struct IdleStream {
    std::unique_ptr<net::Stream> stream;
    std::chrono::steady_clock::time_point expiry_time;
  };

  const net::ClusterSecret secret_;
  const size_t max_idle_count_;
  mutable Mutex mutex_;
  std::multimap<std::string, IdleStream> idle_streams_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::fetch
