#include "input/sorted_exclusion.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "base/file_version.h"
#include "input/source_matching.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

using Relation = SourceMatch::Relation;
using UrlSet = absl::flat_hash_set<std::string>;

// Without all of an output's sources, a file that it holds could be sorted again.
Result<std::vector<output::OutputSources>> read_excluded_sources(const proto::JobRequest& request) {
  std::vector<ListedOutput> outputs;
  RefusalList refusals;
  for (const std::string& url : request.input_options().excluded_output_urls()) {
    // A shell pattern also matches the job's own output when the command is repeated.
    if (url == request.output_url()) continue;
    Result<output::Manifest> manifest = output::read_required_manifest(url);
    if (absl::IsUnavailable(manifest.status())) return manifest.status();
    if (!manifest.ok()) {
      refusals.add_error(attach_path(
          absl::InvalidArgumentError("--exclude-sorted: " + get_message(manifest.status())), url));
    } else if (manifest->record_size != request.record_size()) {
      refusals.add_refusal(url, "its manifest has record_size={}, not record_size={}",
                           manifest->record_size, request.record_size());
    } else {
      outputs.push_back({url, *std::move(manifest)});
    }
  }
  RS_ASSIGN_OR_RETURN(std::vector<output::OutputSources> all_sources,
                      read_all_sources(outputs, refusals));
  for (const output::OutputSources& sources : all_sources) {
    if (sources.unknown_urls.empty()) continue;
    refusals.add_refusal(sources.output_url,
                         "--exclude-sorted needs its source files, but some are unknown: it holds "
                         "records of {}, which was deleted, replaced or read only in part",
                         sources.unknown_urls.front());
  }
  RS_RETURN_IF_ERROR(refusals.get_status());
  return all_sources;
}

// A repeated source may also be a later version of the file, with further records.
bool has_equal_versions(const output::OutputSources& excluded,
                        const output::OutputSources& sources) {
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> contents;
  absl::flat_hash_set<std::pair<uint64_t, std::string_view>> versions;
  absl::flat_hash_set<std::pair<uint64_t, std::string_view>> versions_without_digest;
  const auto get_version = [](const proto::SourceFile& file) {
    return std::pair(file.size_bytes(), get_version_time_or_etag(file.version()));
  };
  for (const proto::SourceFile& file : excluded.files) {
    versions.insert(get_version(file));
    if (file.has_digest()) {
      contents.emplace(file.size_bytes(), file.digest().checksum());
    } else {
      versions_without_digest.insert(get_version(file));
    }
  }
  return std::ranges::all_of(sources.files, [&](const proto::SourceFile& file) {
    if (!file.has_digest()) return versions.contains(get_version(file));
    return contents.contains({file.size_bytes(), file.digest().checksum()}) ||
           versions_without_digest.contains(get_version(file));
  });
}

// Returns the URLs of the outputs in the input of which one excluded output holds all sources.
Result<UrlSet> find_held_outputs(std::span<const output::OutputSources> excluded_outputs,
                                 InputSelection& selection) {
  RS_ASSIGN_OR_RETURN(const std::vector<output::OutputSources> all_sources,
                      read_all_sources(selection.outputs, selection.refusals));
  UrlSet held_urls;
  for (size_t index = 0; index < all_sources.size(); ++index) {
    const output::OutputSources& sources = all_sources[index];
    RefusalList overlaps;
    for (const output::OutputSources& excluded : excluded_outputs) {
      RefusalList repeated;
      output::find_repeated_sources(std::array{excluded, sources}, repeated);
      if (selection.outputs[index].is_whole && repeated.get_count() == sources.files.size() &&
          has_equal_versions(excluded, sources)) {
        held_urls.insert(sources.output_url);
      }
      overlaps.add_list(repeated);
    }
    if (!held_urls.contains(sources.output_url)) selection.refusals.add_list(overlaps);
  }
  return held_urls;
}

// Returns the source files that need no sorting.
Result<absl::flat_hash_set<const proto::InputFile*>> find_held_files(
    std::span<const output::OutputSources> excluded_outputs, uint32_t record_size,
    InputSelection& selection) {
  const std::vector<const proto::InputFile*> files = find_source_files(selection.files);
  RS_ASSIGN_OR_RETURN(const std::vector<SourceMatch> matches,
                      match_sources(files, excluded_outputs, record_size));
  absl::flat_hash_set<const proto::InputFile*> held_files;
  for (size_t index = 0; index < files.size(); ++index) {
    const proto::InputFile& file = *files[index];
    const SourceMatch& match = matches[index];
    if (match.relation == Relation::kUnrelated) {
      if (match.is_empty) held_files.insert(&file);
    } else if (match.relation == Relation::kIdentical) {
      held_files.insert(&file);
      if (match.source->url() == file.url()) continue;
      proto::SkippedFile& skipped = selection.skipped_files.emplace_back();
      skipped.set_url(file.url());
      skipped.set_reason(proto::SkippedFile::SORTED);
    } else {
      selection.refusals.add_refusal(
          file.url(),
          "has changed since output={} read it{}: size_bytes={} version={}, was size_bytes={} "
          "version={}; {}sort the whole input into a new output",
          match.output->output_url,
          match.source->url() == file.url() ? "" : " as " + match.source->url(),
          proto::get_stored_bytes(file), file.version(), proto::get_stored_bytes(*match.source),
          match.source->version(),
          match.relation == Relation::kReplaced ? "rename it if all its records are new, or " : "");
    }
  }
  return held_files;
}

}  // namespace

Status exclude_sorted_files(const proto::JobRequest& request, InputSelection& selection) {
  if (request.input_options().excluded_output_urls().empty()) return absl::OkStatus();
  RS_ASSIGN_OR_RETURN(const std::vector<output::OutputSources> excluded_outputs,
                      read_excluded_sources(request));
  RS_ASSIGN_OR_RETURN(const UrlSet held_urls, find_held_outputs(excluded_outputs, selection));
  RS_ASSIGN_OR_RETURN(const auto held_files,
                      find_held_files(excluded_outputs, request.record_size(), selection));
  std::vector<ListedFile> late_files;
  for (ListedFile& listed : selection.files) {
    if (held_files.contains(&listed.file) || held_urls.contains(listed.file.sorted_output_url())) {
      ++selection.sorted_file_count;
    } else {
      late_files.push_back(std::move(listed));
    }
  }
  selection.files = std::move(late_files);
  std::erase_if(selection.outputs,
                [&](const ListedOutput& output) { return held_urls.contains(output.url); });
  return absl::OkStatus();
}

}  // namespace rangesort::input
