// A block is a header followed by the possibly compressed bytes of consecutive records of one run.
// Run files store blocks, and holders send them unchanged. Unless they are all 0, the source
// offsets (worker/source_offsets.h) of records of fixed width follow, in one or two bytes each.
//
// For rows, `record_size` is 1 and a record is a byte. Such a block holds whole rows, or a part of
// one row that exceeds kMaxBlockRecordBytes. All parts of that row but the last have that size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"
#include "columnar/codec.h"
#include "run/row_codec.h"

namespace rangesort::run {

inline constexpr size_t kBlockHeaderBytes = 16;
inline constexpr size_t kMaxBlockRecordBytes = 64 * kKiB;  // Before compression.
// Only a block of one record exceeds kMaxBlockRecordBytes with its source offsets.
inline constexpr size_t kMaxBlockBytes = kBlockHeaderBytes + kMaxBlockRecordBytes + 16;
inline constexpr size_t kMaxSourceOffsetBytes = 2;
// Size of the `workspace` arguments below, which must be 8-byte aligned. Their content need not be
// preserved between calls.
inline constexpr size_t kCodecWorkspaceBytes = columnar::get_workspace_bytes(kMaxBlockRecordBytes);

// The first three are in order of CPU cost.
enum class BlockCodec : uint8_t {
  kNone = 0,
  kFast = 1,    // columnar/codec.h: for records of at least 8 bytes that consist of fields.
  kStrong = 2,  // LZ4: finds repetitions at any offset, as in free text.
  kRows = 3,    // row_codec.h: what kFast becomes for rows. Only encode_row_block takes it.
};

// Where decoded records will be when they are read.
enum class Destination : uint8_t {
  kCache,   // A small buffer that is reused.
  kMemory,  // A buffer larger than the processor's cache.
};

// The position of a block. It is not stored but seeds the checksum, so that a block fails
// verification at any other position.
struct BlockAddress {
  uint64_t run_name = 0;
  uint64_t first_ordinal = 0;
};

struct BlockHeader {
  uint32_t record_count = 0;  // At least 1.
  uint32_t block_bytes = 0;   // Header included; at most kMaxBlockBytes.
  BlockCodec codec = BlockCodec::kNone;
  uint16_t part_index = 0;          // The number of earlier blocks with a part of the same row.
  uint8_t source_offset_bytes = 0;  // For each record.
};

// Parses and bounds the header at the start of `bytes`, without verifying the checksum. Returns
// kDataLoss if it is invalid or if `bytes` is shorter than kBlockHeaderBytes.
Result<BlockHeader> parse_block_header(std::span<const std::byte> bytes, uint32_t record_size);

// Encodes `records` (1 record to kMaxBlockRecordBytes) into `output`, which holds at least
// kBlockHeaderBytes + records.size() + source_offsets.size(). Uses BlockCodec::kNone if `codec`
// saves too little. `plan` is that of BlockCodec::kFast.
BlockHeader encode_block(std::span<const std::byte> records, uint32_t record_size,
                         const BlockAddress& address, BlockCodec codec, std::span<std::byte> output,
                         std::span<std::byte> workspace, uint16_t part_index = 0,
                         const columnar::TablePlan& plan = {},
                         std::span<const std::byte> source_offsets = {});

// As encode_block, for the `size_bytes` of rows that `rows` were assigned. Returns nothing if that
// saves too little.
std::optional<BlockHeader> encode_row_block(const PaddedRows& rows, size_t size_bytes,
                                            const BlockAddress& address,
                                            const columnar::TablePlan& plan,
                                            std::span<std::byte> output,
                                            std::span<std::byte> workspace);

// Sets `encoded` to the `source_offsets` of encode_block.
void encode_source_offsets(std::span<const uint32_t> offsets, std::vector<std::byte>& encoded);

// Fills `offsets` with those of the records from `first_row` of a verified block.
void decode_source_offsets(std::span<const std::byte> bytes, const BlockHeader& header,
                           size_t first_row, std::span<uint32_t> offsets);

// Returns the header of the block at the start of `bytes`, or kDataLoss if the block is truncated,
// corrupt or not the one at `address`.
Result<BlockHeader> verify_block(std::span<const std::byte> bytes, uint32_t record_size,
                                 const BlockAddress& address);

// Fills `output` with the records from `first_row` of a block for which verify_block returned
// `header`, and which has that many. Returns kDataLoss if they cannot be decoded, as when they
// divide a row of BlockCodec::kRows.
Status decode_verified_records(std::span<const std::byte> bytes, const BlockHeader& header,
                               uint32_t record_size, size_t first_row, std::span<std::byte> output,
                               std::span<std::byte> workspace,
                               Destination destination = Destination::kCache);

// Verifies a block and writes its records to the start of `output`, modifying no byte after them.
// Returns kDataLoss also if they exceed `output`.
Result<BlockHeader> decode_block(std::span<const std::byte> bytes, uint32_t record_size,
                                 const BlockAddress& address, std::span<std::byte> output,
                                 std::span<std::byte> workspace,
                                 Destination destination = Destination::kCache);

// As BlockReader::measure_long_row, for the decoded `bytes` of a block.
size_t measure_long_row(std::span<const std::byte> bytes);

// Reads parts of a block. Only a block of BlockCodec::kStrong is decoded whole for that.
class BlockReader {
 public:
  // Fails as decode_block does. `bytes` and `workspace`, which holds kCodecWorkspaceBytes +
  // kMaxBlockRecordBytes, must stay unchanged while the reader is used.
  static Result<BlockReader> open(std::span<const std::byte> bytes, uint32_t record_size,
                                  const BlockAddress& address, std::span<std::byte> workspace);

  const BlockHeader& get_header() const { return header_; }

  // The first `prefix_bytes` of the record are valid until the next call of any method.
  const std::byte* read_record(uint64_t ordinal, size_t prefix_bytes = SIZE_MAX);
  // Prepares calls of read_record for these records. 64 of them take as long as two such calls.
  void decode_prefixes(uint64_t begin_ordinal, uint64_t end_ordinal, size_t prefix_bytes);

  // Rows have the next three instead of those two.
  // Returns the key of the row that starts at `ordinal`. It is valid like a record.
  std::string_view read_row_key(uint64_t ordinal);
  // Returns the offset of each row, or none unless the block has whole rows.
  std::vector<uint16_t> list_row_offsets() const;
  // Returns the size of the row that starts the block, or 0 unless it exceeds the block.
  size_t measure_long_row() const;

  // Writes a block with the records [begin_ordinal, end_ordinal) to `output`, as encode_block does.
  // For rows, these are the ordinals of whole ones.
  BlockHeader write_slice(uint64_t begin_ordinal, uint64_t end_ordinal,
                          std::span<std::byte> output);

 private:
  columnar::Payload get_columns() const { return {payload_, record_size_, header_.record_count}; }

  BlockHeader header_;
  BlockAddress address_;
  uint32_t record_size_ = 0;
  std::span<const std::byte> payload_;    // The records, unless the codec is kFast or kRows.
  std::optional<RowPayloadReader> rows_;  // Of BlockCodec::kRows.
  std::span<const std::byte> source_offsets_;
  std::span<std::byte> record_buffer_;
  struct {
    uint64_t begin_ordinal = 0;
    uint64_t end_ordinal = 0;
    size_t prefix_bytes = 0;
  } decoded_;  // What record_buffer_ has of a block of BlockCodec::kFast.
  std::span<std::byte> workspace_;
};

}  // namespace rangesort::run
