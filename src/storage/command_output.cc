#include "storage/command_output.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>

#include "base/file_descriptor.h"
#include "net/socket.h"

namespace rangesort::storage {
namespace {

constexpr const char* kShellPath = "/bin/sh";

// The shell gets its own process group and the default handling of all signals.
Result<pid_t> start_shell(const std::string& command, int output_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  const char* arguments[] = {kShellPath, "-c", command.c_str(), nullptr};
  pid_t process_id = 0;
  const int error_number = ::posix_spawn(&process_id, kShellPath, &actions, &attributes,
                                         const_cast<char**>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_errno_error(error_number, "exec", kShellPath);
  return process_id;
}

Result<std::string> read_pipe(int descriptor, size_t max_size_bytes, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::string output(max_size_bytes + 1, '\0');
  for (size_t offset = 0; offset < output.size();) {
    if (!net::wait_for_socket(descriptor, POLLIN, deadline)) {
      return make_error(StatusCode::kUnavailable, "no result within timeout_seconds={}",
                        timeout.count());
    }
    const ssize_t size_bytes =
        TEMP_FAILURE_RETRY(::read(descriptor, &output[offset], output.size() - offset));
    if (size_bytes < 0) return make_errno_error(errno, "read", "pipe");
    if (size_bytes == 0) return output.substr(0, offset);
    offset += size_bytes;
  }
  return make_error(StatusCode::kInvalidArgument, "its output exceeds max_size_bytes={}",
                    max_size_bytes);
}

}  // namespace

Result<std::string> read_command_output(const std::string& command, size_t max_size_bytes,
                                        std::chrono::seconds timeout) {
  int descriptors[2];
  if (::pipe2(descriptors, O_CLOEXEC) != 0) return make_errno_error(errno, "create", "pipe");
  const FileDescriptor read_end(descriptors[0]);
  RS_ASSIGN_OR_RETURN(const pid_t process_id,
                      start_shell(command, FileDescriptor(descriptors[1]).get()));
  Result<std::string> output = read_pipe(read_end.get(), max_size_bytes, timeout);
  if (!output.ok()) ::kill(-process_id, SIGKILL);
  // A supervisor in this process may reap the shell first. The caller then judges the output alone.
  int wait_status = 0;
  TEMP_FAILURE_RETRY(::waitpid(process_id, &wait_status, 0));
  if (!output.ok() || wait_status == 0) return output;
  return WIFEXITED(wait_status)
             ? make_error(StatusCode::kInvalidArgument, "exit_status={}", WEXITSTATUS(wait_status))
             : make_error(StatusCode::kInvalidArgument, "signal={}", WTERMSIG(wait_status));
}

}  // namespace rangesort::storage
