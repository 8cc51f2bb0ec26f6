// The options and value parsers that several commands share.
#pragma once

#include "cli/commands.h"

namespace rangesort::cli {

inline constexpr uint32_t kMaxLocalWorkerCount = 4096;

Result<output::Shard> parse_shard(std::string_view text);
Result<int32_t> parse_priority(const std::string& text);
Result<int64_t> parse_duration_ms(std::string_view text);

void declare_json(OptionSet& set, CommandOptions& options);
CLI::Option* declare_coordinator_addresses(
    OptionSet& set, CommandOptions& options,
    const std::string& help = "Coordinator, or a comma-separated list for failover");
// --coordinator, --connect-timeout and --json.
void declare_client(OptionSet& set, CommandOptions& options);
void declare_timeout(OptionSet& set, CommandOptions& options);
void declare_connection_config(OptionSet& set, CommandOptions& options);
// Returns the options that it has declared.
std::vector<CLI::Option*> declare_deduplication(OptionSet& set, CommandOptions& options);
void declare_job(OptionSet& set, CommandOptions& options);
void declare_range_count(OptionSet& set, CommandOptions& options);  // --ranges and --range-size.
// Returns --scratch.
CLI::Option* declare_worker_resources(OptionSet& set, CommandOptions& options,
                                      const std::string& scratch_default);

}  // namespace rangesort::cli
