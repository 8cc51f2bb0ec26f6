#include "worker/sample_task.h"

#include "base/fault_injection.h"
#include "input/input_reader.h"
#include "run/block_encoder.h"
#include "worker/input_memory.h"

namespace rangesort::worker {
namespace {

Status read_sample(const proto::SampleTask& task, const sort::RecordLayout& layout,
                   const InputMemory& memory, TaskContext& context, proto::TaskResult& result) {
  const uint32_t record_size = task.record_size();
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
  // A window on the heap is resident only as far as it is used, so no window makes a sample wait
  // for the memory of maps that wait for its cuts.
  const input::ReadOptions options = {.format = {record_size},
                                      .memory = {.buffer = memory.decompression.buffer},
                                      .is_sample = true};
  input::InputReader reader(task.extents(), options,
                            {add_records, [](int, const auto&, const Status&) { return Status(); },
                             std::bind_front(&TaskContext::set_progress, &context)});
  context.set_activity(Activity::kInputRead);
  RS_RETURN_IF_ERROR(reader.read_all_records(memory.records));
  result.set_stored_fraction(
      run::estimate_stored_fraction(first_records, record_size, memory.records));
  return absl::OkStatus();
}

}  // namespace

Status execute_sample_task(const proto::SampleTask& task, TaskArena& arena, TaskContext& context,
                           proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("sample.start"));
  RS_ASSIGN_OR_RETURN(const sort::RecordLayout layout,
                      sort::RecordLayout::parse(task.key(), task.record_size()));
  return execute_with_input_memory(task.extents(), arena, context, [&](const InputMemory& memory) {
    return read_sample(task, layout, memory, context, result);
  });
}

}  // namespace rangesort::worker
