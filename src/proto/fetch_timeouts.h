// When holders confirm fetch requests, and when reducers stop waiting for holders and report them.
// The coordinator's failure policy depends on these values.
#pragma once

#include <chrono>

namespace rangesort::proto {

// A *keepalive* is any part of a response, or a confirmation that the request still waits. A
// reducer measures every timeout in *observed time*, which omits its own pauses.
struct FetchTimeouts {
  using Duration = std::chrono::milliseconds;

  // The longest time between keepalives from a holder that runs, whatever its disks do.
  Duration confirmation_interval{500};
  // A request without data for this long no longer delays one to another holder.
  Duration activity_timeout{200};
  // After this long without a keepalive from any holder, a reducer asks all holders at once,
  // so that its report shows that it is the one that is partitioned.
  Duration fan_out_timeout{750};
  // After this long without a keepalive, a reducer prefers another copy of a run. After this
  // long without data, it releases its memory to a waiting map.
  Duration failover_timeout{1000};
  // After this long without a keepalive, or this many consecutive connection errors, a reducer
  // reports the holder as unreachable. Six missed confirmations allow for TCP retransmissions.
  Duration unreachable_timeout{3000};
  int unreachable_error_count = 3;
  // Between the reports of one reducer, while it has any holder to report.
  Duration report_interval{1000};
  // After this long without a keepalive, a connection is replaced. Each replacement adds this
  // much to the timeout of the next connection, so that a slow link eventually finishes.
  Duration connection_timeout{8000};
  // The delay before a failed request is repeated doubles from the first value to the second.
  Duration min_retry_delay{8};
  Duration max_retry_delay{512};
  // The longest interval between two polls of the connections that counts in full as observed
  // time. A longer one means that the reducer was paused or had no CPU.
  Duration max_observed_interval{250};

  // Returns the time in which a reducer that is partitioned reports all holders that it can ask.
  constexpr Duration get_isolation_report_delay() const {
    return unreachable_timeout + report_interval;
  }

  constexpr bool is_consistent() const {
    return confirmation_interval + max_observed_interval <= fan_out_timeout &&
           fan_out_timeout < report_interval && fan_out_timeout <= failover_timeout &&
           failover_timeout < unreachable_timeout && unreachable_timeout < connection_timeout &&
           max_retry_delay < report_interval;
  }
};

inline constexpr FetchTimeouts kFetchTimeouts;
static_assert(kFetchTimeouts.is_consistent());

}  // namespace rangesort::proto
