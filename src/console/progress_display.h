#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

namespace rangesort::console {

struct Progress {
  std::string phase;
  double fraction = 0;  // Of the whole operation, from 0 to 1.
  std::optional<double> bytes_per_second;
  std::optional<double> remaining_seconds;
  std::string detail;
};

// Returns a line such as "map     42%  1.25 GB/s  12.0s left  DETAIL", with a bar of `bar_width`
// cells after the phase unless that is 0.
std::string format_progress(const Progress& progress, int bar_width);

// Writes a line to standard error, over any progress bar. Thread-safe.
void print_above_progress(std::string_view message);

// Writes "warning: MESSAGE" likewise.
void print_warning(const std::string& message);

// Shows progress on standard error: one redrawn line on a terminal; elsewhere a plain line for
// each new phase and otherwise every few seconds. Not thread-safe.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay() { erase_bar(); }

  void show_progress(const Progress& progress);
  void erase_bar();

 private:
  bool is_terminal_;
  bool is_bar_visible_ = false;
  std::string last_phase_;
  std::chrono::steady_clock::time_point last_output_time_;
};

}  // namespace rangesort::console
