#include "base/file_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/fault_injection.h"
#include "base/file_io.h"
#include "base/page_cache.h"
#include "base/sizes.h"

namespace rangesort {
namespace {

constexpr size_t kMaxDirectChunkBytes = 2 * kMiB;
// A buffered write is a copy, so the producer makes it while the chunk is in its processor's cache.
constexpr size_t kMaxBufferedChunkBytes = 256 * kKiB;

size_t align_up(size_t size_bytes) { return round_up(size_bytes, kDirectIoAlignmentBytes); }

}  // namespace

Result<std::unique_ptr<FileWriter>> FileWriter::create_file(const std::string& path,
                                                            std::span<std::byte> buffer,
                                                            const FileWriterOptions& options) {
  std::unique_ptr<FileWriter> writer(new FileWriter);
  writer->path_ = path;
  writer->fault_point_ = options.fault_point;
  RS_ASSIGN_OR_RETURN(writer->file_, open_file(path, O_RDWR | O_CREAT | O_EXCL, options.mode));
  const int descriptor = writer->file_.get();
  // A file system without O_DIRECT refuses the flag. On tmpfs it would still be a copy.
  writer->is_direct_ = options.use_direct_io && !is_on_tmpfs(descriptor) &&
                       ::fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
  if (const Status error = writer->preallocate_bytes(0, options.expected_size_bytes); !error.ok()) {
    ::unlink(path.c_str());
    return error;
  }
  const size_t min_chunk_bytes = align_up(options.min_span_bytes);
  const size_t quarter_bytes = (buffer.size() - options.min_span_bytes) / 4 /
                               kDirectIoAlignmentBytes * kDirectIoAlignmentBytes;
  const size_t chunk_bytes = std::max(
      std::min(quarter_bytes, writer->is_direct_ ? kMaxDirectChunkBytes : kMaxBufferedChunkBytes),
      min_chunk_bytes);
  writer->stream_ = std::make_unique<BackgroundWriter>(
      writer->is_direct_ ? buffer : buffer.first(chunk_bytes + options.min_span_bytes),
      BackgroundWriter::Options{chunk_bytes, options.min_span_bytes, writer->is_direct_ ? 2U : 0U},
      [self = writer.get()](uint64_t offset, std::span<std::byte> chunk) {
        return self->write_chunk(offset, chunk);
      });
  return writer;
}

Status FileWriter::preallocate_bytes(uint64_t offset, uint64_t size_bytes) {
  if (!is_direct_ || size_bytes == 0 ||
      ::fallocate(file_.get(), 0, offset, align_up(offset + size_bytes) - offset) == 0 ||
      errno == EOPNOTSUPP) {
    return {};
  }
  return make_errno_error(errno, "fallocate", path_);
}

Status FileWriter::write_chunk(uint64_t offset, std::span<std::byte> chunk) {
  RS_RETURN_IF_ERROR(inject_fault(fault_point_, path_));
  const size_t padded_bytes = is_direct_ ? align_up(chunk.size()) : chunk.size();
  std::memset(chunk.data() + chunk.size(), 0, padded_bytes - chunk.size());
  const std::span<const std::byte> data(chunk.data(), padded_bytes);
  Status status = write_fully(file_.get(), data, offset, path_);
  // CIFS accepts O_DIRECT, and by default refuses each direct write.
  if (is_direct_ && has_error_number(status, EINVAL) && ::fcntl(file_.get(), F_SETFL, 0) == 0) {
    return write_fully(file_.get(), data, offset, path_);
  }
  return status;
}

Status FileWriter::close_file(bool make_durable) {
  RS_RETURN_IF_ERROR(stream_->flush_chunks());
  if (is_direct_ && ::ftruncate(file_.get(), stream_->get_size_bytes()) != 0) {
    return make_errno_error(errno, "ftruncate", path_);
  }
  return close_written_file(std::move(file_), make_durable, path_);
}

}  // namespace rangesort
