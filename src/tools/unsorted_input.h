// Finds the files of an output's input that it does not hold.
#pragma once

#include <string>

#include "base/status.h"
#include "tools/verifier.h"

namespace rangesort::tools {

// Lists the input of a standalone output again, as its commit did. Adds a problem for the files
// that its job has neither read, nor skipped or omitted, and for a listing that fails. Returns
// whether a skipped duplicate has changed, so that only its content can decide. Fails only
// transiently.
Result<bool> check_unsorted_files(const std::string& output_url, VerifyReport& report);

}  // namespace rangesort::tools
