// The name, options and help text of each command.
#pragma once

#include <span>
#include <string>

#include "cli/commands.h"
#include "cli/option_set.h"

namespace rangesort::cli {

struct Command {
  std::string name;
  std::string summary;
  std::string example;  // The arguments after the name.
  void (*declare_options)(OptionSet& set, CommandOptions& options);
  Result<console::ExitStatus> (*run)(const CommandOptions& options);
};

std::span<const Command> get_commands();

}  // namespace rangesort::cli
