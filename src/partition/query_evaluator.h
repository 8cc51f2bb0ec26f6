// The holder's side of rebalancing.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "proto/worker.pb.h"
#include "run/key_index.h"
#include "sort/cut.h"

namespace rangesort::partition {

// The number of counts in the answer to a query with record_stride 0: one for each power of two.
inline constexpr int kStrideClassCount = 64;

// One sorted run. In a run of rows, a record is a byte with the key of its row.
class QueriedRun {
 public:
  virtual ~QueriedRun() = default;

  virtual uint64_t get_record_count() const = 0;
  // Returns the ordinals whose keys are known without reading blocks.
  virtual run::OrdinalSequence get_indexed_ordinals() const { return {}; }

  // Returns the number of records left of each of the increasing `cuts`. Only the number of
  // ordinals of the query's record_stride below each result must be right.
  virtual Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) = 0;

  // Appends the records at first_ordinal, first_ordinal + stride, ... below `end_ordinal`. All are
  // ordinals of the query's record_stride.
  virtual Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                                std::vector<sort::Cut>& samples) = 0;
};

// Computes the answer to one proto::Query, a run at a time.
class QueryEvaluator {
 public:
  // Returns kInvalidArgument if `query` is malformed. It must outlive the result.
  static Result<QueryEvaluator> create(const proto::Query& query, uint32_t key_size);

  const std::vector<sort::Cut>& get_cuts() const { return cuts_; }
  uint64_t count_samples() const;
  Status add_run(QueriedRun& run);
  void write_answer(proto::TaskResult& result);

 private:
  QueryEvaluator(const proto::Query& query, uint32_t key_size, std::vector<sort::Cut> cuts);

  const proto::Query* query_;
  uint32_t key_size_;
  std::vector<sort::Cut> cuts_;
  std::vector<uint64_t> counts_;
  // By interval: the samples, and the offset of the next one in the next run's slice.
  std::vector<std::vector<sort::Cut>> samples_;
  std::vector<uint64_t> sample_offsets_;
};

}  // namespace rangesort::partition
