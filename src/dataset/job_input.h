// Datasets in the input of a job, such as the merge of a month.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/url_expansion.h"

namespace rangesort::dataset {

// An input::ExpansionResolver. A URL that names a dataset's root, partitions or outputs stands for
// the outputs that `read` would return, all of one version. Their manifests then list what the log
// has pending. An output of a dataset that is reached in any other way is refused unless it is
// live. Makes no request for a URL that has found ordinary files and no output.
Status resolve_job_input(const proto::JobRequest& request, std::span<const std::string* const> urls,
                         std::span<input::UrlExpansion> expansions);

// An output::LoggedSourceReader. It also takes a version whose outputs have been vacuumed.
Result<std::vector<proto::SourceFile>> read_logged_sources(const std::string& pinned_url);

}  // namespace rangesort::dataset
