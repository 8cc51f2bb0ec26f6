// Reads the records of a task's extents once and in order, whatever the formats of their files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "base/status.h"
#include "input/compressed_reader.h"
#include "input/hash_checker.h"
#include "input/read_options.h"

namespace rangesort::input {

// Whole records of one extent, which are still in the processor's cache if the storage allows it.
struct RecordBlock {
  int extent_index;
  const proto::InputFile& file;  // As in CompressedReader::get_file; valid until the extent ends.
  uint64_t offset_bytes;         // In the file, after its header.
  std::span<const std::byte> records;
};

struct ReadCallbacks {
  // Gets all records in order, at most FramingChecker::get_block_bytes at a time. Its error is one
  // of the extent.
  std::function<Status(const RecordBlock&)> add_records;
  // Called once for each extent, in order. An error in `status` means that its file is malformed,
  // unreadable or changed, and makes its records void. Returning OK continues with the next extent.
  std::function<Status(int extent_index, const proto::InputFile& file, const Status& status)>
      end_extent;
  // Optional. Gets the fraction of the stored bytes that is read, on one thread at a time.
  std::function<Status(double fraction)> set_progress;
  // Required by ReadOptions::checkpoint_interval_bytes. Gets the checkpoints of compressed extents
  // in order, before the records at their offsets. One may be at or after the end of its extent.
  std::function<void(int extent_index, Checkpoint)> add_checkpoint;
};

// A method fails, and the reader must not be used further, after an error of end_extent, a
// cancellation, an outage of the storage, or a window error of input_errors.h.
class InputReader {
 public:
  // `extents` must outlive this object.
  InputReader(const storage::ExtentList& extents, const ReadOptions& options,
              ReadCallbacks callbacks)
      : extents_(extents),
        options_(options),
        callbacks_(std::move(callbacks)),
        compressed_(extents_, options_, callbacks_.add_checkpoint) {}

  // Goes to the first record. Call it first.
  Status open_extents();

  // Whether every extent has ended. Otherwise there is another record, or an error.
  bool has_ended() const { return extent_index_ == extents_.size(); }

  // Fills `buffer`, a size of whole records, unless the extents end first. Returns the number of
  // bytes, which after the error of an extent are not all records.
  Result<size_t> read_records(std::span<std::byte> buffer);

  // Calls open_extents, and then read_records with a part of `buffer` until the extents end.
  Status read_all_records(std::span<std::byte> buffer);

 private:
  uint64_t get_stored_bytes(int extent_index) const;
  Status report_progress(uint64_t unfinished_bytes) const;
  Status skip_empty_extents();
  HashChecker* start_hash_check();
  Status add_records(const proto::InputFile& file, std::span<const std::byte> records);
  Status end_extent(Status status);
  Result<size_t> read_raw_extents(std::span<std::byte> buffer);
  Result<size_t> read_compressed_blocks(std::span<std::byte> buffer);

  const storage::ExtentList& extents_;
  const ReadOptions options_;
  const ReadCallbacks callbacks_;
  CompressedReader compressed_;
  int extent_index_ = 0;
  uint64_t added_bytes_ = 0;  // Of that extent.
  bool is_extent_open_ = false;
  std::optional<HashChecker> hash_checker_;  // Of that extent.
  // Stored bytes, of all extents and of those that have ended.
  uint64_t total_bytes_ = 0;
  uint64_t finished_bytes_ = 0;
};

// Returns how much of `max_bytes` suits a buffer whose records are not kept: whole records.
uint64_t get_stream_buffer_bytes(uint64_t max_bytes, uint32_t record_size);

}  // namespace rangesort::input
