#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "partition/boundary_placement.h"
#include "partition/value_bounds.h"
#include "proto/job.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::partition {

// The balance limit is 1.1 times the mean for a mean of at least this many records per range.
inline constexpr uint64_t kMinBalancedRecordCount = 10'000;

// Returns the largest number of records that one of `range_count` ranges may hold.
uint64_t get_balance_limit(uint64_t record_count, uint64_t range_count);

// Finds ranges within the balance limit and windows within a reducer's memory, whatever the first
// sample was, by asking the holders of the sorted runs for exact counts and for further samples.
//
// It keeps the exact rank of every cut counted so far. A predicted boundary stays where it is
// unless a range next to it is empty or too large; then the boundaries of the smallest
// interval of ranges with enough capacity get evenly spaced target ranks. Each round samples the
// intervals in which a target has no cut near enough, proposes cuts there, and counts them. A
// boundary inside a value moves to that value's edge if the limit allows; if other boundaries must
// move for that, they get new targets. Measurements: journal/rebalancing.md.
class Rebalancer {
 public:
  struct Parameters {
    uint64_t record_count;
    uint32_t range_count;
    uint64_t window_capacity;
    uint32_t run_count;
    uint32_t key_size;
    uint32_t value_size;  // Size of the first key field.
    uint64_t max_samples_per_round;
  };

  Rebalancer(const Parameters& parameters, const proto::Partitioning& partitioning);

  bool is_finished() const { return !ranges_.empty(); }
  const std::vector<proto::Range>& get_ranges() const { return ranges_; }

  // Returns the current round's count or sample query, without run ids. Requires: !is_finished().
  const proto::Task& get_query() const { return query_; }

  // Adds one holder's answer. Returns false, and adds nothing, if it does not fit the query.
  bool add_answer(const proto::TaskResult& answer);

  // Starts the next round. Requires: the answers added cover every run exactly once.
  void finish_round();

 private:
  using RankTable = std::map<sort::Cut, uint64_t>;
  using RankedCut = const RankTable::value_type*;

  struct Target {
    uint64_t rank;
    uint64_t tolerance;
  };

  // An interval between adjacent counted cuts in which cuts are missing.
  struct Gap {
    RankedCut lower;
    RankedCut upper;
    std::vector<Target> targets;
    std::vector<sort::Cut> samples;
  };

  void choose_boundary_targets();
  void plan_next_round();
  std::vector<uint64_t> list_divided_value_sizes(const std::vector<RankedCut>& boundaries) const;
  std::vector<ValueRanks> list_counted_values() const;
  bool move_targets_out_of_values(const std::vector<RankedCut>& boundaries);
  uint64_t get_tolerance(uint64_t min_range_size, uint64_t max_range_size) const;
  void find_gaps(const std::vector<RankedCut>& cuts, std::vector<RankedCut>& boundaries);
  RankedCut find_nearest_cut(const std::vector<RankedCut>& cuts, const Target& target) const;
  void start_sample_round();
  void propose_cuts(Gap& gap);
  void propose_value_edges(const sort::Cut& position);
  void start_count_round();
  void move_boundaries_to_value_edges(std::vector<RankedCut>& boundaries) const;
  void build_ranges(const std::vector<RankedCut>& boundaries);
  bool is_inside_value(const sort::Cut& position) const;
  sort::Cut get_position_after_value(const sort::Cut& position) const;
  proto::Interval create_interval(RankedCut lower, RankedCut upper) const;

  Parameters parameters_;
  uint64_t balance_limit_;
  uint64_t slack_;          // The balance limit minus the mean range size.
  sort::Cut end_position_;  // After every record; Cut{} is before every record.
  std::vector<uint32_t> predicted_boundary_indexes_;
  RankTable ranks_;
  std::vector<Target> boundary_targets_;
  std::vector<RankedCut> best_boundaries_;
  uint64_t round_count_ = 0;
  int placement_count_ = 0;
  size_t placed_value_count_ = 0;  // The number of counted values at the last placement.

  proto::Task query_;
  std::vector<sort::Cut> proposed_cuts_;
  std::vector<uint64_t> proposed_ranks_;
  std::vector<Gap> gaps_;
  std::vector<proto::Range> ranges_;
};

}  // namespace rangesort::partition
