#include "input/file_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/compressed_name.h"
#include "base/upload_name.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// A backup may be an older version, which has other records than its original.
constexpr auto kBackupExtensions =
    std::to_array<std::string_view>({"bak", "bkp", "backup", "old", "orig", "save"});
// Some of these formats have no signature.
constexpr auto kFormatExtensions = std::to_array<std::string_view>(
    {"7z", "br", "bz2", "deflate", "lz4", "lzo", "orc", "snappy", "tgz", "xz", "zip", "zstd"});

// Extensions of data and flag files, which a directory hardly has.
constexpr auto kFileWords = std::to_array<std::string_view>(
    {"dat", "bin", "txt", "csv", "log", "done", "ok", "ready", "flag", "complete", "success"});

// A job id has 16 hexadecimal digits; half of that is still unlikely in another name.
constexpr size_t kMinJobIdSize = 8;

bool is_equal_ignoring_case(std::string_view text, std::string_view lower_word) {
  return std::ranges::equal(text, lower_word, {}, absl::ascii_tolower);
}

bool is_listed(std::span<const std::string_view> words, std::string_view text) {
  return std::ranges::any_of(words, [&](auto word) { return is_equal_ignoring_case(text, word); });
}

// Removes what follows the last dot of `name`, and returns it.
std::string_view take_extension(std::string_view& name) {
  const size_t dot = std::min(name.rfind('.'), name.size());
  const std::string_view extension = name.substr(std::min(dot + 1, name.size()));
  name = name.substr(0, dot);
  return extension;
}

// An upload's extension may be followed by an id: b.dat.tmp.1234, b.dat.tmp-a1, but not b.part.01.
bool is_upload_name(std::string_view name) {
  const std::string_view last = take_extension(name);
  if (is_listed(kUploadExtensions, last)) return true;
  if (is_equal_ignoring_case(last.substr(0, 3), "tmp") && !absl::ascii_isalpha(last[3]))
    return true;
  const std::string_view previous = take_extension(name);
  const bool is_id = last.size() > 4 || std::ranges::any_of(last, absl::ascii_isdigit);
  return is_id && is_listed(kUploadExtensions, previous) &&
         (name.find('.') != std::string_view::npos || !is_equal_ignoring_case(previous, "part"));
}

bool matches_last_components(const google::protobuf::RepeatedPtrField<std::string>& patterns,
                             const std::string& url) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    // An absolute pattern has as many components as the URLs that it matches.
    size_t offset = url.size();
    for (auto count = std::ranges::count(pattern, '/'); count >= 0; --count) {
      offset = offset == 0 || offset == std::string::npos ? std::string::npos
                                                          : url.rfind('/', offset - 1);
    }
    const char* const suffix = url.c_str() + (offset == std::string::npos ? 0 : offset + 1);
    return pattern == suffix || fnmatch(pattern.c_str(), suffix, FNM_PATHNAME) == 0;
  });
}

}  // namespace

bool is_hidden_name(std::string_view name) {
  return name.starts_with('.') || name.starts_with('_') || name == "lost+found";
}

std::string_view get_extension(std::string_view url) {
  const std::string_view name = url.substr(url.rfind('/') + 1);
  const size_t dot = name.rfind('.');
  const std::string_view extension = dot == std::string_view::npos ? "" : name.substr(dot + 1);
  return std::ranges::any_of(extension, absl::ascii_isalpha) ? extension : "";
}

bool may_name_directory(std::string_view name) {
  return !is_listed(kFileWords, get_extension(name)) && !is_hidden_name(name) &&
         !name.starts_with("part-") && !name.ends_with("_$folder$");
}

bool matches_pattern(const std::string& pattern, const std::string& name) {
  return pattern == name || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool is_matched_by_glob(const std::string& glob, const std::string& url) {
  const std::vector<std::string> patterns = absl::StrSplit(glob, '/');
  const std::vector<std::string> names = absl::StrSplit(url, '/');
  return names.size() >= patterns.size() &&
         std::equal(patterns.begin(), patterns.end(), names.begin(),
                    [](const std::string& pattern, const std::string& name) {
                      return matches_pattern(pattern, name) &&
                             (!is_hidden_name(name) || is_hidden_name(pattern));
                    });
}

Result<std::string> normalize_name_pattern(std::string_view option_name, std::string pattern) {
  while (pattern.ends_with('/')) pattern.pop_back();
  while (pattern.starts_with("./")) pattern.erase(0, 2);
  if (pattern.empty() || pattern.find('\0') != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument, "{}: the pattern is empty or has a NUL byte",
                      option_name);
  }
  if (pattern.find("**") != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} {}: ** is not supported; a pattern applies at every depth", option_name,
                      pattern);
  }
  return pattern;
}

bool is_excluded(const proto::InputOptions& options, const std::string& url) {
  return matches_last_components(options.exclude_patterns(), url);
}

bool is_included(const proto::InputOptions& options, const std::string& url) {
  return matches_last_components(options.include_patterns(), url);
}

bool is_selected(const proto::JobRequest& request, const std::string& url) {
  for (std::string path = url; path.find('/') != std::string::npos; path.resize(path.rfind('/'))) {
    if (is_excluded(request.input_options(), path)) return false;
  }
  return std::ranges::any_of(request.input_urls(), [&](const std::string& input_url) {
    return input_url.find_first_of(kGlobCharacters) == std::string::npos
               ? url == input_url || storage::is_below_url(url, input_url)
               : is_matched_by_glob(input_url, url);
  });
}

void mark_compression(proto::InputFile& file) {
  const std::string_view extension = std::string_view(file.url()).substr(file.url().rfind('.') + 1);
  const bool is_gzip = is_equal_ignoring_case(extension, "gz");
  if (!is_gzip && !is_equal_ignoring_case(extension, "zst")) return;
  file.set_compression(is_gzip ? proto::COMPRESSION_GZIP : proto::COMPRESSION_ZSTD);
  file.set_compressed_bytes(file.size_bytes());
  file.set_size_bytes(0);
  file.set_is_size_estimated(true);
}

NameKind classify_name(std::string_view url) {
  const std::string_view name = remove_compression_extension(url.substr(url.rfind('/') + 1));
  if (is_upload_name(name)) return NameKind::kUpload;
  if (name.ends_with('~') || is_listed(kBackupExtensions, get_extension(name)))
    return NameKind::kBackup;
  return is_listed(kFormatExtensions, get_extension(name)) ? NameKind::kOtherFormat
                                                           : NameKind::kData;
}

std::string describe_reserved_name(NameKind kind) {
  std::string_view cause = "an unfinished upload; wait for it";
  if (kind == NameKind::kBackup) cause = "a backup copy; remove it";
  if (kind == NameKind::kOtherFormat)
    cause = "a compressed format other than *.gz and *.zst; decompress it";
  return fmt::format("its name indicates {}, skip it with --exclude, or accept it with --include",
                     cause);
}

std::optional<std::string> parse_staging_name(std::string_view name) {
  constexpr std::string_view kInfix = ".rangesort-";
  const size_t offset = name.rfind(kInfix);
  if (!name.starts_with('.') || offset == std::string_view::npos || offset < 2 ||
      !is_job_id(name.substr(offset + kInfix.size()))) {
    return std::nullopt;
  }
  return std::string(name.substr(1, offset - 1));
}

bool is_job_id(std::string_view name) {
  return name.size() >= kMinJobIdSize && std::ranges::all_of(name, absl::ascii_isxdigit);
}

}  // namespace rangesort::input
