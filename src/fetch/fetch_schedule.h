#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "fetch/fetch_decoder.h"
#include "fetch/run_location_table.h"
#include "proto/worker.pb.h"

namespace rangesort::fetch {

// Decides, for one window, which holder is asked for which runs and when, and which holders are
// reported. A holder has at most one request at a time. Does no I/O and reads no clock.
class FetchSchedule {
 public:
  using Time = std::chrono::steady_clock::time_point;
  using Duration = Time::duration;

  enum class Outcome {
    kDelivered,
    kRefused,  // The response was complete, but some run was missing or busy.
    kCorrupt,
    kBroken,
    kTimedOut,  // The request was sent, and the response stalled.
    kCancelled,
  };

  struct Request {
    uint32_t holder_index = 0;
    std::vector<uint32_t> run_ids;
    bool verify_blocks = false;
    int timeout_count = 0;  // Of earlier requests to this holder.
  };

  // `seed` determines the order of the holders.
  FetchSchedule(const WindowSlices& window, uint32_t seed, Time now)
      : window_(window), random_(seed), start_time_(now), last_delivery_time_(now) {}

  // The first call precedes all other methods.
  void set_locations(std::shared_ptr<const RunLocationSnapshot> locations);
  const RunLocationSnapshot& get_locations() const { return *locations_; }

  // Assigns each incomplete run to its best holder, unless nothing has changed. If it returns true,
  // the caller must cancel the requests that are no longer current before it starts others.
  bool update_assignments();
  bool is_request_current(uint32_t holder_index, std::span<const uint32_t> run_ids) const;

  std::optional<Request> start_request(Time now);
  // Records how long the holder's current request has made no progress.
  void record_silence(uint32_t holder_index, Duration silence, Time now);
  void finish_request(uint32_t holder_index, Outcome outcome, Time now);

  // Returns whether some run has no holder that responds.
  bool is_blocked() const;

  proto::FetchProblem get_problem(Time now) const;

 private:
  struct Holder {
    std::vector<uint32_t> run_ids;  // The assigned runs.
    Time failure_time;              // Of the last failure or the first stall.
    Time retry_time;
    Time request_time;
    Duration silence{};
    int failure_count = 0;  // Since the last delivery.
    int error_count = 0;    // Since the last complete response.
    int timeout_count = 0;
    bool has_request = false;
    bool sent_corrupt_block = false;
  };

  std::optional<uint32_t> choose_holder(uint32_t run_id) const;

  const WindowSlices& window_;
  std::mt19937 random_;
  const Time start_time_;
  Time last_delivery_time_;
  size_t delivery_count_ = 0;
  std::shared_ptr<const RunLocationSnapshot> locations_;
  std::vector<Holder> holders_;  // By holder index.
  std::deque<uint32_t> queue_;   // Holders with assigned runs and no request.
  bool needs_assignment_ = true;
  bool has_unassigned_run_ = false;
};

}  // namespace rangesort::fetch
