#include "fetch/fetch_transfer.h"

#include <cstring>

namespace rangesort::fetch {
namespace {

constexpr int kMaxReadsPerTurn = 16;

}  // namespace

FetchTransfer::FetchTransfer(proto::FetchRequest request, RunHolder holder, WindowSlices& window,
                             FetchConnectionPool& pool, const TransferBuffers& buffers)
    : request_(std::move(request)),
      holder_(std::move(holder)),
      pool_(pool),
      buffers_(buffers),
      decoder_({request_.run_ids().begin(), request_.run_ids().end()}, window) {}

void FetchTransfer::use_local_runs(RunSource& runs) {
  local_response_ = std::make_unique<FetchResponse>(request_, runs);
  enter_stage(Stage::kReceive);
}

pollfd FetchTransfer::get_poll_entry() const {
  return {awaited_events_ == 0 ? -1 : stream_->get_socket(), awaited_events_, 0};
}

void FetchTransfer::enter_stage(Stage stage) {
  stage_ = stage;
  awaited_events_ = 0;
  progress_time_ = Clock::now();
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
  sent_bytes_ = 0;
  enter_stage(may_be_stale_ ? Stage::kSend : Stage::kHandshake);
  return {};
}

Result<size_t> FetchTransfer::read_bytes(std::span<std::byte> buffer) {
  if (local_response_ == nullptr) return stream_->read_some(buffer);
  RS_ASSIGN_OR_RETURN(const ResponseChunk chunk,
                      local_response_->peek_chunk(buffer, buffers_.workspace, false));
  local_response_->consume_bytes(chunk.buffered_bytes);
  return chunk.buffered_bytes;
}

Status FetchTransfer::receive_response() {
  const std::span<std::byte> buffer = buffers_.receive;
  std::memcpy(buffer.data(), buffers_.partial_block.data(), partial_block_bytes_);
  awaited_events_ = 0;
  for (int count = 0; count < kMaxReadsPerTurn && !decoder_.is_complete(); ++count) {
    RS_ASSIGN_OR_RETURN(const size_t size, read_bytes(buffer.subspan(partial_block_bytes_)));
    if (size == 0) {
      awaited_events_ = POLLIN;
      break;
    }
    may_be_stale_ = false;
    progress_time_ = Clock::now();
    RS_ASSIGN_OR_RETURN(
        const std::span<const std::byte> remainder,
        decoder_.decode_bytes(buffer.first(partial_block_bytes_ + size), buffers_.workspace));
    std::memmove(buffer.data(), remainder.data(), remainder.size());
    partial_block_bytes_ = remainder.size();
  }
  std::memcpy(buffers_.partial_block.data(), buffer.data(), partial_block_bytes_);
  if (decoder_.is_complete() && decoder_.is_keep_alive()) {
    pool_.add_idle_stream(holder_, std::move(stream_));
  }
  return {};
}

}  // namespace rangesort::fetch
