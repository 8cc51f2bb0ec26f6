#include "run/run_index_cache.h"

#include <cstring>

#include "base/status.h"

namespace rangesort::run {
namespace {

// A list node, two allocation headers and a share of the hash table at its lowest load.
constexpr size_t kEntryOverheadBytes = 192;

}  // namespace

bool RunIndexCache::read_value(const Key& key, size_t offset, std::span<std::byte> output) {
  const MutexLock lock(&mutex_);
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end()) return false;
  const std::vector<std::byte>& value = found->second->value;
  RS_CHECK(offset + output.size() <= value.size());
  std::memcpy(output.data(), &value[offset], output.size());
  entries_.splice(entries_.begin(), entries_, found->second);
  return true;
}

std::vector<std::byte> RunIndexCache::copy_value(const Key& key) const {
  const MutexLock lock(&mutex_);
  const auto found = entries_by_key_.find(key);
  return found == entries_by_key_.end() ? std::vector<std::byte>() : found->second->value;
}

void RunIndexCache::insert_value(const Key& key, std::span<const std::byte> value) {
  const MutexLock lock(&mutex_);
  const auto [position, is_new] = entries_by_key_.try_emplace(key);
  if (!is_new) return;
  entries_.push_front({key, {value.begin(), value.end()}});
  position->second = entries_.begin();
  used_bytes_ += value.size() + kEntryOverheadBytes;
  while (used_bytes_ > limit_bytes_) {
    used_bytes_ -= entries_.back().value.size() + kEntryOverheadBytes;
    entries_by_key_.erase(entries_.back().key);
    entries_.pop_back();
  }
}

size_t RunIndexCache::get_used_bytes() const {
  const MutexLock lock(&mutex_);
  return used_bytes_;
}

}  // namespace rangesort::run
