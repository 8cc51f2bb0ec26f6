// The input files of a job. A message takes about 370 bytes for each file, and the scheduler, the
// state log and each output operation hold a copy of the job, so the list is stored compressed. See
// journal/coordinator-memory.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <ranges>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::proto {

// Replaces the input files of `job`.
void set_pinned_inputs(JobRecord& job, std::vector<InputFile> files);

// Reads the files in input order, with their currently pinned versions. Consecutive indexes are
// fastest. `job` must outlive this object. Not thread-safe.
class PinnedInputs {
 public:
  explicit PinnedInputs(const JobRecord& job) : job_(job) {}

  uint32_t get_count() const;
  // The result is valid until the next call.
  const InputFile& get_file(uint32_t index) const;
  // Returns a view of get_file for each index.
  auto get_files() const& {
    return std::views::iota(uint32_t{0}, get_count()) |
           std::views::transform([this](uint32_t index) -> auto& { return get_file(index); });
  }
  void get_files() && = delete;

 private:
  const JobRecord& job_;
  mutable std::optional<uint32_t> block_index_;
  mutable InputFileList block_;
  mutable InputFile repinned_file_;
};

}  // namespace rangesort::proto
