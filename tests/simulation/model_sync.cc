#include "model_sync.h"

#include <absl/strings/match.h>

#include "base/refusal_reason.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_table.h"
#include "dataset/transaction_recovery.h"
#include "proto/job_error.h"
#include "storage/url.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kPollIntervalMs = 100;
constexpr int64_t kClaimPollIntervalMs = 1000;

bool has_claimed_file(const proto::Partition& partition) {
  return std::ranges::count(partition.pending_files(), proto::PendingFile::CLAIMED,
                            &proto::PendingFile::reason) > 0;
}

bool is_expected_error(const proto::JobError& error) {
  using enum proto::ErrorCode;
  // A rebuild fails if a source that it needs has left the input.
  return absl::StrContains(error.message(), kInjectedFailure) ||
         absl::StrContains(error.message(), "is a source of the outputs") ||
         std::ranges::any_of(
             std::initializer_list<proto::ErrorCode>{kTransactionAborted, kInputChanged,
                                                     kScratchExhausted},
             [&](proto::ErrorCode code) { return proto::has_code(error, code); });
}

}  // namespace

bool check_log_status(World& world, const Status& status) {
  world.checker.check_condition(
      status.ok() || absl::IsUnavailable(status) || absl::IsAlreadyExists(status),
      "a writer of the dataset's log failed:", get_message(status));
  return status.ok();
}

ModelSync::ModelSync(World& world, std::string partition, Options options)
    : ModelClient(world, std::move(options)), partition_(std::move(partition)) {
  request_.set_allow_empty(false);
  request_.mutable_input_options()->set_duplicate_files(proto::DUPLICATES_SKIP);
  world.loop.start_fiber(process_, [this] {
    while (!has_succeeded_) {
      world_.loop.sleep_for(world_.loop.draw_integer(0, 1000));
      check_log_status(world_, run_transaction());
    }
  });
}

Status ModelSync::run_transaction() {
  EventLoop& loop = world_.loop;
  const bool is_final = is_finishing_;
  Result<dataset::Log> log = dataset::Log::open(kDatasetUrl);
  if (absl::IsNotFound(log.status())) log = dataset::Log::create(kDatasetUrl, {});
  RS_RETURN_IF_ERROR(log.status());
  if (const auto* open = dataset::find_open_transaction(log->get_snapshot(), partition_)) {
    RS_RETURN_IF_ERROR(dataset::abort_transaction(*log, std::string(open->transaction_id())));
  }
  binding_.set_transaction_id(world_.draw_id());
  RS_RETURN_IF_ERROR(log->append([&](const auto&) { return plan_transaction(*log, is_final); }));
  const auto* transaction =
      dataset::find_transaction(log->get_snapshot(), binding_.transaction_id());
  if (transaction == nullptr) return {};
  binding_.set_root_url(kDatasetUrl);
  binding_.set_dataset_id(log->get_snapshot().settings().dataset_id());
  binding_.set_partition(partition_);
  binding_.set_supersedes_outputs(!transaction->superseded_paths().empty());
  output_url_ = storage::join_url(kDatasetUrl, transaction->output_path());
  job_id_.clear();
  outcome_ = Outcome::kUnknown;
  const int64_t abandon_ms =
      loop.get_time() + loop.draw_integer(0, loop.draw_choice({8000, 60'000, 60'000}));
  while (outcome_ == Outcome::kUnknown && (is_final || loop.get_time() < abandon_ms)) {
    loop.sleep_for(kPollIntervalMs);
  }
  const bool has_no_work = std::exchange(outcome_, Outcome::kEnded) == Outcome::kHasNoWork;
  RS_RETURN_IF_ERROR(dataset::abort_transaction(*log, binding_.transaction_id()));
  if (!is_final || !has_no_work) return {};
  has_succeeded_ = !has_claimed_file(*dataset::find_partition(log->get_snapshot(), partition_));
  // `dataset sync` exits with status 4. Immediate repeats would starve a claim of lower priority.
  while (!has_succeeded_ &&
         std::ranges::any_of(log->get_snapshot().transactions(), &proto::Transaction::has_claim)) {
    loop.sleep_for(kClaimPollIntervalMs);
    RS_RETURN_IF_ERROR(log->refresh());
  }
  return {};
}

Result<dataset::Changes> ModelSync::plan_transaction(const dataset::Log& log, bool is_final) {
  const proto::DatasetSnapshot& head = log.get_snapshot();
  // A delayed write may have created the entry of an earlier attempt.
  if (dataset::find_open_transaction(head, partition_) != nullptr) return dataset::Changes();
  dataset::Changes changes(2);
  proto::Transaction& transaction = *changes[1].mutable_begin();
  transaction.set_transaction_id(binding_.transaction_id());
  transaction.set_partition(partition_);
  *transaction.mutable_request() = request_;
  transaction.set_output_path(partition_);
  for (int number = 1; dataset::is_path_used(head, transaction.output_path()); ++number) {
    transaction.set_output_path(fmt::format("{}-late-{}", partition_, number));
  }
  proto::PendingChange& pending = *changes[0].mutable_pending();
  pending.set_partition(partition_);
  const proto::Partition* const partition = dataset::find_partition(head, partition_);
  if (partition == nullptr) return changes;
  *pending.mutable_resolved() = partition->pending_files();  // The job reads them again.
  if (partition->outputs().empty()) return changes;
  // A later output adds only the files of its plan.
  for (const auto& [url, version] : world_.input.get_versions()) {
    *pending.add_added() = dataset::make_pending_url(url, proto::PendingFile::LATE);
  }
  if (is_final || world_.loop.draw_percent(50)) return changes;
  for (const proto::DatasetOutput& output : partition->outputs()) {
    transaction.add_superseded_paths(output.path());
  }
  transaction.set_replaces_changed_files(world_.loop.draw_percent(60));
  if (!transaction.replaces_changed_files()) {
    RS_RETURN_IF_ERROR(plan_withdrawal(*partition, transaction));
  }
  return changes;
}

Status ModelSync::plan_withdrawal(const proto::Partition& partition,
                                  proto::Transaction& transaction) {
  transaction.set_is_withdrawal(true);
  const std::string& table_id = partition.outputs(0).table_ids(0);
  RS_ASSIGN_OR_RETURN(const proto::SourceTable table,
                      dataset::read_source_table(kDatasetUrl, table_id));
  const auto index = static_cast<int>(world_.loop.draw_integer(0, table.rows_size() - 1));
  proto::Retraction retraction;
  retraction.mutable_source()->set_table_id(table_id);
  retraction.mutable_source()->set_index(index);
  retraction.set_kind(proto::Retraction::WITHDRAWN);
  const proto::SourceRow& row = table.rows(index);
  retraction.mutable_totals()->set_record_count(row.record_count());
  retraction.mutable_totals()->set_checksum(row.file().digest().checksum());
  if (!row.has_original() && dataset::find_retraction(partition, retraction.source()) == nullptr) {
    *transaction.add_planned_retractions() = std::move(retraction);
  }
  return {};
}

std::optional<proto::JobRequest> ModelSync::make_submission() {
  if (outcome_ != Outcome::kUnknown) return std::nullopt;
  proto::JobRequest request = request_;
  request.set_output_url(output_url_);
  request.set_allow_empty(binding_.supersedes_outputs());
  *request.mutable_dataset() = binding_;
  return request;
}

void ModelSync::handle_job_reply(const proto::ClientRequest& request,
                                 const proto::ClientReply& reply) {
  const bool is_current = request.has_submit() ? request.submit().dataset().transaction_id() ==
                                                     binding_.transaction_id()
                                               : request.wait().job_id() == job_id_;
  if (!is_current || outcome_ != Outcome::kUnknown) return;
  job_id_.clear();
  const auto code = static_cast<StatusCode>(reply.error_code());
  if (code == StatusCode::kUnavailable || code == StatusCode::kNotFound) return;
  if (code != StatusCode::kOk) {
    const std::string& reason = reply.error_reason();
    const bool has_no_work = reason == kReasonAllSorted || reason == kReasonNoRecords;
    world_.checker.check_condition(
        has_no_work || reason == kReasonTransactionAborted,
        "a transaction's submission was refused:", reply.error_message());
    outcome_ = has_no_work ? Outcome::kHasNoWork : Outcome::kEnded;
    return;
  }
  const proto::JobStatus& status = reply.jobs(0);
  if (status.state() == proto::QUEUED || status.state() == proto::RUNNING) {
    job_id_ = status.job_id();
    return;
  }
  world_.checker.check_condition(status.state() != proto::FAILED ||
                                     is_expected_error(status.error()) ||
                                     world_.checker.has_failed_on_unlogged_manifest(status),
                                 "I8: a recoverable fault failed a job:", status.error().message());
  // A failed job is continued under the same transaction or under a new one.
  if (status.state() == proto::FAILED && !is_finishing_ && world_.loop.draw_percent(50)) return;
  // A continued job may keep its earlier files, so only the job after it shows that none is left.
  const bool is_complete = world_.dataset_checker.is_committed(binding_.transaction_id()) &&
                           status.error().reason() == kReasonAllSorted && is_finishing_ &&
                           std::exchange(has_ended_empty_job_, true);
  outcome_ = is_complete ? Outcome::kHasNoWork : Outcome::kEnded;
}

}  // namespace rangesort::simulation
