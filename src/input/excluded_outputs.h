// Finds and reads the outputs that --exclude-sorted covers.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/source_matching.h"
#include "input/url_expansion.h"
#include "output/sources.h"
#include "proto/job.pb.h"

namespace rangesort::input {

struct ExcludedOutputs {
  std::vector<output::OutputSources> outputs;
  std::vector<ListedOutput> listed_outputs;  // One for each of `outputs`.
  // So many of `outputs` are named, or their late outputs. Further holders follow them.
  size_t named_output_count = 0;
  // For each of `outputs`, with its URL: the files of the request's input that it skipped as copies
  // of a source of an output that no longer exists. They are in `files`.
  std::vector<output::OutputSources> orphaned_copies;
  // The URLs of the copies whose holder was sorted again without them.
  absl::flat_hash_set<std::string> released_copy_urls;
};

// Returns an element of SkippedCopy.source_hashes.
uint32_t hash_source(const proto::SourceFile& source);

// Returns a value of SkippedCopy.first_pin_hash. After a restore of the state, one job can publish
// a second output, so its ID does not suffice.
std::string hash_pin(const output::Manifest& manifest);

// Returns the finished outputs named OUTPUT-late-*, for each path of OUTPUT. Without them, the
// advice to exclude OUTPUT would put a late file into a second output.
Result<std::vector<ListedOutput>> find_late_outputs(const std::string& output_url,
                                                    const proto::JobRequest& request);

// Reads the outputs that `request` names, their late outputs, and those that hold a file which one
// of them skipped in the same input, or for which its series has a record of one of `files`. Adds a
// line to `notices` for each that was not named. Fails if any sources are unknown, since a file
// could then be sorted again.
Result<ExcludedOutputs> read_excluded_outputs(const proto::JobRequest& request,
                                              const proto::PinnedInputs& files,
                                              const ListingContext& context,
                                              std::vector<std::string>& notices);

}  // namespace rangesort::input
