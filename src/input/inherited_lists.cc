#include "input/inherited_lists.h"

#include <algorithm>

#include "base/late_output.h"
#include "input/excluded_outputs.h"
#include "output/missing_files.h"
#include "proto/file_lists.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

constexpr std::string_view kInheritedWarningPrefix = "earlier output=";

proto::FileLists convert_to_lists(const output::OutputSources& sources,
                                  const output::Manifest& manifest) {
  const std::string& output_url = sources.output_url;
  proto::FileLists lists;
  lists.mutable_late_files()->Add(manifest.late_files.begin(), manifest.late_files.end());
  for (const output::LateFile& late : output::list_late_files(manifest)) {
    proto::LateFile& file = *lists.add_late_file_details();
    file.set_url(late.url);
    file.set_size_bytes(late.size_bytes);
    file.set_version(late.version);
    const bool is_own = late.output_url.empty() && sources.earlier_urls.empty();
    file.set_output_url(is_own ? output_url : late.output_url);
  }
  lists.mutable_changed_files()->Add(manifest.changed_files.begin(), manifest.changed_files.end());
  for (const output::OmittedFile& omitted : manifest.omitted_files) {
    proto::BadFile& file = *lists.add_omitted_files() = output::convert_to_bad_file(omitted);
    if (file.output_url().empty()) file.set_output_url(output_url);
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

// A merge needs no permission to list the parent of its outputs. It then finds only -late-1, as a
// reader does.
Result<std::vector<ListedOutput>> list_late_outputs(const std::string& output_url) {
  Result<std::vector<ListedOutput>> outputs = find_late_outputs(output_url, proto::JobRequest());
  if (outputs.ok() || absl::IsUnavailable(outputs.status())) return outputs;
  const std::string url = fmt::format("{}{}1", output_url, kLateOutputInfix);
  Result<output::Manifest> manifest = output::read_manifest(url);
  RS_RETURN_IF_ERROR(keep_outage(manifest.status()));
  if (!manifest.ok()) return std::vector<ListedOutput>();
  return std::vector<ListedOutput>{{url, *std::move(manifest)}};
}

// Adds the sources of the late outputs of `output_url` that are not in `known_urls` to late_files.
// The night's input may be archived by now, so no listing would find them.
Status add_late_sources(const std::string& output_url,
                        const absl::flat_hash_set<std::string_view>& known_urls,
                        output::Manifest& manifest, std::vector<std::string>& notices) {
  RS_ASSIGN_OR_RETURN(const std::vector<ListedOutput> outputs, list_late_outputs(output_url));
  absl::flat_hash_set<std::string> late_urls(manifest.late_files.begin(),
                                             manifest.late_files.end());
  for (const ListedOutput& late : outputs) {
    if (known_urls.contains(late.url) || late.manifest.record_count == 0) continue;
    notices.push_back(
        fmt::format("the input has output={}, but not its late output={}", output_url, late.url));
    const Result<output::OutputSources> sources = output::read_sources(late.url, late.manifest);
    RS_RETURN_IF_ERROR(keep_outage(sources.status()));
    if (!sources.ok()) {
      manifest.late_files.push_back(late.url);
      continue;
    }
    for (const proto::SourceFile& file : sources->files) {
      if (late_urls.insert(file.url()).second) manifest.late_files.push_back(file.url());
      manifest.late_file_details.push_back(
          {file.url(), proto::get_stored_bytes(file), file.version(), output_url});
    }
  }
  return {};
}

}  // namespace

Result<proto::FileLists> inherit_file_lists(const std::string& output_url,
                                            const InputSelection& selection,
                                            std::span<const output::OutputSources> sources,
                                            std::vector<std::string>& notices) {
  std::vector<output::Manifest> manifests(selection.outputs.size());
  std::ranges::transform(selection.outputs, manifests.begin(), [](const ListedOutput& output) {
    output::Manifest manifest = output.manifest;
    manifest.ranges = std::vector<output::ManifestRange>();  // Needs no warning about checksums.
    return manifest;
  });
  absl::flat_hash_set<std::string_view> known_urls = {output_url};
  for (const ListedOutput& output : selection.outputs) known_urls.insert(output.url);
  for (size_t index = 0; index < manifests.size(); ++index) {
    const ListedOutput& output = selection.outputs[index];
    if (!output.is_whole || is_late_output_url(output.url)) continue;
    RS_RETURN_IF_ERROR(add_late_sources(output.url, known_urls, manifests[index], notices));
  }
  output::FileVersions read_files;
  for (const proto::InputFile& file : selection.files) {
    if (file.sorted_output_url().empty() && !proto::is_empty_file(file) &&
        !selection.bad_files.contains(file.url())) {
      read_files.emplace(file.url(), proto::get_stored_bytes(file), file.version());
    }
  }
  output::remove_held_files(sources, read_files, manifests);
  proto::FileLists lists;
  size_t warning_count = 0;
  for (size_t index = 0; index < manifests.size(); ++index) {
    const std::string& url = selection.outputs[index].url;
    proto::add_file_lists(convert_to_lists(sources[index], manifests[index]), lists);
    for (std::string& warning : output::get_manifest_warnings(url, manifests[index])) {
      if (++warning_count <= RefusalList::kMaxShownCount) notices.push_back(std::move(warning));
    }
  }
  return lists;
}

}  // namespace rangesort::input
