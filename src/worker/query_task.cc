#include "worker/query_task.h"

#include <string_view>
#include <tuple>
#include <vector>

#include "base/fault_injection.h"
#include "partition/query_evaluator.h"
#include "run/run_reader.h"

namespace rangesort::worker {
namespace {

// Answers from the run's key index if that has every record of `record_stride`, and otherwise from
// its blocks. The answers are equal.
class StoredRun final : public partition::QueriedRun {
 public:
  StoredRun(const run::RunReader& reader, uint32_t run_id, uint32_t key_size,
            uint64_t record_stride, std::span<std::byte> workspace)
      : reader_(reader),
        run_id_(run_id),
        key_size_(key_size),
        uses_key_index_(record_stride >= reader.get_indexed_ordinals().stride),
        workspace_(workspace) {}

  uint64_t get_record_count() const override { return reader_.get_end_position().ordinal; }
  run::OrdinalSequence get_indexed_ordinals() const override {
    return reader_.get_indexed_ordinals();
  }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    std::vector<uint64_t> ordinals;
    ordinals.reserve(cuts.size() + 1);
    if (!uses_key_index_) {
      RS_ASSIGN_OR_RETURN(const auto positions, reader_.locate_cuts(cuts, workspace_));
      for (const run::RunPosition& position : positions) ordinals.push_back(position.ordinal);
      return ordinals;
    }
    RS_ASSIGN_OR_RETURN(keys_, reader_.read_indexed_keys(workspace_));
    const run::OrdinalSequence indexed = get_indexed_ordinals();
    const uint64_t key_count = keys_.size() / key_size_;
    uint64_t index = 0;
    for (const sort::Cut& cut : cuts) {
      const std::tuple<std::string_view, uint32_t, uint64_t> limit(cut.key, cut.run_id,
                                                                   cut.ordinal);
      while (index < key_count &&
             std::tuple(get_key(index), run_id_, indexed.get_ordinal(index)) < limit) {
        ++index;
      }
      ordinals.push_back(std::min(indexed.get_ordinal(index), get_record_count()));
    }
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    if (!uses_key_index_) {
      return reader_.sample_records(first_ordinal, end_ordinal, stride, samples, workspace_)
          .status();
    }
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      samples.push_back(
          {std::string(get_key(ordinal / get_indexed_ordinals().stride)), run_id_, ordinal});
    }
    return {};
  }

 private:
  std::string_view get_key(uint64_t index) const { return {&keys_[index * key_size_], key_size_}; }

  const run::RunReader& reader_;
  const uint32_t run_id_;
  const uint32_t key_size_;
  const bool uses_key_index_;
  const std::span<std::byte> workspace_;
  std::string keys_;  // From locate_cuts on.
};

}  // namespace

Status execute_query(const proto::Query& query, const ActiveJob& job, fetch::RunSource& runs,
                     TaskContext& context, proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("query.start"));
  const uint32_t key_size = job.plan->layout.get_key_size();
  RS_ASSIGN_OR_RETURN(auto evaluator, partition::QueryEvaluator::create(query, key_size));
  std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
  context.set_activity(Activity::kScratchRead);
  for (const uint32_t run_id : query.run_ids()) {
    std::shared_ptr<const run::RunReader> reader;
    const Status status = [&]() -> Status {
      RS_ASSIGN_OR_RETURN(reader, runs.get_run_reader(job.ranks->seal_hash, run_id));
      StoredRun run(*reader, run_id, key_size, query.record_stride(), workspace);
      return evaluator.add_run(run);
    }();
    if (!status.ok()) {
      if (!absl::IsUnavailable(status)) {
        runs.report_lost_run(job.ranks->seal_hash, run_id, reader.get(), status);
      }
      return attach_failure_cause(status, ErrorSource::kStoredRun);
    }
    RS_RETURN_IF_ERROR(context.set_progress(context.get_progress() + 1.0 / query.run_ids_size()));
  }
  evaluator.write_answer(result);
  return {};
}

}  // namespace rangesort::worker
