#include "scheduler/jobs/run_storage.h"

#include <algorithm>
#include <tuple>

#include "proto/run_storage.h"

namespace rangesort::scheduler {
namespace {

// The second keeps the worker's link busy while the report of the first is on its way.
constexpr size_t kMaxUploadsPerWorker = 2;
// An object that can be attached, but not read, would otherwise abort each rerun of its run.
constexpr uint32_t kMaxReadFailureCount = 3;

// Without `object`, the run no longer has one.
void log_object(Context& context, const proto::JobRecord& job, RunName name,
                const proto::RunObject* object) {
  proto::LogRecord record;
  record.mutable_run_object_change()->set_run_name(name);
  if (object != nullptr) *record.mutable_run_object_change()->mutable_object() = *object;
  context.update_job(job, std::move(record));
}

}  // namespace

const proto::JobRecord* record_run_objects(Context& context, const proto::WorkerMessage& message) {
  const proto::RunStorageReport& report = message.run_storage_report();
  std::vector<const proto::StoredRun*> runs;
  for (const proto::StoredRun& run : message.result().stored_runs()) runs.push_back(&run);
  for (const proto::StoredRun& run : message.inventory().runs()) runs.push_back(&run);
  if (report.is_upload()) runs.push_back(&report.run());
  std::erase_if(runs, [](const proto::StoredRun* run) { return !run->has_object(); });
  if (runs.empty()) return nullptr;
  const uint64_t run_set_id =
      message.has_inventory() ? message.inventory().run_set_id() : report.run_set_id();
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    if (message.has_result() ? job.job_id() != message.result().attempt().job_id()
                             : job.run_set_id() != run_set_id) {
      continue;
    }
    if (job.released()) return &job;
    for (const proto::StoredRun* run : runs) {
      if (run->min_key().empty() && !job.run_objects().contains(run->name())) {
        log_object(context, job, run->name(), &run->object());
      }
    }
  }
  return nullptr;
}

void send_run_storage_request(Context& context, const proto::JobRecord& job, const Worker& worker,
                              proto::RunStorageRequest request) {
  request.set_run_set_id(job.run_set_id());
  request.set_run_directory_url(proto::get_run_directory_url(job));
  proto::CoordinatorMessage message;
  *message.mutable_run_storage_request() = std::move(request);
  context.send_message(worker.session_id, std::move(message));
}

bool RunStorage::is_healthy(WorkerIndex index) const {
  const WorkerHealth& health = job_.cluster.health;
  return health.get_health(index).runs == Availability::kAvailable &&
         health.get_health(index).is_responsive() && !health.is_heartbeat_late(index) &&
         !job_.cluster.workers.get_worker(index).draining;
}

// Returns nothing unless the run needs an object.
std::optional<WorkerIndex> RunStorage::find_uploader(RunName name) const {
  if (!proto::has_run_storage(job_.job) || has_object(name) || job_.job.phase() == proto::COMMIT) {
    return std::nullopt;
  }
  const std::optional<WorkerIndex> holder = runs_.find_best_holder(name);
  const bool needs_object =
      holder && (uploads_all_runs_ || job_.cluster.workers.get_worker(*holder).draining) &&
      runs_.get_availability(name) == Availability::kAvailable && !has_failed(*holder) &&
      !catalog_.is_partial_copy(name, *holder);
  return needs_object ? holder : std::nullopt;
}

bool RunStorage::replaces_map(RunName name) const {
  if (has_object(name)) {
    const auto attachment = attachments_.find(name);
    return attachment == attachments_.end() || !attachment->second.is_overdue;
  }
  const std::optional<WorkerIndex> uploader = find_uploader(name);
  return uploader && job_.cluster.workers.get_worker(*uploader).draining;
}

bool RunStorage::needs_no_holder(RunName name) const {
  const auto attachment = attachments_.find(name);
  return has_object(name) && attachment != attachments_.end() && !attachment->second.target &&
         !attachment->second.is_overdue;
}

// A run that exceeds the free space uncompressed may still fit, so maps try scratch alone after a
// failure.
std::string RunStorage::choose_map_directory() const {
  const bool is_used = is_scratch_replaced() || job_.context.get_now() >= map_retry_time_;
  return is_used ? proto::get_run_directory_url(job_.job) : "";
}

void RunStorage::record_map_failure() {
  map_retry_time_ = job_.context.get_now() + kPolicy.storage_outage_timeout;
}

bool RunStorage::try_replace_scratch(Instant start_time) {
  if (!proto::has_run_storage(job_.job)) return false;
  if (!scratch_shortage_time_) scratch_shortage_time_ = job_.context.get_now();
  return start_time <= *scratch_shortage_time_;
}

void RunStorage::update_run(RunName name) {
  if (const std::optional<WorkerIndex> uploader = find_uploader(name)) {
    uploads_[*uploader].queued_names.insert(name);
  }
  if (!has_object(name) || job_.job.phase() == proto::COMMIT) {
    attachments_.erase(name);
    return;
  }
  const std::vector<WorkerIndex>& holders = runs_.get_holders(name);
  // A holder whose heartbeat was only late serves again, since a substitute must read the store.
  const auto healthy = std::ranges::min_element(holders, {}, [&](WorkerIndex holder) {
    return std::pair(!is_healthy(holder), substitutes_.contains({name, holder}));
  });
  if (healthy == holders.end() || !is_healthy(*healthy)) {
    has_unassigned_attachment_ |= attachments_.try_emplace(name).second;
    return;
  }
  if (const auto entry = attachments_.find(name);
      entry != attachments_.end() && !entry->second.is_move) {
    attachments_.erase(entry);
  }
  // A late heartbeat does not lower a holder's rank.
  if (const WorkerIndex index = *healthy; index != runs_.find_best_holder(name)) {
    runs_.remove_copy(name, index);
    runs_.add_copy(name, index);
  }
}

void RunStorage::mark_runs_changed(WorkerIndex index) {
  for (const RunName name : runs_.get_runs_on(index)) runs_.mark_changed(name);
}

void RunStorage::handle_worker_changed(const Worker& worker) {
  losses_.record_worker(job_.context.get_now(), job_.job, worker.index,
                        worker.draining || !job_.cluster.is_responsive(worker.index));
  if (worker.is_connected()) return;
  uploads_.erase(worker.index);
  retry_times_.erase(worker.index);
  late_indexes_.erase(worker.index);
  for (auto& [name, attachment] : attachments_) {
    if (attachment.target != worker.index) continue;
    attachment.target.reset();
    has_unassigned_attachment_ = true;
  }
}

void RunStorage::record_failure(const Worker& worker, RunName name, const std::string& error) {
  job_.context.record_event(
      job_.job, "run_storage_failed",
      fmt::format("run_name={:016x} worker_id={}: {}", name, worker.get_id(), error));
  retry_times_[worker.index] = job_.context.get_now() + kPolicy.exclusion_duration;
  mark_runs_changed(worker.index);
}

bool RunStorage::handle_report(const Worker& worker, const proto::RunStorageReport& report) {
  const RunName name = report.run().name();
  runs_.mark_changed(name);
  if (report.is_upload()) {
    const auto uploads = uploads_.find(worker.index);
    if (uploads != uploads_.end() && uploads->second.request_times.erase(name) > 0 &&
        !report.error().empty()) {
      record_failure(worker, name, report.error());
    }
    return false;
  }
  if (report.error().empty()) {
    if (const auto entry = attachments_.extract(name); !entry || !entry.mapped().is_move)
      substitutes_.insert({name, worker.index});
    google::protobuf::RepeatedPtrField<proto::StoredRun> runs;
    *runs.Add() = report.run();
    catalog_.add_stored_runs(worker, runs);
    return false;
  }
  const auto attachment = attachments_.find(name);
  const bool is_reply =
      attachment != attachments_.end() && attachment->second.target == worker.index;
  const bool is_lost = !is_reply && runs_.get_runs_on(worker.index).contains(name);
  if (!is_reply && !is_lost) return false;
  record_failure(worker, name, report.error());
  if (report.is_damaged()) retry_times_.erase(worker.index);
  if (!has_object(name) || job_.job.run_objects().at(name).url() != report.run().object().url()) {
    if (is_reply) attachments_.erase(attachment);
  } else if (report.is_damaged() ||
             (is_lost && ++read_failure_counts_[name] >= kMaxReadFailureCount)) {
    log_object(job_.context, job_.job, name, nullptr);
    read_failure_counts_.erase(name);
  } else {
    attachments_[name] = {.time = job_.context.get_now() + kPolicy.max_retry_delay,
                          .is_overdue = true};
  }
  return is_lost;
}

void RunStorage::expire_requests() {
  const Instant now = job_.context.get_now();
  std::erase_if(attachments_,
                [&](const auto& entry) { return !catalog_.find_split_of_run(entry.first); });
  for (auto& [name, attachment] : attachments_) {
    if (attachment.target && (!job_.cluster.is_responsive(*attachment.target) ||
                              job_.cluster.health.is_heartbeat_late(*attachment.target))) {
      attachment.target.reset();
    }
    has_unassigned_attachment_ |= !attachment.target;
    if (attachment.target && now - attachment.time > kPolicy.work_loss_timeout &&
        !std::exchange(attachment.is_overdue, true)) {
      runs_.mark_changed(name);
    }
  }
  std::erase_if(retry_times_, [&](const auto& entry) {
    if (now >= entry.second) mark_runs_changed(entry.first);
    return now >= entry.second;
  });
  for (const auto& [index, uploads] : uploads_) {
    for (const auto& [name, request_time] : uploads.request_times) {
      if (now - request_time <= kPolicy.hang_timeout || has_failed(index)) continue;
      record_failure(job_.cluster.workers.get_worker(index), name, "its upload hangs");
    }
  }
}

void RunStorage::handle_tick() {
  const proto::JobRecord& job = job_.job;
  if (!proto::has_run_storage(job) && job.run_objects().empty()) return;
  expire_requests();
  const LossForecast::Outlook outlook = proto::has_run_storage(job) && !uploads_all_runs_
                                            ? losses_.compute_outlook(job, job_.cluster)
                                            : LossForecast::Outlook();
  const bool starts_uploads = outlook.favors_uploads;
  if (starts_uploads) {
    uploads_all_runs_ = true;
    job_.context.record_event(job, "runs_uploaded",
                              "workers keep being lost, so all runs are copied to run_storage=" +
                                  job.request().run_storage_url());
  }
  has_high_loss_rate_ |= outlook.has_high_rate;
  if (has_high_loss_rate_ && losses_.has_confirmed_losses(job_.cluster)) {
    job_.cluster.health.expect_losses();
  }
  for (const WorkerIndex index : catalog_.get_store_readers())
    job_.cluster.health.get_serving().record_store_reads(index);
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (!worker.is_connected()) continue;
    // An attachment costs one request, so it does not wait until a silent holder is suspect.
    const bool has_changed = job_.cluster.health.is_heartbeat_late(worker.index)
                                 ? late_indexes_.insert(worker.index).second
                                 : late_indexes_.erase(worker.index) > 0;
    if (starts_uploads || (has_changed && !job.run_objects().empty())) {
      mark_runs_changed(worker.index);
    }
  }
}

void RunStorage::request_attachments(std::map<WorkerIndex, proto::RunStorageRequest>& requests) {
  std::map<WorkerIndex, size_t> pending_counts;
  for (const auto& [name, attachment] : attachments_) {
    if (attachment.target) ++pending_counts[*attachment.target];
  }
  // Whether the worker is unhealthy, whether it has failed, and its number of runs.
  std::set<std::tuple<bool, bool, size_t, WorkerIndex>> targets;
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    const WorkerIndex index = worker.index;
    if (!job_.cluster.is_responsive(index) || job_.cluster.health.is_heartbeat_late(index) ||
        job_.cluster.health.get_health(index).runs == Availability::kLost ||
        worker.was_told_to_exit) {
      continue;
    }
    targets.emplace(!is_healthy(index) || job_.cluster.workers.has_unroutable_address(worker),
                    has_failed(index), runs_.get_runs_on(index).size() + pending_counts[index],
                    index);
  }
  for (auto& [name, attachment] : attachments_) {
    if (attachment.target || job_.context.get_now() < attachment.time || !has_object(name))
      continue;
    const std::optional<uint32_t> split_index = catalog_.find_split_of_run(name);
    const auto target = std::ranges::find_if(targets, [&, name = name](const auto& entry) {
      return !runs_.get_runs_on(std::get<3>(entry)).contains(name);
    });
    if (!split_index || target == targets.end() ||
        (!is_healthy(std::get<3>(*target)) &&
         runs_.get_availability(name) != Availability::kLost)) {
      continue;
    }
    auto entry = targets.extract(target);
    ++std::get<2>(entry.value());
    attachment.target = std::get<3>(entry.value());
    attachment.time = job_.context.get_now();
    targets.insert(std::move(entry));
    proto::StoredRun& run = *requests[*attachment.target].add_attached_runs();
    run.set_name(name);
    run.set_split_id(catalog_.get_entry(*split_index).split.id());
    *run.mutable_object() = job_.job.run_objects().at(name);
    run.set_stored_bytes(run.object().size_bytes());
  }
}

void RunStorage::request_uploads(std::map<WorkerIndex, proto::RunStorageRequest>& requests) {
  for (auto entry = uploads_.begin(); entry != uploads_.end();) {
    auto& [index, uploads] = *entry;
    while (uploads.request_times.size() < kMaxUploadsPerWorker && !uploads.queued_names.empty()) {
      const RunName name = uploads.queued_names.extract(uploads.queued_names.begin()).value();
      if (find_uploader(name) == index &&
          uploads.request_times.emplace(name, job_.context.get_now()).second) {
        requests[index].add_uploaded_run_names(name);
      }
    }
    entry = uploads.request_times.empty() ? uploads_.erase(entry) : std::next(entry);
  }
}

void RunStorage::send_requests() {
  std::map<WorkerIndex, proto::RunStorageRequest> requests;
  if (std::exchange(has_unassigned_attachment_, false)) request_attachments(requests);
  request_uploads(requests);
  for (auto& [index, request] : requests) {
    send_run_storage_request(job_.context, job_.job, job_.cluster.workers.get_worker(index),
                             std::move(request));
  }
}

}  // namespace rangesort::scheduler
