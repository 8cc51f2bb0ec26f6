#include "provenance/candidate_filter.h"

#include <algorithm>
#include <bit>

#include "provenance/content_digest.h"

namespace rangesort::provenance {
namespace {

// Bounds the memory at 3 MiB. More keys would also match most sources by chance.
constexpr size_t kMaxKeyCount = 250'000;

}  // namespace

CandidateFilter::CandidateFilter(std::span<const proto::SourceFile* const> files) {
  for (const proto::SourceFile* const file : files) {
    accepts_all_ = !file->has_digest() || hashes_.size() > kMaxKeyCount;
    if (accepts_all_) return;
    identities_.insert(get_content_identity(*file));
    compute_index_keys(*file, keys_);
    for (const IndexKey& key : keys_) hashes_.push_back(key.hash);
  }
  std::ranges::sort(hashes_);
  bits_.resize(std::bit_ceil(hashes_.size()));
  for (const uint32_t hash : hashes_)
    bits_[hash / 64 & (bits_.size() - 1)] |= uint64_t{1} << hash % 64;
}

bool CandidateFilter::may_match(const proto::SourceFile& source) {
  if (accepts_all_ || !source.has_digest() || identities_.contains(get_content_identity(source))) {
    return true;
  }
  compute_index_keys(source, keys_);
  const size_t mask = bits_.size() - 1;
  return std::ranges::any_of(keys_, [&](const IndexKey& key) {
    return (bits_[key.hash / 64 & mask] >> key.hash % 64 & 1) != 0 &&
           std::ranges::binary_search(hashes_, key.hash);
  });
}

}  // namespace rangesort::provenance
