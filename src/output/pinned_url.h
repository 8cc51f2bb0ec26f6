// URLs that name one publication of an output, and maybe the version of its dataset.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"

namespace rangesort::output {

struct PinnedUrl {
  std::string text;
  std::string pin;  // Empty unless the argument is pinned.
  std::optional<uint64_t> version;
};

PinnedUrl split_pinned_url(const std::string& argument);
std::string join_pinned_url(const PinnedUrl& url);

inline bool has_pinned_version(const std::string& url) {
  return split_pinned_url(url).version.has_value();
}

std::string format_pin(const std::string& job_id, int64_t commit_unix_ms);

// Returns kInvalidArgument unless `expected_pin` is empty or equals `pin`.
Status check_pin(const std::string& url, const std::string& expected_pin, const std::string& pin);

}  // namespace rangesort::output
