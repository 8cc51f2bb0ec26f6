#include "worker/storage_tasks.h"

#include <algorithm>
#include <array>

#include "base/fault_injection.h"
#include "input/content_digests.h"
#include "storage/extents.h"
#include "tools/generator.h"
#include "tools/scan_task.h"

namespace rangesort::worker {
namespace {

// Generate, scan and digest tasks stream their data, so a larger buffer would only add page faults.
constexpr size_t kMaxStreamBufferBytes = 32 * kMiB;

Status execute_sample_task(const proto::SampleTask& task, std::span<std::byte> slot,
                           proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("sample.start"));
  RS_ASSIGN_OR_RETURN(const sort::RecordLayout layout,
                      sort::RecordLayout::parse(task.key(), task.record_size()));
  const std::span<std::byte> records = take_prefix(slot, storage::get_total_bytes(task.extents()));
  RS_RETURN_IF_ERROR(storage::read_extents(task.extents(), 0, records));
  const size_t record_count = records.size() / task.record_size();
  std::string& keys = *result.mutable_sampled_keys();
  keys.resize(record_count * layout.get_key_size());
  for (size_t index = 0; index < record_count; ++index) {
    layout.normalize_key(&records[index * task.record_size()],
                         reinterpret_cast<std::byte*>(&keys[index * layout.get_key_size()]));
  }
  return absl::OkStatus();
}

Status execute_probe_task(const proto::ProbeTask& task, TaskContext& context) {
  if (task.input().size_bytes() > 0) {
    context.set_activity(Activity::kInputRead);
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(task.input().url()));
    std::array<std::byte, 1> first_byte{};
    RS_RETURN_IF_ERROR(storage->read_range(storage::make_file_info(task.input()), 0, first_byte));
  }
  context.set_activity(Activity::kOutputWrite);
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(task.output_url()));
  return storage->list_files(task.output_url()).status();
}

}  // namespace

Status execute_storage_task(const proto::Task& task, BufferPool& slots, TaskContext& context,
                            proto::TaskResult& result) {
  if (task.has_probe()) return execute_probe_task(task.probe(), context);
  RS_ASSIGN_OR_RETURN(const BufferPool::Lease slot,
                      slots.acquire_buffer(BufferPool::Priority::kHigh, context.get_stop_token()));
  const std::span<std::byte> stream_buffer =
      slot->get_span().first(std::min(slot->size(), kMaxStreamBufferBytes));
  const auto set_progress = [&](double fraction) {
    return context.add_progress(fraction - context.get_progress());
  };
  context.set_activity(task.has_generate() ? Activity::kOutputWrite : Activity::kInputRead);
  switch (task.body_case()) {
    case proto::Task::kSample:
      return execute_sample_task(task.sample(), slot->get_span(), result);
    case proto::Task::kGenerate:
      return tools::execute_generate_task(task.generate(), stream_buffer, set_progress);
    case proto::Task::kScan:
      return tools::execute_scan_task(task.scan(), stream_buffer, result, set_progress);
    case proto::Task::kDigest: {
      RS_RETURN_IF_ERROR(inject_fault("digest.start"));
      RS_ASSIGN_OR_RETURN(
          *result.mutable_digests(),
          input::compute_extent_digests(task.digest().extents(), task.digest().record_size(),
                                        stream_buffer, set_progress));
      return absl::OkStatus();
    }
    default:
      return make_error(StatusCode::kUnimplemented, "task type={} is not supported",
                        static_cast<int>(task.body_case()));
  }
}

}  // namespace rangesort::worker
