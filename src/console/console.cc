#include "console/console.h"

#include <absl/strings/ascii.h>
#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <optional>
#include <set>
#include <utility>

#include "base/control_characters.h"
#include "base/mutex.h"
#include "base/refusal_reason.h"
#include "monitoring/status_json.h"

namespace rangesort::console {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

// Requires: `text` is valid UTF-8.
size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, Utf8::is_lead);
}

void write_line(std::FILE* stream, std::string line) {
  line += '\n';
  std::fwrite(line.data(), 1, line.size(), stream);
}

class DiagnosticRounds {
 public:
  void start_round() {
    const MutexLock lock(&mutex_);
    previous_lines_ = std::exchange(lines_, {});
  }

  bool add_line(const std::string& line) {
    const MutexLock lock(&mutex_);
    return !previous_lines_ || (lines_.insert(line).second && !previous_lines_->contains(line));
  }

 private:
  Mutex mutex_;
  std::set<std::string> lines_ ABSL_GUARDED_BY(mutex_);
  std::optional<std::set<std::string>> previous_lines_ ABSL_GUARDED_BY(mutex_);
};

DiagnosticRounds& get_diagnostic_rounds() {
  static auto* const rounds = new DiagnosticRounds;
  return *rounds;
}

}  // namespace

ExitStatus get_exit_status(const Status& status) {
  if (get_attached_reason(status) == kReasonDrainIncomplete) return ExitStatus::kDrainIncomplete;
  switch (status.code()) {
    case StatusCode::kOk:
      return ExitStatus::kSuccess;
    case StatusCode::kInvalidArgument:
    case StatusCode::kNotFound:
    case StatusCode::kAlreadyExists:
    case StatusCode::kUnauthenticated:
    case StatusCode::kUnimplemented:
      return ExitStatus::kInvalidUsage;
    case StatusCode::kUnavailable:
    case StatusCode::kDeadlineExceeded:
    case StatusCode::kCancelled:
      return ExitStatus::kUnknown;
    default:
      return ExitStatus::kFailure;
  }
}

void print_output_line(std::string_view line) {
  write_line(stdout, escape_control_characters(line));
}

void print_diagnostic_line(std::string_view line) {
  if (record_diagnostic_line(line)) write_line(stderr, escape_control_characters(line));
}

void start_diagnostic_round() { get_diagnostic_rounds().start_round(); }

bool record_diagnostic_line(std::string_view line) {
  return get_diagnostic_rounds().add_line(std::string(line));
}

void print_json(const nlohmann::ordered_json& value) {
  write_line(stdout, value.dump(-1, ' ', /*ensure_ascii=*/true,
                                nlohmann::ordered_json::error_handler_t::replace));
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const std::vector<std::string>& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] =
          std::max(widths[column], count_code_points(escape_control_characters(row[column])));
    }
  }
  for (const std::vector<std::string>& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = escape_control_characters(row[column]);
      line += cell + std::string(widths[column] + 2 - count_code_points(cell), ' ');
    }
    absl::StripTrailingAsciiWhitespace(&line);
    write_line(stdout, line);
  }
}

Status flush_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  if (errno == EPIPE) {
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
  }
  return make_error(StatusCode::kInternal, "write to standard output failed: {}",
                    std::strerror(errno));
}

Status write_output(std::string_view data) {
  std::fwrite(data.data(), 1, data.size(), stdout);
  return flush_output();
}

nlohmann::ordered_json convert_error_to_json(const Status& status) {
  proto::JobError error;
  error.set_code(absl::AsciiStrToLower(absl::StatusCodeToString(status.code())));
  error.set_message(get_message(status));
  error.set_path(get_attached_path(status));
  error.set_retryable(get_exit_status(status) == ExitStatus::kUnknown);
  error.set_reason(get_attached_reason(status));
  return error;
}

ExitStatus report_error(const Status& status, bool json) {
  // A search for late files usually finds none, so that refusal is not printed as an error.
  const bool is_notice = get_attached_reason(status) == kReasonAllSorted;
  print_diagnostic_line((is_notice ? "notice: " : "rangesort: ") + get_message(status));
  if (json) print_json({{"error", convert_error_to_json(status)}});
  return get_exit_status(status);
}

}  // namespace rangesort::console
