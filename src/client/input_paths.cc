#include "client/input_paths.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <span>

#include "base/compressed_name.h"
#include "client/job_options.h"
#include "input/file_names.h"
#include "input/late_outputs.h"
#include "storage/url.h"

namespace rangesort::client {
namespace {

using Components = std::span<const std::string>;

std::vector<std::string> split_path(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  return absl::StrSplit(std::string(path), '/');
}

bool has_scheme(std::string_view text) {
  const size_t scheme_size = text.find("://");
  return scheme_size != std::string_view::npos && text.find('/') > scheme_size;
}

// Returns the absolute form of `text`. Only the links before a `..` are resolved.
Result<std::string> make_typed_url(std::string_view option_name, std::string_view text) {
  if (has_scheme(text)) {
    const size_t offset = text.find("://") + 3;
    if (!text.substr(offset).starts_with('/')) {
      // The bucket of a pattern may be a glob, so only the scheme is checked.
      RS_RETURN_IF_ERROR(
          resolve_url_option(option_name, fmt::format("{}bucket", text.substr(0, offset)))
              .status());
      return fmt::format(
          "{}{}", kS3Scheme,
          absl::StrJoin(absl::StrSplit(std::string(text.substr(offset)), '/', absl::SkipEmpty()),
                        "/"));
    }
    RS_RETURN_IF_ERROR(resolve_url_option(option_name, text).status());
    text.remove_prefix(offset);
  }
  RS_ASSIGN_OR_RETURN(std::string url,
                      resolve_url_option(option_name, text.starts_with('/') ? "/" : "."));
  for (const std::string& name : split_path(text)) {
    if (name.empty() || name == ".") continue;
    url = storage::join_url(url, name);
    if (name == "..") {
      RS_ASSIGN_OR_RETURN(url, resolve_url_option(option_name, url));
    }
  }
  return url;
}

// A pattern that names a path becomes absolute. Any other applies at every depth.
Result<std::string> make_typed_pattern(std::string_view option_name, const std::string& text) {
  if (!text.starts_with('/') && !has_scheme(text) &&
      std::ranges::count(split_path(text), "..") == 0) {
    return input::normalize_name_pattern(option_name, text);
  }
  RS_ASSIGN_OR_RETURN(const std::string url, make_typed_url(option_name, text));
  return input::normalize_name_pattern(option_name, text.ends_with('/') ? url + '/' : url);
}

// Returns whether the components that both have match. Either may be a glob.
bool has_common_path(Components left, Components right) {
  const size_t count = std::min(left.size(), right.size());
  return std::ranges::equal(
      left.first(count), right.first(count), [](const auto& first, const auto& second) {
        return input::matches_pattern(first, second) || input::matches_pattern(second, first);
      });
}

// Returns what `pattern` becomes where it starts within `typed_url`, which a symbolic link makes
// `url`, and ends below that link.
std::vector<std::string> translate_pattern(const std::string& pattern, std::string_view typed_url,
                                           std::string_view url) {
  const std::vector<std::string> parts = split_path(pattern);
  std::vector<std::string> typed_names = split_path(typed_url);
  std::vector<std::string> names = split_path(url);
  while (names.size() > 1 && typed_names.size() > 1 && names.back() == typed_names.back()) {
    names.pop_back();
    typed_names.pop_back();
  }
  std::vector<std::string> patterns;
  for (size_t count = 1; count < parts.size() && count <= typed_names.size(); ++count) {
    const auto matches_end = [&](Components path) {
      return count <= path.size() && std::ranges::equal(Components(parts).first(count),
                                                        path.last(count), input::matches_pattern);
    };
    if (!matches_end(typed_names) || matches_end(names)) continue;
    patterns.push_back(fmt::format("{}/{}{}", absl::StrJoin(names, "/"),
                                   absl::StrJoin(Components(parts).subspan(count), "/"),
                                   pattern.ends_with('/') ? "/" : ""));
  }
  return patterns;
}

}  // namespace

Result<std::string> resolve_input_url(std::string_view option_name, std::string_view text) {
  RS_ASSIGN_OR_RETURN(const std::string url, resolve_url_option(option_name, text));
  // The extension decides the compression, so a link keeps one that its target lacks.
  if (std::error_code error; remove_compression_extension(text) != text &&
                             remove_compression_extension(url) == url &&
                             std::filesystem::is_regular_file(url, error)) {
    const size_t name_offset = text.rfind('/') + 1;
    RS_ASSIGN_OR_RETURN(
        const std::string parent_url,
        resolve_url_option(option_name, name_offset == 0 ? "." : text.substr(0, name_offset)));
    return storage::join_url(parent_url, text.substr(name_offset));
  }
  const bool names_directories = text.ends_with('/') || text.ends_with("/.");
  return names_directories && input::is_glob(text) ? url + '/' : url;
}

Result<InputPaths> InputPaths::create(const std::vector<std::string>& exclude_texts) {
  InputPaths paths;
  for (const std::string& text : exclude_texts) {
    RS_ASSIGN_OR_RETURN(paths.exclude_patterns_.emplace_back(),
                        make_typed_pattern("--exclude", text));
  }
  return paths;
}

Result<std::string> InputPaths::add_input(std::string_view option_name, std::string_view text) {
  RS_ASSIGN_OR_RETURN(std::string url, resolve_input_url(option_name, text));
  RS_ASSIGN_OR_RETURN(const std::string typed_url, make_typed_url(option_name, text));
  if (split_path(typed_url) != split_path(url)) {
    RS_RETURN_IF_ERROR(add_link_urls(typed_url));
    proto::InputOptions options;
    options.mutable_exclude_patterns()->Add(exclude_patterns_.begin(), exclude_patterns_.end());
    std::error_code error;
    const bool is_file = std::filesystem::is_regular_file(url, error);
    if (input::is_input_url_excluded(options, typed_url, is_file)) {
      url = url.ends_with('/') ? typed_url + '/' : typed_url;
    } else if (!is_file) {
      // Only the link's name leads the coordinator to those outputs, and to their dataset.
      RS_ASSIGN_OR_RETURN(const std::vector<std::string> link_urls, storage::list_link_urls(text));
      const auto link_url = std::ranges::find_if(link_urls, input::has_sibling_outputs);
      if (link_url != link_urls.end()) url = *link_url;
    }
  }
  inputs_.push_back({typed_url, url});
  return url;
}

Status InputPaths::add_link_urls(const std::string& typed_url) {
  if (is_s3_url(typed_url)) return {};
  std::string url = typed_url;
  do {
    RS_ASSIGN_OR_RETURN(const std::vector<std::string> urls, storage::list_link_urls(url));
    link_urls_.insert(urls.begin(), urls.end());
    url = storage::get_parent_url(url);
  } while (inspected_directory_urls_.insert(url).second);
  return {};
}

Result<std::vector<std::string>> InputPaths::resolve_patterns(
    std::string_view option_name, const std::vector<std::string>& texts) const {
  std::vector<std::string> patterns;
  absl::flat_hash_set<std::string> known_patterns;
  const auto add_pattern = [&](const std::string& pattern) {
    if (known_patterns.insert(pattern).second) patterns.push_back(pattern);
  };
  RS_RETURN_IF_ERROR(check_patterns_above_links());
  for (const std::string& text : texts) {
    RS_ASSIGN_OR_RETURN(const std::string pattern, make_typed_pattern(option_name, text));
    add_pattern(resolve_pattern_links(pattern));
    for (const auto& [typed_url, url] : inputs_) {
      if (typed_url == url) continue;
      std::ranges::for_each(translate_pattern(pattern, typed_url, url), add_pattern);
    }
  }
  return patterns;
}

// The coordinator refuses a relative pattern above only some input URLs, but it gets no links.
Status InputPaths::check_patterns_above_links() const {
  for (const std::string& pattern : exclude_patterns_) {
    const auto is_below_match = [&](const Input& input) {
      return input::matches_ancestor(pattern, input::get_root_url(input.typed_url));
    };
    if (std::ranges::all_of(inputs_, is_below_match)) continue;
    for (const Input& input : inputs_) {
      if (is_below_match(input) && !input::matches_ancestor(pattern, input.url)) {
        return make_error(StatusCode::kInvalidArgument, "input={}: {}", input.typed_url,
                          input::describe_ambiguous_pattern(pattern));
      }
    }
  }
  return {};
}

// Resolves as few links as lead `pattern` to an input URL, since a listing keeps the links below
// that URL. The last component stays: a pattern names a link, not its target.
std::string InputPaths::resolve_pattern_links(const std::string& pattern) const {
  if (!pattern.starts_with('/')) return pattern;
  for (size_t slash = 0; slash < pattern.size() - 1; slash = pattern.find('/', slash + 1)) {
    const Result<std::string> parent_url = storage::normalize_url(pattern.substr(0, slash + 1));
    if (!parent_url.ok()) break;
    std::string resolved = storage::join_url(*parent_url, pattern.substr(slash + 1));
    const std::vector<std::string> parts = split_path(resolved);
    if (std::ranges::any_of(inputs_, [&](const Input& input) {
          return has_common_path(parts, split_path(input.url));
        })) {
      return resolved;
    }
  }
  return pattern;
}

}  // namespace rangesort::client
