#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/stage.h"

namespace rangesort::scheduler {

// Finds out which of the sealed files that have another version still hold the sealed records. The
// output is right either way, so a file that cannot be read counts as changed.
class VersionComparison final : public Stage {
 public:
  VersionComparison(ExecutionContext& job, const std::vector<proto::InputFile>& modified_files);
  // The second read before the seal: compares the recently changed files at their pinned versions.
  // It does not count as repeated work, and decompresses no file whose stored checksum is known.
  explicit VersionComparison(ExecutionContext& job);

  TaskSet* find_tasks() override { return &tasks_; }
  void handle_success(const Attempt& attempt, const proto::TaskResult& result) override;
  bool handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                      bool is_final) override;

  bool is_finished() const { return tasks_.get_required_count() == 0; }
  double compute_progress() const {
    const double remaining_count =
        static_cast<double>(tasks_.get_required_count()) - tasks_.sum_progress();
    return is_finished() ? 1 : 1 - remaining_count / static_cast<double>(comparisons_.size());
  }
  bool has_failure() const { return has_failure_; }  // Of any attempt, even one that is retried.
  // These two require is_finished().
  const std::set<uint32_t>& get_changed_indexes() const { return changed_indexes_; }
  void fill_results(proto::LateFiles& late_files, proto::CommitDecision& decision) const;

 private:
  // The extents of one split that are in modified files.
  struct Comparison {
    const proto::Split* split;
    partition::Extents extents;
    std::vector<uint32_t> file_indexes;
    std::vector<int> extent_indexes;  // In the split.
    bool compares_stored_bytes = false;
  };

  // Returns whether to compare a file's extent in a split.
  using FileSelector =
      std::function<bool(const proto::Split&, uint32_t file_index, const proto::InputFile&)>;

  std::vector<Comparison> plan_comparisons(const std::vector<proto::InputFile>& modified_files);
  std::vector<Comparison> plan_second_read() const;
  std::vector<Comparison> select_extents(const proto::PinnedInputs& inputs,
                                         const FileSelector& select_file) const;
  proto::MappedSplit unpack_mapped_split(const Comparison& comparison) const;
  void require_tasks();
  TaskSet::Policy create_policy();
  uint64_t get_size_bytes(uint32_t index) const;

  ExecutionContext& job_;
  const bool is_second_read_ = false;
  bool has_failure_ = false;
  std::map<uint32_t, std::string> versions_;  // By file index.
  std::set<uint32_t> changed_indexes_;
  const std::vector<Comparison> comparisons_;
  TaskSet tasks_;
};

}  // namespace rangesort::scheduler
