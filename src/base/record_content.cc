#include "base/record_content.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/control_characters.h"

namespace rangesort {
namespace {

constexpr size_t kMaxQuotedBytes = 100;
constexpr std::string_view kLabels[] = {"value=", "values=", "record=", "first_bytes="};
constexpr std::string_view kPlaceholder = "(redacted)";
constexpr std::string_view kHexadecimalPrefix = "0x";
constexpr std::string_view kNextContent = ", \"";

// Returns the size of the content at the start of `text`, or 0.
size_t measure_content(std::string_view text) {
  if (text.starts_with(kHexadecimalPrefix)) {
    return std::min(text.find_first_not_of("0123456789abcdef", kHexadecimalPrefix.size()),
                    text.size());
  }
  if (!text.starts_with('"')) return 0;
  for (size_t index = 1; index < text.size(); ++index) {
    if (text[index] != '"' || text[index - 1] == '\\') continue;
    if (!text.substr(index + 1).starts_with(kNextContent)) return index + 1;
    index += kNextContent.size();
  }
  return text.size();
}

}  // namespace

std::string quote_content(std::string_view content) {
  std::string text = absl::StrReplaceAll(
      escape_control_characters(content.substr(0, kMaxQuotedBytes)), {{"\"", "\\\""}});
  if (content.size() > kMaxQuotedBytes) text += "...";
  // No backslash precedes the closing quote.
  if (text.ends_with('\\')) text += "x5c";
  return fmt::format("\"{}\"", text);
}

std::string redact_content(std::string_view message) {
  std::string redacted;
  for (size_t end = message.find('='); end != std::string_view::npos; end = message.find('=')) {
    const std::string_view head = message.substr(0, end + 1);
    redacted += head;
    message.remove_prefix(head.size());
    if (std::ranges::none_of(kLabels, [&](auto label) { return head.ends_with(label); })) continue;
    const size_t content_size = measure_content(message);
    if (content_size > 0) redacted += kPlaceholder;
    message.remove_prefix(content_size);
  }
  return redacted.append(message);
}

}  // namespace rangesort
