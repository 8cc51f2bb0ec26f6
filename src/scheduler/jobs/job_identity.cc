#include "scheduler/jobs/job_identity.h"

#include <google/protobuf/util/field_mask_util.h>

#include <algorithm>
#include <set>

namespace rangesort::scheduler {
namespace {

using enum FieldEffect;
using Options = const proto::InputOptions&;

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
     [](Options running, Options requested) {
       return !includes_values(requested.include_patterns(), running.include_patterns());
     }},
    {"input_options.overlap_patterns", kListing, "--allow-overlap",
     [](Options running, Options requested) {
       return !includes_values(requested.overlap_patterns(), running.overlap_patterns());
     }},
    {"input_options.requires_checksums", kListing, "--require-checksums",
     [](Options running, Options requested) {
       return requested.requires_checksums() && !running.requires_checksums();
     }},

    {"dataset", kClaim},

    // The job's bad files and its record count are compared with these limits themselves.
    {"input_options.max_bad_file_count", kNothing, "--max-bad-files",
     [](Options running, Options requested) {
       return running.max_bad_file_count() > requested.max_bad_file_count();
     }},
    {"input_options.max_bad_record_count", kNothing, "--max-bad-records",
     [](Options running, Options requested) {
       return running.max_bad_record_count() > requested.max_bad_record_count();
     }},
    {"expected_record_count", kNothing},
    {"allow_empty", kNothing},
    {"output_url", kNothing},  // It selects the job.
    {"prefix_urls", kNothing},
    {"stable", kNothing},  // Every sort is stable.
    {"columns", kNothing},
    {"deadline_unix_ms", kNothing},
    {"expected_worker_count", kNothing},
    {"stops_with_client", kNothing},
    {"trusts_upload_checksums", kNothing},
    {"run_storage_url", kNothing},
    {"prepare", kNothing},
    {"priority", kNothing},
};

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

std::string_view find_weaker_check(const proto::JobRequest& running,
                                   const proto::JobRequest& requested) {
  for (const RequestField& field : kRequestFields) {
    if (field.accepts_more != nullptr &&
        field.accepts_more(running.input_options(), requested.input_options())) {
      return field.option_name;
    }
  }
  return {};
}

bool includes_values(const google::protobuf::RepeatedPtrField<std::string>& values,
                     const google::protobuf::RepeatedPtrField<std::string>& subset) {
  return std::ranges::includes(std::set<std::string_view>(values.begin(), values.end()),
                               std::set<std::string_view>(subset.begin(), subset.end()));
}

}  // namespace rangesort::scheduler
