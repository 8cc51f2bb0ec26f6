#include "worker/storage_tasks.h"

#include <algorithm>

#include "base/fault_injection.h"
#include "base/s3_url.h"
#include "input/input_reader.h"
#include "run/block_encoder.h"
#include "storage/extents.h"
#include "tools/generator.h"
#include "tools/scan_task.h"
#include "worker/input_memory.h"
#include "worker/text_sample.h"
#include "worker/verify_task.h"

namespace rangesort::worker {
namespace {

// A generate task streams its data, so a larger buffer would only add page faults.
constexpr size_t kMaxGenerateBufferBytes = 32 * kMiB;
constexpr size_t kMaxTextScanBufferBytes = 8 * kMiB;

Status list_output(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  return storage->list_files(url).status();
}

Status execute_probe_task(const proto::ProbeTask& task) {
  RS_RETURN_IF_ERROR(
      attach_failure_cause(storage::check_readable(task.input()), ErrorSource::kInput));
  return attach_failure_cause(list_output(task.output_url()), ErrorSource::kOutput);
}

Status sample_records(const proto::SampleTask& task, const sort::RecordLayout& layout,
                      const input::ReadOptions& options, std::span<std::byte> records,
                      TaskContext& context, proto::TaskResult& result) {
  const uint32_t record_size = layout.get_record_size();
  std::string& keys = *result.mutable_sampled_keys();
  std::vector<std::byte> first_records;
  const auto add_records = [&](const input::RecordBlock& block) {
    if (first_records.size() < run::kMaxBlockRecordBytes) {
      first_records.insert(first_records.end(), block.records.begin(), block.records.end());
    }
    for (size_t offset = 0; offset < block.records.size(); offset += record_size) {
      keys += layout.get_normalized_key(&block.records[offset]);
    }
    return Status();
  };
  input::InputReader reader(task.extents(), options,
                            {add_records, [](int, const auto&, const Status&) { return Status(); },
                             std::bind_front(&TaskContext::set_progress, &context)});
  RS_RETURN_IF_ERROR(reader.read_all_records(records));
  result.set_stored_fraction(run::estimate_stored_fraction(first_records, record_size, records));
  return absl::OkStatus();
}

Status read_sample(const proto::SampleTask& task, const sort::RecordFormat& format,
                   const InputMemory& memory, TaskContext& context, proto::TaskResult& result) {
  // A window on the heap is resident only as far as it is used, so no window makes a sample wait
  // for the memory of maps that wait for its cuts. A sample is at most half a slot, and the window
  // replaces the pages that are discarded here.
  std::span<std::byte> records = memory.records;
  if (!memory.decompression.decoder_workspace.empty()) {
    records = records.first(
        std::min(records.size(), std::max(2 * kMiB, round_up(records.size() / 4, kPageBytes))));
    discard_pages(memory.records.subspan(records.size()));
    discard_pages(memory.decompression.decoder_workspace);
  }
  const input::ReadOptions options = {.format = {format.get_unit_size()},
                                      .memory = {.buffer = memory.decompression.buffer},
                                      .is_sample = true};
  context.set_activity(Activity::kInputRead);
  if (!format.has_rows()) {
    return sample_records(task, format.get_layout(), options, records, context, result);
  }
  RS_ASSIGN_OR_RETURN(*result.mutable_sampled_keys(),
                      sample_text_keys(task, options, records,
                                       std::bind_front(&TaskContext::set_progress, &context)));
  return absl::OkStatus();
}

Status execute_sample_task(const proto::SampleTask& task, TaskArena& arena, TaskContext& context,
                           proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("sample.start"));
  RS_ASSIGN_OR_RETURN(const sort::RecordFormat format, sort::RecordFormat::parse(task.format()));
  return execute_with_input_memory(task.extents(), arena, context, [&](const InputMemory& memory) {
    return read_sample(task, format, memory, context, result);
  });
}

Status execute_scan_task(const proto::ScanTask& task, TaskArena& arena, TaskContext& context,
                         proto::TaskResult& result) {
  return execute_with_input_memory(task.extents(), arena, context, [&](const InputMemory& memory) {
    context.set_activity(Activity::kInputRead);
    std::span<std::byte> buffer = memory.records;
    if (task.has_text_format()) {
      // A large record is on the heap, which takes the place of the other pages.
      buffer = buffer.first(std::min(buffer.size(), kMaxTextScanBufferBytes));
      discard_pages(memory.records.subspan(buffer.size()));
    }
    return tools::execute_scan_task(task, buffer, memory.decompression, result,
                                    std::bind_front(&TaskContext::set_progress, &context));
  });
}

Status execute_generate_task(const proto::GenerateTask& task, TaskArena& arena,
                             TaskContext& context) {
  // Such a file is sent in parts of the buffer's size, which S3 requires to be at least 5 MiB.
  const bool is_compressed_upload =
      task.compression() != proto::COMPRESSION_NONE && is_s3_url(task.url());
  const TaskMemory& share = context.get_memory();
  const uint64_t buffer_bytes = is_compressed_upload
                                    ? share.memory_bytes + share.output_buffer_bytes
                                    : std::min(share.memory_bytes, kMaxGenerateBufferBytes);
  RS_ASSIGN_OR_RETURN(
      const TaskArena::Lease lease,
      arena.acquire_memory(buffer_bytes, TaskArena::Priority::kHigh, context.get_stop_token()));
  context.set_activity(Activity::kOutputWrite);
  return attach_failure_cause(
      tools::execute_generate_task(task, lease->get_span(),
                                   std::bind_front(&TaskContext::set_progress, &context)),
      ErrorSource::kOutput);
}

}  // namespace

Status execute_storage_task(const proto::Task& task, TaskArena& arena, TaskContext& context,
                            proto::TaskResult& result) {
  switch (task.body_case()) {
    case proto::Task::kProbe:
      return execute_probe_task(task.probe());
    case proto::Task::kSample:
      return attach_failure_cause(execute_sample_task(task.sample(), arena, context, result),
                                  ErrorSource::kInput);
    case proto::Task::kScan:
      return attach_failure_cause(execute_scan_task(task.scan(), arena, context, result),
                                  ErrorSource::kInput);
    case proto::Task::kVerify:
      return execute_verify_task(task.verify(), arena, context);
    case proto::Task::kGenerate:
      return execute_generate_task(task.generate(), arena, context);
    default:
      return make_error(StatusCode::kUnimplemented, "task type={} is not supported",
                        static_cast<int>(task.body_case()));
  }
}

}  // namespace rangesort::worker
