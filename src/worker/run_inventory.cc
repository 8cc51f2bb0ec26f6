#include "worker/run_inventory.h"

#include "base/sizes.h"
#include "worker/map_task.h"

namespace rangesort::worker {
namespace {

// The last result of a page may exceed this.
constexpr uint64_t kPageBytes = 512 * kKiB;

}  // namespace

Inventory read_inventory(RunStore& runs, uint64_t run_set_id,
                         const std::shared_ptr<const run::RunPlan>& plan) {
  proto::RunInventory message;
  message.set_run_set_id(run_set_id);
  uint64_t page_bytes = 0;
  const auto add_run = [&](const run::RunSummary& summary) {
    proto::StoredRun& run = *message.add_runs() = describe_stored_run(summary);
    if (!run.has_split()) return;
    if (page_bytes < kPageBytes) {
      page_bytes += summary.annotation.size();
      return;
    }
    run.clear_split();
    message.add_undescribed_run_names(run.name());
  };
  const auto [error, unreadable_count] = runs.visit_runs(run_set_id, plan, add_run);
  // If most runs are readable, the scratch works, and can take the reruns of the others.
  if (std::cmp_greater_equal(unreadable_count, message.runs_size())) {
    message.set_transient_error(get_message(error));
  }
  for (proto::StoredRun& run : runs.list_attached_runs(run_set_id)) {
    *message.add_runs() = std::move(run);
  }
  return {std::move(message), error};
}

proto::RunInventory read_split_results(RunStore& runs, const proto::SplitRequest& request,
                                       const std::shared_ptr<const run::RunPlan>& plan) {
  proto::RunInventory message;
  message.set_run_set_id(request.run_set_id());
  message.set_is_continuation(true);
  uint64_t page_bytes = 0;
  for (const uint64_t name : request.run_names()) {
    if (page_bytes >= kPageBytes) {
      message.add_undescribed_run_names(name);
      continue;
    }
    const auto reader = runs.open_copy(request.run_set_id(), name, plan);
    if (!reader.ok()) continue;
    page_bytes += (*reader)->get_summary().annotation.size();
    *message.add_splits() = describe_stored_run((*reader)->get_summary()).split();
  }
  return message;
}

}  // namespace rangesort::worker
