#include "net/cluster_secret.h"

#include <cstdlib>

#include "net/secret_file.h"
#include "net/tls_context.h"

namespace rangesort::net {
namespace {

constexpr size_t kMinSecretBytes = 16;

std::string get_environment_value(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

Result<ClusterSecret> ClusterSecret::load(const std::string& path) {
  const std::string explicit_path =
      path.empty() ? get_environment_value("RANGESORT_SECRET_FILE") : path;
  RS_ASSIGN_OR_RETURN(const SecretFile file, load_secret_file(explicit_path, "secret"));
  Result<ClusterSecret> secret = create(file.content);
  if (!secret.ok()) {
    return make_error(StatusCode::kInvalidArgument, "secret file: path={}: {}", file.path,
                      get_message(secret.status()));
  }
  secret->is_default_ = explicit_path.empty();
  return secret;
}

Result<ClusterSecret> ClusterSecret::create(std::string_view content) {
  if (content.size() < kMinSecretBytes) {
    return make_error(StatusCode::kInvalidArgument, "size_bytes={} is below the minimum of {}",
                      content.size(), kMinSecretBytes);
  }
  // Copies of one text secret often differ in their final line ending.
  if (content.ends_with('\n')) content.remove_suffix(content.ends_with("\r\n") ? 2 : 1);
  ClusterSecret secret;
  secret.content_ = std::make_shared<std::string>(content);
  secret.tls_context_ = std::make_shared<TlsContext>(content);
  return secret;
}

Status ClusterSecret::check_address(const Address& address) const {
  if (!is_default_ || is_loopback_address(address)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "address={} is not a loopback address, so it requires --secret-file or "
                    "RANGESORT_SECRET_FILE",
                    format_address(address));
}

}  // namespace rangesort::net
