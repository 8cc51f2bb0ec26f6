#include "input/file_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

namespace rangesort::input {
namespace {

using Words = std::span<const std::string_view>;

constexpr auto kCompressionWords =
    std::to_array<std::string_view>({"gz", "bz2", "xz", "zst", "zstd", "lz4", "lzo", "zip", "7z",
                                     "snappy", "tgz", "deflate", "br"});

// Tools add these to a name, often followed by an id: b.dat.tmp.1234, part-1.inprogress.ID.
constexpr auto kUploadWords = std::to_array<std::string_view>(
    {"tmp", "_copying_", "partial", "filepart", "crdownload", "inprogress", "in-progress",
     "incomplete", "uploading", "downloading", "gstmp"});
constexpr auto kBackupWords = std::to_array<std::string_view>({"bak", "bkp"});

// These also occur within the names of data files: scans.part.1.dat, sensor.temp.dat.
constexpr auto kFinalUploadWords = std::to_array<std::string_view>(
    {"temp", "part", "download", "upload", "pending", "swp", "minio"});
constexpr auto kFinalBackupWords =
    std::to_array<std::string_view>({"backup", "old", "orig", "save", "copy"});

// Extensions of data and flag files, which a directory hardly has.
constexpr auto kFileWords = std::to_array<std::string_view>(
    {"dat", "bin", "txt", "csv", "log", "done", "ok", "ready", "flag", "complete", "success"});

// A job id has 16 hexadecimal digits; half of that is still unlikely in another name.
constexpr size_t kMinJobIdSize = 8;

bool is_equal_ignoring_case(std::string_view text, std::string_view lower_word) {
  return std::ranges::equal(text, lower_word, {}, absl::ascii_tolower);
}

// Matches tmp, tmp1234 and tmp-a1, but not tmpl.
bool starts_with_word(std::string_view text, std::string_view word) {
  return is_equal_ignoring_case(text.substr(0, word.size()), word) &&
         (text.size() == word.size() || !absl::ascii_isalpha(text[word.size()]));
}

// Returns the end of `name` from the first extension that starts with one of `words`, or that is
// one of `final_words` and is followed at most by an id.
std::optional<std::string> find_suffix(std::string_view name, Words words, Words final_words) {
  const size_t first_dot = name.find('.');
  const size_t last_dot = name.rfind('.');
  for (size_t dot = first_dot; dot != std::string_view::npos; dot = name.find('.', dot + 1)) {
    const std::string_view extension = name.substr(dot + 1, name.find('.', dot + 1) - dot - 1);
    const bool is_final =
        dot == last_dot || (dot != first_dot && dot + 1 + extension.size() == last_dot &&
                            std::ranges::count_if(name.substr(last_dot), absl::ascii_isdigit) > 1);
    if (std::ranges::any_of(words, [&](auto word) { return starts_with_word(extension, word); }) ||
        (is_final && std::ranges::any_of(final_words, [&](auto word) {
           return is_equal_ignoring_case(extension, word);
         }))) {
      return std::string(name.substr(dot));
    }
  }
  return std::nullopt;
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
  const bool has_file_extension = std::ranges::any_of(
      kFileWords, [&](auto word) { return is_equal_ignoring_case(get_extension(name), word); });
  return !has_file_extension && !is_hidden_name(name) && !name.starts_with("part-") &&
         !name.ends_with("_$folder$");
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
  return std::ranges::any_of(options.exclude_patterns(), [&](const std::string& pattern) {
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

void mark_compression(proto::InputFile& file) {
  const std::string_view extension = std::string_view(file.url()).substr(file.url().rfind('.') + 1);
  const bool is_gzip = is_equal_ignoring_case(extension, "gz");
  if (!is_gzip && !is_equal_ignoring_case(extension, "zst")) return;
  file.set_compression(is_gzip ? proto::COMPRESSION_GZIP : proto::COMPRESSION_ZSTD);
  file.set_compressed_bytes(file.size_bytes());
  file.set_size_bytes(0);
  file.set_size_state(proto::SIZE_UNKNOWN);
}

std::optional<std::string> find_compression_suffix(std::string_view name) {
  return find_suffix(name.substr(std::min(name.rfind('.'), name.size())), {}, kCompressionWords);
}

std::optional<std::string> find_upload_suffix(std::string_view name) {
  return find_suffix(name, kUploadWords, kFinalUploadWords);
}

std::optional<std::string> find_backup_suffix(std::string_view name) {
  if (name.ends_with('~')) return "~";
  if (name.starts_with('#') && name.ends_with('#')) return "#";
  return find_suffix(name, kBackupWords, kFinalBackupWords);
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
