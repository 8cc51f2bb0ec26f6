#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "net/address.h"

namespace rangesort::net {

class TlsContext;

// The secret that authenticates every connection. Immutable; copies are cheap and share one TLS
// context.
class ClusterSecret {
 public:
  // Reads the file `path` (the value of --secret-file); if `path` is empty, the file named by
  // RANGESORT_SECRET_FILE; if that is unset too, the per-user default file, which is created on
  // first use. Errors are kInvalidArgument.
  static Result<ClusterSecret> load(const std::string& path);

  // Makes an explicit secret from the content of a secret file: at least 16 bytes.
  static Result<ClusterSecret> create(std::string_view content);

  // Returns kInvalidArgument if this is the per-user default and `address` is not loopback.
  // Listening and connecting make this check themselves.
  Status check_address(const Address& address) const;

  // Returns whether `text` is the secret or a part of it. Not constant-time: for configuration
  // only.
  bool contains_text(std::string_view text) const {
    return content_->find(text) != std::string::npos;
  }

  const TlsContext& get_tls_context() const { return *tls_context_; }

 private:
  ClusterSecret() = default;

  std::shared_ptr<const std::string> content_;
  std::shared_ptr<const TlsContext> tls_context_;
  bool is_default_ = false;
};

}  // namespace rangesort::net
