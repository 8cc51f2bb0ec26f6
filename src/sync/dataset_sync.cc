#include "sync/dataset_sync.h"

#include <algorithm>

#include "base/refusal_reason.h"
#include "base/shell_quoting.h"
#include "base/sizes.h"
#include "base/threads.h"
#include "base/units.h"
#include "console/console.h"
#include "console/progress_display.h"
#include "dataset/adoption.h"
#include "dataset/lease.h"
#include "dataset/partition_order.h"
#include "dataset/pending_report.h"
#include "dataset/snapshot.h"
#include "input/directory_reader.h"
#include "input/file_names.h"
#include "output/manifest.h"
#include "storage/url.h"
#include "sync/compaction.h"
#include "sync/declarations.h"
#include "sync/early_plans.h"
#include "sync/input_roots.h"
#include "sync/input_templates.h"
#include "sync/output_checks.h"
#include "sync/partition_checks.h"
#include "sync/partition_gaps.h"
#include "sync/recorded_targets.h"
#include "sync/series.h"

namespace rangesort::sync {
namespace {

using dataset::Changes;
using dataset::Log;

// Another command may be creating the dataset, whose first entries are all hidden.
Status check_root_is_empty(const std::string& root_url) {
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(const auto reader, input::DirectoryReader::create(root_url, budget));
  input::EntryQuery query{.is_selected =
                              [](const std::string& name) {
                                return !input::is_hidden_name(name) ||
                                       name == output::kManifestName;
                              },
                          .is_shallow = true,
                          .needs_only_names = true};
  RS_ASSIGN_OR_RETURN(input::Entries entries, reader->read_entries(root_url, query));
  // MinIO lists a prefix that has only delete markers, unless the listing is recursive.
  if (is_s3_url(root_url) && !entries.empty()) {
    query.is_shallow = false;
    RS_ASSIGN_OR_RETURN(entries, reader->read_entries(root_url, query));
  }
  if (entries.empty()) return {};
  RS_ASSIGN_OR_RETURN(const bool is_dataset, dataset::has_log(root_url));
  if (is_dataset) return {};
  return make_path_error(StatusCode::kInvalidArgument, root_url,
                         "output={} is neither a dataset nor empty: it holds {}; choose another "
                         "directory, or adopt its outputs with `dataset init`",
                         root_url, entries[0].file.url);
}

// The full share takes most of the CPU time of a late file's sync, so syncs in quick succession
// divide it. See journal/month-benchmark.md.
uint64_t choose_verified_bytes(const SyncOptions& options, const proto::DatasetSnapshot& snapshot) {
  constexpr uint64_t kMinBytes = 16 * kMiB;
  constexpr uint64_t kHourlyBytes = 256 * kMiB;
  constexpr int64_t kHourMs = std::chrono::milliseconds(std::chrono::hours(1)).count();
  const int64_t age_ms = std::clamp<int64_t>(get_unix_ms() - snapshot.unix_ms(), 0, kHourMs);
  return options.verified_bytes.value_or(
      options.is_watching ? kHourlyBytes : std::max(kMinBytes, kHourlyBytes * age_ms / kHourMs));
}

class DatasetSync {
 public:
  DatasetSync(const SyncOptions& options, const ClusterOptions& cluster_options,
              client::SignalStopSource& stop)
      : options_(options), stop_(stop), cluster_(cluster_options, options.root_url, stop) {}

  Result<SyncResult> sync_dataset() && {
    RS_RETURN_IF_ERROR(open_dataset());
    RS_RETURN_IF_ERROR(select_partitions());
    if (!options_.is_dry_run) {
      RS_RETURN_IF_ERROR(record_settings());
      RS_RETURN_IF_ERROR(record_declarations(*log_, targets_));
    }
    const uint64_t start_version = get_snapshot().version();
    result_.partitions.resize(targets_.size());
    for (size_t index = 0; index < targets_.size(); ++index) {
      result_.partitions[index].name = targets_[index].name;
      result_.partitions[index].is_requested =
          targets_[index].is_primary || (targets_[index].is_named && !options_.night);
    }
    if (log_ && is_s3_url(options_.root_url)) {
      early_check_.emplace(*log_, make_check_options(), stop_.get_token());
    }
    // The second pass ends the entries that a later partition's commit has resolved.
    if (sync_targets(/*is_second_pass=*/false) && !options_.is_dry_run) {
      sync_targets(/*is_second_pass=*/true);
    }
    const bool has_jobs = std::ranges::any_of(
        result_.partitions,
        [](const PartitionResult& partition) { return !partition.jobs.empty(); });
    const uint64_t synced_version = get_snapshot().version();
    std::jthread lease_deletion;
    const bool is_store = is_s3_url(options_.root_url);
    if (has_jobs && is_store &&
        std::ranges::count(result_.partitions, std::optional(synced_version),
                           &PartitionResult::lease_deletion_version) == 0) {
      lease_deletion = start_thread(
          [log = *log_]() mutable { dataset::delete_ended_leases(log).IgnoreError(); });
    }
    RS_RETURN_IF_ERROR(report_gaps(start_version));
    RS_RETURN_IF_ERROR(check_live_outputs());
    merge_late_outputs();
    result_.root_url = options_.root_url;
    result_.snapshot = get_snapshot();
    result_.ignores_pending_files = options_.is_dry_run || (options_.night && options_.job.prepare);
    for (size_t index = 0; index < targets_.size(); ++index) {
      check_result(targets_[index], result_.partitions[index]);
    }
    if (has_jobs && (!is_store || get_snapshot().version() != synced_version)) {
      dataset::delete_ended_leases(*log_).IgnoreError();
    }
    return std::move(result_);
  }

 private:
  const proto::DatasetSnapshot& get_snapshot() const {
    return log_ && !options_.is_dry_run ? log_->get_snapshot() : planned_snapshot_;
  }

  Status open_dataset() {
    Result<Log> log = Log::open(options_.root_url, options_.dataset_id);
    const bool is_new = absl::IsNotFound(log.status()) && !has_only_recorded_inputs(options_);
    if (is_new) {
      if (!options_.night) RS_RETURN_IF_ERROR(check_root_is_empty(options_.root_url));
      if (!options_.is_dry_run) RS_RETURN_IF_ERROR(cluster_.check_root_is_available());
      *planned_snapshot_.mutable_settings() = dataset::make_default_settings();
    } else {
      RS_ASSIGN_OR_RETURN(log_, std::move(log));
      planned_snapshot_ = log_->get_snapshot();
    }
    verified_bytes_ = choose_verified_bytes(options_, planned_snapshot_);
    apply_settings(options_, *planned_snapshot_.mutable_settings());
    if (options_.is_dry_run || (is_new && !options_.night) || has_only_recorded_inputs(options_)) {
      return {};
    }
    RS_ASSIGN_OR_RETURN(const dataset::AdoptionOptions adoption, make_adoption_options());
    if (log_) {
      RS_RETURN_IF_ERROR(dataset::adopt_new_outputs(*log_, adoption));
    } else {
      RS_ASSIGN_OR_RETURN(log_, dataset::adopt_outputs(options_.root_url, adoption));
    }
    RS_RETURN_IF_ERROR(record_keys());
    if (options_.night && !options_.name_template.empty()) RS_RETURN_IF_ERROR(record_first_night());
    planned_snapshot_ = log_->get_snapshot();
    apply_settings(options_, *planned_snapshot_.mutable_settings());
    return {};
  }

  // Adopted partitions have no keys, and neither have those of release 2.0.
  Status record_keys() {
    return log_->append_if_needed([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
      RS_ASSIGN_OR_RETURN(const Series series, find_series(options_, head));
      return make_key_changes(head, series);
    });
  }

  // An adoption or another interval leaves gaps without a transaction. Adds a result for each date
  // that has become `missed` after `start_version`.
  Status report_gaps(uint64_t start_version) {
    const auto dated = std::ranges::find_if(
        targets_.rbegin(), targets_.rend(),
        [](const PartitionTarget& target) { return dataset::is_date_key(target.key); });
    if (options_.is_dry_run || (options_.night && options_.job.prepare) ||
        has_only_recorded_inputs(options_) || dated == targets_.rend()) {
      return {};
    }
    RS_RETURN_IF_ERROR(record_keys());
    RS_RETURN_IF_ERROR(record_gaps(*log_, *dated));
    // With --partition, the exit status describes only those partitions.
    if (!options_.partition_globs.empty()) return {};
    for (const proto::Partition* const partition :
         dataset::list_ordered_partitions(get_snapshot())) {
      if (partition->series() == dated->series && partition->request().input_urls().empty() &&
          !partition->pending_files().empty() &&
          partition->pending_files(0).since_version() > start_version &&
          std::ranges::count(targets_, partition->name(), &PartitionTarget::name) == 0) {
        result_.partitions.push_back(
            {.name = partition->name(), .action = PartitionResult::Action::kRecord});
      }
    }
    return {};
  }

  // Later nights then sort this one, even if its command only prepares it or finds no input root.
  Status record_first_night() {
    return log_->append_if_needed([&](const proto::DatasetSnapshot& head) {
      const auto is_in_series = [&](const std::string& name) {
        return match_partition_name(options_, name).has_value();
      };
      Changes changes;
      if (std::ranges::none_of(head.partitions(), is_in_series, &proto::Partition::name) &&
          std::ranges::none_of(head.settings().first_nights(), is_in_series)) {
        (*changes.emplace_back().mutable_configure() = head.settings())
            .add_first_nights(options_.night->name);
      }
      return changes;
    });
  }

  // The script of an earlier release may have published nights, also since the last sync.
  Result<dataset::AdoptionOptions> make_adoption_options() const {
    RS_ASSIGN_OR_RETURN(const Series series, find_series(options_, planned_snapshot_));
    SyncOptions dated = options_;
    dated.night.reset();
    const std::string night_name = options_.night ? options_.night->name : "";
    const auto is_selected = [dated, night_name](const std::string& name) {
      if (dated.name_template.empty())
        return night_name.empty() ? dataset::is_date_key(name) : name == night_name;
      return match_partition_name(dated, name).has_value();
    };
    return dataset::AdoptionOptions{
        .is_selected = is_selected,
        .max_depth = static_cast<uint32_t>(std::ranges::count(options_.name_template, '/') + 1),
        .series = series.id,
        .settings = planned_snapshot_.settings(),
        .may_be_unfinished = is_selected};
  }

  Status select_partitions() {
    RS_RETURN_IF_ERROR(check_input_roots(options_, planned_snapshot_));
    RS_ASSIGN_OR_RETURN(PartitionSelection selection,
                        has_only_recorded_inputs(options_)
                            ? select_recorded_targets(options_, planned_snapshot_)
                            : select_targets(options_, planned_snapshot_));
    for (const std::string& notice : selection.notices) console::print_notice(notice);
    targets_ = std::move(selection.targets);
    series_ = std::move(selection.series);
    result_.warnings = std::move(selection.warnings);
    current_templates_ = std::move(selection.current_templates);
    if (targets_.empty() && (!log_ || !options_.partition_globs.empty())) {
      return attach_reason(
          make_error(StatusCode::kInvalidArgument, "--input {} matches no {}partition",
                     fmt::join(options_.job.input_urls, " "),
                     options_.partition_globs.empty() && options_.last_partition.empty()
                         ? ""
                         : "selected "),
          kReasonNoFiles);
    }
    for (PartitionTarget& target : targets_) {
      target.is_watched = options_.is_watching;
      target.is_nightly = options_.night.has_value();
      if (!target.refusal.ok()) continue;
      RS_RETURN_IF_ERROR(check_target(target));
      if (!target.replaces_changed_files || target.is_preparation) continue;
      const bool is_only_named =
          target.is_named && std::ranges::count(targets_, true, &PartitionTarget::is_named) == 1;
      dataset::PartitionView view(options_.root_url, planned_snapshot_, target.name);
      view.partition.set_series(target.series);
      target.refusal = check_undated_changes(view, target, is_only_named, stop_.get_token());
    }
    return {};
  }

  Status check_target(PartitionTarget& target) {
    const proto::Partition* const partition =
        dataset::find_partition(planned_snapshot_, target.name);
    if (partition == nullptr || partition->outputs().empty() ||
        (!options_.night && !target.is_primary))
      return {};
    const dataset::PartitionView view(options_.root_url, planned_snapshot_, target.name);
    if (target.is_primary) {
      const Status status = check_same_format(view, target, stop_.get_token());
      if (!absl::IsInvalidArgument(status)) RS_RETURN_IF_ERROR(status);
      if (!status.ok() && target.is_named) {
        return make_error(status.code(), "{}; to sort it with those, delete all its outputs first",
                          get_message(status));
      }
      if (!status.ok())
        console::print_notice(get_message(status) + "; its late files keep the former");
    }
    // A template that is derived from one night's URL may lead to another series' files.
    if (!options_.night || !check_target_mounts(target, planned_snapshot_).ok()) return {};
    const Result<InputComparison> comparison = compare_input(view, target, stop_.get_token());
    RS_RETURN_IF_ERROR(keep_outage(comparison.status()));
    if (comparison.ok() && comparison->is_own) return {};
    if (target.is_primary) {
      return make_error(
          StatusCode::kInvalidArgument,
          "partition={} was sorted from input={}, and input={} has none of its files; {}",
          target.name, partition->request().input_urls(0), target.request.input_urls(0),
          comparison.ok() && comparison->has_recorded_name
              ? comparison->ambiguous_files[0].message()
              : "to add that input, pass the former too, with --input");
    }
    if (comparison.ok()) {
      std::ranges::copy(comparison->ambiguous_files, std::back_inserter(target.unlisted_files));
    } else {
      result_.warnings.push_back(
          fmt::format("partition={}: {}", target.name, get_message(comparison.status())));
    }
    target.request.clear_input_urls();
    return {};
  }

  Status record_settings() {
    RS_ASSIGN_OR_RETURN(const auto mounts, list_input_mounts(options_, targets_));
    const auto update_settings = [&](proto::DatasetSettings settings) {
      apply_settings(options_, settings);
      if (options_.expected_interval_ms) {
        record_series_interval(series_, *options_.expected_interval_ms, settings);
      }
      if (current_templates_) record_templates(series_, *current_templates_, settings);
      for (const proto::MountPoint& mount : mounts) {
        if (std::ranges::count(settings.input_mounts(), mount.path(), &proto::MountPoint::path) ==
            0) {
          *settings.add_input_mounts() = mount;
        }
      }
      return settings;
    };
    if (!log_) {
      Result<Log> log =
          Log::create(options_.root_url, update_settings(planned_snapshot_.settings()));
      RS_ASSIGN_OR_RETURN(log_, absl::IsAlreadyExists(log.status()) ? Log::open(options_.root_url)
                                                                    : std::move(log));
    }
    planned_snapshot_ = {};
    return log_->append_if_needed([&](const proto::DatasetSnapshot& head) {
      Changes changes(1);
      *changes[0].mutable_configure() = update_settings(head.settings());
      if (changes[0].configure().SerializeAsString() == head.settings().SerializeAsString()) {
        changes.clear();
      }
      return changes;
    });
  }

  bool needs_second_pass(const PartitionResult& result) const {
    const proto::Partition* const partition = dataset::find_partition(get_snapshot(), result.name);
    return result.status.ok() && result.version < get_snapshot().version() &&
           partition != nullptr && dataset::count_pending_files(*partition) > 0;
  }

  Status find_delayed_error(PartitionTarget target) const {
    const auto attempt = options_.delayed_attempts.find(target.name);
    if (attempt == options_.delayed_attempts.end()) return {};
    target.is_only_listed = true;
    FileCache cache;
    RS_ASSIGN_OR_RETURN(const PartitionPlan plan, plan_target(options_.root_url, get_snapshot(),
                                                              target, cache, stop_.get_token()));
    return plan.listing_hash == attempt->second.listing_hash ? attempt->second.error : Status();
  }

  void skip_later_targets(size_t index) {
    const Status cause = make_error(StatusCode::kUnavailable,
                                    "not started, because the outcome for partition={} is unknown",
                                    targets_[index].name);
    bool can_record = !options_.is_dry_run;
    // The first has recorded its plan, unless it needed the cluster to end an open transaction.
    const bool is_recorded =
        dataset::find_open_transaction(get_snapshot(), targets_[index].name) == nullptr;
    for (size_t later = index + (is_recorded ? 1 : 0); later < targets_.size(); ++later) {
      const PartitionTarget& target = targets_[later];
      if (later > index && result_.partitions[later].is_requested)
        result_.partitions[later].status = cause;
      if (!can_record || stop_.get_token().stop_requested() || !target.refusal.ok() ||
          !check_target_mounts(target, get_snapshot()).ok()) {
        continue;
      }
      // Each request would wait for the end of an outage of the storage.
      can_record = !absl::IsUnavailable(
          record_unreached_partition(*log_, cluster_, target, cause, stop_.get_token()));
    }
  }

  // The listing of an absent mount must not outlast the absence.
  Result<PartitionPlan> make_early_plan(const PartitionTarget& target) const {
    const auto has_mounts = [&] { return check_target_mounts(target, get_snapshot()).ok(); };
    if (!options_.delayed_attempts.contains(target.name) && has_mounts()) {
      Result<PartitionPlan> plan = make_first_plan(*log_, cluster_, target, stop_.get_token());
      if (has_mounts()) return plan;
    }
    return absl::CancelledError("the partition is planned in its turn");
  }

  // Returns false if it has stopped early.
  bool sync_targets(bool is_second_pass) {
    std::optional<EarlyPlans> early_plans;
    if (!is_second_pass && !options_.is_dry_run) {
      early_plans.emplace(*log_, targets_, std::bind_front(&DatasetSync::make_early_plan, this));
    }
    for (size_t index = 0; index < targets_.size(); ++index) {
      const PartitionTarget& target = targets_[index];
      PartitionResult& result = result_.partitions[index];
      if (is_second_pass && !needs_second_pass(result)) continue;
      result.status = stop_.get_stop_reason();
      result.has_unknown_job = !result.status.ok();
      result.status.Update(target.refusal);
      result.status.Update(find_delayed_error(target));
      result.status.Update(check_target_mounts(target, get_snapshot()));
      if (result.status.ok() && options_.is_dry_run) {
        FileCache cache;
        const Result<PartitionPlan> plan =
            plan_target(options_.root_url, get_snapshot(), target, cache, stop_.get_token());
        result.status = plan.ok() ? plan->refusal : plan.status();
        if (plan.ok()) result.add_plan(*plan);
      } else if (result.status.ok()) {
        sync_partition(*log_, cluster_, target, stop_.get_token(), result,
                       early_plans ? early_plans->take_plan(index) : std::nullopt);
      }
      if (result.has_unknown_job) {
        if (!is_second_pass) skip_later_targets(index);
        return false;
      }
      result.status.Update(check_target_mounts(target, get_snapshot()));
    }
    return true;
  }

  // The files are committed, so a failure only delays the merge.
  void merge_late_outputs() {
    if (options_.is_dry_run ||
        std::ranges::any_of(result_.partitions, &PartitionResult::has_unknown_job))
      return;
    for (size_t index = 0; index < targets_.size(); ++index) {
      if (targets_[index].is_preparation || !result_.partitions[index].status.ok()) continue;
      // Each merge that fails adds two log entries, so only a new output causes another.
      const bool may_be_interrupted =
          !options_.is_quick_round &&
          dataset::find_open_compaction(get_snapshot(), targets_[index].name) != nullptr;
      if (result_.partitions[index].jobs.empty() && !may_be_interrupted) continue;
      const int32_t priority = std::max(options_.job.priority, INT32_MIN + 1) - 1;
      const Status status = compact_late_outputs(*log_, cluster_, targets_[index].name, priority);
      if (status.ok()) continue;
      console::print_warning(fmt::format("the late outputs of partition={} are not merged: {}",
                                         targets_[index].name, get_message(status)));
      if (console::get_exit_status(status) == console::ExitStatus::kUnknown) return;
    }
  }

  bool needs_output_check(const PartitionTarget& target) const {
    const proto::Partition* const partition = dataset::find_partition(get_snapshot(), target.name);
    if (target.is_preparation || partition == nullptr) return false;
    return !options_.is_quick_round ||
           std::ranges::count(partition->pending_files(), proto::PendingFile::DAMAGED,
                              &proto::PendingFile::reason) > 0;
  }

  OutputCheckOptions make_check_options() const {
    const bool reads_records = !options_.is_dry_run && !options_.is_quick_round;
    OutputCheckOptions options{.verified_bytes = reads_records ? verified_bytes_ : 0,
                               .records_damage = !options_.is_dry_run};
    for (size_t index = 0; index < targets_.size(); ++index) {
      if (needs_output_check(targets_[index])) options.partition_names.insert(targets_[index].name);
      for (const proto::JobStatus& job : result_.partitions[index].jobs) {
        options.verified_job_ids.insert(job.job_id());
      }
    }
    const auto night = std::ranges::find(targets_, true, &PartitionTarget::is_primary);
    if (options_.night && night != targets_.end() && reads_records && !options_.verified_bytes) {
      options.fully_read_paths = list_recent_outputs(get_snapshot(), night->name);
    }
    return options;
  }

  Status check_live_outputs() {
    if (!log_ || std::ranges::any_of(result_.partitions, &PartitionResult::has_unknown_job))
      return {};
    std::vector<CheckedOutput> early_outputs;
    if (early_check_) early_outputs = std::move(*early_check_).wait_for_outputs();
    RS_ASSIGN_OR_RETURN(
        auto errors, check_outputs(*log_, make_check_options(), stop_.get_token(), early_outputs));
    for (PartitionResult& result : result_.partitions) result.status.Update(errors[result.name]);
    return {};
  }

  // A command without --input that has a file's URL in --allow-overlap is run to add that file.
  Status check_admitted_files(const PartitionTarget& target, const PartitionResult& result) const {
    if (!has_only_recorded_inputs(options_)) return {};
    for (const std::string& url : result.withdrawn_urls) {
      if (!has_exact_url(target.request.input_options().overlap_patterns(), url)) continue;
      return make_path_error(StatusCode::kFailedPrecondition, url,
                             "path={} is in --allow-overlap, but its content is withdrawn, so the "
                             "dataset lacks its records; to add them, run `rangesort dataset "
                             "restore {} --file {}`, and repeat only this command",
                             url, quote_argument(options_.root_url),
                             quote_argument(escape_glob(url)));
    }
    return {};
  }

  void check_result(const PartitionTarget& target, PartitionResult& result) {
    const proto::Partition* const partition = dataset::find_partition(get_snapshot(), target.name);
    const bool has_outputs = partition != nullptr && !partition->outputs().empty();
    if (!result.status.ok() || target.is_preparation) return;
    if (!result.deleted_paths.empty()) {
      result.status = make_error(
          StatusCode::kDataLoss,
          "output={0} was deleted, so reads of it fail; sort it again with `dataset sync --rebuild "
          "{1}`, or give it up with `dataset expire --partition {1}`",
          storage::join_url(options_.root_url, *result.deleted_paths.begin()),
          quote_argument(escape_glob(target.name)));
    } else if (options_.night && target.is_primary && !has_outputs && !result.has_input &&
               result.action < PartitionResult::Action::kSort &&
               (partition == nullptr || !partition->is_expired())) {
      result.status = attach_reason(
          make_error(StatusCode::kInvalidArgument,
                     "input={}: has no records; pass --allow-empty to accept an empty night",
                     fmt::join(target.request.input_urls(), " ")),
          kReasonNoFiles);
    }
    result.status.Update(check_admitted_files(target, result));
    if (!has_outputs || !target.request.has_expected_record_count() || options_.is_dry_run) return;
    const uint64_t record_count = dataset::sum_live_totals(*partition).record_count();
    const uint64_t expected_count = target.request.expected_record_count();
    if (record_count == expected_count ||
        partition->outputs(0).totals().record_count() == expected_count)
      return;
    result_.warnings.push_back(
        fmt::format("partition={} has record_count={}, not --expect-records={}", target.name,
                    record_count, expected_count));
  }

  const SyncOptions& options_;
  client::SignalStopSource& stop_;
  JobCluster cluster_;
  std::optional<Log> log_;
  proto::DatasetSnapshot
      planned_snapshot_;  // With the command's settings, until they are recorded.
  std::vector<PartitionTarget> targets_;
  std::string series_;
  std::optional<std::vector<std::string>> current_templates_;
  uint64_t verified_bytes_ = 0;
  SyncResult result_;
  std::optional<EarlyOutputCheck> early_check_;
};

}  // namespace

void apply_settings(const SyncOptions& options, proto::DatasetSettings& settings) {
  if (options.identity_scope) settings.set_identity_scope(*options.identity_scope);
  if (options.correction_method) {
    settings.set_correction_method(*options.correction_method);
    settings.set_allows_retractions(true);
  }
  if (options.retention_ms) settings.set_retention_ms(*options.retention_ms);
  auto& mounts = *settings.mutable_input_mounts();
  mounts.erase(std::remove_if(mounts.begin(), mounts.end(),
                              [&](const proto::MountPoint& mount) {
                                return std::ranges::count(options.forgotten_mounts, mount.path()) >
                                       0;
                              }),
               mounts.end());
  auto& inputs = *settings.mutable_input_templates();
  const auto is_forgotten = [&](const proto::InputTemplate& input) {
    return std::ranges::count(options.forgotten_templates, input.text()) > 0;
  };
  inputs.erase(std::remove_if(inputs.begin(), inputs.end(), is_forgotten), inputs.end());
}

Result<SyncResult> sync_dataset(const SyncOptions& options, const ClusterOptions& cluster_options,
                                client::SignalStopSource& stop) {
  if (options.job.prepare && cluster_options.is_local()) {
    return absl::InvalidArgumentError("--prepare needs a running cluster; add --coordinator");
  }
  // Invalid options must not leave a dataset.
  client::JobOptions job = options.job;
  job.input_urls = {options.root_url};
  job.input_list_file.clear();
  job.output_url = options.root_url;
  RS_RETURN_IF_ERROR(client::make_job_request(job).status());
  if (job.max_bad_record_count > 0) {
    return absl::InvalidArgumentError(
        "--max-bad-records does not apply to a dataset, which holds only whole files; "
        "--max-bad-files leaves a file pending until it is repaired");
  }
  return DatasetSync(options, cluster_options, stop).sync_dataset();
}

}  // namespace rangesort::sync
