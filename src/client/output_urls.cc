#include "client/output_urls.h"

#include <algorithm>

#include "client/job_options.h"
#include "input/file_names.h"
#include "input/url_expansion.h"

namespace rangesort::client {
namespace {

Result<std::vector<std::string>> find_directories(const std::string& glob) {
  proto::JobRequest request;
  request.mutable_input_options()->add_include_patterns("*");  // An output may be named `day.old`.
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(input::UrlExpansion expansion,
                      input::expand_url(glob + "/.", request, budget));
  RS_RETURN_IF_ERROR(expansion.omissions.get_status());
  return std::move(expansion.directory_urls);
}

}  // namespace

Result<std::vector<std::string>> resolve_output_urls(std::string_view option_name,
                                                     const std::vector<std::string>& arguments,
                                                     const std::string& own_output_url) {
  std::vector<std::string> urls;
  for (const std::string& argument : arguments) {
    RS_ASSIGN_OR_RETURN(const std::string url, resolve_url_option(option_name, argument));
    // The working directory is no pattern, and a URL without one needs no access to the storage.
    if (argument.find_first_of(input::kGlobCharacters) == std::string::npos) {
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
