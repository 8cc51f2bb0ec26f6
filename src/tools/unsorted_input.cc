#include "tools/unsorted_input.h"

#include <set>
#include <vector>

#include "dataset/job_input.h"
#include "input/input_listing.h"
#include "input/late_outputs.h"
#include "output/input_list.h"
#include "output/publication.h"
#include "storage/url.h"

namespace rangesort::tools {
namespace {

constexpr size_t kMaxNamedFileCount = 20;

// If the list is unreadable, more files count as unsorted.
void add_input_urls(const std::string& output_url, const output::Manifest& manifest,
                    std::set<std::string>& urls) {
  const auto list = output::read_input_list(output_url, manifest).value_or(output::InputList());
  for (const proto::InputFile& file : list.files) urls.insert(file.url());
  if (!list.provenance) return;
  for (const proto::SkippedCopy& copy : list.provenance->skipped_copies()) {
    urls.insert(copy.file().url());
  }
}

// Releases up to 1.3 divided one input among an output and its late outputs.
std::set<std::string> list_divided_urls(const proto::JobRequest& request) {
  const auto& excluded_urls = request.input_options().excluded_output_urls();
  std::set<std::string> output_urls(excluded_urls.begin(), excluded_urls.end());
  output_urls.insert(request.output_url());
  std::set<std::string> urls;
  for (const std::string& url : output_urls) {
    const Result<output::Manifest> manifest = output::read_manifest(url);
    if (!manifest.ok()) continue;
    // The search for late files has compared the output's own with their present versions.
    if (url != request.output_url()) add_input_urls(url, *manifest, urls);
    const input::StandaloneOutput night{{url}, &*manifest};
    for (const auto& late : input::find_missing_late_outputs({&night, 1}).missing_outputs) {
      if (late.manifest) add_input_urls(late.url, *late.manifest, urls);
    }
  }
  return urls;
}

struct UnsortedFiles {
  std::vector<std::string> urls;
  bool has_changed_copy = false;  // A skipped duplicate has another version. It is not in `urls`.
};

Result<UnsortedFiles> list_unsorted_files(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  RS_ASSIGN_OR_RETURN(const auto job, output::read_published_job(*storage, output_url));
  if (!job) return make_error(StatusCode::kNotFound, "its manifest was deleted");
  RS_ASSIGN_OR_RETURN(input::InputChanges changes,
                      input::find_input_changes(*job, {}, dataset::resolve_job_input));
  if (changes.late_urls.empty()) return UnsortedFiles();
  std::set<std::string> complete_urls = list_divided_urls(job->request());
  for (const proto::LateFile& file : changes.late_files) {
    if (file.size_bytes() == 0) complete_urls.insert(file.url());  // It has no record to lose.
  }
  std::erase_if(changes.late_urls, [&](const auto& url) { return complete_urls.contains(url); });
  std::set<std::string_view> copy_urls;
  for (const proto::SkippedFile& file : job->provenance().skipped_files()) {
    if (file.reason() == proto::SkippedFile::DUPLICATE) copy_urls.insert(file.url());
  }
  const size_t copy_count =
      std::erase_if(changes.late_urls, [&](const auto& url) { return copy_urls.contains(url); });
  return UnsortedFiles{std::move(changes.late_urls), copy_count > 0};
}

}  // namespace

Result<bool> check_unsorted_files(const std::string& output_url, VerifyReport& report) {
  const Result<UnsortedFiles> files = list_unsorted_files(output_url);
  RS_RETURN_IF_ERROR(keep_outage(files.status()));
  if (!files.ok()) {
    report.problems.push_back(fmt::format("the input of output={} may have unsorted files: {}",
                                          output_url, get_message(files.status())));
    return false;
  }
  const std::vector<std::string>& urls = files->urls;
  for (size_t index = 0; index < std::min(urls.size(), kMaxNamedFileCount); ++index) {
    report.problems.push_back(fmt::format(
        "input file={} is not in output={}, like unsorted_file_count={} in all: sort or move them "
        "before you delete the input, or pass --output-only",
        urls[index], output_url, urls.size()));
  }
  return files->has_changed_copy;
}

}  // namespace rangesort::tools
