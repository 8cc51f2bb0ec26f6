#include "worker/row_run_sorter.h"

#include <algorithm>
#include <utility>

#include "base/memory_layout.h"
#include "sort/row_sorter.h"
#include "worker/task_arena.h"

namespace rangesort::worker {
namespace {

constexpr size_t kWorkspaceAlignment = 16;

}  // namespace

RowRunSorter::RowRunSorter(const SortedFileOptions& options, std::span<std::byte> memory)
    : options_(options),
      max_row_bytes_(sort::get_max_row_bytes(memory.size())),
      staging_(memory.first(get_staging_bytes(memory.size()))),
      load_memory_(memory.subspan(staging_.size(),
                                  std::min<size_t>(memory.size() - staging_.size(), UINT32_MAX))) {}

Status RowRunSorter::add_row(const sort::RowContent& content) {
  const size_t row_bytes = content.get_row_bytes();
  if (row_bytes > max_row_bytes_) {
    return make_error(StatusCode::kInvalidArgument,
                      "a record of size_bytes={} with key_size={} needs row_bytes={}, more than "
                      "max_row_bytes={} of this task",
                      content.record.size(), content.key.size(), row_bytes, max_row_bytes_);
  }
  if (round_up(load_bytes_ + row_bytes, kWorkspaceAlignment) +
          (load_row_count_ + 1) * sort::kSortBytesPerRow >
      load_memory_.size()) {
    RS_RETURN_IF_ERROR(spill_load());
  }
  sort::Row::write(content, load_memory_.subspan(load_bytes_));
  load_bytes_ += row_bytes;
  record_bytes_ += content.record.size();
  ++load_row_count_;
  return {};
}

Status RowRunSorter::release_memory(uint64_t size_bytes) {
  size_bytes = std::min(size_bytes, load_memory_.size());
  if (load_bytes_ + size_bytes > load_memory_.size()) RS_RETURN_IF_ERROR(spill_load());
  discard_pages(load_memory_.last(size_bytes));
  return {};
}

void RowRunSorter::start_sort() {
  if (sorted_load_) return;
  options_.set_activity(Activity::kSort);
  sorted_load_ = sort::sort_rows(load_memory_.first(load_bytes_), load_row_count_,
                                 load_memory_.subspan(round_up(load_bytes_, kWorkspaceAlignment)));
}

// With their headers and keys, rows can be many times as large as their text.
void RowRunSorter::update_scratch_load() {
  options_.scratch_load = text_scratch_load_ *
                          static_cast<float>(chunks_.get_row_bytes() + load_bytes_) /
                          static_cast<float>(std::max<uint64_t>(record_bytes_, 1));
}

Status RowRunSorter::spill_load() {
  if (load_row_count_ == 0) return {};
  update_scratch_load();
  start_sort();
  load_row_count_ = 0;
  return chunks_.add_chunk(*std::exchange(sorted_load_, {}), std::exchange(load_bytes_, 0),
                           staging_);
}

Result<SortedFile> RowRunSorter::write_run(const run::RunPlan& plan,
                                           const run::RunSummary& expected) {
  update_scratch_load();
  run::RunSummary summary = expected;
  summary.row_bytes = chunks_.get_row_bytes() + load_bytes_;
  std::unique_ptr<sort::RowSource> source;
  if (chunks_.get_count() == 0) {
    start_sort();
    source = std::move(sorted_load_);
  } else {
    RS_RETURN_IF_ERROR(spill_load());
    RS_ASSIGN_OR_RETURN(source, chunks_.take_merge(staging_, load_memory_));
  }
  RS_ASSIGN_OR_RETURN(SortedFile run,
                      write_sorted_file(options_, plan, summary, *source, staging_));
  RS_RETURN_IF_ERROR(check_sorted_records(run.summary, expected));
  return run;
}

}  // namespace rangesort::worker
