#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "cli/command_line.h"

int main(int argument_count, char** arguments) {
  // A data file must not get the number of a closed standard stream, and log lines with it.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
  // Failed writes return EPIPE and EFBIG instead.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return static_cast<int>(
      rangesort::cli::run_command_line({arguments + 1, arguments + argument_count}));
}
