#include "worker/query_task.h"

#include <string_view>
#include <tuple>
#include <vector>

#include "base/fault_injection.h"
#include "partition/cut_memory.h"
#include "partition/query_evaluator.h"
#include "run/run_reader.h"

namespace rangesort::worker {
namespace {

// The blocks around this many cuts fit in the smallest read cache. More are read in large pieces.
constexpr size_t kMaxSmallReadCutCount = 64;

// Answers from a key index that has every record of the query's stride.
class IndexedRun final : public partition::QueriedRun {
 public:
  IndexedRun(const run::KeyIndexReader& index, uint32_t run_id, std::span<std::byte> workspace)
      : index_(index), run_id_(run_id), workspace_(workspace) {}

  uint64_t get_record_count() const override { return index_.unit_count; }
  run::OrdinalSequence get_indexed_ordinals() const override { return index_.shape.ordinals; }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    RS_ASSIGN_OR_RETURN(keys_, index_.read_keys(workspace_));
    std::vector<uint64_t> ordinals;
    ordinals.reserve(cuts.size() + 1);
    const run::OrdinalSequence indexed = get_indexed_ordinals();
    const uint64_t key_count = keys_.get_count();
    uint64_t index = 0;
    for (const sort::Cut& cut : cuts) {
      const std::tuple<std::string_view, uint32_t, uint64_t> limit(cut.key, cut.run_id,
                                                                   cut.ordinal);
      while (index < key_count &&
             std::tuple(keys_.get_key(index), run_id_, indexed.get_ordinal(index)) < limit) {
        ++index;
      }
      ordinals.push_back(std::min(indexed.get_ordinal(index), get_record_count()));
    }
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      samples.push_back(
          {std::string(keys_.get_key(ordinal / get_indexed_ordinals().stride)), run_id_, ordinal});
    }
    return {};
  }

 private:
  const run::KeyIndexReader& index_;
  const uint32_t run_id_;
  const std::span<std::byte> workspace_;
  run::KeyList keys_;  // From locate_cuts on.
};

// Gives the same answers from the blocks, for any stride.
class DecodedRun final : public partition::QueriedRun {
 public:
  DecodedRun(const run::RunReader& reader, uint32_t run_id, bool divides_rows,
             std::span<std::byte> workspace)
      : reader_(reader), run_id_(run_id), divides_rows_(divides_rows), workspace_(workspace) {}

  uint64_t get_record_count() const override { return reader_.get_end_position().ordinal; }
  run::OrdinalSequence get_indexed_ordinals() const override {
    return reader_.get_indexed_ordinals();
  }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    const run::CutDensity density =
        cuts.size() <= kMaxSmallReadCutCount ? run::CutDensity::kSparse : run::CutDensity::kDense;
    RS_ASSIGN_OR_RETURN(const auto positions, reader_.locate_cuts(cuts, workspace_, density));
    std::vector<uint64_t> ordinals;
    ordinals.reserve(cuts.size() + 1);
    for (size_t index = 0; index < cuts.size(); ++index) {
      // The reader moves a cut within a row to the row's end. Such a cut is a sample of this run.
      const sort::Cut& cut = cuts[index];
      const uint64_t ordinal = positions[index].ordinal;
      const bool is_sample = divides_rows_ && cut.run_id == run_id_ && cut.ordinal > 0;
      ordinals.push_back(is_sample ? std::min(cut.ordinal, ordinal) : ordinal);
    }
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    return reader_.sample_records(first_ordinal, end_ordinal, stride, samples, workspace_);
  }

 private:
  const run::RunReader& reader_;
  const uint32_t run_id_;
  const bool divides_rows_;
  const std::span<std::byte> workspace_;
};

// Cuts and samples are on the heap. Above kMaxUncountedCutBytes they replace free pages of a small
// arena, since the allowance above its worker's --memory has no room for them. Returns null if they
// need none, or none are free: a query must not wait for maps.
Result<TaskArena::Lease> reserve_cut_memory(const partition::QueryEvaluator& evaluator,
                                            uint32_t key_size, TaskArena& arena) {
  constexpr uint64_t kMaxSmallArenaBytes = 128 * kMiB;
  constexpr uint64_t kReservedBytes = 14 * kMiB;
  if (arena.get_size() > kMaxSmallArenaBytes ||
      partition::get_cut_memory_bytes(evaluator.get_cuts().size() + evaluator.count_samples(),
                                      key_size) <= partition::kMaxUncountedCutBytes) {
    return TaskArena::Lease();
  }
  RS_ASSIGN_OR_RETURN(TaskArena::Lease lease, arena.try_acquire_memory(kReservedBytes));
  if (lease != nullptr) discard_pages(lease->get_span());
  return lease;
}

}  // namespace

Status execute_query_task(const proto::Query& query, const ActiveJob& job, RunStore& runs,
                          TaskArena& arena, TaskContext& context, proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("query.start"));
  const uint32_t key_size = job.format.get_key_size();
  TaskArena::Lease reservation;
  RS_ASSIGN_OR_RETURN(auto evaluator, partition::QueryEvaluator::create(query, key_size));
  std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
  context.set_activity(Activity::kScratchRead);
  for (const uint32_t run_id : query.run_ids()) {
    if (reservation == nullptr) {
      RS_ASSIGN_OR_RETURN(reservation,
                          reserve_cut_memory(evaluator, job.format.get_max_cut_key_size(), arena));
    }
    std::shared_ptr<const run::RunReader> reader;
    const Status status = [&]() -> Status {
      const auto has_queried_keys = [&](const run::KeyIndexReader& index) {
        return query.record_stride() == 0 || query.record_stride() >= index.shape.ordinals.stride;
      };
      std::optional<run::KeyIndexReader> index = runs.find_key_index(job.ranks->seal_hash, run_id);
      if (!index || !has_queried_keys(*index)) {
        RS_ASSIGN_OR_RETURN(reader, runs.get_run_reader(job.ranks->seal_hash, run_id));
        index = reader->open_key_index(/*loads_range=*/false);
      }
      if (has_queried_keys(*index)) {
        IndexedRun run(*index, run_id, workspace);
        return evaluator.add_run(run);
      }
      DecodedRun run(*reader, run_id, job.format.has_rows() && !query.counts_whole_rows(),
                     workspace);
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
