#pragma once

#include <cstdint>
#include <memory>

#include "base/status.h"

namespace rangesort::run {
class RunReader;
}

namespace rangesort::fetch {

// The runs that one worker holds. Implementations are thread-safe.
class RunSource {
 public:
  virtual ~RunSource() = default;

  // Returns the reader of a complete run. Called once per slice served, so it should be cheap.
  // kUnavailable means a transient failure such as EMFILE. After any other error the caller
  // answers that the run is missing and calls report_lost_run.
  virtual Result<std::shared_ptr<const run::RunReader>> get_run_reader(uint64_t seal_hash,
                                                                       uint32_t run_id) = 0;

  // Reports that a requested run is absent, corrupt or, if `reason` is kUnavailable, unreadable for
  // now. `reader` is the copy that failed, or null if get_run_reader did: a copy that has replaced
  // it since must be kept. May be called many times for one loss.
  virtual void report_lost_run(uint64_t seal_hash, uint32_t run_id, const run::RunReader* reader,
                               const Status& reason) = 0;
};

}  // namespace rangesort::fetch
