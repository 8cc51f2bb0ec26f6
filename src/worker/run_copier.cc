#include "worker/run_copier.h"

#include <poll.h>

#include <fstream>

#include "base/logging.h"
#include "net/tls_stream.h"

namespace rangesort::worker {
namespace {

// Above the fetch ports of one host's workers.
constexpr uint16_t kPortOffset = 50;
// Stays in the L2 cache.
constexpr uint64_t kBufferBytes = 256 * kKiB;
constexpr std::chrono::seconds kTimeout(5);
constexpr std::chrono::milliseconds kStopPollInterval(100);

struct RunHeader {
  uint64_t run_set_id;
  uint64_t name;
  uint64_t split_id;
  uint64_t stored_bytes;
};

Result<net::SocketAddress> resolve_copy_address(net::Address address) {
  address.port += kPortOffset;
  RS_ASSIGN_OR_RETURN(const auto addresses, net::resolve_address(address));
  return addresses.front();
}

// Reads `bytes` if `event` is POLLIN, and otherwise writes them.
Status transfer_bytes(net::Stream& stream, std::span<std::byte> bytes, short event) {
  while (!bytes.empty()) {
    RS_ASSIGN_OR_RETURN(const size_t size, event == POLLIN ? stream.read_some(bytes)
                                                           : stream.write_some(bytes, false));
    bytes = bytes.subspan(size);
    const auto deadline = std::chrono::steady_clock::now() + kTimeout;
    if (size == 0 && !net::wait_for_socket(stream.get_socket(), event, deadline)) {
      return absl::UnavailableError("the copy timed out");
    }
  }
  return {};
}

}  // namespace

RunCopier::RunCopier(const net::ClusterSecret& secret, ScratchSpace& scratch, RunStore& runs,
                     Outbox& outbox, const net::Address& address)
    : secret_(secret),
      scratch_(scratch),
      runs_(runs),
      outbox_(outbox),
      receiver_([this, address](const std::stop_token& stop_token) {
        const Status status = accept_connections(address, stop_token);
        if (!status.ok()) log_warning("copy_failed: {}", get_message(status));
      }) {}

void RunCopier::start_copy(proto::RunCopy request) {
  sender_.post_work([this, request = std::move(request)] {
    const Status status = send_runs(request);
    if (!status.ok()) log_warning("copy_failed: {}", get_message(status));
  });
}

Status RunCopier::send_runs(const proto::RunCopy& request) {
  RS_ASSIGN_OR_RETURN(const net::Address fetch_address, net::parse_address(request.address()));
  RS_ASSIGN_OR_RETURN(const net::SocketAddress address, resolve_copy_address(fetch_address));
  RS_ASSIGN_OR_RETURN(const auto stream, net::connect_tls_stream(address, secret_.get_tls_context(),
                                                                 {net::PeerRole::kFetch}));
  RS_RETURN_IF_ERROR(net::complete_handshake(*stream, kTimeout));
  std::vector<char> buffer;
  for (const proto::StoredRun& run : request.runs()) {
    std::ifstream file(runs_.find_path(request.run_set_id(), run.name()));
    RunHeader header{request.run_set_id(), run.name(), run.split_id(), run.stored_bytes()};
    const auto header_bytes = std::as_writable_bytes(std::span(&header, 1));
    RS_RETURN_IF_ERROR(transfer_bytes(*stream, header_bytes, POLLOUT));
    for (uint64_t size = header.stored_bytes; size > 0; size -= buffer.size()) {
      buffer.resize(std::min(size, kBufferBytes));
      if (!file.read(buffer.data(), std::ssize(buffer))) return absl::DataLossError("read failed");
      RS_RETURN_IF_ERROR(
          transfer_bytes(*stream, std::as_writable_bytes(std::span(buffer)), POLLOUT));
    }
    RS_RETURN_IF_ERROR(transfer_bytes(*stream, header_bytes, POLLIN));
  }
  return {};
}

Status RunCopier::accept_connections(const net::Address& address,
                                     const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(const net::SocketAddress copy_address, resolve_copy_address(address));
  RS_ASSIGN_OR_RETURN(const FileDescriptor listener, net::open_listening_socket(copy_address));
  while (!stop_token.stop_requested()) {
    const auto deadline = std::chrono::steady_clock::now() + kStopPollInterval;
    if (!net::wait_for_socket(listener.get(), POLLIN, deadline)) continue;
    FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    // The sender reports a failure.
    if (socket.is_open()) receive_runs(std::move(socket)).IgnoreError();
  }
  return {};
}

Status RunCopier::receive_runs(FileDescriptor socket) {
  const auto stream = net::accept_tls_stream(std::move(socket), secret_.get_tls_context());
  RS_RETURN_IF_ERROR(net::complete_handshake(*stream, kTimeout));
  std::vector<char> buffer;
  while (true) {
    RunHeader header{};
    const auto header_bytes = std::as_writable_bytes(std::span(&header, 1));
    RS_RETURN_IF_ERROR(transfer_bytes(*stream, header_bytes, POLLIN));
    RS_ASSIGN_OR_RETURN(ScratchFile scratch_file, scratch_.create_file(header.stored_bytes));
    RS_RETURN_IF_ERROR(scratch_.extend_file(scratch_file, header.stored_bytes));
    std::ofstream file(scratch_file.get_path());
    for (uint64_t size = header.stored_bytes; size > 0; size -= buffer.size()) {
      buffer.resize(std::min(size, kBufferBytes));
      RS_RETURN_IF_ERROR(
          transfer_bytes(*stream, std::as_writable_bytes(std::span(buffer)), POLLIN));
      file.write(buffer.data(), std::ssize(buffer));
    }
    if (!file.flush()) return absl::DataLossError("write failed");
    RS_RETURN_IF_ERROR(runs_.add_run(header.run_set_id,
                                     {.name = header.name, .stored_bytes = header.stored_bytes},
                                     std::move(scratch_file)));
    proto::WorkerMessage message;
    message.mutable_inventory()->set_run_set_id(header.run_set_id);
    proto::StoredRun& run = *message.mutable_inventory()->add_runs();
    run.set_name(header.name);
    run.set_split_id(header.split_id);
    run.set_stored_bytes(header.stored_bytes);
    run.set_is_replica(true);
    outbox_.add_message(std::move(message));
    RS_RETURN_IF_ERROR(transfer_bytes(*stream, header_bytes, POLLOUT));
  }
}

}  // namespace rangesort::worker
