#include "worker/storage_tasks.h"

#include <algorithm>
#include <array>

#include "base/fault_injection.h"
#include "input/content_digests.h"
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
  const std::span<std::byte> workspace = take_prefix(memory, get_staging_bytes(memory.size()));
  const std::span<std::byte> records =
      take_prefix(memory, storage::get_total_bytes(task.extents()));
  context.set_remaining_bytes(records.size());
  const auto add_progress = [&](uint64_t size_bytes) { return context.add_progress(size_bytes); };
  RS_RETURN_IF_ERROR(storage::read_extents(task.extents(), 0, records, add_progress));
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
  if (task.input().size_bytes() > 0) {
    std::array<std::byte, 1> first_byte{};
    RS_RETURN_IF_ERROR(attach_failure_cause(storage::read_file_range(task.input(), 0, first_byte),
                                            ErrorSource::kInput));
  }
  return attach_failure_cause(list_output(task.output_url()), ErrorSource::kOutput);
}

Status execute_digest_task(const proto::DigestTask& task, std::span<std::byte> buffer,
                           const tools::ProgressCallback& on_progress, proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("digest.start"));
  RS_ASSIGN_OR_RETURN(
      *result.mutable_digests(),
      input::compute_extent_digests(task.extents(), task.record_size(), buffer, on_progress));
  return absl::OkStatus();
}

}  // namespace

Status execute_storage_task(const proto::Task& task, TaskArena& arena, TaskContext& context,
                            proto::TaskResult& result) {
  if (task.has_probe()) return execute_probe_task(task.probe());
  RS_ASSIGN_OR_RETURN(const TaskArena::Lease lease,
                      arena.acquire_memory(context.get_memory().memory_bytes,
                                           TaskArena::Priority::kHigh, context.get_stop_token()));
  const std::span<std::byte> memory = lease->get_span();
  const std::span<std::byte> buffer = memory.first(std::min(memory.size(), kMaxStreamBufferBytes));
  const auto set_progress = [&](double fraction) { return context.set_progress(fraction); };
  context.set_activity(task.has_generate() ? Activity::kOutputWrite : Activity::kInputRead);
  switch (task.body_case()) {
    case proto::Task::kSample:
      return attach_failure_cause(execute_sample_task(task.sample(), memory, context, result),
                                  ErrorSource::kInput);
    case proto::Task::kGenerate:
      return attach_failure_cause(
          tools::execute_generate_task(task.generate(), buffer, set_progress),
          ErrorSource::kOutput);
    case proto::Task::kScan:
      return attach_failure_cause(
          tools::execute_scan_task(task.scan(), buffer, result, set_progress), ErrorSource::kInput);
    case proto::Task::kDigest:
      return attach_failure_cause(execute_digest_task(task.digest(), buffer, set_progress, result),
                                  ErrorSource::kInput);
    default:
      return make_error(StatusCode::kUnimplemented, "task type={} is not supported",
                        static_cast<int>(task.body_case()));
  }
}

}  // namespace rangesort::worker
