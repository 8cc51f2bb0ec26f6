#include "output/fingerprint_set.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>

#include "base/file_io.h"
#include "base/random_id.h"

namespace rangesort::output {
namespace {

constexpr uint64_t kMinBucketCount = 256;

}  // namespace

Fingerprint compute_fingerprint(std::span<const std::byte> bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {hash.low64, hash.high64 | 1};
}

Result<SpillFile> create_temporary_spill_file(uint64_t /*size_bytes*/) {
  const char* const directory = std::getenv("TMPDIR");
  SpillFile file{.path =
                     fmt::format("{}/rangesort-{}.duplicates",
                                 directory != nullptr && *directory != '\0' ? directory : "/tmp",
                                 generate_random_id())};
  RS_ASSIGN_OR_RETURN(file.descriptor, open_file(file.path, O_RDWR | O_CREAT | O_EXCL, 0600));
  ::unlink(file.path.c_str());
  return file;
}

Result<bool> FingerprintSet::insert(Fingerprint fingerprint) {
  if (memory_set_.size() < kMaxMemoryCount) return memory_set_.insert(fingerprint).second;
  if (memory_set_.contains(fingerprint)) return false;
  return insert_into_file(fingerprint);
}

void FingerprintSet::clear() {
  memory_set_.clear();
  file_.reset();
  bucket_count_ = 0;
}

Result<bool> FingerprintSet::insert_into_file(Fingerprint fingerprint) {
  if (!file_) RS_RETURN_IF_ERROR(grow_file());
  while (true) {
    const uint64_t bucket_index = fingerprint.first % bucket_count_;
    Bucket bucket;
    RS_RETURN_IF_ERROR(read_bucket(bucket_index, bucket));
    if (std::ranges::find(bucket, fingerprint) != bucket.end()) return false;
    const size_t free_index = std::ranges::find(bucket, Fingerprint()) - bucket.begin();
    if (free_index < bucket.size()) {
      RS_RETURN_IF_ERROR(write_fully(
          file_->descriptor.get(), std::as_bytes(std::span(&fingerprint, 1)),
          bucket_index * sizeof(Bucket) + free_index * sizeof(Fingerprint), file_->path));
      return true;
    }
    RS_RETURN_IF_ERROR(grow_file());
  }
}

Status FingerprintSet::read_bucket(uint64_t bucket_index, Bucket& bucket) const {
  return read_fully(file_->descriptor.get(), std::as_writable_bytes(std::span(bucket)),
                    bucket_index * sizeof(Bucket), file_->path);
}

// Doubles the bucket count, which divides each bucket into two.
Status FingerprintSet::grow_file() {
  const uint64_t new_count = std::max(2 * bucket_count_, kMinBucketCount);
  RS_ASSIGN_OR_RETURN(SpillFile new_file, create_file_(new_count * sizeof(Bucket)));
  for (uint64_t new_index = 0; new_index < new_count; ++new_index) {
    Bucket old_bucket{};
    if (file_) RS_RETURN_IF_ERROR(read_bucket(new_index % bucket_count_, old_bucket));
    Bucket bucket{};
    std::ranges::copy_if(old_bucket, bucket.begin(), [&](const Fingerprint& fingerprint) {
      return fingerprint.first % new_count == new_index;
    });
    RS_RETURN_IF_ERROR(write_fully(new_file.descriptor.get(), std::as_bytes(std::span(bucket)),
                                   new_index * sizeof(Bucket), new_file.path));
  }
  file_.emplace(std::move(new_file));
  bucket_count_ = new_count;
  return {};
}

}  // namespace rangesort::output
