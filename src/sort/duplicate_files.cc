#include "sort/duplicate_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/types/span.h>

#include <algorithm>
#include <bit>
#include <string>
#include <tuple>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "base/s3_url.h"
#include "sort/extent_digester.h"

namespace rangesort::sort {
namespace {

// Bounds the time for each source. Only records from a small set of values exceed it: a source is
// compared with those that share its rarest records, and is undecided if there are more.
constexpr size_t kMaxCandidateCount = 256;

using Hashes = absl::InlinedVector<uint32_t, kHeadRecordCount>;

Hashes get_distinct_hashes(const auto& all_hashes) {
  Hashes hashes(all_hashes.begin(), all_hashes.end());
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

// Returns how many distinct records are most of those after the first. A single one may be a
// trailer, or a collision of two 32-bit hashes.
size_t get_majority_count(const proto::ContentDigest& digest) {
  return std::max(2, digest.head_hashes_size() / 2 + 1);
}

// Finds the hashes that are added twice, and at most one in eight of the others.
class RepeatedHashFilter {
 public:
  explicit RepeatedHashFilter(size_t hash_count)
      : mask_(std::bit_ceil(kSlotsPerHash * hash_count) - 1), slots_(mask_ / kSlotsPerWord + 1) {}

  void add_hash(uint32_t hash) {
    uint64_t& word = slots_[(hash & mask_) / kSlotsPerWord];
    const uint64_t seen_bit = uint64_t{1} << (hash % kSlotsPerWord);
    word |= seen_bit | (word & seen_bit) << kSlotsPerWord;
  }
  bool may_repeat(uint32_t hash) const {
    return (slots_[(hash & mask_) / kSlotsPerWord] >> (kSlotsPerWord + hash % kSlotsPerWord)) & 1;
  }

 private:
  static constexpr size_t kSlotsPerHash = 8;
  static constexpr size_t kSlotsPerWord = 32;  // The low half is "seen", the high one "repeated".

  const size_t mask_;
  std::vector<uint64_t> slots_;
};

class SourceMatcher {
 public:
  SourceMatcher(std::span<const Source> sources, uint32_t record_size)
      : sources_(sources), record_size_(record_size), matches_(sources.size()) {}

  std::vector<SourceMatch> match_sources() && {
    match_contents();
    match_versions();
    match_heads();
    match_short_heads();
    match_filler_heads();
    match_tails();
    match_names();
    return std::move(matches_);
  }

 private:
  struct Posting {
    uint32_t hash;
    uint32_t source_index;
    // NOLINTNEXTLINE(modernize-use-nullptr): false positive on the defaulted operator.
    auto operator<=>(const Posting&) const = default;
  };
  using Postings = std::span<const Posting>;

  const proto::SourceFile& get_file(uint32_t index) const { return *sources_[index].file; }
  const proto::ContentDigest& get_digest(uint32_t index) const { return get_file(index).digest(); }
  bool has_records(uint32_t index) const { return get_file(index).size_bytes() >= record_size_; }
  bool has_digest(uint32_t index) const {
    return has_records(index) && get_file(index).has_digest();
  }
  // Release 1.1 recorded only the first record.
  bool has_head(uint32_t index) const {
    return std::cmp_equal(
        get_digest(index).head_hashes_size() + 1,
        std::min<uint64_t>(get_file(index).size_bytes() / record_size_, kHeadRecordCount));
  }

  void add_match(uint32_t index, uint32_t other_index, Relation relation) {
    if (sources_[index].group_index == sources_[other_index].group_index) return;
    SourceMatch& match = matches_[std::max(index, other_index)];
    if (relation < match.relation) match = {relation, std::min(index, other_index)};
  }

  void match_contents() {
    absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint32_t> first_indexes(sources_.size());
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      if (!has_digest(index) || sources_[index].is_head_only) continue;
      const std::pair key(get_file(index).size_bytes(), get_digest(index).checksum());
      add_match(index, first_indexes.try_emplace(key, index).first->second, Relation::kEqual);
    }
  }

  // Release 1.0 recorded no digest. An ETag identifies an object under any name.
  void match_versions() {
    if (std::ranges::all_of(sources_, &proto::SourceFile::has_digest, &Source::file)) return;
    absl::flat_hash_map<std::tuple<std::string_view, uint64_t, std::string_view>, uint32_t>
        first_indexes;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      if (!has_records(index)) continue;
      const proto::SourceFile& file = get_file(index);
      const std::tuple key(is_s3_url(file.url()) ? std::string_view() : file.url(),
                           file.size_bytes(), get_version_time_or_etag(file.version()));
      const uint32_t first_index = first_indexes.try_emplace(key, index).first->second;
      if (!has_digest(index) || !has_digest(first_index)) {
        add_match(index, first_index, Relation::kEqual);
      }
    }
  }

  // The earlier source stands for an equal one.
  std::span<const uint32_t> get_indexed_hashes(uint32_t index) const {
    const auto& hashes = get_digest(index).head_hashes();
    return std::span(hashes.data(),
                     matches_[index].relation == Relation::kEqual ? 0 : hashes.size());
  }

  void match_heads() {
    const size_t max_hash_count = sources_.size() * (kHeadRecordCount - 1);
    RepeatedHashFilter filter(max_hash_count);
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      for (const uint32_t hash : get_indexed_hashes(index)) filter.add_hash(hash);
    }
    std::vector<uint32_t> indexes;
    std::vector<Posting> postings;
    postings.reserve(max_hash_count);  // Unused capacity takes no memory, unlike doubling.
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      // Without a branch, the cache misses of one source overlap.
      Hashes hashes(get_indexed_hashes(index).size());
      size_t count = 0;
      for (const uint32_t hash : get_indexed_hashes(index)) {
        hashes[count] = hash;
        count += static_cast<size_t>(filter.may_repeat(hash));
      }
      hashes = get_distinct_hashes(std::span(hashes.data(), count));
      for (const uint32_t hash : hashes) postings.push_back({hash, index});
      if (hashes.size() >= get_majority_count(get_digest(index))) indexes.push_back(index);
    }
    std::ranges::sort(postings);
    for (const uint32_t index : indexes) match_head(index, postings);
  }

  // A source with a short head needs fewer shared records, so it looks for later sources too.
  void match_head(uint32_t index, Postings postings) {
    const proto::ContentDigest& digest = get_digest(index);
    const Hashes hashes = get_distinct_hashes(digest.head_hashes());
    const auto is_overlapping = [&](const proto::ContentDigest& other) {
      const size_t shared_count = std::ranges::count_if(
          hashes, [&](uint32_t hash) { return std::ranges::count(other.head_hashes(), hash) > 0; });
      return shared_count >= std::min(get_majority_count(digest), get_majority_count(other));
    };
    absl::InlinedVector<Postings, kHeadRecordCount> lists;
    for (const uint32_t hash : hashes) {
      lists.emplace_back(std::ranges::lower_bound(postings, hash, {}, &Posting::hash),
                         std::ranges::upper_bound(postings, hash, {}, &Posting::hash));
    }
    // A source that shares a majority is in one of the lists that remain without the longest.
    std::ranges::sort(lists, {}, &Postings::size);
    lists.resize(lists.size() - get_majority_count(digest) + 1);
    const auto get_group = [&](const Posting& posting) {
      return sources_[posting.source_index].group_index;
    };
    const bool is_short = std::cmp_less(digest.head_hashes_size() + 1, kHeadRecordCount);
    size_t candidate_count = 0;
    for (const Postings list : lists) {
      const uint32_t group_index = sources_[index].group_index;
      const auto group_begin = std::ranges::lower_bound(list, group_index, {}, get_group);
      const auto group_end = std::ranges::upper_bound(list, group_index, {}, get_group);
      for (const Postings candidates : {Postings(list.begin(), group_begin),
                                        is_short ? Postings(group_end, list.end()) : Postings()}) {
        for (const auto& [hash, other_index] : candidates) {
          if (++candidate_count > kMaxCandidateCount) {
            return add_match(index, other_index, Relation::kUndecided);
          }
          if (!is_overlapping(get_digest(other_index))) continue;
          add_match(index, other_index, Relation::kOverlapping);
          if (!is_short) return;
        }
      }
    }
  }

  // Heads that are too short for a majority are compared by all that is known of them.
  void match_short_heads() {
    const auto get_first_hash = [&](uint32_t index) {
      return get_digest(index).first_record_checksum();
    };
    const auto has_two_records = [&](uint32_t index) {
      return get_file(index).size_bytes() / record_size_ == 2;
    };
    const auto lacks_head = [&](uint32_t index) { return !has_head(index); };
    match_keys(lacks_head, Relation::kUndecided, get_first_hash);
    match_keys(has_two_records, Relation::kOverlapping, [&](uint32_t index) {
      return get_first_hash(index) + (has_head(index) ? get_digest(index).head_hashes(0) : 0);
    });
  }

  void match_filler_heads() {
    absl::flat_hash_map<size_t, uint32_t> first_indexes;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      const std::span<const uint32_t> body = get_identifying_body(get_digest(index));
      if (body.empty()) continue;
      const size_t key = absl::HashOf(get_digest(index).first_record_checksum(),
                                      absl::MakeSpan(get_digest(index).head_hashes()),
                                      absl::MakeSpan(body.data(), body.size()));
      add_match(index, first_indexes.try_emplace(key, index).first->second, Relation::kOverlapping);
    }
  }

  void match_tails() {
    absl::flat_hash_map<uint64_t, uint32_t> first_indexes;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      const uint64_t checksum = get_tail_checksum(get_digest(index));
      if (checksum == 0 || sources_[index].is_head_only) continue;
      add_match(index, first_indexes.try_emplace(checksum, index).first->second,
                Relation::kOverlapping);
    }
  }

  // Relates two sources of several records if their keys are equal and either is selected.
  void match_keys(const auto& is_selected, Relation relation, const auto& get_key) {
    const auto is_compared = [&](uint32_t index) {
      return has_digest(index) && get_file(index).size_bytes() / record_size_ > 1;
    };
    absl::flat_hash_map<uint64_t, uint32_t> first_selected_indexes;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      if (is_compared(index) && is_selected(index)) {
        first_selected_indexes.try_emplace(get_key(index), index);
      }
    }
    absl::flat_hash_map<uint64_t, uint32_t> first_indexes;
    for (uint32_t index = 0; !first_selected_indexes.empty() && index < sources_.size(); ++index) {
      if (!is_compared(index)) continue;
      const auto selected = first_selected_indexes.find(get_key(index));
      if (selected == first_selected_indexes.end()) continue;
      const uint32_t first_index = first_indexes.try_emplace(selected->first, index).first->second;
      if (selected->second > index) continue;
      add_match(index, is_selected(index) ? first_index : selected->second, relation);
    }
  }

  // A file of one record, or with constant filler, may have grown if it starts alike under its
  // name.
  void match_names() {
    std::vector<std::pair<size_t, uint32_t>> indexes_by_key;
    indexes_by_key.reserve(sources_.size());
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      if (!has_digest(index)) continue;
      indexes_by_key.emplace_back(absl::HashOf(remove_compression_extension(get_file(index).url()),
                                               get_digest(index).first_record_checksum()),
                                  index);
    }
    std::ranges::sort(indexes_by_key);
    for (auto first = indexes_by_key.begin(), later = first; later != indexes_by_key.end();
         ++later) {
      if (first->first != later->first) first = later;
      for (auto earlier = first; earlier != later; ++earlier) {
        const auto& hashes = get_digest(later->second).head_hashes();
        const auto& earlier_hashes = get_digest(earlier->second).head_hashes();
        const auto [end, earlier_end] = std::ranges::mismatch(hashes, earlier_hashes);
        if (end == hashes.end() || earlier_end == earlier_hashes.end()) {
          add_match(later->second, earlier->second, Relation::kUndecided);
        }
      }
    }
  }

  const std::span<const Source> sources_;
  const uint32_t record_size_;
  std::vector<SourceMatch> matches_;
};

std::string format_holder(const Source& source) {
  return source.output_url.empty() ? "" : fmt::format(" in output={}", source.output_url);
}

}  // namespace

std::vector<SourceMatch> match_sources(std::span<const Source> sources, uint32_t record_size) {
  return SourceMatcher(sources, record_size).match_sources();
}

void refuse_duplicate(const Source& source, const Source& earlier, Relation relation,
                      RefusalList& refusals) {
  std::string_view cause = "it is equal to";
  if (relation == Relation::kOverlapping) {
    const uint64_t checksum = get_tail_checksum(source.file->digest());
    const bool has_same_tail =
        checksum != 0 && checksum == get_tail_checksum(earlier.file->digest());
    cause = has_same_tail ? "it shares its last records with"
                          : "it shares most of its first records with";
  }
  if (relation == Relation::kUndecided) cause = "it starts like, and may be a copy of,";
  const bool is_skippable = relation == Relation::kEqual && source.output_url.empty();
  refusals.add_refusal(source.file->url(),
                       "records of this source file{} would be held twice: {} {}{}; leave one of "
                       "them out, or pass --duplicate-files {}keep to use both",
                       format_holder(source), cause, earlier.file->url(), format_holder(earlier),
                       is_skippable ? "skip to use the first or " : "");
}

Result<std::vector<uint32_t>> find_duplicate_files(std::span<const proto::SourceFile> files,
                                                   const proto::Provenance& provenance,
                                                   const proto::JobRequest& request,
                                                   std::span<const proto::SourceFile> ranges) {
  const proto::DuplicatePolicy policy = request.input_options().duplicate_files();
  std::vector<uint32_t> skipped_indexes;
  if (policy == proto::DUPLICATES_KEEP) return skipped_indexes;
  const size_t inherited_count = provenance.inherited_sources_size() + ranges.size();
  std::vector<Source> sources;
  sources.reserve(inherited_count + files.size());
  // The submission has compared the earlier outputs with each other.
  for (const proto::SourceFile& file : provenance.inherited_sources()) sources.push_back({&file});
  for (const proto::SourceFile& file : ranges) sources.push_back({&file});
  for (const proto::SourceFile& file : files) {
    sources.push_back({&file, static_cast<uint32_t>(sources.size())});
  }
  const std::vector<SourceMatch> matches = match_sources(sources, request.record_size());
  RefusalList refusals;
  for (size_t index = inherited_count; index < sources.size(); ++index) {
    const auto [relation, earlier_index] = matches[index];
    if (relation == Relation::kEqual && policy == proto::DUPLICATES_SKIP) {
      skipped_indexes.push_back(index - inherited_count);
    } else if (relation != Relation::kDifferent) {
      refuse_duplicate(sources[index], sources[earlier_index], relation, refusals);
    }
  }
  RS_RETURN_IF_ERROR(refusals.get_status());
  return skipped_indexes;
}

}  // namespace rangesort::sort
