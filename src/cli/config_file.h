#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::cli {

// The parser needs up to 100 times as much memory. --input-list takes longer lists of URLs.
inline constexpr uint64_t kMaxConfigBytes = 4 * kMiB;

// For each option name without its dashes, the arguments as they would be on the command line.
using ConfigValues = std::map<std::string, std::vector<std::string>>;

// Parses a TOML file of top-level strings, integers, booleans, timestamps and arrays of those.
// Underscores in keys become hyphens. Errors are kInvalidArgument and name `path`.
Result<ConfigValues> parse_config(const std::string& text, const std::string& path);

}  // namespace rangesort::cli
