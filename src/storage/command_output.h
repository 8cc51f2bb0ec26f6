#pragma once

#include <chrono>
#include <string>

#include "base/status.h"

namespace rangesort::storage {

// Runs `command` with /bin/sh and returns its standard output. It shares this process's standard
// error, and has no input. Returns kUnavailable after `timeout`, and kInvalidArgument if the
// command fails or prints more than `max_size_bytes`.
Result<std::string> read_command_output(const std::string& command, size_t max_size_bytes,
                                        std::chrono::seconds timeout);

}  // namespace rangesort::storage
