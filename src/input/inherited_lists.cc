#include "input/inherited_lists.h"

#include <algorithm>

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

}  // namespace

proto::FileLists inherit_file_lists(const InputSelection& selection,
                                    std::span<const output::OutputSources> sources,
                                    std::vector<std::string>& notices) {
  std::vector<output::Manifest> manifests(selection.outputs.size());
  std::ranges::transform(selection.outputs, manifests.begin(), [](const ListedOutput& output) {
    output::Manifest manifest = output.manifest;
    manifest.ranges = std::vector<output::ManifestRange>();  // Needs no warning about checksums.
    return manifest;
  });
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
