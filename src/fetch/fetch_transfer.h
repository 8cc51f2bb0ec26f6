#pragma once

#include <poll.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fetch/fetch_connection_pool.h"
#include "fetch/fetch_decoder.h"
#include "fetch/fetch_response.h"
#include "fetch/fetch_schedule.h"
#include "rpc/frame.h"

namespace rangesort::fetch {

// Shared by the transfers of one batch. The first two therefore stay in the CPU cache.
struct TransferBuffers {
  std::span<std::byte> workspace;  // kRunWorkspaceBytes.
  std::span<std::byte> receive;    // At least 2 * kMaxBlockBytes.
  // Of kMaxBlockBytes each. A transfer holds one from the first byte of its response.
  std::vector<std::span<std::byte>> free_blocks;
};

// One request to one holder, and its response. Waits for neither the network nor the sweep.
class FetchTransfer {
 public:
  FetchTransfer(proto::FetchRequest request, RunHolder holder, Batch& batch,
                FetchConnectionPool& pool, TransferBuffers& buffers);
  FetchTransfer(const FetchTransfer&) = delete;
  FetchTransfer& operator=(const FetchTransfer&) = delete;
  ~FetchTransfer();

  // Makes the transfer read the runs of `sweep` instead of a connection. Precedes advance_transfer.
  void use_local_runs(DiskSweep& sweep);

  // Does a bounded amount of work. Errors are final; see also ResponseDecoder::decode_bytes.
  Status advance_transfer();

  // Returns whether advance_transfer has work without an event on the socket.
  bool is_runnable() const;

  // Returns what to wait for before the next advance_transfer; a negative `fd` if not the socket.
  pollfd get_poll_entry() const;

  // Returns the holder's keepalive since the last call, if any.
  std::optional<FetchSchedule::Signal> take_signal();

  // Returns kDelivered or kRefused once the response has ended.
  std::optional<FetchSchedule::Outcome> get_outcome() const;

  std::span<const uint32_t> get_unanswered_run_ids() const {
    return decoder_.get_unanswered_run_ids();
  }

 private:
  enum class Stage { kConnect, kHandshake, kSend, kReceive };

  Status advance_stages();
  Status acquire_stream();
  Status receive_response();
  Result<bool> open_next_frame();
  bool needs_block_buffer() const;
  Result<size_t> read_bytes(std::span<std::byte> buffer);
  Result<size_t> read_local_bytes(std::span<std::byte> buffer);
  void enter_stage(Stage stage);

  proto::FetchRequest request_;
  const RunHolder holder_;
  FetchConnectionPool& pool_;
  TransferBuffers& buffers_;
  ResponseDecoder decoder_;
  Stage stage_ = Stage::kConnect;
  std::unique_ptr<FetchResponse> local_response_;
  FileDescriptor loaded_event_;  // Becomes readable when the sweep has loaded the request.
  DiskSweep::RequestHandle sweep_request_;  // Set while local_response_ waits for the disk.
  std::unique_ptr<net::Stream> stream_;
  bool may_be_stale_ = false;  // The stream was idle, and has delivered no byte since.
  short awaited_events_ = 0;
  rpc::Frame request_frame_;
  size_t sent_bytes_ = 0;
  FrameHeader frame_header_ = 0;
  size_t frame_header_bytes_ = 0;  // The part of the next header that has been read.
  size_t open_frame_bytes_ = 0;    // The part of the current frame that has not.
  std::span<std::byte> block_buffer_;
  size_t partial_block_bytes_ = 0;
  bool is_refused_ = false;
  std::optional<FetchSchedule::Signal> signal_;
};

}  // namespace rangesort::fetch
