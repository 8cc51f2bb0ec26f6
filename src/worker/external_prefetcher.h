// Loads the stored blocks of a reducer's external runs from an object store while it merges.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/status.h"
#include "worker/external_file.h"

namespace rangesort::worker {

// Each run has two buffers: one is decoded while the other is filled. The loads that are due form
// one round of concurrent requests. Not thread-safe.
class ExternalPrefetcher {
 public:
  // The units of one file that a run's reader needs.
  struct FilePart {
    std::shared_ptr<const ExternalFile> file;
    output::RecordInterval offsets;
  };
  // Returns the parts in order, and then nothing. It is called on other threads, one at a time.
  using PartSource = std::function<std::optional<FilePart>()>;

  // Two buffers, each of which holds any stored block.
  static constexpr uint64_t kMinMemoryBytes = kMiB;

  explicit ExternalPrefetcher(std::stop_token stop_token) : stop_token_(std::move(stop_token)) {}
  ~ExternalPrefetcher() { stop_loads(); }

  // Returns the run's index. Requires: no blocks have been read yet.
  size_t add_run(PartSource get_next_part, bool loads_sources, std::span<std::byte> memory);

  // Returns the next blocks of the run, which are valid until the next call for it. They end within
  // one part. Requires: the run has more.
  Result<const LoadedBlocks*> read_next_blocks(size_t run_index);

  // Starts the loads that are due, unless a round is in progress.
  Status start_loads();
  // Afterwards, it uses neither the runs' memory nor their sources.
  void stop_loads();

 private:
  struct Run {
    PartSource get_next_part;
    bool loads_sources = false;
    std::array<std::span<std::byte>, 2> buffers;  // Of `blocks` and of `next_blocks`.
    LoadedBlocks blocks;
    bool is_due = true;  // Otherwise `next_blocks` is in the current round, or complete.
    bool has_next_blocks = false;
    // The round in progress owns these two.
    LoadedBlocks next_blocks;
    std::optional<FilePart> unloaded_part;
  };

  static Status load_next_blocks(Run& run);
  Status finish_round();

  const std::stop_token stop_token_;
  std::atomic<bool> is_stopped_ = false;
  std::deque<Run> runs_;
  std::vector<Run*> loading_runs_;
  std::future<Status> round_;
};

}  // namespace rangesort::worker
