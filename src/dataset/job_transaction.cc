#include "dataset/job_transaction.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/runtime.h"
#include "dataset/claim_builder.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "dataset/transaction_recovery.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;

Status make_ended_error(const proto::DatasetBinding& binding) {
  return make_error(StatusCode::kAborted,
                    "transaction_id={} of partition={} in dataset={} has ended; repeat the command",
                    binding.transaction_id(), binding.partition(), binding.root_url());
}

Result<const proto::Transaction*> get_transaction(const proto::DatasetSnapshot& snapshot,
                                                  const proto::DatasetBinding& binding) {
  const proto::Transaction* const transaction =
      find_transaction(snapshot, binding.transaction_id());
  if (transaction == nullptr) return make_ended_error(binding);
  return transaction;
}

bool has_committed_output(const proto::DatasetSnapshot& snapshot, const std::string& partition_name,
                          const std::string& job_id) {
  const proto::Partition* const partition = find_partition(snapshot, partition_name);
  const auto is_own = [&](const proto::DatasetOutput& output) { return output.job_id() == job_id; };
  return partition != nullptr &&
         (std::ranges::any_of(partition->outputs(), is_own) ||
          std::ranges::any_of(partition->retired_outputs(), is_own, &proto::RetiredOutput::output));
}

// Returns by hash_source_id the position of each source that a rebuild passes on.
Result<absl::flat_hash_map<uint64_t, size_t>> rank_kept_sources(
    const PartitionView& view, const proto::Transaction& transaction) {
  RS_ASSIGN_OR_RETURN(const auto sources,
                      list_output_sources(view, transaction.superseded_paths()));
  absl::flat_hash_map<uint64_t, size_t> ranks;
  for (const OutputSource& source : sources) ranks.emplace(hash_source_id(source.id), ranks.size());
  for (const proto::Retraction& retraction : transaction.planned_retractions()) {
    ranks.erase(hash_source_id(retraction.source()));
  }
  return ranks;
}

// Returns what the job has found after its seal.
proto::PendingChange describe_commit_listing(const proto::JobRecord& job,
                                             const proto::Claim& claim) {
  proto::PendingChange change;
  change.set_partition(job.request().dataset().partition());
  absl::flat_hash_set<std::string_view> pending_urls;
  for (const PendingFile& pending : claim.pending().added()) {
    pending_urls.insert(pending.file().url());
  }
  for (const auto* urls : {&job.late_files(), &job.changed_files()}) {
    for (const std::string& url : *urls) {
      if (!pending_urls.contains(url))
        *change.add_added() = make_pending_url(url, PendingFile::LATE);
    }
  }
  return change;
}

}  // namespace

Status JobTransaction::select_files(std::vector<proto::InputFile>& files) {
  const proto::DatasetBinding& binding = request_.dataset();
  const proto::Transaction* transaction = &proto::Transaction::default_instance();
  if (!binding.transaction_id().empty()) {
    RS_ASSIGN_OR_RETURN(transaction, get_transaction(log_.get_snapshot(), binding));
  }
  if (transaction->is_compaction()) return {};
  const PartitionView view(binding.root_url(), log_.get_snapshot(), binding.partition());
  if (request_.input_urls_size() > 1) remove_repeated_urls(files);
  RS_ASSIGN_OR_RETURN(const std::vector<UrlRecord> records,
                      find_url_records<proto::InputFile>(view, request_, files));
  absl::flat_hash_set<uint64_t> pending_hashes;
  for (const PendingFile& pending : view.partition.pending_files()) {
    pending_hashes.insert(pending.conditions_hash());
  }
  RS_ASSIGN_OR_RETURN(auto source_ranks, rank_kept_sources(view, *transaction));
  absl::flat_hash_map<std::string_view, uint64_t> moved_hashes;  // By URL.
  for (const proto::MovedSource& moved : transaction->moved_sources()) {
    moved_hashes[moved.url()] = hash_source_id(moved.source());
  }
  std::vector<std::pair<size_t, size_t>> selection;  // The rank and the index of each file.
  const auto try_select_source = [&](size_t index, uint64_t source_hash) {
    const auto entry = source_ranks.extract(source_hash);
    if (!entry.empty()) selection.emplace_back(entry.mapped(), index);
    return !entry.empty();
  };
  for (size_t index = 0; index < files.size(); ++index) {
    const auto& hash = records[index].source_hash;
    files[index].set_is_accepted(hash && try_select_source(index, *hash));
  }
  std::vector<bool> is_selected(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    const auto moved = moved_hashes.find(files[index].url());
    is_selected[index] = moved != moved_hashes.end() && !records[index].source_hash &&
                         try_select_source(index, moved->second);
  }
  const bool takes_new_content = accepts_new_content(view.partition, *transaction);
  for (size_t index = 0; index < files.size(); ++index) {
    const UrlRecord& record = records[index];
    if (is_selected[index]) continue;
    if (record.source_hash || (files[index].is_absent() && record.has_previous_row())) continue;
    if (!pending_hashes.empty() &&
        pending_hashes.contains(hash_read_conditions(files[index], request_))) {
      continue;
    }
    // A source whose file has another version may still have its content.
    if (record.has_previous_row() && try_select_source(index, record.previous_source_hash))
      continue;
    // It has arrived since the plan, which refuses it.
    if (!record.has_previous_row() && is_refused_range(transaction->request(), files[index]) &&
        !view.partition.outputs().empty()) {
      continue;
    }
    if (takes_new_content) selection.emplace_back(SIZE_MAX, index);
  }
  std::ranges::sort(selection);
  // A first output usually takes all files as they are, and has the most.
  if (selection.size() == files.size() &&
      std::ranges::is_sorted(selection, {}, &std::pair<size_t, size_t>::second))
    return {};
  std::vector<proto::InputFile> selected_files;
  selected_files.reserve(selection.size());
  for (const auto& [rank, index] : selection) selected_files.push_back(std::move(files[index]));
  files = std::move(selected_files);
  return {};
}

Result<ClaimResult> JobTransaction::claim_sources(const proto::JobRecord& job) {
  const proto::DatasetBinding& binding = request_.dataset();
  ClaimResult result;
  bool was_published = false;
  RS_RETURN_IF_ERROR(log_.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    RS_ASSIGN_OR_RETURN(const proto::Transaction* transaction, get_transaction(head, binding));
    const PartitionView view(binding.root_url(), head, binding.partition());
    release_free_memory();
    RS_ASSIGN_OR_RETURN(ClaimDraft draft, build_claim(view, *transaction, job));
    if (!draft.table.rows().empty()) {
      release_free_memory();
      RS_ASSIGN_OR_RETURN(*draft.claim.mutable_table(),
                          write_source_table(binding.root_url(), std::move(draft.table)));
      if (draft.claim.has_source_column()) {
        for (proto::SourceSpan& span : *draft.claim.mutable_source_column()->mutable_spans()) {
          if (span.table_id() == binding.transaction_id())
            span.set_table_id(draft.claim.table().table_id());
        }
      }
    }
    // The engine refuses an empty first output unless it is requested.
    const bool needs_output =
        draft.has_new_records || !transaction->superseded_paths().empty() ||
        !draft.claim.retractions().empty() ||
        (view.partition.outputs().empty() && job.provenance().removed_sources().empty() &&
         (request_.allow_empty() || draft.dropped_urls.empty()));
    result = {.is_committed = !needs_output};
    if (needs_output) result.dropped_urls = std::move(draft.dropped_urls);
    was_published = false;
    Changes changes;
    if (transaction->claim().SerializeAsString() != draft.claim.SerializeAsString()) {
      RS_ASSIGN_OR_RETURN(auto commit, stop_publication(log_, *transaction));
      was_published = commit.has_value();
      if (commit) return Changes{*std::move(commit)};
      *changes.emplace_back().mutable_claim() = std::move(draft.claim);
    }
    if (!needs_output) {
      changes.emplace_back().mutable_commit()->set_transaction_id(binding.transaction_id());
    }
    return changes;
  }));
  if (was_published) return make_ended_error(binding);
  return result;
}

Status JobTransaction::renew_claim(const proto::JobRecord& job) {
  proto::DatasetChange change;
  proto::ClaimRenewal& renewal = *change.mutable_renew();
  renewal.set_transaction_id(request_.dataset().transaction_id());
  renewal.set_job_id(job.job_id());
  proto::RecordTotals& totals = *renewal.mutable_totals();
  for (const auto& [index, file] : job.accepted_files()) {
    totals.set_record_count(totals.record_count() + file.record_count());
    totals.set_checksum(totals.checksum() + file.checksum());
    renewal.set_source_checksum(renewal.source_checksum() + file.sources().checksum());
  }
  const Status status = log_.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    RS_RETURN_IF_ERROR(get_transaction(head, request_.dataset()).status());
    return Changes{change};
  });
  // The claim is another job's, or is for other records.
  return absl::IsFailedPrecondition(status) ? change_error_code(status, StatusCode::kAborted)
                                            : status;
}

Status JobTransaction::record_commit(const proto::JobRecord& job) {
  const proto::DatasetBinding& binding = request_.dataset();
  return log_.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    if (has_committed_output(head, binding.partition(), job.job_id())) return Changes();
    // A restored state has an earlier transaction of the job.
    const proto::Transaction* const transaction = find_job_transaction(head, job.job_id());
    if (transaction == nullptr) return make_ended_error(binding);
    RS_ASSIGN_OR_RETURN(auto commit, find_publication(log_, *transaction));
    if (!commit) {
      return make_error(StatusCode::kUnavailable, "output={} of job_id={} has no manifest",
                        transaction->output_path(), job.job_id());
    }
    Changes changes = {*std::move(commit)};
    if (transaction->is_compaction()) return changes;
    proto::PendingChange pending = describe_commit_listing(job, transaction->claim());
    if (!is_empty_change(pending)) *changes.emplace_back().mutable_pending() = std::move(pending);
    return changes;
  });
}

Status JobTransaction::abort(const proto::JobRecord& job) {
  const proto::Transaction* const transaction =
      find_transaction(log_.get_snapshot(), request_.dataset().transaction_id());
  if (transaction == nullptr) return {};
  // A job that has replaced this one continues the transaction.
  if (transaction->has_claim() && transaction->claim().job_id() != job.job_id()) return {};
  return abort_transaction(log_, request_.dataset().transaction_id());
}

}  // namespace rangesort::dataset
