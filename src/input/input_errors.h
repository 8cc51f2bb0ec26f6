// Errors in the content of an input file, which no retry can change.
#pragma once

#include <string_view>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Both return kInvalidArgument with the message "input=URL: `message`" and the path.
// The content is not records.
Status make_malformed_error(const proto::InputFile& file, std::string_view message);
// A compressed file has another size or window than `file` says.
Status make_misstated_error(const proto::InputFile& file, std::string_view message);

bool is_malformed_input(const Status& status);
bool is_misstated_input(const Status& status);

// Returns the `message` of such an error.
std::string_view get_input_error_cause(const Status& status, const proto::InputFile& file);

}  // namespace rangesort::input
