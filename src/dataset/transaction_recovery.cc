#include "dataset/transaction_recovery.h"

#include "base/fault_injection.h"
#include "dataset/output_access.h"
#include "dataset/snapshot.h"
#include "dataset/stale_outputs.h"
#include "output/manifest.h"
#include "storage/gateway_reply.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

Status mark_outputs_before_commit(const Log& log, const proto::Transaction& transaction,
                                  const proto::DatasetChange& commit) {
  if (transaction.superseded_paths().empty() && transaction.claim().retractions().empty())
    return {};
  proto::DatasetSnapshot next = log.get_snapshot();
  proto::DatasetEntry entry;
  entry.set_version(next.version() + 1);
  *entry.add_changes() = commit;
  RS_RETURN_IF_ERROR(apply_entry(entry, next));
  return mark_stale_outputs(log, next, log.get_snapshot());
}

}  // namespace

Result<std::optional<proto::DatasetChange>> find_publication(
    const Log& log, const proto::Transaction& transaction) {
  if (!transaction.has_claim()) return std::nullopt;
  const std::string output_url = storage::join_url(log.get_root_url(), transaction.output_path());
  const Result<output::Manifest> manifest = output::read_manifest(log.get_storage(), output_url);
  if (storage::is_gateway_reply_error(manifest.status())) {
    return change_error_code(manifest.status(), StatusCode::kUnavailable);
  }
  if (absl::IsNotFound(manifest.status())) return std::nullopt;
  RS_RETURN_IF_ERROR(manifest.status());
  if (manifest->job_id != transaction.claim().job_id()) return std::nullopt;
  RS_RETURN_IF_ERROR(log.get_storage().sync_output(output_url));
  proto::DatasetChange change;
  change.mutable_commit()->set_transaction_id(transaction.transaction_id());
  proto::DatasetOutput& output = *change.mutable_commit()->mutable_output();
  output.set_job_id(manifest->job_id);
  output.set_commit_unix_ms(manifest->commit_unix_ms);
  output.mutable_totals()->set_record_count(manifest->record_count);
  output.mutable_totals()->set_checksum(manifest->checksum);
  if (const uint64_t checksum = output::sum_source_checksums(*manifest); checksum != 0) {
    output.mutable_source_column()->set_checksum(checksum);
  }
  record_directory_rules(output_url, output);
  RS_RETURN_IF_ERROR(mark_outputs_before_commit(log, transaction, change));
  return change;
}

Result<std::optional<proto::DatasetChange>> stop_publication(
    const Log& log, const proto::Transaction& transaction) {
  if (!transaction.has_claim()) return std::nullopt;
  storage::OutputStorage& storage = log.get_storage();
  const std::string output_url = storage::join_url(log.get_root_url(), transaction.output_path());
  RS_RETURN_IF_ERROR(
      storage.stop_publishers(storage.get_staging_url(output_url, transaction.claim().job_id())));
  RS_RETURN_IF_ERROR(inject_fault("dataset.publishers_stopped", output_url));
  return find_publication(log, transaction);
}

Status commit_published_transactions(Log& log) {
  return log.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    Changes changes;
    for (const proto::Transaction& transaction : head.transactions()) {
      RS_ASSIGN_OR_RETURN(auto commit, find_publication(log, transaction));
      if (commit) changes.push_back(*std::move(commit));
    }
    return changes;
  });
}

Status abort_transaction(Log& log, const std::string& transaction_id) {
  return log.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    const proto::Transaction* const transaction = find_transaction(head, transaction_id);
    if (transaction == nullptr) return Changes();
    RS_ASSIGN_OR_RETURN(auto change, stop_publication(log, *transaction));
    if (!change) change.emplace().set_abort(transaction_id);
    return Changes{*std::move(change)};
  });
}

}  // namespace rangesort::dataset
