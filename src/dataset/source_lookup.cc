#include "dataset/source_lookup.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/file_version.h"
#include "base/shell_quoting.h"
#include "dataset/distant_candidates.h"
#include "dataset/name_conflicts.h"
#include "dataset/partition_order.h"
#include "dataset/pending_changes.h"
#include "dataset/range_samples.h"
#include "dataset/renamed_corrections.h"
#include "dataset/snapshot.h"
#include "dataset/source_holders.h"
#include "dataset/source_indexes.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "provenance/candidate_filter.h"
#include "provenance/content_digest.h"
#include "provenance/source_matching.h"

namespace rangesort::dataset {
namespace {

using provenance::Relation;
using State = KnownSource::State;

provenance::CandidateFilter make_candidate_filter(std::span<FileFacts* const> files) {
  std::vector<const proto::SourceFile*> sources;
  for (const FileFacts* const facts : files) sources.push_back(facts->file);
  return provenance::CandidateFilter(sources);
}

// The order of the records decides that of equal keys. Blank lines change it for text too.
bool has_other_order(const proto::SourceFile& file, const proto::SourceFile& recorded) {
  return recorded.digest().ordered_checksum() != 0 && file.size_bytes() == recorded.size_bytes() &&
         file.digest().ordered_checksum() != recorded.digest().ordered_checksum();
}

State get_retracted_state(const proto::Retraction& retraction) {
  if (retraction.kind() == proto::Retraction::WITHDRAWN) return State::kWithdrawn;
  return retraction.kind() == proto::Retraction::RESTORED ? State::kRestored : State::kReplaced;
}

class SourceLookup {
 public:
  SourceLookup(const PartitionView& view, std::span<const proto::SourceFile> files,
               const LookupOptions& options)
      : view_(view), options_(options) {
    result_.files.reserve(files.size());
    for (const proto::SourceFile& file : files) result_.files.push_back({.file = &file});
    for (const proto::Partition* const partition : list_ordered_partitions(view.snapshot)) {
      add_partition(*partition);
    }
    for (const proto::Partition* const partition : shared_partitions_) {
      expect_table_files(view.root_url, *partition, TableFile::kChecksumIndex, reader_);
    }
    for (const SourceKey& key : options.withdrawn_sources) states_[key] = State::kWithdrawn;
    for (const SourceKey& key : options.ignored_sources) states_[key] = State::kRestored;
  }

  LookupResult& get_result() { return result_; }

  State get_state(const SourceKey& key) const {
    if (const auto entry = states_.find(key); entry != states_.end()) return entry->second;
    return claimed_table_ids_.contains(key.first) ? State::kClaimed : State::kLive;
  }

  bool is_live(const SourceKey& key) const {
    return get_state(key) == State::kLive || get_state(key) == State::kClaimed;
  }

  // Announces the files of find_overlapping_sources and find_overlapping_ranges.
  void expect_overlap_files() {
    for (const proto::Partition* const partition : near_partitions_) {
      expect_table_files(view_.root_url, *partition, TableFile::kTable, reader_);
    }
    for (const proto::Partition* const partition : shared_partitions_) {
      if (std::ranges::count(near_partitions_, partition) > 0) continue;
      expect_table_files(view_.root_url, *partition, TableFile::kEndIndex, reader_);
    }
    if (options_.are_files_sorted) return;
    for (const proto::Partition* const partition : near_partitions_) {
      for (const proto::DatasetOutput& output : partition->outputs()) {
        expect_range_samples(view_.root_url, output, reader_);
      }
    }
  }

  // Requires: the previous and the equal sources are known.
  void find_recorded_entries() {
    absl::flat_hash_map<VerdictKey, const proto::PendingFile*> own_entries;
    absl::flat_hash_map<std::pair<uint64_t, uint64_t>, const proto::PendingFile*> overlaps;
    for (const proto::Partition* const partition : shared_partitions_) {
      for (const proto::PendingFile& entry : partition->pending_files()) {
        if (!is_verdict(entry)) continue;
        if (partition->name() == view_.partition.name()) {
          const proto::PendingFile*& own = own_entries[get_verdict_key(entry.file())];
          if (own == nullptr || entry.is_acknowledged()) own = &entry;
        }
        if (entry.reason() == proto::PendingFile::OVERLAPPING) {
          overlaps.emplace(provenance::get_content_identity(entry.file()), &entry);
        }
      }
    }
    if (own_entries.empty() && overlaps.empty()) return;
    for (FileFacts& facts : result_.files) {
      const auto identity = provenance::get_content_identity(*facts.file);
      if (const auto own = own_entries.find(get_verdict_key(*facts.file));
          own != own_entries.end()) {
        const proto::PendingFile& entry = *own->second;
        facts.is_acknowledged = entry.is_acknowledged();
        // The withdrawal of the absent file has said that this one is its correction.
        if (entry.reason() != proto::PendingFile::AMBIGUOUS || entry.is_acknowledged() ||
            is_live(get_source_key(entry.related_source()))) {
          facts.recorded_entry = &entry;
        }
      } else if (const auto overlap = overlaps.find(identity); overlap != overlaps.end() &&
                                                               !has_records_at_url(facts) &&
                                                               !restored_files_.contains(&facts)) {
        facts.recorded_entry = overlap->second;
      }
    }
  }

  Status find_previous_sources(bool counts_order) {
    std::set<SourceKey> keys;
    for (const UrlRecord& record : result_.records) {
      if (record.has_previous_row()) keys.emplace(*record.previous_table_id, record.previous_index);
    }
    RS_ASSIGN_OR_RETURN(const auto rows, read_rows(view_.root_url, keys));
    keys.clear();
    for (const auto& [key, row] : rows) {
      if (row.has_original()) keys.insert(get_source_key(row.original()));
    }
    RS_ASSIGN_OR_RETURN(const auto originals, read_rows(view_.root_url, keys));
    for (size_t index = 0; index < result_.files.size(); ++index) {
      const UrlRecord& record = result_.records[index];
      if (!record.has_previous_row()) continue;
      auto entry = rows.find({*record.previous_table_id, record.previous_index});
      const proto::SourceRow& own_row = entry->second;
      if (own_row.is_moved() && own_row.file().version().empty()) continue;
      if (own_row.has_original()) {
        entry = originals.find(get_source_key(entry->second.original()));
      }
      FileFacts& facts = result_.files[index];
      facts.previous = &add_source(entry->first, entry->second);
      facts.is_moved = own_row.is_moved();
      facts.is_reordered = counts_order && !facts.is_moved && has_previous_content(facts) &&
                           has_other_order(*facts.file, own_row.file());
      if (has_previous_content(facts)) continue;
      if (facts.is_moved) {
        facts.previous = nullptr;
      } else {
        changed_keys_.insert(entry->first);
      }
    }
    for (const SourceKey& key : changed_keys_) {
      result_.sources[key].is_retractable = is_retractable(result_.sources[key]);
    }
    return {};
  }

  Status find_equal_sources() {
    absl::flat_hash_map<uint64_t, absl::InlinedVector<FileFacts*, 1>> files_by_checksum;
    for (FileFacts& facts : result_.files) {
      if (facts.file->digest().checksum() == 0 || has_previous_content(facts)) continue;
      files_by_checksum[get_identity_checksum(facts.file->digest())].push_back(&facts);
    }
    if (files_by_checksum.empty()) return {};
    std::set<SourceKey> keys;
    for (const proto::Partition* const partition : shared_partitions_) {
      for (const std::string& table_id : view_.list_table_ids(*partition)) {
        RS_ASSIGN_OR_RETURN(const auto checksums,
                            read_checksum_index(view_.root_url, table_id, &reader_));
        for (uint32_t index = 0; index < checksums.size(); ++index) {
          if (files_by_checksum.contains(checksums[index])) keys.emplace(table_id, index);
        }
      }
    }
    RS_ASSIGN_OR_RETURN(const auto rows, read_rows(view_.root_url, keys));
    for (const auto& [key, row] : rows) {
      if (row.has_original()) continue;
      for (FileFacts* const facts : files_by_checksum[get_identity_checksum(row.file().digest())]) {
        if (provenance::compare_sources(*facts->file, row.file()) != Relation::kEqual) continue;
        if (get_state(key) == State::kRestored) {
          restored_files_.insert(facts);
        } else if (get_state(key) == State::kReplaced) {
          add_retracted_source(key, row, *facts);
        } else {
          facts->equal_sources.push_back(&add_source(key, row));
        }
      }
    }
    return {};
  }

  Status find_overlapping_sources() {
    std::vector<FileFacts*> files;
    for (FileFacts& facts : result_.files) {
      // A change to withdrawn content is no alias, so its step would add records.
      const bool has_equal_source =
          std::ranges::any_of(facts.equal_sources, [&](const KnownSource* source) {
            return source->state != State::kWithdrawn || !has_records_at_url(facts);
          });
      if (!provenance::has_no_records(*facts.file) && !has_equal_source &&
          !has_previous_content(facts)) {
        files.push_back(&facts);
      }
    }
    if (files.empty()) return {};
    // A file gets at most two matches from each comparison. The sources that may be retracted have
    // their own, so that they hide no other.
    Rows rows;
    for (const SourceKey& key : changed_keys_) rows.emplace_back(key, &result_.sources[key].row);
    provenance::CandidateFilter filter = make_candidate_filter(files);
    match_rows(rows, files);
    for (const proto::Partition* const partition : near_partitions_) {
      for (const std::string& table_id : view_.list_table_ids(*partition)) {
        RS_ASSIGN_OR_RETURN(const auto table,
                            read_source_table(view_.root_url, table_id, &reader_));
        rows.clear();
        for (int index = 0; index < table.rows_size(); ++index) {
          SourceKey key(table_id, index);
          if (table.rows(index).has_original() || changed_keys_.contains(key) ||
              !filter.may_match(table.rows(index).file()))
            continue;
          rows.emplace_back(std::move(key), &table.rows(index));
        }
        match_rows(rows, files);
        if (!options_.are_files_sorted)
          match_sizes(rows, files, partition->name() != view_.partition.name());
      }
    }
    RS_RETURN_IF_ERROR(match_distant_rows(files));
    for (FileFacts* const facts : restored_files_) facts->retracted_source = nullptr;
    return {};
  }

  Status find_overlapping_ranges() {
    std::vector<FileFacts*> files;
    for (FileFacts& facts : result_.files) {
      if (!provenance::has_no_records(*facts.file) && !has_records_at_url(facts) &&
          facts.equal_sources.empty() && facts.overlapping_sources.empty()) {
        files.push_back(&facts);
      }
    }
    if (files.empty() || options_.are_files_sorted) return {};
    provenance::CandidateFilter filter = make_candidate_filter(files);
    std::vector<proto::SourceFile> ranges;
    std::vector<const proto::DatasetOutput*> outputs;  // Of each of `ranges`.
    for (const proto::Partition* const partition : near_partitions_) {
      for (const proto::DatasetOutput& output : partition->outputs()) {
        RS_ASSIGN_OR_RETURN(auto samples, read_range_samples(view_.root_url, output, reader_));
        for (proto::SourceFile& sample : samples) {
          if (filter.may_match(sample)) ranges.push_back(std::move(sample));
        }
        outputs.resize(ranges.size(), &output);
      }
    }
    if (ranges.empty()) return {};
    std::vector<provenance::Source> sources;
    sources.reserve(ranges.size() + files.size());
    for (const proto::SourceFile& range : ranges) sources.push_back({.file = &range});
    for (const FileFacts* const facts : files)
      sources.push_back({.file = facts->file, .group_index = 1});
    const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
    for (size_t index = 0; index < files.size(); ++index) {
      const auto [relation, range_index, second_index] = matches[ranges.size() + index];
      if (relation == Relation::kDifferent) continue;
      RS_ASSIGN_OR_RETURN(
          const bool is_retracted,
          has_retracted_records(*files[index]->file, *outputs[range_index], relation));
      if (!is_retracted) files[index]->overlapping_range_path = ranges[range_index].url();
    }
    return {};
  }

  Status find_absent_sources(const proto::InputOptions& input_options) {
    RS_ASSIGN_OR_RETURN(const AbsentSources absent,
                        match_absent_sources(
                            view_, input_options, *options_.listed_url_hashes,
                            [&](const SourceKey& key) { return is_live(key); }, result_.files));
    result_.has_absent_sources = absent.has_any;
    std::set<SourceKey> keys;
    for (const auto& [index, key] : absent.keys_by_file_index) keys.insert(key);
    RS_ASSIGN_OR_RETURN(const auto rows, read_rows(view_.root_url, keys));
    for (const auto& [index, key] : absent.keys_by_file_index) {
      FileFacts& facts = result_.files[index];
      if (!restored_files_.contains(&facts)) facts.absent_source = &add_source(key, rows.at(key));
    }
    return {};
  }

  // Covers each source whose withdrawal may be the step for a pending file.
  Status find_holders() {
    std::set<SourceKey> keys = changed_keys_;
    for (const FileFacts& facts : result_.files) {
      for (const KnownSource* const source : facts.overlapping_sources) {
        keys.insert(get_source_key(source->id));
      }
      for (const KnownSource* const source : facts.equal_sources) {
        if (source->row.file().digest().checksum() == facts.file->digest().checksum()) continue;
        keys.insert(get_source_key(source->id));
      }
      if (facts.absent_source != nullptr) keys.insert(get_source_key(facts.absent_source->id));
    }
    RS_ASSIGN_OR_RETURN(auto holders_by_source, list_holding_files(view_, keys));
    for (auto& [key, holders] : holders_by_source) {
      KnownSource& source = result_.sources[key];
      source.is_unlisted = !source.is_foreign && options_.listed_url_hashes != nullptr &&
                           !options_.listed_url_hashes->contains(hash_url(holders[0].url));
      source.holders = std::move(holders);
    }
    for (FileFacts& facts : result_.files) {
      facts.is_original =
          facts.previous != nullptr && !facts.previous->holders.empty() &&
          facts.previous->holders[0] == HoldingFile{view_.partition.name(), facts.file->url()};
    }
    return {};
  }

 private:
  using Rows = std::vector<std::pair<SourceKey, const proto::SourceRow*>>;

  static bool has_records_at_url(const FileFacts& facts) {
    return facts.previous != nullptr && !provenance::has_no_records(facts.previous->row.file());
  }

  void add_retracted_source(const SourceKey& key, const proto::SourceRow& row, FileFacts& facts) {
    const KnownSource& source = add_source(key, row);
    const bool is_earlier_version = !source.is_foreign && row.file().url() == facts.file->url();
    if (!is_earlier_version) facts.retracted_source = &source;
  }

  // Whether a retracted source, whose records the ranges of `output` still have, explains the
  // file's relation to one of them.
  Result<bool> has_retracted_records(const proto::SourceFile& file,
                                     const proto::DatasetOutput& output, Relation range_relation) {
    if (output.retracted_sources().empty()) return false;
    if (!retracted_rows_.contains(&output)) {
      std::set<SourceKey> keys;
      for (const proto::RetractedSource& source : output.retracted_sources()) {
        keys.insert(get_source_key(get_source_id(output, source.index())));
      }
      RS_ASSIGN_OR_RETURN(retracted_rows_[&output], read_rows(view_.root_url, keys));
    }
    return std::ranges::any_of(retracted_rows_[&output], [&](const auto& entry) {
      const Relation relation = provenance::compare_sources(file, entry.second.file());
      return relation == Relation::kEqual ||
             (relation != Relation::kDifferent && range_relation != Relation::kEqual);
    });
  }

  void add_partition(const proto::Partition& partition) {
    if (view_.compares_sources(partition)) shared_partitions_.push_back(&partition);
    for (const std::string& table_id : view_.list_table_ids(partition)) {
      partitions_by_table_[table_id] = &partition;
    }
    for (const proto::Retraction& retraction : partition.retractions()) {
      states_[get_source_key(retraction.source())] = get_retracted_state(retraction);
    }
    const proto::Transaction* const open = find_open_transaction(view_.snapshot, partition.name());
    if (open == nullptr || partition.name() == view_.partition.name()) return;
    claimed_table_ids_.insert(open->claim().table().table_id());
    for (const proto::Retraction& retraction : open->claim().retractions()) {
      states_[get_source_key(retraction.source())] = State::kClaimed;
    }
  }

  KnownSource& add_source(const SourceKey& key, const proto::SourceRow& row) {
    const auto [entry, is_new] = result_.sources.try_emplace(key);
    if (!is_new) return entry->second;
    const State state = get_state(key);
    const proto::Partition& partition = *partitions_by_table_.at(key.first);
    entry->second = {.id = make_source_id(key.first, key.second),
                     .partition = partition.name(),
                     .row = row,
                     .state = state,
                     .is_foreign = partition.name() != view_.partition.name(),
                     .takes_aliases = view_.shares_sources(partition)};
    return entry->second;
  }

  bool is_retractable(const KnownSource& source) const {
    return source.state == State::kLive &&
           (options_.retractable_table_ids.contains(source.id.table_id()) ||
            (options_.retracts_by_index(get_source_key(source.id)) &&
             can_retract_by_index(view_.snapshot, view_.partition.name(), source.id)));
  }

  Status match_distant_rows(std::span<FileFacts* const> files) {
    if (near_partitions_.size() == shared_partitions_.size()) return {};
    DistantCandidates candidates;
    for (const FileFacts* const facts : files) candidates.add_file(facts->file->digest());
    for (const proto::Partition* const partition : shared_partitions_) {
      if (!candidates.has_samples() || std::ranges::count(near_partitions_, partition) > 0)
        continue;
      for (const std::string& table_id : view_.list_table_ids(*partition)) {
        RS_ASSIGN_OR_RETURN(const auto entries, read_end_index(view_.root_url, table_id, &reader_));
        candidates.add_table(table_id, entries);
      }
    }
    RS_ASSIGN_OR_RETURN(const auto rows_by_key, read_rows(view_.root_url, candidates.list_keys()));
    Rows rows;
    for (const auto& [key, row] : rows_by_key) {
      if (!changed_keys_.contains(key)) rows.emplace_back(key, &row);
    }
    match_rows(rows, files);
    return {};
  }

  // Leaves only the live ones in `rows`.
  void match_rows(Rows& rows, std::span<FileFacts* const> files) {
    const auto first_retracted = std::stable_partition(
        rows.begin(), rows.end(), [&](const auto& entry) { return is_live(entry.first); });
    Rows retracted_rows(first_retracted, rows.end());
    rows.erase(first_retracted, rows.end());
    std::erase_if(retracted_rows,
                  [&](const auto& entry) { return get_state(entry.first) == State::kRestored; });
    visit_matches(retracted_rows, files, [&](FileFacts& facts, const auto& entry, Relation) {
      add_retracted_source(entry.first, *entry.second, facts);
    });
    visit_matches(rows, files, [&](FileFacts& facts, const auto& entry, Relation relation) {
      // A source without a digest is in no checksum index.
      (relation == Relation::kEqual ? facts.equal_sources : facts.overlapping_sources)
          .push_back(&add_source(entry.first, *entry.second));
    });
  }

  static void visit_matches(const Rows& rows, std::span<FileFacts* const> files,
                            const auto& visit_match) {
    if (rows.empty()) return;
    std::vector<provenance::Source> sources;
    sources.reserve(rows.size() + files.size());
    for (const auto& [key, row] : rows) sources.push_back({.file = &row->file()});
    for (const FileFacts* const facts : files) {
      sources.push_back({.file = facts->file, .group_index = 1});
    }
    const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
    for (size_t index = 0; index < files.size(); ++index) {
      const provenance::SourceMatch& match = matches[rows.size() + index];
      if (match.relation == Relation::kDifferent) continue;
      visit_match(*files[index], rows[match.earlier_index], match.relation);
      if (match.second_index) visit_match(*files[index], rows[*match.second_index], match.relation);
    }
  }

  // A source of release 1.0 that was gone at the adoption may have been moved or compressed. Beyond
  // its own partition, a size alone would match too many files.
  void match_sizes(std::span<const std::pair<SourceKey, const proto::SourceRow*>> rows,
                   std::span<FileFacts* const> files, bool compares_times) {
    const auto get_key = [&](const proto::SourceFile& file) {
      return std::pair(file.size_bytes(),
                       compares_times ? get_version_time_or_etag(file.version()) : "");
    };
    std::map<std::pair<uint64_t, std::string_view>, size_t> indexes_by_size;
    for (size_t index = 0; index < rows.size(); ++index) {
      const proto::SourceFile& file = rows[index].second->file();
      if (!file.has_digest()) indexes_by_size.emplace(get_key(file), index);
    }
    for (FileFacts* const facts : files) {
      const auto entry = indexes_by_size.find(get_key(*facts->file));
      if (entry == indexes_by_size.end()) continue;
      facts->overlapping_sources.push_back(
          &add_source(rows[entry->second].first, *rows[entry->second].second));
    }
  }

  const PartitionView& view_;
  const LookupOptions& options_;
  LookupResult result_;
  std::vector<const proto::Partition*> shared_partitions_;
  const std::vector<const proto::Partition*> near_partitions_ = list_near_partitions(view_);
  MetadataReader reader_;
  absl::flat_hash_map<std::string, const proto::Partition*> partitions_by_table_;
  absl::flat_hash_map<SourceKey, State> states_;  // Of the sources that are or will be retracted.
  absl::flat_hash_set<std::string> claimed_table_ids_;
  std::set<SourceKey> changed_keys_;  // Of the previous sources whose URLs have other content.
  absl::flat_hash_set<FileFacts*> restored_files_;  // They have the content of a restored source.
  std::map<const proto::DatasetOutput*, std::map<SourceKey, proto::SourceRow>> retracted_rows_;
};

// An orphaned file is known by its content in every partition. Its URL stands for it in its own
// partition, and in the others too as long as its content is unknown.
void mark_orphaned_files(const PartitionView& view, std::span<FileFacts> files) {
  absl::flat_hash_set<std::string_view> urls;
  absl::flat_hash_set<uint64_t> checksums;
  for (const proto::Partition& partition : view.snapshot.partitions()) {
    const bool is_own = partition.name() == view.partition.name();
    if (!is_own && !view.shares_sources(partition)) continue;
    for (const proto::PendingFile& pending : partition.pending_files()) {
      if (pending.reason() != proto::PendingFile::ORPHANED) continue;
      const proto::SourceFile& file = pending.file();
      if (file.has_digest()) checksums.insert(file.digest().checksum());
      if (is_own || !file.has_digest()) urls.insert(file.url());
    }
  }
  for (FileFacts& facts : files) {
    facts.is_orphaned |=
        urls.contains(facts.file->url()) || checksums.contains(facts.file->digest().checksum());
  }
}

}  // namespace

std::vector<const proto::Partition*> list_near_partitions(const PartitionView& view) {
  std::vector<const proto::Partition*> partitions = list_ordered_partitions(view.snapshot);
  std::erase_if(partitions, [&](const auto* other) { return !view.compares_sources(*other); });
  const size_t count = std::min(partitions.size(), kOverlapPartitionCount + 1);
  const size_t own_index = std::ranges::count_if(partitions, [&](const proto::Partition* other) {
    return std::is_lt(compare_partitions(*other, view.partition));
  });
  const size_t first_index = own_index - std::min(own_index, count / 2);
  const auto near =
      std::span(partitions).subspan(std::min(first_index, partitions.size() - count), count);
  return {near.begin(), near.end()};
}

Result<LookupResult> look_up_sources(const PartitionView& view, const proto::JobRequest& request,
                                     std::span<const proto::SourceFile> files,
                                     const LookupOptions& options) {
  if (files.empty()) return LookupResult();
  SourceLookup lookup(view, files, options);
  LookupResult& result = lookup.get_result();
  RS_ASSIGN_OR_RETURN(result.records, find_url_records(view, request, files));
  for (size_t index = 0; index < files.size(); ++index) {
    FileFacts& facts = result.files[index];
    facts.allows_overlap = input::allows_overlap(request.input_options(), facts.file->url());
    facts.is_admitted = facts.allows_overlap && options.is_admitted(facts.file->url());
    if (facts.is_admitted && !options.allows_duplicate_records) {
      proto::InputOptions standing_options;
      *standing_options.mutable_overlap_patterns() = request.input_options().overlap_patterns();
      remove_exact_overlap_pattern(facts.file->url(), standing_options);
      facts.allows_overlap = input::allows_overlap(standing_options, facts.file->url());
    }
    facts.is_orphaned = result.records[index].is_orphaned;
  }
  mark_orphaned_files(view, result.files);
  RS_RETURN_IF_ERROR(lookup.find_previous_sources(request.stable() && !options.are_files_sorted));
  lookup.expect_overlap_files();
  RS_RETURN_IF_ERROR(lookup.find_equal_sources());
  RS_RETURN_IF_ERROR(lookup.find_overlapping_sources());
  RS_RETURN_IF_ERROR(lookup.find_overlapping_ranges());
  if (!options.are_files_sorted) {
    const auto is_live = [&](const SourceKey& key) { return lookup.is_live(key); };
    RS_RETURN_IF_ERROR(find_name_conflicts(view, request, options, is_live, result));
    if (options.listed_url_hashes != nullptr)
      RS_RETURN_IF_ERROR(lookup.find_absent_sources(request.input_options()));
    RS_RETURN_IF_ERROR(lookup.find_holders());
    lookup.find_recorded_entries();
  }
  // A rebuild may read a source from a file that another partition has recorded as its alias.
  for (size_t index = 0; index < files.size(); ++index) {
    FileFacts& facts = result.files[index];
    for (const KnownSource* const source : facts.equal_sources) {
      if (result.records[index].source_hash == hash_source_id(source->id)) facts.previous = source;
    }
  }
  return std::move(result);
}

bool has_exact_overlap_pattern(const proto::InputOptions& options, const std::string& url) {
  return has_exact_url(options.overlap_patterns(), url);
}

void remove_exact_overlap_pattern(const std::string& url, proto::InputOptions& options) {
  auto& patterns = *options.mutable_overlap_patterns();
  const auto is_exact = [&](const std::string& pattern) {
    return has_exact_url(std::span(&pattern, 1), url);
  };
  patterns.erase(std::remove_if(patterns.begin(), patterns.end(), is_exact), patterns.end());
}

Result<std::vector<bool>> find_committed_content(const PartitionView& view,
                                                 std::span<const proto::SourceFile> files) {
  std::vector<bool> is_committed;
  if (files.empty()) return is_committed;
  const LookupOptions options;
  SourceLookup lookup(view, files, options);
  RS_RETURN_IF_ERROR(lookup.find_equal_sources());
  for (const FileFacts& facts : lookup.get_result().files) {
    is_committed.push_back(std::ranges::any_of(facts.equal_sources, [](const KnownSource* source) {
      return source->state != State::kClaimed;
    }));
  }
  return is_committed;
}

Result<std::map<SourceKey, proto::SourceRow>> read_rows(const std::string& root_url,
                                                        const std::set<SourceKey>& keys) {
  std::map<SourceKey, proto::SourceRow> rows;
  for (auto key = keys.begin(); key != keys.end();) {
    const std::string& table_id = key->first;
    RS_ASSIGN_OR_RETURN(proto::SourceTable table, read_source_table(root_url, table_id));
    for (; key != keys.end() && key->first == table_id; ++key) {
      if (std::cmp_greater_equal(key->second, table.rows_size())) {
        return make_error(StatusCode::kDataLoss, "table_id={} of root={} has no row with index={}",
                          table_id, root_url, key->second);
      }
      proto::SourceRow& row = rows[*key];
      row = std::move(*table.mutable_rows(static_cast<int>(key->second)));
      if (row.has_original() && row.original().table_id().empty()) {
        row.mutable_original()->set_table_id(table_id);
      }
    }
  }
  return rows;
}

Status visit_rows(const std::string& root_url, const proto::Partition& partition,
                  const std::function<void(proto::SourceRow)>& visit_row) {
  for (const proto::SourceTableInfo& info : partition.tables()) {
    RS_ASSIGN_OR_RETURN(proto::SourceTable table, read_source_table(root_url, info.table_id()));
    for (int index = 0; index < table.rows_size(); ++index) {
      proto::SourceRow& row = *table.mutable_rows(index);
      row.clear_is_kept_duplicate();
      if (!row.has_original()) *row.mutable_original() = make_source_id(info.table_id(), index);
      visit_row(std::move(row));
    }
  }
  return {};
}

Status visit_output_sources(const std::string& root_url, const proto::Partition& partition,
                            const proto::DatasetOutput& output, const SourceVisitor& visit_source) {
  std::set<SourceKey> retracted_keys;
  for (const proto::Retraction& retraction : partition.retractions()) {
    retracted_keys.insert(get_source_key(retraction.source()));
  }
  for (const std::string& table_id : output.table_ids()) {
    RS_ASSIGN_OR_RETURN(const auto table, read_source_table(root_url, table_id));
    for (int index = 0; index < table.rows_size(); ++index) {
      const proto::SourceRow& row = table.rows(index);
      if (row.has_original() || row.record_count() == 0) continue;
      if (retracted_keys.contains({table_id, index})) continue;
      visit_source(make_source_id(table_id, index), row.file());
    }
  }
  return {};
}

Result<std::vector<OutputSource>> list_output_sources(
    const PartitionView& view, const google::protobuf::RepeatedPtrField<std::string>& paths) {
  std::vector<OutputSource> sources;
  const auto add_source = [&](const proto::SourceId& id, const proto::SourceFile& file) {
    sources.push_back({id, file.url()});
  };
  for (const std::string& path : paths) {
    RS_RETURN_IF_ERROR(visit_output_sources(view.root_url, view.partition,
                                            *find_live_output(view.partition, path), add_source));
  }
  return sources;
}

}  // namespace rangesort::dataset
