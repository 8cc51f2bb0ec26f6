#include "coordinator/excluded_outputs.h"

#include "output/manifest.h"

namespace rangesort::coordinator {

Status pin_excluded_outputs(proto::JobRequest& request) {
  request.clear_excluded_job_ids();
  for (const std::string& url : request.input_options().excluded_output_urls()) {
    const Result<output::Manifest> manifest = output::read_manifest(url);
    if (absl::IsUnavailable(manifest.status())) return manifest.status();
    request.add_excluded_job_ids(manifest.ok() ? manifest->job_id : "");
  }
  return {};
}

Status check_excluded_outputs(const proto::JobRequest& request) {
  const auto& urls = request.input_options().excluded_output_urls();
  for (int index = 0; index < urls.size(); ++index) {
    // A shell pattern also matches the job's own output.
    if (urls[index] == request.output_url()) continue;
    RS_ASSIGN_OR_RETURN(const output::Manifest manifest,
                        output::read_required_manifest(urls[index]));
    if (index < request.excluded_job_ids_size() &&
        manifest.job_id != request.excluded_job_ids(index)) {
      return make_path_error(StatusCode::kFailedPrecondition, urls[index],
                             "output={} now holds the result of job_id={}", urls[index],
                             manifest.job_id);
    }
  }
  return {};
}

}  // namespace rangesort::coordinator
