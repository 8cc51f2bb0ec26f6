#include "fetch/fetch_transfer.h"

#include <sys/eventfd.h>

#include <cerrno>
#include <cstring>

namespace rangesort::fetch {
namespace {

using Signal = FetchSchedule::Signal;
using Outcome = FetchSchedule::Outcome;

// Up to 4 MiB, so that the other transfers and the timeouts wait only milliseconds.
constexpr int kMaxReadsPerCall = 16;

}  // namespace

FetchTransfer::FetchTransfer(proto::FetchRequest request, RunHolder holder, Batch& batch,
                             FetchConnectionPool& pool, TransferBuffers& buffers)
    : request_(std::move(request)),
      holder_(std::move(holder)),
      pool_(pool),
      buffers_(buffers),
      decoder_({request_.run_ids().begin(), request_.run_ids().end()}, batch) {}

FetchTransfer::~FetchTransfer() {
  if (!block_buffer_.empty()) buffers_.free_blocks.push_back(block_buffer_);
}

void FetchTransfer::use_local_runs(DiskSweep& sweep) {
  local_response_ = std::make_unique<FetchResponse>(request_, sweep);
  enter_stage(Stage::kReceive);
}

bool FetchTransfer::needs_block_buffer() const {
  return block_buffer_.empty() && (local_response_ != nullptr || open_frame_bytes_ > 0);
}

bool FetchTransfer::is_runnable() const {
  return awaited_events_ == 0 && !(needs_block_buffer() && buffers_.free_blocks.empty());
}

std::optional<Signal> FetchTransfer::take_signal() {
  if (needs_block_buffer()) signal_ = Signal::kData;
  if (!signal_ && sweep_request_) return Signal::kConfirmation;
  // See fetch_protocol.h.
  if (!signal_ && open_frame_bytes_ > 0 && !stream_->is_encrypted()) return Signal::kConfirmation;
  return std::exchange(signal_, std::nullopt);
}

std::optional<Outcome> FetchTransfer::get_outcome() const {
  if (!is_refused_ && !decoder_.is_complete()) return std::nullopt;
  return is_refused_ || decoder_.has_refused_run() ? Outcome::kRefused : Outcome::kDelivered;
}

pollfd FetchTransfer::get_poll_entry() const {
  if (sweep_request_) return {loaded_event_.get(), POLLIN, 0};
  return {awaited_events_ == 0 ? -1 : stream_->get_socket(), awaited_events_, 0};
}

void FetchTransfer::enter_stage(Stage stage) {
  stage_ = stage;
  awaited_events_ = 0;
}

Status FetchTransfer::advance_transfer() {
  Status status = advance_stages();
  if (status.ok() || !may_be_stale_) return status;
  enter_stage(Stage::kConnect);
  return {};
}

Status FetchTransfer::advance_stages() {
  if (stage_ == Stage::kReceive) return receive_response();
  if (stage_ == Stage::kConnect) RS_RETURN_IF_ERROR(acquire_stream());
  if (stage_ == Stage::kHandshake) {
    RS_ASSIGN_OR_RETURN(awaited_events_, stream_->advance_handshake());
    if (awaited_events_ != 0) return {};
    enter_stage(Stage::kSend);
  }
  const auto unsent = std::as_bytes(std::span(*request_frame_)).subspan(sent_bytes_);
  RS_ASSIGN_OR_RETURN(const size_t size, stream_->write_some(unsent, false));
  sent_bytes_ += size;
  if (size == unsent.size()) enter_stage(Stage::kReceive);
  awaited_events_ = size == unsent.size() ? POLLIN : POLLOUT;
  return {};
}

Status FetchTransfer::acquire_stream() {
  stream_ = pool_.take_idle_stream(holder_);
  may_be_stale_ = stream_ != nullptr;
  if (stream_ == nullptr) {
    RS_ASSIGN_OR_RETURN(stream_, pool_.open_stream(holder_));
  }
  request_.set_keep_alive(pool_.has_capacity());
  request_frame_ = rpc::make_frame(request_);
  sent_bytes_ = frame_header_bytes_ = 0;
  enter_stage(may_be_stale_ ? Stage::kSend : Stage::kHandshake);
  return {};
}

// Reads frame headers until one announces bytes. Returns false if none has arrived.
Result<bool> FetchTransfer::open_next_frame() {
  while (local_response_ == nullptr && open_frame_bytes_ == 0) {
    const auto header = std::as_writable_bytes(std::span(&frame_header_, 1));
    RS_ASSIGN_OR_RETURN(const size_t size, stream_->read_some(header.subspan(frame_header_bytes_)));
    if (size == 0) return false;
    frame_header_bytes_ = (frame_header_bytes_ + size) % header.size();
    if (frame_header_bytes_ > 0) continue;
    may_be_stale_ = false;
    if (!signal_) signal_ = Signal::kConfirmation;
    is_refused_ = frame_header_ == kOverloadedFrame;
    if (is_refused_) return false;
    open_frame_bytes_ = frame_header_;
  }
  return true;
}

// After a load, one chunk is read even if it has been evicted, so that the response advances.
Result<size_t> FetchTransfer::read_local_bytes(std::span<std::byte> buffer) {
  const bool is_loaded = std::exchange(sweep_request_, {}) != nullptr;
  RS_ASSIGN_OR_RETURN(
      ResponseChunk chunk,
      local_response_->peek_chunk(buffer, buffers_.workspace, {.allow_disk_read = is_loaded}));
  if (chunk.needs_disk) {
    loaded_event_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
    if (!loaded_event_.is_open()) return make_errno_error(errno, "eventfd", holder_.worker_id);
    sweep_request_ = local_response_->request_load(
        buffers_.workspace, [this] { ::eventfd_write(loaded_event_.get(), 1); });
    if (sweep_request_) return 0;
    RS_ASSIGN_OR_RETURN(chunk, local_response_->peek_chunk(buffer, buffers_.workspace, {}));
  }
  local_response_->consume_bytes(chunk.buffered_bytes);
  return chunk.buffered_bytes;
}

// Returns 0 if no byte of the response can be read now.
Result<size_t> FetchTransfer::read_bytes(std::span<std::byte> buffer) {
  if (local_response_ != nullptr) return read_local_bytes(buffer);
  RS_ASSIGN_OR_RETURN(const bool is_open, open_next_frame());
  if (!is_open) return 0;
  RS_ASSIGN_OR_RETURN(const size_t size,
                      stream_->read_some(buffer.first(std::min(buffer.size(), open_frame_bytes_))));
  open_frame_bytes_ -= size;
  return size;
}

Status FetchTransfer::receive_response() {
  RS_ASSIGN_OR_RETURN(const bool is_open, open_next_frame());
  awaited_events_ = is_open ? 0 : POLLIN;
  if (!is_open) return {};
  if (block_buffer_.empty()) {
    if (buffers_.free_blocks.empty()) return {};
    block_buffer_ = buffers_.free_blocks.back();
    buffers_.free_blocks.pop_back();
  }
  const std::span<std::byte> buffer = buffers_.receive;
  std::memcpy(buffer.data(), block_buffer_.data(), partial_block_bytes_);
  for (int count = 0; count < kMaxReadsPerCall && !decoder_.is_complete(); ++count) {
    RS_ASSIGN_OR_RETURN(const size_t size, read_bytes(buffer.subspan(partial_block_bytes_)));
    if (size == 0) {
      awaited_events_ = POLLIN;
      break;
    }
    signal_ = Signal::kData;
    RS_ASSIGN_OR_RETURN(
        const std::span<const std::byte> remainder,
        decoder_.decode_bytes(buffer.first(partial_block_bytes_ + size), buffers_.workspace));
    std::memmove(buffer.data(), remainder.data(), remainder.size());
    partial_block_bytes_ = remainder.size();
  }
  std::memcpy(block_buffer_.data(), buffer.data(), partial_block_bytes_);
  if (!decoder_.is_complete()) return {};
  if (open_frame_bytes_ > 0) {
    return make_error(StatusCode::kDataLoss, "a frame has size_bytes={} after the response",
                      open_frame_bytes_);
  }
  if (decoder_.is_keep_alive()) pool_.add_idle_stream(holder_, std::move(stream_));
  return {};
}

}  // namespace rangesort::fetch
