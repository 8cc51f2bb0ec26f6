// The input with which `verify` compares an output.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "input/input_listing.h"
#include "output/input_list.h"
#include "output/manifest.h"
#include "tools/scan_plan.h"
#include "tools/verifier.h"

namespace rangesort::tools {

struct VerifiedInput {
  std::vector<OptionalFile> files;
  bool has_whole_checksum = true;  // False if an absent file has no recorded checksum.
  // The input list was read, and shows that its job has compared all sources with each other.
  bool has_compared_sources = false;
  bool skips_duplicates = false;  // A file with the content of another one does not count.
  // The URLs that the job skipped as copies, and did not sort.
  std::set<std::string> copy_urls;
  // The record count and the identity checksum of each source of the earlier outputs among `files`.
  std::set<std::pair<uint64_t, uint64_t>> inherited_contents;
  // One file counts for each of the output's sources. A further one does not if it is one of these:
  std::multiset<uint64_t> source_checksums;
  std::set<uint64_t> other_checksums;                          // Recorded for another output.
  std::set<std::pair<std::string, uint64_t>> recorded_copies;  // By URL and checksum.
  std::set<std::string> omitted_names;  // Base names of files that may turn out to be corrupt.
};

// Adds an error to the problems of `report`. Returns it instead if it is transient, because an
// outage says nothing about the output.
Status record_problem(const Status& status, VerifyReport& report);

// Returns the present version of a file of an input list. The version is not compared: a copied or
// touched file is judged by its content. So is a text file of another size.
Result<proto::InputFile> pin_listed_input(const proto::InputFile& listed_file,
                                          const output::Manifest& manifest);

// Adds a problem for each output in the input `list` that its dataset has superseded since. Its
// files stay until a vacuum, but are no longer the dataset's records. Takes the retracted
// sources of the others out of the report's input totals.
Status check_superseded_inputs(const output::InputList& list, VerifyReport& report);

// Lists `options.input_urls` as a job with `input_options` would. Refuses the output's own files.
Result<input::InputListing> list_verified_files(const VerifyOptions& options,
                                                const proto::RecordFormat& format,
                                                proto::InputOptions input_options,
                                                VerifyReport& report);

// Lists `options.input_urls` with the options of the output's job, without the files that the
// manifest names as omitted. Any other bad file is a problem in `report`.
Result<VerifiedInput> list_named_input(const VerifyOptions& options,
                                       const output::Manifest& manifest, VerifyReport& report);

// Compares the totals of `report` with those of `input.files`, whose content `summaries` describe.
// Names alone cannot tell which files count: a skipped one may have been moved or replaced since.
void check_input(const VerifiedInput& input, std::span<const proto::ScanSummary> summaries,
                 const std::string& output_url, VerifyReport& report);

}  // namespace rangesort::tools
