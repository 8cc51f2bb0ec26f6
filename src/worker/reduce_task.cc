#include "worker/reduce_task.h"

#include <algorithm>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/memory_layout.h"
#include "sort/record_merger.h"
#include "storage/storage.h"
#include "worker/range_checker.h"

namespace rangesort::worker {
namespace {

// Merged records are checked in batches of this size, while they are in the processor's cache.
constexpr size_t kBatchBytes = 128 * kKiB;

class RangeMerger {
 public:
  RangeMerger(const ActiveJob& job, const WorkerResources& resources, TaskContext& context,
              storage::PendingFile& file, uint64_t record_count)
      : job_(job),
        resources_(resources),
        context_(context),
        file_(file),
        record_size_(job.plan->layout.get_record_size()),
        progress_per_record_(0.5 / (record_count + 1)),
        checker_(job.plan->layout) {}

  // Returns false, having written nothing, if it gave up its slot before the window was complete.
  Result<bool> try_write_window(const proto::Window& window) {
    const std::stop_token stop_token = context_.get_stop_token();
    context_.set_activity(Activity::kOther);
    RS_ASSIGN_OR_RETURN(const BufferPool::Lease slot,
                        resources_.slots.acquire_buffer(BufferPool::Priority::kLow, stop_token));
    std::span<std::byte> memory = slot->get_span();
    const std::span<std::byte> staging = take_prefix(memory, get_staging_bytes(slot->size()));
    context_.set_activity(Activity::kFetch);
    const auto slices = resources_.fetch_client.fetch_window(
        {.locations = job_.locations.get(),
         .interval = &window.interval(),
         .record_count = window.record_count(),
         .record_size = record_size_,
         .window = take_prefix(memory, window.record_count() * record_size_),
         .staging = staging,
         .is_cancelled = [&] { return stop_token.stop_requested(); },
         .should_yield = [&] { return resources_.slots.is_high_priority_blocked(); }});
    RS_RETURN_IF_ERROR(slices.status());
    if (!slices->has_value()) return false;
    RS_RETURN_IF_ERROR(context_.add_progress(window.record_count() * progress_per_record_));
    RS_RETURN_IF_ERROR(merge_slices(**slices, staging, window.record_count() * record_size_));
    return true;
  }

  const proto::RangeFile& get_summary() const { return checker_.get_summary(); }

 private:
  Status merge_slices(const std::vector<std::span<const std::byte>>& slices,
                      std::span<std::byte> workspace, uint64_t size_bytes) {
    const proto::RangeFile initial_summary = checker_.get_summary();
    const double initial_progress = context_.get_progress();
    std::unique_ptr<sort::RecordSource> merger;
    const auto produce_records = [&](uint64_t offset_bytes,
                                     std::span<std::byte> space) -> Result<size_t> {
      context_.set_activity(Activity::kMerge);
      if (offset_bytes == 0) {
        merger = sort::make_record_merger(job_.plan->layout, slices, workspace);
        checker_.restore_summary(initial_summary);
        RS_RETURN_IF_ERROR(context_.add_progress(initial_progress - context_.get_progress()));
      }
      RS_ASSIGN_OR_RETURN(const size_t record_count,
                          merger->read_records(space.first(std::min(space.size(), kBatchBytes))));
      const std::span<const std::byte> records = space.first(record_count * record_size_);
      RS_CHECK(!records.empty() && offset_bytes + records.size() <= size_bytes);
      RS_RETURN_IF_ERROR(checker_.add_records(records));
      context_.set_activity(Activity::kOutputWrite);
      RS_RETURN_IF_ERROR(context_.add_progress(record_count * progress_per_record_));
      return records.size();
    };
    context_.set_activity(Activity::kOutputWrite);
    return file_.append_segment({size_bytes, produce_records, context_.get_stop_token()});
  }

  const ActiveJob& job_;
  const WorkerResources& resources_;
  TaskContext& context_;
  storage::PendingFile& file_;
  const uint32_t record_size_;
  const double progress_per_record_;  // In each of fetch and merge.
  RangeChecker checker_;
};

}  // namespace

Status execute_reduce_task(const proto::ReduceTask& task, const ActiveJob& job,
                           const WorkerResources& resources, TaskContext& context,
                           proto::TaskResult& result) {
  const std::string& url = task.output_url();
  RS_RETURN_IF_ERROR(inject_fault("reduce.start", url));
  uint64_t record_count = 0;
  for (const proto::Window& window : task.range().windows()) record_count += window.record_count();
  RS_ASSIGN_OR_RETURN(const BufferPool::Lease output_buffer,
                      resources.output_buffers.acquire_buffer(BufferPool::Priority::kLow,
                                                              context.get_stop_token()));
  context.set_activity(Activity::kOutputWrite);
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  RS_ASSIGN_OR_RETURN(
      const std::unique_ptr<storage::PendingFile> file,
      storage->create_pending_file(url, record_count * job.plan->layout.get_record_size(),
                                   output_buffer->get_span()));

  RangeMerger merger(job, resources, context, *file, record_count);
  for (const proto::Window& window : task.range().windows()) {
    RS_RETURN_IF_ERROR(inject_fault("reduce.window", url));
    while (true) {
      RS_ASSIGN_OR_RETURN(const bool is_written, merger.try_write_window(window));
      if (is_written) break;
      log_info("slot_yielded range_index={}", result.attempt().index());
    }
  }
  context.set_activity(Activity::kOutputWrite);
  RS_RETURN_IF_ERROR(file->finish());
  *result.mutable_range_file() = merger.get_summary();
  result.mutable_range_file()->set_url(url);
  result.mutable_range_file()->set_version(file->get_version());
  return inject_fault("reduce.done", url);
}

}  // namespace rangesort::worker
