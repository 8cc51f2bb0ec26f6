#pragma once

#include <poll.h>

#include <chrono>
#include <cstddef>
#include <memory>
#include <span>

#include "fetch/fetch_connection_pool.h"
#include "fetch/fetch_decoder.h"
#include "fetch/fetch_response.h"
#include "rpc/frame.h"

namespace rangesort::fetch {

// The transfers of one window share the first two buffers, which therefore stay in the CPU cache.
struct TransferBuffers {
  std::span<std::byte> workspace;      // kRunWorkspaceBytes.
  std::span<std::byte> receive;        // At least 2 * kMaxBlockBytes.
  std::span<std::byte> partial_block;  // kMaxBlockBytes.
};

// One request to one holder, and its response. Never waits for the network.
class FetchTransfer {
 public:
  using Clock = std::chrono::steady_clock;

  FetchTransfer(proto::FetchRequest request, RunHolder holder, WindowSlices& window,
                FetchConnectionPool& pool, const TransferBuffers& buffers);

  // Makes the transfer read from `runs` instead of a connection. Precedes advance_transfer.
  void use_local_runs(RunSource& runs);

  // Does a bounded amount of work. Errors are final; see also ResponseDecoder::decode_bytes.
  Status advance_transfer();

  // Returns what to wait for before the next advance_transfer; a negative `fd` if nothing.
  pollfd get_poll_entry() const;

  const ResponseDecoder& get_decoder() const { return decoder_; }
  const TransferBuffers& get_buffers() const { return buffers_; }
  Clock::time_point get_progress_time() const { return progress_time_; }
  bool is_request_sent() const { return stage_ == Stage::kReceive; }

 private:
  enum class Stage { kConnect, kHandshake, kSend, kReceive };

  Status advance_stages();
  Status acquire_stream();
  Status receive_response();
  Result<size_t> read_bytes(std::span<std::byte> buffer);
  void enter_stage(Stage stage);

  proto::FetchRequest request_;
  const RunHolder holder_;
  FetchConnectionPool& pool_;
  const TransferBuffers buffers_;
  ResponseDecoder decoder_;
  Stage stage_ = Stage::kConnect;
  Clock::time_point progress_time_ = Clock::now();
  std::unique_ptr<FetchResponse> local_response_;
  std::unique_ptr<net::Stream> stream_;
  bool may_be_stale_ = false;  // The stream was idle, and has delivered no byte since.
  short awaited_events_ = 0;
  rpc::Frame request_frame_;
  size_t sent_bytes_ = 0;
  size_t partial_block_bytes_ = 0;
};

}  // namespace rangesort::fetch
