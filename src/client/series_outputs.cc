#include "client/series_outputs.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/late_output.h"
#include "base/parallel.h"
#include "client/job_options.h"
#include "input/url_expansion.h"
#include "output/manifest.h"
#include "output/record_selection.h"
#include "output/sources.h"
#include "storage/url.h"

namespace rangesort::client {
namespace {

// Adds the directories that `glob` matches to `urls`, even if it returns an error for others.
Status add_directory_urls(const std::string& glob, std::vector<std::string>& urls) {
  RS_ASSIGN_OR_RETURN(const std::string url, resolve_url_option("--series", glob));
  proto::JobRequest request;
  // An output's name may have a reserved suffix.
  request.mutable_input_options()->add_include_patterns()->push_back('*');
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(input::UrlExpansion expansion,
                      input::expand_url(url + "/.", request, budget));
  // [0-9]* stands for a number. A backup such as 2027-03.bak or DATE-late-1.old is no holder.
  if (const size_t offset = url.find("[0-9]*"); offset != std::string::npos) {
    const std::string pattern =
        "*" + absl::StrReplaceAll(url.substr(url.rfind('/', offset)), {{"[0-9]*", "+([0-9])"}});
    std::erase_if(expansion.directory_urls, [&](const std::string& directory_url) {
      return fnmatch(pattern.c_str(), directory_url.c_str(), FNM_EXTMATCH | FNM_NOESCAPE) != 0;
    });
  }
  std::ranges::move(expansion.directory_urls, std::back_inserter(urls));
  return expansion.omissions.get_status();
}

// Whether `url` has the name and the date of the night of `output_url`, as a backup of it does.
bool is_named_like_night(const std::string& url, const std::string& output_url) {
  const std::string date = output::find_last_date(output_url);
  return !date.empty() && output::find_last_date(url) == date &&
         storage::get_base_name(get_first_output_url(url)) ==
             storage::get_base_name(get_first_output_url(output_url));
}

}  // namespace

Result<std::vector<std::string>> add_series_outputs(const std::string& glob,
                                                    proto::JobRequest& request) {
  std::vector<std::string> urls;
  std::vector<Status> errors = {
      add_directory_urls(glob, urls),
      add_directory_urls(fmt::format("{}{}[0-9]*", glob, kLateOutputInfix), urls)};
  std::ranges::sort(urls);
  const absl::flat_hash_set<std::string_view> input_urls(request.input_urls().begin(),
                                                         request.input_urls().end());
  // Returns the URL without links, or an empty string if the output is irrelevant.
  const auto select_output = [&](const std::string& match_url) -> Result<std::string> {
    RS_ASSIGN_OR_RETURN(std::string url, resolve_url_option("--series", match_url));
    if (get_first_output_url(url) == get_first_output_url(request.output_url()) ||
        is_named_like_night(match_url, request.output_url()))
      return "";
    const Result<output::Manifest> manifest = output::read_manifest(url);
    if (absl::IsNotFound(manifest.status())) return "";
    RS_RETURN_IF_ERROR(manifest.status());
    const bool shares_input = std::ranges::any_of(manifest->input_urls, [&](const auto& input_url) {
      return input_urls.contains(input_url);
    });
    return shares_input && manifest->record_size == request.record_size() ? url : "";
  };
  std::vector<Result<std::string>> selected_urls(urls.size());
  RS_RETURN_IF_ERROR(
      run_in_parallel(urls.size(), output::kOutputConcurrency, [&](size_t index, size_t) {
        selected_urls[index] = select_output(urls[index]);
        return keep_outage(selected_urls[index].status());
      }));
  for (const Result<std::string>& url : selected_urls) {
    errors.push_back(url.status());
    if (url.ok() && !url->empty()) request.mutable_input_options()->add_series_output_urls(*url);
  }
  std::vector<std::string> warnings;
  for (const Status& error : errors) {
    RS_RETURN_IF_ERROR(keep_outage(error));
    if (!error.ok())
      warnings.push_back("--series leaves out what is unreadable: " + get_message(error));
  }
  return warnings;
}

}  // namespace rangesort::client
