#include "run/cached_file.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/page_cache.h"

namespace rangesort::run {
namespace {

// Bounds a ReadHistory to 4 KiB. More sequential readers than this get little read-ahead anyway.
constexpr size_t kMaxIntervalCount = 64;
// Reaches the largest read in four steps from one page.
constexpr uint64_t kReadAheadGrowthFactor = 4;
// Of what has been read in sequence, and so of what the loss of this holder can waste.
constexpr uint64_t kPrefetchDivisor = 4;
constexpr uint64_t kMinPrefetchBytes = 64 * kKiB;

}  // namespace

CachedFile::CachedFile(std::string path, int descriptor, uint64_t size_bytes, ReadCache* cache)
    : path_(std::move(path)),
      descriptor_(descriptor),
      size_bytes_(size_bytes),
      cache_(is_on_tmpfs(descriptor) ? nullptr : cache),
      file_id_(cache_ == nullptr ? 0 : cache_->add_file()) {}

CachedFile::CachedFile(RemoteFile file, ReadCache& cache)
    : path_(std::move(file.url)),
      descriptor_(-1),
      read_remote_range_(std::move(file.read_range)),
      size_bytes_(file.size_bytes),
      cache_(&cache),
      file_id_(cache.add_file()),
      uses_read_cache_(true) {}

CachedFile::~CachedFile() {
  if (cache_ != nullptr) cache_->remove_file();
}

bool CachedFile::is_cached(FileRange range) {
  if (cache_ == nullptr || range.get_size_bytes() == 0) return true;
  // The test starts a small read of an absent page, so it must not fail for each slice.
  if (!uses_read_cache_) {
    const uint64_t offset = range.begin_offset + range.get_size_bytes() / 2;
    if (get_page_state(descriptor_, offset) != PageState::kUncached) return true;
    uses_read_cache_ = true;
  }
  return cache_->contains_range(file_id_, range);
}

bool CachedFile::try_read_page_cache(uint64_t offset, std::span<std::byte> output) {
  if (cache_ == nullptr || uses_read_cache_) return false;
  const iovec target = {output.data(), output.size()};
  const ssize_t size_bytes = ::preadv2(descriptor_, &target, 1, offset, RWF_NOWAIT);
  // The call has started to read the absent pages, so a later test would find them cached.
  if (size_bytes < 0 && errno == EAGAIN) uses_read_cache_ = true;
  return std::cmp_equal(size_bytes, output.size());
}

Status CachedFile::read_range(uint64_t offset, std::span<std::byte> output) const {
  if (uses_read_cache_ && cache_->try_read_range(file_id_, offset, output)) return {};
  if (read_remote_range_) return read_remote_range_(offset, output);
  return read_fully(descriptor_, output, offset, path_);
}

FileRange CachedFile::align_range(FileRange range, uint64_t alignment_bytes) const {
  return {range.begin_offset / alignment_bytes * alignment_bytes,
          std::min(round_up(range.end_offset, alignment_bytes), size_bytes_)};
}

// A second descriptor for each run would halve the number of runs that stay open.
FileRange CachedFile::read_disk(FileRange range) {
  range = align_range(range, ReadCache::kPageBytes);
  if (read_remote_range_) return cache_->load_range(file_id_, read_remote_range_, range);
  const Result<FileDescriptor> file = open_file(path_, O_RDONLY);
  if (!file.ok()) return {};
  ::fcntl(file->get(), F_SETFL, O_DIRECT);  // A file system without it refuses the flag.
  return cache_->load_range(file_id_, file->get(), range);
}

void CachedFile::load_range(FileRange range) {
  if (!is_cached(range)) read_disk(range);
}

void CachedFile::load_aligned_range(FileRange range) {
  if (is_cached(range)) return;
  const MutexLock lock(&slice_reads_.mutex);
  if (is_cached(range)) return;
  read_disk(align_range(range, std::max(cache_->get_read_bytes(), ReadCache::kPageBytes)));
}

// Each of `intervals` represents one sequential reader.
uint64_t CachedFile::choose_read_ahead_bytes(const IntervalSet& intervals, uint64_t offset) const {
  const IntervalSet preceding = intervals & Interval(0, offset);
  if (preceding.empty()) return 0;
  // A range continues an interval if at least two thirds of the bytes up to it were read.
  const uint64_t sequential_bytes = length(*preceding.rbegin());
  if (offset - preceding.rbegin()->upper() > sequential_bytes / 2) return 0;
  // The other readers count twice, since their slices take space too.
  return std::min(kReadAheadGrowthFactor * sequential_bytes,
                  cache_->get_read_bytes(2 * intervals.iterative_size() - 1));
}

void CachedFile::read_ahead(FileRange range, uint64_t min_offset, uint64_t min_end_offset,
                            ReadHistory& history) {
  IntervalSet& intervals = history.intervals;
  FileRange wide = align_range(range, ReadCache::kMaxReadBytes);
  if (!cache_->has_spare_capacity()) {
    uint64_t read_bytes = choose_read_ahead_bytes(intervals, range.begin_offset);
    if (read_remote_range_) read_bytes = std::min(kMinPrefetchBytes, cache_->get_read_bytes());
    wide = {range.begin_offset - std::min(range.begin_offset, read_bytes / 2),
            range.end_offset + read_bytes};
  }
  const IntervalSet unread =
      IntervalSet(Interval(std::max(wide.begin_offset, min_offset), wide.end_offset)) - intervals +
      Interval(range.begin_offset, min_end_offset);
  const Interval& interval = *unread.find(range.begin_offset);
  const FileRange loaded = read_disk({interval.lower(), interval.upper()});
  intervals += Interval(loaded.begin_offset, loaded.end_offset);
  if (intervals.iterative_size() > kMaxIntervalCount) intervals += hull(intervals);
}

void CachedFile::load_slice(FileRange slice, uint64_t end_offset) {
  const MutexLock lock(&slice_reads_.mutex);
  if (is_cached(slice)) return;
  read_ahead(slice, 0, end_offset, slice_reads_);
  if (read_remote_range_) schedule_prefetch();
}

// The cache holds up to two such reads that are not served yet.
uint64_t CachedFile::choose_prefetch_bytes() const {
  const IntervalSet& intervals = slice_reads_.intervals;
  if (intervals.empty() || intervals.rbegin()->upper() >= size_bytes_) return 0;
  return std::min(std::max(length(*intervals.rbegin()) / kPrefetchDivisor, kMinPrefetchBytes),
                  cache_->get_read_bytes(2 * intervals.iterative_size()));
}

void CachedFile::schedule_prefetch() {
  const uint64_t size_bytes = choose_prefetch_bytes();
  if (size_bytes == 0) return;
  const uint64_t end_offset = slice_reads_.intervals.rbegin()->upper();
  prefetch_offset_ = end_offset - std::min(end_offset, size_bytes);
}

bool CachedFile::needs_prefetch(uint64_t served_offset) {
  uint64_t offset = prefetch_offset_;
  return served_offset >= offset && prefetch_offset_.compare_exchange_strong(offset, UINT64_MAX);
}

void CachedFile::prefetch_slices() {
  const MutexLock lock(&slice_reads_.mutex);
  const uint64_t size_bytes = choose_prefetch_bytes();
  // A load has been faster.
  if (size_bytes == 0 || prefetch_offset_ != UINT64_MAX) return;
  const uint64_t offset = slice_reads_.intervals.rbegin()->upper();
  const FileRange loaded = read_disk({offset, offset + size_bytes});
  if (loaded.get_size_bytes() == 0) return;
  slice_reads_.intervals += Interval(offset, loaded.end_offset);
  schedule_prefetch();
}

void CachedFile::load_index_range(FileRange range, uint64_t index_offset) {
  if (is_cached(range)) return;
  const MutexLock lock(&index_reads_.mutex);
  if (!is_cached(range)) read_ahead(range, index_offset, range.end_offset, index_reads_);
}

void CachedFile::release_range(FileRange range) {
  if (uses_read_cache_) cache_->release_range(file_id_, range);
}

}  // namespace rangesort::run
