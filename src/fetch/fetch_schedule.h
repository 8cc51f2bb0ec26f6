#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "fetch/delivered_runs.h"
#include "fetch/run_location_table.h"
#include "proto/fetch_timeouts.h"
#include "proto/worker.pb.h"

namespace rangesort::fetch {

// Decides, for one batch, which holder is asked for which runs and when, which requests end, and
// which holders are reported. A holder has at most one request at a time. Does no I/O and reads no
// clock. The caller repeats these steps, more often than FetchTimeouts::max_observed_interval:
//   1. advance_time
//   2. record_signal and finish_request for what has arrived until that time
//   3. finish_request for each request for which has_timed_out is true
//   4. set_locations if they have changed, then update_assignments
//   5. take_report, and start_request until it returns nothing
class FetchSchedule {
 public:
  using Time = std::chrono::steady_clock::time_point;
  using Duration = Time::duration;

  struct Options {
    uint32_t seed = 0;  // Determines the order of the holders.
    size_t max_request_count = 8;
    uint64_t batch_bytes = UINT64_MAX;  // The expected size of all responses together.
    // Requests that wait at their holder do not count towards max_request_count, up to this total.
    size_t max_waiting_count = SIZE_MAX;
    // Returns a limit on all requests. Asked before max_request_count is exceeded, which also
    // happens while no holder gives a keepalive.
    std::function<size_t()> get_fan_out_count = [] { return SIZE_MAX; };
  };

  enum class Signal {
    kConfirmation,  // The request waits at the holder.
    kData,          // Part of the response has arrived, read or not.
  };

  enum class Outcome {
    kDelivered,
    kRefused,  // The holder answered that it is overloaded, or that some run is missing or busy.
    kCorrupt,
    kBroken,
    kTimedOut,
    kCancelled,
  };

  struct Request {
    uint32_t holder_index = 0;
    std::vector<uint32_t> run_ids;
    bool verify_blocks = false;
  };

  FetchSchedule(const DeliveredRuns& delivered_runs, Options options, Time now);

  // The first call precedes all other methods.
  void set_locations(std::shared_ptr<const RunLocationSnapshot> locations);
  const RunLocationSnapshot& get_locations() const { return *locations_; }

  void advance_time(Time now);

  // Assigns each incomplete run to its best holder, unless nothing has changed. If it returns true,
  // the caller must cancel the requests that are no longer current before it starts others.
  bool update_assignments();
  bool is_request_current(uint32_t holder_index, std::span<const uint32_t> run_ids) const;

  std::optional<Request> start_request();
  void record_signal(uint32_t holder_index, Signal signal);
  bool has_timed_out(uint32_t holder_index) const;
  void finish_request(uint32_t holder_index, Outcome outcome);

  // Returns whether some run has no holder that sends data.
  bool is_blocked() const;

  // Returns the unreachable holders that the batch waits for, if a report of them is due.
  std::optional<proto::FetchProblem> take_report();

 private:
  // All times are observed times.
  struct Holder {
    std::vector<uint32_t> run_ids;  // The assigned runs.
    Time failure_time;              // Of the last failure or the first silence.
    Time retry_time;
    Duration retry_delay{};  // Zero unless a request has failed since the last delivery.
    Duration silence{};      // Summed over the requests since the last keepalive.
    int error_count = 0;     // Since the last complete response.
    int timeout_count = 0;
    int return_count = 0;  // How often its runs went back to holders that are listed before it.
    bool sent_corrupt_block = false;

    // Of the current request.
    bool has_request = false;
    bool has_answered = false;
    bool is_waiting = false;  // The last signal was a confirmation.
    Time request_time;
    Time signal_time;
    Time data_time;
  };

  std::optional<uint32_t> choose_holder(uint32_t run_id) const;
  void check_request(uint32_t holder_index);
  void retry_preferred_holders(uint32_t holder_index);
  bool has_request_capacity() const;
  bool is_unreachable(const Holder& holder) const;

  const DeliveredRuns& delivered_runs_;
  const Options options_;
  std::mt19937 random_;
  Time clock_time_;  // The last argument of advance_time.
  // Advances with the clock, except during the reducer's own pauses. Always later than Time().
  Time now_{Duration(1)};
  Time pause_time_;  // The end of the last such pause.
  Time next_report_time_;
  Duration silence_{};  // The time with requests since the last keepalive from any holder.
  std::shared_ptr<const RunLocationSnapshot> locations_;
  std::vector<Holder> holders_;      // By holder index.
  std::deque<uint32_t> queue_;       // Holders with assigned runs and no request.
  std::vector<uint32_t> requested_;  // Holders with a request.
  size_t max_active_count_ = 0;
  bool needs_assignment_ = true;
  bool has_unassigned_run_ = false;
};

}  // namespace rangesort::fetch
