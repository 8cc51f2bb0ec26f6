#include "worker/run_object.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "run/block_codec.h"
#include "storage/run_directory.h"
#include "storage/storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::worker {
namespace {

// A request costs a distributed store as much as several megabytes: journal/s3-request-size.md.
constexpr uint64_t kCopiedPartBytes = 32 * kMiB;
// One connection to Amazon S3 carries about 90 MB/s.
constexpr size_t kRequestConcurrency = 4;
constexpr size_t kCopyBufferBytes = 512 * kKiB;  // For each request, outside the arena.
// A smaller buffer of a stream holds one part, which is written while the sorter waits.
constexpr size_t kMinDividedBufferBytes = 3 * kMiB;

std::string make_part_url(const proto::RunObject& object, uint64_t offset) {
  return fmt::format("{}-{}", object.url(), offset / object.part_bytes());
}

Status read_parts(const proto::RunObject& object, uint64_t offset, std::span<std::byte> output) {
  RS_RETURN_IF_ERROR(inject_fault("run_storage.read", object.url()));
  const uint64_t part_bytes = object.part_bytes();
  if (part_bytes == 0 || offset > object.size_bytes() ||
      output.size() > object.size_bytes() - offset) {
    return storage::make_storage_error(StatusCode::kDataLoss, object.url(),
                                       "offset={} length={} exceeds size_bytes={} part_bytes={}",
                                       offset, output.size(), object.size_bytes(), part_bytes);
  }
  if (output.empty()) return {};
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(object.url()));
  const uint64_t end_offset = offset + output.size();
  const uint64_t first_index = offset / part_bytes;
  const auto read_part = [&](size_t index, size_t) {
    const uint64_t part_offset = (first_index + index) * part_bytes;
    const uint64_t begin = std::max(offset, part_offset);
    const uint64_t end = std::min(end_offset, part_offset + part_bytes);
    return storage->read_range({make_part_url(object, part_offset),
                                std::min(part_bytes, object.size_bytes() - part_offset)},
                               begin - part_offset, output.subspan(begin - offset, end - begin));
  };
  return run_in_parallel(divide_rounding_up(end_offset, part_bytes) - first_index,
                         kRequestConcurrency, read_part);
}

}  // namespace

RunObjectWriter::RunObjectWriter(const std::string& directory_url, uint64_t run_name)
    : directory_url_(directory_url) {
  object_.set_url(
      storage::join_url(directory_url, fmt::format("{:016x}-{}", run_name, generate_random_id())));
}

// The job's cleanup deletes the parts that remain.
RunObjectWriter::~RunObjectWriter() {
  const MutexLock lock(&mutex_);
  for (const std::string& url : part_urls_) {
    if (!storage::get_storage(url).value()->delete_file(url).ok()) return;
  }
}

Status RunObjectWriter::write_part(uint64_t offset,
                                   const std::function<Status(const std::string&)>& write) {
  const std::string url = make_part_url(object_, offset);
  RS_RETURN_IF_ERROR(inject_fault("run_storage.write", url));
  if (const MutexLock lock(&mutex_); !has_directory_) {
    RS_RETURN_IF_ERROR(storage::create_run_directory(directory_url_));
    has_directory_ = true;
  }
  RS_RETURN_IF_ERROR(write(url));
  const MutexLock lock(&mutex_);
  part_urls_.push_back(url);
  return {};
}

std::unique_ptr<BackgroundWriter> RunObjectWriter::create_stream(std::span<std::byte> buffer) {
  const size_t thread_count = buffer.size() < kMinDividedBufferBytes ? 0 : 2;
  object_.set_part_bytes((buffer.size() - run::kMaxBlockBytes) / (thread_count + 1) /
                         run::ReadCache::kPageBytes * run::ReadCache::kPageBytes);
  const auto write_chunk = [this](uint64_t offset, std::span<std::byte> chunk) {
    return write_part(offset, [&](const std::string& url) -> Status {
      RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
      return storage::ignore_already_exists(storage->create_if_absent(
          url, {reinterpret_cast<const char*>(chunk.data()), chunk.size()}));
    });
  };
  return std::make_unique<BackgroundWriter>(
      buffer, BackgroundWriter::Options{object_.part_bytes(), run::kMaxBlockBytes, thread_count},
      write_chunk);
}

Status RunObjectWriter::copy_file(uint64_t size_bytes, const run::RangeReader& read_range,
                                  const std::stop_token& stop_token) {
  object_.set_part_bytes(kCopiedPartBytes);
  const auto copy_part = [&](uint64_t offset, const std::string& url) -> Status {
    const uint64_t part_bytes = std::min(kCopiedPartBytes, size_bytes - offset);
    const auto produce_bytes = [&](uint64_t part_offset,
                                   std::span<std::byte> space) -> Result<size_t> {
      if (stop_token.stop_requested()) return absl::CancelledError("the upload was aborted");
      space = space.first(std::min<uint64_t>(space.size(), part_bytes - part_offset));
      RS_RETURN_IF_ERROR(read_range(offset + part_offset, space));
      return space.size();
    };
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
    RS_ASSIGN_OR_RETURN(const AlignedBuffer buffer, AlignedBuffer::allocate(kCopyBufferBytes));
    // Without a size, one last segment is one PUT whatever the size of the buffer.
    RS_ASSIGN_OR_RETURN(const std::unique_ptr<storage::PendingFile> file,
                        storage->create_pending_file(url, std::nullopt, buffer.get_span()));
    RS_RETURN_IF_ERROR(file->append_segment({part_bytes, produce_bytes, stop_token, true}));
    return file->finish();
  };
  return run_in_parallel(divide_rounding_up(size_bytes, kCopiedPartBytes), kRequestConcurrency,
                         [&](size_t index, size_t) {
                           const uint64_t offset = index * kCopiedPartBytes;
                           return write_part(offset, std::bind_front(copy_part, offset));
                         });
}

proto::RunObject RunObjectWriter::finish_object(uint64_t size_bytes) {
  const MutexLock lock(&mutex_);
  part_urls_.clear();
  object_.set_size_bytes(size_bytes);
  return object_;
}

run::RemoteFile open_run_object(const proto::RunObject& object) {
  struct FirstError {
    Mutex mutex;
    Status status ABSL_GUARDED_BY(mutex);
  };
  const auto read_range = [object, error = std::make_shared<FirstError>()](
                              uint64_t offset, std::span<std::byte> output) {
    if (const MutexLock lock(&error->mutex); !error->status.ok()) return error->status;
    Status status = read_parts(object, offset, output);
    if (absl::IsUnavailable(status)) status = change_error_code(status, StatusCode::kAborted);
    const MutexLock lock(&error->mutex);
    error->status.Update(status);
    return status;
  };
  return {object.url(), object.size_bytes(), read_range};
}

bool is_damage(const Status& error) {
  return absl::IsNotFound(error) || absl::IsDataLoss(error) || absl::IsFailedPrecondition(error) ||
         absl::IsOutOfRange(error);
}

}  // namespace rangesort::worker
