#include "provenance/source_matching.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <mutex>
#include <tuple>
#include <utility>

#include "base/aligned_buffer.h"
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
// A filter that many more keys probe than it holds is up to this much larger, for fewer false
// positives. See journal/month-benchmark.md.
constexpr size_t kMaxFilterSizeFactor = 16;
// The filter of 100,000 sources exceeds the processor's caches, so threads overlap its misses.
constexpr size_t kSourcesPerBatch = 2048;
constexpr size_t kMaxThreadCount = 8;

// Two Bloom filters: of the hashes that were added, and of those that repeat. Neither has false
// negatives, and the order of the calls affects only the false positives.
class RepeatedHashFilter {
 public:
  // Only with `is_shared` may several threads modify it at once.
  RepeatedHashFilter(size_t hash_count, bool is_shared) : is_shared_(is_shared) {
    const size_t word_count = std::bit_ceil(hash_count / kHashesPerWord + 1);
    // With huge pages, an access misses only the cache, and not the TLB too.
    if (word_count * sizeof(uint64_t) >= kHugePageBytes) {
      buffer_ = AlignedBuffer::allocate(word_count * sizeof(uint64_t)).value_or(AlignedBuffer());
    }
    if (buffer_.size() == 0) heap_words_.resize(word_count);
    words_ = {
        buffer_.size() == 0 ? heap_words_.data() : reinterpret_cast<uint64_t*>(buffer_.data()),
        word_count};
  }

  void prefetch_hash(uint32_t hash) const { __builtin_prefetch(&get_word(hash)); }
  void add_hash(uint32_t hash) {
    const uint64_t bits = select_bits(hash);
    if ((set_bits(hash, bits) & bits) == bits) mark_repeated(hash);
  }
  void mark_repeated(uint32_t hash) { set_bits(hash, select_bits(hash) << 32); }
  bool may_contain(uint32_t hash) const { return has_bits(hash, select_bits(hash)); }
  bool may_repeat(uint32_t hash) const { return has_bits(hash, select_bits(hash) << 32); }

 private:
  static constexpr size_t kHashesPerWord = 4;

  // Returns up to three of the low 32 bits.
  static uint64_t select_bits(uint32_t hash) {
    const uint32_t mixed = hash * 0x9e3779b1;  // 2^32 divided by the golden ratio.
    return 1U << (mixed >> 27) | 1U << (mixed >> 22 & 31) | 1U << (mixed >> 17 & 31);
  }
  uint64_t& get_word(uint32_t hash) const { return words_[hash & (words_.size() - 1)]; }
  bool has_bits(uint32_t hash, uint64_t bits) const {
    return (std::atomic_ref(get_word(hash)).load(std::memory_order_relaxed) & bits) == bits;
  }
  // Returns the previous value of the word.
  uint64_t set_bits(uint32_t hash, uint64_t bits) {
    uint64_t& word = get_word(hash);
    return is_shared_ ? std::atomic_ref(word).fetch_or(bits) : std::exchange(word, word | bits);
  }

  const bool is_shared_;
  AlignedBuffer buffer_;
  std::vector<uint64_t> heap_words_;  // Empty unless buffer_ is.
  std::span<uint64_t> words_;         // The low half of each is "added", the high one "repeated".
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

  struct RankRange {
    size_t first_rank;
    size_t end_rank;

    size_t get_count() const { return end_rank - first_rank; }
  };

  const proto::SourceFile& get_file(uint32_t index) const { return *sources_[index].file; }
  bool has_digest(uint32_t index) const {
    return !has_no_records(get_file(index)) && get_file(index).has_digest();
  }
  uint32_t get_group(uint32_t rank) const { return sources_[ranked_indexes_[rank]].group_index; }

  void compare_pair(uint32_t index, uint32_t earlier_index, Relation expected_relation) {
    SourceMatch& match = matches_[index];
    const bool is_closer = expected_relation < match.relation;
    const bool is_second = match.relation == Relation::kOverlapping && !match.second_index;
    if (sources_[index].group_index == sources_[earlier_index].group_index ||
        (!is_closer && !is_second) ||
        compare_sources(get_file(index), get_file(earlier_index)) != expected_relation) {
      return;
    }
    if (is_closer) {
      match = {expected_relation, earlier_index};
    } else {
      match.second_index = earlier_index;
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

  // Calls `visit` on several threads, for each of `ranks`.
  void visit_keys(RankRange ranks, const auto& visit) const {
    const size_t batch_count = divide_rounding_up(ranks.get_count(), kSourcesPerBatch);
    const auto visit_batch = [&](size_t batch_index, size_t) {
      const size_t start_rank = ranks.first_rank + batch_index * kSourcesPerBatch;
      const size_t end_rank = std::min(ranks.end_rank, start_rank + kSourcesPerBatch);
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

  // The result affects only speed and memory.
  size_t estimate_key_count(RankRange ranks) const {
    constexpr size_t kWholeHashCount = 3;
    size_t key_count = 0;
    for (size_t rank = ranks.first_rank; rank < ranks.end_rank; ++rank) {
      const proto::ContentDigest& digest = get_file(ranked_indexes_[rank]).digest();
      key_count += kWholeHashCount + digest.sketch_size() + digest.unquoted_sketch_size() +
                   digest.windows().hashes_size() + digest.segment_hashes_size() +
                   digest.head_hashes_size() + digest.body_hashes_size();
    }
    return key_count;
  }

  // Returns the postings of the keys that may repeat, in any order, one for each key of a source.
  std::vector<Posting> list_postings() const {
    // Keys that repeat only within one group do not matter, so one group just probes the filter:
    // the first, or the larger of two.
    uint32_t later_rank = 0;
    while (get_group(later_rank) == get_group(0)) ++later_rank;
    RankRange probing_ranks = {0, later_rank};
    RankRange added_ranks = {later_rank, ranked_indexes_.size()};
    size_t probing_key_count = estimate_key_count(probing_ranks);
    size_t added_key_count = estimate_key_count(added_ranks);
    if (probing_key_count < added_key_count &&
        get_group(later_rank) == get_group(ranked_indexes_.size() - 1)) {
      std::swap(probing_ranks, added_ranks);
      std::swap(probing_key_count, added_key_count);
    }
    RepeatedHashFilter filter(
        std::clamp(probing_key_count, added_key_count, kMaxFilterSizeFactor * added_key_count),
        /*is_shared=*/std::max(probing_ranks.get_count(), added_ranks.get_count()) >
            kSourcesPerBatch);
    visit_keys(added_ranks, [&](uint32_t, const std::vector<IndexKey>& keys) {
      for (const IndexKey& key : keys) filter.prefetch_hash(key.hash);
      for (const IndexKey& key : keys) filter.add_hash(key.hash);
    });
    std::vector<Posting> postings;
    postings.reserve(added_key_count +
                     probing_key_count);  // Unused capacity takes no memory, unlike doubling.
    std::mutex postings_mutex;
    // Leaves only the added ones in `keys`.
    const auto add_postings = [&](uint32_t rank, std::vector<IndexKey>& keys, const auto& is_used) {
      for (const IndexKey& key : keys) filter.prefetch_hash(key.hash);
      auto end = keys.begin();
      for (const IndexKey key : keys) {
        *end = key;
        end += static_cast<int>(is_used(key.hash));
      }
      std::ranges::sort(keys.begin(), end, {},
                        [](IndexKey key) { return std::pair(key.hash, key.is_weak); });
      keys.erase(std::unique(keys.begin(), end,
                             [](IndexKey left, IndexKey right) { return left.hash == right.hash; }),
                 keys.end());
      const std::lock_guard lock(postings_mutex);
      for (const IndexKey& key : keys) postings.push_back({key.hash, rank, key.is_weak});
    };
    visit_keys(probing_ranks, [&](uint32_t rank, std::vector<IndexKey>& keys) {
      add_postings(rank, keys, [&](uint32_t hash) { return filter.may_contain(hash); });
      for (const IndexKey& key : keys) filter.mark_repeated(key.hash);
    });
    visit_keys(added_ranks, [&](uint32_t rank, std::vector<IndexKey>& keys) {
      add_postings(rank, keys, [&](uint32_t hash) { return filter.may_repeat(hash); });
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
