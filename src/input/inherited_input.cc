#include "input/inherited_input.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <regex>

#include "base/late_output.h"
#include "input/input_selection.h"
#include "input/source_matching.h"
#include "output/sources.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

bool is_identical(const FileMatch& match) { return match.relation == sort::Relation::kEqual; }

// Whether `url` has a date below the directory that it shares with all of `pinned_files`.
// No other night reuses such a URL, whereas a directory above both may hold several nights.
bool has_own_date(const std::string& url, const std::vector<proto::InputFile>& pinned_files) {
  static const std::regex pattern("[0-9]{4}-[0-9]{2}-[0-9]{2}");
  std::string_view prefix = pinned_files.empty() ? std::string_view() : url;
  for (const proto::InputFile& file : pinned_files) {
    prefix = {prefix.begin(), std::ranges::mismatch(prefix, file.url()).in1};
  }
  return std::regex_search(url.substr(prefix.rfind('/') + 1), pattern);
}

}  // namespace

void inherit_origins(std::span<const ListedOutput> outputs,
                     std::span<const output::OutputSources> sources,
                     proto::Provenance& provenance) {
  absl::flat_hash_map<std::string_view, proto::Origin*> origins;
  for (size_t index = 0; index < outputs.size(); ++index) {
    provenance.add_earlier_job_ids(outputs[index].manifest.job_id);
    if (!outputs[index].is_whole) continue;
    for (const proto::Origin& origin : sources[index].origins) {
      proto::Origin*& added = origins[origin.url()];
      if (added == nullptr) *(added = provenance.add_origins()) = origin;
      added->set_is_reused(added->is_reused() || origin.is_reused());
    }
  }
  // By origin, the first output of the first night that has sorted it.
  absl::flat_hash_map<std::string_view, std::string_view> night_urls;
  for (const ListedOutput& output : outputs) {
    const std::string_view night_url = get_first_output_url(output.url);
    for (const std::string& url : output.manifest.input_urls) {
      if (origins.contains(url) &&
          night_urls.try_emplace(url, night_url).first->second != night_url)
        origins[url]->set_is_reused(true);
    }
  }
  // A merge stands for the nights in it. A late output may belong to one of those.
  absl::flat_hash_map<std::string_view, size_t> first_indexes;  // By origin.
  for (size_t index = 0; index < outputs.size(); ++index) {
    const std::set<std::string>& earlier_urls = sources[index].earlier_urls;
    if (!outputs[index].is_whole || is_late_output_url(outputs[index].url) ||
        (!earlier_urls.empty() && std::ranges::all_of(earlier_urls, is_late_output_url)))
      continue;
    for (const proto::Origin& origin : sources[index].origins) {
      if (first_indexes.try_emplace(origin.url(), index).first->second != index)
        origins[origin.url()]->set_is_reused(true);
    }
  }
  // A night's last output has the patterns that apply to its late files.
  absl::flat_hash_map<std::string_view, size_t> last_indexes;  // By origin.
  for (size_t index = 0; index < outputs.size(); ++index) {
    for (const std::string& url : outputs[index].manifest.input_urls) {
      if (!origins.contains(url) || origins[url]->is_reused()) continue;
      size_t& last_index = last_indexes.try_emplace(url, index).first->second;
      // The numbers of late outputs have no leading zeros.
      const std::string& last_url = outputs[last_index].url;
      if (std::pair(outputs[index].url.size(), outputs[index].url) >
          std::pair(last_url.size(), last_url))
        last_index = index;
    }
  }
  for (const auto& [url, index] : last_indexes) {
    for (const std::string& pattern : sources[index].lasting_patterns) {
      if (std::ranges::count(origins[url]->exclude_patterns(), pattern) == 0)
        origins[url]->add_exclude_patterns(pattern);
    }
  }
}

Result<InheritedLateFiles> find_inherited_late_files(
    const proto::Provenance& provenance, const std::vector<proto::InputFile>& pinned_files,
    uint32_t record_size, const ListingContext& context) {
  InheritedLateFiles late;
  if (provenance.origins().empty()) return late;
  absl::flat_hash_set<std::string> known_urls;
  for (const proto::InputFile& file : pinned_files) known_urls.insert(file.url());
  output::OutputSources sources{
      .files = {provenance.inherited_sources().begin(), provenance.inherited_sources().end()},
      .skipped_copies = {provenance.skipped_copies().begin(), provenance.skipped_copies().end()}};
  // Another night holds these records. A copy that has only a URL is compared like any file.
  for (const proto::SkippedCopy& copy : provenance.skipped_copies()) {
    if (!copy.file().version().empty()) sources.files.push_back(copy.file());
  }
  std::vector<proto::InputFile> listed_files;
  std::vector<std::pair<size_t, const proto::Origin*>> origin_ends;  // With the end index.
  for (const proto::Origin& origin : provenance.origins()) {
    proto::JobRequest request;
    request.add_input_urls(origin.url());
    proto::InputOptions& options = *request.mutable_input_options();
    *options.mutable_exclude_patterns() = origin.exclude_patterns();
    options.add_include_patterns(std::string("*"));  // An unfinished upload may be a late file too.
    options.set_header_bytes(origin.header_bytes());
    options.set_header_prefix(origin.header_prefix());
    Result<InputSelection> selection = select_inputs(request, context);
    const Status status = selection.ok() ? selection->omissions.get_status() : selection.status();
    if (absl::IsUnavailable(status)) return status;
    // The job itself needs no access to that URL.
    if (!status.ok()) {
      late.warning =
          fmt::format("late files in url={}, the input of an earlier output, cannot be listed: {}",
                      origin.url(), get_message(status));
    }
    if (!selection.ok()) continue;
    for (proto::InputFile& file : selection->files) {
      if (file.sorted_output_url().empty() && !proto::is_empty_file(file) &&
          known_urls.insert(file.url()).second) {
        listed_files.push_back(std::move(file));
      }
    }
    origin_ends.emplace_back(listed_files.size(), &origin);
  }
  RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                      match_files(proto::PinnedInputs(listed_files), {&sources, 1}, record_size,
                                  ReadDepth::kCopies, context));
  size_t begin_index = 0;
  for (const auto& [end_index, origin] : origin_ends) {
    const bool has_source = std::ranges::any_of(
        std::span(matches).subspan(begin_index, end_index - begin_index), is_identical);
    const bool is_certain = has_source || has_own_date(origin->url(), pinned_files);
    for (size_t index = begin_index; index < end_index; ++index) {
      if (is_identical(matches[index]) || matches[index].is_empty) continue;
      if (is_certain) {
        late.files.push_back(listed_files[index]);
      } else if (!origin->is_reused() && late.warning.empty()) {
        late.warning = fmt::format(
            "files in url={}, the input of an earlier output, may be late, first path={}: none of "
            "its sorted files is left there, so they may also belong to a later night",
            origin->url(), listed_files[index].url());
      }
    }
    begin_index = end_index;
  }
  // Each of them could be one of the unknown sources, and would then be sorted twice as late.
  if (!late.files.empty() && !provenance.unknown_source_urls().empty()) {
    late.warning = fmt::format(
        "file_count={} in the input of an earlier output may be late, first path={}: they cannot "
        "be compared with the unknown sources of output={}",
        late.files.size(), late.files.front().url(), provenance.unknown_source_urls(0));
    late.files.clear();
  }
  return late;
}

Result<std::optional<std::vector<proto::InputFile>>> find_corrected_input(
    const std::string& output_url, const std::vector<proto::InputFile>& files,
    const ListingContext& context) {
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_manifest(output_url));
  RS_ASSIGN_OR_RETURN(const output::OutputSources sources,
                      output::read_sources(output_url, manifest));
  if (!sources.has_earlier_output) return std::nullopt;
  RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                      match_files(proto::PinnedInputs(files), {&sources, 1}, manifest.record_size,
                                  ReadDepth::kCopies, context));
  std::vector<proto::InputFile> held_files;
  absl::flat_hash_set<const proto::SourceFile*> found_sources;
  for (size_t index = 0; index < files.size(); ++index) {
    if (is_identical(matches[index])) found_sources.insert(matches[index].source.file);
    if (is_identical(matches[index]) || matches[index].is_empty) {
      held_files.push_back(files[index]);
    }
  }
  if (found_sources.size() < sources.files.size()) return std::nullopt;
  return held_files;
}

}  // namespace rangesort::input
