#include "cli/option_set.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <array>

#include "base/text_file.h"
#include "cli/config_file.h"
#include "storage/url.h"

namespace rangesort::cli {
namespace {

constexpr int kMaxValueCount = 1 << 20;

// `sort` and `submit` ignore these keys, so that they can read the file of `dataset sync`.
constexpr std::array<std::string_view, 6> kDatasetKeys = {"changed-files",     "corrections",
                                                          "expected-interval", "identity-scope",
                                                          "retention",         "verify-bytes"};

std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

}  // namespace

Result<uint64_t> parse_integer(std::string_view text, uint64_t min_value, uint64_t max_value) {
  uint64_t value = 0;
  if (absl::SimpleAtoi(std::string(text), &value) && value >= min_value && value <= max_value) {
    return value;
  }
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not an integer from {} to {}", text,
                    min_value, max_value);
}

std::string format_command_name(const CLI::App& command) {
  const CLI::App* const parent = command.get_parent();
  return (parent == nullptr ? "" : format_command_name(*parent) + " ") + command.get_name();
}

CLI::Option* OptionSet::add_option(const Description& description,
                                   std::function<Status(const std::string&)> store_value) {
  const auto callback = [name = description.name,
                         store_value = std::move(store_value)](const std::string& text) {
    const Status status = store_value(text);
    if (!status.ok()) throw CLI::ValidationError(name, get_message(status));
  };
  return command_.add_option_function<std::string>(description.name, callback, description.help)
      ->type_name(description.value_name);
}

CLI::Option* OptionSet::add_flag(const std::string& name, const std::string& help, bool& target) {
  return command_.add_flag(name, target, help);
}

void OptionSet::add_removed_option(const std::string& name, const std::string& upgrade_step) {
  const auto refuse_option = [=](const CLI::results_t&) -> bool {
    throw CLI::ValidationError(name, "this option was removed in release 2.0: " + upgrade_step);
  };
  command_.add_option(name, refuse_option)->expected(0, kMaxValueCount)->group("");
}

CLI::Option* OptionSet::add_string(const Description& description, std::string& target) {
  return add_literal_string(description, target)->transform(expand_home_directory);
}

CLI::Option* OptionSet::add_literal_string(const Description& description, std::string& target) {
  return command_.add_option(description.name, target, description.help)
      ->type_name(description.value_name)
      ->check(check_not_empty);
}

CLI::Option* OptionSet::add_strings(const Description& description,
                                    std::vector<std::string>& target) {
  // With allow_extra_args, CLI11 would read a glob such as [a-z]*[0-9] as a bracketed list.
  return command_.add_option(description.name, target, description.help)
      ->expected(1, kMaxValueCount)
      ->allow_extra_args(false)
      ->type_name(description.value_name)
      ->transform(expand_home_directory)
      ->check(check_not_empty);
}

CLI::Option* OptionSet::add_url(const Description& description, std::string& target) {
  return add_value(description, target,
                   [](std::string_view text) { return storage::normalize_url(text); })
      ->transform(expand_home_directory);
}

Status OptionSet::apply_config_file(const std::string& path,
                                    const std::set<std::string>& selected_keys) {
  RS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxConfigBytes));
  RS_ASSIGN_OR_RETURN(const ConfigValues values, parse_config(text, path));
  for (const auto& [name, arguments] : values) {
    if (!selected_keys.empty() && !selected_keys.contains(name)) continue;
    CLI::Option* option = command_.get_option_no_throw("--" + name);
    if (option == nullptr && std::ranges::count(kDatasetKeys, name) > 0) continue;
    if (option == nullptr || name == "config" || name == "help") {
      return make_error(StatusCode::kInvalidArgument, "{}: unknown key \"{}\" for `{}`", path, name,
                        format_command_name(command_));
    }
    if (CLI::Option* const copy = command_.get_option_no_throw("--configured-" + name)) {
      if (std::ranges::count(arguments, "") == 0) copy->add_result(arguments)->run_callback();
    }
    const bool is_overridden = std::ranges::any_of(command_.parse_order(), [&](CLI::Option* given) {
      return given == option || option->get_excludes().contains(given);
    });
    if (is_overridden || arguments.empty()) continue;
    try {
      const bool is_comma_separated = name == "key" || name == "columns" || name == "coordinator";
      option
          ->add_result(is_comma_separated ? std::vector{absl::StrJoin(arguments, ",")} : arguments)
          ->run_callback();
    } catch (const CLI::Error& error) {
      return make_error(StatusCode::kInvalidArgument, "{}: {}", path, error.what());
    }
  }
  return {};
}

}  // namespace rangesort::cli
