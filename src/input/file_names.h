// What the name of a file or directory says about it, and the patterns that select names.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Beside range files on POSIX, it shows that they belong to an output.
inline constexpr std::string_view kInputListName = "_inputs.json";

inline constexpr const char* kGlobCharacters = "*?[";

// Returns whether `name` starts with '.' or '_', or is lost+found.
bool is_hidden_name(std::string_view name);

// Returns what follows the last dot of the name, if that has a letter, and otherwise nothing.
std::string_view get_extension(std::string_view url);

// Returns whether `name` is not hidden, has no usual extension of a file, and is not one that
// Hadoop gives to files.
bool may_name_directory(std::string_view name);

bool matches_pattern(const std::string& pattern, const std::string& name);

// Returns whether `url`, or a directory that holds it, matches `glob`.
bool is_matched_by_glob(const std::string& glob, const std::string& url);

// Returns the canonical form of a value of --exclude or --include, or kInvalidArgument.
Result<std::string> normalize_name_pattern(std::string_view option_name, std::string pattern);

// Return whether a pattern of --exclude or of --include matches the last components of `url`.
bool is_excluded(const proto::InputOptions& options, const std::string& url);
bool is_included(const proto::InputOptions& options, const std::string& url);

// Returns whether a file at `url` would be in the input of `request`.
bool is_selected(const proto::JobRequest& request, const std::string& url);

// Makes `file`, as a listing gave it, a compressed file of unknown size if it is named *.gz or
// *.zst.
void mark_compression(proto::InputFile& file);

enum class NameKind : uint8_t { kData, kUpload, kBackup, kOtherFormat };

// Decides by the last extension before any .gz or .zst.
NameKind classify_name(std::string_view url);

// Returns why a name of another kind than kData is not accepted.
std::string describe_reserved_name(NameKind kind);

// Returns OUTPUT if `name` is that of a POSIX staging directory, .OUTPUT.rangesort-JOB_ID.
std::optional<std::string> parse_staging_name(std::string_view name);

bool is_job_id(std::string_view name);

inline NameKind classify_file(const proto::InputFile& file) {
  return file.is_included() ? NameKind::kData : classify_name(file.url());
}

}  // namespace rangesort::input
