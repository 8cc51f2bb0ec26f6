// The algorithms of checksum files. The size of a hash identifies its algorithm.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <string_view>

namespace rangesort {

struct HashAlgorithm {
  std::string_view name;
  size_t size_bytes;
};

inline constexpr auto kHashAlgorithms = std::to_array<HashAlgorithm>(
    {{"md5", 16}, {"sha1", 20}, {"sha224", 28}, {"sha256", 32}, {"sha384", 48}, {"sha512", 64}});

// No checksum file has it as text. See input/hadoop_checksums.h.
inline constexpr HashAlgorithm kHadoopHash = {"hadoop_crc", 12};

inline std::optional<std::string_view> find_hash_algorithm(size_t size_bytes) {
  const auto* const match =
      std::ranges::find(kHashAlgorithms, size_bytes, &HashAlgorithm::size_bytes);
  return match == kHashAlgorithms.end() ? std::nullopt : std::optional(match->name);
}

// Takes the size of one of InputFile.expected_hashes.
inline std::string_view get_expected_hash_name(size_t size_bytes) {
  if (size_bytes == kHadoopHash.size_bytes) return kHadoopHash.name;
  return find_hash_algorithm(size_bytes).value_or("unknown");
}

inline bool is_hash_algorithm(std::string_view name) {
  return std::ranges::count(kHashAlgorithms, name, &HashAlgorithm::name) > 0;
}

}  // namespace rangesort
