// Late files of a corrected output: one that was sorted from an earlier output and more files.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/source_matching.h"
#include "input/url_expansion.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Adds the job ids of `outputs`, and the origins of the whole ones, to `provenance`. `sources` has
// one element for each output.
void inherit_origins(std::span<const ListedOutput> outputs,
                     std::span<const output::OutputSources> sources, proto::Provenance& provenance);

struct InheritedLateFiles {
  std::vector<proto::InputFile> files;
  std::string
      warning;  // Names an origin that could not be listed in full, or a possible late file.
};

// Lists the directories and globs that the earlier outputs in `provenance` were sorted from.
// Returns the files there that are neither inherited sources nor `pinned_files`. An undated URL
// without any inherited source may serve another night by now, so its files only give a warning, or
// none if several nights have used it.
Result<InheritedLateFiles> find_inherited_late_files(
    const proto::Provenance& provenance, const std::vector<proto::InputFile>& pinned_files,
    uint32_t record_size, const ListingContext& context);

// Returns those of `files` that the corrected output at `output_url` holds. Returns nullopt if it
// has no earlier output in its input, or holds any other source.
Result<std::optional<std::vector<proto::InputFile>>> find_corrected_input(
    const std::string& output_url, const std::vector<proto::InputFile>& files,
    const ListingContext& context);

}  // namespace rangesort::input
