#pragma once

#include <sys/types.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string>

#include "base/background_writer.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace rangesort {

struct FileWriterOptions {
  // Bypasses the page cache where the file system supports O_DIRECT and is not tmpfs.
  bool use_direct_io = true;
  // The least space that acquire_buffer returns. At most a quarter of the buffer.
  size_t min_span_bytes = size_t{64} * 1024;
  // If known, a bound of the final size; preallocation lets direct writes run concurrently.
  uint64_t expected_size_bytes = 0;
  // Passed to inject_fault before each write.
  std::string fault_point;
  // The file's permissions, before the umask.
  mode_t mode = 0666;
};

// Writes a new local file sequentially in aligned chunks, whatever the sizes of the appends.
// Direct writes proceed in the background. Not thread-safe. Never deletes the file.
class FileWriter {
 public:
  // Creates `path`, which must not exist. `buffer` is page-aligned, at least 64 KiB, and outlives
  // the result.
  static Result<std::unique_ptr<FileWriter>> create_file(const std::string& path,
                                                         std::span<std::byte> buffer,
                                                         const FileWriterOptions& options);

  // Offers acquire_buffer, append_buffer, append_copy and get_size_bytes.
  BackgroundWriter& get_stream() { return *stream_; }

  // Does for a part of the file what expected_size_bytes does for the whole.
  Status preallocate_bytes(uint64_t offset, uint64_t size_bytes);

  // Writes the remaining bytes, calls fsync if `make_durable`, and closes the file.
  Status close_file(bool make_durable);

 private:
  FileWriter() = default;
  Status write_chunk(uint64_t offset, std::span<std::byte> chunk);

  std::string path_;
  std::string fault_point_;
  FileDescriptor file_;
  bool is_direct_ = false;
  std::unique_ptr<BackgroundWriter> stream_;
};

}  // namespace rangesort
