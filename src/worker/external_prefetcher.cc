#include "worker/external_prefetcher.h"

#include <chrono>
#include <utility>

#include "base/parallel.h"
#include "base/threads.h"
#include "partition/external_runs.h"

namespace rangesort::worker {

size_t ExternalPrefetcher::add_run(PartSource get_next_part, bool loads_sources,
                                   std::span<std::byte> memory) {
  RS_CHECK(memory.size() >= kMinMemoryBytes && !round_.valid());
  const size_t buffer_bytes = memory.size() / 2;
  runs_.push_back({.get_next_part = std::move(get_next_part),
                   .loads_sources = loads_sources,
                   .buffers = {memory.first(buffer_bytes), memory.last(buffer_bytes)}});
  Run& run = runs_.back();
  run.unloaded_part = run.get_next_part();
  run.is_due = run.unloaded_part.has_value();
  return runs_.size() - 1;
}

Status ExternalPrefetcher::load_next_blocks(Run& run) {
  FilePart& part = *run.unloaded_part;
  RS_ASSIGN_OR_RETURN(run.next_blocks,
                      part.file->load_blocks(part.offsets, run.loads_sources, run.buffers[1]));
  part.offsets.begin = run.next_blocks.end_offset;
  if (part.offsets.begin >= part.offsets.end) run.unloaded_part = run.get_next_part();
  return {};
}

Status ExternalPrefetcher::start_loads() {
  if (round_.valid()) {
    if (round_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return {};
    RS_RETURN_IF_ERROR(finish_round());
  }
  for (Run& run : runs_) {
    if (std::exchange(run.is_due, false)) loading_runs_.push_back(&run);
  }
  if (loading_runs_.empty()) return {};
  round_ = start_async([this] {
    return run_in_parallel(loading_runs_.size(), partition::kExternalConcurrency,
                           [this](size_t index, size_t) {
                             if (is_stopped_ || stop_token_.stop_requested()) {
                               return absl::CancelledError("the reduce was aborted");
                             }
                             return load_next_blocks(*loading_runs_[index]);
                           });
  });
  return {};
}

Status ExternalPrefetcher::finish_round() {
  RS_RETURN_IF_ERROR(round_.get());
  for (Run* const run : std::exchange(loading_runs_, {})) run->has_next_blocks = true;
  return {};
}

Result<const LoadedBlocks*> ExternalPrefetcher::read_next_blocks(size_t run_index) {
  Run& run = runs_[run_index];
  while (!run.has_next_blocks) {
    RS_CHECK(run.is_due || round_.valid());
    RS_RETURN_IF_ERROR(round_.valid() ? finish_round() : start_loads());
  }
  run.blocks = std::move(run.next_blocks);
  std::swap(run.buffers[0], run.buffers[1]);
  run.has_next_blocks = false;
  run.is_due = run.unloaded_part.has_value();
  return &run.blocks;
}

void ExternalPrefetcher::stop_loads() {
  is_stopped_ = true;
  if (round_.valid()) round_.wait();
}

}  // namespace rangesort::worker
