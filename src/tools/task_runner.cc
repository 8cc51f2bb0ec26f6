#include "tools/task_runner.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/parallel.h"
#include "base/resource_limits.h"
#include "base/sizes.h"
#include "base/zstd_limits.h"
#include "storage/url.h"
#include "tools/generator.h"
#include "tools/scan_task.h"

namespace rangesort::tools {
namespace {

// An object store needs large requests. For files, a small buffer stays in the processor's cache.
size_t get_buffer_size(const proto::Task& task) {
  const std::string& url =
      task.has_generate() ? task.generate().url() : task.scan().extents(0).file().url();
  const bool compresses = task.generate().compression() != proto::COMPRESSION_NONE;
  if (!is_s3_url(url)) return 2 * kMiB + (compresses ? kEncoderWorkspaceBytes : 0);
  // A compressed file is sent in parts of the buffer's size.
  return compresses ? 48 * kMiB : 16 * kMiB;
}

Status execute_task(const proto::Task& task, AlignedBuffer& buffer, proto::TaskResult& result) {
  if (buffer.size() != get_buffer_size(task)) {
    RS_ASSIGN_OR_RETURN(buffer, AlignedBuffer::allocate(get_buffer_size(task)));
  }
  if (task.has_generate()) return execute_generate_task(task.generate(), buffer.get_span());
  return execute_scan_task(task.scan(), buffer.get_span(), {}, result);
}

}  // namespace

TaskRunner make_local_task_runner(ProgressCallback on_progress) {
  return [on_progress = std::move(on_progress)](
             const std::vector<proto::Task>& tasks) -> Result<std::vector<proto::TaskResult>> {
    // More threads than cores, so that one task's I/O overlaps another's computation.
    const size_t thread_count = std::clamp<size_t>(2 * get_usable_cpu_count(), 8, 64);
    std::vector<AlignedBuffer> buffers(thread_count);
    std::vector<proto::TaskResult> results(tasks.size());
    std::mutex progress_mutex;
    double completed_count = 0;
    RS_RETURN_IF_ERROR(
        run_in_parallel(tasks.size(), thread_count, [&](size_t index, size_t thread_index) {
          RS_RETURN_IF_ERROR(execute_task(tasks[index], buffers[thread_index], results[index]));
          const std::lock_guard lock(progress_mutex);
          return on_progress ? on_progress(++completed_count / tasks.size()) : absl::OkStatus();
        }));
    return results;
  };
}

}  // namespace rangesort::tools
