#include "run/read_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <climits>
#include <cstring>

namespace rangesort::run {
namespace {

uint64_t align_down(uint64_t offset) { return offset - offset % ReadCache::kPageBytes; }

// The kernel frees memory only in whole huge pages.
uint64_t align_to_huge_page(uint64_t size_bytes) {
  return size_bytes - size_bytes % kHugePageBytes;
}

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
  served_pages_.clear();
  unserved_pages_.clear();
  free_offsets_.clear();
  buffer_ = {};
  own_bytes_ = UINT64_MAX;
  capacity_bytes_ = 0;
}

uint64_t ReadCache::compute_own_bytes() const {
  return std::min(own_bytes_, align_to_huge_page(limits_.get_own_bytes()));
}

uint64_t ReadCache::compute_capacity_bytes() const {
  return compute_own_bytes() + align_to_huge_page(limits_.get_borrowed_bytes());
}

uint64_t ReadCache::get_capacity_bytes() const {
  const MutexLock lock(&mutex_);
  return compute_capacity_bytes();
}

uint64_t ReadCache::get_read_bytes(uint64_t stream_count) const {
  const MutexLock lock(&mutex_);
  return compute_read_bytes(compute_capacity_bytes(), file_count_ * stream_count);
}

bool ReadCache::has_spare_capacity() const {
  const MutexLock lock(&mutex_);
  return unserved_pages_.size() * kPageBytes + 2 * kMaxReadBytes * file_count_ <=
         compute_capacity_bytes();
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

void ReadCache::apply_limits() {
  const MutexLock lock(&mutex_);
  update_capacity();
}

void ReadCache::update_capacity() {
  if (buffer_.size() == 0) return;
  own_bytes_ = compute_own_bytes();
  const uint64_t previous_bytes = capacity_bytes_;
  capacity_bytes_ = std::min(compute_capacity_bytes(), buffer_.size());
  if (capacity_bytes_ >= previous_bytes) return;
  for (auto entry = pages_by_key_.begin(); entry != pages_by_key_.end();) {
    const Page& page = *(entry++)->second;
    if (page.buffer_offset >= capacity_bytes_) free_page(page.key);
  }
  discard_excess_memory();
}

void ReadCache::discard_excess_memory() {
  ++discard_count_;
  ::madvise(buffer_.data() + capacity_bytes_, buffer_.size() - capacity_bytes_, MADV_DONTNEED);
}

ReadCache::PageList& ReadCache::get_list(const Page& page) {
  return page.served_bytes >= kPageBytes ? served_pages_ : unserved_pages_;
}

// Returns nothing if every page is being loaded.
std::optional<size_t> ReadCache::allocate_page() {
  if (free_offsets_.empty() || *free_offsets_.begin() >= capacity_bytes_) {
    if (pages_by_key_.empty()) return std::nullopt;
    free_page((served_pages_.empty() ? unserved_pages_ : served_pages_).front().key);
  }
  return free_offsets_.extract(free_offsets_.begin()).value();
}

void ReadCache::free_page(Key key) {
  if (const auto entry = pages_by_key_.extract(key)) {
    free_offsets_.insert(entry.mapped()->buffer_offset);
    get_list(*entry.mapped()).erase(entry.mapped());
  }
}

ReadCache::Load ReadCache::start_load(uint64_t file_id, FileRange range) {
  const MutexLock lock(&mutex_);
  if (buffer_.size() == 0) {
    buffer_ =
        AlignedBuffer::allocate(compute_own_bytes() + kMaxBorrowedBytes).value_or(AlignedBuffer());
    for (size_t offset = 0; offset < buffer_.size(); offset += kPageBytes) {
      free_offsets_.insert(offset);
    }
  }
  update_capacity();
  FileRange absent = {UINT64_MAX, 0};
  for (uint64_t offset = range.begin_offset; offset < range.end_offset; offset += kPageBytes) {
    if (const auto entry = pages_by_key_.find({file_id, offset}); entry != pages_by_key_.end()) {
      PageList& pages = get_list(*entry->second);
      pages.splice(pages.end(), pages, entry->second);
    } else {
      absent = {std::min(absent.begin_offset, offset), offset + kPageBytes};
    }
  }
  Load load = {.discard_count = discard_count_};
  for (uint64_t offset = absent.begin_offset;
       offset < absent.end_offset && load.pages.size() < IOV_MAX; offset += kPageBytes) {
    free_page({file_id, offset});
    const std::optional<size_t> buffer_offset = allocate_page();
    if (!buffer_offset) break;
    load.pages.push_back({*buffer_offset, {file_id, offset}});
    load.targets.push_back({buffer_.data() + *buffer_offset, kPageBytes});
  }
  return load;
}

void ReadCache::finish_load(const Load& load, uint64_t read_end_offset) {
  const MutexLock lock(&mutex_);
  // A discard during the read may have zeroed any borrowed page, and the read may have mapped it
  // again.
  const bool is_discarded = discard_count_ != load.discard_count;
  for (const Page& page : load.pages) {
    free_page(page.key);
    pages_by_key_.emplace(page.key, unserved_pages_.insert(unserved_pages_.end(), page));
    if ((is_discarded && page.buffer_offset >= own_bytes_) ||
        page.key.second + kPageBytes > read_end_offset) {
      free_page(page.key);
    }
  }
  if (std::ranges::max(load.pages, {}, &Page::buffer_offset).buffer_offset >= capacity_bytes_) {
    discard_excess_memory();
  }
}

FileRange ReadCache::load_range(uint64_t file_id, int descriptor, FileRange range) {
  const Load load = start_load(file_id, range);
  if (load.pages.empty()) return {};
  const uint64_t begin_offset = load.pages.front().key.second;
  const ssize_t size_bytes = ::preadv(descriptor, load.targets.data(),
                                      static_cast<int>(load.targets.size()), begin_offset);
  const uint64_t end_offset = begin_offset + std::max<ssize_t>(size_bytes, 0);
  // The last page of the file is complete although it is short.
  finish_load(load, end_offset >= range.end_offset ? UINT64_MAX : end_offset);
  return {begin_offset, end_offset};
}

FileRange ReadCache::load_range(uint64_t file_id, const RangeReader& read_range, FileRange range) {
  const Load load = start_load(file_id, range);
  if (load.pages.empty()) return {};
  const uint64_t begin_offset = load.pages.front().key.second;
  const uint64_t end_offset = std::min(load.pages.back().key.second + kPageBytes, range.end_offset);
  const Result<AlignedBuffer> buffer =
      AlignedBuffer::allocate(std::min(end_offset - begin_offset, kMaxReadBytes));
  uint64_t offset = begin_offset;
  while (buffer.ok() && offset < end_offset) {
    std::span<std::byte> bytes =
        buffer->get_span().first(std::min(end_offset - offset, kMaxReadBytes));
    if (!read_range(offset, bytes).ok()) break;
    while (!bytes.empty()) {
      const std::span<std::byte> page = take_prefix(bytes, std::min(bytes.size(), kPageBytes));
      std::memcpy(load.targets[(offset - begin_offset) / kPageBytes].iov_base, page.data(),
                  page.size());
      offset += page.size();
    }
  }
  finish_load(load, offset >= range.end_offset ? UINT64_MAX : offset);
  return {begin_offset, offset};
}

void ReadCache::release_range(uint64_t file_id, FileRange range) {
  const MutexLock lock(&mutex_);
  for (uint64_t offset = align_down(range.begin_offset); offset < range.end_offset;
       offset += kPageBytes) {
    const auto entry = pages_by_key_.find({file_id, offset});
    if (entry == pages_by_key_.end()) continue;
    Page& page = *entry->second;
    PageList& previous_list = get_list(page);
    page.served_bytes +=
        std::min(range.end_offset, offset + kPageBytes) - std::max(range.begin_offset, offset);
    get_list(page).splice(get_list(page).end(), previous_list, entry->second);
  }
}

}  // namespace rangesort::run
