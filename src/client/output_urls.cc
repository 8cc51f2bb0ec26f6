#include "client/output_urls.h"

#include <algorithm>

#include "client/job_options.h"
#include "input/directory_reader.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::client {
namespace {

bool is_glob(std::string_view text) {
  return text.find_first_of(input::kGlobCharacters) != std::string_view::npos;
}

// Returns the directories that `url` matches. As in --input, a name that exists is no pattern.
Result<std::vector<std::string>> find_directories(const std::string& url) {
  if (!is_glob(url)) return std::vector{url};
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(const auto reader, input::DirectoryReader::create(url, budget));
  const std::string pattern = storage::get_base_name(url);
  const auto is_selected = [&](const std::string& name) {
    return name == pattern ||
           (!input::is_hidden_name(name) && input::matches_pattern(pattern, name));
  };
  RS_ASSIGN_OR_RETURN(const auto parent_urls, find_directories(storage::get_parent_url(url)));
  std::vector<std::string> urls;
  for (const std::string& parent_url : parent_urls) {
    RS_ASSIGN_OR_RETURN(
        const input::Entries entries,
        reader->read_entries(parent_url, {pattern.substr(0, pattern.find_first_of("*?[\\")),
                                          is_selected, /*is_shallow=*/true}));
    const std::string literal_url = storage::join_url(parent_url, pattern);
    const bool is_literal = std::ranges::any_of(
        entries, [&](const input::Entry& entry) { return entry.file.url == literal_url; });
    for (const input::Entry& entry : entries) {
      if (is_literal && entry.file.url != literal_url) continue;
      if (entry.type == input::Entry::Type::kUnknown) return entry.error;
      if (entry.type == input::Entry::Type::kDirectory) urls.push_back(entry.file.url);
    }
  }
  return urls;
}

}  // namespace

Result<std::vector<std::string>> resolve_output_urls(std::string_view option_name,
                                                     const std::vector<std::string>& arguments,
                                                     const std::string& own_output_url) {
  std::vector<std::string> urls;
  for (const std::string& argument : arguments) {
    RS_ASSIGN_OR_RETURN(const std::string url, resolve_url_option(option_name, argument));
    // The working directory is no pattern, and a URL without one needs no access to the storage.
    if (!is_glob(argument)) {
      urls.push_back(url);
      continue;
    }
    RS_ASSIGN_OR_RETURN(std::vector<std::string> matches, find_directories(url));
    std::erase(matches, own_output_url);
    if (matches.empty()) {
      return make_error(StatusCode::kInvalidArgument, "{}: glob={} matches no output", option_name,
                        url);
    }
    std::ranges::sort(matches);
    urls.insert(urls.end(), matches.begin(), matches.end());
  }
  return urls;
}

}  // namespace rangesort::client
