#include "worker/input_memory.h"

#include <algorithm>

#include "input/input_errors.h"
#include "proto/input_file.h"

namespace rangesort::worker {
namespace {

// What a task needs beside its decoder: staging, buffers, and records for a merge of 16 chunks.
constexpr uint64_t kMinRecordAndBufferBytes = 4 * kMiB;

// The window of 2 MiB that zstd has up to level 8. Until a file needs more, the rest of
// proto::kOrdinaryDecoderBytes makes the requests for compressed bytes larger.
constexpr uint64_t kInitialDecoderBytes = 2 * kMiB + 512 * kKiB;

// Reducers that wait for a map's run keep their output buffers, which are less than a third.
uint64_t get_max_task_bytes(uint64_t arena_bytes) {
  return arena_bytes / (3 * kPageBytes) * (2 * kPageBytes);
}

Status make_arena_error(const Status& window_error, uint64_t task_bytes, uint64_t arena_bytes) {
  const uint64_t required_bytes = divide_rounding_up(task_bytes, 2 * kPageBytes) * 3 * kPageBytes;
  proto::TaskFailure failure;
  failure.set_cause(proto::TaskFailure::ARENA_TOO_SMALL);
  failure.set_required_arena_bytes(required_bytes);
  const Status error = make_error(
      window_error.code(),
      "{}, too many for arena_bytes={}; raise --memory to {}MiB on one worker, or compress with a "
      "smaller window",
      get_message(window_error), arena_bytes, find_min_worker_memory(required_bytes) / kMiB);
  return attach_failure(attach_path(error, get_attached_path(window_error)), failure);
}

bool is_record_above_memory(const Status& status) {
  if (status.ok()) return false;
  const proto::TaskFailure failure = make_task_failure(status);
  return failure.has_text_part() && failure.required_arena_bytes() > 0;
}

}  // namespace

Status execute_with_input_memory(const storage::ExtentList& extents, TaskArena& arena,
                                 const TaskContext& context,
                                 const std::function<Status(const InputMemory&)>& read_input,
                                 const std::function<Status()>& before_growth) {
  const uint64_t share_bytes = context.get_memory().memory_bytes;
  const uint64_t decompression_bytes =
      storage::has_compressed_file(extents) ? proto::get_decompression_bytes(share_bytes) : 0;
  const bool has_zstd = std::ranges::any_of(extents, [](const proto::Extent& extent) {
    return extent.file().compression() == proto::COMPRESSION_ZSTD;
  });
  uint64_t record_bytes = share_bytes - decompression_bytes;
  const uint64_t min_buffer_bytes = proto::get_compressed_buffer_bytes(share_bytes);
  const uint64_t share_decoder_bytes = has_zstd ? decompression_bytes - min_buffer_bytes : 0;
  uint64_t decoder_bytes = std::min(kInitialDecoderBytes, share_decoder_bytes);
  uint64_t buffer_bytes = decompression_bytes - decoder_bytes;
  while (true) {
    RS_ASSIGN_OR_RETURN(TaskArena::Lease lease,
                        arena.acquire_memory(record_bytes + buffer_bytes + decoder_bytes,
                                             TaskArena::Priority::kHigh, context.get_stop_token()));
    const std::span<std::byte> memory = lease->get_span();
    Status status =
        read_input({memory.first(record_bytes),
                    {memory.subspan(record_bytes, buffer_bytes), memory.last(decoder_bytes)}});
    const uint64_t max_bytes = get_max_task_bytes(arena.get_size());
    if (is_record_above_memory(status)) {
      const uint64_t usable_bytes =
          std::min(share_bytes, max_bytes - std::min(max_bytes, buffer_bytes + decoder_bytes));
      if (usable_bytes <= record_bytes) return status;
      record_bytes = usable_bytes;
      lease.reset();
      if (before_growth) RS_RETURN_IF_ERROR(before_growth());
      continue;
    }
    const std::optional<uint64_t> required_bytes = input::get_required_decoder_bytes(status);
    if (required_bytes.value_or(0) <= decoder_bytes) return status;
    lease.reset();
    buffer_bytes = std::min(buffer_bytes, min_buffer_bytes);
    if (*required_bytes <= share_decoder_bytes) {
      decoder_bytes = share_decoder_bytes;
      continue;
    }

    const uint64_t min_bytes = *required_bytes + kMinRecordAndBufferBytes;
    if (min_bytes > max_bytes) return make_arena_error(status, min_bytes, arena.get_size());
    // Geometric growth bounds the number of retries if each file needs a little more.
    decoder_bytes = std::clamp(decoder_bytes + decoder_bytes / 4, *required_bytes,
                               max_bytes - kMinRecordAndBufferBytes);
    decoder_bytes = round_up(decoder_bytes, kPageBytes);
    const uint64_t other_bytes = std::min(record_bytes + buffer_bytes, max_bytes - decoder_bytes);
    buffer_bytes = proto::get_compressed_buffer_bytes(other_bytes);
    record_bytes = other_bytes - buffer_bytes;
    if (before_growth) RS_RETURN_IF_ERROR(before_growth());
  }
}

}  // namespace rangesort::worker
