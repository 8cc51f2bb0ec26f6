#include "input/url_expansion.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <algorithm>
#include <filesystem>
#include <span>
#include <string_view>

#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

constexpr const char* kGlobCharacters = "*?[";

using Components = std::vector<std::string>;
using FileSpan = std::span<const storage::FileInfo>;

bool is_hidden_name(std::string_view name) {
  return name.starts_with('.') || name.starts_with('_');
}

enum class NameMatch { kNone, kHidden, kMatch };

// A wildcard does not select a hidden name.
NameMatch match_name(const std::string& pattern, const std::string& name) {
  if (pattern != name && fnmatch(pattern.c_str(), name.c_str(), 0) != 0) return NameMatch::kNone;
  return is_hidden_name(name) && !is_hidden_name(pattern) ? NameMatch::kHidden : NameMatch::kMatch;
}

// Calls `visit` for each entry of a directory, given the sorted recursive listing of the directory.
// `files` is the entry itself or the files below it.
template <typename Visitor>
Status visit_entries(const std::string& directory_url, FileSpan listing, const Visitor& visit) {
  const size_t name_offset = storage::join_url(directory_url, "").size();
  while (!listing.empty()) {
    const std::string& first_url = listing.front().url;
    const size_t slash = first_url.find('/', name_offset);
    const bool is_directory = slash != std::string::npos;
    size_t file_count = 1;
    if (is_directory) {
      const std::string_view prefix(first_url.data(), slash + 1);
      file_count = std::ranges::partition_point(listing,
                                                [&](const storage::FileInfo& file) {
                                                  return file.url.starts_with(prefix);
                                                }) -
                   listing.begin();
    }
    RS_RETURN_IF_ERROR(visit(first_url.substr(0, slash), is_directory, listing.first(file_count)));
    listing = listing.subspan(file_count);
  }
  return absl::OkStatus();
}

class UrlExpander {
 public:
  UrlExpander(storage::Storage& storage, UrlExpansion& expansion)
      : storage_(storage), expansion_(expansion) {}

  // Returns whether `url` names a file, or a directory that holds files.
  Result<bool> add_literal(const std::string& url) {
    const Result<storage::FileInfo> file = storage_.get_file_info(url);
    if (file.ok()) {
      expansion_.files.push_back(storage::make_input_file(*file));
      return true;
    }
    if (!absl::IsNotFound(file.status())) return file.status();
    RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> listing, storage_.list_files(url));
    RS_RETURN_IF_ERROR(add_directory(url, listing));
    return !listing.empty();
  }

  Status add_glob(const std::string& glob) {
    const size_t slash = glob.rfind('/', glob.find_first_of(kGlobCharacters));
    const std::string directory_url = glob.substr(0, std::max<size_t>(slash, 1));
    const Components patterns = absl::StrSplit(glob.substr(slash + 1), '/');
    // Treating it as `*` would leave out the files at other depths without a notice.
    if (std::ranges::count(patterns, "**") > 0) {
      return attach_path(make_error(StatusCode::kInvalidArgument,
                                    "input={}: ** is not supported; name the directory, which is "
                                    "read recursively",
                                    glob),
                         glob);
    }
    if (!is_s3_url(glob)) return add_path_matches(directory_url, patterns);
    RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> listing,
                        storage_.list_files(directory_url));
    return add_listed_matches(directory_url, listing, patterns);
  }

 private:
  // Returns whether the entry at `url` is selected, and notes it if it is skipped as hidden.
  bool select_entry(const std::string& pattern, const std::string& url) {
    const NameMatch match = match_name(pattern, storage::get_base_name(url));
    if (match == NameMatch::kHidden) expansion_.hidden_urls.push_back(url);
    return match == NameMatch::kMatch;
  }

  // Reads only the directories that the patterns lead to, not the whole tree.
  Status add_path_matches(const std::string& path, std::span<const std::string> patterns) {
    namespace fs = std::filesystem;
    if (patterns.empty()) return add_literal(path).status();
    std::error_code error;
    const std::string literal_path = storage::join_url(path, patterns.front());
    if (fs::exists(fs::symlink_status(literal_path, error))) {
      return add_path_matches(literal_path, patterns.subspan(1));
    }
    // With a slash after each directory's name, name order is the order of the files' paths.
    std::vector<std::string> matches;
    for (fs::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      if (!select_entry(patterns.front(), entry->path())) continue;
      std::error_code ignored_error;
      matches.push_back(entry->path().string() + (entry->is_directory(ignored_error) ? "/" : ""));
    }
    if (error && error.value() != ENOENT && error.value() != ENOTDIR) {
      return make_errno_error(error.value(), "readdir", path);
    }
    std::ranges::sort(matches);
    for (std::string& match : matches) {
      if (match.ends_with('/')) match.pop_back();
      RS_RETURN_IF_ERROR(add_path_matches(match, patterns.subspan(1)));
    }
    return absl::OkStatus();
  }

  Status add_listed_matches(const std::string& directory_url, FileSpan listing,
                            std::span<const std::string> patterns) {
    if (patterns.empty()) return add_directory(directory_url, listing);
    return visit_entries(directory_url, listing,
                         [&](const std::string& url, bool is_directory, FileSpan files) {
                           if (!select_entry(patterns.front(), url)) return absl::OkStatus();
                           if (is_directory)
                             return add_listed_matches(url, files, patterns.subspan(1));
                           if (patterns.size() == 1)
                             expansion_.files.push_back(storage::make_input_file(files.front()));
                           return absl::OkStatus();
                         });
  }

  Status add_directory(const std::string& directory_url, FileSpan listing) {
    expansion_.directory_urls.push_back(directory_url);
    if (std::ranges::binary_search(listing, storage::join_url(directory_url, output::kManifestName),
                                   {}, &storage::FileInfo::url)) {
      const Result<output::Manifest> manifest = output::read_manifest(directory_url);
      if (manifest.ok()) return add_sorted_output(directory_url, *manifest, listing);
      if (!absl::IsNotFound(manifest.status())) return manifest.status();
    }
    const std::string any_name = "*";
    return add_listed_matches(directory_url, listing, {&any_name, 1});
  }

  Status add_sorted_output(const std::string& output_url, const output::Manifest& manifest,
                           FileSpan listing) {
    expansion_.sorted_outputs.push_back({output_url, manifest.record_size});
    expansion_.files.resize(expansion_.files.size() + manifest.ranges.size());
    const auto files = std::span(expansion_.files).last(manifest.ranges.size());
    RS_RETURN_IF_ERROR(output::pin_range_files(output_url, manifest.ranges, files));
    for (size_t index = 0; index < files.size(); ++index) {
      files[index].set_sorted_output_url(output_url);
      files[index].set_checksum(manifest.ranges[index].checksum);
    }
    std::ranges::move(find_unlisted_urls(output_url, manifest, listing),
                      std::back_inserter(expansion_.unlisted_urls));
    return absl::OkStatus();
  }

  storage::Storage& storage_;
  UrlExpansion& expansion_;
};

}  // namespace

Result<UrlExpansion> expand_url(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  UrlExpansion expansion;
  UrlExpander expander(*storage, expansion);
  RS_ASSIGN_OR_RETURN(const bool is_literal, expander.add_literal(url));
  expansion.is_glob = !is_literal && url.find_first_of(kGlobCharacters) != std::string::npos;
  if (expansion.is_glob) RS_RETURN_IF_ERROR(expander.add_glob(url));
  return expansion;
}

std::vector<std::string> find_unlisted_urls(const std::string& output_url,
                                            const output::Manifest& manifest,
                                            std::span<const storage::FileInfo> listing) {
  absl::flat_hash_set<std::string_view> listed_paths;
  for (const output::ManifestRange& range : manifest.ranges) listed_paths.insert(range.path);
  const size_t path_offset = storage::join_url(output_url, "").size();
  std::vector<std::string> urls;
  for (const storage::FileInfo& file : listing) {
    const std::string_view path = std::string_view(file.url).substr(path_offset);
    if (!is_hidden_name(path) && !listed_paths.contains(path)) urls.push_back(file.url);
  }
  return urls;
}

bool is_matched_by_glob(const std::string& glob, const std::string& url) {
  const Components patterns = absl::StrSplit(glob, '/');
  const Components names = absl::StrSplit(url, '/');
  return names.size() >= patterns.size() &&
         std::equal(patterns.begin(), patterns.end(), names.begin(),
                    [](const std::string& pattern, const std::string& name) {
                      return match_name(pattern, name) == NameMatch::kMatch;
                    });
}

}  // namespace rangesort::input
