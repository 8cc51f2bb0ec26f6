// Finds the selected files that are no complete files of records, or are selected twice.
#pragma once

#include <vector>

#include "base/refusal_list.h"
#include "input/record_framing.h"
#include "input/url_expansion.h"

namespace rangesort::input {

// Checks the name and the size of every file, and the start of a few. Maps check all content.
void check_files(const std::vector<ListedFile>& files, const RecordFormat& format,
                 RefusalList& refusals);

void check_distinct_files(const std::vector<ListedFile>& files, RefusalList& refusals);

}  // namespace rangesort::input
