// Derives a dataset and its templates from the two URLs of one night. See docs/nightly.md.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "sync/path_template.h"
#include "sync/sync_options.h"

namespace rangesort::sync {

// Returns `text` with placeholders for `date`, if it has that, and for the directories that start
// with its year. Of the year, the month and the day, the first `depth` follow the date in those.
std::string make_date_template(const std::string& text, const std::string& date, int depth = 3);

// Sets the root and the template of the names from the --output of `dataset sync`.
Status derive_sync_layout(const PathTemplate& output, SyncOptions& options);

// Sets the root, the templates and the night from job.output_url and job.input_urls, whose first
// element is the night's INPUT. Requires: `options.night` is present.
Status derive_nightly_layout(SyncOptions& options);

}  // namespace rangesort::sync
