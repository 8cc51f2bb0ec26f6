#include "output/block_checksums.h"

#include <algorithm>
#include <cstring>

#include "sort/record_layout.h"

namespace rangesort::output {
namespace {

static_assert(kMaxBlockBytes >= sort::kMaxRecordSize);

uint64_t get_position_term(uint64_t block_index, uint64_t block_digest) {
  return block_index + block_digest;
}

uint64_t compute_digest_term(uint64_t block_hash, uint64_t block_index) {
  return XXH3_64bits_withSeed(&block_hash, sizeof block_hash, block_index);
}

}  // namespace

uint32_t get_block_record_count(uint32_t record_size) { return kMaxBlockBytes / record_size; }

uint64_t compute_block_checksum(std::span<const std::byte> block, uint64_t block_index,
                                uint64_t block_digest) {
  return sort::hash_bytes(block) + get_position_term(block_index, block_digest);
}

bool matches_block_digest(std::string_view checksums, uint64_t block_digest) {
  uint64_t digest = 0;
  for (uint64_t index = 0; index < checksums.size() / kBlockChecksumBytes; ++index) {
    uint64_t checksum = 0;
    std::memcpy(&checksum, &checksums[index * kBlockChecksumBytes], kBlockChecksumBytes);
    digest += compute_digest_term(checksum - get_position_term(index, block_digest), index);
  }
  return checksums.size() % kBlockChecksumBytes == 0 && digest == block_digest;
}

void BlockHasher::add_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const size_t size_bytes = std::min(bytes.size(), block_bytes_ - pending_bytes_);
    pending_hasher_.add_bytes(bytes.first(size_bytes));
    bytes = bytes.subspan(size_bytes);
    pending_bytes_ += size_bytes;
    if (pending_bytes_ == block_bytes_) {
      hashes_.push_back(pending_hasher_.get_hash());
      pending_hasher_ = {};
      pending_bytes_ = 0;
    }
  }
}

std::vector<uint64_t> BlockHasher::get_all_hashes() const {
  std::vector<uint64_t> hashes = hashes_;
  if (pending_bytes_ > 0) hashes.push_back(pending_hasher_.get_hash());
  return hashes;
}

uint64_t BlockHasher::compute_digest() const {
  uint64_t digest = 0;
  uint64_t block_index = first_block_index_;
  for (const uint64_t hash : get_all_hashes()) digest += compute_digest_term(hash, block_index++);
  return digest;
}

std::string BlockHasher::serialize_checksums() const {
  const uint64_t digest = compute_digest();
  std::vector<uint64_t> checksums = get_all_hashes();
  for (size_t index = 0; index < checksums.size(); ++index) {
    checksums[index] += get_position_term(index, digest);
  }
  return {reinterpret_cast<const char*>(checksums.data()), checksums.size() * kBlockChecksumBytes};
}

}  // namespace rangesort::output
