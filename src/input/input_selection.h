// Decides which files a job reads: those that its URLs name, without the excluded ones.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "input/source_matching.h"
#include "input/url_expansion.h"
#include "output/sources.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// The expansions of all input URLs, and what the later steps of a listing find.
struct InputSelection : UrlExpansion {
  std::vector<output::OutputSources> output_sources;  // Of `outputs`, if they have been read.
  proto::Provenance provenance;                       // Without skipped_files and bad_files.
  std::vector<std::string> notices;
  absl::flat_hash_map<std::string, Status> bad_files;  // By URL, the faults of some of `files`.
  std::vector<std::string> sorted_urls;  // Of the files that --exclude-sorted removed.
  // Those of them that the context's job has mapped with other content.
  std::vector<proto::InputFile> replaced_files;
  RefusalList refusals;  // Why a job may not start, besides the omissions.
};

// Errors are kUnavailable for an outage, and otherwise kInvalidArgument.
Result<InputSelection> select_inputs(const proto::JobRequest& request,
                                     const ListingContext& context);

// Returns the sources of each of `outputs`. Adds a refusal for one whose list is unreadable, or
// that has another record size.
Result<std::vector<output::OutputSources>> read_all_sources(std::span<const ListedOutput> outputs,
                                                            uint32_t record_size,
                                                            RefusalList& refusals);

// Makes any error but an outage kInvalidArgument.
Status convert_to_refusal(const Status& status);

}  // namespace rangesort::input
