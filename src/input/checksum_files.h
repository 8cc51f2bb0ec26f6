// Applies the checksum files of an input to its listing. See docs/input.md.
#pragma once

#include "base/status.h"
#include "input/input_selection.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Gives each listed file of `selection` its expected_hashes, and adds the listed files that the
// input URLs select but the listing lacks, in input order. One that does not exist has is_absent,
// and is a bad file, as is a checksum file that is unreadable or invalid. Opens only checksum
// files. Errors mean that the listing is incomplete.
Status apply_checksum_files(const proto::JobRequest& request, InputSelection& selection,
                            const ListingContext& context);

}  // namespace rangesort::input
