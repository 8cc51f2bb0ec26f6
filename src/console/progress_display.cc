#include "console/progress_display.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/control_characters.h"
#include "base/units.h"
#include "console/console.h"

namespace rangesort::console {
namespace {

constexpr auto kPlainLineInterval = std::chrono::seconds(5);
constexpr auto kRedrawInterval = std::chrono::milliseconds(100);
constexpr int kBarWidth = 20;
constexpr const char* kEraseLine = "\r\033[K";

size_t get_terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

bool supports_redrawing() {
  const char* terminal = std::getenv("TERM");
  return ::isatty(STDERR_FILENO) == 1 && (terminal == nullptr || std::string(terminal) != "dumb");
}

}  // namespace

std::string format_progress(const Progress& progress, int bar_width) {
  const double fraction = std::clamp(progress.fraction, 0.0, 1.0);
  std::string line = fmt::format("{:<6} ", progress.phase);
  if (bar_width > 0) {
    const std::string filled(static_cast<size_t>(fraction * bar_width), '#');
    line += fmt::format("[{:-<{}}] ", filled, bar_width);
  }
  line += fmt::format("{:3}%", static_cast<int>(fraction * 100));
  if (progress.bytes_per_second && fraction > 0) {
    line += fmt::format("  {:.2f} GB/s", *progress.bytes_per_second / 1e9);
  }
  if (progress.remaining_seconds) {
    line += fmt::format("  {} left", format_duration(std::max(0.0, *progress.remaining_seconds)));
  }
  if (!progress.detail.empty()) line += "  " + progress.detail;
  return line;
}

void print_above_progress(std::string_view message) {
  if (!record_diagnostic_line(message)) return;
  const std::string line = escape_control_characters(message) + "\n";
  std::fputs((supports_redrawing() ? kEraseLine + line : line).c_str(), stderr);
}

void print_warning(const std::string& message) { print_above_progress("warning: " + message); }

ProgressDisplay::ProgressDisplay() : is_terminal_(supports_redrawing()) {}

void ProgressDisplay::show_progress(const Progress& progress) {
  const auto now = std::chrono::steady_clock::now();
  const auto interval = is_terminal_ ? kRedrawInterval : kPlainLineInterval;
  if (progress.phase == last_phase_ && now - last_output_time_ < interval) return;
  last_phase_ = progress.phase;
  last_output_time_ = now;
  if (!is_terminal_) return print_diagnostic_line(format_progress(progress, 0));
  // A line that wrapped could not be erased.
  const std::string line = format_progress(progress, kBarWidth).substr(0, get_terminal_width() - 1);
  std::fputs((kEraseLine + line).c_str(), stderr);
  is_bar_visible_ = true;
}

void ProgressDisplay::erase_bar() {
  if (is_bar_visible_) std::fputs(kEraseLine, stderr);
  is_bar_visible_ = false;
}

}  // namespace rangesort::console
