#include "scheduler/cluster/run_start_table.h"

#include <utility>

namespace rangesort::scheduler {
namespace {

// Of the nodes and the job id of a split's entry.
constexpr uint64_t kEntryBytes = 192;

uint64_t sum_entry_bytes(const proto::RunStarts& starts) {
  return kEntryBytes + proto::sum_memory_bytes(starts);
}

}  // namespace

void RunStartTable::add_result(const proto::TaskResult& result) {
  set_starts(result.split().split_id(), result.attempt().job_id(),
             {result.run_starts().begin(), result.run_starts().end()});
  if (size_bytes_ <= max_bytes_) return;
  // The free quarter amortizes the passes.
  for (uint64_t min_run_count = 2; size_bytes_ > max_bytes_ / 4 * 3;
       min_run_count += min_run_count / 2) {
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto& [split_id, entry] = *next++;
      proto::RunStarts starts = *entry.starts;
      proto::thin_run_starts(starts, min_run_count);
      set_starts(split_id, entry.job_id, std::move(starts));
    }
  }
}

void RunStartTable::remove_job(const std::string& job_id) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [split_id, entry] = *next++;
    if (entry.job_id == job_id) set_starts(split_id, job_id, {});
  }
}

std::shared_ptr<const proto::RunStarts> RunStartTable::find_starts(uint64_t split_id) const {
  const auto entry = entries_.find(split_id);
  return entry == entries_.end() ? nullptr : entry->second.starts;
}

void RunStartTable::set_starts(uint64_t split_id, std::string job_id, proto::RunStarts starts) {
  if (const auto old = entries_.extract(split_id)) {
    size_bytes_ -= sum_entry_bytes(*old.mapped().starts);
  }
  if (starts.empty()) return;
  size_bytes_ += sum_entry_bytes(starts);
  entries_[split_id] = {std::move(job_id), std::make_shared<proto::RunStarts>(std::move(starts))};
}

}  // namespace rangesort::scheduler
