#include "sync/merge_request.h"

#include "base/parallel.h"
#include "output/output_format.h"
#include "proto/record_sizes.h"

namespace rangesort::sync {

Result<proto::JobRequest> make_merge_request(const dataset::OutputSelection& selection,
                                             const dataset::SelectedOutputs& outputs,
                                             const MergeOptions& options) {
  proto::JobRequest request;
  std::optional<output::OutputFormat> common_format;
  bool has_records = false;
  std::vector<output::Manifest> manifests(outputs.size());
  RS_RETURN_IF_ERROR(
      run_in_parallel(outputs.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
        RS_ASSIGN_OR_RETURN(manifests[index], selection.read_manifest(outputs[index]));
        manifests[index].ranges = std::vector<output::ManifestRange>();
        return {};
      }));
  for (size_t index = 0; index < outputs.size(); ++index) {
    const dataset::SelectedOutput& output = outputs[index];
    const output::Manifest& manifest = manifests[index];
    request.add_input_urls(selection.format_pinned_url(output));
    RS_ASSIGN_OR_RETURN(output::OutputFormat format, output::OutputFormat::parse(manifest));
    // An output of text without records may have no columns.
    if (!has_records) {
      proto::set_record_format(output::make_record_format(manifest), request);
      common_format = std::move(format);
      has_records = manifest.record_count > 0;
    } else if (manifest.record_count > 0 && !format.can_merge_with(*common_format)) {
      return make_path_error(StatusCode::kInvalidArgument, output.url,
                             "output={} has another key or format than the earlier outputs, whose "
                             "key={}; select the partitions of one with --partition",
                             output.url, request.key());
    }
  }
  request.set_stable(true);
  request.set_allow_empty(true);
  request.set_compression(
      options.compression.value_or(outputs.back().partition->request().compression()));
  request.set_range_count(options.range_count);
  request.set_range_size_bytes(options.range_size_bytes);
  request.set_priority(options.priority);
  return request;
}

}  // namespace rangesort::sync
