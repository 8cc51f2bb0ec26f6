// What it means for a job that a later submission for its output differs in a field of the request.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "proto/state.pb.h"

namespace rangesort::scheduler {

// What another value of a field invalidates.
enum class FieldEffect {
  kRuns,    // The submission is another job.
  kRanges,  // A stopped job writes its ranges again. A running or finished one is another job.
  kPlan,    // A stopped job is planned again, unless it keeps its files and has ranges.
  // A stopped job takes the new listing, and forgets which files were bad. For any other, the
  // selected files decide.
  kListing,
  kLimit,  // The job's totals are compared with the new value.
  kClaim,  // The job keeps its work, and claims its sources again.
  kNothing,
};

struct RequestField {
  std::string_view path;  // In JobRequest.
  FieldEffect effect;
  // If both are set, no command gets the output of a job that accepts more input than it does.
  // A finished job is judged by what it has accepted.
  std::string_view option_name = {};
  bool (*accepts_more)(const proto::JobRecord& job, const proto::JobRequest& requested) = nullptr;
};

// Has one entry for each field of JobRequest and of its input_options.
std::span<const RequestField> get_request_fields();

// Returns a serialized JobRequest with only the fields that have `effect`. For kRuns, the result
// names the job's runs on the workers, so it must not change between releases.
std::string serialize_fields(const proto::JobRequest& request, FieldEffect effect);

bool has_same_fields(const proto::JobRequest& left, const proto::JobRequest& right,
                     FieldEffect effect);

// Whether the runs of `job` serve `request`. They depend neither on the spelling of a header nor on
// the request's choice of a source column, since the job keeps its own.
bool has_same_runs(const proto::JobRecord& job, proto::JobRequest request);

// Returns the option by which `job` accepts input that `requested` refuses, or an empty string.
std::string_view find_weaker_check(const proto::JobRecord& job, const proto::JobRequest& requested);

// Returns the request_tag that `job` has once it takes `request`. It changes with each field that
// decides which records a successful job publishes, and in which format.
uint64_t compute_request_tag(const proto::JobRecord& job, const proto::JobRequest& request);

// Whether each of `subset` is one of `values`.
bool includes_values(const google::protobuf::RepeatedPtrField<std::string>& values,
                     const google::protobuf::RepeatedPtrField<std::string>& subset);

}  // namespace rangesort::scheduler
