#include "provenance/source_matching.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <mutex>
#include <tuple>

#include "base/parallel.h"
#include "base/sizes.h"
#include "provenance/content_digest.h"
#include "provenance/legacy_digest.h"

namespace rangesort::provenance {
namespace {

// A key that more earlier sources have belongs to a header, a trailer or filler. A file that is
// little else overlaps any of those sources, so a few of them stand for all.
constexpr size_t kMaxRareKeyCount = 64;
constexpr size_t kCommonKeyCandidateCount = 4;
// See list_postings, and journal/month-benchmark.md.
constexpr size_t kMinSkippedGroupRatio = 16;
// The filter of 100,000 sources exceeds the processor's caches, so threads overlap its misses.
constexpr size_t kSourcesPerBatch = 2048;
constexpr size_t kMaxThreadCount = 8;

// Finds the hashes that are added twice, and at most one in eight of the others. add_hash is
// thread-safe, and the order of the calls does not matter.
class RepeatedHashFilter {
 public:
  explicit RepeatedHashFilter(size_t hash_count)
      : mask_(std::bit_ceil(kSlotsPerHash * hash_count) - 1), slots_(mask_ / kSlotsPerWord + 1) {}

  void add_hash(uint32_t hash) {
    std::atomic<uint64_t>& word = slots_[get_word_index(hash)];
    const uint64_t seen_bit = uint64_t{1} << (hash % kSlotsPerWord);
    if ((word.fetch_or(seen_bit) & seen_bit) != 0) word |= seen_bit << kSlotsPerWord;
  }
  void prefetch_hash(uint32_t hash) const { __builtin_prefetch(&slots_[get_word_index(hash)]); }
  bool may_repeat(uint32_t hash) const {
    return (slots_[get_word_index(hash)] >> (kSlotsPerWord + hash % kSlotsPerWord)) & 1;
  }

 private:
  static constexpr size_t kSlotsPerHash = 8;
  static constexpr size_t kSlotsPerWord = 32;  // The low half is "seen", the high one "repeated".

  size_t get_word_index(uint32_t hash) const { return (hash & mask_) / kSlotsPerWord; }

  const size_t mask_;
  std::vector<std::atomic<uint64_t>> slots_;
};

class SourceMatcher {
 public:
  explicit SourceMatcher(std::span<const Source> sources)
      : sources_(sources), matches_(sources.size()) {}

  std::vector<SourceMatch> match_sources() && {
    match_checksums();
    match_versions();
    rank_sources();
    match_overlaps();
    return std::move(matches_);
  }

 private:
  // A source that has a key. `rank` is an index in ranked_indexes_.
  struct Posting {
    uint32_t hash;
    uint32_t rank : 31;
    uint32_t is_weak : 1;
  };

  // An earlier source that shares a key with a later one.
  struct Candidate {
    uint32_t rank;
    bool is_weak;
  };

  const proto::SourceFile& get_file(uint32_t index) const { return *sources_[index].file; }
  bool has_digest(uint32_t index) const {
    return !has_no_records(get_file(index)) && get_file(index).has_digest();
  }
  uint32_t get_group(uint32_t rank) const { return sources_[ranked_indexes_[rank]].group_index; }

  void compare_pair(uint32_t index, uint32_t earlier_index, Relation expected_relation) {
    if (sources_[index].group_index != sources_[earlier_index].group_index &&
        expected_relation < matches_[index].relation &&
        compare_sources(get_file(index), get_file(earlier_index)) == expected_relation) {
      matches_[index] = {expected_relation, earlier_index};
    }
  }

  void match_checksums() {
    absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint32_t> first_indexes(sources_.size());
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      if (!has_digest(index)) continue;
      const std::pair key = get_content_identity(get_file(index));
      compare_pair(index, first_indexes.try_emplace(key, index).first->second, Relation::kEqual);
    }
  }

  void match_versions() {
    if (std::ranges::all_of(sources_, &proto::SourceFile::has_digest, &Source::file)) return;
    absl::flat_hash_map<VersionIdentity, uint32_t> first_indexes;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      const auto entry = first_indexes.try_emplace(get_version_identity(get_file(index)), index);
      compare_pair(index, entry.first->second, Relation::kEqual);
    }
  }

  // In each group, the sources with the fewest samples come first: a common key overlaps those.
  void rank_sources() {
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      // The earlier source stands for an equal one.
      if (has_digest(index) && !sources_[index].allows_overlap &&
          matches_[index].relation != Relation::kEqual) {
        ranked_indexes_.push_back(index);
      }
    }
    std::ranges::sort(ranked_indexes_, {}, [&](uint32_t index) {
      const proto::ContentDigest& digest = get_file(index).digest();
      return std::tuple(sources_[index].group_index,
                        digest.head_hashes_size() + digest.segment_hashes_size(), index);
    });
  }

  // Calls `visit` on several threads, for each rank from `first_rank` on.
  void visit_keys(uint32_t first_rank, const auto& visit) const {
    const size_t batch_count =
        divide_rounding_up(ranked_indexes_.size() - first_rank, kSourcesPerBatch);
    const auto visit_batch = [&](size_t batch_index, size_t) {
      const size_t start_rank = first_rank + batch_index * kSourcesPerBatch;
      const size_t end_rank = std::min(ranked_indexes_.size(), start_rank + kSourcesPerBatch);
      std::vector<IndexKey> keys;
      for (auto rank = static_cast<uint32_t>(start_rank); rank < end_rank; ++rank) {
        compute_index_keys(get_file(ranked_indexes_[rank]), keys);
        visit(rank, keys);
      }
      return Status();
    };
    // The simulator would give even one batch a thread, and so a random delay.
    if (batch_count == 1) return visit_batch(0, 0).IgnoreError();
    run_in_parallel(batch_count, kMaxThreadCount, visit_batch).IgnoreError();
  }

  // Returns the postings of the keys that may repeat, in any order, one for each key of a source.
  std::vector<Posting> list_postings() const {
    // A key of the first group matters only if a later group has it. If those are small, as a late
    // file is beside its night, their keys alone make the filter, and all count as repeated.
    uint32_t first_rank = 0;
    while (get_group(first_rank) == get_group(0)) ++first_rank;
    if (first_rank < kMinSkippedGroupRatio * (ranked_indexes_.size() - first_rank)) first_rank = 0;
    std::atomic<size_t> key_count = 0;
    visit_keys(first_rank, [&](uint32_t, const auto& keys) { key_count += keys.size(); });
    RepeatedHashFilter filter((first_rank == 0 ? 1 : kMinSkippedGroupRatio) * key_count);
    visit_keys(first_rank, [&](uint32_t, const std::vector<IndexKey>& keys) {
      for (const IndexKey& key : keys) filter.prefetch_hash(key.hash);
      for (const IndexKey& key : keys) {
        filter.add_hash(key.hash);
        if (first_rank > 0) filter.add_hash(key.hash);
      }
    });
    std::vector<Posting> postings;
    postings.reserve(key_count);  // Unused capacity takes no memory, unlike doubling.
    std::mutex postings_mutex;
    visit_keys(0, [&](uint32_t rank, std::vector<IndexKey>& keys) {
      // Without a branch, the cache misses of one source overlap.
      auto end = keys.begin();
      for (const IndexKey key : keys) {
        *end = key;
        end += static_cast<int>(filter.may_repeat(key.hash));
      }
      std::ranges::sort(keys.begin(), end, {}, &IndexKey::hash);
      end = std::unique(keys.begin(), end,
                        [](IndexKey left, IndexKey right) { return left.hash == right.hash; });
      const std::lock_guard lock(postings_mutex);
      for (const IndexKey& key : std::span(keys.begin(), end)) {
        postings.push_back({key.hash, rank, key.is_weak});
      }
    });
    return postings;
  }

  void match_overlaps() {
    if (ranked_indexes_.empty() || get_group(0) == get_group(ranked_indexes_.size() - 1)) return;
    std::vector<Posting> postings = list_postings();
    const auto get_order = [](const Posting& posting) {
      return uint64_t{posting.hash} << 32 | posting.rank;
    };
    std::ranges::sort(postings, {}, get_order);
    // Only a source that follows one of another group in some list has candidates.
    std::vector<std::pair<uint32_t, uint32_t>> lists_by_rank;  // With the list's first index.
    for (uint32_t first = 0, index = 0; index < postings.size(); ++index) {
      if (postings[index].hash != postings[first].hash) first = index;
      if (index > first && get_group(postings[index].rank) != get_group(postings[first].rank)) {
        lists_by_rank.emplace_back(uint32_t{postings[index].rank}, first);
      }
    }
    std::ranges::sort(lists_by_rank);
    std::vector<Candidate> candidates;
    uint32_t group_start = 0;
    for (auto list = lists_by_rank.begin(); list != lists_by_rank.end();) {
      const uint32_t rank = list->first;
      while (get_group(group_start) < get_group(rank)) ++group_start;
      candidates.clear();
      for (; list != lists_by_rank.end() && list->first == rank; ++list) {
        add_candidates(std::span(postings).subspan(list->second), group_start, candidates);
      }
      compare_candidates(rank, candidates);
    }
  }

  // `postings` start with the list of one key.
  static void add_candidates(std::span<const Posting> postings, uint32_t end_rank,
                             std::vector<Candidate>& candidates) {
    const auto is_earlier = [&](size_t index) {
      return index < postings.size() && postings[index].hash == postings[0].hash &&
             postings[index].rank < end_rank;
    };
    const size_t max_count =
        is_earlier(kMaxRareKeyCount) ? kCommonKeyCandidateCount : kMaxRareKeyCount;
    for (size_t index = 0; index < max_count && is_earlier(index); ++index) {
      candidates.push_back({postings[index].rank, postings[index].is_weak != 0});
    }
  }

  void compare_candidates(uint32_t rank, std::vector<Candidate>& candidates) {
    std::ranges::sort(candidates, {}, &Candidate::rank);
    for (auto first = candidates.begin(); first != candidates.end();) {
      const auto end = std::find_if(first, candidates.end(), [&](const Candidate& candidate) {
        return candidate.rank != first->rank;
      });
      if (!first->is_weak || end - first > 1) {
        compare_pair(ranked_indexes_[rank], ranked_indexes_[first->rank], Relation::kOverlapping);
      }
      first = end;
    }
  }

  const std::span<const Source> sources_;
  std::vector<SourceMatch> matches_;
  std::vector<uint32_t> ranked_indexes_;  // Of the sources that may overlap others.
};

std::string format_holder(const Source& source) {
  return source.output_url.empty() ? "" : fmt::format(" in output={}", source.output_url);
}

}  // namespace

std::vector<SourceMatch> match_sources(std::span<const Source> sources) {
  return SourceMatcher(sources).match_sources();
}

std::string describe_match(const Source& source, const Source& earlier, Relation relation) {
  const std::string name = earlier.file->url() + format_holder(earlier);
  if (relation == Relation::kEqual) return "it is equal to " + name;
  const bool is_legacy =
      is_legacy_digest(source.file->digest()) || is_legacy_digest(earlier.file->digest());
  return fmt::format("it overlaps {}, as a grown, cut or corrected copy does{}", name,
                     is_legacy ? " (only their first and last records were compared)" : "");
}

void refuse_duplicate(const Source& source, const Source& earlier, Relation relation,
                      RefusalList& refusals) {
  std::string_view options = "--duplicate-files keep";
  if (source.output_url.empty()) {
    options = relation == Relation::kEqual
                  ? "--duplicate-files skip to use the first or --duplicate-files keep"
                  : "--allow-overlap with its name or --duplicate-files keep";
  }
  refusals.add_refusal(source.file->url(),
                       "records of this source file{} would be held twice: {}; leave one of them "
                       "out, or pass {} to use both",
                       format_holder(source), describe_match(source, earlier, relation), options);
}

}  // namespace rangesort::provenance
