#include "dataset/source_classification.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "dataset/known_files.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"
#include "provenance/source_matching.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;
using provenance::Relation;
using Kind = Verdict::Kind;
using SourceSet = absl::flat_hash_set<const KnownSource*>;
using State = KnownSource::State;

Verdict make_pending(PendingFile::Reason reason, const KnownSource* source = nullptr) {
  return {.kind = Kind::kPending, .source = source, .reason = reason};
}

const KnownSource* find_source(std::span<const KnownSource* const> sources, State state) {
  const auto found = std::ranges::find(sources, state, &KnownSource::state);
  return found == sources.end() ? nullptr : *found;
}

// Only then is one of two equal files an alias of the other. A copy of text with other line ends
// could not stand in for its source in a rebuild, whose output must have the recorded checksum.
bool has_same_bytes(const proto::SourceFile& left, const proto::SourceFile& right) {
  return left.digest().record_count() == 0 || left.digest().checksum() == right.digest().checksum();
}

// An empty file may be the start of an upload, so what follows it is no change.
bool has_changed(const FileFacts& facts) {
  return facts.previous != nullptr && !provenance::has_no_records(facts.previous->row.file()) &&
         !has_previous_content(facts);
}

bool is_overlap_admitted(const FileFacts& facts) {
  return facts.is_admitted && facts.allows_overlap;
}

bool may_be_alias(const FileFacts& facts, const KnownSource& equal_source) {
  return equal_source.takes_aliases && has_same_bytes(*facts.file, equal_source.row.file());
}

Verdict repeat_entry(const FileFacts& facts) {
  return {.kind = Kind::kPending, .reason = facts.recorded_entry->reason(), .repeats_entry = true};
}

// Whether the recorded verdict holds, whatever has become of the sources that it was about.
bool is_verdict_binding(const FileFacts& facts) {
  const PendingFile* const entry = facts.recorded_entry;
  if (entry == nullptr || facts.is_admitted || has_previous_content(facts)) return false;
  if (entry->reason() == PendingFile::CHANGED) return facts.is_acknowledged;
  return entry->reason() != PendingFile::OVERLAPPING || entry->is_changed() ||
         !facts.allows_overlap;
}

// Returns the sources of which one of `files` is a new copy.
SourceSet find_copied_sources(std::span<const FileFacts> files,
                              const ClassificationOptions& options) {
  SourceSet sources;
  for (const FileFacts& facts : files) {
    if (facts.is_moved || options.keeps_duplicates) continue;
    for (const KnownSource* const source : facts.equal_sources) {
      if (source != facts.previous && has_same_bytes(*facts.file, source->row.file())) {
        sources.insert(source);
      }
    }
  }
  return sources;
}

// Decides whether a changed file may add records, and whether that retracts the old content. Only
// the sole holder of a source retracts it: with another, either file may be the one that counts.
Verdict classify_change(const FileFacts& facts, const SourceSet& copied_sources,
                        const ClassificationOptions& options) {
  const KnownSource& previous = *facts.previous;
  const bool is_retracted = previous.state != State::kLive && previous.state != State::kClaimed;
  Verdict pending = make_pending(PendingFile::CHANGED, &previous);
  pending.is_held =
      !facts.is_original || (!is_retracted && (previous.is_foreign || previous.holders.size() > 1 ||
                                               copied_sources.contains(&previous)));
  // The step for a recorded overlap would keep both contents, if the old one has got a copy since.
  if (is_verdict_binding(facts) && (facts.is_acknowledged || !pending.is_held))
    return repeat_entry(facts);
  const bool needs_no_retraction = facts.is_admitted && (pending.is_held || is_retracted);
  const bool is_replacement = options.replaces_changed_files && facts.is_approved;
  if (!needs_no_retraction && (!is_replacement || pending.is_held)) return pending;
  if (options.is_expired) return make_pending(PendingFile::EXPIRED);
  if (previous.state == State::kClaimed) return make_pending(PendingFile::CLAIMED, &previous);
  if (needs_no_retraction || is_retracted) return {};
  return previous.is_retractable ? Verdict{.retracts_previous = true} : pending;
}

// `replaced_sources` are those that the corrections among the files retract.
Verdict classify_overlap(const FileFacts& facts, const SourceSet& replaced_sources) {
  Verdict verdict;
  const bool is_change = has_changed(facts);
  if (!facts.overlapping_range_path.empty()) verdict = make_pending(PendingFile::OVERLAPPING);
  for (const KnownSource* const other : facts.overlapping_sources) {
    if (is_change && replaced_sources.contains(other)) continue;
    if (other->state == State::kLive) return make_pending(PendingFile::OVERLAPPING, other);
    verdict = make_pending(PendingFile::CLAIMED, other);
  }
  if (is_change || verdict.reason == PendingFile::OVERLAPPING) return verdict;
  if (facts.retracted_source != nullptr && !facts.is_admitted) {
    return make_pending(PendingFile::OVERLAPPING, facts.retracted_source);
  }
  return is_verdict_binding(facts) ? repeat_entry(facts) : verdict;
}

Verdict classify_content(const FileFacts& facts, const SourceSet& replaced_sources,
                         const ClassificationOptions& options) {
  if (has_previous_content(facts)) {
    return {.kind = Kind::kAlias, .source = facts.previous, .is_moved = facts.is_moved};
  }
  if (provenance::has_no_records(*facts.file)) return {};
  if (facts.is_acknowledged && is_verdict_binding(facts)) return repeat_entry(facts);
  if (const KnownSource* const source = find_source(facts.equal_sources, State::kWithdrawn)) {
    if (!has_changed(facts)) return {.kind = Kind::kAlias, .source = source};
    // As an alias, the correction would retract records and add none.
    if (!facts.is_admitted) return make_pending(PendingFile::OVERLAPPING, source);
  }
  Verdict verdict;
  const KnownSource* original = nullptr;
  const KnownSource* variant = nullptr;  // With other line ends, or without aliases.
  for (const KnownSource* const source : facts.equal_sources) {
    if (source->state != State::kLive || source == facts.previous || original != nullptr) continue;
    if (may_be_alias(facts, *source)) {
      original = source;
    } else if (!is_overlap_admitted(facts)) {
      variant = source;
    }
  }
  if (original != nullptr) {
    verdict = {.kind = Kind::kAlias, .source = original};
  } else if (variant != nullptr) {
    verdict = make_pending(PendingFile::OVERLAPPING, variant);
  } else if (const KnownSource* const claimed = find_source(facts.equal_sources, State::kClaimed)) {
    verdict = make_pending(PendingFile::CLAIMED, claimed);
  } else if (!facts.allows_overlap) {
    verdict = classify_overlap(facts, replaced_sources);
  }
  if (verdict.is_sorted() && facts.is_orphaned && !facts.is_admitted) {
    verdict = make_pending(PendingFile::ORPHANED);
  }
  if (verdict.kind != Kind::kSorted) {
    if (!options.keeps_duplicates) return verdict;
    verdict = {.kind = Kind::kKeptDuplicate};
  }
  if (options.is_expired) return make_pending(PendingFile::EXPIRED);
  if (facts.absent_source == nullptr || facts.is_admitted) return verdict;
  return make_pending(PendingFile::AMBIGUOUS, facts.absent_source);
}

bool is_retracted(const KnownSource& source) {
  return source.state == State::kReplaced || source.state == State::kWithdrawn;
}

// Returns a source whose records the file would repeat even without that of its verdict and its
// own old content, or null.
const KnownSource* find_other_overlap(const FileFacts& facts, const Verdict& verdict) {
  if (facts.allows_overlap) return nullptr;
  const auto is_other = [&](const KnownSource* source) {
    return source != verdict.source && source != facts.previous && !is_retracted(*source);
  };
  for (const KnownSource* const source : facts.equal_sources) {
    if (is_other(source) && !may_be_alias(facts, *source)) return source;
  }
  const auto other = std::ranges::find_if(facts.overlapping_sources, is_other);
  return other == facts.overlapping_sources.end() ? nullptr : *other;
}

void set_related_source(const KnownSource& source, PendingFile& pending) {
  *pending.mutable_related_source() = source.id;
  pending.set_related_record_count(source.row.record_count());
  if (is_retracted(source)) pending.set_related_url(source.row.file().url());
  if (source.holders.empty()) return;
  pending.set_related_url(source.holders[0].url);
  pending.set_related_partition(source.holders[0].partition);
}

// Whether the file was a copy of a source, and now shares no records with that. If the source's
// file has left this input, the copy counts as its new name.
bool may_be_misdelivered(const FileFacts& facts, const Verdict& verdict) {
  return verdict.reason == PendingFile::CHANGED && !verdict.source->is_unlisted &&
         verdict.source->state == State::kLive && !facts.is_original &&
         std::ranges::count(facts.equal_sources, verdict.source) == 0 &&
         std::ranges::count(facts.overlapping_sources, verdict.source) == 0;
}

std::string describe_source(const FileFacts& facts, const Verdict& verdict) {
  const KnownSource& source = *verdict.source;
  const std::string name =
      fmt::format("path={} of partition={}", source.row.file().url(), source.partition);
  if (verdict.reason == PendingFile::AMBIGUOUS) {
    return fmt::format("it may correct {}, which is no longer in the input", name);
  }
  if (verdict.reason != PendingFile::CHANGED) {
    return fmt::format("the source is {}{}", name,
                       is_retracted(source) ? ", whose records have left" : "");
  }
  if (may_be_misdelivered(facts, verdict)) {
    return fmt::format(
        "the old content was a copy of {}, which the new does not overlap; if it corrects that "
        "file all the same, withdraw that first",
        name);
  }
  const std::string_view difference = facts.is_reordered ? ", in another order" : "";
  const auto other = std::ranges::find_if(
      source.holders, [&](const HoldingFile& holder) { return holder.url != facts.file->url(); });
  if (!verdict.is_held || other == source.holders.end()) {
    return fmt::format("the old content is {}{}", name, difference);
  }
  return fmt::format("the old content is {}{}; path={} of partition={} has delivered it too", name,
                     difference, other->url, other->partition);
}

// Applies the rules for known sources among the files that would be sorted together.
void classify_repetitions(std::span<const FileFacts> files, const ClassificationOptions& options,
                          std::span<Verdict> verdicts) {
  std::vector<size_t> file_indexes;
  std::vector<provenance::Source> sources;
  for (size_t index = 0; index < files.size(); ++index) {
    if (!verdicts[index].is_sorted() || provenance::has_no_records(*files[index].file)) continue;
    sources.push_back({.file = files[index].file,
                       .group_index = static_cast<uint32_t>(sources.size()),
                       .allows_overlap = files[index].allows_overlap});
    file_indexes.push_back(index);
  }
  const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
  for (size_t match_index = 0; match_index < matches.size(); ++match_index) {
    const auto [relation, earlier_match_index, second_index] = matches[match_index];
    const size_t earlier_index = file_indexes[earlier_match_index];
    Verdict& verdict = verdicts[file_indexes[match_index]];
    if (relation != Relation::kDifferent && options.keeps_duplicates) {
      verdict.kind = Kind::kKeptDuplicate;
    } else if (relation == Relation::kEqual &&
               has_same_bytes(*sources[match_index].file, *files[earlier_index].file)) {
      verdict = verdicts[earlier_index].is_sorted()
                    ? Verdict{.kind = Kind::kAlias, .earlier_index = earlier_index}
                    : verdicts[earlier_index];
    } else if (relation != Relation::kDifferent &&
               !is_overlap_admitted(files[file_indexes[match_index]])) {
      verdict = make_pending(PendingFile::OVERLAPPING);
      verdict.earlier_index = earlier_index;
    }
    if (verdict.is_sorted() && !files[file_indexes[match_index]].is_sortable) {
      verdict = make_pending(PendingFile::LATE);
    }
  }
}

}  // namespace

bool has_previous_content(const FileFacts& facts) {
  if (facts.previous == nullptr || facts.is_reordered) return false;
  const proto::SourceFile& previous = facts.previous->row.file();
  return (provenance::has_no_records(previous) && provenance::has_no_records(*facts.file)) ||
         (provenance::compare_sources(*facts.file, previous) == Relation::kEqual &&
          has_same_bytes(*facts.file, previous));
}

std::vector<Verdict> classify_files(std::span<const FileFacts> files,
                                    const ClassificationOptions& options) {
  const SourceSet copied_sources = find_copied_sources(files, options);
  std::map<size_t, Verdict> changes;  // By file index.
  for (size_t index = 0; index < files.size(); ++index) {
    if (files[index].ambiguity != nullptr) {
      changes[index] =
          make_pending(options.is_expired ? PendingFile::EXPIRED : PendingFile::AMBIGUOUS);
    } else if (has_changed(files[index])) {
      changes[index] = classify_change(files[index], copied_sources, options);
    }
  }
  // A correction that stays pending retracts nothing, so other files may overlap its old content.
  std::vector<Verdict> verdicts(files.size());
  for (bool is_final = false; !is_final;) {
    SourceSet replaced_sources;
    for (const auto& [index, change] : changes) {
      if (change.retracts_previous) replaced_sources.insert(files[index].previous);
    }
    for (size_t index = 0; index < files.size(); ++index) {
      verdicts[index] = classify_content(files[index], replaced_sources, options);
    }
    for (const auto& [index, change] : changes) {
      if (change.kind == Kind::kPending) verdicts[index] = change;
    }
    if (!options.are_files_distinct) classify_repetitions(files, options, verdicts);
    is_final = true;
    for (auto& [index, change] : changes) {
      if (!change.retracts_previous) continue;
      if (verdicts[index].kind == Kind::kPending) {
        change = verdicts[index];
        is_final = false;
      } else {
        verdicts[index].retracts_previous = true;
      }
    }
  }
  return verdicts;
}

proto::SourceRow make_source_row(proto::SourceFile file, const Verdict& verdict,
                                 const proto::JobRequest& request) {
  proto::SourceRow row;
  row.set_record_count(proto::count_file_records(file, request));
  *row.mutable_file() = std::move(file);
  if (verdict.source != nullptr) *row.mutable_original() = verdict.source->id;
  row.set_is_moved(verdict.is_moved);
  row.set_is_kept_duplicate(verdict.kind == Kind::kKeptDuplicate);
  return row;
}

PendingFile make_pending_file(std::span<const FileFacts> files, std::span<const Verdict> verdicts,
                              size_t index, const proto::JobRequest& request) {
  const Verdict& verdict = verdicts[index];
  PendingFile pending;
  pending.set_reason(verdict.reason);
  if (verdict.reason == PendingFile::LATE) {
    pending.mutable_file()->set_url(files[index].file->url());
    return pending;
  }
  if (verdict.repeats_entry) pending = *files[index].recorded_entry;
  pending.clear_is_acknowledged();
  pending.clear_is_absent();
  pending.clear_since_version();
  *pending.mutable_file() = *files[index].file;
  pending.set_conditions_hash(hash_read_conditions(pending.file(), request));
  // A changed file that equals a source adds no records.
  const bool is_copy =
      verdict.reason == PendingFile::CHANGED &&
      std::ranges::any_of(files[index].equal_sources, [&](const KnownSource* source) {
        return source != files[index].previous && source->state == State::kLive;
      });
  pending.set_record_count(is_copy ? 0 : proto::count_file_records(pending.file(), request));
  pending.set_is_changed(verdict.reason == PendingFile::OVERLAPPING && has_changed(files[index]));
  if (verdict.repeats_entry) return pending;
  pending.set_is_held(verdict.is_held);
  if (verdict.source != nullptr) {
    set_related_source(*verdict.source, pending);
    pending.set_message(describe_source(files[index], verdict));
    const KnownSource* const other = find_other_overlap(files[index], verdict);
    if (other != nullptr) {
      *pending.mutable_message() += fmt::format(
          "; it also has records of path={} of partition={}, so to replace that file, withdraw it "
          "first",
          other->row.file().url(), other->partition);
    }
    // Without related_url, no step withdraws the source, and each that adds the file warns.
    if (other != nullptr || may_be_misdelivered(files[index], verdict)) pending.clear_related_url();
  } else if (files[index].ambiguity != nullptr) {
    pending.set_message(*files[index].ambiguity);
  } else if (verdict.earlier_index) {
    pending.set_message("the source is path=" + files[*verdict.earlier_index].file->url());
  } else if (!files[index].overlapping_range_path.empty()) {
    pending.set_message("it has records of the dataset's range path=" +
                        files[index].overlapping_range_path);
  }
  return pending;
}

proto::Retraction make_retraction(const proto::SourceId& source, const proto::SourceRow& row,
                                  proto::Retraction::Kind kind) {
  proto::Retraction retraction;
  *retraction.mutable_source() = source;
  retraction.set_kind(kind);
  retraction.mutable_totals()->set_record_count(row.record_count());
  retraction.mutable_totals()->set_checksum(row.file().digest().checksum());
  return retraction;
}

std::vector<proto::Retraction> list_replacements(std::span<const FileFacts> files,
                                                 std::span<const Verdict> verdicts) {
  std::vector<proto::Retraction> retractions;
  SourceSet sources;
  for (size_t index = 0; index < files.size(); ++index) {
    const KnownSource* const source = files[index].previous;
    if (verdicts[index].retracts_previous && sources.insert(source).second) {
      retractions.push_back(make_retraction(source->id, source->row, proto::Retraction::REPLACED));
    }
  }
  return retractions;
}

}  // namespace rangesort::dataset
