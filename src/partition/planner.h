// Chooses task sizes for a job, and maps splits to input extents.
#pragma once

#include <boost/range/irange.hpp>
#include <cstdint>
#include <vector>

#include "base/status.h"
#include "proto/pinned_inputs.h"
#include "proto/state.pb.h"
#include "sort/record_layout.h"

namespace rangesort::partition {

// A job with an older plan is planned again. Raise it when stored plans or runs change meaning.
inline constexpr uint32_t kPlanFormatVersion = 2;

struct WorkerCapacity {
  uint64_t memory_bytes;
  uint32_t thread_count;
  // False if other workers occupy the CPUs of its host with such tasks.
  bool takes_maps = true;
  bool takes_reduces = true;
};

// Returns kInvalidArgument if the job cannot run in the workers' memory. Tasks are sized for the
// smallest equal share of an arena that is at least half of the median.
// Requires: `workers` or the input is nonempty.
Result<proto::Plan> create_plan(const proto::JobRecord& job, const sort::RecordLayout& layout,
                                const std::vector<WorkerCapacity>& workers,
                                bool force_map_merge = false);

// Addresses the concatenated input by record index. `job` must outlive this object. Not
// thread-safe.
class InputIndex {
 public:
  using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

  explicit InputIndex(const proto::JobRecord& job);

  uint64_t get_record_count() const { return file_ends_.empty() ? 0 : file_ends_.back(); }

  // Returns, for each file, the index of the record after its last.
  const std::vector<uint64_t>& get_file_ends() const { return file_ends_; }
  // Judges by the first file. Requires: there is one.
  bool is_on_s3() const;

  // The following require that the job has a plan.
  uint64_t get_split_record_count(uint32_t split_index) const;
  // Returns the indexes of the splits that hold records of a file.
  boost::integer_range<uint32_t> get_file_splits(uint32_t file_index) const;
  void append_split_extents(uint32_t split_index, Extents& extents) const;
  // Appends extents that hold get_sample_count(split_index) records. They depend only on the plan.
  void append_sample_extents(uint32_t split_index, Extents& extents) const;
  // Proportional to the size of the split.
  uint64_t get_sample_count(uint32_t split_index) const;

 private:
  // An extent, without the messages.
  struct Piece {
    uint32_t file_index;
    uint64_t offset_bytes;
    uint64_t size_bytes;
  };

  uint64_t get_split_start(uint32_t split_index) const;
  const proto::EntryPoints& get_entry_points(uint32_t file_index) const;
  void append_pieces(uint64_t first_record, uint64_t record_count,
                     std::vector<Piece>& pieces) const;
  std::vector<Piece> gather_compressed_pieces(const std::vector<Piece>& pieces,
                                              double sample_fraction) const;
  void append_extents(const std::vector<Piece>& pieces, Extents& extents) const;

  const proto::JobRecord& job_;
  proto::PinnedInputs files_;
  std::vector<uint64_t> file_ends_;
  mutable uint64_t max_split_size_ = 0;  // 0 until it is first needed.
};

}  // namespace rangesort::partition
