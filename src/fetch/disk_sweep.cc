#include "fetch/disk_sweep.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/threads.h"
#include "run/run_reader.h"

namespace rangesort::fetch {
namespace {

// Keeps a fast disk from evicting what the serving threads have yet to send.
constexpr size_t kMaxLoadedCount = 4;

}  // namespace

struct DiskSweep::Entry {
  Request request;
  size_t taken_count = 0;  // Of the ranges.
  size_t loaded_count = 0;
  bool is_cancelled = false;
  // The reference of the handle. A thread that is loading a range has another reference.
  std::shared_ptr<Entry> self;

  bool is_loaded() const { return loaded_count == request.ranges.size(); }
};

DiskSweep::RequestHandle DiskSweep::add_request(Request request) {
  RS_CHECK(!request.ranges.empty());
  const auto entry = std::make_shared<Entry>(Entry{std::move(request)});
  entry->self = entry;
  const MutexLock lock(&mutex_);
  while (threads_.size() < thread_count_) {
    threads_.push_back(
        start_thread([this](const std::stop_token& stop_token) { load_ranges(stop_token); }));
  }
  next_pass_.push_back(entry.get());
  work_added_.notify_all();
  return {entry.get(), {this}};
}

// The load that has scheduled it has started the threads.
void DiskSweep::add_prefetch(uint64_t seal_hash, uint32_t run_id) {
  const MutexLock lock(&mutex_);
  prefetches_.emplace_back(seal_hash, run_id);
  work_added_.notify_one();
}

bool DiskSweep::can_prefetch() const {
  return !prefetches_.empty() && 2 * prefetching_count_ < thread_count_;
}

// Releases the lock meanwhile.
void DiskSweep::prefetch_run() {
  const auto [seal_hash, run_id] = prefetches_.front();
  prefetches_.pop_front();
  ++prefetching_count_;
  mutex_.unlock();
  if (const auto reader = runs_.get_run_reader(seal_hash, run_id); reader.ok()) {
    (*reader)->get_cached_file().prefetch_slices();
  }
  mutex_.lock();
  --prefetching_count_;
}

void DiskSweep::remove_entry(Entry* entry) {
  const MutexLock lock(&mutex_);
  if (entry->is_loaded()) {
    if (loaded_count_-- >= kMaxLoadedCount) work_added_.notify_all();
  } else {
    entry->is_cancelled = true;
    std::erase(pass_, entry);
    std::erase(next_pass_, entry);
  }
  const std::shared_ptr<Entry> handle_reference = std::move(entry->self);
}

bool DiskSweep::has_work() const {
  return loaded_count_ < kMaxLoadedCount && !(pass_.empty() && next_pass_.empty());
}

void DiskSweep::start_pass() {
  pass_.swap(next_pass_);
  std::ranges::stable_sort(
      pass_, {}, [](const Entry* entry) -> const sort::Cut& { return entry->request.position; });
  join_reads();
  const auto start_index =
      static_cast<ptrdiff_t>(start_fraction_ * static_cast<double>(pass_.size()));
  std::rotate(pass_.begin(), pass_.begin() + start_index, pass_.end());
}

// Lets the read of each range continue over the ranges of later requests, and the gaps between
// them.
void DiskSweep::join_reads() {
  absl::flat_hash_map<uint32_t, uint64_t> end_offsets_by_run;
  for (auto entry = pass_.rbegin(); entry != pass_.rend(); ++entry) {
    for (Range& range : (*entry)->request.ranges) {
      uint64_t& end_offset = end_offsets_by_run[range.run_id];
      if (end_offset < range.file_range.end_offset ||
          end_offset > range.file_range.begin_offset + range.max_read_bytes) {
        end_offset = range.file_range.end_offset;
      }
      range.read_end_offset = end_offset;
    }
  }
}

void DiskSweep::load_ranges(const std::stop_token& stop_token) {
  while (true) {
    std::shared_ptr<Entry> entry;
    Range range;
    {
      const MutexLock lock(&mutex_);
      work_added_.wait(mutex_, stop_token, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        return has_work() || can_prefetch();
      });
      if (stop_token.stop_requested()) return;
      if (!has_work()) {
        prefetch_run();
        continue;
      }
      if (pass_.empty()) start_pass();
      entry = pass_.front()->self;
      range = entry->request.ranges[entry->taken_count++];
      if (entry->taken_count == entry->request.ranges.size()) pass_.pop_front();
    }
    if (const auto reader = runs_.get_run_reader(entry->request.seal_hash, range.run_id);
        reader.ok()) {
      (*reader)->get_cached_file().load_slice(range.file_range, range.read_end_offset);
    }
    const MutexLock lock(&mutex_);
    if (entry->is_cancelled) continue;
    ++entry->loaded_count;
    if (!entry->is_loaded()) continue;
    ++loaded_count_;
    entry->request.on_loaded();
  }
}

}  // namespace rangesort::fetch
