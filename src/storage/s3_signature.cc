#include "storage/s3_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <utility>
#include <vector>

namespace rangesort::storage {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";

std::string encode_uri(std::string_view text, bool keeps_slash) {
  const std::string_view unreserved = keeps_slash ? "-._~/" : "-._~";
  std::string result;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || unreserved.find(character) != std::string_view::npos) {
      result += character;
    } else {
      result += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return result;
}

std::string compute_sha256(std::string_view data) {
  unsigned char digest[SHA256_DIGEST_LENGTH];
  RS_CHECK(SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(), digest));
  return {std::begin(digest), std::end(digest)};
}

std::string compute_hmac(std::string_view key, std::string_view data) {
  unsigned char digest[SHA256_DIGEST_LENGTH];
  RS_CHECK(HMAC(EVP_sha256(), key.data(), key.size(),
                reinterpret_cast<const unsigned char*>(data.data()), data.size(), digest, nullptr));
  return {std::begin(digest), std::end(digest)};
}

}  // namespace

std::string format_query(const QueryParameters& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name,
                        encode_uri(value, /*keeps_slash=*/false));
  }
  return text;
}

std::string format_request_target(std::string_view path, const QueryParameters& query) {
  return encode_uri(path, /*keeps_slash=*/true) + (query.empty() ? "" : "?") + format_query(query);
}

void sign_request(HttpClientRequest& request, std::string_view target,
                  const S3Credentials& credentials, std::string_view region, int64_t unix_ms) {
  const std::string timestamp =
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixMillis(unix_ms), absl::UTCTimeZone());
  request.headers["x-amz-date"] = timestamp;
  const std::string& payload_hash =
      request.headers.emplace("x-amz-content-sha256", "UNSIGNED-PAYLOAD").first->second;
  if (!credentials.session_token.empty()) {
    request.headers["x-amz-security-token"] = credentials.session_token;
  }
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : request.headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::pair<std::string, std::string> path_and_query =
      absl::StrSplit(std::string(target), '?');
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, path_and_query.first,
                  path_and_query.second, header_lines, header_names, payload_hash);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", timestamp.substr(0, 8), region);
  const std::vector<std::string> scope_components = absl::StrSplit(scope, '/');
  std::string key = "AWS4" + credentials.secret_access_key;
  for (const std::string& component : scope_components) key = compute_hmac(key, component);
  const std::string signature =
      compute_hmac(key, fmt::format("{}\n{}\n{}\n{}", kAlgorithm, timestamp, scope,
                                    absl::BytesToHexString(compute_sha256(canonical_request))));
  request.headers["authorization"] = fmt::format(
      "{} Credential={}/{}, SignedHeaders={}, Signature={}", kAlgorithm, credentials.access_key_id,
      scope, header_names, absl::BytesToHexString(signature));
}

}  // namespace rangesort::storage
