// The input files of a job. A message takes about 370 bytes for each file, and the scheduler, the
// state log and each output operation hold a copy of the job, so the list is stored compressed. See
// journal/coordinator-memory.md.
#pragma once

#include <boost/iterator/counting_iterator.hpp>
#include <boost/iterator/transform_iterator.hpp>
#include <boost/range/iterator_range_core.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::proto {

// Replaces the input files of `job`.
void set_pinned_inputs(JobRecord& job, std::vector<InputFile> files);

// Reads the files in input order, with their currently pinned versions. Consecutive indexes are
// fastest. `job` must outlive this object. Not thread-safe.
class PinnedInputs {
  struct FileGetter {
    const InputFile& operator()(uint32_t index) const { return inputs->get_file(index); }
    const PinnedInputs* inputs = nullptr;
  };
  using Iterator = boost::transform_iterator<FileGetter, boost::counting_iterator<uint32_t>>;

 public:
  explicit PinnedInputs(const JobRecord& job) : job_(job) {}

  uint32_t get_count() const;
  // The result is valid until the next call.
  const InputFile& get_file(uint32_t index) const;
  // Returns get_file of each index, for one pass.
  boost::iterator_range<Iterator> get_files() const& {
    return {Iterator(0, {this}), Iterator(get_count(), {this})};
  }
  void get_files() && = delete;

 private:
  const JobRecord& job_;
  mutable std::optional<uint32_t> block_index_;
  mutable InputFileList block_;
  mutable InputFile repinned_file_;
};

}  // namespace rangesort::proto
