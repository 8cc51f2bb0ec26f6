#include "fetch/fetch_client.h"

#include "base/aligned_buffer.h"
#include "base/logging.h"
#include "fetch/fetch_schedule.h"
#include "fetch/fetch_transfer.h"
#include "net/socket.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Outcome = FetchSchedule::Outcome;

// Well below FetchTimeouts::max_observed_interval, so that an idle wait counts in full.
constexpr auto kPollInterval = 100ms;
// While a run has no holder that sends data, so that a new location is used promptly.
constexpr auto kBlockedPollInterval = 20ms;
constexpr auto kLogInterval = 1s;
// What the least staging memory leaves beside the workspace and one block buffer.
constexpr size_t kReceiveBufferBytes = 248 * kKiB;

uint64_t estimate_stored_bytes(const BatchRequest& request) {
  const uint64_t record_bytes =
      request.batch->get_record_count() * request.batch->get_shape().record_size;
  return static_cast<uint64_t>(request.stored_fraction * static_cast<double>(record_bytes));
}

}  // namespace

// Runs the transfers of one batch, as its FetchSchedule directs.
class FetchClient::BatchFetch {
 public:
  BatchFetch(FetchClient& client, const BatchRequest& request, uint32_t seed)
      : client_(client),
        request_(request),
        batch_(*request.batch),
        schedule_(batch_.get_delivered_runs(),
                  {.seed = seed,
                   .max_request_count = client.max_transfer_count_,
                   .batch_bytes = estimate_stored_bytes(request),
                   .max_waiting_count = client.limits_.get_persistent_connection_count(),
                   .get_fan_out_count = [this] { return acquire_fan_out_count(); }},
                  Clock::now()) {
    std::span<std::byte> staging = request.staging;
    buffers_.workspace = take_prefix(staging, run::kRunWorkspaceBytes);
    buffers_.receive = take_prefix(staging, kReceiveBufferBytes);
    do {
      buffers_.free_blocks.push_back(take_prefix(staging, run::kMaxBlockBytes));
    } while (staging.size() >= run::kMaxBlockBytes &&
             buffers_.free_blocks.size() <
                 std::max(client.max_transfer_count_, client.fan_out_count_));
    schedule_.set_locations(request.locations->get_snapshot());
  }

  ~BatchFetch() { release_fan_out(/*kept_count=*/0); }

  Result<FetchResult> fetch_slices() {
    while (!batch_.get_delivered_runs().is_complete()) {
      if (request_.is_cancelled()) {
        return make_error(StatusCode::kCancelled,
                          "the fetch was cancelled after {} of record_count={}", reported_count_,
                          batch_.get_record_count());
      }
      update_assignments();
      if (check_blocked_runs() && request_.should_yield()) return FetchResult::kYielded;
      start_transfers();
      const Status status = advance_transfers();
      if (batch_.get_overflow_fraction()) return FetchResult::kOverflowed;
      RS_RETURN_IF_ERROR(status);
      report_progress();
    }
    RS_RETURN_IF_ERROR(batch_.check_record_counts());
    return FetchResult::kComplete;
  }

 private:
  struct RunningTransfer {
    uint32_t holder_index;
    std::unique_ptr<FetchTransfer> transfer;  // Null once finished.
  };

  size_t acquire_fan_out_count() {
    if (transfers_.size() >= permit_count_ * client_.fan_out_count_ &&
        client_.fan_out_permits_.try_acquire()) {
      ++permit_count_;
    }
    return permit_count_ * client_.fan_out_count_;
  }

  void release_fan_out(size_t kept_count) {
    for (; permit_count_ > kept_count; --permit_count_) client_.fan_out_permits_.release();
  }

  void update_assignments() {
    if (request_.locations->get_version() != schedule_.get_locations().version) {
      schedule_.set_locations(request_.locations->get_snapshot());
    }
    if (!schedule_.update_assignments()) return;
    next_check_time_ = {};
    for (RunningTransfer& running : transfers_) {
      if (!schedule_.is_request_current(running.holder_index,
                                        running.transfer->get_unanswered_run_ids())) {
        finish_transfer(running, Outcome::kCancelled);
      }
    }
    remove_finished_transfers();
  }

  // Once in each poll interval, sends any report and returns whether the batch is blocked.
  bool check_blocked_runs() {
    const Clock::time_point now = Clock::now();
    if (now < next_check_time_) return false;
    const bool is_blocked = schedule_.is_blocked();
    poll_interval_ = is_blocked ? kBlockedPollInterval : kPollInterval;
    next_check_time_ = now + poll_interval_;
    if (const auto problem = schedule_.take_report()) client_.options_.report_problem(*problem);
    return is_blocked;
  }

  void report_progress() {
    const uint64_t count = std::min(batch_.get_received_count(), batch_.get_record_count());
    if (count > reported_count_) request_.on_progress(count - reported_count_);
    reported_count_ = count;
  }

  void start_transfers() {
    while (const std::optional<FetchSchedule::Request> scheduled = schedule_.start_request()) {
      transfers_.push_back({scheduled->holder_index, create_transfer(*scheduled)});
    }
    release_fan_out(transfers_.size() <= client_.max_transfer_count_
                        ? 0
                        : divide_rounding_up(transfers_.size(), client_.fan_out_count_));
  }

  std::unique_ptr<FetchTransfer> create_transfer(const FetchSchedule::Request& scheduled) {
    const RunHolder& holder = schedule_.get_locations().holders[scheduled.holder_index];
    proto::FetchRequest request = *request_.cuts;
    request.set_worker_id(holder.worker_id);
    request.set_seal_hash(batch_.get_shape().seal_hash);
    request.mutable_run_ids()->Add(scheduled.run_ids.begin(), scheduled.run_ids.end());
    request.set_verify_blocks(scheduled.verify_blocks);
    auto transfer = std::make_unique<FetchTransfer>(std::move(request), holder, batch_,
                                                    client_.pool_, buffers_);
    if (holder.worker_id == client_.options_.worker_id)
      transfer->use_local_runs(client_.local_sweep_);
    return transfer;
  }

  Status advance_transfers() {
    poll_entries_.clear();
    bool has_runnable_transfer = false;
    for (const RunningTransfer& running : transfers_) {
      poll_entries_.push_back(running.transfer->get_poll_entry());
      has_runnable_transfer |= running.transfer->is_runnable();
    }
    if (::poll(poll_entries_.data(), poll_entries_.size(),
               has_runnable_transfer ? 0 : poll_interval_.count()) < 0) {
      return {};
    }
    schedule_.advance_time(Clock::now());
    for (size_t index = 0; index < transfers_.size(); ++index) {
      RS_RETURN_IF_ERROR(advance_transfer(transfers_[index], poll_entries_[index].revents != 0));
    }
    remove_finished_transfers();
    return {};
  }

  Status advance_transfer(RunningTransfer& running, bool has_event) {
    FetchTransfer& transfer = *running.transfer;
    const Status status =
        has_event || transfer.is_runnable() ? transfer.advance_transfer() : Status();
    if (absl::IsOutOfRange(status)) return {StatusCode::kDataLoss, status.message()};
    if (const auto signal = transfer.take_signal()) {
      schedule_.record_signal(running.holder_index, *signal);
    }
    if (!status.ok()) {
      log_failure(running, get_message(status));
      finish_transfer(running, absl::IsDataLoss(status) ? Outcome::kCorrupt : Outcome::kBroken);
    } else if (const std::optional<Outcome> outcome = transfer.get_outcome()) {
      finish_transfer(running, *outcome);
    } else if (schedule_.has_timed_out(running.holder_index)) {
      log_failure(running, fmt::format("no keepalive for at least timeout_ms={}",
                                       proto::kFetchTimeouts.connection_timeout.count()));
      finish_transfer(running, Outcome::kTimedOut);
    }
    return {};
  }

  void finish_transfer(RunningTransfer& running, Outcome outcome) {
    running.transfer.reset();
    schedule_.finish_request(running.holder_index, outcome);
  }

  void remove_finished_transfers() {
    std::erase_if(transfers_, [](const RunningTransfer& running) { return !running.transfer; });
  }

  void log_failure(const RunningTransfer& running, std::string_view reason) {
    if (Clock::now() < next_log_time_) return;
    next_log_time_ = Clock::now() + kLogInterval;
    const RunHolder& holder = schedule_.get_locations().holders[running.holder_index];
    log_warning("fetch failed and will be retried holder={} address={} reason=\"{}\"",
                holder.worker_id, net::format_address(holder.address), reason);
  }

  FetchClient& client_;
  const BatchRequest& request_;
  Batch& batch_;
  FetchSchedule schedule_;
  TransferBuffers buffers_;
  std::vector<RunningTransfer> transfers_;
  std::vector<pollfd> poll_entries_;
  std::chrono::milliseconds poll_interval_ = kPollInterval;
  Clock::time_point next_check_time_;
  Clock::time_point next_log_time_;
  uint64_t reported_count_ = 0;
  size_t permit_count_ = 0;
};

FetchClient::FetchClient(FetchClientOptions options, const net::ClusterSecret& secret,
                         DiskSweep& local_sweep)
    : options_(std::move(options)),
      local_sweep_(local_sweep),
      limits_(options_.serving_bytes, net::raise_open_file_limit()),
      pool_(secret, limits_.get_persistent_connection_count()),
      fan_out_permits_(static_cast<ptrdiff_t>(limits_.get_fan_out_permit_count())) {}

Result<FetchResult> FetchClient::fetch_batch(const BatchRequest& request) {
  pool_.close_expired_streams();
  const size_t seed =
      std::hash<std::string>()(fmt::format("{}/{}", options_.worker_id, batch_count_++));
  return BatchFetch(*this, request, seed).fetch_slices();
}

}  // namespace rangesort::fetch
