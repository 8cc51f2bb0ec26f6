#include "worker/query_task.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/fault_injection.h"
#include "run/run_reader.h"
#include "sort/cut_message.h"

namespace rangesort::worker {
namespace {

using RunVisitor =
    std::function<Status(const run::RunReader& reader, std::span<const run::RunPosition> positions,
                         std::span<std::byte> workspace)>;

// Calls `visit_run` with the positions of `cuts` in each run.
Status visit_runs(const google::protobuf::RepeatedField<uint32_t>& run_ids,
                  std::span<const sort::Cut> cuts, uint64_t plan_hash, fetch::RunSource& runs,
                  TaskContext& context, const RunVisitor& visit_run) {
  RS_RETURN_IF_ERROR(inject_fault("query.start"));
  if (!std::ranges::is_sorted(cuts)) {
    return make_error(StatusCode::kInvalidArgument,
                      "the query's cuts are not increasing: cut_count={}", cuts.size());
  }
  std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
  context.set_activity(Activity::kScratchRead);
  for (const uint32_t run_id : run_ids) {
    std::shared_ptr<const run::RunReader> reader;
    Status status = [&]() -> Status {
      RS_ASSIGN_OR_RETURN(reader, runs.get_run_reader(plan_hash, run_id));
      RS_ASSIGN_OR_RETURN(const auto positions, reader->locate_cuts(cuts, workspace));
      return visit_run(*reader, positions, workspace);
    }();
    if (!status.ok()) {
      if (!absl::IsUnavailable(status)) {
        runs.report_lost_run(plan_hash, run_id, reader.get(), status);
      }
      return attach_failure_cause(status, ErrorSource::kStoredRun);
    }
    RS_RETURN_IF_ERROR(context.set_progress(context.get_progress() + 1.0 / run_ids.size()));
  }
  return absl::OkStatus();
}

}  // namespace

Status execute_count_query(const proto::CountQuery& query, const run::RunPlan& plan,
                           fetch::RunSource& runs, TaskContext& context,
                           proto::TaskResult& result) {
  const std::vector<sort::Cut> query_cuts = sort::read_cut_messages(query.cuts());
  const std::vector<sort::Cut>& cuts = query_cuts.empty() ? plan.partition_cuts : query_cuts;
  auto& counts = *result.mutable_counts();
  counts.Resize(cuts.size(), 0);
  return visit_runs(query.run_ids(), cuts, plan.plan_hash, runs, context,
                    [&](const run::RunReader&, std::span<const run::RunPosition> positions, auto) {
                      for (size_t index = 0; index < positions.size(); ++index) {
                        counts[index] += positions[index].ordinal;
                      }
                      return absl::OkStatus();
                    });
}

Status execute_sample_query(const proto::SampleQuery& query, const run::RunPlan& plan,
                            fetch::RunSource& runs, TaskContext& context,
                            proto::TaskResult& result) {
  std::vector<sort::Cut> cuts;
  std::vector<uint64_t> offsets;  // For each item, that of the first sample in the next slice.
  for (const proto::SampleQuery::Item& item : query.items()) {
    if (item.stride() == 0) return make_error(StatusCode::kInvalidArgument, "stride=0 in a query");
    if (item.interval().has_lower())
      cuts.push_back(sort::read_cut_message(item.interval().lower()));
    if (item.interval().has_upper())
      cuts.push_back(sort::read_cut_message(item.interval().upper()));
    offsets.push_back(item.seed() % item.stride());
    result.add_samples();
  }
  const auto sample_run = [&](const run::RunReader& reader,
                              std::span<const run::RunPosition> positions,
                              std::span<std::byte> workspace) -> Status {
    auto position = positions.begin();
    for (int index = 0; index < query.items_size(); ++index) {
      const proto::SampleQuery::Item& item = query.items(index);
      const uint64_t begin = item.interval().has_lower() ? position++->ordinal : 0;
      const uint64_t end =
          item.interval().has_upper() ? position++->ordinal : reader.get_end_position().ordinal;
      std::vector<sort::Cut> samples;
      RS_ASSIGN_OR_RETURN(offsets[index], reader.sample_records(begin + offsets[index], end,
                                                                item.stride(), samples, workspace));
      for (const sort::Cut& sample : samples) {
        *result.mutable_samples(index)->add_cuts() = sort::make_cut_message(sample);
      }
    }
    return absl::OkStatus();
  };
  return visit_runs(query.run_ids(), cuts, plan.plan_hash, runs, context, sample_run);
}

}  // namespace rangesort::worker
