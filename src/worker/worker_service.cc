#include "worker/worker_service.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/fault_injection.h"
#include "base/host_name.h"
#include "base/logging.h"
#include "base/random_id.h"
#include "base/refusal_reason.h"
#include "base/resource_limits.h"
#include "base/version.h"
#include "fetch/fetch_limits.h"
#include "net/socket.h"
#include "net/tls_socket.h"
#include "partition/cut_memory.h"
#include "sort/byte_hash.h"
#include "sort/cut_message.h"
#include "storage/retry_status.h"
#include "worker/health_check.h"
#include "worker/process_info.h"
#include "worker/run_inventory.h"

namespace rangesort::worker {
namespace {

// Also that of the disk probe, so a stall is known before reducers report the holder.
constexpr std::chrono::seconds kMaintenancePeriod(1);
// Before the read cache borrows the arena. Exceeds the wait for a next task, since each loan costs
// the page faults of the whole arena.
constexpr std::chrono::milliseconds kMinIdleDuration(500);
// An hour is short beside the default retention of three days.
constexpr uint64_t kPeriodsPerDirectoryScan = 3600;
// Added to --retain-failed, which counts from the end of a job, not from the last use of its runs.
constexpr std::chrono::hours kRetentionMargin(24);
constexpr std::chrono::years kMaxRetention(100);  // A time point spans 292 years.
// One in each period. The last reports the readable runs within the coordinator's
// inventory_timeout of 10 s, after which it would recompute those too.
constexpr uint32_t kMaxInventoryAttemptCount = 8;
// A complete reply follows if the runs become readable while a job waits for scratch.
constexpr uint32_t kMaxLateInventoryAttemptCount = 300;
constexpr std::chrono::milliseconds kClusterQueryInterval(200);
constexpr char kReasonNoLeader[] = "no_leader";
// Holds the key indexes of about 400 MB of the smallest runs. Below 80 MiB of --memory, part of it
// is taken from the read cache.
constexpr uint64_t kMinIndexCacheBytes = 4 * kMiB;

Status check_options(const WorkerOptions& options) {
  if (options.memory_bytes < kMinWorkerMemoryBytes) {
    return make_error(StatusCode::kInvalidArgument, "memory={} is below the minimum of {} bytes",
                      options.memory_bytes, kMinWorkerMemoryBytes);
  }
  if (options.thread_count == 0) {
    return make_error(StatusCode::kInvalidArgument, "threads=0 must be at least 1");
  }
  if (options.scratch_directories.empty()) {
    return make_error(StatusCode::kInvalidArgument, "a worker needs a scratch directory");
  }
  return absl::OkStatus();
}

// Tasks get the part of the open-file limit that connections and open runs leave.
WorkerOptions limit_thread_count(WorkerOptions options) {
  constexpr uint64_t kDescriptorsPerThread = 16;
  const uint64_t open_file_limit = net::raise_open_file_limit();
  const uint64_t max_count = std::max<uint64_t>(open_file_limit / kDescriptorsPerThread, 1);
  if (options.thread_count > max_count) {
    log_warning("threads_reduced thread_count={}: the hard open-file limit (ulimit -Hn) is {}",
                max_count, open_file_limit);
    options.thread_count = max_count;
  }
  return options;
}

uint64_t hash_cuts(const proto::Partitioning& partitioning) {
  uint64_t hash = 0;
  for (const proto::Cut& cut : partitioning.cuts()) {
    const std::string bytes = cut.SerializeAsString();
    hash = sort::hash_bytes(std::as_bytes(std::span(bytes)), hash);
  }
  return hash;
}

}  // namespace

Result<std::unique_ptr<WorkerService>> WorkerService::create(const WorkerOptions& options,
                                                             const std::stop_token& stop_token) {
  RS_RETURN_IF_ERROR(check_options(options));
  // Each malloc arena keeps what its threads have freed, and the default is eight for each CPU.
  ::mallopt(M_ARENA_MAX, static_cast<int>(2 + options.memory_bytes / (512 * kMiB)));
  RS_ASSIGN_OR_RETURN(net::ClusterSecret secret, net::ClusterSecret::load(options.secret_file));
  std::unique_ptr<WorkerService> service(
      new WorkerService(limit_thread_count(options), std::move(secret)));
  RS_RETURN_IF_ERROR(service->parse_addresses());
  RS_RETURN_IF_ERROR(service->open_scratch(stop_token));
  RS_RETURN_IF_ERROR(service->create_components());
  if (!options.http_address.empty()) {
    RS_ASSIGN_OR_RETURN(service->health_server_,
                        start_health_server(options.http_address, service->probe_timer_));
  }
  return service;
}

WorkerService::WorkerService(WorkerOptions options, net::ClusterSecret secret)
    : options_(std::move(options)),
      secret_(std::move(secret)),
      memory_layout_(compute_memory_layout(options_.memory_bytes, options_.thread_count)),
      incarnation_(generate_random_id()),
      probe_timer_(2 * kMaintenancePeriod) {}

Status WorkerService::parse_addresses() {
  RS_ASSIGN_OR_RETURN(coordinator_addresses_,
                      net::parse_address_list(options_.coordinator_addresses));
  for (const net::Address& address : coordinator_addresses_) {
    RS_RETURN_IF_ERROR(secret_.check_address(address));
  }
  if (!options_.listen_address.empty()) {
    RS_ASSIGN_OR_RETURN(listen_address_, net::parse_address(options_.listen_address));
  }
  if (!options_.advertise_address.empty()) {
    RS_ASSIGN_OR_RETURN(advertise_address_, net::parse_address(options_.advertise_address));
  }
  return absl::OkStatus();
}

Status WorkerService::open_scratch(const std::stop_token& stop_token) {
  const auto query_cluster = [this]() -> Result<ClusterMembers> {
    Result<ClusterMembers> members = query_cluster_members(coordinator_addresses_, secret_);
    if (!absl::IsUnavailable(members.status())) return members;
    return attach_reason(members.status(), kReasonNoLeader);
  };
  const std::string& cluster_name =
      options_.cluster_name.empty() ? options_.coordinator_addresses : options_.cluster_name;
  for (bool is_first = true; !stop_token.stop_requested(); is_first = false) {
    Result<std::unique_ptr<ScratchSpace>> scratch = ScratchSpace::open(
        options_.scratch_directories, options_.scratch_limit_bytes, cluster_name, query_cluster);
    if (get_attached_reason(scratch.status()) != kReasonNoLeader) {
      RS_ASSIGN_OR_RETURN(scratch_, std::move(scratch));
      return absl::OkStatus();
    }
    if (is_first) {
      log_warning(
          "coordinator_unavailable: only it can tell whose scratch subdirectory this is: {}",
          get_message(scratch.status()));
    }
    std::this_thread::sleep_for(kClusterQueryInterval);
  }
  return absl::CancelledError("the worker was stopped");
}

Status WorkerService::create_components() {
  const auto report_lost_run = [this](uint64_t run_set_id, uint64_t name, const Status& reason) {
    proto::WorkerMessage message;
    message.mutable_runs_lost()->set_run_set_id(run_set_id);
    message.mutable_runs_lost()->add_run_names(name);
    message.mutable_runs_lost()->set_reason(get_message(reason));
    message.mutable_runs_lost()->set_is_transient(absl::IsUnavailable(reason));
    outbox_.add_message(std::move(message));
  };
  const auto send_report = [this](proto::RunStorageReport report) {
    proto::WorkerMessage message;
    *message.mutable_run_storage_report() = std::move(report);
    outbox_.add_message(std::move(message));
  };
  const auto report_lost_object = [=](uint64_t run_set_id, const proto::StoredRun& run,
                                      const Status& reason) {
    send_report(create_read_report(run_set_id, run, reason));
  };
  const auto report_fetch_problem = [this](const proto::FetchProblem& problem) {
    proto::WorkerMessage message;
    *message.mutable_fetch_problem() = problem;
    outbox_.add_message(std::move(message));
  };
  const MemoryLayout& layout = memory_layout_;
  const fetch::FetchLimits limits(layout.serving_bytes, net::raise_open_file_limit());
  const auto get_read_cache_bytes = [this, limits] {
    // Each load of an attached run has a buffer. The allowance above --memory covers four.
    const uint64_t buffer_bytes = (limits.get_sweep_thread_count(options_.thread_count) - 4) *
                                  (has_run_storage_ ? run::ReadCache::kMaxReadBytes : 0);
    const uint64_t index_bytes = runs_->get_index_cache().get_used_bytes();
    const uint64_t excess_index_bytes =
        index_bytes - std::min(index_bytes, memory_layout_.index_cache_bytes);
    return limits.get_read_cache_bytes(net::TlsSocket::get_instance_count(),
                                       excess_cut_bytes_ + excess_index_bytes + buffer_bytes);
  };
  const auto borrow_arena_bytes = [this] {
    return arena_->lend_idle_memory(run::ReadCache::kMaxBorrowedBytes, kMinIdleDuration,
                                    [this] { runs_->get_read_cache().apply_limits(); });
  };
  abandoned_run_set_ids_ = scratch_->list_abandoned_run_set_ids();
  runs_ = std::make_unique<RunStore>(
      *scratch_, RunStore::Options{
                     .index_cache_bytes = std::max(layout.index_cache_bytes, kMinIndexCacheBytes),
                     .max_open_run_count = net::raise_open_file_limit() / 8,
                     .on_run_lost = report_lost_run,
                     .read_cache_limits = {get_read_cache_bytes, borrow_arena_bytes},
                     .on_object_lost = report_lost_object});
  run_storage_ = std::make_unique<RunStorageClient>(*runs_, send_report);
  RS_ASSIGN_OR_RETURN(arena_, TaskArena::create(layout.arena_bytes));
  server_options_.worker_id = scratch_->get_worker_id();
  server_options_.serving_bytes = layout.serving_bytes;
  server_options_.thread_count = options_.thread_count;
  sweep_ = fetch::create_disk_sweep(server_options_, *runs_);
  if (listen_address_) RS_RETURN_IF_ERROR(start_fetch_server(*listen_address_));
  fetch_client_ = std::make_unique<fetch::FetchClient>(
      fetch::FetchClientOptions{.worker_id = scratch_->get_worker_id(),
                                .serving_bytes = layout.serving_bytes,
                                .max_batch_count = layout.slot_count,
                                .report_problem = report_fetch_problem},
      secret_, *sweep_);
  executor_ = std::make_unique<TaskExecutor>(
      WorkerResources{*scratch_,
                      *runs_,
                      *arena_,
                      {layout.slot_bytes, layout.output_buffer_bytes},
                      *fetch_client_},
      [this](proto::TaskResult result) {
        // The last heartbeat may count the partial run, which the failure has deleted.
        if (result.failure().cause() == proto::TaskFailure::SCRATCH_FULL) {
          outbox_.add_message(create_heartbeat());
        }
        outbox_.add_result(std::move(result));
      });
  maintenance_thread_ =
      std::make_unique<MaintenanceThread>(kMaintenancePeriod, [this] { maintain_scratch(); });
  log_info("worker_started worker_id={} arena_bytes={} max_task_count={} scratch_used_bytes={}",
           scratch_->get_worker_id(), layout.arena_bytes, layout.slot_count,
           scratch_->get_used_bytes());
  return absl::OkStatus();
}

Status WorkerService::start_fetch_server(const net::Address& address) {
  server_options_.listen_address = address;
  RS_ASSIGN_OR_RETURN(fetch_server_, fetch::FetchServer::start(server_options_, secret_, *sweep_));
  return absl::OkStatus();
}

Status WorkerService::serve_coordinator(const std::stop_token& drain_token,
                                        const std::stop_token& stop_token) {
  const std::stop_callback request_drain(drain_token,
                                         [&] { requests_drain_ = !stop_token.stop_requested(); });
  return run_coordinator_link(coordinator_addresses_, secret_, outbox_, *this, stop_token);
}

void WorkerService::delete_expired_runs() {
  const std::chrono::seconds retention = run_retention_;
  if (retention.count() == 0 &&
      std::chrono::steady_clock::now() - start_time_ < options_.run_retention) {
    return;
  }
  const auto cutoff = runs_->get_time() - std::max(retention, options_.run_retention);
  runs_->delete_unused_runs(cutoff);
  if (++maintenance_count_ % kPeriodsPerDirectoryScan == 0) {
    scratch_->delete_abandoned_files(cutoff).IgnoreError();
  }
}

void WorkerService::maintain_scratch() {
  try_send_inventory();
  delete_expired_runs();
  scratch_->retry_deletions();
  scratch_->measure_capacity();
  if (scratch_->probe_disk()) probe_timer_.record_answer();
}

Result<proto::Hello> WorkerService::create_hello(const net::Address& local_address) {
  if (!fetch_server_) RS_RETURN_IF_ERROR(start_fetch_server({local_address.host, 0}));
  net::Address address = advertise_address_.value_or(fetch_server_->get_address());
  if (net::is_wildcard_host(address.host)) address.host = local_address.host;
  if (address.port == 0) address.port = fetch_server_->get_address().port;

  proto::Hello hello;
  hello.set_worker_id(scratch_->get_worker_id());
  hello.set_name(options_.name);
  hello.set_incarnation(incarnation_);
  hello.set_state_record(scratch_->get_state_record());
  hello.set_address(net::format_address(address));
  hello.set_host_cpu_count(get_usable_cpu_count());
  hello.set_host(get_host_name());
  hello.set_program_version(std::string(get_program_version()));
  hello.set_process_id(::getpid());
  hello.set_memory_bytes(options_.memory_bytes);
  hello.set_thread_count(options_.thread_count);
  hello.set_arena_bytes(memory_layout_.arena_bytes);
  hello.set_max_task_count(memory_layout_.slot_count);
  hello.set_scratch_free_bytes(scratch_->get_free_bytes());
  hello.set_other_disks_fraction(scratch_->get_other_disks_fraction());
  hello.set_is_scratch_probe_late(probe_timer_.is_overdue());
  if (!options_.scratch_limit_bytes) hello.set_shared_scratch_id(scratch_->get_file_system_id());
  hello.set_scratch_path(options_.scratch_directories.front());
  for (const uint64_t id : runs_->get_run_set_ids()) hello.add_stored_run_set_ids(id);
  for (const uint64_t id : abandoned_run_set_ids_) hello.add_stored_run_set_ids(id);
  return hello;
}

proto::WorkerMessage WorkerService::create_heartbeat() const {
  proto::WorkerMessage message;
  proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_scratch_free_bytes(scratch_->get_free_bytes());
  heartbeat.set_scratch_used_bytes(scratch_->get_used_bytes());
  heartbeat.set_other_disks_fraction(scratch_->get_other_disks_fraction());
  heartbeat.set_peak_rss_bytes(get_peak_rss_bytes());
  heartbeat.set_storage_error(storage::get_storage_retry_error());
  const fetch::ServingTotals serving = fetch_server_->get_totals();
  heartbeat.set_served_bytes(serving.served_bytes);
  heartbeat.set_serving_busy_ms(serving.busy_time / std::chrono::milliseconds(1));
  heartbeat.set_is_scratch_probe_late(probe_timer_.is_late());
  heartbeat.set_requests_drain(requests_drain_);
  executor_->add_progress(heartbeat);
  return message;
}

Status WorkerService::handle_message(proto::CoordinatorMessage message) {
  using Message = proto::CoordinatorMessage;
  switch (message.body_case()) {
    case Message::kWelcome:
      for (const uint64_t id : message.welcome().retained_run_set_ids()) runs_->renew_set(id);
      run_retention_ =
          kRetentionMargin +
          std::min<std::chrono::seconds>(
              std::chrono::seconds(message.welcome().retain_failed_ms() / 1000), kMaxRetention);
      maintenance_thread_->post_work([this, welcome = message.welcome()] {
        scratch_->set_cluster(parse_id(welcome.cluster_id()), run_retention_,
                              welcome.state_record());
      });
      break;
    case Message::kJobContext:
      return apply_context(message.job_context());
    case Message::kRunRanks:
      return apply_ranks(message.run_ranks());
    case Message::kRunLocations:
      return job_ ? job_->locations->apply_update(message.run_locations()) : absl::OkStatus();
    case Message::kTask:
      if (!message.task().map().run_directory_url().empty()) has_run_storage_ = true;
      outbox_.add_running_attempt(message.task().attempt());
      executor_->start_task(std::move(*message.mutable_task()), run_set_, job_);
      break;
    case Message::kAbortAttemptId:
      executor_->abort_attempt(message.abort_attempt_id());
      break;
    case Message::kAcknowledgedAttemptId:
      outbox_.acknowledge_result(message.acknowledged_attempt_id());
      break;
    case Message::kSplitRequest:
      send_split_results(message.split_request());
      break;
    case Message::kRunStorageRequest:
      has_run_storage_ = true;
      if (run_set_ && run_set_->get_id() == message.run_storage_request().run_set_id()) {
        run_storage_->add_request(message.run_storage_request(), plan_);
      }
      break;
    case Message::kRunDeletion:
      delete_runs(message.run_deletion());
      break;
    case Message::kAwaitDeletions:
      maintenance_thread_->post_work([this] {
        proto::WorkerMessage reply;
        reply.set_deletions_done(true);
        outbox_.add_message(std::move(reply));
      });
      break;
    case Message::kExit:
      return delete_scratch_data();
    default:
      break;
  }
  return absl::OkStatus();
}

Status WorkerService::apply_context(const proto::JobContext& context) {
  if (!run_set_ || run_set_->get_id() != context.run_set_id()) {
    deactivate_run_set();
    RS_ASSIGN_OR_RETURN(sort::RecordFormat format, sort::RecordFormat::parse(context.format()));
    run_set_ =
        std::make_shared<ActiveRunSet>(context.run_set_id(), std::move(format),
                                       net::is_loopback_address(fetch_server_->get_address()));
  }
  const uint64_t cuts_hash = hash_cuts(context.partitioning());
  if (!plan_ || plan_->cuts_hash != cuts_hash) {
    const auto& is_inner_cut = context.partitioning().is_inner_cut();
    plan_ = std::make_shared<const run::RunPlan>(
        run::RunPlan{run_set_->get_format(),
                     cuts_hash,
                     sort::read_cut_messages(context.partitioning().cuts()),
                     {is_inner_cut.begin(), is_inner_cut.end()}});
  }
  excess_cut_bytes_ =
      std::max(partition::get_cut_memory_bytes(plan_->partition_cuts.size(),
                                               plan_->format.get_max_cut_key_size()),
               partition::kMaxUncountedCutBytes) -
      partition::kMaxUncountedCutBytes;
  // By default glibc raises this threshold, and then keeps the freed vectors of each query.
  if (excess_cut_bytes_ > 0) ::mallopt(M_MMAP_THRESHOLD, 128 * kKiB);
  runs_->activate_set({run_set_->get_id(), plan_, job_ ? job_->ranks : nullptr});
  run_set_->set_plan(context.has_partitioning() ? plan_ : nullptr);
  if (context.requests_inventory()) request_inventory();
  return absl::OkStatus();
}

Status WorkerService::apply_ranks(const proto::RunRanks& ranks) {
  const uint64_t seal_hash = ranks.seal_hash();
  if (!run_set_) {
    return make_error(StatusCode::kDataLoss, "seal_hash={:016x} precedes any context", seal_hash);
  }
  if (job_ && job_->ranks->seal_hash == seal_hash) return absl::OkStatus();
  executor_->abort_reduces_and_queries();
  job_ = std::make_shared<const ActiveJob>(
      ActiveJob{run_set_->get_format(),
                std::make_shared<const RankedRuns>(
                    RankedRuns{seal_hash, {ranks.run_names().begin(), ranks.run_names().end()}}),
                std::make_shared<fetch::RunLocationTable>(seal_hash, ranks.run_names_size()),
                {ranks.first_source_indexes().begin(), ranks.first_source_indexes().end()},
                ranks.source_count()});
  runs_->activate_set({run_set_->get_id(), plan_, job_->ranks});
  return absl::OkStatus();
}

void WorkerService::deactivate_run_set() {
  run_storage_->abort_requests();
  has_run_storage_ = false;
  executor_->abort_maps();
  executor_->abort_reduces_and_queries();
  run_set_.reset();
  plan_.reset();
  job_.reset();
}

void WorkerService::request_inventory() {
  maintenance_thread_->post_work([this, request = InventoryRequest{run_set_->get_id(), plan_}] {
    inventory_request_ = request;
    try_send_inventory();
  });
}

// The coordinator recomputes every run that the reply lacks.
void WorkerService::try_send_inventory() {
  if (!inventory_request_) return;
  InventoryRequest& request = *inventory_request_;
  Inventory inventory = read_inventory(*runs_, request.run_set_id, request.plan);
  if (!inventory.transient_error.ok()) {
    if (++request.attempt_count > kMaxInventoryAttemptCount) {
      if (request.attempt_count >= kMaxLateInventoryAttemptCount) inventory_request_.reset();
      return;
    }
    log_warning("inventory_incomplete attempt_count={}: {}", request.attempt_count,
                get_message(inventory.transient_error));
    if (request.attempt_count < kMaxInventoryAttemptCount) return;
  }
  proto::WorkerMessage message;
  *message.mutable_inventory() = std::move(inventory.message);
  outbox_.add_message(std::move(message));
  if (inventory.transient_error.ok()) inventory_request_.reset();
}

void WorkerService::send_split_results(const proto::SplitRequest& request) {
  if (!run_set_ || run_set_->get_id() != request.run_set_id()) return;
  maintenance_thread_->post_work([this, request, plan = plan_] {
    proto::WorkerMessage message;
    *message.mutable_inventory() = read_split_results(*runs_, request, plan);
    outbox_.add_message(std::move(message));
  });
}

Status WorkerService::delete_scratch_data() {
  RS_RETURN_IF_ERROR(inject_fault("scratch.drain"));
  deactivate_run_set();
  for (const uint64_t run_set_id : runs_->get_run_set_ids()) runs_->remove_set(run_set_id);
  const Status status = scratch_->delete_all_files();
  if (status.ok()) return absl::OkStatus();
  return make_path_error(
      StatusCode::kDataLoss, get_attached_path(status),
      "the drain may have left records in scratch: {}; delete its *.run and *.tmp files, or erase "
      "the disk",
      get_message(status));
}

void WorkerService::delete_runs(const proto::RunDeletion& deletion) {
  const uint64_t run_set_id = deletion.run_set_id();
  const std::span names(deletion.run_names().data(), deletion.run_names().size());
  if (names.empty() && run_set_ && run_set_->get_id() == run_set_id) deactivate_run_set();
  const auto removed = std::make_shared<RunStore::RemovedRuns>(
      names.empty() ? runs_->remove_set(run_set_id) : runs_->remove_runs(run_set_id, names));
  const bool is_whole_set = names.empty();
  if (is_whole_set) abandoned_run_set_ids_.erase(run_set_id);
  maintenance_thread_->post_work([this, removed, run_set_id, is_whole_set] {
    inject_fault("scratch.delete").IgnoreError();
    removed->clear();
    if (is_whole_set) scratch_->delete_abandoned_runs(run_set_id).IgnoreError();
    scratch_->measure_capacity();
    outbox_.add_message(create_heartbeat());  // The next job's maps are assigned by free space.
  });
}

}  // namespace rangesort::worker
