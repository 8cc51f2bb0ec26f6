// The input files of a job. A message takes about 370 bytes for each file, and the scheduler, the
// state log and each output operation hold a copy of the job, so the list is stored compressed. See
// journal/coordinator-memory.md.
#pragma once

#include <boost/iterator/counting_iterator.hpp>
#include <boost/iterator/transform_iterator.hpp>
#include <boost/range/iterator_range_core.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::proto {

// Replaces the input files of `job`, and their totals.
void set_pinned_inputs(JobRecord& job, std::vector<InputFile> files);
void set_input_set(JobRecord& job, InputSet input);  // Ignores its provenance.
// `versions` is by file index.
void set_pinned_versions(JobRecord& job,
                         const google::protobuf::Map<uint32_t, std::string>& versions);

// Packs files one at a time, in input order.
class InputPacker {
 public:
  void add_file(InputFile file);
  // Returns the files and their totals, without a provenance.
  InputSet finish_set() &&;

 private:
  InputSet input_;
  InputFileList block_;
};

InputSet pack_input_set(std::vector<InputFile> files);

// Reads the files in input order. Consecutive indexes are fastest.
// The packed inputs must outlive this object. Not thread-safe.
class PinnedInputs {
  struct FileGetter {
    const InputFile& operator()(uint32_t index) const { return inputs->get_file(index); }
    const PinnedInputs* inputs = nullptr;
  };
  using Iterator = boost::transform_iterator<FileGetter, boost::counting_iterator<uint32_t>>;

 public:
  explicit PinnedInputs(const PackedInputs& packed) : packed_(packed) {}
  explicit PinnedInputs(const JobRecord& job) : PinnedInputs(job.packed_inputs()) {}
  // Gives the same access to files that are not packed.
  explicit PinnedInputs(std::span<const InputFile> files)
      : packed_(PackedInputs::default_instance()), files_(files) {}

  uint32_t get_count() const { return packed_.file_count() + files_.size(); }
  // The result is valid until the next call.
  const InputFile& get_file(uint32_t index) const;
  // Returns get_file of each index, for one pass.
  boost::iterator_range<Iterator> get_files() const& {
    return {Iterator(0, {this}), Iterator(get_count(), {this})};
  }
  void get_files() && = delete;
  std::vector<InputFile> copy_files() const;

 private:
  const PackedInputs& packed_;
  const std::span<const InputFile> files_;
  mutable std::optional<uint32_t> block_index_;
  mutable InputFileList block_;
};

}  // namespace rangesort::proto
