// The --input templates that a dataset's commands have named. See "A moved or added input" in
// docs/datasets.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/dataset.pb.h"
#include "sync/path_template.h"

namespace rangesort::sync {

// Returns the text of `input` below a canonical directory, as the settings have it.
Result<std::string> resolve_template(const PathTemplate& input);

// Adds those of a command's resolved `texts` that the settings lack, and makes only them current.
void record_templates(const std::string& series, std::span<const std::string> texts,
                      proto::DatasetSettings& settings);

// Returns the recorded templates of `series` that are not among `texts`.
std::vector<std::string> list_former_templates(const proto::DatasetSettings& settings,
                                               const std::string& series,
                                               std::span<const std::string> texts);

// Returns for each of `texts` whether another of them was named before it. It may then be a new
// path of that one.
std::vector<bool> find_added_templates(const proto::DatasetSettings& settings,
                                       const std::string& series,
                                       std::span<const std::string> texts);

}  // namespace rangesort::sync
