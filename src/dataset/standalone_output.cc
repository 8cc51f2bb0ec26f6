#include "dataset/standalone_output.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/file_version.h"
#include "input/file_digest.h"
#include "input/file_names.h"
#include "input/input_listing.h"
#include "output/input_list.h"
#include "output/sources.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"
#include "provenance/legacy_digest.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using Sources = std::vector<proto::SourceFile>;

proto::JobRequest make_job_request(const StandaloneOutput& output) {
  proto::JobRequest request;
  const output::Manifest& manifest = output.manifest;
  request.mutable_input_urls()->Add(manifest.input_urls.begin(), manifest.input_urls.end());
  proto::set_record_format(output::make_record_format(manifest), request);
  request.set_columns(manifest.columns);
  request.set_stable(manifest.stable);
  request.set_compression(manifest.compression);
  proto::InputOptions& options = *request.mutable_input_options() = output.options;
  options.clear_excluded_output_urls();
  options.clear_max_bad_record_count();
  options.clear_transient_exclude_patterns();
  return request;
}

// Returns what up to `max_record_count` records of each of `files` are now, or nothing for a file
// that the output's job would not find or could not read.
Result<std::vector<std::optional<proto::SourceFile>>> read_files_again(
    const StandaloneOutput& output, std::span<proto::SourceFile* const> files,
    uint64_t max_record_count) {
  std::vector<std::optional<proto::SourceFile>> contents(files.size());
  if (files.empty()) return contents;
  absl::flat_hash_map<std::string_view, size_t> indexes_by_url;
  for (size_t index = 0; index < files.size(); ++index) indexes_by_url[files[index]->url()] = index;
  proto::JobRequest request = make_job_request(output);
  if (output.is_merge) {
    request.clear_input_urls();
    for (const auto& [url, index] : indexes_by_url) request.add_input_urls(std::string(url));
  }
  RS_ASSIGN_OR_RETURN(std::vector<proto::InputFile> present_files, list_present_files(request));
  std::erase_if(present_files,
                [&](const auto& file) { return !indexes_by_url.contains(file.url()); });
  const uint32_t record_size = output.manifest.record_size;
  const uint64_t max_bytes =
      std::min<uint64_t>(max_record_count, INT64_MAX / record_size) * record_size;
  RS_ASSIGN_OR_RETURN(
      auto digests, input::digest_files(present_files, output::make_record_format(output.manifest),
                                        max_bytes, {}));
  for (Result<proto::SourceFile>& digest : digests) {
    if (!digest.ok()) continue;
    const size_t index = indexes_by_url.at(digest->url());
    contents[index] = *std::move(digest);
  }
  return contents;
}

std::vector<proto::SourceFile*> select_files(Sources& files, const auto& is_selected) {
  std::vector<proto::SourceFile*> selected;
  for (proto::SourceFile& file : files) {
    if (is_selected(file)) selected.push_back(&file);
  }
  return selected;
}

bool lacks_digest(const proto::SourceFile& file) { return !file.has_digest(); }

// Release 1.0 recorded no digests. A file is unchanged if it has its modification time, or if the
// checksums of all files add up to the manifest's, as after a restore from a backup.
Status add_digests(const StandaloneOutput& output, Sources& sources) {
  const std::vector<proto::SourceFile*> files = select_files(sources, lacks_digest);
  RS_ASSIGN_OR_RETURN(auto contents, read_files_again(output, files, UINT64_MAX));
  uint64_t checksum = 0;
  for (const proto::SourceFile& source : sources) checksum += source.digest().checksum();
  for (size_t index = 0; index < files.size(); ++index) {
    if (contents[index] && contents[index]->size_bytes() != files[index]->size_bytes()) {
      contents[index].reset();
    }
    if (contents[index]) checksum += contents[index]->digest().checksum();
  }
  const bool is_confirmed = checksum == output.manifest.checksum;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < files.size(); ++index) {
    if (contents[index] &&
        (is_confirmed || is_same_version(files[index]->version(), contents[index]->version()))) {
      indexes.push_back(index);
    }
  }
  // Some file was changed under its modification time, and it could be any.
  if (!is_confirmed && indexes.size() == files.size()) {
    for (proto::SourceFile* const file : files) file->clear_version();
    return {};
  }
  for (const size_t index : indexes) *files[index] = *std::move(contents[index]);
  return {};
}

// Release 1.1 recorded only the first record, so its source would overlap each file with that
// header.
Status add_head_hashes(const StandaloneOutput& output, Sources& sources) {
  const std::vector<proto::SourceFile*> files = select_files(sources, [](const auto& file) {
    const proto::ContentDigest& digest = file.digest();
    return provenance::is_legacy_digest(digest) && digest.head_hashes().empty() &&
           digest.checksum() != digest.first_record_checksum();
  });
  RS_ASSIGN_OR_RETURN(const auto heads,
                      read_files_again(output, files, provenance::kHeadRecordCount));
  std::vector<proto::SourceFile*> touched_files;
  for (size_t index = 0; index < files.size(); ++index) {
    if (!heads[index]) continue;
    if (!is_same_version_ignoring_inode(files[index]->version(), heads[index]->version())) {
      touched_files.push_back(files[index]);
      continue;
    }
    *files[index]->mutable_digest()->mutable_head_hashes() =
        provenance::convert_to_legacy_digest(heads[index]->digest()).head_hashes();
  }
  RS_ASSIGN_OR_RETURN(auto contents, read_files_again(output, touched_files, UINT64_MAX));
  for (size_t index = 0; index < touched_files.size(); ++index) {
    if (contents[index] &&
        provenance::is_same_content(contents[index]->digest(), touched_files[index]->digest())) {
      *touched_files[index] = *std::move(contents[index]);
    }
  }
  return {};
}

bool shares_input(const StandaloneOutput& output, const StandaloneOutput& other) {
  const absl::flat_hash_set<std::string_view> urls(other.manifest.input_urls.begin(),
                                                   other.manifest.input_urls.end());
  return std::ranges::any_of(output.manifest.input_urls,
                             [&](const std::string& url) { return urls.contains(url); });
}

std::set<std::string> list_lasting_patterns(const proto::InputOptions& options) {
  std::set<std::string> patterns(options.exclude_patterns().begin(),
                                 options.exclude_patterns().end());
  for (const std::string& pattern : options.transient_exclude_patterns()) patterns.erase(pattern);
  return patterns;
}

// A late job of release 1.3 has the patterns of its night, and ends each that it lacks. An earlier
// one may have another night's, so only a file that it has sorted shows that a pattern has ended.
std::set<std::string> list_active_patterns(std::span<const StandaloneOutput* const> outputs) {
  const std::set<std::string> first_patterns = list_lasting_patterns(outputs[0]->options);
  std::set<std::string> patterns = first_patterns;
  std::set<std::string> ended_patterns;
  for (const StandaloneOutput* const late : outputs.subspan(1)) {
    ended_patterns.insert(late->overridden_patterns.begin(), late->overridden_patterns.end());
    if (!late->marks_transient_patterns) continue;
    patterns = list_lasting_patterns(late->options);
    std::ranges::set_difference(first_patterns, patterns,
                                std::inserter(ended_patterns, ended_patterns.end()));
  }
  for (const std::string& pattern : ended_patterns) patterns.erase(pattern);
  return patterns;
}

}  // namespace

Result<StandaloneOutput> read_standalone_output(const std::string& url, output::Manifest manifest,
                                                const StandaloneOutput* first) {
  if (manifest.rejected.record_count > 0) {
    return make_error(
        StatusCode::kInvalidArgument,
        "output={} has rejected_record_count={}, but a dataset holds only whole files", url,
        manifest.rejected.record_count);
  }
  if (manifest.dropped) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} was sorted with --unique or --duplicate-records skip, but a "
                      "dataset holds only whole files",
                      url);
  }
  StandaloneOutput output{.url = url, .manifest = std::move(manifest)};
  // A pattern does not apply to the directories above the input.
  const proto::JobRequest request =
      first == nullptr ? proto::JobRequest() : make_job_request(*first);
  proto::JobRequest tested_request = request;
  auto& tested_patterns = *tested_request.mutable_input_options()->mutable_exclude_patterns();
  const input::InputMatcher matcher(request);
  const input::InputMatcher tested_matcher(tested_request);
  const auto visit_file = [&](const proto::InputFile& file) {
    output.is_merge |= !file.sorted_output_url().empty() ||
                       (!file.has_digest() && output::get_range_output_url(file.url()));
    tested_patterns.Clear();
    if (matcher.is_selected(file.url()) || !tested_matcher.is_selected(file.url())) return;
    for (const std::string& pattern : request.input_options().exclude_patterns()) {
      tested_patterns.Assign(&pattern, &pattern + 1);
      if (!tested_matcher.is_selected(file.url())) output.overridden_patterns.insert(pattern);
    }
  };
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  RS_ASSIGN_OR_RETURN(output::InputList list,
                      output::read_input_list(*storage, url, output.manifest, visit_file));
  output.options = std::move(list.options);
  output.marks_transient_patterns = list.marks_transient_patterns;
  if (!list.provenance) return output;
  for (proto::SkippedCopy& copy : *list.provenance->mutable_skipped_copies()) {
    output.copies.push_back(std::move(*copy.mutable_file()));
  }
  for (const proto::SkippedFile& file : list.provenance->skipped_files()) {
    if (file.reason() == proto::SkippedFile::DUPLICATE) output.own_copy_urls.push_back(file.url());
  }
  return output;
}

Result<Sources> read_output_sources(const StandaloneOutput& output) {
  RS_ASSIGN_OR_RETURN(output::OutputSources sources,
                      output::read_sources(output.url, output.manifest));
  if (!sources.unknown_urls.empty()) {
    return make_path_error(StatusCode::kInvalidArgument, output.url,
                           "output={} cannot be adopted, because some of its source files are "
                           "unknown: it holds records of {}, which was deleted, replaced or read "
                           "only in part",
                           output.url, sources.unknown_urls.front());
  }
  RS_RETURN_IF_ERROR(add_digests(output, sources.files));
  RS_RETURN_IF_ERROR(add_head_hashes(output, sources.files));
  return std::move(sources.files);
}

Result<Sources> read_skipped_copies(const StandaloneOutput& output) {
  Sources copies = output.copies;
  const std::vector<proto::SourceFile*> files = select_files(copies, lacks_digest);
  RS_ASSIGN_OR_RETURN(auto contents, read_files_again(output, files, UINT64_MAX));
  for (size_t index = 0; index < files.size(); ++index) {
    if (contents[index]) *files[index] = *std::move(contents[index]);
  }
  std::erase_if(copies, [](const auto& copy) {
    return !copy.has_digest() || provenance::has_no_records(copy);
  });
  return copies;
}

proto::JobRequest make_partition_request(std::span<const StandaloneOutput> outputs) {
  // A late output may instead hold a single named file, or be left from an earlier first output.
  std::vector<const StandaloneOutput*> continuations = {&outputs[0]};
  for (const StandaloneOutput& late : outputs.subspan(1)) {
    if (shares_input(late, outputs[0]) &&
        late.manifest.commit_unix_ms >= outputs[0].manifest.commit_unix_ms) {
      continuations.push_back(&late);
    }
  }
  std::ranges::stable_sort(
      continuations.begin() + 1, continuations.end(), {},
      [](const StandaloneOutput* late) { return late->manifest.commit_unix_ms; });
  const StandaloneOutput* last = continuations[0];
  for (const StandaloneOutput* const late : continuations) {
    if (late->marks_transient_patterns) last = late;
  }
  proto::JobRequest request = make_job_request(*last);
  proto::InputOptions& options = *request.mutable_input_options();
  options.set_duplicate_files(outputs[0].options.duplicate_files());
  const std::set<std::string> patterns = list_active_patterns(continuations);
  options.mutable_exclude_patterns()->Assign(patterns.begin(), patterns.end());
  request.clear_input_urls();
  absl::flat_hash_set<std::string_view> urls;
  for (const StandaloneOutput& output : outputs) {
    // The ranges of the outputs in a merge are no files that the dataset could lack.
    if (output.is_merge) continue;
    for (const std::string& url : output.manifest.input_urls) {
      if (urls.insert(url).second) request.add_input_urls(url);
    }
  }
  return request;
}

Result<std::vector<proto::InputFile>> list_present_files(const proto::JobRequest& request) {
  Result<input::InputListing> listing = input::inspect_inputs(request);
  RS_RETURN_IF_ERROR(keep_outage(listing.status()));
  return listing.ok() ? std::move(listing->files) : std::vector<proto::InputFile>();
}

}  // namespace rangesort::dataset
