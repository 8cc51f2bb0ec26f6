// The `dataset` commands that run jobs.
#pragma once

#include "cli/commands.h"

namespace rangesort::cli {

// --identity-scope, --expected-interval and --retention.
void declare_dataset_settings(OptionSet& set, CommandOptions& options);

void declare_sync(OptionSet& set, CommandOptions& options);
Result<console::ExitStatus> run_sync(const CommandOptions& options);

void declare_nightly(OptionSet& set, CommandOptions& options);
Result<console::ExitStatus> run_nightly(const CommandOptions& options);

void declare_withdraw(OptionSet& set, CommandOptions& options);
Result<console::ExitStatus> run_withdraw(const CommandOptions& options);

void declare_compact(OptionSet& set, CommandOptions& options);
Result<console::ExitStatus> run_compact(const CommandOptions& options);

void declare_export(OptionSet& set, CommandOptions& options);
Result<console::ExitStatus> run_export(const CommandOptions& options);

}  // namespace rangesort::cli
