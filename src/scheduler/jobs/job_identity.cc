#include "scheduler/jobs/job_identity.h"

#include <google/protobuf/util/field_mask_util.h>

#include <algorithm>
#include <set>
#include <utility>

#include "input/file_names.h"
#include "partition/identity_hash.h"
#include "proto/input_file.h"
#include "proto/job_history.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "text/text_schema.h"

namespace rangesort::scheduler {
namespace {

using enum FieldEffect;
using Job = const proto::JobRecord&;
using Request = const proto::JobRequest&;
using Options = const proto::InputOptions&;

bool is_finished(Job job) { return job.state() == proto::SUCCEEDED; }

// An unfinished job may still take any file.
bool may_have_file(Job job, const auto& predicate) {
  const proto::PinnedInputs inputs(job);
  return !is_finished(job) || std::ranges::any_of(inputs.get_files(), [&](const auto& file) {
    return !proto::is_empty_file(file) && predicate(file);
  });
}

template <auto get_patterns, auto is_matched>
bool has_more_patterns(Job job, Request requested) {
  Options options = job.request().input_options();
  return !includes_values(get_patterns(requested.input_options()), get_patterns(options)) &&
         may_have_file(job, [&](const proto::InputFile& file) {
           return is_matched(options, file.url()) &&
                  !is_matched(requested.input_options(), file.url());
         });
}

const auto& get_include_patterns(Options options) { return options.include_patterns(); }
const auto& get_overlap_patterns(Options options) { return options.overlap_patterns(); }

bool has_fewer_checksums(Job job, Request requested) {
  return requested.input_options().requires_checksums() &&
         !job.request().input_options().requires_checksums() &&
         may_have_file(job, [](const proto::InputFile& file) {
           return file.expected_hashes().empty() && file.sorted_output_url().empty();
         });
}

// The limit counts for a finished job too: an old manifest does not mark inherited omissions.
bool has_more_bad_files(Job job, Request requested) {
  const uint32_t max_count = requested.input_options().max_bad_file_count();
  return job.request().input_options().max_bad_file_count() > max_count &&
         (!is_finished(job) || std::cmp_greater(job.provenance().bad_files_size(), max_count));
}

bool has_more_bad_records(Job job, Request requested) {
  const uint64_t count = is_finished(job) ? job.record_counts().rejected_count()
                                          : job.request().input_options().max_bad_record_count();
  return count > requested.input_options().max_bad_record_count();
}

// Until then, the command's own listing decides.
bool is_empty_result(Job job, Request requested) {
  const proto::RecordCounts& counts = job.record_counts();
  const bool is_empty =
      job.has_record_counts() ? counts.record_count() == 0 : job.input_bytes() == 0;
  return is_finished(job) && is_empty && !requested.allow_empty();
}

constexpr RequestField kRequestFields[] = {
    {"key", kRuns},
    {"record_size", kRuns},
    {"text_format", kRuns},
    {"stores_sources", kRuns},
    {"input_options.record_terminator", kRuns},
    {"input_options.header_bytes", kRuns},
    {"input_options.header_prefix", kRuns},
    {"input_options.trailer_bytes", kRuns},

    {"compression", kRanges},
    {"deduplication", kRanges},
    {"range_count", kPlan},
    {"range_size_bytes", kPlan},

    {"input_urls", kListing},
    {"input_options.exclude_patterns", kListing},
    {"input_options.excluded_output_urls", kListing},
    {"input_options.transient_exclude_patterns", kListing},
    {"input_options.duplicate_files", kListing},
    {"input_options.include_patterns", kListing, "--include",
     has_more_patterns<get_include_patterns, input::is_included>},
    {"input_options.overlap_patterns", kListing, "--allow-overlap",
     has_more_patterns<get_overlap_patterns, input::allows_overlap>},
    {"input_options.requires_checksums", kListing, "--require-checksums", has_fewer_checksums},
    {"input_options.max_bad_record_count", kListing, "--max-bad-records", has_more_bad_records},

    {"input_options.max_bad_file_count", kLimit, "--max-bad-files", has_more_bad_files},
    {"allow_empty", kLimit, "--allow-empty", is_empty_result},

    {"dataset", kClaim},

    {"expected_record_count", kNothing},  // Each command compares it with the job's count.
    {"requested_text_format", kNothing},  // text_format is its effect.
    {"output_url", kNothing},             // It selects the job.
    {"prefix_urls", kNothing},
    {"link_urls", kNothing},
    {"stable", kNothing},  // Every sort is stable.
    {"columns", kNothing},
    {"deadline_unix_ms", kNothing},
    {"expected_worker_count", kNothing},
    {"stops_with_client", kNothing},
    {"trusts_upload_checksums", kNothing},
    {"run_storage_url", kNothing},
    {"prepare", kNothing},
    {"priority", kNothing},
    {"input_warnings", kNothing},
};

uint64_t hash_request(proto::JobRequest request, uint64_t input_urls_hash) {
  request.clear_input_urls();  // A released job has only their hash.
  partition::IdentityHash hash(input_urls_hash);
  for (const FieldEffect effect : {kRanges, kListing, kLimit}) {
    hash.add_bytes(serialize_fields(request, effect));
  }
  return hash.add_bytes(proto::get_framing(request).SerializeAsString()).get_hash();
}

}  // namespace

std::span<const RequestField> get_request_fields() { return kRequestFields; }

std::string serialize_fields(const proto::JobRequest& request, FieldEffect effect) {
  using google::protobuf::util::FieldMaskUtil;
  google::protobuf::FieldMask mask;
  for (const RequestField& field : kRequestFields) {
    if (field.effect == effect) mask.add_paths(std::string(field.path));
  }
  proto::JobRequest fields;
  FieldMaskUtil::MergeMessageTo(request, mask, {}, &fields);
  return fields.SerializeAsString();
}

bool has_same_fields(const proto::JobRequest& left, const proto::JobRequest& right,
                     FieldEffect effect) {
  return serialize_fields(left, effect) == serialize_fields(right, effect);
}

bool has_same_runs(const proto::JobRecord& job, proto::JobRequest request) {
  const proto::JobRequest& known = job.request();
  request.set_stores_sources(known.stores_sources());
  if (request.has_text_format() &&
      text::can_take_format(known.text_format(), proto::make_record_format(request))) {
    *request.mutable_text_format() = known.text_format();
  }
  return has_same_fields(known, request, kRuns);
}

std::string_view find_weaker_check(const proto::JobRecord& job,
                                   const proto::JobRequest& requested) {
  for (const RequestField& field : kRequestFields) {
    if (field.accepts_more != nullptr && field.accepts_more(job, requested)) {
      return field.option_name;
    }
  }
  return {};
}

uint64_t compute_request_tag(const proto::JobRecord& job, const proto::JobRequest& request) {
  const uint64_t hash = hash_request(request, proto::hash_input_urls(request));
  return hash == hash_request(job.request(), proto::hash_input_urls(job)) ? job.request_tag()
                                                                          : hash;
}

bool includes_values(const google::protobuf::RepeatedPtrField<std::string>& values,
                     const google::protobuf::RepeatedPtrField<std::string>& subset) {
  return std::ranges::includes(std::set<std::string_view>(values.begin(), values.end()),
                               std::set<std::string_view>(subset.begin(), subset.end()));
}

}  // namespace rangesort::scheduler
