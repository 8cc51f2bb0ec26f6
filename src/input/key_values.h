#pragma once

#include "base/status.h"
#include "input/input_reader.h"
#include "sort/record_layout.h"

namespace rangesort::input {

// Returns the error of make_malformed_error if a key field of a record is no value of its type.
Status check_key_values(const sort::RecordLayout& layout, const RecordBlock& block);

}  // namespace rangesort::input
