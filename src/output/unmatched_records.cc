#include "output/unmatched_records.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>

#include "base/file_io.h"

namespace rangesort::output {
namespace {

constexpr size_t kEntryOverheadBytes = 128;
constexpr size_t kBucketCount = 32;
constexpr size_t kBlockBytes = 256 * kKiB;

struct EntryHeader {
  uint64_t record_bytes;
  int64_t count;
};

Status visit_block(std::string_view block, const auto& visit_record) {
  while (!block.empty()) {
    EntryHeader header;
    std::memcpy(&header, block.data(), sizeof(header));
    RS_RETURN_IF_ERROR(
        visit_record(block.substr(sizeof(header), header.record_bytes), header.count));
    block.remove_prefix(sizeof(header) + header.record_bytes);
  }
  return {};
}

}  // namespace

Status UnmatchedRecords::CountFile::append_record(std::string_view record, int64_t count) {
  const EntryHeader header{record.size(), count};
  buffer_.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(record);
  if (buffer_.size() < kBlockBytes) return {};
  if (block_sizes_.empty()) {
    RS_ASSIGN_OR_RETURN(file_, create_temporary_spill_file(buffer_.size()));
  }
  RS_RETURN_IF_ERROR(write_fully(file_.descriptor.get(), std::as_bytes(std::span(buffer_)),
                                 size_bytes_, file_.path));
  block_sizes_.push_back(buffer_.size());
  size_bytes_ += buffer_.size();
  buffer_.clear();
  return {};
}

Status UnmatchedRecords::CountFile::visit_records(const CountVisitor& visit_record) const {
  std::string block;
  uint64_t offset = 0;
  for (const size_t block_bytes : block_sizes_) {
    block.resize(block_bytes);
    RS_RETURN_IF_ERROR(read_fully(file_.descriptor.get(), std::as_writable_bytes(std::span(block)),
                                  offset, file_.path));
    RS_RETURN_IF_ERROR(visit_block(block, visit_record));
    offset += block_bytes;
  }
  return visit_block(buffer_, visit_record);
}

Status UnmatchedRecords::add_record(std::string_view record, int64_t count) {
  const auto [position, is_new] =
      entries_.try_emplace(std::string(record), Entry{0, next_order_++});
  if (is_new) size_bytes_ += record.size() + kEntryOverheadBytes;
  position->second.count += count;
  if (position->second.count == 0) {
    size_bytes_ -= record.size() + kEntryOverheadBytes;
    entries_.erase(position);
  }
  // No hash divides a single record.
  return size_bytes_ > max_memory_bytes_ && entries_.size() > 1 ? spill_entries() : Status();
}

Status UnmatchedRecords::flush_records(const ChangeVisitor& visit_change) {
  if (entries_.empty() && buckets_.empty()) return {};
  const auto visit_copies = [&](std::string_view record, int64_t count) -> Status {
    const ChangeKind kind = count < 0 ? ChangeKind::kDelete : ChangeKind::kInsert;
    for (int64_t index = 0; index < std::abs(count); ++index) {
      RS_RETURN_IF_ERROR(visit_change(kind, record));
    }
    return {};
  };
  if (buckets_.empty()) return take_counts(visit_copies);
  CountFile insertions;
  RS_RETURN_IF_ERROR(take_counts([&](std::string_view record, int64_t count) {
    return count < 0 ? visit_copies(record, count) : insertions.append_record(record, count);
  }));
  return insertions.visit_records(visit_copies);
}

Status UnmatchedRecords::spill_entries() {
  buckets_.resize(kBucketCount);
  for (const auto& [record, entry] : entries_) {
    const uint64_t hash = compute_fingerprint(std::as_bytes(std::span(record)), hash_seed_).first;
    RS_RETURN_IF_ERROR(buckets_[hash % kBucketCount].append_record(record, entry.count));
  }
  entries_.clear();
  size_bytes_ = 0;
  return {};
}

Status UnmatchedRecords::take_counts(const CountVisitor& visit_record) {
  if (!buckets_.empty()) RS_RETURN_IF_ERROR(spill_entries());
  for (CountFile& bucket : std::exchange(buckets_, {})) {
    UnmatchedRecords records(max_memory_bytes_, hash_seed_ + 1);
    RS_RETURN_IF_ERROR(
        std::exchange(bucket, {})
            .visit_records(std::bind_front(&UnmatchedRecords::add_record, &records)));
    RS_RETURN_IF_ERROR(records.take_counts(visit_record));
  }
  std::vector<std::tuple<bool, uint64_t, std::string_view, int64_t>> changes;
  changes.reserve(entries_.size());
  for (const auto& [record, entry] : entries_) {
    changes.emplace_back(entry.count > 0, entry.order, record, entry.count);
  }
  std::ranges::sort(changes);
  for (const auto& [is_insertion, order, record, count] : changes) {
    RS_RETURN_IF_ERROR(visit_record(record, count));
  }
  entries_.clear();
  size_bytes_ = 0;
  return {};
}

}  // namespace rangesort::output
