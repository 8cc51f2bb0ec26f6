#include "coordinator/excluded_outputs.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/late_output.h"
#include "input/excluded_outputs.h"
#include "output/manifest.h"
#include "output/sources.h"
#include "proto/late_files.h"

namespace rangesort::coordinator {

Status pin_excluded_outputs(proto::JobRequest& request) {
  request.clear_excluded_outputs();
  // A shell pattern, or the name of a late output, also matches the job's own output.
  absl::flat_hash_set<std::string> urls = {request.output_url()};
  const auto add_output = [&](const std::string& url, const output::Manifest& manifest) {
    if (!urls.insert(url).second) return;
    proto::ExcludedOutput& output = *request.add_excluded_outputs();
    output.set_url(url);
    output.set_job_id(manifest.job_id);
    output.set_commit_unix_ms(manifest.commit_unix_ms);
  };
  for (const std::string& url : request.input_options().excluded_output_urls()) {
    if (urls.contains(url)) continue;
    const Result<output::Manifest> manifest = output::read_manifest(url);
    if (absl::IsUnavailable(manifest.status())) return manifest.status();
    if (!manifest.ok()) continue;
    add_output(url, *manifest);
    const auto outputs = input::find_late_outputs(url, request);
    if (absl::IsUnavailable(outputs.status())) return outputs.status();
    if (!outputs.ok()) continue;
    for (const input::ListedOutput& output : *outputs) add_output(output.url, output.manifest);
  }
  return {};
}

Status check_excluded_outputs(const proto::JobRequest& request) {
  absl::flat_hash_set<std::string_view> urls = {request.output_url()};
  for (const proto::ExcludedOutput& pinned : request.excluded_outputs()) {
    urls.insert(pinned.url());
    RS_ASSIGN_OR_RETURN(const auto manifest, output::read_required_manifest(pinned.url()));
    if (manifest.job_id == pinned.job_id() && manifest.commit_unix_ms == pinned.commit_unix_ms()) {
      continue;
    }
    return make_path_error(StatusCode::kFailedPrecondition, pinned.url(),
                           "output={} now holds another result, of job_id={}", pinned.url(),
                           manifest.job_id);
  }
  // Earlier releases pinned none.
  for (const std::string& url : request.input_options().excluded_output_urls()) {
    if (!urls.contains(url)) RS_RETURN_IF_ERROR(output::read_required_manifest(url).status());
  }
  return {};
}

Status check_dropped_exclusions(const proto::JobRecord& published, const proto::JobRequest& request,
                                std::span<const proto::InputFile> files) {
  const auto& kept_urls = request.input_options().excluded_output_urls();
  for (const std::string& url : published.request().input_options().excluded_output_urls()) {
    // An output's own late outputs are read together with it.
    if (std::ranges::count(kept_urls, url) > 0 ||
        get_first_output_url(url) == request.output_url()) {
      continue;
    }
    const Result<output::Manifest> manifest = output::read_manifest(url);
    if (absl::IsNotFound(manifest.status())) continue;
    RS_RETURN_IF_ERROR(manifest.status());
    RS_ASSIGN_OR_RETURN(const output::OutputSources sources, output::read_sources(url, *manifest));
    absl::flat_hash_set<std::string_view> source_urls;
    for (const proto::SourceFile& file : sources.files) source_urls.insert(file.url());
    for (const std::string& file_url : proto::find_late_urls(published, files)) {
      if (!source_urls.contains(file_url)) continue;
      return make_error(StatusCode::kInvalidArgument,
                        "output={} is not empty: it holds the result of job_id={}, which left out "
                        "input={} because of --exclude-sorted {}; pass that option, or choose "
                        "another output",
                        request.output_url(), published.job_id(), file_url, url);
    }
  }
  return {};
}

}  // namespace rangesort::coordinator
