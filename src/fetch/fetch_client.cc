#include "fetch/fetch_client.h"

#include <atomic>

#include "base/aligned_buffer.h"
#include "base/logging.h"
#include "fetch/fetch_limits.h"
#include "fetch/fetch_schedule.h"
#include "fetch/fetch_transfer.h"
#include "net/socket.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Outcome = FetchSchedule::Outcome;

constexpr auto kPollInterval = 100ms;
// While a run has no holder that responds, so that a new location is used promptly.
constexpr auto kBlockedPollInterval = 20ms;
constexpr auto kReportInterval = 1s;
constexpr auto kLogInterval = 1s;
// A silent connection is replaced after this long; later if responses have timed out before.
constexpr auto kSilenceTimeout = 8s;
// Bounds the bytes in flight. A transfer that is silent for kActivityTimeout does not count, so
// that unresponsive holders do not delay the requests to others.
constexpr size_t kMaxActiveTransferCount = 8;
constexpr auto kActivityTimeout = 200ms;
constexpr size_t kReceiveBufferBytes = 248 * kKiB;

// What the reducers of one worker share.
struct ClientState {
  const FetchClientOptions options;
  RunSource& local_runs;
  const size_t max_transfer_count;
  FetchConnectionPool pool;
};

// Runs the transfers of one window, as its FetchSchedule directs.
class WindowFetch {
 public:
  WindowFetch(ClientState& client, const WindowRequest& request, uint32_t seed)
      : client_(client),
        request_(request),
        window_(request),
        schedule_(window_, seed, Clock::now()) {
    std::span<std::byte> staging = request.staging;
    workspace_ = take_prefix(staging, run::kRunWorkspaceBytes);
    receive_buffer_ = take_prefix(staging, kReceiveBufferBytes);
    do {
      free_block_buffers_.push_back(take_prefix(staging, run::kMaxBlockBytes));
    } while (staging.size() >= run::kMaxBlockBytes &&
             free_block_buffers_.size() < client.max_transfer_count);
    schedule_.set_locations(request.locations->get_snapshot());
  }

  Result<std::vector<std::span<const std::byte>>> fetch_slices() {
    while (!window_.is_complete()) {
      update_assignments();
      RS_RETURN_IF_ERROR(run_callbacks());
      start_transfers();
      RS_RETURN_IF_ERROR(advance_transfers());
    }
    return window_.get_slices();
  }

 private:
  struct RunningTransfer {
    uint32_t holder_index;
    Clock::duration response_timeout;
    std::unique_ptr<FetchTransfer> transfer;  // Null once finished.
  };

  void update_assignments() {
    if (request_.locations->get_version() != schedule_.get_locations().version) {
      schedule_.set_locations(request_.locations->get_snapshot());
    }
    if (!schedule_.update_assignments()) return;
    next_check_time_ = {};
    for (RunningTransfer& running : transfers_) {
      if (!schedule_.is_request_current(running.holder_index,
                                        running.transfer->get_decoder().get_unanswered_run_ids())) {
        finish_transfer(running, Outcome::kCancelled);
      }
    }
    remove_finished_transfers();
  }

  Status run_callbacks() {
    if (request_.is_cancelled()) return make_error(StatusCode::kCancelled, "fetch cancelled");
    const Clock::time_point now = Clock::now();
    if (now < next_check_time_) return {};
    const bool is_blocked = schedule_.is_blocked();
    poll_interval_ = is_blocked ? kBlockedPollInterval : kPollInterval;
    next_check_time_ = now + poll_interval_;
    if (now >= next_report_time_) {
      const proto::FetchProblem problem = schedule_.get_problem(now);
      if (problem.ByteSizeLong() > 0) {
        client_.options.report_problem(problem);
        next_report_time_ = now + kReportInterval;
      }
    }
    if (is_blocked && request_.should_yield()) {
      return make_error(StatusCode::kAborted, "fetch yielded its slot");
    }
    return {};
  }

  void start_transfers() {
    const Clock::time_point now = Clock::now();
    size_t active_count = std::ranges::count_if(transfers_, [&](const RunningTransfer& running) {
      return now - running.transfer->get_progress_time() < kActivityTimeout;
    });
    for (; active_count < kMaxActiveTransferCount && !free_block_buffers_.empty(); ++active_count) {
      const std::optional<FetchSchedule::Request> scheduled = schedule_.start_request(now);
      if (!scheduled) return;
      transfers_.push_back({scheduled->holder_index,
                            kSilenceTimeout * (1 + scheduled->timeout_count),
                            create_transfer(*scheduled)});
    }
  }

  std::unique_ptr<FetchTransfer> create_transfer(const FetchSchedule::Request& scheduled) {
    const RunHolder& holder = schedule_.get_locations().holders[scheduled.holder_index];
    proto::FetchRequest request;
    request.set_worker_id(holder.worker_id);
    request.set_plan_hash(window_.get_plan_hash());
    *request.mutable_interval() = *request_.interval;
    request.mutable_run_ids()->Add(scheduled.run_ids.begin(), scheduled.run_ids.end());
    request.set_verify_blocks(scheduled.verify_blocks);
    auto transfer = std::make_unique<FetchTransfer>(
        std::move(request), holder, window_, client_.pool,
        TransferBuffers{workspace_, receive_buffer_, free_block_buffers_.back()});
    free_block_buffers_.pop_back();
    if (holder.worker_id == client_.options.worker_id) transfer->use_local_runs(client_.local_runs);
    return transfer;
  }

  Status advance_transfers() {
    poll_entries_.clear();
    bool has_runnable_transfer = false;
    for (const RunningTransfer& running : transfers_) {
      poll_entries_.push_back(running.transfer->get_poll_entry());
      has_runnable_transfer |= poll_entries_.back().fd < 0;
    }
    // Silence is measured up to the start of the poll, so a pause of this process adds none.
    const Clock::time_point poll_time = Clock::now();
    if (::poll(poll_entries_.data(), poll_entries_.size(),
               has_runnable_transfer ? 0 : poll_interval_.count()) < 0) {
      return {};
    }
    for (size_t index = 0; index < transfers_.size(); ++index) {
      if (poll_entries_[index].fd < 0 || poll_entries_[index].revents != 0) {
        schedule_.record_silence(transfers_[index].holder_index, {}, poll_time);
        RS_RETURN_IF_ERROR(advance_transfer(transfers_[index]));
      } else {
        check_silence(transfers_[index], poll_time);
      }
    }
    remove_finished_transfers();
    return {};
  }

  Status advance_transfer(RunningTransfer& running) {
    const Status status = running.transfer->advance_transfer();
    const ResponseDecoder& decoder = running.transfer->get_decoder();
    if (absl::IsOutOfRange(status)) return {StatusCode::kDataLoss, status.message()};
    if (!status.ok()) {
      log_failure(running, get_message(status));
      finish_transfer(running, absl::IsDataLoss(status) ? Outcome::kCorrupt : Outcome::kBroken);
    } else if (decoder.is_complete()) {
      finish_transfer(running, decoder.has_refused_run() ? Outcome::kRefused : Outcome::kDelivered);
    }
    return {};
  }

  void check_silence(RunningTransfer& running, Clock::time_point now) {
    const Clock::duration silence = now - running.transfer->get_progress_time();
    const bool is_request_sent = running.transfer->is_request_sent();
    schedule_.record_silence(running.holder_index, silence, now);
    if (silence < (is_request_sent ? running.response_timeout : kSilenceTimeout)) return;
    log_failure(running, fmt::format("no byte arrived for silence_ms={}", silence / 1ms));
    finish_transfer(running, is_request_sent ? Outcome::kTimedOut : Outcome::kBroken);
  }

  void finish_transfer(RunningTransfer& running, Outcome outcome) {
    free_block_buffers_.push_back(running.transfer->get_buffers().partial_block);
    running.transfer.reset();
    schedule_.finish_request(running.holder_index, outcome, Clock::now());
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

  ClientState& client_;
  const WindowRequest& request_;
  WindowSlices window_;
  FetchSchedule schedule_;
  std::span<std::byte> workspace_;
  std::span<std::byte> receive_buffer_;
  std::vector<std::span<std::byte>> free_block_buffers_;
  std::vector<RunningTransfer> transfers_;
  std::vector<pollfd> poll_entries_;
  std::chrono::milliseconds poll_interval_ = kPollInterval;
  Clock::time_point next_check_time_;
  Clock::time_point next_report_time_;
  Clock::time_point next_log_time_;
};

class PooledFetchClient final : public FetchClient {
 public:
  PooledFetchClient(const FetchClientOptions& options, const net::ClusterSecret& secret,
                    RunSource& local_runs, const FetchLimits& limits)
      : state_{options,
               local_runs,
               limits.get_transfer_count(options.slot_count),
               {secret, limits.get_persistent_connection_count()}} {}

  Result<std::vector<std::span<const std::byte>>> fetch_window(
      const WindowRequest& request) override {
    state_.pool.close_expired_streams();
    const size_t seed =
        std::hash<std::string>()(fmt::format("{}/{}", state_.options.worker_id, window_count_++));
    return WindowFetch(state_, request, seed).fetch_slices();
  }

 private:
  ClientState state_;
  std::atomic<uint64_t> window_count_ = 0;
};

}  // namespace

std::unique_ptr<FetchClient> FetchClient::create(const FetchClientOptions& options,
                                                 const net::ClusterSecret& secret,
                                                 RunSource& local_runs) {
  return std::make_unique<PooledFetchClient>(
      options, secret, local_runs,
      FetchLimits(options.serving_bytes, net::raise_open_file_limit()));
}

}  // namespace rangesort::fetch
