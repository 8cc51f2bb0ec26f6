// Expands a job's input URLs (files, directories, globs) into an ordered list of pinned files.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/listing_context.h"
#include "proto/state.pb.h"

namespace rangesort::input {

struct InputListing {
  // In input order: order of the URLs, then bytewise path order (manifest order for the output of
  // a job). Includes empty files.
  std::vector<proto::InputFile> files;
  uint64_t total_bytes = 0;          // Of the raw files: the sizes of compressed ones are unknown.
  std::vector<std::string> notices;  // Such as skipped names, for standard error.
  proto::Provenance provenance;
  std::vector<std::string> sorted_urls;  // Of the files that the context's filter removed.
  std::set<std::string> columns;         // Those of the earlier outputs in the input that have any.
  proto::RecordFormat format;            // For text, see resolve_text_format.
  // Why no new job may read `files`: kInvalidArgument, with each offending file and its cause.
  Status refusal;
  bool is_complete = true;  // False if a refused name, such as a broken link, may hide more files.
};

// Lists and validates `request.input_urls`. Also uses input_options, record_size,
// expected_record_count, allow_empty and, unless it is empty, output_url. An error means that there
// is no listing: kUnavailable if storage could not be reached, and otherwise kInvalidArgument.
Result<InputListing> inspect_inputs(const proto::JobRequest& request,
                                    const ListingContext& context = {});

// As inspect_inputs, but returns a refusal as the error.
Result<InputListing> list_inputs(const proto::JobRequest& request);

struct InputChanges {
  std::vector<std::string> late_urls;            // Of files that are not pinned.
  std::vector<proto::InputFile> modified_files;  // With their other size or version.
  std::vector<proto::LateFile> late_files;  // Those of late_urls that are no unfinished outputs.
};

// Compares the files that the job's input URLs match now with its pinned files. Validates nothing:
// a URL may match no file any more. All lists are in input order. If `job` lacks its files'
// digests, `add_digests` returns it with them. Only late files need those.
Result<InputChanges> find_input_changes(const proto::JobRecord& job,
                                        const FileFilter& filter_files = {},
                                        const ExpansionResolver& resolve_expansions = {},
                                        const std::function<proto::JobRecord()>& add_digests = {});

}  // namespace rangesort::input
