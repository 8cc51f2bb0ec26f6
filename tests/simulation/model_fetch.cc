#include "model_fetch.h"

namespace rangesort::simulation {
namespace {

// As in fetch/fetch_client.cc.
constexpr int64_t kPollIntervalMs = 100;
constexpr size_t kMaxRequestCount = 16;

constexpr int64_t kRoundTripMs = 4;

int64_t get_remaining_ms(std::span<const Reservation> work) {
  int64_t remaining_ms = 0;
  for (const Reservation& part : work)
    remaining_ms = std::max(remaining_ms, part.get_remaining_ms());
  return remaining_ms;
}

}  // namespace

bool is_reachable(World& world, ModelWorker& reducer, ModelWorker& holder) {
  if (&holder == &reducer) return true;
  const int64_t now_ms = world.loop.get_time();
  const Process& process = *holder.get_process();
  return holder.get_hardware().has_power && !(process.is_alive && process.is_paused) &&
         now_ms >= holder.get_hardware().inbound_blocked_until_ms &&
         now_ms >= reducer.get_hardware().outbound_blocked_until_ms &&
         world.network.is_connected(reducer.get_node(), holder.get_node());
}

ModelFetch::ModelFetch(World& world, ModelWorker& reducer, const ActiveJob& job,
                       const proto::Interval& interval)
    : world_(world),
      reducer_(reducer),
      job_(job),
      interval_(interval),
      slices_(job.locations.get_run_count()),
      schedule_(slices_,
                {.seed = static_cast<uint32_t>(world.loop.draw_bits()),
                 .max_request_count = kMaxRequestCount},
                get_steady_time()) {
  schedule_.set_locations(job.locations.get_snapshot());
}

void ModelFetch::add_slice(uint32_t run_id, std::span<const Record> records) {
  slices_.complete_slice(run_id);
  ++fetched_run_count_;
  for (const Record record : records) records_.emplace_back(run_id, record);
}

double ModelFetch::get_progress() const {
  return static_cast<double>(fetched_run_count_) / job_.locations.get_run_count();
}

std::vector<Record> ModelFetch::merge_slices() {
  std::ranges::stable_sort(records_, {}, [](const FetchedRecord& entry) {
    return std::pair(entry.second >> kKeyShift, entry.first);
  });
  std::vector<Record> records;
  records.reserve(records_.size());
  for (const auto& [run_id, record] : records_) records.push_back(record);
  return records;
}

void ModelFetch::find_unreachable_holders(std::set<Node>& nodes) const {
  for (const Transfer& transfer : transfers_) {
    if (!is_reachable(world_, reducer_, *transfer.holder))
      nodes.insert(transfer.holder->get_node());
  }
}

int64_t ModelFetch::advance_transfers() {
  schedule_.advance_time(get_steady_time());
  std::erase_if(transfers_, [&](Transfer& transfer) {
    const std::optional<Outcome> outcome = advance_transfer(transfer);
    if (outcome) schedule_.finish_request(transfer.request.holder_index, *outcome);
    return outcome.has_value();
  });
  if (slices_.is_complete()) return 0;
  cancel_outdated_transfers();
  report_problem();
  start_transfers();
  int64_t delay_ms = kPollIntervalMs;
  for (const Transfer& transfer : transfers_) {
    const int64_t remaining_ms = get_remaining_ms(transfer.work);
    // Otherwise the transfer waits for a holder that does not respond.
    if (remaining_ms > 0 || transfer.is_new) {
      delay_ms = std::min(delay_ms, remaining_ms + kRoundTripMs);
    }
  }
  return delay_ms;
}

void ModelFetch::cancel_outdated_transfers() {
  if (job_.locations.get_version() != schedule_.get_locations().version) {
    schedule_.set_locations(job_.locations.get_snapshot());
  }
  if (!schedule_.update_assignments()) return;
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    const uint32_t holder_index = transfer.request.holder_index;
    if (schedule_.is_request_current(holder_index, transfer.request.run_ids)) return false;
    schedule_.finish_request(holder_index, Outcome::kCancelled);
    return true;
  });
}

void ModelFetch::report_problem() {
  if (world_.loop.get_time() < next_report_check_ms_) return;
  next_report_check_ms_ = world_.loop.get_time() + kPollIntervalMs;
  std::optional<proto::FetchProblem> problem = schedule_.take_report();
  if (!problem) return;
  proto::WorkerMessage message;
  *message.mutable_fetch_problem() = *std::move(problem);
  reducer_.send_message(message);
}

void ModelFetch::start_transfers() {
  while (std::optional<fetch::FetchSchedule::Request> request = schedule_.start_request()) {
    const fetch::RunHolder& entry = schedule_.get_locations().holders[request->holder_index];
    Transfer& transfer = transfers_.emplace_back();
    transfer.request = *std::move(request);
    transfer.holder = world_.workers[entry.address.port - 1].get();
    transfer.signal_ms = world_.loop.get_time() + transfer.holder->draw_scheduling_delay_ms();
    if (is_reachable(world_, reducer_, *transfer.holder)) accept_request(transfer);
  }
}

// Leaves holder_process dead if the holder refuses the connection.
void ModelFetch::accept_request(Transfer& transfer) {
  if (world_.loop.get_time() < transfer.signal_ms) return;
  ModelWorker& holder = *transfer.holder;
  const fetch::RunHolder& entry = schedule_.get_locations().holders[transfer.request.holder_index];
  if (!holder.get_process()->is_alive || holder.get_disk().worker_id != entry.worker_id) {
    transfer.holder_process = std::make_shared<Process>(Process{.is_alive = false});
    return;
  }
  transfer.holder_process = holder.get_process();
  for (const uint32_t run_id : transfer.request.run_ids) {
    const std::optional<ModelRun> run = holder.find_run(job_.get_seal_hash(), run_id);
    if (!run) continue;
    if (!run->min_key.empty() &&
        (!interval_.lower || get_key(interval_.lower->first_record) < run->min_key)) {
      world_.record_event("partial_copy_refused");
      continue;
    }
    transfer.found_run_ids.push_back(run_id);
    for (const Record record : run->find_slice(interval_))
      transfer.records.emplace_back(run_id, record);
  }
  const uint64_t size_bytes = transfer.records.size() * kRecordSize;
  transfer.work = {holder.serve_slices(transfer.found_run_ids.size(), size_bytes)};
  Host& source = holder.get_hardware().host;
  Host& destination = reducer_.get_hardware().host;
  if (&source == &destination || size_bytes == 0) return;
  transfer.work.push_back(source.outbound_link.reserve_work(size_bytes));
  transfer.work.push_back(destination.inbound_link.reserve_work(size_bytes));
}

std::optional<ModelFetch::Outcome> ModelFetch::advance_transfer(Transfer& transfer) {
  using Signal = fetch::FetchSchedule::Signal;
  const uint32_t holder_index = transfer.request.holder_index;
  const int64_t now_ms = world_.loop.get_time();
  transfer.is_new = false;
  if (is_reachable(world_, reducer_, *transfer.holder) && now_ms >= transfer.signal_ms) {
    if (!transfer.holder_process) accept_request(transfer);
    if (!transfer.holder_process->is_alive) return Outcome::kBroken;
    if (get_remaining_ms(transfer.work) == 0) return deliver_slices(transfer);
    const bool has_data = transfer.work.front().has_started();
    schedule_.record_signal(holder_index, has_data ? Signal::kData : Signal::kConfirmation);
    transfer.signal_ms = now_ms + transfer.holder->draw_scheduling_delay_ms();
  }
  if (schedule_.has_timed_out(holder_index)) return Outcome::kTimedOut;
  return std::nullopt;
}

ModelFetch::Outcome ModelFetch::deliver_slices(const Transfer& transfer) {
  for (const uint32_t run_id : transfer.found_run_ids) slices_.complete_slice(run_id);
  fetched_run_count_ += transfer.found_run_ids.size();
  records_.insert(records_.end(), transfer.records.begin(), transfer.records.end());
  const bool is_complete = transfer.found_run_ids.size() == transfer.request.run_ids.size();
  return is_complete ? Outcome::kDelivered : Outcome::kRefused;
}

}  // namespace rangesort::simulation
