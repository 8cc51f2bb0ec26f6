#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "partition/boundary_placement.h"
#include "partition/cut_list.h"
#include "partition/value_bounds.h"
#include "proto/job.pb.h"
#include "proto/worker.pb.h"
#include "sort/key_groups.h"
#include "sort/typed_key.h"

namespace rangesort::partition {

// The balance limit is 1.1 times the mean for a mean of at least this many records per range.
inline constexpr uint64_t kMinBalancedRecordCount = 10'000;

inline constexpr uint64_t kSamplesPerTolerance = 8;

// Returns the largest number of records that one of `range_count` ranges may hold.
uint64_t get_balance_limit(uint64_t record_count, uint64_t range_count);

// Finds ranges within the balance limit and windows within a reducer's memory, whatever the hints
// are, by asking the holders of the sorted runs for counts and samples.
//
// The first round chooses a record stride. Later ones see only every stride-th record of each run,
// which holders find in the key index. Ranks and limits are in those records, and the limits leave
// room for the error. If the indexes are too sparse for that, the stride is 1.
//
// It keeps the rank of every cut counted so far. A boundary stays at a hint unless a range next to
// it is empty or too large; then the boundaries of the smallest interval of ranges with enough
// capacity get evenly spaced target ranks. Each round samples the intervals in which a target has
// no cut near enough, proposes cuts there, and counts them. A boundary inside a value moves to that
// value's edge if the limit allows; if other boundaries must move for that, they get new targets.
// Where the error may be what divides a value, records are counted exactly.
//
// For rows, a record is a byte with the truncated key of its row. So a cut may lie within one row.
// That row belongs on its left, which the limits allow for. In the end, boundaries leave the
// truncated keys that may stand for several keys, whatever the balance, and ranges without the
// start of a row are dropped. There may then be fewer than range_count.
//
// With `groups`, boundaries likewise leave every group, so that one reducer sees all its records.
//
// Measurements: journal/rebalancing.md and journal/rebalancing-at-scale.md.
class Rebalancer {
 public:
  struct Parameters {
    uint64_t record_count;
    uint32_t range_count;
    uint64_t window_capacity;
    uint32_t run_count;
    uint32_t key_size;    // sort::kVariableKeySize for rows, which have no value_size.
    uint32_t value_size;  // Size of the first key field.
    uint64_t max_samples_per_round;
    // As get_cut_memory_bytes counts them. A round may always have two cuts.
    uint64_t max_cut_bytes_per_round = UINT64_MAX;
    uint64_t max_row_bytes = 0;  // Of the largest row. At most half of window_capacity.
    // Of rows whose keys have several fields. Otherwise a value is the truncated key.
    std::optional<sort::TypedKeyField> first_field;
    std::optional<sort::KeyGroups> groups;  // Of a job that drops duplicates.
    // Fewer suffice for few runs, and save reads where runs have no index.
    uint64_t samples_per_tolerance = kSamplesPerTolerance;
  };

  // `hints` are increasing cuts at which blocks of many runs end. There may be none.
  Rebalancer(const Parameters& parameters, std::vector<sort::Cut> hints);

  bool is_finished() const { return round_kind_ == RoundKind::kNone; }
  uint64_t get_record_stride() const { return record_stride_; }
  // Requires: is_finished().
  std::vector<proto::Range> take_ranges() { return std::move(ranges_); }

  // Returns the current round's query, without run ids and seed. Requires: !is_finished().
  const proto::Query& get_query() const { return query_; }

  // Adds one holder's answer. Returns false, and adds nothing, if it does not fit the query.
  bool add_answer(const proto::TaskResult& answer);

  // Does a bounded part of the work that starts the next round, and returns true if none remains.
  // Requires: the answers added cover every run exactly once.
  bool try_finish_round();

 private:
  // kPlacement has no query. It ends a call, since a placement of 100,000 ranges takes 0.5 s.
  enum class RoundKind {
    kStrides,
    kHints,
    kSamples,
    kCounts,
    kExactCounts,
    kGroupEdges,
    kRowCounts,
    kPlacement,
    kNone
  };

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
    size_t interval_index = 0;  // In the query.
  };

  struct SampleAnswer {
    CutDecoder samples;
    std::vector<uint32_t> counts;  // By interval.
  };

  using MoveCheck = std::function<bool(RankedCut previous, RankedCut edge, RankedCut next)>;

  void choose_record_stride();
  void store_ranks();
  void set_limits();
  std::vector<Target> choose_nearest_hints() const;
  void choose_boundary_targets();
  bool try_propose_sampled_cuts();
  void plan_next_round();
  std::optional<bool> check_range_size(RankedCut lower, RankedCut upper);
  ValueRanks measure_value(RankedCut start, RankedCut end);
  std::vector<uint64_t> list_divided_value_sizes(const std::vector<RankedCut>& boundaries);
  std::vector<ValueRanks> list_counted_values();
  bool add_undecided_edges(const std::vector<RankedCut>& boundaries,
                           std::vector<ValueRanks>& values) const;
  void move_targets_out_of_values(const std::vector<RankedCut>& boundaries,
                                  const std::vector<ValueRanks>& values);
  uint64_t get_tolerance(uint64_t min_range_size, uint64_t max_range_size) const;
  void find_gaps(const std::vector<RankedCut>& cuts, std::vector<RankedCut>& boundaries);
  RankedCut find_nearest_cut(const std::vector<RankedCut>& cuts, const Target& target) const;
  void start_sample_round();
  void propose_cuts(const Gap& gap, const std::vector<sort::Cut>& samples);
  void propose_value_edges(const sort::Cut& position);
  void start_count_round(RoundKind kind);
  void count_deferred_cuts();
  void move_boundaries_to_value_edges(std::vector<RankedCut>& boundaries,
                                      const MoveCheck& can_move) const;
  void confirm_boundaries();
  void restart_with_exact_counts();
  void accept_boundaries();
  std::optional<std::array<sort::Cut, 2>> find_indivisible_edges(const sort::Cut& position) const;
  void remove_empty_ranges();
  void build_ranges();
  uint64_t measure_cut(const sort::Cut& cut) const;
  bool has_rows() const { return parameters_.key_size == sort::kVariableKeySize; }
  bool is_inner_cut(const sort::Cut& position) const;
  std::optional<size_t> measure_first_field(const sort::Cut& position) const;
  std::string_view get_value(const sort::Cut& position) const;
  bool is_inside_value(const sort::Cut& position) const;
  sort::Cut get_position_before_value(const sort::Cut& position) const;
  sort::Cut get_position_after_value(const sort::Cut& position) const;
  std::array<RankedCut, 2> get_value_edges(const sort::Cut& position) const;
  std::array<RankedCut, 2> find_edges(const std::array<sort::Cut, 2>& edges) const;
  proto::Interval create_interval(RankedCut lower, RankedCut upper) const;

  Parameters parameters_;
  uint64_t max_range_record_count_;  // The balance limit in records, not in ranks.
  uint64_t record_stride_ = 1;
  uint64_t max_count_error_ = 0;  // In records: of a difference of ranks times the stride.
  uint64_t end_rank_ = 0;
  uint64_t balance_limit_ = 0;
  uint64_t slack_ = 0;  // The balance limit minus the mean range size.
  uint64_t window_capacity_ = 0;
  sort::Cut end_position_;  // After every record; Cut{} is before every record.
  RankTable ranks_;
  // Of all records, for the intervals whose estimate decides nothing. After kRowCounts, of whole
  // rows.
  RankTable exact_ranks_;
  absl::flat_hash_set<RankedCut> hints_;
  std::vector<Target> boundary_targets_;
  std::vector<RankedCut> best_boundaries_;
  std::vector<uint64_t> best_divided_sizes_;
  int placement_count_ = 0;
  size_t placed_value_count_ = 0;  // The number of counted values at the last placement.

  RoundKind round_kind_ = RoundKind::kStrides;
  proto::Query query_;
  std::vector<sort::Cut> proposed_cuts_;
  std::vector<sort::Cut> deferred_cuts_;  // Increasing; left for further rounds of this kind.
  std::vector<uint64_t> counts_;          // The sums of the answers.
  std::deque<Gap> gaps_;
  std::vector<SampleAnswer> sample_answers_;
  size_t sampled_gap_count_ = 0;  // The first of gaps_, which the answers are for.
  std::vector<proto::Range> ranges_;
};

}  // namespace rangesort::partition
