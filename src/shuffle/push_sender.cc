#include "shuffle/push_sender.h"

#include <poll.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <list>
#include <numeric>
#include <random>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/signals.h"
#include "rpc/socket.h"
#include "shuffle/fetch_limits.h"

namespace rangesort {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxTransferCount = 12;
constexpr size_t kMaxRunsPerPush = 64;
constexpr int kPollTimeoutMs = 20;
constexpr std::chrono::seconds kSilenceTimeout(8);

// One push request and its acknowledgement. Never waits for the network.
class PushTransfer {
 public:
  explicit PushTransfer(size_t owner_index) : owner_index_(owner_index) {}

  Status start_transfer(uint64_t plan_hash, const PartitionOwner& owner,
                        std::span<const uint32_t> run_ids, RunSource& runs,
                        FetchConnectionPool& pool) {
    proto::FetchRequest request;
    request.set_worker_id(owner.worker.worker_id);
    request.set_plan_hash(plan_hash);
    request.set_first_pushed_partition(owner.partitions.first);
    for (const uint32_t run_id : run_ids) {
      RS_ASSIGN_OR_RETURN(auto reader, runs.get_run_reader(plan_hash, run_id));
      RS_RETURN_IF_ERROR(add_segment(reader, owner.partitions, *request.add_pushed_segments()));
    }
    stream_ = pool.take_idle_stream(owner.worker);
    is_authenticated_ = stream_ != nullptr;
    if (!stream_) {
      RS_ASSIGN_OR_RETURN(stream_, pool.open_stream(owner.worker));
    }
    request.set_keep_alive(pool.has_capacity());
    frame_ = make_frame(request);
    unsent_ = std::as_bytes(std::span(*frame_));
    return {};
  }

  // Returns the owner's acknowledgement, which is whether the connection stays open, or nothing if
  // the caller must wait for get_poll_entry.
  Result<std::optional<bool>> advance_transfer(bool is_ready) {
    if (!is_ready && awaited_events_ != 0) {
      if (Clock::now() < progress_time_ + kSilenceTimeout) return std::nullopt;
      return make_error(StatusCode::kUnavailable, "the owner is silent");
    }
    progress_time_ = Clock::now();
    if (!is_authenticated_) {
      RS_ASSIGN_OR_RETURN(awaited_events_, stream_->advance_handshake());
      if (awaited_events_ != 0) return std::nullopt;
      is_authenticated_ = true;
    }
    if (!unsent_.empty() || !extents_.empty()) {
      RS_RETURN_IF_ERROR(send_bytes());
      awaited_events_ = unsent_.empty() && extents_.empty() ? POLLIN : POLLOUT;
      return std::nullopt;
    }
    std::byte keep_alive{};
    RS_ASSIGN_OR_RETURN(const size_t size, stream_->read_some({&keep_alive, 1}));
    if (size == 0) return std::nullopt;
    return std::optional(keep_alive != std::byte{});
  }

  size_t get_owner_index() const { return owner_index_; }
  std::unique_ptr<Stream> take_stream() { return std::move(stream_); }
  pollfd get_poll_entry() const {
    return {stream_->get_socket(), awaited_events_ == 0 ? short{POLLOUT} : awaited_events_, 0};
  }

 private:
  struct FileExtent {
    std::shared_ptr<const RunReader> reader;
    uint64_t offset;
    uint64_t end_offset;
  };

  Status add_segment(const std::shared_ptr<const RunReader>& reader, PartitionRange partitions,
                     proto::PushedSegment& segment) {
    segment.set_run_id(reader->get_summary().run_id);
    FileExtent extent{reader};
    for (size_t index = partitions.first; index <= partitions.end; ++index) {
      RunPosition position = index == 0 ? reader->get_begin_position() : reader->get_end_position();
      if (index > 0 && index <= reader->get_plan().partition_cuts.size()) {
        RS_ASSIGN_OR_RETURN(position, reader->locate_partition_cut(index - 1));
      }
      extent.end_offset = position.block_begin.file_offset;
      if (index == partitions.first) extent.offset = extent.end_offset;
      segment.add_ordinals(position.ordinal);
      segment.add_offsets(extent.end_offset - extent.offset);
    }
    if (extent.offset < extent.end_offset) extents_.push_back(std::move(extent));
    return {};
  }

  void consume_extent(uint64_t size_bytes) {
    extents_.front().offset += size_bytes;
    if (extents_.front().offset == extents_.front().end_offset) extents_.pop_front();
  }

  Status fill_buffer() {
    size_t filled_bytes = 0;
    while (!extents_.empty() && filled_bytes < buffer_.size()) {
      const auto& [reader, offset, end_offset] = extents_.front();
      const size_t size = std::min(end_offset - offset, buffer_.size() - filled_bytes);
      RS_RETURN_IF_ERROR(read_fully(reader->get_file_descriptor(), {&buffer_[filled_bytes], size},
                                    offset, reader->get_path()));
      filled_bytes += size;
      consume_extent(size);
    }
    unsent_ = std::span(buffer_).first(filled_bytes);
    return {};
  }

  Status send_bytes() {
    while (!unsent_.empty() || !extents_.empty()) {
      if (!unsent_.empty()) {
        RS_ASSIGN_OR_RETURN(const size_t size, stream_->write_some(unsent_, !extents_.empty()));
        unsent_ = unsent_.subspan(size);
        if (!unsent_.empty()) break;
      } else if (stream_->is_encrypted()) {
        RS_RETURN_IF_ERROR(fill_buffer());
      } else {
        const auto& [reader, offset, end_offset] = extents_.front();
        auto file_offset = static_cast<off_t>(offset);
        const ssize_t size = ::sendfile(stream_->get_socket(), reader->get_file_descriptor(),
                                        &file_offset, end_offset - offset);
        if (size < 0 && errno == EAGAIN) break;
        if (size <= 0) return make_socket_error(size < 0 ? errno : EIO, "sendfile");
        consume_extent(size);
      }
    }
    return {};
  }

  const size_t owner_index_;
  std::unique_ptr<Stream> stream_;
  bool is_authenticated_ = false;
  short awaited_events_ = 0;
  Clock::time_point progress_time_;
  Frame frame_;
  std::deque<FileExtent> extents_;
  std::span<const std::byte> unsent_;
  std::array<std::byte, kSendBufferBytes> buffer_;
};

}  // namespace

PushSender::PushSender(uint64_t plan_hash, std::vector<PartitionOwner> owners, RunSource& runs,
                       FetchConnectionPool& pool)
    : plan_hash_(plan_hash),
      owners_(std::move(owners)),
      runs_(runs),
      pool_(pool),
      thread_([this](const std::stop_token& stop_token) { send_runs(stop_token); }) {}

void PushSender::add_run(uint32_t run_id) {
  const std::lock_guard lock(mutex_);
  run_ids_.push_back(run_id);
  run_added_.notify_one();
}

void PushSender::send_runs(const std::stop_token& stop_token) {
  block_signal(SIGPIPE);  // sendfile(2) has no MSG_NOSIGNAL.
  std::vector<uint32_t> run_ids;
  std::vector<size_t> sent_run_counts(owners_.size());
  std::vector<size_t> stored_run_counts(owners_.size());
  // Each owner is in one of these three.
  std::vector<size_t> idle_owners(owners_.size());
  std::deque<size_t> queued_owners;
  std::list<PushTransfer> transfers;
  std::iota(idle_owners.begin(), idle_owners.end(), 0);
  std::mt19937 random(std::random_device{}());
  std::vector<pollfd> poll_entries;
  const auto finish_transfer = [&](std::list<PushTransfer>::iterator transfer,
                                   const Status& status) {
    const size_t index = transfer->get_owner_index();
    if (!status.ok()) {
      log_warning("push failed owner={} reason=\"{}\"", owners_[index].worker.worker_id,
                  get_message(status));
      sent_run_counts[index] = stored_run_counts[index];
    }
    stored_run_counts[index] = sent_run_counts[index];
    if (status.ok() && sent_run_counts[index] < run_ids.size()) {
      queued_owners.push_back(index);
    } else {
      idle_owners.push_back(index);
    }
    transfers.erase(transfer);
  };

  while (!stop_token.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      const auto has_new_run = [&] { return run_ids_.size() > run_ids.size(); };
      if (idle_owners.size() == owners_.size()) run_added_.wait(lock, stop_token, has_new_run);
      if (has_new_run()) {
        run_ids = run_ids_;
        std::shuffle(idle_owners.begin(), idle_owners.end(), random);
        queued_owners.insert(queued_owners.end(), idle_owners.begin(), idle_owners.end());
        idle_owners.clear();
      }
    }
    for (; !queued_owners.empty() && transfers.size() < kMaxTransferCount;
         queued_owners.pop_front()) {
      const size_t index = queued_owners.front();
      auto batch = std::span(run_ids).subspan(sent_run_counts[index]);
      batch = batch.first(std::min(batch.size(), kMaxRunsPerPush));
      sent_run_counts[index] += batch.size();
      const auto transfer = transfers.emplace(transfers.end(), index);
      const Status status =
          transfer->start_transfer(plan_hash_, owners_[index], batch, runs_, pool_);
      if (!status.ok()) finish_transfer(transfer, status);
    }
    poll_entries.clear();
    for (const auto& transfer : transfers) poll_entries.push_back(transfer.get_poll_entry());
    if (::poll(poll_entries.data(), poll_entries.size(), kPollTimeoutMs) < 0) continue;
    auto next_transfer = transfers.begin();
    for (const pollfd& entry : poll_entries) {
      const auto transfer = next_transfer++;
      const Result<std::optional<bool>> keep_alive = transfer->advance_transfer(entry.revents != 0);
      if (keep_alive.ok() && !keep_alive->has_value()) continue;
      if (keep_alive.ok() && keep_alive->value_or(false)) {
        pool_.add_idle_stream(owners_[transfer->get_owner_index()].worker, transfer->take_stream());
      }
      finish_transfer(transfer, keep_alive.status());
    }
  }
}

}  // namespace rangesort
