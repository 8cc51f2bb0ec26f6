#include "cli/sort_streams.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "console/progress_display.h"
#include "launcher/sort_directories.h"
#include "output/output_reader.h"

namespace rangesort::cli {
namespace {

using client::kStandardStreamName;

// The most that Linux grants by default. The usual 64 KiB cost a context switch each.
constexpr int kPipeBytes = kMiB;
constexpr int kStopPollMs = 100;

// Sets `errno` if it fails.
bool try_write_all(int descriptor, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor, bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) return false;
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
  return true;
}

Status check_options(const CommandOptions& options, ptrdiff_t input_count, bool has_output) {
  if (input_count > 1) return absl::InvalidArgumentError("--input - is given twice");
  if (has_output && options.client.json) {
    return absl::InvalidArgumentError("--output - excludes --json");
  }
  if (has_output && options.job.max_bad_record_count > 0) {
    return absl::InvalidArgumentError(
        "--output - excludes --max-bad-records, whose records need an output directory");
  }
  if (has_output && options.job.compression != proto::COMPRESSION_NONE) {
    return absl::InvalidArgumentError("--output - excludes --compression: pipe it to a compressor");
  }
  return {};
}

}  // namespace

SortStreams::~SortStreams() { delete_directory(); }

void SortStreams::delete_directory() {
  std::error_code error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, error);
  if (error) console::print_warning(fmt::format("path={}: {}", directory_, error.message()));
}

Status SortStreams::replace_streams(CommandOptions& options) {
  client::JobOptions& job = options.job;
  const ptrdiff_t input_count = std::ranges::count(job.input_urls, kStandardStreamName);
  const bool has_output = job.output_url == kStandardStreamName;
  if (input_count == 0 && !has_output) return {};
  RS_RETURN_IF_ERROR(check_options(options, input_count, has_output));
  const std::vector<std::string>& scratch = options.worker.scratch_directories;
  const std::string parent = scratch.empty() ? launcher::get_temporary_directory() : scratch[0];
  std::error_code ignored_error;  // mkdtemp reports it.
  std::filesystem::create_directories(parent, ignored_error);
  std::string directory = parent + "/rangesort-streams-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) return make_errno_error(errno, "mkdtemp", directory);
  directory_ = directory;
  if (has_output) job.output_url = output_path_ = directory_ + "/stdout";
  const std::string input_path = directory_ + "/stdin";
  std::ranges::replace(job.input_urls, kStandardStreamName, input_path);
  // Invalid options must not consume the input.
  RS_ASSIGN_OR_RETURN(const proto::JobRequest request, client::make_job_request(job));
  if (input_count > 0) {
    if (request.has_text_format() && job.input_format.empty()) {
      return absl::InvalidArgumentError("--input - has no extension: set --input-format");
    }
    options.restart = true;  // The input of an unfinished job is gone.
    RS_RETURN_IF_ERROR(copy_input(input_path));
  }
  if (!has_output) return {};
  output_descriptor_ = FileDescriptor(::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0));
  if (output_descriptor_.is_open() && ::dup2(STDERR_FILENO, STDOUT_FILENO) >= 0) return {};
  return make_errno_error(errno, "dup", "standard output");
}

Status SortStreams::copy_input(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_errno_error(errno, "open", path);
  ::fcntl(STDIN_FILENO, F_SETPIPE_SZ, kPipeBytes);  // Fails harmlessly unless it is a pipe.
  std::vector<std::byte> buffer(kPipeBytes);
  while (true) {
    pollfd input = {.fd = STDIN_FILENO, .events = POLLIN};
    const bool is_ready = ::poll(&input, 1, kStopPollMs) > 0;
    RS_RETURN_IF_ERROR(stop_.get_stop_reason());
    if (!is_ready) continue;
    const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size == 0) return {};
    if (size < 0) return make_errno_error(errno, "read", "standard input");
    if (!try_write_all(file.get(), std::span(buffer).first(size))) {
      return make_errno_error(errno, "write", path);
    }
  }
}

Status SortStreams::print_output() {
  RS_ASSIGN_OR_RETURN(const auto reader, output::OutputReader::open(output_path_));
  const int descriptor = output_descriptor_.get();
  ::fcntl(descriptor, F_SETPIPE_SZ, kPipeBytes);
  const auto print_bytes = [&](std::span<const std::byte> bytes) {
    if (try_write_all(descriptor, bytes)) return stop_.get_stop_reason();
    if (errno != EPIPE) return make_errno_error(errno, "write", "standard output");
    delete_directory();
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
    return absl::CancelledError("standard output is closed");
  };
  if (const auto& text = reader.get_outputs()[0].manifest.text) {
    RS_RETURN_IF_ERROR(print_bytes(std::as_bytes(std::span(text->header))));
  }
  return reader.read_records(
      {}, [&](const output::RecordChunk& chunk) { return print_bytes(chunk.records); });
}

}  // namespace rangesort::cli
