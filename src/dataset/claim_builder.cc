#include "dataset/claim_builder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "dataset/file_repair.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;
using Kind = Verdict::Kind;

// Returns the pinned files, and then those that the job has read and left out.
std::vector<proto::SourceFile> list_read_files(const proto::JobRecord& job) {
  std::vector<proto::SourceFile> files;
  const proto::PinnedInputs inputs(job);
  files.reserve(inputs.get_count() + job.provenance().dropped_sources_size());
  for (const proto::InputFile& file : inputs.get_files()) {
    files.push_back(proto::make_source_file(file));
  }
  absl::flat_hash_map<std::string_view, std::string_view> skipped_versions;
  for (const proto::SkippedFile& file : job.provenance().skipped_files()) {
    if (!file.version().empty()) skipped_versions[file.url()] = file.version();
  }
  for (const proto::SourceFile& file : job.provenance().dropped_sources()) {
    const auto entry = skipped_versions.find(file.url());
    if (entry != skipped_versions.end() && entry->second == file.version()) files.push_back(file);
  }
  std::ranges::sort(std::span(files).subspan(inputs.get_count()), {}, &proto::SourceFile::url);
  return files;
}

class ClaimBuilder {
 public:
  ClaimBuilder(const PartitionView& view, const proto::Transaction& transaction,
               const proto::JobRecord& job)
      : view_(view),
        transaction_(transaction),
        job_(job),
        files_(list_read_files(job)),
        pinned_count_(job.packed_inputs().file_count()) {
    draft_.claim.set_transaction_id(transaction.transaction_id());
    draft_.claim.set_job_id(job.job_id());
    draft_.table.set_transaction_id(transaction.transaction_id());
  }

  Result<ClaimDraft> build_claim() && {
    RS_RETURN_IF_ERROR(classify_read_files());
    RS_ASSIGN_OR_RETURN(const std::vector<bool> is_kept, find_kept_sources());
    complete_retraction_totals(is_kept);
    RS_RETURN_IF_ERROR(add_pending_files());
    add_rows(is_kept);
    return std::move(draft_);
  }

 private:
  bool has_approved_content(const proto::SourceFile& file) const {
    return std::ranges::binary_search(transaction_.approved_checksums(), file.digest().checksum());
  }

  // Only a plan knows which recorded files have left the input, and whose input it is. So a later
  // output adds only the versions that its plan has made `late`, and any other waits for the next.
  absl::flat_hash_set<std::string_view> list_unplanned_urls() const {
    absl::flat_hash_set<std::string_view> urls;
    if (view_.partition.outputs().empty()) return urls;
    absl::flat_hash_map<std::string_view, uint64_t> late_hashes;  // Release 2.0 recorded 0.
    for (const PendingFile& pending : view_.partition.pending_files()) {
      if (pending.reason() == PendingFile::LATE)
        late_hashes[pending.file().url()] = pending.listing_hash();
    }
    for (const proto::SourceFile& file : files_) {
      const auto late = late_hashes.find(file.url());
      if (late == late_hashes.end() ||
          (late->second != 0 && late->second != hash_file_version(file) &&
           !has_approved_content(file))) {
        urls.insert(file.url());
      }
    }
    return urls;
  }

  Status classify_read_files() {
    LookupOptions options;
    for (const std::string& path : transaction_.superseded_paths()) {
      const auto& table_ids = find_live_output(view_.partition, path)->table_ids();
      if (transaction_.replaces_changed_files()) {
        options.retractable_table_ids.insert(table_ids.begin(), table_ids.end());
      }
    }
    // A continued job may have the patterns of an earlier command, so only the plan admits a file.
    const absl::flat_hash_set<std::string_view> unplanned_urls = list_unplanned_urls();
    options.is_admitted = [&](const std::string& url) {
      return !unplanned_urls.contains(url) &&
             has_exact_overlap_pattern(job_.request().input_options(), url);
    };
    absl::flat_hash_set<uint64_t> planned_hashes;
    // Only with a planned retraction is the output one that earlier releases refuse.
    options.retracts_by_index = [&](const SourceKey& key) {
      return planned_hashes.contains(hash_source_id(make_source_id(key.first, key.second)));
    };
    for (const proto::Retraction& retraction : transaction_.planned_retractions()) {
      planned_hashes.insert(hash_source_id(retraction.source()));
      if (is_correction(retraction)) continue;
      options.withdrawn_sources.insert(get_source_key(retraction.source()));
      *draft_.claim.add_retractions() = retraction;
    }
    RS_ASSIGN_OR_RETURN(lookup_, look_up_sources(view_, job_.request(), files_, options));
    const bool takes_new_content = accepts_new_content(view_.partition, transaction_);
    for (size_t index = 0; index < files_.size(); ++index) {
      lookup_.files[index].is_sortable = takes_new_content && index < pinned_count_ &&
                                         !unplanned_urls.contains(files_[index].url());
      lookup_.files[index].is_approved =
          transaction_.approved_checksums().empty() || has_approved_content(files_[index]);
    }
    verdicts_ = classify_files(
        lookup_.files,
        {.replaces_changed_files = transaction_.replaces_changed_files(),
         .keeps_duplicates =
             transaction_.request().input_options().duplicate_files() == proto::DUPLICATES_KEEP,
         .are_files_distinct =
             takes_new_content && files_.size() == pinned_count_ &&
             job_.request().input_options().duplicate_files() != proto::DUPLICATES_KEEP});
    for (proto::Retraction& retraction : list_replacements(lookup_.files, verdicts_)) {
      *draft_.claim.add_retractions() = std::move(retraction);
    }
    return {};
  }

  // Returns for each file whether it stands for a source that the superseded outputs pass on.
  Result<std::vector<bool>> find_kept_sources() const {
    RS_ASSIGN_OR_RETURN(auto sources, list_output_sources(view_, transaction_.superseded_paths()));
    std::set<SourceKey> retracted_keys;
    for (const proto::Retraction& retraction : draft_.claim.retractions()) {
      retracted_keys.insert(get_source_key(retraction.source()));
    }
    std::erase_if(sources, [&](const OutputSource& source) {
      return retracted_keys.contains(get_source_key(source.id));
    });
    std::vector<bool> is_kept(files_.size());
    auto next = sources.begin();
    for (size_t index = 0; index < pinned_count_ && next != sources.end(); ++index) {
      const Verdict& verdict = verdicts_[index];
      if (verdict.is_sorted() && !provenance::has_no_records(files_[index])) break;
      if (verdict.kind != Kind::kAlias || verdict.source == nullptr ||
          !is_same_source(verdict.source->id, next->id)) {
        continue;
      }
      is_kept[index] = true;
      ++next;
    }
    if (next == sources.end()) return is_kept;
    return make_path_error(StatusCode::kFailedPrecondition, next->url,
                           "path={} is a source of the outputs that output={} replaces, but has "
                           "changed, vanished or become a bad file; repeat the command",
                           next->url, transaction_.output_path());
  }

  void add_to_column(const proto::SourceId& source, const proto::SourceFile& file) {
    if (job_.request().stores_sources() && proto::count_file_records(file, job_.request()) > 0) {
      append_source(source, file.digest().checksum(), *draft_.claim.mutable_source_column());
    }
  }

  // Moves the files into the rows.
  void add_rows(const std::vector<bool>& is_kept) {
    lookup_.files = std::vector<FileFacts>();
    std::vector<uint32_t> row_indexes(files_.size());
    const auto add_sorted_row = [&](size_t index) {
      row_indexes[index] = draft_.table.rows_size();
      *draft_.table.add_rows() =
          make_source_row(std::move(files_[index]), verdicts_[index], job_.request());
    };
    std::vector<size_t> empty_indexes;
    for (size_t index = 0; index < files_.size(); ++index) {
      const Verdict& verdict = verdicts_[index];
      const bool has_records = !provenance::has_no_records(files_[index]);
      if (index < pinned_count_ && has_records && !is_kept[index] && !verdict.is_sorted()) {
        draft_.dropped_urls.push_back(files_[index].url());
      }
      if (is_kept[index]) {
        // A retraction takes the source's checksum from its row.
        add_to_column(
            verdict.source->row.file().has_digest() ? verdict.source->id : proto::SourceId(),
            files_[index]);
      }
      if (!verdict.is_sorted()) continue;
      if (!has_records) {
        empty_indexes.push_back(index);
        continue;
      }
      add_to_column(make_source_id(transaction_.transaction_id(), draft_.table.rows_size()),
                    files_[index]);
      add_sorted_row(index);
      draft_.has_new_records = true;
    }
    // They would divide the column's spans.
    std::ranges::for_each(empty_indexes, add_sorted_row);
    // The order of the aliases is the same before and after the job has dropped them.
    std::vector<proto::SourceRow> aliases;
    for (size_t index = 0; index < files_.size(); ++index) {
      const Verdict& verdict = verdicts_[index];
      if (verdict.kind != Kind::kAlias) continue;
      if (verdict.source != nullptr &&
          lookup_.records[index].source_hash == hash_source_id(verdict.source->id)) {
        continue;
      }
      proto::SourceRow& row =
          aliases.emplace_back(make_source_row(std::move(files_[index]), verdict, job_.request()));
      if (verdict.earlier_index) {
        row.mutable_original()->set_index(row_indexes[*verdict.earlier_index]);
      }
    }
    std::ranges::sort(
        aliases, {}, [](const auto& row) -> const auto& { return row.file().url(); });
    for (proto::SourceRow& row : aliases) *draft_.table.add_rows() = std::move(row);
  }

  // The checksum of a source that was adopted without a digest is what the others leave over.
  void complete_retraction_totals(const std::vector<bool>& is_kept) {
    auto& retractions = *draft_.claim.mutable_retractions();
    const auto unknown =
        std::find_if(retractions.begin(), retractions.end(),
                     [](const auto& entry) { return entry.totals().checksum() == 0; });
    if (unknown == retractions.end()) return;
    uint64_t checksum =
        compute_output_totals(view_.snapshot, transaction_, draft_.claim).checksum();
    for (size_t index = 0; index < files_.size(); ++index) {
      if (is_kept[index]) checksum -= files_[index].digest().checksum();
    }
    unknown->mutable_totals()->set_checksum(checksum);
  }

  Status add_pending_files() {
    std::vector<PendingFile> pending_files;
    absl::flat_hash_set<std::string_view> read_urls;
    absl::flat_hash_set<std::pair<uint64_t, uint64_t>> accepted_contents;
    const auto get_content = [](const proto::SourceFile& file) {
      return provenance::get_content_identity(file);
    };
    absl::flat_hash_map<std::string_view, const PendingFile*> omitted_files;
    for (const PendingFile& pending : view_.partition.pending_files()) {
      if (pending.reason() == PendingFile::OMITTED && !pending.is_acknowledged()) {
        omitted_files[pending.file().url()] = &pending;
      }
    }
    // The next plan gives the entry of such a file its reason.
    const auto is_other_file = [&](size_t index) {
      const auto omitted = omitted_files.find(files_[index].url());
      return omitted != omitted_files.end() &&
             !is_repair(*omitted->second, files_[index], verdicts_[index].kind == Kind::kAlias);
    };
    absl::flat_hash_set<std::string_view> other_urls;
    const bool has_entries =
        !view_.partition.pending_files().empty() || !job_.provenance().removed_sources().empty();
    for (size_t index = 0; index < files_.size(); ++index) {
      if (has_entries) read_urls.insert(files_[index].url());
      if (is_other_file(index)) other_urls.insert(files_[index].url());
      if (verdicts_[index].kind != Kind::kPending) {
        if (has_entries) accepted_contents.insert(get_content(files_[index]));
        continue;
      }
      pending_files.push_back(make_pending_file(lookup_.files, verdicts_, index, job_.request()));
    }
    for (const proto::BadFile& file : job_.provenance().bad_files()) {
      read_urls.insert(file.url());
      pending_files.push_back(make_omitted_file(file));
    }
    const std::vector<proto::SourceFile> removed_files(job_.provenance().removed_sources().begin(),
                                                       job_.provenance().removed_sources().end());
    RS_ASSIGN_OR_RETURN(const auto is_committed, find_committed_content(view_, removed_files));
    for (size_t index = 0; index < removed_files.size(); ++index) {
      if (is_committed[index]) continue;
      PendingFile& pending = pending_files.emplace_back();
      *pending.mutable_file() = removed_files[index];
      pending.set_reason(PendingFile::VANISHED);
    }
    absl::flat_hash_set<std::string_view> removed_urls;
    for (const proto::SourceFile& file : removed_files) removed_urls.insert(file.url());
    for (const PendingFile& pending : view_.partition.pending_files()) {
      if (pending.reason() == PendingFile::LATE && removed_urls.contains(pending.file().url())) {
        continue;
      }
      const bool has_ended = is_ended_by_url(pending) ? read_urls.contains(pending.file().url())
                                                      : pending.reason() == PendingFile::MISSED;
      if (!has_ended ||
          (pending.reason() == PendingFile::OMITTED && other_urls.contains(pending.file().url()))) {
        pending_files.push_back(pending);
      }
    }
    std::erase_if(pending_files, [&](const PendingFile& pending) {
      return pending.reason() == PendingFile::VANISHED &&
             accepted_contents.contains(get_content(pending.file()));
    });
    *draft_.claim.mutable_pending() = make_pending_change(view_.partition, pending_files);
    return {};
  }

  const PartitionView& view_;
  const proto::Transaction& transaction_;
  const proto::JobRecord& job_;
  std::vector<proto::SourceFile> files_;
  const size_t pinned_count_;  // The first of files_.
  LookupResult lookup_;
  std::vector<Verdict> verdicts_;
  ClaimDraft draft_;
};

}  // namespace

bool accepts_new_content(const proto::Partition& partition, const proto::Transaction& transaction) {
  const auto& paths = transaction.superseded_paths();
  return !transaction.is_withdrawal() &&
         (paths.empty() || *paths.rbegin() == partition.outputs().rbegin()->path());
}

Result<ClaimDraft> build_claim(const PartitionView& view, const proto::Transaction& transaction,
                               const proto::JobRecord& job) {
  if (transaction.is_compaction())
    return ClaimDraft{make_compaction_claim(transaction, job.job_id())};
  return ClaimBuilder(view, transaction, job).build_claim();
}

}  // namespace rangesort::dataset
