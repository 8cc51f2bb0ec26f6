#include "worker/health_check.h"

namespace rangesort::worker {
namespace {

constexpr size_t kMaxConnectionCount = 8;

monitoring::HttpResponse make_text_response(int status_code, std::string text) {
  return {status_code, "text/plain; charset=utf-8", std::move(text), {}};
}

}  // namespace

Result<std::unique_ptr<monitoring::HttpServer>> start_health_server(const std::string& address,
                                                                    const ProbeTimer& probe_timer) {
  RS_ASSIGN_OR_RETURN(const net::Address parsed_address, net::parse_address(address));
  return monitoring::HttpServer::start(
      parsed_address, kMaxConnectionCount, [&probe_timer](const monitoring::HttpRequest& request) {
        if (request.path != "/healthz") {
          return make_text_response(404, "a worker serves only /healthz\n");
        }
        return probe_timer.is_overdue()
                   ? make_text_response(503, "the scratch disk does not answer\n")
                   : make_text_response(200, "ok\n");
      });
}

}  // namespace rangesort::worker
