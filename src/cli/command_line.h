#pragma once

#include <string>
#include <vector>

#include "console/console.h"

namespace rangesort::cli {

// Parses `arguments`, which exclude the program name, runs the command and reports any error.
console::ExitStatus run_command_line(const std::vector<std::string>& arguments);

}  // namespace rangesort::cli
