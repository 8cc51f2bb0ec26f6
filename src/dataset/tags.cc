#include "dataset/tags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "dataset/snapshot.h"

namespace rangesort::dataset {
namespace {

constexpr size_t kMaxTagNameBytes = 128;

bool is_tag_name(const std::string& text) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '-' || byte == '_';
  };
  return !std::ranges::all_of(text, absl::ascii_isdigit) && text.size() <= kMaxTagNameBytes &&
         absl::ascii_isalnum(text[0]) && std::ranges::all_of(text, is_allowed);
}

}  // namespace

Result<std::string> parse_tag_name(const std::string& text) {
  if (is_tag_name(text)) return text;
  return make_error(StatusCode::kInvalidArgument,
                    "\"{}\" is no tag name: that has at most {} letters, digits, '.', '-' and '_', "
                    "starts with a letter or a digit, and is no number",
                    text, kMaxTagNameBytes);
}

Result<VersionName> parse_version_name(const std::string& text) {
  if (is_tag_name(text)) return VersionName(text);
  uint64_t number = 0;
  if (absl::SimpleAtoi(text, &number)) return VersionName(number);
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is neither a version nor a tag name",
                    text);
}

Result<uint64_t> resolve_version(const Log& log, const std::optional<VersionName>& name) {
  const proto::DatasetSnapshot& head = log.get_snapshot();
  if (!name) return head.version();
  if (const uint64_t* const number = std::get_if<uint64_t>(&*name)) {
    if (*number <= head.version()) return *number;
    return make_error(StatusCode::kInvalidArgument,
                      "dataset={} has no version={}: its newest is version={}", log.get_root_url(),
                      *number, head.version());
  }
  const auto& tag_name = std::get<std::string>(*name);
  if (const proto::Tag* const tag = find_tag(head, tag_name)) return tag->version();
  return make_error(StatusCode::kInvalidArgument,
                    "dataset={} has no tag={}: `rangesort dataset tag ROOT` lists its tags",
                    log.get_root_url(), tag_name);
}

Result<uint64_t> set_tag(Log& log, const std::string& name,
                         const std::optional<VersionName>& version) {
  RS_ASSIGN_OR_RETURN(const uint64_t number, resolve_version(log, version));
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) {
    Changes changes;
    const proto::Tag* const existing = find_tag(head, name);
    if (existing != nullptr && existing->version() == number) return changes;
    proto::Tag& tag = *changes.emplace_back().mutable_tag();
    tag.set_name(name);
    tag.set_version(number);
    return changes;
  }));
  return number;
}

Result<std::optional<uint64_t>> delete_tag(Log& log, const std::string& name) {
  std::optional<uint64_t> version;
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) {
    Changes changes;
    if (const proto::Tag* const existing = find_tag(head, name)) {
      version = existing->version();
      changes.emplace_back().set_untag(name);
    }
    return changes;
  }));
  return version;
}

}  // namespace rangesort::dataset
