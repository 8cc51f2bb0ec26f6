#include "output/record_difference.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <condition_variable>
#include <optional>
#include <string>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/sizes.h"
#include "base/threads.h"
#include "output/record_visitor.h"

namespace rangesort::output {
namespace {

// Not derived from --memory: a read of the insertions and one of the deletions must agree.
constexpr size_t kMaxUnmatchedBytes = 128 * kMiB;
constexpr size_t kEntryOverheadBytes = 128;

// The rows of a read that runs on another thread, one chunk ahead.
class RowCursor {
 public:
  RowCursor(const OutputReader* reader, const RecordSelection& selection)
      : thread_(start_thread([this, reader, &selection] {
          Status status = reader == nullptr ? Status() : produce_rows(*reader, selection);
          const MutexLock lock(&mutex_);
          result_ = std::move(status);
          changed_.notify_all();
        })) {}

  ~RowCursor() {
    const MutexLock lock(&mutex_);
    is_closed_ = true;
    changed_.notify_all();
  }

  bool has_row() const { return offset_ < rows_.size(); }
  bool has_key(std::string_view key) const { return has_row() && get_key() == key; }
  std::string_view get_key() const { return get_row().get_key(); }
  std::string_view get_record() const {
    const std::span<const std::byte> record = get_row().get_record();
    return {reinterpret_cast<const char*>(record.data()), record.size()};
  }

  // The first call moves to the first row.
  Status advance_row() {
    if (has_row()) offset_ += get_row().get_size_bytes();
    if (has_row()) return {};
    rows_.clear();
    offset_ = 0;
    const MutexLock lock(&mutex_);
    while (ready_rows_.empty() && !result_) changed_.wait(mutex_);
    rows_.swap(ready_rows_);
    changed_.notify_all();
    return has_row() ? Status() : result_.value_or(Status());
  }

 private:
  sort::Row get_row() const { return sort::Row(&rows_[offset_]); }

  Status produce_rows(const OutputReader& reader, const RecordSelection& selection) {
    std::vector<std::byte> rows;
    return reader.read_records(selection, [&](const RecordChunk& chunk) -> Status {
      RS_RETURN_IF_ERROR(
          visit_records(reader.get_format(), chunk.records, [&](const sort::RowContent& row) {
            rows.resize(rows.size() + row.get_row_bytes());
            sort::Row::write(row, std::span(rows).last(row.get_row_bytes()));
          }));
      const MutexLock lock(&mutex_);
      while (!ready_rows_.empty() && !is_closed_) changed_.wait(mutex_);
      rows.swap(ready_rows_);
      changed_.notify_all();
      return is_closed_ ? absl::CancelledError() : Status();
    });
  }

  std::vector<std::byte> rows_;
  size_t offset_ = 0;
  Mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<std::byte> ready_rows_ ABSL_GUARDED_BY(mutex_);
  std::optional<Status> result_ ABSL_GUARDED_BY(mutex_);
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread thread_;  // Last, so that it starts last and ends first.
};

// The records of one key that the other reader has not had so far.
class UnmatchedRecords {
 public:
  bool is_full() const { return size_bytes_ > kMaxUnmatchedBytes; }

  void add_record(ChangeKind kind, std::string_view record) {
    const auto [position, is_new] =
        entries_.try_emplace(std::string(record), Entry{0, next_order_++});
    if (is_new) size_bytes_ += record.size() + kEntryOverheadBytes;
    position->second.count += kind == ChangeKind::kInsert ? 1 : -1;
    if (position->second.count != 0) return;
    size_bytes_ -= record.size() + kEntryOverheadBytes;
    entries_.erase(position);
  }

  Status flush_records(const ChangeVisitor& visit_change) {
    if (entries_.empty()) return {};
    std::vector<std::tuple<ChangeKind, uint64_t, std::string_view, int64_t>> changes;
    changes.reserve(entries_.size());
    for (const auto& [record, entry] : entries_) {
      changes.emplace_back(entry.count < 0 ? ChangeKind::kDelete : ChangeKind::kInsert, entry.order,
                           record, std::abs(entry.count));
    }
    std::ranges::sort(changes);
    for (auto [kind, order, record, count] : changes) {
      while (count-- > 0) RS_RETURN_IF_ERROR(visit_change(kind, record));
    }
    entries_.clear();
    size_bytes_ = 0;
    return {};
  }

 private:
  struct Entry {
    int64_t count;  // Insertions less deletions.
    uint64_t order;
  };

  absl::flat_hash_map<std::string, Entry> entries_;
  uint64_t next_order_ = 0;
  size_t size_bytes_ = 0;
};

// Both cursors advance together, so that records in the same order need no memory.
Status visit_common_key(const std::string& key, RowCursor& earlier, RowCursor& later,
                        UnmatchedRecords& unmatched, const ChangeVisitor& visit_change) {
  while (true) {
    const bool has_earlier = earlier.has_key(key);
    const bool has_later = later.has_key(key);
    if (!has_earlier && !has_later) return unmatched.flush_records(visit_change);
    if (!has_earlier || !has_later || earlier.get_record() != later.get_record()) {
      if (has_earlier) unmatched.add_record(ChangeKind::kDelete, earlier.get_record());
      if (has_later) unmatched.add_record(ChangeKind::kInsert, later.get_record());
      if (unmatched.is_full()) RS_RETURN_IF_ERROR(unmatched.flush_records(visit_change));
    }
    if (has_earlier) RS_RETURN_IF_ERROR(earlier.advance_row());
    if (has_later) RS_RETURN_IF_ERROR(later.advance_row());
  }
}

}  // namespace

Status visit_difference(const OutputReader* earlier, const OutputReader* later,
                        const RecordSelection& selection, const ChangeVisitor& visit_change) {
  RowCursor deleted(earlier, selection);
  RowCursor inserted(later, selection);
  RS_RETURN_IF_ERROR(deleted.advance_row());
  RS_RETURN_IF_ERROR(inserted.advance_row());
  UnmatchedRecords unmatched;
  std::string key;
  while (deleted.has_row() || inserted.has_row()) {
    const int order = !deleted.has_row()    ? 1
                      : !inserted.has_row() ? -1
                                            : deleted.get_key().compare(inserted.get_key());
    if (order == 0) {
      key = deleted.get_key();
      RS_RETURN_IF_ERROR(visit_common_key(key, deleted, inserted, unmatched, visit_change));
      continue;
    }
    RowCursor& cursor = order < 0 ? deleted : inserted;
    RS_RETURN_IF_ERROR(
        visit_change(order < 0 ? ChangeKind::kDelete : ChangeKind::kInsert, cursor.get_record()));
    RS_RETURN_IF_ERROR(cursor.advance_row());
  }
  return {};
}

}  // namespace rangesort::output
