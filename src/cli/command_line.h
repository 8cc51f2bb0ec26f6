#pragma once

#include <string>
#include <vector>

#include "console/console.h"

namespace rangesort {

// Parses `arguments`, which exclude the program name, runs the command and reports any error.
ExitStatus run_command_line(const std::vector<std::string>& arguments);

}  // namespace rangesort
