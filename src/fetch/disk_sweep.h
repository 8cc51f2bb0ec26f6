#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "fetch/run_source.h"
#include "run/read_cache.h"
#include "sort/cut.h"

namespace rangesort::fetch {

// Loads uncached parts of runs into the ReadCache for the requests that wait for them. It takes
// requests in key order, which is file order in every run, so that one large read serves many.
// A *pass* covers the requests that waited at its start, so none starves. Never waits for a socket.
// Thread-safe. Measurements: journal/batches-and-sweep.md.
class DiskSweep {
 public:
  struct Range {
    uint32_t run_id = 0;
    run::FileRange file_range;
    uint64_t max_read_bytes = 0;
    uint64_t read_end_offset = 0;  // Set by the sweep, to include the ranges of later requests.
  };

  struct Request {
    sort::Cut position;  // The lower cut.
    uint64_t seal_hash = 0;
    std::vector<Range> ranges;
    // Called once, on another thread, with a lock held. Errors are left to the caller's own reads.
    std::function<void()> on_loaded;
  };

  struct Entry;
  struct RequestDeleter {
    DiskSweep* sweep;
    void operator()(Entry* entry) const { sweep->remove_entry(entry); }
  };
  // Destroying it cancels the request. After on_loaded, it must be destroyed as soon as the loaded
  // data is being sent: the sweep stays only a few requests ahead. Must not outlive the sweep.
  using RequestHandle = std::unique_ptr<Entry, RequestDeleter>;

  // A pass starts after `start_fraction` of its requests, in [0, 1), and wraps around. If all
  // holders had the same value, they would all send to the same reducers at the same time.
  DiskSweep(RunSource& runs, double start_fraction, size_t thread_count)
      : runs_(runs), start_fraction_(start_fraction), thread_count_(thread_count) {}

  RunSource& get_runs() const { return runs_; }

  // Requires: `request.ranges` is not empty.
  RequestHandle add_request(Request request);
  // Calls CachedFile::prefetch_slices of the run, once no request waits for a thread.
  void add_prefetch(uint64_t seal_hash, uint32_t run_id);

 private:
  void remove_entry(Entry* entry);
  void load_ranges(const std::stop_token& stop_token);
  bool can_prefetch() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void prefetch_run() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool has_work() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void start_pass() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void join_reads() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  RunSource& runs_;
  const double start_fraction_;
  const size_t thread_count_;

  Mutex mutex_;
  std::condition_variable_any work_added_;
  // Both have the requests with a range that no thread has taken.
  std::deque<Entry*> pass_ ABSL_GUARDED_BY(mutex_);
  std::deque<Entry*> next_pass_ ABSL_GUARDED_BY(mutex_);
  std::deque<std::pair<uint64_t, uint32_t>> prefetches_ ABSL_GUARDED_BY(mutex_);
  size_t prefetching_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the threads.
  size_t loaded_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the requests that still have a handle.
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);  // Started by the first request.
};

}  // namespace rangesort::fetch
