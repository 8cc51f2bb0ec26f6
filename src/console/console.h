// What a command writes to standard output and standard error, and its exit status.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort::console {

enum class ExitStatus : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kInvalidUsage = 2,
  kUnknown = 3,
  kIncomplete = 4,       // Only of `dataset sync`: files are pending.
  kDrained = 4,          // Only of `worker --supervised`.
  kDrainIncomplete = 5,  // A drained worker could not delete its runs, and must not be restarted.
};

ExitStatus get_exit_status(const Status& status);

// Write one escaped line.
void print_output_line(std::string_view line);
void print_diagnostic_line(std::string_view line);
inline void print_notice(const std::string& notice) { print_diagnostic_line("notice: " + notice); }

// Divides a repeated operation's diagnostics into rounds. Each line is then printed only if neither
// its round nor the previous one has had it, which record_diagnostic_line returns.
void start_diagnostic_round();
bool record_diagnostic_line(std::string_view line);

// Writes `value` to standard output as one line, with all non-ASCII characters escaped.
void print_json(const nlohmann::ordered_json& value);

// Writes rows to standard output as aligned, escaped columns.
void print_table(const std::vector<std::vector<std::string>>& rows);

// Returns an error if any write to standard output has failed. If its reader has exited, as in
// `rangesort read OUTPUT | head`, ends the process with SIGPIPE instead.
Status flush_output();

// Writes `data` to standard output unescaped, and calls flush_output.
Status write_output(std::string_view data);

// Returns the `error` object of a job's status for an error outside any job.
nlohmann::ordered_json convert_error_to_json(const Status& status);

// Writes `status` to standard error and, with `json`, {"error": ...} to standard output.
ExitStatus report_error(const Status& status, bool json);

}  // namespace rangesort::console
