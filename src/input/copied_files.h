// Finds copies that browsers, file managers and users leave beside a file: `b (1).dat`, `b.dat.1`,
// `b.dat_bak`. Such names also hold other records, so the content decides.
#pragma once

#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "input/url_expansion.h"

namespace rangesort::input {

// Refuses a file that starts with the bytes of another one, if its name or the name of its
// directory is that of the other with an addition. Fails only for an outage.
Status check_copied_files(const std::vector<ListedFile>& files, RefusalList& refusals);

}  // namespace rangesort::input
