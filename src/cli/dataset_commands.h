// The `dataset` commands that run no job.
#pragma once

#include <vector>

#include "cli/commands.h"

namespace rangesort::cli {

// dataset_commands.cc
std::vector<Command> add_dataset_commands(std::vector<Command> commands);
CLI::Option* declare_version(OptionSet& set, CommandOptions& options);
// Returns the values of --file as absolute URLs or globs.
Result<std::vector<std::string>> resolve_file_patterns(const CommandOptions& options);

// init_command.cc
void declare_init(OptionSet& set, CommandOptions& options);
Result<console::ExitStatus> run_init(const CommandOptions& options);

// dataset_reports.cc
Result<console::ExitStatus> run_dataset_status(const CommandOptions& options);
Result<console::ExitStatus> run_dataset_files(const CommandOptions& options);
Result<console::ExitStatus> run_dataset_history(const CommandOptions& options);

}  // namespace rangesort::cli
