#include "client/inherited_options.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/late_output.h"
#include "base/refusal_reason.h"
#include "input/file_names.h"
#include "output/input_list.h"
#include "output/manifest.h"
#include "output/relocation.h"
#include "output/sources.h"
#include "storage/storage.h"

namespace rangesort::client {
namespace {

using Patterns = google::protobuf::RepeatedPtrField<std::string>;

Patterns subtract_patterns(const Patterns& patterns, const Patterns& removed) {
  Patterns difference;
  for (const std::string& pattern : patterns) {
    if (std::ranges::count(removed, pattern) == 0) *difference.Add() = pattern;
  }
  return difference;
}

void add_patterns(const Patterns& source, Patterns& target) {
  target.MergeFrom(subtract_patterns(source, target));
}

// Of the job that wrote an output.
struct RecordedJob {
  output::Manifest manifest;
  proto::InputOptions options;  // Without its transient patterns.
  bool marks_transient_patterns = true;
  std::vector<proto::Exclusion> holders;  // The excluded outputs with files of its input.
};

Result<RecordedJob> read_job(
    const std::string& output_url, Result<output::Manifest> manifest,
    const output::FileConsumer& consume_file = [](const proto::InputFile&) {}) {
  RS_RETURN_IF_ERROR(manifest.status());
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  RS_ASSIGN_OR_RETURN(output::InputList list,
                      output::read_input_list(*storage, output_url, *manifest, consume_file));
  *list.options.mutable_exclude_patterns() =
      subtract_patterns(list.options.exclude_patterns(), list.options.transient_exclude_patterns());
  const output::Relocation relocation(output_url, list);
  for (std::string& url : *list.options.mutable_excluded_output_urls())
    url = relocation.relocate_url(url);
  RecordedJob job{*std::move(manifest), std::move(list.options), list.marks_transient_patterns};
  if (!job.marks_transient_patterns) {
    // Release 1.2 did not record which of them have such files, nor their jobs.
    for (const std::string& url : job.options.excluded_output_urls())
      job.holders.emplace_back().set_output_url(url);
  }
  if (!list.provenance) return job;
  for (const proto::Exclusion& exclusion : list.provenance->exclusions()) {
    if (!exclusion.shares_input()) continue;
    job.holders.emplace_back(exclusion).set_output_url(
        relocation.relocate_url(exclusion.output_url()));
  }
  return job;
}

// Returns the patterns of `first` that match a file of the late output at `url`.
Result<Patterns> find_overridden_patterns(const std::string& url, const RecordedJob& late,
                                          const RecordedJob& first) {
  std::vector<std::string> file_urls;
  RS_RETURN_IF_ERROR(read_job(url, late.manifest, [&](const proto::InputFile& file) {
                       file_urls.push_back(file.url());
                     }).status());
  proto::JobRequest request;
  request.mutable_input_urls()->Add(first.manifest.input_urls.begin(),
                                    first.manifest.input_urls.end());
  const auto count_selected_files = [&] {
    const input::InputMatcher matcher(request);
    return std::ranges::count_if(
        file_urls, [&](const auto& file_url) { return matcher.is_selected(file_url); });
  };
  const auto file_count = count_selected_files();
  Patterns patterns;
  std::string& tested_pattern = *request.mutable_input_options()->add_exclude_patterns();
  for (const std::string& pattern : first.options.exclude_patterns()) {
    tested_pattern = pattern;
    if (count_selected_files() < file_count) *patterns.Add() = pattern;
  }
  return patterns;
}

// What the next late job of a night inherits.
struct NightOptions {
  RecordedJob job;
  // The patterns of the first output that a late output lacks. Every repeat of the first job needs
  // them, so they do not become active again.
  Patterns ended_patterns;
};

// Whether the late output at `url` was sorted from its night's input. One may instead hold a single
// named file, or remain of a deleted first output.
bool continues_night(const std::string& url, const RecordedJob& late, const RecordedJob& first) {
  const std::vector<std::string>& first_urls = first.manifest.input_urls;
  const absl::flat_hash_set<std::string_view> input_urls(first_urls.begin(), first_urls.end());
  const bool precedes_first = std::ranges::count(first.options.excluded_output_urls(), url) > 0 &&
                              late.manifest.commit_unix_ms <= first.manifest.commit_unix_ms;
  return !precedes_first &&
         std::ranges::any_of(late.manifest.input_urls, [&](const std::string& input_url) {
           return input_urls.contains(input_url);
         });
}

// Returns the options of a night's outputs up to `output_url`.
Result<NightOptions> read_night_options(const std::string& output_url) {
  const Result<output::Manifest> manifest = output::read_required_manifest(output_url);
  RS_RETURN_IF_ERROR(manifest.status());
  const std::string first_url(get_first_output_url(output_url));
  const std::string prefix = first_url + std::string(kLateOutputInfix);
  int last_index = 0;
  const bool is_late =
      first_url != output_url && absl::SimpleAtoi(output_url.substr(prefix.size()), &last_index);
  Result<RecordedJob> first = absl::NotFoundError("");
  if (is_late) first = read_job(first_url, output::read_manifest(first_url));
  if (absl::IsNotFound(first.status())) {
    RS_ASSIGN_OR_RETURN(RecordedJob job, read_job(output_url, manifest));
    return NightOptions{std::move(job)};
  }
  RS_RETURN_IF_ERROR(first.status());
  NightOptions night{*first};
  for (int index = 1; index <= last_index; ++index) {
    const std::string url = prefix + std::to_string(index);
    Result<RecordedJob> late = read_job(url, output::read_manifest(url));
    if (absl::IsNotFound(late.status())) continue;
    RS_RETURN_IF_ERROR(late.status());
    if (!continues_night(url, *late, *first)) continue;
    if (!late->marks_transient_patterns) {
      // Its options may be another night's, so only its files show that a pattern has ended.
      RS_ASSIGN_OR_RETURN(const Patterns patterns, find_overridden_patterns(url, *late, *first));
      add_patterns(patterns, night.ended_patterns);
      continue;
    }
    add_patterns(
        subtract_patterns(first->options.exclude_patterns(), late->options.exclude_patterns()),
        night.ended_patterns);
    night.job = *std::move(late);
  }
  proto::InputOptions& options = night.job.options;
  *options.mutable_exclude_patterns() =
      subtract_patterns(options.exclude_patterns(), night.ended_patterns);
  add_patterns(first->options.excluded_output_urls(), *options.mutable_excluded_output_urls());
  return night;
}

// As inherit_options. Returns whether `request` had an exclusion that is new to that night.
bool apply_options(const std::string& output_url, const NightOptions& night,
                   proto::JobRequest& request) {
  const output::Manifest& manifest = night.job.manifest;
  const proto::InputOptions& inherited = night.job.options;
  request.set_record_size(manifest.record_size);
  request.set_key(manifest.key);
  request.set_columns(manifest.columns);
  request.set_stable(manifest.stable);

  proto::InputOptions& options = *request.mutable_input_options();
  *options.mutable_transient_exclude_patterns() =
      subtract_patterns(options.exclude_patterns(), inherited.exclude_patterns());
  const bool has_new_exclusion =
      !subtract_patterns(options.transient_exclude_patterns(), night.ended_patterns).empty() ||
      std::ranges::any_of(
          subtract_patterns(options.excluded_output_urls(), inherited.excluded_output_urls()),
          [&](const std::string& url) {
            return get_first_output_url(url) != get_first_output_url(output_url);
          });
  for (const std::string& url :
       subtract_patterns(inherited.excluded_output_urls(), options.excluded_output_urls())) {
    // An output of another record size has reused the URL.
    const Result<output::Manifest> excluded = output::read_manifest(url);
    if (excluded.ok() ? excluded->record_size == manifest.record_size
                      : !absl::IsNotFound(excluded.status()))
      options.add_excluded_output_urls(url);
  }
  add_patterns(inherited.exclude_patterns(), *options.mutable_exclude_patterns());
  add_patterns(inherited.include_patterns(), *options.mutable_include_patterns());
  options.set_record_terminator(inherited.record_terminator());
  // A prefix tells the files with a header from those without, which that job could not.
  const bool adds_prefix =
      inherited.header_prefix().empty() && !options.header_prefix().empty() &&
      (inherited.header_bytes() == 0 || inherited.header_bytes() == options.header_bytes());
  if (!adds_prefix) {
    options.set_header_bytes(inherited.header_bytes());
    options.set_header_prefix(inherited.header_prefix());
  }
  // `keep` would sort a changed file again, so it is never inherited.
  if (options.duplicate_files() == proto::DUPLICATES_KEEP) {
    options.set_duplicate_files(inherited.duplicate_files());
  }
  return has_new_exclusion;
}

bool has_input_file(const RecordedJob& job, const output::OutputSources& sources) {
  proto::JobRequest request;
  request.mutable_input_urls()->Add(job.manifest.input_urls.begin(), job.manifest.input_urls.end());
  const input::InputMatcher matcher(request);
  return std::ranges::any_of(sources.files, [&](const proto::SourceFile& source) {
    return matcher.is_selected(source.url());
  });
}

// Whether the output that `job` recorded as `holder` is absent, or was replaced by one without a
// file of the job's input.
Result<bool> is_holder_missing(const RecordedJob& job, const proto::Exclusion& holder) {
  const Result<output::Manifest> manifest = output::read_manifest(holder.output_url());
  if (!manifest.ok()) return absl::IsNotFound(manifest.status());
  if (holder.job_id().empty() ? manifest->commit_unix_ms <= job.manifest.commit_unix_ms
                              : manifest->job_id == holder.job_id())
    return false;
  RS_ASSIGN_OR_RETURN(const output::OutputSources sources,
                      output::read_sources(holder.output_url(), *manifest));
  return !has_input_file(job, sources);
}

// Whether one of `urls` is `holder` after a move, or a merge of it.
// Release 1.2 recorded neither the holder's job nor whether it had such files, so any URL counts.
Result<bool> has_successor(const proto::Exclusion& holder, const std::vector<std::string>& urls) {
  if (holder.job_id().empty()) return !urls.empty();
  for (const std::string& url : urls) {
    RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(url));
    if (manifest.job_id == holder.job_id()) return true;
    RS_ASSIGN_OR_RETURN(const output::OutputSources sources, output::read_sources(url, manifest));
    if (sources.earlier_job_ids.contains(holder.job_id())) return true;
  }
  return false;
}

// Whether `holder_url` is an output of the night of `output_url`, or of another night. Those share
// only an input without the date, and each such file is in the night's skipped_copies.
bool is_nightly_output(const std::string& holder_url, const std::string& output_url,
                       const RecordedJob& job, const JobOptions& given_options) {
  // A link may hide the date in the manifest. Only for release 1.2 is every neighbour a holder.
  const bool is_dated = output::is_dated_night(output_url, job.manifest.input_urls) ||
                        (!job.marks_transient_patterns &&
                         output::is_dated_night(output_url, given_options.input_urls));
  return get_first_output_url(holder_url) == get_first_output_url(output_url) ||
         (is_dated && output::are_different_nights(holder_url, output_url));
}

}  // namespace

Status inherit_options(const std::string& output_url, const JobOptions& given_options,
                       proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const NightOptions night, read_night_options(output_url));
  apply_options(output_url, night, request);
  for (const proto::Exclusion& holder : night.job.holders) {
    const std::string& url = holder.output_url();
    if (is_nightly_output(url, output_url, night.job, given_options)) continue;
    RS_ASSIGN_OR_RETURN(const bool is_missing, is_holder_missing(night.job, holder));
    if (!is_missing) continue;
    request.set_listing_refusal(fmt::format(
        "output={} left files of this input to output={}, which is missing or was replaced, so "
        "they may already be sorted; repeat the command of output={}: with --exclude-sorted and "
        "the new URL if that output was moved or merged, or without it if no output holds them",
        output_url, url, get_first_output_url(output_url)));
  }
  return {};
}

Status inherit_exclude_patterns(const std::string& output_url, proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const NightOptions night, read_night_options(output_url));
  add_patterns(night.job.options.exclude_patterns(),
               *request.mutable_input_options()->mutable_exclude_patterns());
  return {};
}

Status check_exclusions(const std::string& output_url, const JobOptions& given_options,
                        proto::JobRequest& request) {
  const proto::InputOptions& options = request.input_options();
  if (options.duplicate_files() == proto::DUPLICATES_KEEP) return {};
  RS_ASSIGN_OR_RETURN(const NightOptions night, read_night_options(output_url));
  const RecordedJob& job = night.job;
  // The coordinator refuses just the files in the skipped_copies of such a night.
  if (job.marks_transient_patterns &&
      (output::is_dated_night(output_url, job.manifest.input_urls) ||
       !options.series_output_urls().empty()))
    return {};
  std::vector<std::string> new_urls;
  for (const std::string& url :
       subtract_patterns(options.excluded_output_urls(), job.options.excluded_output_urls())) {
    if (!is_nightly_output(url, output_url, job, given_options)) new_urls.push_back(url);
  }
  for (const proto::Exclusion& holder : job.holders) {
    if (is_nightly_output(holder.output_url(), output_url, job, given_options)) continue;
    RS_ASSIGN_OR_RETURN(const bool is_missing, is_holder_missing(job, holder));
    if (!is_missing) continue;
    RS_ASSIGN_OR_RETURN(const bool is_named, has_successor(holder, new_urls));
    if (is_named) continue;
    request.set_listing_refusal(fmt::format(
        "output={} left files of this input to output={}, which is missing or was replaced, so "
        "they may already be sorted; if that output was moved or merged, add the new URL to "
        "--exclude-sorted; if no output holds them, sort them into output={} with "
        "--exclude-sorted {}",
        output_url, holder.output_url(), request.output_url(), get_first_output_url(output_url)));
  }
  return {};
}

Status record_exclusions(const std::string& output_url, const JobOptions& given_options,
                         proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const NightOptions night, read_night_options(output_url));
  proto::JobRequest given_request = request;
  const bool has_new_exclusion = apply_options(output_url, night, request);
  proto::InputOptions& options = *request.mutable_input_options();
  if (!has_new_exclusion) {
    return attach_reason(
        make_error(StatusCode::kInvalidArgument,
                   "--record-exclusions: no exclusion is new to output={}", output_url),
        kReasonAllSorted);
  }
  // The new output would not pass on a missing one.
  given_request.clear_listing_refusal();
  RS_RETURN_IF_ERROR(check_exclusions(output_url, given_options, given_request));
  if (!given_request.listing_refusal().empty())
    return absl::InvalidArgumentError(given_request.listing_refusal());
  // Without input, the job succeeds whatever the state of the late files.
  options.clear_transient_exclude_patterns();
  if (std::ranges::count(options.exclude_patterns(), "*") == 0) {
    options.add_exclude_patterns(std::string("*"));
    options.add_transient_exclude_patterns(std::string("*"));
  }
  request.set_allow_empty(true);
  return {};
}

}  // namespace rangesort::client
