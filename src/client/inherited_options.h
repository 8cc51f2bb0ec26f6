// Applies `submit --inherit-options`.
#pragma once

#include <string>

#include "base/status.h"
#include "client/job_options.h"
#include "proto/job.pb.h"

namespace rangesort::client {

// Makes `request` treat files as the job that wrote `output_url` did, so that its output holds no
// file which that job would have left out, and can be read together with that output. The rules are
// in "Late files" of docs/input.md. `request` was made from `given_options`.
Status inherit_options(const std::string& output_url, const JobOptions& given_options,
                       proto::JobRequest& request);

// As inherit_options, but only adds the exclude patterns.
Status inherit_exclude_patterns(const std::string& output_url, proto::JobRequest& request);

// Sets the listing_refusal of `request` if the night of `output_url` has left files without a
// record to an output that is now missing, unless `request` excludes its successor or keeps
// duplicates.
Status check_exclusions(const std::string& output_url, const JobOptions& given_options,
                        proto::JobRequest& request);

// As inherit_options, but `request` sorts no file, and its output passes on its own
// exclusions too. Fails with kReasonAllSorted if each of those is already inherited or has ended.
Status record_exclusions(const std::string& output_url, const JobOptions& given_options,
                         proto::JobRequest& request);

}  // namespace rangesort::client
