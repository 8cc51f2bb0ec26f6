#include "cli/command_line.h"

#include <CLI/CLI.hpp>

#include <algorithm>

#include "base/memory_layout.h"
#include "base/resource_limits.h"
#include "base/units.h"
#include "base/version.h"
#include "cli/commands.h"
#include "console/progress_display.h"
#include "storage/retry_period.h"

namespace rangesort::cli {
namespace {

constexpr size_t kHelpColumnWidth = 36;
constexpr uint64_t kDefaultMemoryBytesPerThread = 256 * kMiB;
constexpr const char* kMainFooter = R"(Example:
  rangesort generate --output scans --size 1GB
  rangesort sort --input scans --output sorted --key parcel_id=0:20,scan_time=20:8:int-be
  rangesort verify sorted

`rangesort COMMAND --help` lists the options of a command.
SIZE: 4096, 500MB (powers of 1000), 256MiB or 256M (powers of 1024). DURATION: 90s, 30m, 4h.
Exit status: 0 success, 1 failure, 2 invalid usage or input, 3 outcome unknown (safe to retry),
4 a dataset has pending files.)";

// Omits CLI11's "Excludes:" and "Needs:" lists.
class HelpFormatter : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    return fmt::format(" {}{}{}", option->get_type_name(),
                       option->get_expected_max() > 1 ? "..." : "",
                       option->get_required() && option->nonpositional() ? " (required)" : "");
  }

  std::string make_option_usage(const CLI::Option* option) const override {
    return option->get_expected_max() > 1 ? option->get_name(/*positional=*/true) + "..."
                                          : Formatter::make_option_usage(option);
  }
};

void declare_commands(CLI::App& program, CommandOptions& options) {
  program.formatter(std::make_shared<HelpFormatter>());
  program.get_formatter()->column_width(kHelpColumnWidth);
  program.get_formatter()->label("SUBCOMMAND", "COMMAND");
  program.require_subcommand(0, 1);
  for (const Command& command : get_commands()) {
    const size_t name_offset = command.name.rfind(' ') + 1;
    CLI::App* const parent = name_offset == 0
                                 ? &program
                                 : program.get_subcommand(command.name.substr(0, name_offset - 1));
    CLI::App* parser = parent->add_subcommand(command.name.substr(name_offset), command.summary)
                           ->group("Commands");
    parser->footer(fmt::format("Example:\n  rangesort {} {}", command.name, command.example));
    if (command.run == nullptr) continue;
    OptionSet set(*parser);
    command.declare_options(set, options);
    set.add_string({"--secret-file", "PATH",
                    "Cluster secret (default: $RANGESORT_SECRET_FILE, or a\n"
                    "per-user file that is valid on loopback only)"},
                   options.client.secret_file);
  }
  program.footer(kMainFooter);
  program.set_version_flag("--version", fmt::format("rangesort {} (protocol {})",
                                                    get_program_version(), kProtocolVersion));
}

// Returns the innermost command that was parsed, or `program`.
CLI::App& find_parsed_command(CLI::App& program) {
  const std::vector<CLI::App*> parsed = program.get_subcommands();
  return parsed.empty() ? program : find_parsed_command(*parsed[0]);
}

// The workers' share. The other half is for the coordinator, each process's overhead and the page
// cache, which a container's limit includes.
uint64_t get_default_total_memory_bytes() { return get_usable_memory_bytes() / 2; }

// Memory is allocated on first use, so the kernel would end the process only in a large job.
void warn_of_memory_limit(uint64_t worker_count, uint64_t memory_bytes) {
  const std::optional<uint64_t> limit_bytes = find_cgroup_memory_limit();
  if (!limit_bytes || memory_bytes <= *limit_bytes / worker_count) return;
  console::print_diagnostic_line(
      fmt::format("warning: {} x --memory {} exceeds the cgroup's memory limit of {}", worker_count,
                  format_binary_size(memory_bytes), format_binary_size(*limit_bytes)));
}

void apply_defaults(CommandOptions& options) {
  worker::WorkerOptions& worker = options.worker;
  worker.coordinator_addresses = options.client.coordinator_addresses;
  options.client.on_warning = console::print_warning;
  worker.secret_file = options.coordinator.secret_file = options.client.secret_file;
  // Independent of --workers, so that a job resumed with another count has slots of the same size.
  if (worker.thread_count == 0) {
    worker.thread_count = std::clamp<uint64_t>(worker.memory_bytes / kDefaultMemoryBytesPerThread,
                                               1, get_usable_cpu_count());
  }
  if (options.worker_count == 0) {
    options.worker_count =
        std::max<uint64_t>(1, std::min(get_usable_cpu_count() / worker.thread_count,
                                       get_default_total_memory_bytes() / worker.memory_bytes));
  }
}

// CLI11 reads `--name=` as `--name`, which would take the next argument as its value.
std::vector<std::string> split_empty_values(const std::vector<std::string>& arguments) {
  std::vector<std::string> result;
  bool is_positional = false;
  for (const std::string& argument : arguments) {
    result.push_back(argument);
    is_positional |= argument == "--";
    if (is_positional || !argument.starts_with("--") || argument.find('=') != argument.size() - 1) {
      continue;
    }
    result.back().pop_back();
    result.emplace_back();
  }
  return result;
}

Result<console::ExitStatus> run_command(std::vector<std::string> arguments,
                                        CommandOptions& options) {
  if (!arguments.empty() && arguments[0] == "help") {
    arguments.erase(arguments.begin());
    arguments.emplace_back("--help");
  }
  CLI::App program("Fault-tolerant distributed sort for text and fixed-width records", "rangesort");
  options.worker.memory_bytes = std::clamp(get_default_total_memory_bytes(), kMinWorkerMemoryBytes,
                                           options.worker.memory_bytes);
  declare_commands(program, options);
  try {
    program.parse(std::vector<std::string>(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::Success& request) {
    program.exit(request);
    return console::ExitStatus::kSuccess;
  } catch (const CLI::ParseError& error) {
    options.client.json = std::ranges::count(arguments, "--json") > 0;
    const std::vector<std::string> unknown = program.remaining(/*recurse=*/true);
    return make_error(StatusCode::kInvalidArgument, "{}; see `{} --help`",
                      unknown.empty() ? error.what() : "unknown argument \"" + unknown[0] + "\"",
                      format_command_name(find_parsed_command(program)));
  }
  RS_RETURN_IF_ERROR(storage::read_retry_period().status());
  CLI::App& parser = find_parsed_command(program);
  const auto command = std::ranges::find_if(get_commands(), [&](const Command& candidate) {
    return "rangesort " + candidate.name == format_command_name(parser);
  });
  if (command == get_commands().end() || command->run == nullptr) {
    std::fputs(program.help().c_str(), stderr);
    return console::ExitStatus::kInvalidUsage;
  }
  if (!options.config_file.empty()) {
    RS_RETURN_IF_ERROR(OptionSet(parser).apply_config_file(options.config_file));
  }
  if (!options.connection_config_file.empty()) {
    std::set<std::string> keys = {"coordinator", "connect-timeout", "secret-file"};
    // These decide which records an export has.
    for (const std::string key : {"unique", "keep", "duplicate-records"}) {
      if (parser.get_option_no_throw("--" + key) != nullptr) keys.insert(key);
    }
    RS_RETURN_IF_ERROR(OptionSet(parser).apply_config_file(options.connection_config_file, keys));
  }
  apply_defaults(options);
  if (parser.get_option_no_throw("--memory") != nullptr) {
    const bool has_workers = parser.get_option_no_throw("--workers") != nullptr;
    warn_of_memory_limit(has_workers ? options.worker_count : 1, options.worker.memory_bytes);
  }
  return command->run(options);
}

}  // namespace

console::ExitStatus run_command_line(const std::vector<std::string>& arguments) {
  CommandOptions options;
  const Result<console::ExitStatus> result = run_command(split_empty_values(arguments), options);
  if (!result.ok()) return console::report_error(result.status(), options.client.json);
  const Status flush_status = console::flush_output();
  return flush_status.ok() ? *result : console::report_error(flush_status, /*json=*/false);
}

}  // namespace rangesort::cli
