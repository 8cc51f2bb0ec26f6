// The source index of each record of a range. See "Source column" in docs/formats.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"
#include "storage/storage.h"

namespace rangesort::output {

inline constexpr uint64_t kSourceBlockRecordCount = 4096;

// By source index, whether a reader omits that source's records. If it is empty, the reader omits
// none, and does not read the column.
using SourceFilter = std::vector<bool>;

// Requires: each of `omitted_indexes` is below `source_count`.
SourceFilter make_source_filter(uint32_t source_count,
                                const google::protobuf::RepeatedField<uint32_t>& omitted_indexes);

// Returns 0 for at most one source, whose ranges need no file.
uint64_t get_source_column_bytes(uint64_t record_count, uint32_t source_count);

// Returns the sum of each of `hashes` times its source index, modulo 2^64.
uint64_t compute_source_checksum(std::span<const uint64_t> hashes,
                                 std::span<const uint32_t> source_indexes);

// Moves the records that `filter` keeps to the start of `records`, and returns their size.
size_t omit_records(const SourceFilter& filter, std::span<const uint32_t> source_indexes,
                    std::span<std::byte> records, uint32_t record_size);

// The file appears under its URL only when it is complete. Not thread-safe.
class SourceColumnWriter {
 public:
  // `column` has the URL, the seed and more than one source. `buffer` is as for
  // Storage::create_pending_file.
  static Result<SourceColumnWriter> create(storage::Storage& storage,
                                           proto::SourceColumnFile column,
                                           std::span<std::byte> buffer,
                                           std::stop_token stop_token = {});

  // Takes the indexes of the records from `first_record_index` on, and ignores those that it has
  // already. Returns kDataLoss if one is not below the source count. Requires: there is no gap.
  Status add_indexes(uint64_t first_record_index, std::span<const uint32_t> source_indexes);

  // Makes the file durable. The result lacks only the checksum.
  Result<proto::SourceColumnFile> finish();

 private:
  SourceColumnWriter(proto::SourceColumnFile column, std::unique_ptr<storage::PendingFile> file,
                     std::stop_token stop_token)
      : column_(std::move(column)), file_(std::move(file)), stop_token_(std::move(stop_token)) {}

  Status write_block(std::span<const uint32_t> source_indexes);

  proto::SourceColumnFile column_;  // Its record_count is that of the written blocks.
  std::unique_ptr<storage::PendingFile> file_;
  std::stop_token stop_token_;
  std::vector<uint32_t> pending_indexes_;  // Of the next block.
  std::vector<std::byte> block_;
};

// Fills `source_indexes` with those of the range's records from `first_record_index` on, in one
// request. Returns kDataLoss if the file is absent or too short, or if one of the blocks is corrupt
// or belongs to another position or range. Reads nothing if there is only one source.
Status read_source_indexes(const proto::SourceColumnFile& column, uint64_t first_record_index,
                           std::span<uint32_t> source_indexes);

// Consecutive blocks of a column as they are stored, from which indexes are read without a request.
struct SourceBlocks {
  uint64_t begin_index = 0;  // Of records.
  uint64_t end_index = 0;
  std::span<std::byte> bytes;
};

// These three do the work of read_source_indexes in steps. Require: there are several sources.
// Returns the blocks that have these records, as far as they exist, without bytes.
SourceBlocks locate_source_blocks(const proto::SourceColumnFile& column, uint64_t begin_index,
                                  uint64_t end_index);
// The bytes must have the size get_source_column_bytes of the blocks' records.
Status load_source_blocks(const proto::SourceColumnFile& column, const SourceBlocks& blocks);
// The records must be those of `blocks`.
Status decode_source_indexes(const proto::SourceColumnFile& column, const SourceBlocks& blocks,
                             uint64_t first_record_index, std::span<uint32_t> source_indexes);

// Returns the indexes of consecutive records, and reads ahead. Not thread-safe.
class SourceColumnCursor {
 public:
  // `column` must outlive the cursor. It reads ahead only up to `end_record_index`, and at most
  // `block_count` blocks. By default it holds 512 KiB, and requests 256 KiB at 16 bits.
  SourceColumnCursor(const proto::SourceColumnFile& column, uint64_t first_record_index,
                     uint64_t end_record_index = UINT64_MAX, uint64_t block_count = 32)
      : column_(column),
        next_index_(first_record_index),
        end_index_(end_record_index),
        block_count_(block_count) {}

  // Returns 1 to `max_count` indexes, which are valid until the next call. Fails as
  // read_source_indexes does, also at the end of the range.
  Result<std::span<const uint32_t>> read_indexes(size_t max_count);

 private:
  const proto::SourceColumnFile& column_;
  uint64_t next_index_;  // Of the record after those in buffer_.
  const uint64_t end_index_;
  const uint64_t block_count_;
  std::vector<uint32_t> buffer_;
  std::span<const uint32_t> unread_indexes_;
};

// Compares the size and the checksums of all blocks, with one request for each fill of `buffer`.
// Requires: `buffer` holds the file, or at least one block.
Status verify_source_column(const proto::SourceColumnFile& column, std::span<std::byte> buffer);

}  // namespace rangesort::output
