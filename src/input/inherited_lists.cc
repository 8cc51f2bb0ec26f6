#include "input/inherited_lists.h"

#include <algorithm>

#include "base/late_output.h"
#include "input/late_outputs.h"
#include "input/source_matching.h"
#include "output/missing_files.h"
#include "proto/file_lists.h"
#include "proto/input_file.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

constexpr std::string_view kInheritedWarningPrefix = "earlier output=";

proto::FileLists convert_to_lists(const std::string& output_url, const output::Manifest& manifest) {
  proto::FileLists lists;
  lists.mutable_late_files()->Add(manifest.late_files.begin(), manifest.late_files.end());
  const std::vector<output::LateFile> late_files = output::list_late_files(manifest);
  output::FileVersions owned_files;
  for (const output::LateFile& late : late_files) {
    if (!late.output_url.empty()) owned_files.emplace(late.url, late.size_bytes, late.version);
  }
  for (const output::LateFile& late : late_files) {
    // Each merge finds a file again that is still in the input of its night.
    const bool is_own = late.output_url.empty();
    if (is_own && owned_files.contains({late.url, late.size_bytes, late.version})) continue;
    proto::LateFile& file = *lists.add_late_file_details();
    file.set_url(late.url);
    file.set_size_bytes(late.size_bytes);
    file.set_version(late.version);
    file.set_output_url(is_own ? output_url : late.output_url);
    file.set_job_id(is_own ? manifest.job_id : late.job_id);
  }
  lists.mutable_changed_files()->Add(manifest.changed_files.begin(), manifest.changed_files.end());
  for (const output::OmittedFile& omitted : manifest.omitted_files) {
    proto::BadFile& file = *lists.add_omitted_files() = output::convert_to_bad_file(omitted);
    if (!file.output_url().empty()) continue;
    file.set_output_url(output_url);
    file.set_job_id(manifest.job_id);
  }
  proto::Provenance removals;
  for (const std::string& url : manifest.removed_sources) {
    removals.add_removed_sources()->set_url(url);
  }
  *lists.mutable_removed_sources() = removals.removed_sources();
  std::string warning = proto::strip_removal_warning(manifest.input_warning, removals);
  if (!warning.empty() && !warning.starts_with(kInheritedWarningPrefix)) {
    warning = fmt::format("{}{}: {}", kInheritedWarningPrefix, output_url, warning);
  }
  lists.set_input_warning(warning);
  return lists;
}

// Returns the late outputs of `output_url` that a reader of `known_urls` would miss, and adds them
// to `known_urls`. An output whose manifest is unreadable has an empty job_id.
Result<std::vector<ListedOutput>> list_missing_late_outputs(const std::string& output_url,
                                                            const proto::JobRequest& request,
                                                            std::set<std::string>& known_urls) {
  std::vector<ListedOutput> outputs;
  for (const std::string& path : list_output_paths(output_url, request)) {
    const std::string parent_url = storage::get_parent_url(path);
    // Without permission to list `parent_url`, each search finds one more.
    for (bool may_have_more = parent_url != path; std::exchange(may_have_more, false);) {
      RS_ASSIGN_OR_RETURN(const auto urls, list_late_output_urls(parent_url, {path}, known_urls));
      for (const std::string& url : urls) {
        const bool is_new = known_urls.insert(storage::normalize_url(url).value_or(url)).second;
        known_urls.insert(url);
        if (!is_new) continue;
        Result<output::Manifest> manifest = output::read_manifest(url);
        RS_RETURN_IF_ERROR(keep_outage(manifest.status()));
        may_have_more = manifest.ok();
        if (manifest.ok() && manifest->record_count == 0) continue;
        outputs.push_back({url, std::move(manifest).value_or(output::Manifest())});
      }
    }
  }
  return outputs;
}

// Adds the sources of `late`, a late output of `night`, to late_files and to `late_sources`.
// The night's input may be archived by now, so no listing would find them.
Status add_late_sources(const output::OutputSources& night, const std::string& output_url,
                        const ListedOutput& late, output::Manifest& manifest,
                        std::vector<output::OutputSources>& late_sources) {
  Result<output::OutputSources> sources = absl::DataLossError("the manifest is unreadable");
  if (!late.manifest.job_id.empty()) sources = output::read_sources(late.url, late.manifest);
  RS_RETURN_IF_ERROR(keep_outage(sources.status()));
  if (!sources.ok()) {
    manifest.late_files.push_back(late.url);
    return {};
  }
  absl::flat_hash_set<std::string> late_urls(manifest.late_files.begin(),
                                             manifest.late_files.end());
  // The night may have been replaced by its merge with `late`.
  output::FileVersions held_files;
  for (const proto::SourceFile& file : night.files) {
    held_files.emplace(file.url(), proto::get_stored_bytes(file), file.version());
  }
  for (const proto::SourceFile& file : sources->files) {
    if (held_files.contains({file.url(), proto::get_stored_bytes(file), file.version()})) continue;
    if (late_urls.insert(file.url()).second) manifest.late_files.push_back(file.url());
    manifest.late_file_details.push_back({file.url(), proto::get_stored_bytes(file), file.version(),
                                          output_url, /*is_copy=*/false, manifest.job_id});
  }
  late_sources.push_back(*std::move(sources));
  return {};
}

// Returns the files that the job reads, and those of `late_sources` that they equal.
Result<output::FileVersions> list_read_files(const InputSelection& selection,
                                             std::span<const output::OutputSources> late_sources,
                                             uint32_t record_size, const ListingContext& context) {
  std::vector<FileMatch> matches;
  if (!late_sources.empty()) {
    RS_ASSIGN_OR_RETURN(matches, match_files(proto::PinnedInputs(selection.files), late_sources,
                                             record_size, ReadDepth::kCopies, context));
  }
  output::FileVersions read_files;
  for (size_t index = 0; index < selection.files.size(); ++index) {
    const proto::InputFile& file = selection.files[index];
    if (!file.sorted_output_url().empty() || proto::is_empty_file(file) ||
        selection.bad_files.contains(file.url()))
      continue;
    read_files.emplace(file.url(), proto::get_stored_bytes(file), file.version());
    if (matches.empty() || matches[index].relation != sort::Relation::kEqual) continue;
    const proto::SourceFile& source = *matches[index].source.file;
    read_files.emplace(source.url(), proto::get_stored_bytes(source), source.version());
  }
  return read_files;
}

}  // namespace

Result<proto::FileLists> inherit_file_lists(const proto::JobRequest& request,
                                            const InputSelection& selection,
                                            std::span<const output::OutputSources> sources,
                                            const ListingContext& context,
                                            std::vector<std::string>& notices) {
  std::vector<output::Manifest> manifests(selection.outputs.size());
  std::ranges::transform(selection.outputs, manifests.begin(), [](const ListedOutput& output) {
    output::Manifest manifest = output.manifest;
    manifest.ranges = std::vector<output::ManifestRange>();  // Needs no warning about checksums.
    return manifest;
  });
  std::set<std::string> known_urls = {request.output_url()};
  for (const ListedOutput& output : selection.outputs) {
    known_urls.insert({output.url, storage::normalize_url(output.url).value_or(output.url)});
  }
  std::vector<output::OutputSources> late_sources;
  for (size_t index = 0; index < manifests.size(); ++index) {
    const ListedOutput& output = selection.outputs[index];
    if (!output.is_whole || is_late_output_url(output.url)) continue;
    RS_ASSIGN_OR_RETURN(const std::vector<ListedOutput> late_outputs,
                        list_missing_late_outputs(output.url, request, known_urls));
    for (const ListedOutput& late : late_outputs) {
      notices.push_back(
          fmt::format("the input has output={}, but not its late output={}", output.url, late.url));
      RS_RETURN_IF_ERROR(
          add_late_sources(sources[index], output.url, late, manifests[index], late_sources));
    }
  }
  RS_ASSIGN_OR_RETURN(const output::FileVersions read_files,
                      list_read_files(selection, late_sources, request.record_size(), context));
  output::remove_held_files(sources, read_files, manifests);
  proto::FileLists lists;
  size_t warning_count = 0;
  for (size_t index = 0; index < manifests.size(); ++index) {
    const std::string& url = selection.outputs[index].url;
    proto::add_file_lists(convert_to_lists(sources[index].output_url, manifests[index]), lists);
    for (std::string& warning : output::get_manifest_warnings(url, manifests[index])) {
      if (++warning_count <= RefusalList::kMaxShownCount) notices.push_back(std::move(warning));
    }
  }
  return lists;
}

}  // namespace rangesort::input
