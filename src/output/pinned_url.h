// URLs that name one publication of an output, and maybe the version of its dataset.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"

namespace rangesort::output {

// What a read that listed the outputs had besides them, and what a read of their URLs inherits.
struct PinnedSelection {
  std::optional<uint64_t> since_version;
  std::optional<uint64_t> shard_version;
  bool is_root = false;  // All live partitions, of a dataset that also has expired ones.
  // The partitions and outputs that were selected, but to which none of the URLs leads.
  uint64_t omission_count = 0;
  std::string first_omission;

  // Returns the warning for the omissions, or an empty string.
  std::string describe_omissions() const;
};

struct PinnedUrl {
  std::string text;
  std::string pin;  // Empty unless the argument is pinned.
  std::optional<uint64_t> version;
  PinnedSelection selection;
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
