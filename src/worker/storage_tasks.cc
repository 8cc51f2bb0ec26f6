#include "worker/storage_tasks.h"

#include <algorithm>
#include <array>

#include "base/fault_injection.h"
#include "base/s3_url.h"
#include "input/content_digests.h"
#include "input/file_measurement.h"
#include "input/input_reader.h"
#include "proto/input_file.h"
#include "run/block_encoder.h"
#include "storage/extents.h"
#include "tools/generator.h"
#include "tools/scan_task.h"

namespace rangesort::worker {
namespace {

// Generate, scan and digest tasks stream their data, so a larger buffer would only add page faults.
constexpr size_t kMaxStreamBufferBytes = 32 * kMiB;

Status execute_sample_task(const proto::SampleTask& task, std::span<std::byte> memory,
                           TaskContext& context, proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("sample.start"));
  RS_ASSIGN_OR_RETURN(const sort::RecordLayout layout,
                      sort::RecordLayout::parse(task.key(), task.record_size()));
  std::span<std::byte> free_memory = memory;
  input::InputReader reader(task.extents(), free_memory);
  const std::span<std::byte> records =
      take_prefix(free_memory, storage::get_total_bytes(task.extents()));
  context.set_remaining_bytes(reader.get_work_bytes());
  const auto add_progress = [&](uint64_t size_bytes) { return context.add_progress(size_bytes); };
  RS_RETURN_IF_ERROR(reader.read_next(records, add_progress));
  // The records take at most half of the memory, and the reader has finished with its part.
  const std::span<std::byte> workspace = memory.last(get_staging_bytes(memory.size()));
  result.set_stored_fraction(run::estimate_stored_fraction(records, task.record_size(), workspace));
  const size_t record_count = records.size() / task.record_size();
  std::string& keys = *result.mutable_sampled_keys();
  keys.resize(record_count * layout.get_key_size());
  for (size_t index = 0; index < record_count; ++index) {
    layout.normalize_key(&records[index * task.record_size()],
                         reinterpret_cast<std::byte*>(&keys[index * layout.get_key_size()]));
  }
  return absl::OkStatus();
}

Status list_output(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  return storage->list_files(url).status();
}

Status execute_probe_task(const proto::ProbeTask& task) {
  if (proto::get_stored_bytes(task.input()) > 0) {
    std::array<std::byte, 1> first_byte{};
    RS_RETURN_IF_ERROR(attach_failure_cause(storage::read_stored_range(task.input(), 0, first_byte),
                                            ErrorSource::kInput));
  }
  return attach_failure_cause(list_output(task.output_url()), ErrorSource::kOutput);
}

std::span<std::byte> get_stream_buffer(std::span<std::byte> memory) {
  return memory.first(std::min(memory.size(), kMaxStreamBufferBytes));
}

Status execute_digest_task(const proto::DigestTask& task, std::span<std::byte> memory,
                           const tools::ProgressCallback& on_progress, proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("digest.start"));
  input::InputReader reader(task.extents(), memory);
  RS_ASSIGN_OR_RETURN(*result.mutable_digests(),
                      input::compute_extent_digests(task.extents(), reader, task.record_size(),
                                                    get_stream_buffer(memory), on_progress));
  return absl::OkStatus();
}

Status execute_scan_task(const proto::ScanTask& task, std::span<std::byte> memory,
                         const tools::ProgressCallback& on_progress, proto::TaskResult& result) {
  input::InputReader reader(task.extents(), memory);
  result.clear_scans();
  return tools::execute_scan_task(task, reader, get_stream_buffer(memory), result, on_progress);
}

Status execute_measure_task(const proto::MeasureTask& task, std::span<std::byte> memory,
                            const tools::ProgressCallback& on_progress, proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("measure.start"));
  double total_bytes = 0;
  for (const proto::Extent& extent : task.extents())
    total_bytes += extent.file().compressed_bytes();
  const auto report_position = [&](input::StreamPosition position) {
    return on_progress(position.compressed_offset / total_bytes);
  };
  RS_ASSIGN_OR_RETURN(*result.mutable_measurements(),
                      input::measure_files(task, memory, report_position));
  return absl::OkStatus();
}

// Such a file is sent in parts of the buffer's size, which S3 requires to be at least 5 MiB.
bool uploads_compressed_file(const proto::Task& task) {
  return task.generate().compression() != proto::COMPRESSION_NONE &&
         is_s3_url(task.generate().url());
}

Status execute_with_memory(const proto::Task& task, size_t memory_bytes, TaskArena& arena,
                           TaskContext& context, proto::TaskResult& result) {
  RS_ASSIGN_OR_RETURN(
      const TaskArena::Lease lease,
      arena.acquire_memory(memory_bytes, TaskArena::Priority::kHigh, context.get_stop_token()));
  const std::span<std::byte> memory = lease->get_span();
  const auto set_progress = [&](double fraction) { return context.set_progress(fraction); };
  context.set_activity(task.has_generate() ? Activity::kOutputWrite : Activity::kInputRead);
  switch (task.body_case()) {
    case proto::Task::kSample:
      return attach_failure_cause(execute_sample_task(task.sample(), memory, context, result),
                                  ErrorSource::kInput);
    case proto::Task::kGenerate:
      return attach_failure_cause(
          tools::execute_generate_task(
              task.generate(), uploads_compressed_file(task) ? memory : get_stream_buffer(memory),
              set_progress),
          ErrorSource::kOutput);
    case proto::Task::kScan:
      return attach_failure_cause(execute_scan_task(task.scan(), memory, set_progress, result),
                                  ErrorSource::kInput);
    case proto::Task::kDigest:
      return attach_failure_cause(execute_digest_task(task.digest(), memory, set_progress, result),
                                  ErrorSource::kInput);
    case proto::Task::kMeasure:
      return attach_failure_cause(
          execute_measure_task(task.measure(), memory, set_progress, result), ErrorSource::kInput);
    default:
      return make_error(StatusCode::kUnimplemented, "task type={} is not supported",
                        static_cast<int>(task.body_case()));
  }
}

}  // namespace

Status execute_storage_task(const proto::Task& task, TaskArena& arena, TaskContext& context,
                            proto::TaskResult& result) {
  if (task.has_probe()) return execute_probe_task(task.probe());
  const TaskMemory& share = context.get_memory();
  Status status = execute_with_memory(
      task, share.memory_bytes + (uploads_compressed_file(task) ? share.output_buffer_bytes : 0),
      arena, context, result);
  // No plan sizes these two, so a zstd window may exceed their share.
  if (!absl::IsResourceExhausted(status) || !(task.has_measure() || task.has_scan())) return status;
  const uint64_t max_task_bytes = compute_equal_share(arena.get_size(), 1).memory_bytes;
  // A measurement refuses at once what no map of this worker could decompress.
  const uint64_t memory_bytes =
      task.has_scan() ? max_task_bytes : proto::get_max_decompression_bytes(max_task_bytes);
  if (memory_bytes <= share.memory_bytes) return status;
  return execute_with_memory(task, memory_bytes, arena, context, result);
}

}  // namespace rangesort::worker
