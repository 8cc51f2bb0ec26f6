// Named versions of a dataset. A tag keeps its version's outputs from vacuum.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

using VersionName = std::variant<uint64_t, std::string>;  // A number or a tag.

// Both return kInvalidArgument for a text that cannot name a tag, or a version.
Result<std::string> parse_tag_name(const std::string& text);
Result<VersionName> parse_version_name(const std::string& text);

// Returns the number of `name`, by default the newest, in the snapshot of `log`. Returns
// kInvalidArgument if it has no such version or tag.
Result<uint64_t> resolve_version(const Log& log, const std::optional<VersionName>& name);

// Creates or moves the tag, and returns its version. Returns kFailedPrecondition if vacuum has
// released an output of `version`.
Result<uint64_t> set_tag(Log& log, const std::string& name,
                         const std::optional<VersionName>& version);

// Returns the version that the tag had, or nothing if it does not exist.
Result<std::optional<uint64_t>> delete_tag(Log& log, const std::string& name);

}  // namespace rangesort::dataset
