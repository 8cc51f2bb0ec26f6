#include "coordinator/coordinator.h"

#include <malloc.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/logging.h"
#include "base/path_owners.h"
#include "base/random_id.h"
#include "base/s3_url.h"
#include "base/signals.h"
#include "base/units.h"
#include "coordinator/coordinator_loop.h"
#include "coordinator/dataset_monitor.h"
#include "coordinator/state_directory.h"
#include "monitoring/http_server.h"
#include "monitoring/http_token.h"
#include "monitoring/status_api.h"
#include "state_log/state_marker.h"
#include "storage/expected_mounts.h"
#include "storage/url.h"

namespace rangesort::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr auto kShutdownTimeout = 2s;

Status write_address_file(const std::string& path, const std::string& content) {
  // Nobody can have prepared a link under a random name.
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, generate_random_id());
  std::ofstream stream(temporary_path);
  stream << content;
  stream.close();
  if (!stream || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error(errno, "write of --address-file", path);
  }
  return {};
}

// Connects a CoordinatorLoop to its ports.
class Server {
 public:
  Server(const CoordinatorOptions& options, storage::Storage* state_storage,
         const std::string& resolved_url)
      : options_(options),
        state_directory_(*state_storage, resolved_url, options),
        loop_(state_log::StateLog(state_storage, resolved_url,
                                  {.checks_log_identity = !is_s3_url(resolved_url),
                                   .copies_commands = is_s3_url(resolved_url),
                                   .open_directory = std::bind_front(
                                       &StateDirectory::open_directory, &state_directory_)}),
              {.standby = options.standby,
               .scheduler = options.scheduler,
               .start_unix_ms = get_unix_ms(),
               .mounts = {.expect_mounts =
                              [this](const proto::MountPointList& recorded) {
                                storage::expect_mounts(recorded, options_.forgotten_mount_points);
                              },
                          .list_mounts = storage::list_expected_mounts,
                          .get_state_record =
                              std::bind_front(&StateDirectory::get_record, &state_directory_),
                          .try_expect_state = std::bind_front(&StateDirectory::try_expect_record,
                                                              &state_directory_)}}) {}

  // Binds the ports. Comes before the first epoch, so that a coordinator started twice by mistake
  // fails without fencing the running one.
  Status start_listeners() {
    RS_ASSIGN_OR_RETURN(const net::Address address, net::parse_address(options_.listen_address));
    RS_ASSIGN_OR_RETURN(const net::ClusterSecret secret,
                        net::ClusterSecret::load(options_.secret_file));
    RS_ASSIGN_OR_RETURN(message_server_,
                        rpc::MessageServer::start(address, secret, loop_.make_callbacks()));
    const std::string bound_address = net::format_address(message_server_->get_address());
    std::string addresses = bound_address + "\n";
    if (!options_.http_address.empty()) {
      RS_RETURN_IF_ERROR(start_http_server(secret));
      addresses += net::format_address(http_server_->get_address()) + "\n";
    }
    log_info("coordinator listening address={} state={} standby={}", bound_address,
             options_.state_url, options_.standby);
    if (options_.address_file.empty()) return {};
    return write_address_file(options_.address_file, addresses);
  }

  Status run_until_stopped() {
    Status status = loop_.run_until_stopped(*message_server_);
    message_server_.reset();
    http_server_.reset();
    if (!loop_.wait_for_threads(kShutdownTimeout) ||
        !dataset_monitor_.wait_for_threads(kShutdownTimeout)) {
      // Safe: the state is recovered as after a crash.
      log_warning("exiting during a storage call: {}", status.ToString());
      std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    return status;
  }

  // Thread-safe.
  void request_stop() { loop_.request_stop(); }

 private:
  Status start_http_server(const net::ClusterSecret& secret) {
    RS_ASSIGN_OR_RETURN(const net::Address address, net::parse_address(options_.http_address));
    RS_RETURN_IF_ERROR(secret.check_address(address));
    RS_ASSIGN_OR_RETURN(const monitoring::HttpToken token,
                        monitoring::load_http_token(options_.http_token_file, secret));
    const monitoring::SnapshotSource source = [this](const monitoring::SnapshotQuery& query) {
      std::optional<monitoring::ClusterSnapshot> snapshot = loop_.request_snapshot(query);
      if (snapshot && query.includes_jobs) dataset_monitor_.update_snapshot(*snapshot);
      return snapshot;
    };
    RS_ASSIGN_OR_RETURN(
        http_server_, monitoring::HttpServer::start(
                          address, rpc::MessageServer::compute_reserved_descriptor_count() / 4,
                          [token, source](const monitoring::HttpRequest& request) {
                            return monitoring::handle_status_request(request, token.value, source);
                          }));
    log_info("status page url=http://{}/ token_file={}",
             net::format_address(http_server_->get_address()), token.path);
    return {};
  }

  const CoordinatorOptions options_;
  StateDirectory state_directory_;
  CoordinatorLoop loop_;
  DatasetMonitor dataset_monitor_;  // Used only by the thread of the HTTP server.
  std::unique_ptr<rpc::MessageServer> message_server_;
  std::unique_ptr<monitoring::HttpServer> http_server_;
};

}  // namespace

Result<std::string> make_absolute_state_url(std::string_view text) {
  RS_ASSIGN_OR_RETURN(std::string url, storage::normalize_url(text));
  if (is_s3_url(url)) return url;
  const size_t scheme_size = text.find("://");
  if (scheme_size < text.find('/')) text.remove_prefix(scheme_size + 3);
  std::error_code error;
  url = std::filesystem::absolute(text, error);
  if (error) return make_errno_error(error.value(), "getcwd", text);
  return url;
}

Result<std::string> parse_cluster_id(const std::string& text) {
  if (text == kSavedClusterId || state_log::is_cluster_id(text)) return text;
  return make_error(StatusCode::kInvalidArgument,
                    "\"{}\" is neither \"{}\" nor the 16 hexadecimal digits in STATE/{}", text,
                    kSavedClusterId, state_log::kStateMarkerName);
}

Status run_coordinator(CoordinatorOptions options) {
  // A listing is allocated by other threads than the work that follows it. With an arena for each,
  // that work could not reuse its memory; see journal/coordinator-memory.md.
  ::mallopt(M_ARENA_MAX, 1);
  // glibc would raise this after the first listing, and the next one's vectors would fragment the
  // heap. It is above the buffers of a connection, and below a vector of 10,000 files.
  constexpr int kMinMappedAllocationBytes = 256 * 1024;
  ::mallopt(M_MMAP_THRESHOLD, kMinMappedAllocationBytes);
  RS_ASSIGN_OR_RETURN(const std::string resolved_url, storage::normalize_url(options.state_url));
  if (!is_s3_url(resolved_url)) RS_RETURN_IF_ERROR(check_path_owners(resolved_url));
  if (std::getenv("RANGESORT_KNOWN_MOUNTS_FILE") != nullptr) {
    return make_error(StatusCode::kInvalidArgument,
                      "RANGESORT_KNOWN_MOUNTS_FILE was removed in release 2.0: unset it. The state "
                      "now records the mounts, and --cluster-id makes a coordinator wait for it");
  }
  for (std::string& path : options.forgotten_mount_points) {
    RS_ASSIGN_OR_RETURN(path, storage::normalize_url(path));
  }
  RS_ASSIGN_OR_RETURN(storage::Storage * state_storage, storage::get_storage(resolved_url));
  storage::check_mount("/").IgnoreError();  // Records the mounts of the start.
  Server server(options, state_storage, resolved_url);
  const StopSignalHandler signal_handler([&](int /*signal_number*/) { server.request_stop(); });
  RS_RETURN_IF_ERROR(server.start_listeners());
  return server.run_until_stopped();
}

}  // namespace rangesort::coordinator
