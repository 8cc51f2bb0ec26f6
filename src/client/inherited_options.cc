#include "client/inherited_options.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/late_output.h"
#include "base/refusal_reason.h"
#include "output/input_list.h"
#include "output/manifest.h"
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

// Returns the options of an output's job, without its transient patterns.
Result<proto::InputOptions> read_options(const std::string& output_url,
                                         const output::Manifest& manifest) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  RS_ASSIGN_OR_RETURN(
      output::InputList list,
      output::read_input_list(*storage, output_url, manifest, [](const proto::InputFile&) {}));
  *list.options.mutable_exclude_patterns() =
      subtract_patterns(list.options.exclude_patterns(), list.options.transient_exclude_patterns());
  return std::move(list.options);
}

Result<proto::InputOptions> read_options(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_manifest(output_url));
  return read_options(output_url, manifest);
}

struct NightExclusions {
  Patterns active_patterns;
  // The patterns of the first output that a late output lacks. Every repeat of the first job needs
  // them, so they do not become active again.
  Patterns ended_patterns;
};

// Returns the exclusions of a night up to `output_url`, whose job had `options`.
Result<NightExclusions> read_exclusions(const std::string& output_url,
                                        const proto::InputOptions& options) {
  NightExclusions exclusions{.active_patterns = options.exclude_patterns()};
  const std::string first_url(get_first_output_url(output_url));
  const std::string prefix = first_url + std::string(kLateOutputInfix);
  int last_index = 0;
  if (first_url == output_url || !absl::SimpleAtoi(output_url.substr(prefix.size()), &last_index))
    return exclusions;
  const Result<proto::InputOptions> first = read_options(first_url);
  if (absl::IsNotFound(first.status())) return exclusions;
  RS_RETURN_IF_ERROR(first.status());
  // A first output excludes only the late outputs that remain of its deleted predecessor.
  const auto precedes_first = [&](const std::string& url) {
    return std::ranges::count(first->excluded_output_urls(), url) > 0;
  };
  if (precedes_first(output_url)) return NightExclusions{first->exclude_patterns()};
  for (int index = 1; index <= last_index && !first->exclude_patterns().empty(); ++index) {
    const std::string url = prefix + std::to_string(index);
    if (precedes_first(url)) continue;
    const Result<proto::InputOptions> late = read_options(url);
    if (absl::IsNotFound(late.status())) continue;
    RS_RETURN_IF_ERROR(late.status());
    add_patterns(subtract_patterns(first->exclude_patterns(), late->exclude_patterns()),
                 exclusions.ended_patterns);
  }
  exclusions.active_patterns =
      subtract_patterns(options.exclude_patterns(), exclusions.ended_patterns);
  return exclusions;
}

// As inherit_options. Returns the ended patterns.
Result<Patterns> apply_options(const std::string& output_url, proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(output_url));
  RS_ASSIGN_OR_RETURN(const proto::InputOptions inherited, read_options(output_url, manifest));
  RS_ASSIGN_OR_RETURN(NightExclusions exclusions, read_exclusions(output_url, inherited));
  request.set_record_size(manifest.record_size);
  request.set_key(manifest.key);
  request.set_columns(manifest.columns);
  request.set_stable(manifest.stable);

  proto::InputOptions& options = *request.mutable_input_options();
  *options.mutable_transient_exclude_patterns() =
      subtract_patterns(options.exclude_patterns(), exclusions.active_patterns);
  add_patterns(exclusions.active_patterns, *options.mutable_exclude_patterns());
  add_patterns(inherited.include_patterns(), *options.mutable_include_patterns());
  options.set_record_terminator(inherited.record_terminator());
  // A prefix affects only the files that start with it, which that job may have omitted as bad.
  if (inherited.header_bytes() > 0 || options.header_prefix().empty()) {
    options.set_header_bytes(inherited.header_bytes());
    options.set_header_prefix(inherited.header_prefix());
  }
  // `keep` would sort a changed file again, so it is never inherited.
  if (options.duplicate_files() == proto::DUPLICATES_KEEP) {
    options.set_duplicate_files(inherited.duplicate_files());
  }
  return std::move(exclusions.ended_patterns);
}

}  // namespace

Status inherit_options(const std::string& output_url, proto::JobRequest& request) {
  return apply_options(output_url, request).status();
}

Status record_exclusions(const std::string& output_url, proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const Patterns ended_patterns, apply_options(output_url, request));
  proto::InputOptions& options = *request.mutable_input_options();
  if (subtract_patterns(options.transient_exclude_patterns(), ended_patterns).empty()) {
    return attach_reason(
        make_error(StatusCode::kInvalidArgument,
                   "--record-exclusions: no --exclude pattern is new to output={}", output_url),
        kReasonAllSorted);
  }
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
