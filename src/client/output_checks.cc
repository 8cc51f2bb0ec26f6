#include "client/output_checks.h"

#include <algorithm>

#include "dataset/job_input.h"
#include "input/late_outputs.h"
#include "output/manifest_warnings.h"
#include "output/merged_outputs.h"

namespace rangesort::client {
namespace {

// Two batches are in memory at once, each as text and as parsed sources.
constexpr uint64_t kMemoryBytesPerListByte = 4;

Status add_late_output_warnings(const OutputUrls& urls,
                                std::span<const output::OutputReader::Output> outputs,
                                std::vector<std::string>& warnings) {
  std::vector<input::StandaloneOutput> standalone_outputs;
  for (size_t index = 0; index < outputs.size(); ++index) {
    const ResolvedOutput& output = urls.get_outputs()[index];
    if (output.dataset != nullptr) continue;
    standalone_outputs.push_back({output.link_urls, &outputs[index].manifest});
    standalone_outputs.back().urls.insert(standalone_outputs.back().urls.begin(), output.url);
  }
  input::LateOutputSearch search = input::find_missing_late_outputs(standalone_outputs);
  for (input::MissingOutput& missing : search.missing_outputs) {
    if (missing.manifest) {
      RS_RETURN_IF_ERROR(dataset::check_outside_dataset(missing.url, *missing.manifest).status());
    }
    warnings.push_back(std::move(missing.warning));
  }
  std::ranges::move(search.failures, std::back_inserter(warnings));
  return {};
}

}  // namespace

Result<std::vector<std::string>> check_outputs(
    const OutputUrls& urls, std::span<const output::OutputReader::Output> outputs,
    proto::DuplicatePolicy duplicate_files, uint64_t memory_bytes) {
  std::vector<output::OutputReader::Output> checked_outputs(outputs.begin(), outputs.end());
  for (size_t index = 0; index < outputs.size(); ++index) {
    if (urls.get_outputs()[index].dataset != nullptr) {
      output::clear_file_lists(checked_outputs[index].manifest);
    } else if (outputs.size() > 1 && duplicate_files != proto::DUPLICATES_KEEP) {
      RS_RETURN_IF_ERROR(
          dataset::check_mergeable_copy(outputs[index].url, outputs[index].manifest));
    }
  }
  const dataset::OutputSelection* dataset = urls.get_only_dataset();
  if (outputs.size() == 1 || (dataset != nullptr && dataset->has_distinct_sources())) {
    duplicate_files = proto::DUPLICATES_KEEP;
  }
  const auto resolve_sources = [&](output::OutputSources& sources) {
    const auto selected =
        std::ranges::find(outputs, sources.output_url, &output::OutputReader::Output::url);
    const ResolvedOutput& output = urls.get_outputs()[selected - outputs.begin()];
    return output::resolve_logged_sources(
        output.dataset == nullptr ? "" : output.dataset->format_pinned_url(output.member),
        dataset::read_logged_sources, sources);
  };
  RS_ASSIGN_OR_RETURN(std::vector<std::string> warnings,
                      output::check_merged_outputs(checked_outputs, duplicate_files,
                                                   std::min(output::kMaxSourceBatchBytes,
                                                            memory_bytes / kMemoryBytesPerListByte),
                                                   resolve_sources));
  const std::vector<std::string> selection_warnings = urls.list_warnings();
  warnings.insert(warnings.begin(), selection_warnings.begin(), selection_warnings.end());
  RS_RETURN_IF_ERROR(add_late_output_warnings(urls, outputs, warnings));
  return warnings;
}

}  // namespace rangesort::client
