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
        unwritten_bytes_(record_count * record_size_),
        checker_(job.plan->layout) {}

  // Returns false, having written nothing, if it released its memory before the window was
  // complete.
  Result<bool> try_write_window(const proto::Window& window) {
    const std::stop_token stop_token = context_.get_stop_token();
    context_.set_activity(Activity::kOther);
    RS_ASSIGN_OR_RETURN(const TaskArena::Lease lease,
                        resources_.arena.acquire_memory(context_.get_memory().memory_bytes,
                                                        TaskArena::Priority::kLow, stop_token));
    std::span<std::byte> memory = lease->get_span();
    const std::span<std::byte> staging = take_prefix(memory, get_staging_bytes(memory.size()));
    const uint64_t size_bytes = window.record_count() * record_size_;
    context_.set_remaining_bytes(2 * unwritten_bytes_);  // The passes are fetch and merge.
    context_.set_activity(Activity::kFetch);
    const fetch::WindowRequest request = {
        .locations = job_.locations.get(),
        .interval = &window.interval(),
        .record_count = window.record_count(),
        .record_size = record_size_,
        .window = take_prefix(memory, size_bytes),
        .staging = staging,
        .is_cancelled = [&] { return stop_token.stop_requested(); },
        .should_yield = [&] { return resources_.arena.is_high_priority_blocked(); },
        .on_progress =
            [&](uint64_t count) { context_.add_progress(count * record_size_).IgnoreError(); }};
    RS_ASSIGN_OR_RETURN(const std::optional<fetch::SliceList> slices,
                        resources_.fetch_client.fetch_window(request));
    if (!slices) return false;
    RS_RETURN_IF_ERROR(merge_slices(*slices, staging, size_bytes));
    unwritten_bytes_ -= size_bytes;
    return true;
  }

  const RangeChecker& get_checker() const { return checker_; }

 private:
  Status merge_slices(const std::vector<std::span<const std::byte>>& slices,
                      std::span<std::byte> workspace, uint64_t size_bytes) {
    const RangeChecker::State initial_state = checker_.get_state();
    std::unique_ptr<sort::RecordSource> merger;
    const auto produce_records = [&](uint64_t offset_bytes,
                                     std::span<std::byte> space) -> Result<size_t> {
      context_.set_activity(Activity::kMerge);
      if (offset_bytes == 0) {
        merger = sort::make_record_merger(job_.plan->layout, slices, workspace);
        checker_.restore_state(initial_state);
        context_.set_remaining_bytes(2 * unwritten_bytes_ - size_bytes);
      }
      RS_ASSIGN_OR_RETURN(const size_t record_count,
                          merger->read_records(space.first(std::min(space.size(), kBatchBytes))));
      const std::span<const std::byte> records = space.first(record_count * record_size_);
      RS_CHECK(!records.empty() && offset_bytes + records.size() <= size_bytes);
      RS_RETURN_IF_ERROR(checker_.add_records(records));
      context_.set_activity(Activity::kOutputWrite);
      RS_RETURN_IF_ERROR(context_.add_progress(records.size()));
      return records.size();
    };
    context_.set_activity(Activity::kOutputWrite);
    // The storage may wrap an error of the merge in one of its own.
    Status merge_status;
    const auto produce_bytes = [&](uint64_t offset_bytes, std::span<std::byte> space) {
      Result<size_t> size = produce_records(offset_bytes, space);
      merge_status = size.status();
      return size;
    };
    const Status write_status =
        file_.append_segment({size_bytes, produce_bytes, context_.get_stop_token()});
    RS_RETURN_IF_ERROR(merge_status);
    return attach_failure_cause(write_status, ErrorSource::kOutput);
  }

  const ActiveJob& job_;
  const WorkerResources& resources_;
  TaskContext& context_;
  storage::PendingFile& file_;
  const uint32_t record_size_;
  uint64_t unwritten_bytes_;  // Of the current window and the later ones.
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
  RS_ASSIGN_OR_RETURN(
      const TaskArena::Lease output_buffer,
      resources.arena.acquire_output_buffer(context.get_memory(), context.get_stop_token()));
  context.set_activity(Activity::kOutputWrite);
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage,
                      attach_failure_cause(storage::get_storage(url), ErrorSource::kOutput));
  RS_ASSIGN_OR_RETURN(
      const std::unique_ptr<storage::PendingFile> file,
      attach_failure_cause(
          storage->create_pending_file(url, record_count * job.plan->layout.get_record_size(),
                                       output_buffer->get_span()),
          ErrorSource::kOutput));

  RangeMerger merger(job, resources, context, *file, record_count);
  for (const proto::Window& window : task.range().windows()) {
    RS_RETURN_IF_ERROR(inject_fault("reduce.window", url));
    while (true) {
      RS_ASSIGN_OR_RETURN(const bool is_written, merger.try_write_window(window));
      if (is_written) break;
      log_info("memory_yielded range_index={}", result.attempt().index());
    }
  }
  context.set_activity(Activity::kOutputWrite);
  RS_RETURN_IF_ERROR(attach_failure_cause(file->finish(), ErrorSource::kOutput));
  RS_ASSIGN_OR_RETURN(
      *result.mutable_range_file(),
      attach_failure_cause(merger.get_checker().finish(*storage, url, job.range_count),
                           ErrorSource::kOutput));
  result.mutable_range_file()->set_version(file->get_version());
  return inject_fault("reduce.done", url);
}

}  // namespace rangesort::worker
