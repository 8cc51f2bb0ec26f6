#include "worker/verify_task.h"

#include <algorithm>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/sizes.h"
#include "input/input_errors.h"
#include "output/checksum_staging.h"
#include "output/source_column.h"
#include "proto/record_sizes.h"
#include "storage/extents.h"
#include "storage/gateway_reply.h"
#include "storage/object_storage.h"
#include "storage/posix_listing.h"
#include "storage/throttling.h"
#include "storage/url.h"
#include "tools/scan_task.h"
#include "worker/failure_cause.h"

namespace rangesort::worker {
namespace {

// A larger request saves no time, and reports its progress later. Smaller ones are whole MiB too,
// because a store reads and verifies whole blocks of that size.
constexpr uint64_t kMaxReadBytes = 32 * kMiB;

// The store has accepted this object, so a refused request for its attributes is an outage.
Result<proto::InputFile> pin_accepted_file(const std::string& url) {
  Result<proto::InputFile> file = storage::pin_file(url);
  const Status& status = file.status();
  if (is_s3_url(url) && (absl::IsInvalidArgument(status) || absl::IsUnimplemented(status) ||
                         absl::IsResourceExhausted(status))) {
    return storage::mark_gateway_reply(change_error_code(status, StatusCode::kUnavailable));
  }
  return file;
}

// Compares the bytes as they are stored, without decoding them.
Status verify_stored_bytes(storage::Storage& storage, const proto::InputFile& file,
                           const proto::RangeFile& expected, uint64_t block_bytes,
                           std::span<std::byte> buffer, TaskContext& context) {
  output::BlockHasher hasher(block_bytes);
  context.set_remaining_bytes(file.size_bytes());
  buffer = buffer.first(std::min(buffer.size() / kMiB * kMiB, kMaxReadBytes));
  for (uint64_t offset = 0; offset < file.size_bytes();) {
    const std::span<std::byte> part =
        buffer.first(std::min(buffer.size(), file.size_bytes() - offset));
    size_t hashed_bytes = 0;
    const auto hash_filled_bytes = [&](size_t filled_bytes) {
      if (filled_bytes <= hashed_bytes) return;  // The read has started over.
      hasher.add_bytes(part.first(filled_bytes).subspan(std::exchange(hashed_bytes, filled_bytes)));
    };
    RS_RETURN_IF_ERROR(
        storage.read_range(storage::make_file_info(file), offset, part, hash_filled_bytes));
    hash_filled_bytes(part.size());
    RS_RETURN_IF_ERROR(context.add_progress(part.size()));
    offset += part.size();
  }
  const uint64_t checksum = hasher.compute_digest();
  if (checksum == expected.stored_checksum()) return {};
  return make_path_error(
      StatusCode::kDataLoss, expected.url(),
      "the stored bytes of path={} have checksum={:016x}, expected checksum={:016x}",
      expected.url(), checksum, expected.stored_checksum());
}

// Decodes the file, and compares the checksums of its records.
Status verify_records(const proto::VerifyTask& task, proto::InputFile file, uint64_t block_bytes,
                      std::span<std::byte> buffer, TaskContext& context) {
  const proto::RangeFile& expected = task.file();
  const uint32_t record_size = task.format().record_size();
  if (task.compression() != proto::COMPRESSION_NONE) {
    file.set_compression(proto::COMPRESSION_ZSTD);
    file.set_compressed_bytes(file.size_bytes());
  }
  file.set_size_bytes(proto::get_record_bytes(expected, record_size));
  proto::ScanTask scan;
  *scan.add_extents() = storage::make_extent(file, 0, file.size_bytes());
  scan.set_record_size(record_size);
  scan.set_block_bytes(block_bytes);
  proto::TaskResult result;
  RS_RETURN_IF_ERROR(tools::execute_scan_task(
      scan, buffer, {}, result, std::bind_front(&TaskContext::set_progress, &context)));
  const proto::ScanSummary& found = result.scans(0);
  if (!found.corruption().empty()) {
    return make_path_error(StatusCode::kDataLoss, expected.url(), "{}", found.corruption());
  }
  // The scan takes each byte of text for a record.
  if ((found.checksum() == expected.checksum() || task.format().has_text_format()) &&
      (!expected.has_block_digest() || found.block_digest() == expected.block_digest())) {
    return {};
  }
  return make_path_error(StatusCode::kDataLoss, expected.url(),
                         "path={} has checksum={:016x} block_digest={:016x}, expected "
                         "checksum={:016x} block_digest={:016x}",
                         expected.url(), found.checksum(), found.block_digest(),
                         expected.checksum(), expected.block_digest());
}

Status verify_range_file(storage::Storage& storage, const proto::VerifyTask& task,
                         std::span<std::byte> buffer, TaskContext& context) {
  const proto::RangeFile& expected = task.file();
  const uint32_t record_size = task.format().record_size();
  const uint64_t content_bytes = proto::get_record_bytes(expected, record_size);
  const uint64_t stored_bytes =
      task.compression() == proto::COMPRESSION_NONE ? content_bytes : expected.stored_bytes();
  RS_ASSIGN_OR_RETURN(const proto::InputFile file, pin_accepted_file(expected.url()));
  if (file.size_bytes() != stored_bytes) {
    return make_path_error(StatusCode::kDataLoss, file.url(),
                           "path={} has size_bytes={}, expected size_bytes={}", file.url(),
                           file.size_bytes(), stored_bytes);
  }
  const uint64_t block_bytes = output::get_block_bytes(record_size);
  RS_RETURN_IF_ERROR(
      expected.has_stored_checksum()
          ? verify_stored_bytes(storage, file, expected, block_bytes, buffer, context)
          : verify_records(task, file, block_bytes, buffer, context));
  if (!expected.has_block_checksums_url()) return {};
  return output::verify_staged_checksums(storage, expected,
                                         output::get_checksum_bytes(expected, record_size));
}

// Reads the files at their present versions, which the commit compares afterwards.
Status verify_files(storage::Storage& storage, const proto::VerifyTask& task,
                    std::span<std::byte> buffer, TaskContext& context) {
  RS_RETURN_IF_ERROR(inject_fault("verify.start", task.file().url()));
  proto::SourceColumnFile column = task.file().sources();
  if (column.url().empty()) return verify_range_file(storage, task, buffer, context);
  column.clear_version();
  const std::span<std::byte> column_buffer =
      take_prefix(buffer, round_up(buffer.size() / 16, kPageBytes));
  return run_in_parallel(2, 2, [&](size_t index, size_t) {
    return index == 0 ? verify_range_file(storage, task, buffer, context)
                      : output::verify_source_column(column, column_buffer);
  });
}

// MinIO answers a GET of a corrupt object as in an outage, so only other requests show the
// difference. POSIX has no marker file, and its lasting I/O errors are not kUnavailable.
bool is_damage(storage::Storage& storage, const std::string& url, const Status& error) {
  if (!absl::IsUnavailable(error)) {
    const bool is_refused_request =
        is_s3_url(url) && (absl::IsInvalidArgument(error) || absl::IsUnimplemented(error)) &&
        !input::is_malformed_input(error);
    return !is_refused_request && !absl::IsPermissionDenied(error) &&
           !absl::IsResourceExhausted(error);
  }
  if (storage::is_throttled(error) || storage::is_gateway_reply_error(error)) return false;
  const std::string marker_url =
      storage::join_url(storage::get_parent_url(url), storage::kUnfinishedMarkerName);
  return storage.read_file(marker_url, 0).ok() && storage.get_file_info(url).ok();
}

}  // namespace

Status execute_verify_task(const proto::VerifyTask& task, TaskArena& arena, TaskContext& context) {
  const std::string& url = task.file().url();
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage,
                      attach_failure_cause(storage::get_storage(url), ErrorSource::kOutput));
  RS_ASSIGN_OR_RETURN(const TaskArena::Lease lease,
                      arena.acquire_memory(context.get_memory().memory_bytes,
                                           TaskArena::Priority::kHigh, context.get_stop_token()));
  context.set_activity(Activity::kInputRead);
  Status status = verify_files(*storage, task, lease->get_span(), context);
  if (status.ok() || !is_damage(*storage, url, status)) {
    return attach_failure_cause(std::move(status), ErrorSource::kOutput);
  }
  // The staging directory has the job's id in its name, and so is the marker of its files. The file
  // is read last, since the directory may have just returned.
  if (const std::string staging_url = storage::get_parent_url(url);
      absl::IsNotFound(status) && !is_s3_url(url) && get_attached_path(status) == url &&
      (!storage::inspect_path(staging_url).error.ok() || storage->get_file_info(url).ok())) {
    status = attach_path(std::move(status), staging_url);
  }
  proto::TaskFailure failure;
  failure.set_cause(proto::TaskFailure::INPUT_UNREADABLE);
  return attach_failure(std::move(status), failure);
}

}  // namespace rangesort::worker
