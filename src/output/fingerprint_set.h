// A set of 128-bit hashes whose memory is bounded.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace rangesort::output {

// XXH3-128, never zero. With a random seed, no input can be prepared to collide.
using Fingerprint = std::pair<uint64_t, uint64_t>;
Fingerprint compute_fingerprint(std::span<const std::byte> bytes, uint64_t seed);

// A temporary file, which is deleted with this object.
struct SpillFile {
  std::shared_ptr<void> owner;
  std::string path;
  FileDescriptor descriptor{-1};
};

// Returns an empty file that may grow to `size_bytes`.
using SpillFileFactory = std::function<Result<SpillFile>(uint64_t size_bytes)>;

// Creates the file in $TMPDIR, or in /tmp.
Result<SpillFile> create_temporary_spill_file(uint64_t size_bytes);

// Holds its first elements in memory, and the others in a hash table in a file. Not thread-safe.
class FingerprintSet {
 public:
  static constexpr size_t kMaxMemoryCount = 7000;  // 136 KiB.

  explicit FingerprintSet(SpillFileFactory create_file) : create_file_(std::move(create_file)) {}

  // Returns whether `fingerprint` was absent. Must not be called again after an error.
  Result<bool> insert(Fingerprint fingerprint);
  void clear();

 private:
  // Zeros follow the elements. A fingerprint's first half, modulo the bucket count, is its bucket.
  using Bucket = std::array<Fingerprint, 64>;

  Result<bool> insert_into_file(Fingerprint fingerprint);
  Status read_bucket(uint64_t bucket_index, Bucket& bucket) const;
  Status grow_file();

  SpillFileFactory create_file_;
  absl::flat_hash_set<Fingerprint> memory_set_;
  std::optional<SpillFile> file_;
  uint64_t bucket_count_ = 0;
};

}  // namespace rangesort::output
