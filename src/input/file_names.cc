#include "input/file_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/compressed_name.h"
#include "base/hash_algorithms.h"
#include "base/upload_name.h"
#include "input/glob_matching.h"
#include "output/manifest.h"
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

// Each holds no records, or unfinished or earlier versions of files that are elsewhere.
constexpr auto kBookkeepingPatterns = std::to_array<std::string_view>(
    {// rangesort.
     "_dataset", "_manifest.json", "_inputs.json", "_checksums-*.bin", "_rejected.jsonl",
     ".rangesort*", ".*.rangesort-*",
     // Hadoop, Spark and Hive.
     "_SUCCESS", "_temporary", "_temporary_[0-9]*[0-9]", "_tmp", "_logs", "_committed_[0-9]*[0-9]",
     "_committed_vacuum*[0-9]", "_started_[0-9]*[0-9]", ".*.crc", "_metadata", "_common_metadata",
     "_spark_metadata", "_delta_log", "__magic*", "_$folder$", ".spark-staging-*", ".hive-staging*",
     // File systems and stores.
     "lost+found", ".snapshot", ".snapshots", ".zfs", ".nfs0*", ".fuse_hidden*", ".smbdelete*",
     ".minio.sys", ".glusterfs", ".recycle",
     // The home directory of an upload account.
     ".ssh", ".bashrc", ".bash_*", ".profile", ".cache", ".config", ".viminfo", ".lesshst",
     ".ftpquota", ".htaccess",
     // Transfers.
     ".~tmp~", ".rsync-partial", ".in.*.", ".pureftpd-*", ".stfolder", ".stversions", ".stignore",
     // Desktops, editors and version control.
     ".DS_Store", "._*", "__MACOSX", ".AppleDouble", ".fseventsd", ".Spotlight-V100",
     ".TemporaryItems", ".Trash*", ".directory", ".#*", ".~lock.*#", ".*.sw[a-p]",
     ".ipynb_checkpoints", ".git", ".gitattributes", ".gitignore", ".gitkeep", ".keep", ".hg",
     ".svn", ".lock", ".*.lock"});

constexpr auto kDescriptionExtensions = std::to_array<std::string_view>(
    {"checksum", "checksums", "cksum",    "complete", "crc",   "crc32", "crc32c",
     "ctl",      "done",      "flag",     "gpg",      "pgp",   "json",  "manifest",
     "md",       "meta",      "metadata", "ok",       "ready", "sfv",   "sig",
     "success",  "sum",       "toml",     "xml",      "yaml",  "yml"});
constexpr auto kDescriptionNames = std::to_array<std::string_view>(
    {"b2sums", "checksum", "checksums", "license", "manifest", "metadata", "readme", "success"});

// As in checksums.md5.
constexpr auto kDirectorySubjects =
    std::to_array<std::string_view>({"checksum", "checksums", "_checksums"});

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

std::string_view remove_text_extension(std::string_view name) {
  std::string_view stem = name;
  return is_equal_ignoring_case(take_extension(stem), "txt") ? stem : name;
}

// Returns whether `text` has one case after its first letter, and digits only at its ends.
bool is_word_or_number(std::string_view text) {
  constexpr std::string_view kDigits = "0123456789";
  text.remove_prefix(std::min(text.find_first_not_of(kDigits), text.size()));
  text = text.substr(0, text.find_last_not_of(kDigits) + 1);
  return text.empty() || std::ranges::all_of(text, absl::ascii_isupper) ||
         std::ranges::all_of(text.substr(1), absl::ascii_islower);
}

// rsync writes NAME as .NAME.XXXXXX, with six random letters and digits. A few of those look like
// the ends of .depot.Berlin and .a.dat.part01, which may be data.
bool is_rsync_name(std::string_view name) {
  constexpr size_t kSuffixBytes = 6;
  const std::string_view suffix = take_extension(name);
  return name.starts_with('.') && suffix.size() == kSuffixBytes &&
         std::ranges::all_of(suffix, absl::ascii_isalnum) && !is_word_or_number(suffix) &&
         (has_mixed_case(suffix) || !get_extension(name.substr(1)).empty());
}

std::string_view take_last_component(std::string_view& path) {
  const size_t slash = path.rfind('/');
  const std::string_view name = path.substr(slash + 1);
  path = path.substr(0, slash == std::string_view::npos ? 0 : slash);
  return name;
}

// An absolute pattern has as many components as the URLs that it matches.
bool matches_last_components(std::string_view pattern, std::string_view url) {
  if (pattern.ends_with('/')) pattern.remove_suffix(1);
  const bool starts_at_root = pattern.starts_with('/');
  while (!pattern.empty()) {
    if (url.empty() || !matches_pattern(take_last_component(pattern), take_last_component(url))) {
      return false;
    }
  }
  return !starts_at_root || url.empty();
}

bool is_program_name(std::string_view name) {
  return std::ranges::any_of(kBookkeepingPatterns,
                             [&](std::string_view pattern) { return matches_glob(pattern, name); });
}

}  // namespace

bool has_mixed_case(std::string_view text) {
  return std::ranges::any_of(text, absl::ascii_isupper) &&
         std::ranges::any_of(text, absl::ascii_islower);
}

bool is_hidden_name(std::string_view name) {
  return name.starts_with('.') || name == "lost+found" ||
         (name.starts_with('_') && name.find('=') == std::string_view::npos);
}

bool is_bookkeeping(std::string_view url, bool is_file) {
  const std::string_view name = url.substr(url.rfind('/') + 1);
  return is_hidden_name(name) &&
         (is_program_name(name) || classify_name(name) == NameKind::kUpload ||
          (is_file && is_rsync_name(name) && !is_checksum_file_name(name)));
}

bool is_checksum_file_name(std::string_view name) {
  const std::string_view stem = remove_text_extension(name);
  const size_t dot = stem.rfind('.');
  const std::string word = absl::AsciiStrToLower(std::string(stem.substr(dot + 1)));
  const size_t suffix_bytes = word.ends_with("sums") ? 4 : word.ends_with("sum") ? 3 : 0;
  return (suffix_bytes > 0 || name.find('.') != std::string_view::npos) &&
         is_hash_algorithm(std::string_view(word).substr(0, word.size() - suffix_bytes)) &&
         !(is_hidden_name(name) && is_program_name(name));
}

std::string_view get_checksum_subject(std::string_view name) {
  name = remove_text_extension(name);
  if (name.starts_with('.')) name.remove_prefix(1);
  const size_t dot = name.rfind('.');
  const std::string_view subject = name.substr(0, dot == std::string_view::npos ? 0 : dot);
  return is_listed(kDirectorySubjects, subject) ? "" : subject;
}

bool is_checksum_file(const proto::InputOptions& options, std::string_view url) {
  const auto is_named = [&](const std::string& pattern) {
    return is_checksum_file_name(storage::get_base_name(pattern)) &&
           matches_last_components(pattern, url);
  };
  return is_checksum_file_name(storage::get_base_name(url)) &&
         std::ranges::none_of(options.include_patterns(), is_named);
}

bool is_description_name(std::string_view name) {
  name = remove_text_extension(name);
  return is_listed(kDescriptionExtensions, get_extension(name)) ||
         is_listed(kDescriptionNames, name.substr(is_hidden_name(name) ? 1 : 0));
}

std::string_view get_extension(std::string_view url) {
  const std::string_view name = url.substr(url.rfind('/') + 1);
  const size_t dot = name.rfind('.');
  const std::string_view extension = dot == std::string_view::npos ? "" : name.substr(dot + 1);
  return std::ranges::any_of(extension, absl::ascii_isalpha) ? extension : "";
}

bool may_name_directory(std::string_view name) {
  return !is_listed(kFileWords, get_extension(name)) && !is_hidden_name(name) &&
         !is_checksum_file_name(name) && !name.starts_with("part-") && !name.ends_with("_$folder$");
}

bool matches_pattern(std::string_view pattern, std::string_view name) {
  return pattern == name || matches_glob(pattern, name);
}

bool is_matched_by_glob(const std::string& glob, const std::string& url) {
  std::vector<std::string> patterns = absl::StrSplit(glob, '/');
  const std::vector<std::string> names = absl::StrSplit(url, '/');
  if (names.size() < patterns.size()) return false;
  if (patterns.back().empty()) patterns.pop_back();
  return std::equal(patterns.begin(), patterns.end(), names.begin(),
                    [&](std::string_view pattern, const std::string& name) {
                      return matches_pattern(pattern, name) &&
                             (is_hidden_name(pattern) ||
                              !is_bookkeeping(name, /*is_file=*/&name == &names.back()));
                    });
}

Result<std::string> normalize_name_pattern(std::string_view option_name, std::string pattern) {
  const std::string_view root = is_s3_url(pattern)         ? kS3Scheme
                                : pattern.starts_with('/') ? "/"
                                                           : "";
  std::vector<std::string> names =
      absl::StrSplit(pattern.substr(root.size()), '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (names.empty() || pattern.find('\0') != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument, "{}: the pattern is empty or has a NUL byte",
                      option_name);
  }
  if (pattern.find("**") != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} {}: ** is not supported; a pattern applies at every depth", option_name,
                      pattern);
  }
  return fmt::format("{}{}{}", root, absl::StrJoin(names, "/"),
                     pattern.ends_with('/') && is_glob(names.back()) ? "/" : "");
}

bool is_excluded(const proto::InputOptions& options, std::string_view url, bool is_file) {
  return std::ranges::any_of(options.exclude_patterns(), [&](const std::string& pattern) {
    return !(is_file && pattern.ends_with('/')) && matches_last_components(pattern, url);
  });
}

bool is_included(const proto::InputOptions& options, std::string_view url) {
  return std::ranges::any_of(options.include_patterns(), [&](const std::string& pattern) {
    return matches_last_components(pattern, url);
  });
}

bool allows_overlap(const proto::InputOptions& options, std::string_view url) {
  return std::ranges::any_of(options.overlap_patterns(), [&](const std::string& pattern) {
    return matches_last_components(pattern, url);
  });
}

bool matches_ancestor(std::string_view pattern, std::string_view url) {
  for (take_last_component(url); !url.empty() && !url.ends_with('/'); take_last_component(url)) {
    if (matches_last_components(pattern, url)) return true;
  }
  return false;
}

std::string describe_ambiguous_pattern(std::string_view pattern) {
  return fmt::format(
      "--exclude {} matches a directory above this URL; to skip it, pass that directory's absolute "
      "path, and to sort it, pass a pattern that matches only below it",
      pattern);
}

std::string_view get_root_url(std::string_view input_url) {
  if (!is_glob(input_url)) return input_url;
  const size_t slash = input_url.rfind('/', input_url.find_first_of(kGlobCharacters));
  return input_url.substr(0, std::max<size_t>(slash, 1));
}

bool is_input_url_excluded(const proto::InputOptions& options, std::string_view input_url,
                           bool is_file) {
  const std::string_view url = is_file ? input_url : get_root_url(input_url);
  return is_excluded(options, url, is_file) ||
         std::ranges::any_of(options.exclude_patterns(), [&](const std::string& pattern) {
           return (is_file || pattern.starts_with('/') || is_s3_url(pattern)) &&
                  matches_ancestor(pattern, url);
         });
}

static bool is_excluded_by_name(const proto::InputOptions& options, std::string_view directory_url,
                                std::string_view name) {
  return std::ranges::any_of(options.exclude_patterns(), [&](const std::string& pattern) {
    return storage::get_base_name(pattern) == name &&
           matches_last_components(pattern, storage::join_url(directory_url, name));
  });
}

bool is_input_list_excluded(const proto::InputOptions& options, std::string_view output_url) {
  return is_excluded_by_name(options, output_url, kInputListName);
}

Status apply_manifest_exclusion(const proto::InputOptions& options, std::string_view output_url,
                                const Status& error) {
  if (!absl::IsDataLoss(error)) return error;
  if (is_excluded_by_name(options, output_url, output::kManifestName)) {
    return absl::NotFoundError(error.message());
  }
  return make_path_error(error.code(), get_attached_path(error),
                         "{}; if another program wrote that file, pass --exclude {}",
                         get_message(error), output::kManifestName);
}

InputMatcher::InputMatcher(const proto::JobRequest& request,
                           std::span<const std::string> literal_urls)
    : options_(request.input_options()),
      literal_urls_(literal_urls.begin(), literal_urls.end()),
      urls_(request.input_urls().begin(), request.input_urls().end()) {
  for (const std::string& url : request.input_urls()) {
    if (!is_glob(url)) continue;
    const size_t slash = url.rfind('/', url.find_first_of(kGlobCharacters));
    globs_[std::string_view(url).substr(0, slash)].push_back(&url);
  }
}

// A component of `glob` that is the name of an existing entry matches no other name beside it.
bool InputMatcher::is_replaced_by_literal(std::string_view glob, std::string_view url) const {
  if (literal_urls_.empty()) return false;
  const std::vector<std::string> patterns = absl::StrSplit(std::string(glob), '/');
  const std::vector<std::string> names = absl::StrSplit(std::string(url), '/');
  std::string prefix;
  for (size_t index = 0; index < std::min(patterns.size(), names.size()); ++index) {
    if (names[index] != patterns[index] && literal_urls_.contains(prefix + patterns[index])) {
      return true;
    }
    prefix += names[index] + '/';
  }
  return false;
}

bool InputMatcher::is_selected(const std::string& url) const {
  const auto is_walked = [&](std::string_view input_url) {
    const size_t root_size = get_root_url(input_url).size();
    for (std::string_view path = url; path.size() > root_size; take_last_component(path)) {
      if (is_excluded(options_, path, /*is_file=*/path.size() == url.size())) return false;
    }
    return !is_input_url_excluded(options_, input_url, /*is_file=*/false);
  };
  if (urls_.contains(url) && !is_input_url_excluded(options_, url, /*is_file=*/true)) return true;
  const auto is_directory_walked = [&](std::string_view directory_url) {
    return urls_.contains(directory_url) && !is_glob(directory_url) && is_walked(directory_url);
  };
  const auto is_glob_walked = [&](const std::string* glob) {
    return *glob != url && is_matched_by_glob(*glob, url) && is_walked(*glob) &&
           !is_replaced_by_literal(*glob, url);
  };
  for (size_t slash = url.find('/'); slash != std::string::npos; slash = url.find('/', slash + 1)) {
    const std::string_view parent_url(url.data(), slash);
    // The URL of the root directory ends with its slash.
    if (is_directory_walked(parent_url) || is_directory_walked({url.data(), slash + 1}))
      return true;
    const auto globs = globs_.find(parent_url);
    if (globs != globs_.end() && std::ranges::any_of(globs->second, is_glob_walked)) return true;
  }
  return false;
}

void mark_compression(proto::InputFile& file) {
  const std::string_view url = file.url();
  const std::string_view extension = url.substr(remove_compression_extension(url).size());
  if (extension.empty()) return;
  const bool is_gzip = is_equal_ignoring_case(extension, ".gz");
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
