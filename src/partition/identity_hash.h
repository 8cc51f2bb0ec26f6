// The hash behind the ids of run sets, splits, seals and ranges. The state log stores them.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace rangesort::partition {

class IdentityHash {
 public:
  explicit IdentityHash(uint64_t seed = 0) : hash_(seed) {}

  IdentityHash& add_bytes(std::string_view bytes) {
    hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash_);
    return *this;
  }
  IdentityHash& add_values(std::initializer_list<uint64_t> values) {
    hash_ = XXH3_64bits_withSeed(values.begin(), values.size() * sizeof(uint64_t), hash_);
    return *this;
  }
  uint64_t get_hash() const { return hash_; }

 private:
  uint64_t hash_;
};

}  // namespace rangesort::partition
