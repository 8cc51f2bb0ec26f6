// What the name of a file or directory says about it, and the patterns that select names.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Beside range files on POSIX, it shows that they belong to an output.
inline constexpr std::string_view kInputListName = "_inputs.json";

inline constexpr const char* kGlobCharacters = "*?[";

bool has_mixed_case(std::string_view text);

// Returns whether `name` starts with '.' or '_', or is lost+found. A partition such as _day=1 is
// not hidden.
bool is_hidden_name(std::string_view name);

// Returns whether `url` has a hidden name that programs give to their own files or directories, or
// to unfinished uploads.
bool is_bookkeeping(std::string_view url, bool is_file);

// Returns whether `name` is like a.dat.sha256, a.md5, SHA256SUMS or md5sum.txt.
bool is_checksum_file_name(std::string_view name);

// Returns NAME of the checksum file NAME.sha256 or .NAME.sha256. Empty for SHA256SUMS and
// checksums.sha256.
std::string_view get_checksum_subject(std::string_view name);

// Returns whether `url` has such a name, and no pattern of --include that has one too matches it.
bool is_checksum_file(const proto::InputOptions& options, std::string_view url);

// Returns whether `name` is like README, a.json or a.dat.sig.
bool is_description_name(std::string_view name);

// Returns what follows the last dot of the name, if that has a letter, and otherwise nothing.
std::string_view get_extension(std::string_view url);

// Returns whether `name` is not hidden, has no usual extension of a file, and is not one that
// Hadoop gives to files.
bool may_name_directory(std::string_view name);

inline bool is_glob(std::string_view url) {
  return url.find_first_of(kGlobCharacters) != std::string_view::npos;
}

// Compares one component. A name also matches itself, although it may have glob characters.
bool matches_pattern(std::string_view pattern, std::string_view name);

// Returns whether `url`, or a directory that holds it, matches `glob`. With a final slash in
// `glob`, only such a directory counts.
bool is_matched_by_glob(const std::string& glob, const std::string& url);

// Returns the canonical form of a value of --exclude or --include, or kInvalidArgument. A last
// component with glob characters keeps its final slash, with which it excludes only directories.
Result<std::string> normalize_name_pattern(std::string_view option_name, std::string pattern);

// Return whether a pattern of --exclude or of --include matches the last components of `url`.
bool is_excluded(const proto::InputOptions& options, std::string_view url, bool is_file = false);
bool is_included(const proto::InputOptions& options, std::string_view url);

// Returns whether --allow-overlap names the file at `url`.
bool allows_overlap(const proto::InputOptions& options, std::string_view url);

// Returns whether `pattern` matches a directory above `url`.
bool matches_ancestor(std::string_view pattern, std::string_view url);

// Returns why an input URL below a match of the relative `pattern` is refused.
std::string describe_ambiguous_pattern(std::string_view pattern);

// Returns the directory in which the walk for a glob starts, or `input_url` if it is no glob.
std::string_view get_root_url(std::string_view input_url);

// Returns whether --exclude skips all of `input_url`. A file is skipped for any directory above
// it. Above the root of a directory or glob, only an absolute pattern counts: `--exclude tmp` is
// meant for the subdirectories of /tmp/scans.
bool is_input_url_excluded(const proto::InputOptions& options, std::string_view input_url,
                           bool is_file);

// Returns whether --exclude has the input list's own name, which accepts the ranges of an output
// without its manifest. A glob such as *.json is meant for other files.
bool is_input_list_excluded(const proto::InputOptions& options, std::string_view output_url);

// Returns `error`, the result of reading the manifest of `output_url`. An invalid manifest may be
// another program's file, so it gives kNotFound if --exclude has the manifest's own name.
Status apply_manifest_exclusion(const proto::InputOptions& options, std::string_view output_url,
                                const Status& error);

// Indexes the input URLs of a request, which must outlive it. An --input-list may have a million.
class InputMatcher {
 public:
  // `literal_urls` is as in UrlExpansion, and must outlive it too.
  explicit InputMatcher(const proto::JobRequest& request,
                        std::span<const std::string> literal_urls = {});

  // Returns whether a file at `url` would be in the input.
  bool is_selected(const std::string& url) const;

  const proto::InputOptions& get_options() const { return options_; }

 private:
  bool is_replaced_by_literal(std::string_view glob, std::string_view url) const;

  const proto::InputOptions& options_;
  absl::flat_hash_set<std::string_view> literal_urls_;
  absl::flat_hash_set<std::string_view> urls_;
  // The globs by the directory above their first pattern, without a final slash.
  absl::flat_hash_map<std::string_view, std::vector<const std::string*>> globs_;
};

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
