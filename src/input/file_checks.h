// Finds the selected files that are no complete files of records, or are selected twice.
#pragma once

#include "input/input_selection.h"

namespace rangesort::input {

// Makes a bad file of each that seems to describe other files: by its name, or because it is named
// like a larger file with one more extension. Reads nothing, and needs the whole listing.
void check_description_files(const proto::JobRequest& request, InputSelection& selection);

// Checks the name and the size of every file, and the start of a few. Maps check all content.
// Adds to the refusals and the bad files. For --prepare, skips unfinished uploads. `job` is as in
// ListingContext.
void check_files(const proto::JobRequest& request, const proto::JobRecord& job,
                 InputSelection& selection);

}  // namespace rangesort::input
