#include "output/pinned_url.h"

#include <absl/strings/ascii.h>

#include <regex>

#include "base/units.h"

namespace rangesort::output {
namespace {

constexpr std::string_view kPinInfix = "#job_id=";
constexpr size_t kMaxOmissionBytes = 200;
constexpr size_t kMaxSuffixBytes = 1024;  // std::regex recurses for each character.

// The result has no character that a path, a glob or a shell's word splitting would interpret.
std::string encode_text(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_plain = absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '=';
    encoded += is_plain ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string decode_text(const std::string& encoded) {
  std::string text;
  for (size_t offset = 0; offset < encoded.size(); offset += encoded[offset] == '%' ? 3 : 1) {
    text += encoded[offset] == '%'
                ? static_cast<char>(std::stoi(encoded.substr(offset + 1, 2), nullptr, 16))
                : encoded[offset];
  }
  return text;
}

std::optional<uint64_t> parse_number(const std::ssub_match& match) {
  return match.matched ? std::optional(std::stoull(match)) : std::nullopt;
}

std::string format_number(std::string_view name, std::optional<uint64_t> number) {
  return number ? fmt::format("&{}={}", name, *number) : "";
}

}  // namespace

std::string PinnedSelection::describe_omissions() const {
  if (omission_count == 0) return "";
  return fmt::format(
      "the pinned URLs were listed without omission_count={} selected partitions or outputs, first "
      "{}; list them again for the cause",
      omission_count, first_omission);
}

PinnedUrl split_pinned_url(const std::string& argument) {
  static const std::regex pattern(
      "([0-9A-Fa-f]{8,64}@[-0-9:.TZ]{1,64})(?:&version=([0-9]{1,18}))?(?:&since=([0-9]{1,18}))?"
      "(?:&shard_version=([0-9]{1,18}))?(&root)?"
      "(?:&omissions=([0-9]{1,18})&first=((?:[-_=0-9A-Za-z]|%[0-9A-F]{2})*))?");
  const size_t offset = argument.rfind(kPinInfix);
  if (offset == std::string::npos || argument.size() - offset > kMaxSuffixBytes) return {argument};
  const std::string suffix = argument.substr(offset + kPinInfix.size());
  std::smatch match;
  if (!std::regex_match(suffix, match, pattern)) return {argument};
  return {argument.substr(0, offset),
          match[1],
          parse_number(match[2]),
          {parse_number(match[3]), parse_number(match[4]), match[5].matched,
           parse_number(match[6]).value_or(0), decode_text(match[7])}};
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
  const PinnedSelection& selection = url.selection;
  std::string text = fmt::format(
      "{}{}{}{}{}{}{}", url.text, kPinInfix, url.pin, format_number("version", url.version),
      format_number("since", selection.since_version),
      format_number("shard_version", selection.shard_version), selection.is_root ? "&root" : "");
  if (selection.omission_count == 0) return text;
  return fmt::format("{}&omissions={}&first={}", text, selection.omission_count,
                     encode_text(selection.first_omission.substr(0, kMaxOmissionBytes)));
}

}  // namespace rangesort::output
