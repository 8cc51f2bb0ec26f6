#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <span>
#include <tuple>
#include <vector>

#include "base/mutex.h"

namespace rangesort::run {

// Index pages and located cuts of a worker's runs, with least-recently-used eviction. Thread-safe.
class RunIndexCache {
 public:
  enum class Kind { kIndexPage, kKeyPage, kCutPosition, kPackedKeyIndex };
  // The kind of the value, the id of its reader or run set, and two numbers that identify it there.
  using Key = std::tuple<Kind, uint64_t, uint64_t, uint64_t>;

  // `limit_bytes` bounds the heap memory of the cache, bookkeeping included.
  explicit RunIndexCache(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Fills `output` from `offset` of the value of `key`. Returns false if `key` is absent.
  bool read_value(const Key& key, size_t offset, std::span<std::byte> output);

  // Returns an empty vector if `key` is absent. Does not count as a use.
  std::vector<std::byte> copy_value(const Key& key) const;

  // Does nothing if `key` is present.
  void insert_value(const Key& key, std::span<const std::byte> value);

  size_t get_used_bytes() const;

 private:
  struct Entry {
    Key key;
    std::vector<std::byte> value;
  };

  const size_t limit_bytes_;
  mutable Mutex mutex_;
  size_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);  // Most recently used first.
  absl::flat_hash_map<Key, std::list<Entry>::iterator> entries_by_key_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::run
