#include "input/earlier_outputs.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "base/file_version.h"
#include "base/parallel.h"
#include "input/file_names.h"
#include "input/held_files.h"
#include "input/late_outputs.h"
#include "input/readable_head.h"
#include "output/manifest_warnings.h"
#include "output/merged_outputs.h"
#include "output/sources.h"
#include "proto/file_lists.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

constexpr std::string_view kInheritedWarningPrefix = "earlier output=";

proto::Provenance list_removals(const output::Manifest& manifest) {
  proto::Provenance removals;
  for (const std::string& url : manifest.removed_sources) {
    removals.add_removed_sources()->set_url(url);
  }
  return removals;
}

proto::FileLists convert_to_lists(const std::string& output_url, const output::Manifest& manifest) {
  proto::FileLists lists;
  lists.mutable_late_files()->Add(manifest.late_files.begin(), manifest.late_files.end());
  for (const output::LateFile& late : output::list_late_files(manifest)) {
    const bool is_own = late.output_url.empty();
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
  const proto::Provenance removals = list_removals(manifest);
  *lists.mutable_removed_sources() = removals.removed_sources();
  std::string warning = proto::strip_removal_warning(manifest.input_warning, removals);
  if (!warning.empty() && !warning.starts_with(kInheritedWarningPrefix)) {
    warning = fmt::format("{}{}: {}", kInheritedWarningPrefix, output_url, warning);
  }
  lists.set_input_warning(warning);
  if (const std::string rejection = output::describe_rejected_records(manifest);
      !rejection.empty()) {
    proto::FileLists rejections;
    rejections.set_input_warning(
        fmt::format("{}{} {}", kInheritedWarningPrefix, output_url, rejection));
    proto::add_file_lists(rejections, lists);
  }
  return lists;
}

// Returns the options that divide a file into records.
std::string describe_framing(const proto::RecordFormat& format) {
  const Result<text::TextSchema> schema = text::read_schema(format.text_format(), format.key());
  if (!schema.ok()) return fmt::format("record_size={}", format.record_size());
  return fmt::format("input_format={}{}", text::get_format_name(schema->options.kind),
                     schema->options.no_header ? " with --no-header" : "");
}

Result<output::OutputSources> read_output_sources(const ListedOutput& output) {
  RS_ASSIGN_OR_RETURN(output::OutputSources sources,
                      output::read_sources(output.url, output.manifest));
  if (output.read_logged_sources) {
    RS_RETURN_IF_ERROR(
        output::resolve_logged_sources(output.pinned_url, output.read_logged_sources, sources));
  }
  return sources;
}

// --duplicate-files skip leaves out an output's source files, so the output must account for all
// their records. It does not if an output in its own input had dropped duplicates.
void refuse_inherited_drops(const ListedOutput& output, const output::OutputSources& sources,
                            RefusalList& refusals) {
  const proto::RecordFormat format = output::make_record_format(output.manifest);
  uint64_t source_count = 0;
  for (const proto::SourceFile& file : sources.files) {
    source_count += proto::count_file_records(file, format);
  }
  const uint64_t count = output.manifest.record_count + output.manifest.get_dropped().record_count;
  if (source_count <= count) return;
  refusals.add_refusal(output.url,
                       "an earlier job has dropped record_count={} of its source files, which "
                       "--duplicate-files skip would lose; omit that option and those files",
                       source_count - count);
}

// A month may have more sources than an input list can hold. They are needed only for a comparison.
bool can_refer_to_sources(const proto::JobRequest& request, const InputSelection& selection) {
  const bool keeps_duplicates = request.input_options().duplicate_files() == proto::DUPLICATES_KEEP;
  return std::cmp_equal(request.input_urls_size(), selection.outputs.size()) &&
         std::ranges::all_of(selection.outputs, [&](const ListedOutput& output) {
           return output.is_version_pinned && (output.has_distinct_sources || keeps_duplicates);
         });
}

// Returns one element for each of `selection.outputs`.
Result<std::vector<output::OutputSources>> read_all_sources(const proto::JobRequest& request,
                                                            bool refers_to_sources,
                                                            InputSelection& selection) {
  const std::string expected_framing = describe_framing(proto::make_record_format(request));
  std::vector<output::OutputSources> all_sources;
  // A store's latency is worth the memory of several input lists, of up to tens of MB each.
  const size_t thread_count = is_s3_url(selection.outputs[0].url) && !refers_to_sources ? 4 : 1;
  std::vector<Result<output::OutputSources>> results(selection.outputs.size());
  ListingBudget budget;
  RS_RETURN_IF_ERROR(
      run_in_parallel(results.size(), thread_count, [&](size_t index, size_t) -> Status {
        const ListedOutput& output = selection.outputs[index];
        Result<output::OutputSources>& sources = results[index];
        sources = refers_to_sources ? output::OutputSources{.output_url = output.url,
                                                            .unknown_urls = {output.pinned_url}}
                                    : read_output_sources(output);
        if (!sources.ok()) return keep_outage(sources.status());
        for (const proto::SourceFile& file : sources->files) {
          RS_RETURN_IF_ERROR(budget.add_entry(file.url()));
        }
        return {};
      }));
  for (size_t index = 0; index < results.size(); ++index) {
    const ListedOutput& output = selection.outputs[index];
    const std::string framing = describe_framing(output::make_record_format(output.manifest));
    if (framing != expected_framing) {
      selection.refusals.add_refusal(output.url, "its manifest has {}, not {}", framing,
                                     expected_framing);
    }
    Result<output::OutputSources>& sources = results[index];
    if (!sources.ok()) {
      selection.refusals.add_refusal(output.url, "its source files cannot be read: {}",
                                     get_message(sources.status()));
      sources = output::OutputSources{output.url};
    }
    if (request.input_options().duplicate_files() == proto::DUPLICATES_SKIP) {
      refuse_inherited_drops(output, *sources, selection.refusals);
    }
    all_sources.push_back(*std::move(sources));
  }
  return all_sources;
}

// The late outputs that the input lacks are late files of the job.
proto::FileLists list_missing_late_outputs(const proto::JobRequest& request,
                                           const InputSelection& selection,
                                           std::vector<std::string>& notices) {
  std::vector<StandaloneOutput> outputs;
  for (const ListedOutput& output : selection.outputs) {
    if (!output.is_whole || output.is_in_dataset) continue;
    const std::string target_url = storage::normalize_url(output.url).value_or(output.url);
    outputs.push_back({{output.url, target_url}, &output.manifest});
  }
  LateOutputSearch search = find_missing_late_outputs(outputs, request.output_url());
  proto::FileLists lists;
  for (MissingOutput& missing : search.missing_outputs) {
    lists.add_late_files(missing.url);
    if (missing.manifest) {
      proto::LateFile& file = *lists.add_late_file_details();
      file.set_url(missing.url);
      file.set_version(missing.manifest->job_id);
    }
    notices.push_back(std::move(missing.warning));
  }
  if (!search.failures.empty()) lists.set_input_warning(search.failures[0]);
  return lists;
}

// A depot may use one name every day, so the file at the URL of an omitted one counts as its repair
// only if it starts with the records that were readable.
Status remove_repaired_files(const proto::JobRequest& request, const InputSelection& selection,
                             std::span<output::Manifest> manifests) {
  absl::flat_hash_set<std::string_view> omitted_urls;
  for (const output::Manifest& manifest : manifests) {
    for (const output::OmittedFile& file : manifest.omitted_files) {
      if (!file.readable_head.empty()) omitted_urls.insert(file.url);
    }
  }
  std::map<std::string, proto::ReadableHead> heads_by_url;
  for (const proto::InputFile& file : selection.files) {
    if (!omitted_urls.contains(file.url()) || selection.bad_files.contains(file.url())) continue;
    RS_ASSIGN_OR_RETURN(heads_by_url[file.url()], read_readable_head(file.url(), request));
  }
  const auto is_repaired = [&](const output::OmittedFile& file) {
    const auto entry = heads_by_url.find(file.url);
    proto::ReadableHead head;
    return entry != heads_by_url.end() && head.ParseFromString(file.readable_head) &&
           starts_with_head(entry->second.record_hashes(), head);
  };
  for (output::Manifest& manifest : manifests) std::erase_if(manifest.omitted_files, is_repaired);
  return {};
}

// Returns the late files of `manifests` that the input has, at most with another owner, mode or
// link.
output::FileVersions find_listed_late_files(const InputSelection& selection,
                                            std::span<const output::Manifest> manifests) {
  std::multimap<std::string_view, const output::LateFile*> late_files;
  for (const output::Manifest& manifest : manifests) {
    for (const output::LateFile& file : manifest.late_file_details)
      late_files.emplace(file.url, &file);
  }
  output::FileVersions versions;
  for (const proto::InputFile& file : selection.files) {
    for (auto [entry, end] = late_files.equal_range(file.url()); entry != end; ++entry) {
      const output::LateFile& late = *entry->second;
      if (!selection.bad_files.contains(file.url()) &&
          proto::get_stored_bytes(file) == late.size_bytes &&
          remove_change_time(file.version()) == remove_change_time(late.version)) {
        versions.emplace(late.url, late.size_bytes, late.version);
      }
    }
  }
  return versions;
}

Status inherit_file_lists(const proto::JobRequest& request, const InputSelection& selection,
                          std::span<const output::OutputSources> sources, InputListing& listing) {
  std::vector<output::Manifest> manifests(selection.outputs.size());
  std::ranges::transform(selection.outputs, manifests.begin(), [](const ListedOutput& output) {
    output::Manifest manifest = output.manifest;
    manifest.ranges = std::vector<output::ManifestRange>();  // Needs no warning about checksums.
    return manifest;
  });
  absl::flat_hash_set<std::string> late_urls;
  for (const output::Manifest& manifest : manifests) {
    late_urls.insert(manifest.late_files.begin(), manifest.late_files.end());
  }
  RS_RETURN_IF_ERROR(remove_repaired_files(request, selection, manifests));
  output::FileVersions held_files = find_listed_late_files(selection, manifests);
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!selection.outputs[index].is_whole) continue;
    held_files.insert(output::get_output_version(selection.outputs[index].url, manifests[index]));
    for (const proto::SourceFile& file : sources[index].files) {
      if (late_urls.contains(file.url())) held_files.insert(output::get_file_version(file));
    }
  }
  proto::FileLists lists = list_missing_late_outputs(request, selection, listing.notices);
  size_t warning_count = 0;
  for (size_t index = 0; index < manifests.size(); ++index) {
    const std::string& url = selection.outputs[index].url;
    output::remove_held_late_files(held_files, manifests[index]);
    proto::add_file_lists(convert_to_lists(url, manifests[index]), lists);
    for (std::string& warning : output::get_manifest_warnings(url, manifests[index])) {
      if (++warning_count <= RefusalList::kMaxShownCount) {
        listing.notices.push_back(std::move(warning));
      }
    }
  }
  if (lists.ByteSizeLong() > 0) *listing.provenance.mutable_inherited_lists() = std::move(lists);
  return {};
}

}  // namespace

Status inherit_provenance(const proto::JobRequest& request, InputSelection& selection,
                          InputListing& listing) {
  if (selection.outputs.empty()) return absl::OkStatus();
  const bool refers_to_sources = can_refer_to_sources(request, selection);
  RS_ASSIGN_OR_RETURN(std::vector<output::OutputSources> all_sources,
                      read_all_sources(request, refers_to_sources, selection));
  if (request.input_options().duplicate_files() != proto::DUPLICATES_KEEP) {
    output::find_repeated_sources(
        all_sources, selection.refusals,
        std::bind_front(allows_overlap, std::cref(request.input_options())));
    const bool has_plain_file = std::ranges::any_of(
        selection.files, [](const auto& file) { return file.sorted_output_url().empty(); });
    if (!refers_to_sources && (all_sources.size() > 1 || has_plain_file)) {
      output::refuse_unresolved_sources(all_sources, selection.refusals);
    }
    RS_RETURN_IF_ERROR(refuse_held_files(request, all_sources, selection));
  }
  if (!refers_to_sources) {
    std::ranges::move(output::format_unknown_sources(all_sources),
                      std::back_inserter(listing.notices));
  }
  RS_RETURN_IF_ERROR(inherit_file_lists(request, selection, all_sources, listing));
  for (size_t index = 0; index < all_sources.size(); ++index) {
    output::OutputSources& sources = all_sources[index];
    if (!selection.outputs[index].is_whole) {
      listing.provenance.add_unknown_source_urls(sources.output_url);
      listing.notices.push_back(
          fmt::format("the input has only some range files of output={}", sources.output_url));
      continue;
    }
    for (proto::SourceFile& file : sources.files) {
      *listing.provenance.add_inherited_sources() = std::move(file);
    }
    for (const std::string& url : sources.unknown_urls) {
      listing.provenance.add_unknown_source_urls(url);
    }
  }
  return absl::OkStatus();
}

}  // namespace rangesort::input
