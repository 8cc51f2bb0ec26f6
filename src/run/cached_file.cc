#include "run/cached_file.h"

#include <fcntl.h>

#include "base/memory_layout.h"

namespace rangesort::run {

uint64_t CacheBudget::get_cache_bytes() {
  const auto now = std::chrono::steady_clock::now();
  const MutexLock lock(&mutex_);
  if (now >= expiry_time_) {
    expiry_time_ = now + std::chrono::seconds(1);
    cache_bytes_ = estimate_bytes_();
  }
  return cache_bytes_;
}

CachedFile::CachedFile(int descriptor, uint64_t size_bytes, CacheBudget& budget)
    : descriptor_(descriptor),
      size_bytes_(size_bytes),
      budget_(budget),
      is_on_tmpfs_(is_on_tmpfs(descriptor)),
      candidates_(Interval(0, size_bytes)) {
  disable_read_ahead(descriptor);
  ++budget_.file_count_;
}

CachedFile::Interval CachedFile::align_range(FileRange range, uint64_t alignment_bytes) const {
  return {range.begin_offset / alignment_bytes * alignment_bytes,
          std::min(divide_rounding_up(range.end_offset, alignment_bytes) * alignment_bytes,
                   size_bytes_)};
}

uint64_t CachedFile::get_read_bytes(uint64_t stream_count) const {
  const uint64_t read_bytes =
      compute_read_bytes(get_cache_bytes(), budget_.file_count_ * stream_count);
  return std::max(read_bytes / kPageBytes * kPageBytes, kPageBytes);
}

bool CachedFile::is_cached(FileRange range) {
  if (is_on_tmpfs_ || range.get_size_bytes() == 0) return true;
  if (const MutexLock lock(&mutex_); !contains(candidates_, align_range(range))) return false;
  // The pages at the ends are shared with other slices, so the kernel keeps them longer.
  const PageState state =
      get_page_state(descriptor_, range.begin_offset + range.get_size_bytes() / 2);
  if (state == PageState::kCached) return true;
  const uint64_t read_bytes = get_read_bytes();
  const MutexLock lock(&mutex_);
  if (!has_missed_.exchange(true)) {
    candidates_.clear();  // The run was written with O_DIRECT, or is being evicted.
  } else if (state == PageState::kUncached) {
    candidates_ -= align_range(range, read_bytes);  // Pages that were read together leave together.
  }
  return contains(candidates_, align_range(range));
}

// Both sets may hold more than they should, so filling their gaps bounds their memory.
void CachedFile::add_interval(IntervalSet& set, Interval interval) {
  constexpr size_t kMaxIntervalCount = 64;  // 4 KiB for each run.
  set += interval;
  if (set.iterative_size() > kMaxIntervalCount) set += hull(set);
}

// Loads `interval` without its cached ends, and returns that part.
CachedFile::Interval CachedFile::load_interval(Interval interval) {
  {
    const MutexLock lock(&mutex_);
    interval = hull(IntervalSet(interval) - candidates_);
  }
  // Each cached page would divide the read.
  release_range({interval.lower(), interval.upper()});
  load_pages(descriptor_, interval.lower(), length(interval));
  const MutexLock lock(&mutex_);
  add_interval(candidates_, interval);
  return interval;
}

void CachedFile::load_slice(FileRange slice, uint64_t end_offset) {
  const MutexLock lock(&load_mutex_);
  if (is_cached(slice)) return;
  // Reducers of distant ranges each leave an interval, with bytes that nobody has asked for yet.
  const uint64_t read_bytes = get_read_bytes(std::max<uint64_t>(slice_reads_.iterative_size(), 1));
  const FileRange surroundings = {slice.begin_offset - std::min(slice.begin_offset, read_bytes / 2),
                                  slice.end_offset + read_bytes};
  const IntervalSet intervals = IntervalSet(align_range(surroundings)) - slice_reads_ +
                                Interval(slice.begin_offset, end_offset);
  add_interval(slice_reads_, load_interval(*intervals.find(slice.begin_offset)));
}

void CachedFile::load_aligned_range(FileRange range) {
  if (is_cached(range)) return;
  const MutexLock lock(&load_mutex_);
  load_interval(align_range(range, get_read_bytes()));
}

void CachedFile::release_range(FileRange range) {
  if (!has_missed_ || range.get_size_bytes() == 0) return;
  ::posix_fadvise(descriptor_, range.begin_offset, range.get_size_bytes(), POSIX_FADV_DONTNEED);
}

}  // namespace rangesort::run
