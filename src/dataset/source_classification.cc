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

// Returns the sources whose content one of `files` has as an alias.
SourceSet find_held_sources(std::span<const FileFacts> files,
                            const ClassificationOptions& options) {
  SourceSet sources;
  for (const FileFacts& facts : files) {
    if (facts.is_moved) continue;
    if (has_previous_content(facts)) {
      sources.insert(facts.previous);
    } else if (!options.keeps_duplicates) {
      for (const KnownSource* const source : facts.equal_sources) {
        if (has_same_bytes(*facts.file, source->row.file())) sources.insert(source);
      }
    }
  }
  return sources;
}

// Decides whether a changed file may be a correction, and whether that retracts the old content.
Verdict classify_change(const FileFacts& facts, const SourceSet& held_sources,
                        const ClassificationOptions& options) {
  const KnownSource& previous = *facts.previous;
  if (!options.replaces_changed_files && !previous.is_retractable) {
    return make_pending(PendingFile::CHANGED, &previous);
  }
  if (options.is_expired) return make_pending(PendingFile::EXPIRED);
  if (previous.state == State::kClaimed) return make_pending(PendingFile::CLAIMED, &previous);
  const bool is_overlapping =
      provenance::compare_sources(*facts.file, previous.row.file()) != Relation::kDifferent;
  const bool is_held = previous.has_other_url || held_sources.contains(&previous);
  // An overlap with old content that no correction of this file can retract is like any other.
  if (previous.is_expired || (is_held && previous.is_foreign)) return {};
  if (previous.state != State::kLive || (is_held && !is_overlapping)) return {};
  if (!previous.is_retractable) return make_pending(PendingFile::CHANGED, &previous);
  return {.retracts_previous = true};
}

Verdict classify_content(const FileFacts& facts, const SourceSet& retracted_sources,
                         const ClassificationOptions& options) {
  if (has_previous_content(facts)) {
    return {.kind = Kind::kAlias, .source = facts.previous, .is_moved = facts.is_moved};
  }
  if (provenance::has_no_records(*facts.file)) return {};
  if (const KnownSource* const source = find_source(facts.equal_sources, State::kWithdrawn)) {
    return {.kind = Kind::kAlias, .source = source};
  }
  Verdict verdict;
  const KnownSource* original = nullptr;
  const KnownSource* variant = nullptr;  // With other line ends.
  for (const KnownSource* const source : facts.equal_sources) {
    if (source->state != State::kLive || original != nullptr) continue;
    if (has_same_bytes(*facts.file, source->row.file())) {
      original = source;
    } else if (!retracted_sources.contains(source)) {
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
    if (!facts.overlapping_range_path.empty()) verdict = make_pending(PendingFile::OVERLAPPING);
    for (const KnownSource* const other : facts.overlapping_sources) {
      if (other->state == State::kWithdrawn || retracted_sources.contains(other)) continue;
      verdict = make_pending(
          other->state == State::kLive ? PendingFile::OVERLAPPING : PendingFile::CLAIMED, other);
      if (other->state == State::kLive) break;
    }
  }
  if (verdict.is_sorted() && facts.is_orphaned) verdict = make_pending(PendingFile::ORPHANED);
  if (verdict.kind != Kind::kSorted) {
    if (!options.keeps_duplicates) return verdict;
    verdict = {.kind = Kind::kKeptDuplicate};
  }
  return options.is_expired ? make_pending(PendingFile::EXPIRED) : verdict;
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
    const auto [relation, earlier_match_index] = matches[match_index];
    const size_t earlier_index = file_indexes[earlier_match_index];
    Verdict& verdict = verdicts[file_indexes[match_index]];
    if (relation != Relation::kDifferent && options.keeps_duplicates) {
      verdict.kind = Kind::kKeptDuplicate;
    } else if (relation == Relation::kEqual &&
               has_same_bytes(*sources[match_index].file, *files[earlier_index].file)) {
      verdict = verdicts[earlier_index].is_sorted()
                    ? Verdict{.kind = Kind::kAlias, .earlier_index = earlier_index}
                    : verdicts[earlier_index];
    } else if (relation != Relation::kDifferent) {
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
  if (facts.previous == nullptr) return false;
  const proto::SourceFile& previous = facts.previous->row.file();
  return (provenance::has_no_records(previous) && provenance::has_no_records(*facts.file)) ||
         (provenance::compare_sources(*facts.file, previous) == Relation::kEqual &&
          has_same_bytes(*facts.file, previous));
}

std::vector<Verdict> classify_files(std::span<const FileFacts> files,
                                    const ClassificationOptions& options) {
  const SourceSet held_sources = find_held_sources(files, options);
  std::map<size_t, Verdict> changes;  // By file index.
  for (size_t index = 0; index < files.size(); ++index) {
    if (files[index].ambiguity != nullptr) {
      changes[index] =
          make_pending(options.is_expired ? PendingFile::EXPIRED : PendingFile::AMBIGUOUS);
    } else if (has_changed(files[index])) {
      changes[index] = classify_change(files[index], held_sources, options);
    }
  }
  // A correction that stays pending retracts nothing, so other files may overlap its old content.
  std::vector<Verdict> verdicts(files.size());
  for (bool is_final = false; !is_final;) {
    SourceSet retracted_sources;
    for (const auto& [index, change] : changes) {
      if (change.retracts_previous) retracted_sources.insert(files[index].previous);
    }
    for (size_t index = 0; index < files.size(); ++index) {
      verdicts[index] = classify_content(files[index], retracted_sources, options);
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
  *pending.mutable_file() = *files[index].file;
  pending.set_conditions_hash(hash_read_conditions(pending.file(), request));
  if (verdict.source != nullptr) {
    *pending.mutable_related_source() = verdict.source->id;
    pending.set_message(
        fmt::format("the {} is path={} of partition={}",
                    verdict.reason == PendingFile::CHANGED ? "old content" : "source",
                    verdict.source->row.file().url(), verdict.source->partition));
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
      retractions.back().set_releases_aliases(
          provenance::compare_sources(*files[index].file, source->row.file()) ==
          Relation::kDifferent);
    }
  }
  return retractions;
}

}  // namespace rangesort::dataset
