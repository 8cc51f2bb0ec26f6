#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "fetch/batch.h"
#include "proto/worker.pb.h"
#include "sort/source_merger.h"
#include "worker/external_stream.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Divides a window that has external runs into *steps*, each of which has its records in memory.
// Merging one step after another gives the window's order, also among long keys of rows.
// Errors have a failure cause.
class ExternalWindow {
 public:
  struct Step {
    fetch::SliceList slices;                  // By run id. Valid until the next step.
    std::vector<sort::SliceSources> sources;  // Only at fixed width, if the job stores them.
    uint64_t size_bytes = 0;
    bool is_last = false;
    std::string last_key;  // Normalized and whole. Not in the last step.
  };

  // `fetched_slices` are the window's, by run id. They and all other arguments must outlive this
  // object. `memory` is what partition::select_external_runs has allowed for.
  // `first_source_indexes` is as in ExternalStream::Options, and empty if a slice is fetched.
  ExternalWindow(const output::OutputFormat& format, const proto::ExternalInput& input,
                 const proto::Interval& interval, fetch::SliceList fetched_slices,
                 std::span<const uint32_t> first_source_indexes, std::span<std::byte> memory,
                 TaskContext& context);

  // Requires: the previous step was not the last.
  Result<Step> read_step();

 private:
  Status open_streams();
  void assign_memory(uint64_t spare_bytes);
  Status fill_streams();
  Status visit_streams(std::span<ExternalStream* const> streams, std::span<std::byte> workspaces,
                       uint64_t min_workspace_bytes,
                       Status (ExternalStream::*operation)(std::span<std::byte>));
  std::string get_key(const std::byte* record) const;
  size_t measure_prefix(std::span<const std::byte> records, uint32_t run_id,
                        const sort::Cut& end) const;

  const ExternalStream::Options options_;
  fetch::SliceList fetched_slices_;
  std::span<std::byte> memory_;
  std::span<std::byte> workspaces_;
  TaskContext& context_;
  std::vector<ExternalStream> streams_;
  ExternalPrefetcher prefetcher_;  // Stops before the streams end.
  uint64_t max_row_bytes_ = 0;
  bool is_remote_ = false;
};

}  // namespace rangesort::worker
