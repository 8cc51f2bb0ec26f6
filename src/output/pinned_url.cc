#include "output/pinned_url.h"

#include <regex>

#include "base/units.h"

namespace rangesort::output {
namespace {

constexpr std::string_view kPinInfix = "#job_id=";

}  // namespace

PinnedUrl split_pinned_url(const std::string& argument) {
  static const std::regex pattern(
      "([0-9A-Fa-f]{8,64}@[-0-9:.TZ]{1,64})(?:&version=([0-9]{1,18}))?");
  const size_t offset = argument.rfind(kPinInfix);
  if (offset == std::string::npos) return {argument};
  const std::string suffix = argument.substr(offset + kPinInfix.size());
  std::smatch match;
  if (!std::regex_match(suffix, match, pattern)) return {argument};
  PinnedUrl url{argument.substr(0, offset), match[1]};
  if (match[2].matched) url.version = std::stoull(match[2]);
  return url;
}

// After a restore of the state, one job can publish a second output.
std::string format_pin(const std::string& job_id, int64_t commit_unix_ms) {
  return fmt::format("{}@{}", job_id, format_timestamp(commit_unix_ms));
}

Status check_pin(const std::string& url, const std::string& expected_pin, const std::string& pin) {
  if (expected_pin.empty() || expected_pin == pin) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "output={} was replaced: it has job_id={}, not job_id={}; discard the results "
                    "of all shards, and list the outputs again",
                    url, pin, expected_pin);
}

std::string join_pinned_url(const PinnedUrl& url) {
  if (url.pin.empty()) return url.text;
  return fmt::format("{}{}{}{}", url.text, kPinInfix, url.pin,
                     url.version ? fmt::format("&version={}", *url.version) : "");
}

}  // namespace rangesort::output
