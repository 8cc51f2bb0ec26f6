#include "output/record_difference.h"

#include <condition_variable>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/threads.h"
#include "output/record_visitor.h"
#include "output/unmatched_records.h"

namespace rangesort::output {
namespace {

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

// Both cursors advance together, so that records in the same order need no memory.
Status visit_common_key(const std::string& key, RowCursor& earlier, RowCursor& later,
                        UnmatchedRecords& unmatched, const ChangeVisitor& visit_change) {
  while (true) {
    const bool has_earlier = earlier.has_key(key);
    const bool has_later = later.has_key(key);
    if (!has_earlier && !has_later) return unmatched.flush_records(visit_change);
    if (!has_earlier || !has_later || earlier.get_record() != later.get_record()) {
      if (has_earlier) RS_RETURN_IF_ERROR(unmatched.add_record(earlier.get_record(), -1));
      if (has_later) RS_RETURN_IF_ERROR(unmatched.add_record(later.get_record(), 1));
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
