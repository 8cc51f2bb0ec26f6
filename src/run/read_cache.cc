#include "run/read_cache.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <vector>

namespace rangesort::run {
namespace {

uint64_t align_down(uint64_t offset) { return offset - offset % ReadCache::kPageBytes; }

}  // namespace

uint64_t ReadCache::compute_read_bytes(uint64_t capacity_bytes, uint64_t stream_count) {
  return std::min(align_down(capacity_bytes / 3 * 2 / stream_count), kMaxReadBytes);
}

uint64_t ReadCache::add_file() {
  const MutexLock lock(&mutex_);
  ++file_count_;
  return ++last_file_id_;
}

void ReadCache::remove_file() {
  const MutexLock lock(&mutex_);
  if (--file_count_ > 0) return;
  pages_by_key_.clear();
  pages_.clear();
  free_pages_.clear();
  buffer_ = {};
  capacity_bytes_ = UINT64_MAX;
}

uint64_t ReadCache::get_capacity_bytes() const {
  const MutexLock lock(&mutex_);
  return std::min(capacity_bytes_, get_limit_bytes_());
}

uint64_t ReadCache::get_read_bytes(uint64_t stream_count) const {
  const uint64_t capacity_bytes = get_capacity_bytes();
  const MutexLock lock(&mutex_);
  return compute_read_bytes(capacity_bytes, file_count_ * stream_count);
}

bool ReadCache::contains_range(uint64_t file_id, FileRange range) const {
  const MutexLock lock(&mutex_);
  uint64_t offset = align_down(range.begin_offset);
  while (offset < range.end_offset && pages_by_key_.contains({file_id, offset})) {
    offset += kPageBytes;
  }
  return offset >= range.end_offset;
}

bool ReadCache::try_read_range(uint64_t file_id, uint64_t offset,
                               std::span<std::byte> output) const {
  const MutexLock lock(&mutex_);
  while (!output.empty()) {
    const auto entry = pages_by_key_.find({file_id, align_down(offset)});
    if (entry == pages_by_key_.end()) return false;
    const std::span<std::byte> part =
        take_prefix(output, std::min(output.size(), kPageBytes - offset % kPageBytes));
    std::memcpy(part.data(), buffer_.data() + entry->second->buffer_offset + offset % kPageBytes,
                part.size());
    offset += part.size();
  }
  return true;
}

// The capacity is in whole huge pages, so that the kernel frees what lies beyond it.
void ReadCache::apply_limit() {
  const uint64_t limit_bytes = get_limit_bytes_() / kHugePageBytes * kHugePageBytes;
  if (buffer_.size() == 0) {
    buffer_ = AlignedBuffer::allocate(limit_bytes).value_or(AlignedBuffer());
    capacity_bytes_ = buffer_.size();
    for (size_t offset = 0; offset < capacity_bytes_; offset += kPageBytes) {
      free_pages_.push_back({offset});
    }
  } else if (limit_bytes < capacity_bytes_) {
    capacity_bytes_ = limit_bytes;
    const auto is_excess = [&](const Page& page) { return page.buffer_offset >= limit_bytes; };
    absl::erase_if(pages_by_key_, [&](const auto& entry) { return is_excess(*entry.second); });
    pages_.remove_if(is_excess);
    free_pages_.remove_if(is_excess);
    ::madvise(buffer_.data() + limit_bytes, buffer_.size() - limit_bytes, MADV_DONTNEED);
  }
}

void ReadCache::free_page(Key key) {
  if (const auto entry = pages_by_key_.extract(key)) {
    free_pages_.splice(free_pages_.begin(), pages_, entry.mapped());
  }
}

FileRange ReadCache::load_range(uint64_t file_id, int descriptor, FileRange range) {
  PageList loaded_pages;
  std::vector<iovec> targets;
  FileRange absent = {UINT64_MAX, 0};
  {
    const MutexLock lock(&mutex_);
    apply_limit();
    for (uint64_t offset = range.begin_offset; offset < range.end_offset; offset += kPageBytes) {
      if (const auto entry = pages_by_key_.find({file_id, offset}); entry != pages_by_key_.end()) {
        pages_.splice(pages_.end(), pages_, entry->second);
      } else {
        absent = {std::min(absent.begin_offset, offset), offset + kPageBytes};
      }
    }
    for (uint64_t offset = absent.begin_offset;
         offset < absent.end_offset && targets.size() < IOV_MAX; offset += kPageBytes) {
      free_page({file_id, offset});
      if (free_pages_.empty() && !pages_.empty()) free_page(pages_.front().key);
      if (free_pages_.empty()) break;
      loaded_pages.splice(loaded_pages.end(), free_pages_, free_pages_.begin());
      loaded_pages.back() = {loaded_pages.back().buffer_offset, {file_id, offset}};
      targets.push_back({buffer_.data() + loaded_pages.back().buffer_offset, kPageBytes});
    }
  }
  if (targets.empty()) return {};
  const ssize_t size_bytes =
      ::preadv(descriptor, targets.data(), static_cast<int>(targets.size()), absent.begin_offset);
  absent.end_offset = absent.begin_offset + std::max<ssize_t>(size_bytes, 0);

  const MutexLock lock(&mutex_);
  while (!loaded_pages.empty()) {
    const auto page = loaded_pages.begin();
    if (page->buffer_offset >= capacity_bytes_) {
      loaded_pages.pop_front();
      continue;
    }
    free_page(page->key);
    pages_.splice(pages_.end(), loaded_pages, page);
    pages_by_key_.emplace(page->key, page);
    if (std::min(page->key.second + kPageBytes, range.end_offset) > absent.end_offset) {
      free_page(page->key);
    }
  }
  return absent;
}

void ReadCache::release_range(uint64_t file_id, FileRange range) {
  const MutexLock lock(&mutex_);
  for (uint64_t offset = align_down(range.begin_offset); offset < range.end_offset;
       offset += kPageBytes) {
    const auto entry = pages_by_key_.find({file_id, offset});
    if (entry == pages_by_key_.end()) continue;
    uint64_t& served_bytes = entry->second->served_bytes;
    served_bytes +=
        std::min(range.end_offset, offset + kPageBytes) - std::max(range.begin_offset, offset);
    if (served_bytes >= kPageBytes) pages_.splice(pages_.begin(), pages_, entry->second);
  }
}

}  // namespace rangesort::run
