// Decides which files a job reads: those that its URLs name, without the excluded ones.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "input/listing_context.h"
#include "input/url_expansion.h"
#include "output/sources.h"
#include "proto/job.pb.h"

namespace rangesort::input {

struct InputSelection {
  std::vector<ListedFile> files;                      // In input order.
  std::vector<ListedOutput> outputs;                  // Those whose range files are in `files`.
  std::vector<output::OutputSources> output_sources;  // Of `outputs`, if they have been read.
  std::vector<proto::SourceFile> compared_files;      // See proto::Provenance.
  std::vector<proto::SkippedFile> skipped_files;
  std::vector<proto::SourceFile> removed_sources;
  std::vector<std::string> notices;
  absl::flat_hash_map<std::string, Status> bad_files;  // By URL, the faults of some of `files`.
  std::vector<std::string> sorted_urls;  // Of the files that --exclude-sorted removed.
  RefusalList omissions;                 // See UrlExpansion.
  RefusalList refusals;                  // The other reasons why a job may not start.
};

// Errors are kUnavailable for an outage, and otherwise kInvalidArgument.
Result<InputSelection> select_inputs(const proto::JobRequest& request,
                                     const ListingContext& context = {});

// Returns the sources of each of `outputs`. Adds a refusal for one whose list is unreadable, or
// that has another record size.
Result<std::vector<output::OutputSources>> read_all_sources(std::span<const ListedOutput> outputs,
                                                            uint32_t record_size,
                                                            RefusalList& refusals);

// Returns the files that are not known to be ranges of an output.
std::vector<const proto::InputFile*> find_source_files(const std::vector<ListedFile>& files);

// Makes any error but an outage kInvalidArgument.
Status convert_to_refusal(const Status& status);

}  // namespace rangesort::input
