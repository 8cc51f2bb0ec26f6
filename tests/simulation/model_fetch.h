#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "fetch/fetch_schedule.h"
#include "model_worker.h"

namespace rangesort::simulation {

// Returns whether a connection from `reducer` would be answered, if only by a refusal.
bool is_reachable(World& world, ModelWorker& reducer, ModelWorker& holder);

// Fetches one window: the real FetchSchedule directs transfers that queue at the holder's disk and
// at the links of both hosts. Takes the place of the sockets in fetch/fetch_client.cc.
class ModelFetch {
 public:
  ModelFetch(World& world, ModelWorker& reducer, const ActiveJob& job,
             const proto::Interval& interval);

  // For a run that no holder has. Must precede advance_transfers.
  void add_slice(uint32_t run_id, std::span<const Record> records);
  // Returns the delay until the next call, or 0 once the window is complete.
  int64_t advance_transfers();
  double get_progress() const;
  bool is_blocked() const { return schedule_.is_blocked(); }
  // Adds the holders that it has asked and cannot reach.
  void find_unreachable_holders(std::set<Node>& nodes) const;
  std::vector<Record> merge_slices();

 private:
  using Outcome = fetch::FetchSchedule::Outcome;
  using FetchedRecord = std::pair<uint32_t, Record>;  // With its run id.

  struct Transfer {
    fetch::FetchSchedule::Request request;
    ModelWorker* holder = nullptr;
    int64_t signal_ms = 0;  // When the holder next reads the request or confirms it.
    bool is_new = true;
    // The rest is set once it has.
    ProcessPointer holder_process;
    absl::InlinedVector<Reservation, 3> work;  // The disk's comes first.
    absl::InlinedVector<uint32_t, 4> found_run_ids;
    absl::InlinedVector<FetchedRecord, 4> records;
  };

  void cancel_outdated_transfers();
  void start_transfers();
  void report_problem();
  void accept_request(Transfer& transfer);
  // Returns nothing while the transfer continues.
  std::optional<Outcome> advance_transfer(Transfer& transfer);
  Outcome deliver_slices(const Transfer& transfer);

  World& world_;
  ModelWorker& reducer_;
  const ActiveJob& job_;
  const ModelInterval interval_;
  fetch::DeliveredRuns slices_;
  fetch::FetchSchedule schedule_;
  std::vector<Transfer> transfers_;
  std::vector<FetchedRecord> records_;
  size_t fetched_run_count_ = 0;
  int64_t next_report_check_ms_ = 0;
};

}  // namespace rangesort::simulation
