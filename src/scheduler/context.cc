#include "scheduler/context.h"

#include <algorithm>

#include "proto/persistent_state.h"

namespace rangesort::scheduler {
namespace {

// Every snapshot of the log repeats the events of all retained jobs.
constexpr int kMaxEventsPerJob = 2000;
// A pass over this many files and splits takes about 0.1 s. See journal/ten-times-the-cluster.md.
constexpr uint32_t kMinLongStepItemCount = 100'000;
constexpr std::string_view kEventsOmittedType = "events_omitted";

std::string format_log_line(const proto::JobRecord& job, std::string_view type,
                            std::string_view message) {
  return fmt::format("{} job_id={} {}", type, job.job_id(), message);
}

}  // namespace

const char* get_event_name(LifecycleEvent type) {
  switch (type) {
    case LifecycleEvent::kSubmitted:
      return "job_submitted";
    case LifecycleEvent::kResumed:
      return "job_resumed";
    case LifecycleEvent::kPrepared:
      return "job_prepared";
    case LifecycleEvent::kSucceeded:
      return "job_succeeded";
    case LifecycleEvent::kFailed:
      return "job_failed";
    case LifecycleEvent::kCancelled:
      return "job_cancelled";
    case LifecycleEvent::kExpired:
      return "job_expired";
  }
  __builtin_unreachable();
}

// A pause of the coordinator counts against no operation.
void Context::set_time(int64_t now_ms) {
  const Instant now{Duration(now_ms)};
  const Duration gap = now - std::exchange(now_, now);
  if (gap <= kPolicy.max_tick_gap) return;
  for (auto& [job_id, state] : output_states_) {
    state.start_time += gap;
    if (state.first_error_time) *state.first_error_time += gap;
    if (state.first_listing_error_time) *state.first_listing_error_time += gap;
  }
}

void Context::record_long_step(const proto::JobRecord& job) {
  if (job.packed_inputs().file_count() + job.splits_size() >= kMinLongStepItemCount) {
    deferred_tick_count_ = 2;
  }
}

void Context::send_message(SessionId session_id, proto::CoordinatorMessage message) {
  add_effect(SendMessage{session_id,
                         std::make_shared<const proto::CoordinatorMessage>(std::move(message))});
}

uint64_t Context::append_record(proto::LogRecord record) {
  proto::apply_log_record(record, state_);
  add_effect(AppendRecord{++last_sequence_, std::move(record)});
  return last_sequence_;
}

uint64_t Context::update_job(const proto::JobRecord& job, proto::LogRecord record) {
  record.set_job_id(job.job_id());
  // On a store, a staged file may be a published one. On POSIX, that has a link of its own.
  const bool may_discard_files = (record.has_seal() || record.plan_change().has_plan() ||
                                  record.request_change().discards_plan()) &&
                                 !job.accepted_files().empty() &&
                                 !proto::is_published_in_place(job);
  if (!may_discard_files) return append_record(std::move(record));
  std::vector<std::string> urls;
  for (const auto& [index, file] : job.accepted_files()) {
    urls.push_back(file.url());
    if (file.has_block_checksums_url()) urls.push_back(file.block_checksums_url());
    if (!file.sources().url().empty()) urls.push_back(file.sources().url());
  }
  const uint64_t sequence = append_record(std::move(record));
  if (job.accepted_files().empty()) {
    run_when_durable(
        [this, job_id = job.job_id(), urls = std::move(urls)] { discarded_urls_[job_id] = urls; });
  }
  return sequence;
}

void Context::record_event(const proto::JobRecord& job, std::string type, std::string message) {
  add_effect(WriteLogLine{format_log_line(job, type, message)});
  if (job.events_size() < kMaxEventsPerJob) {
    return append_event(job, std::move(type), std::move(message));
  }
  const auto is_omission = [](const proto::JobEvent& event) {
    return event.type() == kEventsOmittedType;
  };
  if (std::any_of(job.events().begin() + kMaxEventsPerJob, job.events().end(), is_omission)) return;
  append_event(job, std::string(kEventsOmittedType),
               fmt::format("after event_count={}, only events of type job_* are recorded; the "
                           "coordinator's log has all",
                           kMaxEventsPerJob));
}

void Context::record_event(const proto::JobRecord& job, LifecycleEvent type, std::string message) {
  add_effect(WriteLogLine{format_log_line(job, get_event_name(type), message)});
  append_event(job, get_event_name(type), std::move(message));
}

void Context::append_event(const proto::JobRecord& job, std::string type, std::string message) {
  proto::LogRecord record;
  proto::JobEvent& event = *record.mutable_event();
  event.set_unix_ms(convert_to_unix_ms(now_));
  event.set_type(std::move(type));
  event.set_message(std::move(message));
  update_job(job, std::move(record));
}

void Context::run_when_durable(std::function<void()> action) {
  if (is_durable(last_sequence_) && deferred_actions_.empty()) return action();
  deferred_actions_.emplace_back(last_sequence_, std::move(action));
}

void Context::handle_log_durable(uint64_t sequence) {
  durable_sequence_ = std::max(durable_sequence_, sequence);
  log_error_ = Status();
  while (!deferred_actions_.empty() && is_durable(deferred_actions_.front().first)) {
    const std::function<void()> action = std::move(deferred_actions_.front().second);
    deferred_actions_.pop_front();
    action();
  }
}

std::optional<OutputResult> Context::poll_output_operation(
    const proto::JobRecord& job, OutputOperation::Kind kind,
    std::optional<SteadyTime> listing_expiry_time, const std::optional<storage::FileInfo>& permit) {
  OutputState& state = output_states_[job.job_id()];
  if (state.result && state.kind == kind) {
    if (state.has_unknown_publication) return std::exchange(state.result, std::nullopt);
    return std::move(output_states_.extract(job.job_id()).mapped().result);
  }
  // No size predicts how long a listing of the input takes.
  if (state.in_flight && now_ - state.start_time > kPolicy.storage_outage_timeout &&
      (state.kind != OutputOperation::Kind::kListInput ||
       kind == OutputOperation::Kind::kCleanUp)) {
    return OutputResult{.status = make_overdue_error(state), .was_repeated = true};
  }
  if (state.in_flight || now_ < state.retry_time) return std::nullopt;
  // A successor may have ended the job, and deleted its staging directory.
  if (kind == OutputOperation::Kind::kPrepare && is_log_blocked()) return std::nullopt;
  if (now_ - state.retry_time > kPolicy.storage_outage_gap) {
    state.first_error_time = state.first_listing_error_time = std::nullopt;
  }
  state.start_time = now_;
  state.kind = kind;
  state.in_flight = true;
  state.result.reset();
  OutputOperation operation{
      .kind = kind, .listing_expiry_time = listing_expiry_time, .permit = permit};
  operation.pending_listing = std::exchange(state.pending_listing, std::nullopt);
  const bool needs_whole_job = kind == OutputOperation::Kind::kClaim ||
                               kind == OutputOperation::Kind::kCheck ||
                               kind == OutputOperation::Kind::kPublish;
  if (needs_whole_job) {
    operation.job = job;
    operation.job.clear_run_objects();
  } else {
    operation.job.set_job_id(job.job_id());
    operation.job.set_state(job.state());
    operation.job.set_staging_url(job.staging_url());
    operation.job.set_output_parent_version(job.output_parent_version());
    operation.job.set_phase(job.phase());
    operation.job.set_publication_index(job.publication_index());
    operation.job.set_retains_metadata(job.retains_metadata());
    if (job.has_commit_decided()) operation.job.set_commit_decided(job.commit_decided());
    *operation.job.mutable_request() = job.request();
    *operation.job.mutable_former_run_storage_urls() = job.former_run_storage_urls();
    // No client waits for a run storage without known objects. The delayed cleanup looks there.
    if (!job.cleaned_up()) operation.job.mutable_request()->clear_run_storage_url();
    *operation.job.mutable_committed_url_hashes() = job.committed_url_hashes();
  }
  if (kind == OutputOperation::Kind::kPrepare && job.has_commit_decided()) {
    *operation.job.mutable_accepted_files() = job.accepted_files();
  } else if (kind == OutputOperation::Kind::kPrepare && !job.accepted_files().empty()) {
    // One file shows whether the staging directory is on an absent mount.
    operation.job.mutable_accepted_files()->insert(*job.accepted_files().begin());
  }
  if (kind == OutputOperation::Kind::kPrepare || kind == OutputOperation::Kind::kCleanUp) {
    if (auto entry = discarded_urls_.extract(job.job_id())) {
      operation.discarded_urls = std::move(entry.mapped());
    }
  }
  if (auto entry = unaccepted_urls_.extract(job.job_id())) {
    operation.unaccepted_urls = std::move(entry.mapped());
  }
  if (kind == OutputOperation::Kind::kCleanUp && job.state() != proto::SUCCEEDED) {
    const proto::JobRecord& latest = *find_latest_job(job.request().output_url());
    operation.keeps_unfinished_marker = job.state() == proto::FAILED && &latest == &job;
    operation.aborts_transaction = &latest == &job || latest.request().dataset().transaction_id() !=
                                                          job.request().dataset().transaction_id();
  }
  if (kind == OutputOperation::Kind::kListInput) {
    operation.job.set_input_change_count(job.input_change_count());
    *operation.job.mutable_packed_inputs() = job.packed_inputs();
    *operation.job.mutable_splits() = job.splits();
    *operation.job.mutable_mapped_splits() = job.mapped_splits();
    *operation.job.mutable_provenance()->mutable_inherited_sources() =
        job.provenance().inherited_sources();
  }
  // A job that was migrated in its commit has no splits, and its digests in its list of files.
  operation.lacks_digests =
      (needs_whole_job || kind == OutputOperation::Kind::kListInput) && job.has_plan();
  add_effect(std::move(operation));
  return std::nullopt;
}

const proto::JobRecord* Context::find_latest_job(const std::string& output_url) const {
  const auto& jobs = get_state().jobs();
  const auto match = std::find_if(jobs.rbegin(), jobs.rend(), [&](const proto::JobRecord& job) {
    return job.request().output_url() == output_url;
  });
  return match == jobs.rend() ? nullptr : &*match;
}

void Context::handle_output_result(const std::string& job_id, OutputResult result) {
  OutputState& state = output_states_.at(job_id);
  state.in_flight = false;
  const Status error = result.status.ok() ? result.input_changes.status() : result.status;
  if (result.status.ok() && !state.has_unknown_publication) state.first_error_time.reset();
  std::optional<Instant>& first_time =
      result.status.ok() ? state.first_listing_error_time : state.first_error_time;
  if (absl::IsUnavailable(error) &&
      now_ - first_time.value_or(now_) < kPolicy.storage_outage_timeout) {
    state.last_error = error;
    state.is_listing_slow = result.pending_listing.has_value();
    state.pending_listing = std::move(result.pending_listing);
    if (!first_time) first_time = now_;
    state.retry_time = now_ + kPolicy.output_retry_delay;
    state.has_unknown_publication |= state.kind == OutputOperation::Kind::kPublish;
    return;
  }
  state.has_unknown_publication &= state.kind == OutputOperation::Kind::kCheck &&
                                   result.status.ok() &&
                                   result.manifest == OutputResult::Manifest::kAbsent;
  state.retry_time = now_;
  state.first_listing_error_time.reset();
  state.result.emplace(std::move(result)).was_repeated = !state.last_error.ok();
}

bool Context::has_output_operation(const std::string& job_id) const {
  const auto state = output_states_.find(job_id);
  return state != output_states_.end() && (state->second.in_flight || state->second.result);
}

bool Context::has_overdue_listing(const std::string& job_id) const {
  const auto state = output_states_.find(job_id);
  return state != output_states_.end() && state->second.in_flight &&
         state->second.kind == OutputOperation::Kind::kListInput &&
         now_ - state->second.start_time > kPolicy.storage_outage_timeout;
}

Status Context::make_overdue_error(const OutputState& state) const {
  return make_error(StatusCode::kUnavailable, "{} has not ended after seconds={}",
                    state.kind == OutputOperation::Kind::kListInput ? "the listing of the input"
                                                                    : "an operation on the output",
                    std::chrono::floor<std::chrono::seconds>(now_ - state.start_time).count());
}

Status Context::get_storage_error(const std::string& job_id) const {
  const auto entry = output_states_.find(job_id);
  if (!log_error_.ok() || entry == output_states_.end()) return log_error_;
  const OutputState& state = entry->second;
  const bool is_overdue = state.in_flight && now_ - state.start_time > kPolicy.progress_timeout;
  return is_overdue && state.last_error.ok() ? make_overdue_error(state) : state.last_error;
}

bool Context::has_failed_storage_request(const std::string& job_id) const {
  const auto entry = output_states_.find(job_id);
  return !log_error_.ok() || (entry != output_states_.end() && !entry->second.last_error.ok() &&
                              !entry->second.is_listing_slow);
}

}  // namespace rangesort::scheduler
