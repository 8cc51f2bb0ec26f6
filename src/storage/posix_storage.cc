#include "storage/posix_storage.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdio>
#include <limits>

#include "base/fault_injection.h"
#include "base/file_io.h"
#include "base/file_writer.h"
#include "base/page_cache.h"
#include "base/random_id.h"
#include "storage/expected_mounts.h"
#include "storage/posix_access.h"
#include "storage/posix_files.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr int kMaxStaleHandleAttemptCount = 3;

std::string make_temporary_path(const std::string& path) {
  return join_url(get_parent_url(path), fmt::format(".{}.tmp", generate_random_id()));
}

// Repeats `operation`, which opens its file by path, after a stale NFS file handle.
template <typename Operation>
Status retry_stale_handle(const Operation& operation) {
  Status status = operation();
  for (int count = 1; count < kMaxStaleHandleAttemptCount && absl::IsUnavailable(status); ++count) {
    status = operation();
  }
  return status;
}

// O_NONBLOCK keeps a FIFO from blocking the call.
Result<FileDescriptor> open_for_reading(const std::string& path) {
  return open_file(path, O_RDONLY | O_NONBLOCK);
}

// A write sets the file's times when it starts, so a listing may pin the version of a write that is
// still copying. A buffered write holds the inode's lock, which a buffered read need not take, but
// SEEK_DATA does. Beyond the end of the file it searches nothing, and fails with ENXIO.
void wait_for_running_write(const FileDescriptor& descriptor) {
  ::lseek(descriptor.get(), std::numeric_limits<off_t>::max(), SEEK_DATA);
}

// A store through a shared mapping sets the file's times only if its page is clean. After the
// writeback, any change of these bytes therefore changes the version. Errors are the writer's.
void write_back_dirty_pages(const FileDescriptor& descriptor, uint64_t offset, size_t size_bytes) {
  ::sync_file_range(
      descriptor.get(), offset, size_bytes,
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
}

class PosixPendingFile final : public BufferedPendingFile {
 public:
  PosixPendingFile(std::string path, std::string temporary_path, std::optional<uint64_t> size_bytes,
                   std::unique_ptr<FileWriter> writer)
      : path_(std::move(path)),
        temporary_path_(std::move(temporary_path)),
        size_bytes_(size_bytes),
        writer_(std::move(writer)) {}

  ~PosixPendingFile() override {
    writer_.reset();
    ::unlink(temporary_path_.c_str());
  }

  Result<std::span<std::byte>> acquire_buffer() override {
    return writer_->get_stream().acquire_buffer();
  }

  Status append_buffer(size_t size_bytes) override {
    return writer_->get_stream().append_buffer(size_bytes);
  }

  Status finish() override {
    RS_RETURN_IF_ERROR(
        check_written_size(path_, writer_->get_stream().get_size_bytes(), size_bytes_));
    RS_RETURN_IF_ERROR(inject_fault("output.fsync", path_));
    RS_RETURN_IF_ERROR(writer_->close_file(/*make_durable=*/true));
    RS_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(temporary_path_, O_PATH));
    RS_ASSIGN_OR_RETURN(const FileInfo written_file, read_file_info(file, path_));
    RS_RETURN_IF_ERROR(inject_fault("output.rename", path_));
    if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
      return make_errno_error(errno, "rename", path_);
    }
    RS_RETURN_IF_ERROR(inject_fault("output.stat", path_));
    // The rename updates the change time. If the file was replaced or overwritten meanwhile, the
    // version that was written makes the commit notice that.
    RS_ASSIGN_OR_RETURN(const auto renamed_file, find_unchanged_file(file, written_file, path_));
    version_ = renamed_file.value_or(written_file).version;
    RS_RETURN_IF_ERROR(inject_fault("output.sync_directory", path_));
    return sync_directory(get_parent_url(path_));
  }

  Status append_segment(const FileSegment& segment) override {
    // A smaller segment is a single direct write, which preallocation cannot speed up.
    constexpr uint64_t kMinPreallocatedBytes = kMiB;
    if (!size_bytes_ && segment.size_bytes >= kMinPreallocatedBytes) {
      RS_RETURN_IF_ERROR(
          writer_->preallocate_bytes(writer_->get_stream().get_size_bytes(), segment.size_bytes));
    }
    return BufferedPendingFile::append_segment(segment);
  }

  std::string get_version() const override { return version_; }

 private:
  std::string path_;
  std::string temporary_path_;
  std::optional<uint64_t> size_bytes_;
  std::unique_ptr<FileWriter> writer_;
  std::string version_;
};

}  // namespace

Result<FileInfo> PosixStorage::get_file_info(const std::string& url) {
  struct stat attributes {};
  if (stat_uncached(url, attributes) != 0) {
    return make_errno_error(errno == ENOTDIR ? ENOENT : errno, "stat", url);
  }
  if (S_ISDIR(attributes.st_mode)) {
    return make_storage_error(StatusCode::kNotFound, url, "is a directory, expected a file");
  }
  if (!S_ISREG(attributes.st_mode)) {
    return make_storage_error(StatusCode::kInvalidArgument, url, "not a regular file");
  }
  return make_file_info(url, attributes);
}

Status PosixStorage::read_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                                const FillCallback& on_filled) {
  RS_RETURN_IF_ERROR(check_read_bounds(file, offset, buffer.size()));
  RS_RETURN_IF_ERROR(inject_fault("input.read", file.url));
  return retry_stale_handle([&]() -> Status {
    RS_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_for_reading(file.url));
    wait_for_running_write(descriptor);
    write_back_dirty_pages(descriptor, offset, buffer.size());
    Status read_status =
        read_without_caching(descriptor.get(), buffer, offset, file.url, on_filled);
    // A write updates the modification time before the data, so this one check covers changes
    // both before and during the read.
    RS_ASSIGN_OR_RETURN(const FileInfo current, read_file_info(descriptor, file.url));
    RS_RETURN_IF_ERROR(check_pinned_version(file, current));
    return read_status;
  });
}

Result<std::string> PosixStorage::read_file(const std::string& url, uint64_t max_size_bytes) {
  std::string content;
  RS_RETURN_IF_ERROR(retry_stale_handle([&]() -> Status {
    RS_RETURN_IF_ERROR(get_file_info(url).status());
    RS_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_for_reading(url));
    RS_ASSIGN_OR_RETURN(const FileInfo file, read_file_info(descriptor, url));
    RS_RETURN_IF_ERROR(check_size_limit(url, file.size_bytes, max_size_bytes));
    content.resize(file.size_bytes);
    return read_fully(descriptor.get(), std::as_writable_bytes(std::span(content)), 0, url);
  }));
  return content;
}

Result<std::unique_ptr<PendingFile>> PosixStorage::create_pending_file(
    const std::string& url, std::optional<uint64_t> size_bytes, std::span<std::byte> buffer) {
  RS_RETURN_IF_ERROR(inject_fault("output.create", url));
  const std::string temporary_path = make_temporary_path(url);
  RS_ASSIGN_OR_RETURN(std::unique_ptr<FileWriter> writer,
                      FileWriter::create_file(temporary_path, buffer,
                                              {.expected_size_bytes = size_bytes.value_or(0),
                                               .fault_point = "output.write"}));
  return std::make_unique<PosixPendingFile>(url, temporary_path, size_bytes, std::move(writer));
}

Status PosixStorage::create_if_absent(const std::string& url, std::string_view content) {
  const std::string temporary_path = make_temporary_path(url);
  const absl::Cleanup delete_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
  RS_RETURN_IF_ERROR(inject_fault("create.write", url));
  // A staged file keeps its mode in the output, and until then its directory protects it.
  const std::string directory_path = get_parent_url(url);
  const bool is_in_log = get_base_name(get_parent_url(directory_path)) == kDatasetDirectoryName;
  const bool is_shared = is_in_log || is_staging_directory(directory_path);
  const mode_t mode = is_shared ? DEFFILEMODE : S_IRUSR | S_IWUSR;
  RS_RETURN_IF_ERROR(write_new_file(temporary_path, content, mode));
  // Every user of a dataset needs each file of its log, whatever the writer's umask.
  if (is_in_log) admit_directory_readers(temporary_path, directory_path);
  // The write may have gone beneath a mount point. After a later unmount, the link has no source.
  RS_RETURN_IF_ERROR(check_mount(url));
  RS_RETURN_IF_ERROR(inject_fault("create.link", url));
  Status link_status = link_file(temporary_path, url);
  RS_RETURN_IF_ERROR(ignore_already_exists(link_status));
  RS_RETURN_IF_ERROR(inject_fault("create.sync_directory", url));
  RS_RETURN_IF_ERROR(sync_directory(directory_path));
  RS_RETURN_IF_ERROR(inject_fault("create.done", url));
  return link_status;
}

Status PosixStorage::delete_file(const std::string& url) {
  if (::unlink(url.c_str()) == 0 || errno == ENOENT) return {};
  return make_errno_error(errno, "unlink", url);
}

}  // namespace rangesort::storage
