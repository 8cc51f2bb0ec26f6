#include "sync/partition_request.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/s3_url.h"
#include "dataset/name_patterns.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

using Strings = google::protobuf::RepeatedPtrField<std::string>;

void add_distinct(const Strings& values, Strings& target) {
  absl::flat_hash_set<std::string> known(target.begin(), target.end());
  for (const std::string& value : values) {
    if (known.insert(value).second) *target.Add() = value;
  }
}

void erase_strings(Strings& values, const auto& is_erased) {
  values.erase(std::remove_if(values.begin(), values.end(), is_erased), values.end());
}

void erase_values(Strings& values, std::span<const std::string> erased) {
  const absl::flat_hash_set<std::string_view> erased_values(erased.begin(), erased.end());
  erase_strings(values, [&](const std::string& value) { return erased_values.contains(value); });
}

// A move may leave a symbolic link, through which a recorded input has the files of another.
void erase_linked_inputs(const Strings& given_urls, Strings& urls) {
  if (urls.size() < 2) return;
  const absl::flat_hash_set<std::string> all_urls(urls.begin(), urls.end());
  const absl::flat_hash_set<std::string_view> resolved_urls(given_urls.begin(), given_urls.end());
  erase_strings(urls, [&](const std::string& url) {
    const std::string target =
        resolved_urls.contains(url) ? url : storage::normalize_url(url).value_or(url);
    return target != url && all_urls.contains(target);
  });
}

// A file's own URL in --allow-overlap is about the content that its command has seen.
void erase_recorded_admissions(const Strings& given_patterns, Strings& patterns) {
  const absl::flat_hash_set<std::string_view> given(given_patterns.begin(), given_patterns.end());
  erase_strings(patterns, [&](const std::string& pattern) {
    return (pattern.starts_with('/') || is_s3_url(pattern)) && !dataset::has_wildcard(pattern) &&
           !given.contains(pattern);
  });
}

// A prefix tells the files with a header from those without, which the recorded options could not.
bool adds_header_prefix(const proto::InputOptions& recorded, const proto::InputOptions& given) {
  return recorded.header_prefix().empty() && !given.header_prefix().empty() &&
         (recorded.header_bytes() == 0 || recorded.header_bytes() == given.header_bytes());
}

}  // namespace

bool starts_over(const PartitionTarget& target, const proto::Partition& partition) {
  return partition.outputs().empty() && !partition.is_expired() && target.is_named &&
         !target.request.input_urls().empty();
}

proto::JobRequest merge_requests(const PartitionTarget& target, const proto::Partition& partition,
                                 bool keeps_format) {
  const proto::JobRequest& given = target.request;
  const proto::InputOptions& given_options = given.input_options();
  const proto::JobRequest& recorded = starts_over(target, partition) ? given : partition.request();
  proto::JobRequest request = keeps_format && recorded.record_size() != 0 ? recorded : given;
  proto::InputOptions& options = *request.mutable_input_options();
  const auto merge_lists = [](const Strings& first, const Strings& second, Strings& merged) {
    merged = first;
    add_distinct(second, merged);
  };
  merge_lists(recorded.input_urls(), given.input_urls(), *request.mutable_input_urls());
  merge_lists(recorded.prefix_urls(), given.prefix_urls(), *request.mutable_prefix_urls());
  merge_lists(recorded.link_urls(), given.link_urls(), *request.mutable_link_urls());
  merge_lists(partition.request().input_options().exclude_patterns(),
              given_options.exclude_patterns(), *options.mutable_exclude_patterns());
  merge_lists(recorded.input_options().include_patterns(), given_options.include_patterns(),
              *options.mutable_include_patterns());
  merge_lists(recorded.input_options().overlap_patterns(), given_options.overlap_patterns(),
              *options.mutable_overlap_patterns());
  erase_values(*options.mutable_exclude_patterns(), target.ended_exclusions);
  if (adds_header_prefix(options, given_options)) {
    options.set_header_bytes(given_options.header_bytes());
    options.set_header_prefix(given_options.header_prefix());
  }
  // Neither changes which records a file has.
  if (target.is_named && target.is_primary) {
    options.set_record_terminator(given_options.record_terminator());
    request.set_compression(given.compression());
  }
  options.set_duplicate_files(given_options.duplicate_files());
  options.set_max_bad_file_count(given_options.max_bad_file_count());
  if (given_options.requires_checksums()) options.set_requires_checksums(true);
  request.set_range_count(given.range_count());
  request.set_range_size_bytes(given.range_size_bytes());
  request.clear_output_url();
  request.clear_deadline_unix_ms();
  request.clear_expected_record_count();
  if (partition.outputs().empty() && !partition.is_expired()) {
    const proto::JobRequest& declared =
        given.has_expected_record_count() ? given : partition.request();
    if (declared.has_expected_record_count()) {
      request.set_expected_record_count(declared.expected_record_count());
    }
  }
  request.clear_allow_empty();
  request.clear_trusts_upload_checksums();
  request.clear_run_storage_url();
  request.clear_prepare();
  request.clear_priority();
  return request;
}

void drop_unused_exclusions(const proto::Partition& partition,
                            std::span<const proto::SkippedFile* const> skipped_files,
                            proto::JobRequest& request) {
  const Strings& recorded = partition.request().input_options().exclude_patterns();
  erase_strings(*request.mutable_input_options()->mutable_exclude_patterns(),
                [&](const std::string& pattern) {
                  proto::InputOptions options;
                  options.add_exclude_patterns(pattern);
                  return std::ranges::count(recorded, pattern) == 0 &&
                         std::ranges::none_of(skipped_files, [&](const proto::SkippedFile* file) {
                           return input::is_excluded(options, file->url());
                         });
                });
}

proto::JobRequest make_listing_request(const PartitionTarget& target,
                                       const proto::JobRequest& merged, bool has_outputs) {
  const proto::JobRequest& given = target.request;
  proto::JobRequest request = merged;
  erase_values(*request.mutable_input_urls(), target.foreign_input_urls);
  erase_linked_inputs(target.is_only_withdrawal ? Strings() : given.input_urls(),
                      *request.mutable_input_urls());
  request.set_deadline_unix_ms(given.deadline_unix_ms());
  request.set_priority(given.priority());
  request.set_trusts_upload_checksums(given.trusts_upload_checksums());
  request.set_run_storage_url(given.run_storage_url());
  request.set_prepare(target.is_preparation);
  request.set_allow_empty(has_outputs || given.allow_empty());
  request.mutable_dataset()->set_partition(target.name);
  if (has_outputs) {
    // The partition is incomplete already, so one such file does not hold back the others. The
    // claim applies the recorded policy, and reports both kinds as pending.
    request.mutable_input_options()->set_max_bad_file_count(UINT32_MAX);
    request.mutable_input_options()->set_duplicate_files(proto::DUPLICATES_KEEP);
    erase_recorded_admissions(given.input_options().overlap_patterns(),
                              *request.mutable_input_options()->mutable_overlap_patterns());
  }
  return request;
}

}  // namespace rangesort::sync
