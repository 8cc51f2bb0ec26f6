// A small HTTP/1.1 server for requests without a body, on one thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "net/address.h"

namespace rangesort::monitoring {

struct HttpRequest {
  std::string method;  // HEAD is passed as GET.
  std::string path;    // Without the query; not percent-decoded.
  std::string authorization;
  bool is_from_script = false;  // Has the header X-Requested-With.
};

struct HttpResponse {
  int status_code = 200;
  std::string content_type;
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
};

// Bounds the size of a request, the number of connections and the time that each may take.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest& request)>;

  // Binds `address` and starts the thread that calls `handler`. Keeps at most `descriptor_count`
  // connections. Errors are kInvalidArgument.
  static Result<std::unique_ptr<HttpServer>> start(const net::Address& address,
                                                   size_t descriptor_count, Handler handler);

  // Closes all connections and joins the thread.
  virtual ~HttpServer() = default;

  // Returns the listening address with its real port.
  virtual net::Address get_address() const = 0;
};

}  // namespace rangesort::monitoring
