#include "monitoring/http_token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <vector>

#include "net/secret_file.h"

namespace rangesort::monitoring {
namespace {

constexpr size_t kMinTokenBytes = 16;
constexpr const char* kByteOrderMark = "\xEF\xBB\xBF";

// Returns an empty string if `authorization` is malformed.
std::string extract_token(const std::string& authorization) {
  const std::vector<std::string> words = absl::StrSplit(authorization, ' ', absl::SkipEmpty());
  if (words.size() != 2) return {};
  const std::string scheme = absl::AsciiStrToLower(words[0]);
  if (scheme == "bearer") return words[1];
  std::string credentials;
  if (scheme != "basic" || !absl::Base64Unescape(words[1], &credentials)) return {};
  const size_t colon_index = credentials.find(':');
  return colon_index == std::string::npos ? "" : credentials.substr(colon_index + 1);
}

}  // namespace

Result<HttpToken> load_http_token(const std::string& path, const net::ClusterSecret& secret) {
  RS_ASSIGN_OR_RETURN(const net::SecretFile file, net::load_secret_file(path, "http-token"));
  const std::string value(
      absl::StripAsciiWhitespace(absl::StripPrefix(file.content, kByteOrderMark)));
  if (value.size() >= kMinTokenBytes && secret.contains_text(value)) {
    return make_error(StatusCode::kInvalidArgument,
                      "http-token file: path={} holds the cluster secret, which must not be sent "
                      "over HTTP; use a different value",
                      file.path);
  }
  if (value.size() < kMinTokenBytes || !std::ranges::all_of(value, absl::ascii_isgraph)) {
    return make_error(StatusCode::kInvalidArgument,
                      "http-token file: path={} must hold one line of at least {} printable ASCII "
                      "characters without spaces",
                      file.path, kMinTokenBytes);
  }
  return HttpToken{value, file.path};
}

bool is_authorized(std::string_view authorization, std::string_view token) {
  const std::string received = extract_token(std::string(authorization));
  return received.size() == token.size() &&
         CRYPTO_memcmp(received.data(), token.data(), token.size()) == 0;
}

}  // namespace rangesort::monitoring
