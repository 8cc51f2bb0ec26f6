#include "output/merged_outputs.h"

#include <algorithm>
#include <iterator>

#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "output/manifest_warnings.h"
#include "output/pinned_url.h"
#include "output/record_selection.h"
#include "output/sources.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

using Batch = std::span<const OutputReader::Output>;

// An export's input list only refers to the sources of a night, which count as this much.
constexpr uint64_t kReferredListBytes = kMaxSourceBatchBytes / 32;

// Each batch has one output, or input lists of at most `max_batch_bytes`.
Result<std::vector<Batch>> divide_outputs(Batch outputs, uint64_t max_batch_bytes) {
  std::vector<uint64_t> list_bytes(outputs.size());
  RS_RETURN_IF_ERROR(run_in_parallel(outputs.size(), kOutputConcurrency, [&](size_t index, size_t) {
    const auto& [url, manifest, is_late, omitted_sources] = outputs[index];
    const auto file = storage::pin_file(storage::join_url(url, manifest.input_list_path));
    if (file.ok()) list_bytes[index] = file->size_bytes();
    if (!manifest.dataset) {
      list_bytes[index] +=
          kReferredListBytes * std::ranges::count_if(manifest.input_urls, has_pinned_version);
    }
    return keep_outage(file.status());  // read_sources reports any other error.
  }));
  std::vector<Batch> batches;
  uint64_t batch_bytes = 0;
  for (size_t index = 0; index < outputs.size(); ++index) {
    batch_bytes += list_bytes[index];
    if (batches.empty() || batch_bytes > max_batch_bytes) {
      batches.push_back(outputs.subspan(index, 1));
      batch_bytes = list_bytes[index];
    } else {
      batches.back() = {batches.back().data(), batches.back().size() + 1};
    }
  }
  return batches;
}

Status append_sources(Batch batch, const SourceResolver& resolve_sources,
                      std::vector<OutputSources>& sources) {
  const size_t first_index = sources.size();
  sources.resize(first_index + batch.size());
  return run_in_parallel(batch.size(), kOutputConcurrency, [&](size_t index, size_t) -> Status {
    RS_ASSIGN_OR_RETURN(sources[first_index + index],
                        read_sources(batch[index].url, batch[index].manifest));
    return resolve_sources ? resolve_sources(sources[first_index + index]) : absl::OkStatus();
  });
}

// Compares `sources` with each other and with `later_batches`. Adds the notices that `warnings`
// lacks.
Status compare_sources(std::vector<OutputSources>& sources, std::span<const Batch> later_batches,
                       const SourceResolver& resolve_sources, std::vector<std::string>& warnings) {
  const size_t output_count = sources.size();
  for (size_t index = 0; index < std::max<size_t>(later_batches.size(), 1); ++index) {
    if (!later_batches.empty())
      RS_RETURN_IF_ERROR(append_sources(later_batches[index], resolve_sources, sources));
    RefusalList refusals;
    find_repeated_sources(sources, refusals);
    if (sources.size() > 1) refuse_unresolved_sources(sources, refusals);
    if (refusals.get_count() > 0)
      return attach_reason(refusals.get_status(), kReasonDuplicateFiles);
    for (std::string& notice : format_unknown_sources(sources)) {
      if (std::ranges::count(warnings, notice) == 0) warnings.push_back(std::move(notice));
    }
    sources.resize(output_count);
  }
  return absl::OkStatus();
}

}  // namespace

Status resolve_logged_sources(const std::string& pinned_url,
                              const LoggedSourceReader& read_logged_sources,
                              OutputSources& sources) {
  if (std::ranges::none_of(sources.unknown_urls, has_pinned_version)) return {};
  // A compaction's sources may have been retracted since.
  if (!pinned_url.empty())
    sources = {.output_url = sources.output_url, .unknown_urls = {pinned_url}, .group_starts = {0}};
  for (const std::string& url : std::exchange(sources.unknown_urls, {})) {
    Result<std::vector<proto::SourceFile>> files = read_logged_sources(url);
    RS_RETURN_IF_ERROR(keep_outage(files.status()));
    if (files.ok()) {
      std::ranges::move(*files, std::back_inserter(sources.files));
    } else {
      sources.unknown_urls.push_back(url);
    }
  }
  return {};
}

Result<std::vector<std::string>> check_merged_outputs(std::span<const OutputReader::Output> outputs,
                                                      proto::DuplicatePolicy duplicate_files,
                                                      uint64_t max_batch_bytes,
                                                      const SourceResolver& resolve_sources) {
  absl::flat_hash_set<std::string_view> late_urls;
  for (const OutputReader::Output& output : outputs) {
    late_urls.insert(output.manifest.late_files.begin(), output.manifest.late_files.end());
  }
  std::vector<std::string> warnings;
  FileVersions held_files;
  for (const OutputReader::Output& output : outputs) {
    held_files.insert(get_output_version(output.url, output.manifest));
  }
  std::vector<Batch> batches;
  if (outputs.size() > 1 && (duplicate_files != proto::DUPLICATES_KEEP || !late_urls.empty())) {
    RS_ASSIGN_OR_RETURN(batches, divide_outputs(outputs, max_batch_bytes));
  }
  for (size_t index = 0; index < batches.size(); ++index) {
    std::vector<OutputSources> batch;
    RS_RETURN_IF_ERROR(append_sources(batches[index], resolve_sources, batch));
    if (duplicate_files != proto::DUPLICATES_KEEP) {
      RS_RETURN_IF_ERROR(
          compare_sources(batch, std::span(batches).subspan(index + 1), resolve_sources, warnings));
    }
    for (const OutputSources& output : batch) {
      for (const proto::SourceFile& file : output.files) {
        if (late_urls.contains(file.url())) held_files.insert(get_file_version(file));
      }
    }
  }
  for (OutputReader::Output output : outputs) {
    remove_held_late_files(held_files, output.manifest);
    std::ranges::move(get_manifest_warnings(output.url, output.manifest),
                      std::back_inserter(warnings));
  }
  return warnings;
}

}  // namespace rangesort::output
