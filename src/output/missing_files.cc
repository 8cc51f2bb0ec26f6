#include "output/missing_files.h"

#include <algorithm>

#include "base/late_output.h"
#include "base/upload_name.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// Whether the job of `other` had the task of sorting what `output` lacks. Compares names, because
// outputs may be moved.
bool is_sorted_after(const OutputSources& other, const OutputSources& output) {
  absl::flat_hash_set<std::string> names = {storage::get_base_name(output.output_url)};
  for (const std::string& url : output.earlier_urls) names.insert(storage::get_base_name(url));
  const auto has_name = [&](std::string_view url) {
    return names.contains(storage::get_base_name(url));
  };
  // --exclude-sorted OUTPUT also covers OUTPUT-late-N.
  for (const std::string& name : std::vector(names.begin(), names.end())) {
    names.emplace(get_first_output_url(name));
  }
  return std::ranges::any_of(other.excluded_urls, has_name) ||
         (is_late_output_url(other.output_url) && has_name(get_first_output_url(other.output_url)));
}

}  // namespace

void remove_held_files(const absl::flat_hash_set<std::string_view>& held_urls, Manifest& manifest) {
  const auto is_held = [&](const std::string& url) {
    return held_urls.contains(url) || held_urls.contains(remove_upload_suffix(url));
  };
  std::erase_if(manifest.late_files, is_held);
  std::erase_if(manifest.omitted_files, [&](const OmittedFile& file) { return is_held(file.url); });
}

// An equal URL alone proves nothing: a depot may use one name every day.
void remove_files_of_other_outputs(std::span<const OutputSources> sources,
                                   std::span<Manifest> manifests) {
  for (size_t index = 0; index < manifests.size(); ++index) {
    Manifest& manifest = manifests[index];
    for (size_t other_index = 0; other_index < manifests.size(); ++other_index) {
      if (manifest.late_files.empty() && manifest.omitted_files.empty()) break;
      const Manifest& other = manifests[other_index];
      if (other.job_id == manifest.job_id || other.submit_unix_ms < manifest.submit_unix_ms) {
        continue;
      }
      const bool is_related = is_sorted_after(sources[other_index], sources[index]);
      const absl::flat_hash_set<std::string_view> named_urls(other.input_urls.begin(),
                                                             other.input_urls.end());
      // A merge lists an output as late if its job was unfinished.
      absl::flat_hash_set<std::string_view> held_urls;
      held_urls.insert(sources[other_index].output_url);
      for (const proto::SourceFile& file : sources[other_index].files) {
        if (is_related || named_urls.contains(file.url())) held_urls.insert(file.url());
      }
      remove_held_files(held_urls, manifest);
    }
  }
}

}  // namespace rangesort::output
