#include "sync/partition_sync.h"

#include <algorithm>
#include <thread>

#include "base/fault_injection.h"
#include "base/random_id.h"
#include "base/refusal_reason.h"
#include "base/threads.h"
#include "base/units.h"
#include "console/console.h"
#include "dataset/claim_builder.h"
#include "dataset/input_owner.h"
#include "dataset/lease.h"
#include "dataset/output_access.h"
#include "dataset/pending_changes.h"
#include "dataset/retraction_index.h"
#include "dataset/snapshot.h"
#include "dataset/source_table.h"
#include "dataset/transaction_recovery.h"
#include "output/manifest.h"
#include "proto/persistent_state.h"
#include "storage/url.h"
#include "sync/declarations.h"
#include "sync/partition_gaps.h"
#include "sync/series_format.h"
#include "sync/transaction_runner.h"

namespace rangesort::sync {
namespace {

using dataset::Changes;

// A further job is needed only for files that arrive during the previous one, which may never stop.
constexpr int kMaxJobCount = 5;
// Each other step follows another writer's entry, or the change of a file.
constexpr int kMaxStepCount = 200;

// Far above the time from a command's `begin` to its job's acceptance.
constexpr std::chrono::milliseconds kSubmissionTimeout = std::chrono::seconds(30);
// A command that is no watch waits only this long, since the other one may have been killed.
constexpr std::chrono::seconds kMaxSubmissionWait(5);
constexpr std::chrono::milliseconds kSubmissionPollInterval(50);

bool is_unknown(const Status& status) {
  return console::get_exit_status(status) == console::ExitStatus::kUnknown;
}

bool has_same_work(proto::Transaction open, const proto::Transaction& planned) {
  open.clear_transaction_id();
  open.clear_cluster_id();
  open.clear_begin_version();
  open.clear_begin_unix_ms();
  open.clear_claim();
  open.clear_has_outdated_options();
  return open.SerializeAsString() == planned.SerializeAsString();
}

// Any command finishes a rebuild that another has begun. Records leave only by a command's own
// declaration: an open transaction may have been cancelled, or approved for other content.
bool is_rebuild(const proto::Transaction& open) {
  return std::ranges::count(open.superseded_paths(), open.output_path()) > 0;
}

// Changes with the partition and the settings, when another takes one of its inputs, and when any
// source leaves or is about to.
std::string describe_dependencies(const proto::DatasetSnapshot& snapshot, const std::string& name) {
  proto::DatasetSnapshot dependencies;
  *dependencies.mutable_settings() = snapshot.settings();
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (partition.name() == name) {
      *dependencies.add_partitions() = partition;
      for (std::string& url : dataset::list_foreign_inputs(snapshot, partition)) {
        dependencies.add_partitions()->set_name(std::move(url));
      }
    } else if (!partition.retractions().empty()) {
      *dependencies.add_partitions()->mutable_retractions() = partition.retractions();
    }
  }
  for (const proto::Transaction& open : snapshot.transactions()) {
    if (open.partition() == name || !open.planned_retractions().empty() ||
        !open.claim().retractions().empty()) {
      *dependencies.add_transactions() = open;
    }
  }
  return dependencies.SerializeAsString();
}

// Applies what other commands have logged since the selection of `target`.
PartitionTarget make_current_target(const dataset::PartitionView& view, PartitionTarget target) {
  const proto::Partition& partition = view.partition;
  const dataset::RetractionIndex retractions(partition);
  std::erase_if(target.withdrawals, [&](const proto::Retraction& withdrawal) {
    return retractions.find_retraction(withdrawal.source()) != nullptr;
  });
  for (const std::string& pattern : target.inherited_exclusions) {
    if (std::ranges::count(partition.request().input_options().exclude_patterns(), pattern) == 0) {
      target.ended_exclusions.push_back(pattern);
    }
  }
  // A partition without an output may take its input from a later one.
  if (partition.outputs().empty() ||
      std::ranges::equal(partition.request().input_urls(), target.dated_input_urls)) {
    return target;
  }
  for (std::string& url : dataset::list_foreign_inputs(view.snapshot, partition)) {
    if (std::ranges::count(target.dated_input_urls, url) == 0) {
      target.foreign_input_urls.push_back(std::move(url));
    }
  }
  return target;
}

bool submits_refused_input(const PartitionTarget& target, const JobCluster& cluster) {
  return target.is_primary && !cluster.is_local();
}

class PartitionSync {
 public:
  PartitionSync(dataset::Log& log, JobCluster& cluster, const PartitionTarget& target,
                const std::stop_token& stop_token, PartitionResult& result)
      : log_(log), cluster_(cluster), target_(target), stop_token_(stop_token), result_(result) {}

  Status run_steps(std::optional<Result<PartitionPlan>> first_plan) {
    first_plan_ = std::move(first_plan);
    for (int step_count = 0; step_count < kMaxStepCount; ++step_count) {
      RS_ASSIGN_OR_RETURN(const bool is_done, take_step());
      if (is_done) return {};
    }
    return make_error(StatusCode::kUnavailable,
                      "the log or the input has changed step_count={} times; repeat the command",
                      kMaxStepCount);
  }

  Status record_without_cluster(const Status& cause) {
    RS_RETURN_IF_ERROR(log_.refresh());
    if (target_.is_preparation) return {};
    RS_ASSIGN_OR_RETURN(PartitionPlan plan, make_plan(target_));
    // The entries are the plan of the open transaction.
    if (find_open_transaction() != nullptr) plan = {.options = std::move(plan.options)};
    return plan.transaction ? record_unsorted_files(std::move(plan), cause)
                            : record_plan(plan, /*begins=*/false).status();
  }

 private:
  const proto::Transaction* find_open_transaction() const {
    return dataset::find_open_transaction(log_.get_snapshot(), target_.name);
  }

  std::string get_output_url(const std::string& path) const {
    return storage::join_url(log_.get_root_url(), path);
  }

  // On a store, the search for further files hides these requests.
  std::jthread start_lease_deletion() {
    if (!std::exchange(has_ended_lease_, false) || !is_s3_url(log_.get_root_url())) return {};
    return start_thread([this, log = log_]() mutable {
      const uint64_t version = log.get_snapshot().version();
      if (dataset::delete_ended_leases(log).ok()) result_.lease_deletion_version = version;
    });
  }

  Result<PartitionPlan> make_plan(const PartitionTarget& target) {
    if (first_plan_) return *std::exchange(first_plan_, std::nullopt);
    const std::jthread lease_deletion = start_lease_deletion();
    Result<PartitionPlan> plan =
        plan_target(log_.get_root_url(), log_.get_snapshot(), target, cache_, stop_token_);
    // That code would say that the command was refused before any work.
    if (!has_committed_job_ || !absl::IsInvalidArgument(plan.status())) return plan;
    return make_path_error(StatusCode::kUnavailable, get_attached_path(plan.status()),
                           "the job is committed, but the search for further files has failed: {}",
                           get_message(plan.status()));
  }

  // Returns whether no further step is needed.
  Result<bool> take_step() {
    std::optional<proto::Transaction> open;
    if (find_open_transaction() != nullptr && !target_.is_preparation) {
      RS_RETURN_IF_ERROR(settle_foreign_transaction());
      if (const proto::Transaction* const own = find_open_transaction()) open = *own;
    }
    if (open && target_.is_watched && may_await_submission(*open)) return true;
    PartitionTarget target = target_;
    target.rebuilds_deleted_outputs |= open && is_rebuild(*open);
    target.submits_refused_input = submits_refused_input(target, cluster_);
    target.needs_job = std::exchange(needs_job_, false);
    RS_ASSIGN_OR_RETURN(PartitionPlan plan, make_plan(target));
    if (target_.is_preparation) return prepare_partition(plan);
    if (job_count_ == kMaxJobCount || (target_.is_only_withdrawal && plan.transaction &&
                                       !dataset::is_revision(*plan.transaction))) {
      plan.transaction.reset();
    }
    if (open && !(plan.transaction && plan.table.rows().empty() &&
                  has_same_work(*open, *plan.transaction))) {
      RS_RETURN_IF_ERROR(end_transaction(*open, plan));
      return false;
    }
    if (!plan.table.rows().empty()) plan.transaction.reset();
    if (plan.transaction) {
      const Status status = identify_transaction(open, *plan.transaction);
      if (result_.has_unknown_job && !stop_token_.stop_requested()) {
        record_unsorted_files(std::move(plan), status).IgnoreError();
        return status;
      }
      RS_RETURN_IF_ERROR(status);
    }
    RS_ASSIGN_OR_RETURN(const bool is_recorded, record_plan(plan, /*begins=*/!open));
    if (!is_recorded) return false;
    result_.add_plan(plan);
    print_notices(plan);
    if (!plan.table.rows().empty()) return false;
    if (!plan.transaction) {
      RS_RETURN_IF_ERROR(plan.refusal);
      RS_RETURN_IF_ERROR(settle_remaining_job(plan));
      return !needs_job_;
    }
    RS_RETURN_IF_ERROR(run_transaction(plan));
    return false;
  }

  // Another command may be between its `begin` and its submission.
  bool may_await_submission(const proto::Transaction& open) const {
    return !cluster_.is_local() &&
           std::abs(get_unix_ms() - open.begin_unix_ms()) < kSubmissionTimeout.count() &&
           !dataset::has_lease_expired(log_.get_root_url(), open).value_or(false);
  }

  // Without a cluster no transaction begins, but the log shows what the partition lacks.
  Status record_unsorted_files(PartitionPlan plan, const Status& cause) {
    plan.transaction.reset();
    const proto::Partition* const partition =
        dataset::find_partition(log_.get_snapshot(), target_.name);
    const auto is_missed = [](const proto::PendingFile& entry) {
      return entry.reason() == proto::PendingFile::MISSED;
    };
    if (partition == nullptr || (partition->outputs().empty() &&
                                 std::ranges::none_of(partition->pending_files(), is_missed))) {
      *plan.pending.add_added() = dataset::make_missed_input(plan.job_request->input_urls(0),
                                                             plan.files_hash, get_message(cause));
    }
    return record_plan(plan, /*begins=*/false).status();
  }

  void print_notices(const PartitionPlan& plan) {
    for (const std::string& notice : plan.notices) {
      if (printed_notices_.insert(notice).second) console::print_notice(notice);
    }
  }

  Result<bool> prepare_partition(const PartitionPlan& plan) {
    result_.add_plan(plan);
    if (!plan.job_request || find_open_transaction() != nullptr) return true;
    JobOutcome outcome = run_job(cluster_, *plan.job_request);
    if (!outcome.job.job_id().empty()) result_.jobs.push_back(std::move(outcome.job));
    result_.has_unknown_job = is_unknown(outcome.status);
    RS_RETURN_IF_ERROR(outcome.status);
    return true;
  }

  Status settle_foreign_transaction() {
    RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log_));
    if (find_open_transaction() == nullptr) return {};
    RS_ASSIGN_OR_RETURN(const std::string cluster_id, get_cluster_id());
    // The first use of a local cluster may have waited for another command.
    RS_RETURN_IF_ERROR(log_.refresh());
    while (const proto::Transaction* const open = find_open_transaction()) {
      if (open->cluster_id() == cluster_id) break;
      RS_ASSIGN_OR_RETURN(const bool has_expired,
                          dataset::has_lease_expired(log_.get_root_url(), *open));
      if (!has_expired) {
        return make_error(StatusCode::kUnavailable,
                          "cluster_id={} has the open transaction_id={} for output={}; repeat the "
                          "command once that has ended or its lease has expired, or end it with "
                          "`dataset abort`",
                          open->cluster_id(), open->transaction_id(), open->output_path());
      }
      console::print_notice(
          fmt::format("aborting transaction_id={} of cluster_id={}, whose lease has expired",
                      open->transaction_id(), open->cluster_id()));
      RS_RETURN_IF_ERROR(dataset::abort_transaction(log_, std::string(open->transaction_id())));
    }
    return {};
  }

  Result<std::string> get_cluster_id() {
    Result<std::string> cluster_id = cluster_.get_cluster_id();
    result_.has_unknown_job = !cluster_id.ok();
    return cluster_id;
  }

  Status wait_for_job(const proto::Transaction& open, const proto::JobStatus& job) {
    console::print_notice(
        fmt::format("waiting for job_id={}, which writes output={}", job.job_id(), job.output()));
    proto::DatasetBinding binding;
    binding.set_root_url(log_.get_root_url());
    binding.set_transaction_id(open.transaction_id());
    JobOutcome outcome = follow_job(cluster_, binding, job.job_id());
    if (outcome.job.state() == proto::SUCCEEDED) result_.jobs.push_back(outcome.job);
    result_.has_unknown_job = is_unknown(outcome.status);
    return result_.has_unknown_job ? outcome.status : log_.refresh();
  }

  // Ends the cluster's transaction that `plan` does not continue. A running job may finish first.
  Status end_transaction(const proto::Transaction& open, const PartitionPlan& plan) {
    const auto deadline = std::chrono::steady_clock::now() + kMaxSubmissionWait;
    std::optional<proto::JobStatus> job;
    for (bool is_first = true;; is_first = false) {
      RS_ASSIGN_OR_RETURN(job, cluster_.find_open_job(get_output_url(open.output_path())));
      if (job && proto::is_unfinished(job->state())) return wait_for_job(open, *job);
      if (!may_await_submission(open) || std::chrono::steady_clock::now() >= deadline) break;
      if (is_first) {
        console::print_notice("waiting for the job of transaction_id=" + open.transaction_id());
      }
      std::this_thread::sleep_for(kSubmissionPollInterval);
      RS_RETURN_IF_ERROR(log_.refresh());
      if (dataset::find_transaction(log_.get_snapshot(), open.transaction_id()) == nullptr)
        return {};
    }
    const bool keeps_job =
        plan.is_input_refused ||
        (plan.transaction && plan.transaction->output_path() == open.output_path());
    if (job && !keeps_job) {
      const bool may_run = !dataset::is_revision(open) && !plan.transaction;
      RS_RETURN_IF_ERROR(settle_stopped_job(*job, may_run));
      if (needs_job_) return {};
    }
    if (!open.planned_retractions().empty()) {
      console::print_notice(fmt::format(
          "partition={}: ending the unfinished correction or withdrawal transaction_id={}; records "
          "leave only by a command that requests it",
          target_.name, open.transaction_id()));
    }
    return dataset::abort_transaction(log_, open.transaction_id());
  }

  // A stopped job without a transaction is a preparation, or has lost its own to another writer.
  Status settle_remaining_job(const PartitionPlan& plan) {
    const proto::Partition* const partition =
        dataset::find_partition(log_.get_snapshot(), target_.name);
    const bool is_first =
        partition == nullptr || (partition->outputs().empty() && !partition->is_expired());
    const bool may_be_prepared = is_first && !plan.has_input && !cluster_.is_local() &&
                                 !target_.request.input_urls().empty();
    if (plan.is_input_refused || (!may_be_prepared && aborted_path_.empty())) return {};
    const Result<std::optional<proto::JobStatus>> job =
        cluster_.find_open_job(get_output_url(may_be_prepared ? target_.name : aborted_path_));
    result_.has_unknown_job = !job.ok();
    RS_RETURN_IF_ERROR(job.status());
    if (!*job || !proto::is_stopped((*job)->state())) return {};
    return settle_stopped_job(**job, /*may_run=*/may_be_prepared);
  }

  // Ends a job that has no file left. One that has read files runs once more, so that its claim
  // records them as vanished.
  Status settle_stopped_job(const proto::JobStatus& job, bool may_run) {
    needs_job_ = may_run && job.maps().completed() > 0 && !target_.is_only_withdrawal &&
                 !std::exchange(has_rerun_job_, true);
    if (needs_job_) return {};
    proto::DatasetChange change;
    change.mutable_pending()->set_partition(target_.name);
    for (const proto::BadFile& file : job.bad_files()) {
      *change.mutable_pending()->add_added() = dataset::make_omitted_file(file);
    }
    if (!job.bad_files().empty()) {
      RS_RETURN_IF_ERROR(
          log_.append([&](const proto::DatasetSnapshot&) { return Changes{change}; }));
    }
    const Status status = cluster_.cancel_job(job.job_id());
    return is_unknown(status) ? status : log_.refresh();
  }

  Status identify_transaction(const std::optional<proto::Transaction>& open,
                              proto::Transaction& transaction) {
    if (open) {
      transaction = *open;
      return {};
    }
    if (transaction.output_path() == aborted_path_ ||
        (was_revision_aborted_ && dataset::is_revision(transaction))) {
      return aborted_status_;
    }
    // The first entry of a process needs the probe of its store, and repeats one that has failed.
    std::jthread probe;
    if (is_s3_url(log_.get_root_url())) {
      probe = start_thread([&] { dataset::prepare_root(log_.get_root_url()).IgnoreError(); });
    }
    const std::string output_url = get_output_url(transaction.output_path());
    if (output::read_manifest(output_url).ok()) {
      // Another writer may have committed it since the plan, which record_plan then finds.
      dataset::Log head = log_;
      RS_RETURN_IF_ERROR(head.refresh());
      if (head.get_snapshot().version() == log_.get_snapshot().version()) {
        return make_path_error(StatusCode::kInvalidArgument, output_url,
                               "output={} exists, but is not in the dataset; add it with `dataset "
                               "init`, or move it away",
                               output_url);
      }
    }
    transaction.set_transaction_id(generate_random_id());
    RS_ASSIGN_OR_RETURN(*transaction.mutable_cluster_id(), get_cluster_id());
    if (transaction.superseded_paths().empty()) return {};
    RS_RETURN_IF_ERROR(dataset::restore_output_directory(
        log_.get_root_url(), *dataset::find_partition(log_.get_snapshot(), target_.name),
        transaction.output_path()));
    return cancel_stopped_job(output_url);
  }

  // A job keeps its files once it has written ranges, but a rebuild needs exactly the sources that
  // its own transaction passes on.
  Status cancel_stopped_job(const std::string& output_url) {
    RS_ASSIGN_OR_RETURN(const auto job, cluster_.find_open_job(output_url));
    if (!job || !proto::is_stopped(job->state()) || job->reduces().completed() == 0) return {};
    return keep_outage(cluster_.cancel_job(job->job_id()));
  }

  // Returns the changes that record the plan's table, without an output.
  Result<Changes> make_table_changes(PartitionPlan& plan) const {
    const std::string transaction_id = generate_random_id();
    Changes changes = make_metadata_transaction(target_, plan.options, transaction_id);
    plan.table.set_transaction_id(transaction_id);
    RS_ASSIGN_OR_RETURN(*changes[1].mutable_claim()->mutable_table(),
                        dataset::write_source_table(log_.get_root_url(), plan.table));
    return changes;
  }

  // Whether a plan that only adds files outlasts the entries up to `head`. Otherwise a busy
  // partition could keep a large one from ever beginning. The claim compares the files again, and
  // the next plan corrects the pending entries.
  bool is_independent(const PartitionPlan& plan, const std::string& dependencies,
                      const proto::DatasetSnapshot& head) const {
    if (describe_dependencies(head, target_.name) != dependencies) return false;
    if (!plan.transaction) return !plan.table.rows().empty();
    dataset::PartitionView view(log_.get_root_url(), head, target_.name);
    view.partition.set_series(target_.series);
    return !dataset::is_revision(*plan.transaction) &&
           !dataset::is_path_used(head, plan.transaction->output_path()) &&
           check_series_format(view, plan.transaction->request()).ok();
  }

  // Returns false if another writer was first, so that the plan is void.
  Result<bool> record_plan(PartitionPlan& plan, bool begins) {
    Changes changes;
    if (!plan.table.rows().empty()) {
      RS_ASSIGN_OR_RETURN(changes, make_table_changes(plan));
    }
    if (plan.transaction && begins) *changes.emplace_back().mutable_begin() = *plan.transaction;
    if (!dataset::is_empty_change(plan.pending)) {
      *changes.emplace(changes.begin())->mutable_pending() = plan.pending;
    }
    if (!changes.empty() || dataset::find_partition(log_.get_snapshot(), target_.name) != nullptr) {
      if (auto declaration = make_declaration(log_.get_snapshot(), target_, plan.options)) {
        changes.insert(changes.begin(), *std::move(declaration));
      }
    }
    if (changes.empty()) return true;
    const uint64_t version = log_.get_snapshot().version();
    const std::string dependencies = describe_dependencies(log_.get_snapshot(), target_.name);
    RS_RETURN_IF_ERROR(inject_fault("sync.planned"));
    bool is_current = false;
    RS_RETURN_IF_ERROR(log_.append([&](const proto::DatasetSnapshot& head) {
      is_current = head.version() == version || is_independent(plan, dependencies, head);
      return is_current ? changes : Changes();
    }));
    return is_current;
  }

  Status run_transaction(PartitionPlan& plan) {
    if (dataset::find_partition(log_.get_snapshot(), target_.name)->outputs().empty()) {
      RS_RETURN_IF_ERROR(record_gaps(log_, target_));
    }
    const proto::Transaction& transaction = *plan.transaction;
    proto::JobRequest& request = *plan.job_request;
    request.mutable_dataset()->set_transaction_id(transaction.transaction_id());
    cluster_.complete_request(request);
    ++job_count_;
    console::print_notice(
        fmt::format("partition={}: writing output={}", target_.name, request.output_url()));
    std::jthread sampling = start_range_sampling(log_, target_.name);
    const JobOutcome outcome = run_job(cluster_, request);
    sampling = {};
    if (!outcome.job.job_id().empty()) result_.jobs.push_back(outcome.job);
    result_.has_unknown_job = is_unknown(outcome.status);
    if (result_.has_unknown_job) {
      // Local processes end with this command, and their state is kept only if it has the job.
      if (cluster_.is_local())
        dataset::release_lease(log_.get_root_url(), transaction.transaction_id()).IgnoreError();
      return outcome.status;
    }
    RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log_));
    if (outcome.status.ok()) {
      has_committed_job_ = true;
      cache_.mapped_hashes.insert(plan.job_file_hashes.begin(), plan.job_file_hashes.end());
    }
    if (dataset::find_transaction(log_.get_snapshot(), transaction.transaction_id()) == nullptr) {
      has_ended_lease_ = true;
      // Another writer has done the work, or a user does not want it done.
      if (!outcome.status.ok() && !outcome.job.job_id().empty())
        aborted_path_ = transaction.output_path();
      was_revision_aborted_ = !outcome.status.ok() && dataset::is_revision(transaction);
      aborted_status_ = change_error_code(outcome.status, StatusCode::kAborted);
      return {};
    }
    if (outcome.job.job_id().empty()) return handle_refusal(plan, outcome.status);
    if (std::cmp_less(outcome.job.bad_files_size(), plan.unsorted_file_count) &&
        outcome.job.has_error()) {
      RS_RETURN_IF_ERROR(
          record_missed_input(plan, fmt::format("job_id={} has failed: {}", outcome.job.job_id(),
                                                outcome.job.error().message())));
    }
    // The claim stays, and with it the job's ranges, unless another cluster wants the partition.
    RS_RETURN_IF_ERROR(dataset::release_lease(log_.get_root_url(), transaction.transaction_id()));
    RS_RETURN_IF_ERROR(outcome.status);
    return make_error(StatusCode::kInternal,
                      "job_id={} has succeeded, but transaction_id={} is open",
                      outcome.job.job_id(), transaction.transaction_id());
  }

  // The files of a first output have no entries of their own, and may be removed before a repeat.
  Status record_missed_input(const PartitionPlan& plan, const std::string& message) {
    return log_.append([&](const proto::DatasetSnapshot& head) {
      const proto::Partition& partition = *dataset::find_partition(head, target_.name);
      std::vector<proto::PendingFile> entries(partition.pending_files().begin(),
                                              partition.pending_files().end());
      entries.push_back(
          dataset::make_missed_input(plan.job_request->input_urls(0), plan.files_hash, message));
      Changes changes(1);
      *changes[0].mutable_pending() = dataset::make_pending_change(partition, entries);
      const bool is_needed = partition.outputs().empty() && !partition.is_expired() &&
                             !dataset::is_empty_change(changes[0].pending());
      return is_needed ? changes : Changes();
    });
  }

  Status handle_refusal(const PartitionPlan& plan, const Status& refusal) {
    const proto::Transaction& transaction = *plan.transaction;
    RS_ASSIGN_OR_RETURN(const auto job, cluster_.find_open_job(plan.job_request->output_url()));
    // Only a continued transaction has a begin_version. Its job may have another command's options.
    if (job && proto::is_unfinished(job->state()) && transaction.begin_version() != 0) {
      return wait_for_job(transaction, *job);
    }
    RS_RETURN_IF_ERROR(dataset::abort_transaction(log_, transaction.transaction_id()));
    // The nightly script of release 1.3 may still sort late files, which the next sync adopts.
    if (job && proto::is_unfinished(job->state()) && job->dataset_url().empty() &&
        transaction.output_path() != target_.name) {
      return make_error(
          StatusCode::kUnavailable,
          "the standalone job_id={} writes output={}; repeat the command once it has ended",
          job->job_id(), job->output());
    }
    // The input has changed since the plan.
    if (get_attached_reason(refusal) == kReasonAllSorted && job_count_ < kMaxJobCount) return {};
    RS_RETURN_IF_ERROR(record_missed_input(plan, get_message(refusal)));
    return refusal;
  }

  dataset::Log& log_;
  JobCluster& cluster_;
  const PartitionTarget& target_;
  const std::stop_token& stop_token_;
  PartitionResult& result_;
  FileCache cache_;
  std::optional<Result<PartitionPlan>> first_plan_;
  int job_count_ = 0;
  bool needs_job_ = false;  // For the next plan.
  bool has_rerun_job_ = false;
  bool has_committed_job_ = false;
  bool has_ended_lease_ = false;  // Since the last plan.
  std::string aborted_path_;      // Of the output whose transaction has ended without this command.
  bool was_revision_aborted_ = false;  // Its next plan may have another path.
  Status aborted_status_;
  std::set<std::string> printed_notices_;
};

}  // namespace

void PartitionResult::add_plan(const PartitionPlan& plan) {
  Action planned = Action::kNone;
  if (plan.transaction) {
    planned = plan.transaction->planned_retractions().empty() ? Action::kSort : Action::kRetract;
    if (!plan.transaction->superseded_paths().empty()) planned = Action::kRebuild;
  } else if (plan.job_request && plan.job_request->prepare()) {
    planned = Action::kPrepare;
  } else if (!plan.table.rows().empty() || !dataset::is_empty_change(plan.pending)) {
    planned = Action::kRecord;
  }
  if (planned > Action::kRecord) sorted_file_count += plan.unsorted_file_count;
  action = std::max(action, planned);
  has_input |= plan.has_input;
  listing_hash = plan.listing_hash;
  withdrawn_urls = plan.withdrawn_urls;
  deleted_paths = plan.deleted_paths;
}

Changes make_metadata_transaction(const PartitionTarget& target, const proto::JobRequest& options,
                                  const std::string& transaction_id) {
  Changes changes(3);
  proto::Transaction& transaction = *changes[0].mutable_begin();
  transaction.set_transaction_id(transaction_id);
  transaction.set_partition(target.name);
  transaction.set_series(target.series);
  transaction.set_has_own_sources(target.has_own_sources);
  transaction.set_output_path(target.name + '-' + transaction_id);  // It is never created.
  *transaction.mutable_request() = options;
  changes[1].mutable_claim()->set_transaction_id(transaction_id);
  changes[2].mutable_commit()->set_transaction_id(transaction_id);
  return changes;
}

Result<PartitionPlan> plan_target(const std::string& root_url,
                                  const proto::DatasetSnapshot& snapshot,
                                  const PartitionTarget& target, FileCache& cache,
                                  const std::stop_token& stop_token) {
  dataset::PartitionView view(root_url, snapshot, target.name);
  if (!target.key.empty()) view.partition.set_key(target.key);
  view.partition.set_series(target.series);
  view.partition.set_has_own_sources(target.has_own_sources);
  return plan_partition(view, make_current_target(view, target), cache, stop_token);
}

void sync_partition(dataset::Log& log, JobCluster& cluster, const PartitionTarget& target,
                    const std::stop_token& stop_token, PartitionResult& result,
                    std::optional<Result<PartitionPlan>> first_plan) {
  result.status =
      PartitionSync(log, cluster, target, stop_token, result).run_steps(std::move(first_plan));
  result.version = log.get_snapshot().version();
}

Result<PartitionPlan> make_first_plan(const dataset::Log& log, const JobCluster& cluster,
                                      PartitionTarget target, const std::stop_token& stop_token) {
  target.submits_refused_input = submits_refused_input(target, cluster);
  FileCache cache;
  return plan_target(log.get_root_url(), log.get_snapshot(), target, cache, stop_token);
}

Status record_unreached_partition(dataset::Log& log, JobCluster& cluster,
                                  const PartitionTarget& target, const Status& cause,
                                  const std::stop_token& stop_token) {
  if (target.request.input_options().exclude_patterns().empty()) return {};
  PartitionResult result;
  return PartitionSync(log, cluster, target, stop_token, result).record_without_cluster(cause);
}

}  // namespace rangesort::sync
