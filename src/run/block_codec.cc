#include "run/block_codec.h"

#include <lz4.h>

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "base/memory_copy.h"
#include "sort/byte_hash.h"
#include "sort/row.h"

namespace rangesort::run {
namespace {

struct StoredHeader {
  uint64_t checksum;  // Of the rest of the block.
  uint32_t record_count : 17;
  uint32_t part_index : 15;
  uint32_t payload_bytes : 24;
  uint32_t codec : 6;
  uint32_t source_offset_bytes : 2;
};
static_assert(sizeof(StoredHeader) == kBlockHeaderBytes);

uint64_t compute_block_checksum(std::span<const std::byte> block, const BlockAddress& address) {
  return sort::hash_with_context(block.subspan(sizeof(uint64_t)),
                                 {address.run_name, address.first_ordinal});
}

// Completes the block whose payload is in `output`.
BlockHeader write_header(size_t record_count, size_t payload_bytes, BlockCodec codec,
                         const BlockAddress& address, std::span<std::byte> output,
                         std::span<const std::byte> source_offsets, uint16_t part_index = 0) {
  const std::span<std::byte> block =
      output.first(kBlockHeaderBytes + payload_bytes + source_offsets.size());
  std::ranges::copy(source_offsets, block.data() + kBlockHeaderBytes + payload_bytes);
  const auto offset_bytes = static_cast<uint8_t>(source_offsets.size() / record_count);
  StoredHeader stored = {0,
                         static_cast<uint32_t>(record_count),
                         part_index,
                         static_cast<uint32_t>(payload_bytes),
                         static_cast<uint32_t>(codec),
                         offset_bytes};
  std::memcpy(block.data(), &stored, sizeof stored);
  stored.checksum = compute_block_checksum(block, address);
  std::memcpy(block.data(), &stored.checksum, sizeof stored.checksum);
  return {stored.record_count, static_cast<uint32_t>(block.size()), codec, part_index,
          offset_bytes};
}

std::span<const std::byte> get_source_offsets(std::span<const std::byte> bytes,
                                              const BlockHeader& header) {
  return bytes.first(header.block_bytes)
      .last(size_t{header.record_count} * header.source_offset_bytes);
}

std::span<const std::byte> get_payload(std::span<const std::byte> bytes,
                                       const BlockHeader& header) {
  return {bytes.data() + kBlockHeaderBytes, get_source_offsets(bytes, header).data()};
}

// A smaller saving is not worth the time to decode.
size_t get_max_payload_bytes(size_t record_bytes) { return record_bytes * 7 / 8; }

// Returns the size of the payload, or 0 if it exceeds `output`.
size_t compress_records(std::span<const std::byte> records, uint32_t record_size, BlockCodec codec,
                        const columnar::TablePlan& plan, std::span<std::byte> output,
                        std::span<std::byte> workspace) {
  if (codec == BlockCodec::kNone) return 0;
  if (codec == BlockCodec::kFast) {
    if (record_size < columnar::kMinRecordSize) return 0;
    return columnar::encode_records({records.data(), record_size, records.size() / record_size},
                                    plan, output, workspace.first(kCodecWorkspaceBytes));
  }
  return LZ4_compress_default(reinterpret_cast<const char*>(records.data()),
                              reinterpret_cast<char*>(output.data()), records.size(),
                              output.size());
}

Status make_decoding_error(std::string_view reason, const BlockHeader& header) {
  return make_error(StatusCode::kDataLoss, "{}: record_count={} block_bytes={}", reason,
                    header.record_count, header.block_bytes);
}

}  // namespace

Result<BlockHeader> parse_block_header(std::span<const std::byte> bytes, uint32_t record_size) {
  if (bytes.size() < kBlockHeaderBytes) {
    return make_error(StatusCode::kDataLoss, "truncated block header: size_bytes={}", bytes.size());
  }
  StoredHeader stored;
  std::memcpy(&stored, bytes.data(), sizeof stored);
  const uint32_t record_count = stored.record_count;
  const auto part_index = static_cast<uint16_t>(stored.part_index);
  const uint32_t payload_bytes = stored.payload_bytes;
  const auto codec = static_cast<BlockCodec>(stored.codec);
  const uint64_t record_bytes = uint64_t{record_count} * record_size;
  const auto offset_bytes = static_cast<uint8_t>(stored.source_offset_bytes);
  const uint32_t block_bytes = kBlockHeaderBytes + payload_bytes + record_count * offset_bytes;
  const bool is_size_valid =
      codec == BlockCodec::kNone ? payload_bytes == record_bytes : payload_bytes < record_bytes;
  if (codec > BlockCodec::kRows || record_bytes == 0 || record_bytes > kMaxBlockRecordBytes ||
      !is_size_valid || (codec == BlockCodec::kFast && record_size < columnar::kMinRecordSize) ||
      (codec == BlockCodec::kRows && (record_size > 1 || part_index > 0)) ||
      (record_size > 1 && part_index > 0) || offset_bytes > kMaxSourceOffsetBytes ||
      block_bytes > kMaxBlockBytes) {
    return make_error(StatusCode::kDataLoss,
                      "invalid block header: record_count={} record_size={} payload_bytes={} "
                      "codec={} part_index={}",
                      record_count, record_size, payload_bytes, static_cast<int>(codec),
                      part_index);
  }
  return BlockHeader{record_count, block_bytes, codec, part_index, offset_bytes};
}

BlockHeader encode_block(std::span<const std::byte> records, uint32_t record_size,
                         const BlockAddress& address, BlockCodec codec, std::span<std::byte> output,
                         std::span<std::byte> workspace, uint16_t part_index,
                         const columnar::TablePlan& plan,
                         std::span<const std::byte> source_offsets) {
  RS_CHECK(!records.empty() && records.size() <= kMaxBlockRecordBytes &&
           codec != BlockCodec::kRows);
  RS_CHECK(output.size() >= kBlockHeaderBytes + records.size() + source_offsets.size());
  const std::span<std::byte> payload = output.subspan(kBlockHeaderBytes);
  size_t payload_bytes =
      compress_records(records, record_size, codec, plan,
                       payload.first(get_max_payload_bytes(records.size())), workspace);
  if (payload_bytes == 0) {
    codec = BlockCodec::kNone;
    payload_bytes = records.size();
    std::memcpy(payload.data(), records.data(), payload_bytes);
  }
  return write_header(records.size() / record_size, payload_bytes, codec, address, output,
                      source_offsets, part_index);
}

std::optional<BlockHeader> encode_row_block(const PaddedRows& rows, size_t size_bytes,
                                            const BlockAddress& address,
                                            const columnar::TablePlan& plan,
                                            std::span<std::byte> output,
                                            std::span<std::byte> workspace) {
  const size_t payload_bytes = rows.encode_payload(
      plan, output.subspan(kBlockHeaderBytes, get_max_payload_bytes(size_bytes)), workspace);
  if (payload_bytes == 0) return std::nullopt;
  return write_header(size_bytes, payload_bytes, BlockCodec::kRows, address, output, {});
}

void encode_source_offsets(std::span<const uint32_t> offsets, std::vector<std::byte>& encoded) {
  uint32_t set_bits = 0;
  for (const uint32_t offset : offsets) set_bits |= offset;
  RS_CHECK(set_bits <= UINT16_MAX);
  encoded.resize(offsets.size() * (set_bits > UINT8_MAX ? 2 : set_bits > 0 ? 1 : 0));
  std::byte* output = encoded.data();
  if (set_bits > UINT8_MAX) {
    for (const uint16_t offset : offsets)
      std::memcpy(std::exchange(output, output + 2), &offset, 2);
  } else if (set_bits > 0) {
    for (const uint32_t offset : offsets) *output++ = static_cast<std::byte>(offset);
  }
}

void decode_source_offsets(std::span<const std::byte> bytes, const BlockHeader& header,
                           size_t first_row, std::span<uint32_t> offsets) {
  const std::byte* input =
      get_source_offsets(bytes, header).data() + first_row * header.source_offset_bytes;
  if (header.source_offset_bytes == 0) {
    std::ranges::fill(offsets, 0);
  } else if (header.source_offset_bytes == 1) {
    for (uint32_t& offset : offsets) offset = static_cast<uint32_t>(*input++);
  } else {
    for (uint32_t& offset : offsets) {
      uint16_t value = 0;
      std::memcpy(&value, std::exchange(input, input + 2), 2);
      offset = value;
    }
  }
}

Result<BlockHeader> verify_block(std::span<const std::byte> bytes, uint32_t record_size,
                                 const BlockAddress& address) {
  RS_ASSIGN_OR_RETURN(const BlockHeader header, parse_block_header(bytes, record_size));
  const auto make_block_error = [&](std::string_view reason) {
    return make_error(StatusCode::kDataLoss,
                      "{}: run_name={:016x} first_ordinal={} record_count={} block_bytes={}",
                      reason, address.run_name, address.first_ordinal, header.record_count,
                      header.block_bytes);
  };
  if (header.block_bytes > bytes.size()) return make_block_error("truncated block");
  const uint64_t checksum = compute_block_checksum(bytes.first(header.block_bytes), address);
  if (std::memcmp(bytes.data(), &checksum, sizeof checksum) != 0) {
    return make_block_error("block checksum mismatch");
  }
  return header;
}

Status decode_verified_records(std::span<const std::byte> bytes, const BlockHeader& header,
                               uint32_t record_size, size_t first_row, std::span<std::byte> output,
                               std::span<std::byte> workspace, Destination destination) {
  const size_t record_bytes = size_t{header.record_count} * record_size;
  RS_CHECK(first_row * record_size + output.size() <= record_bytes);
  std::span<const std::byte> payload = get_payload(bytes, header);
  if (header.codec == BlockCodec::kFast) {
    // Strided stores are slow if they miss the cache.
    workspace = workspace.first(kCodecWorkspaceBytes);
    std::byte* const records =
        destination == Destination::kCache ? output.data() : workspace.last(output.size()).data();
    if (!columnar::decode_records({payload, record_size, header.record_count}, first_row,
                                  {records, record_size, output.size() / record_size}, workspace)) {
      return make_decoding_error("invalid column block", header);
    }
    if (records != output.data()) copy_bypassing_cache(output.data(), records, output.size());
    return {};
  }
  if (header.codec == BlockCodec::kRows) {
    auto rows = RowPayloadReader::open(payload, record_bytes, workspace);
    if (rows && rows->try_decode_rows(first_row, output)) return {};
    return make_decoding_error("invalid row block", header);
  }
  if (header.codec == BlockCodec::kStrong) {
    const std::span<std::byte> records =
        output.size() == record_bytes ? output : workspace.first(record_bytes);
    if (LZ4_decompress_safe(reinterpret_cast<const char*>(payload.data()),
                            reinterpret_cast<char*>(records.data()), payload.size(),
                            record_bytes) != static_cast<int>(record_bytes)) {
      return make_decoding_error("invalid LZ4 block", header);
    }
    if (records.data() == output.data()) return {};
    payload = records;
  }
  if (destination == Destination::kMemory) {
    copy_bypassing_cache(output.data(), &payload[first_row * record_size], output.size());
  } else {
    std::memcpy(output.data(), &payload[first_row * record_size], output.size());
  }
  return {};
}

Result<BlockHeader> decode_block(std::span<const std::byte> bytes, uint32_t record_size,
                                 const BlockAddress& address, std::span<std::byte> output,
                                 std::span<std::byte> workspace, Destination destination) {
  RS_ASSIGN_OR_RETURN(const BlockHeader header, verify_block(bytes, record_size, address));
  const size_t record_bytes = size_t{header.record_count} * record_size;
  if (record_bytes > output.size())
    return make_decoding_error("block has more records than expected", header);
  RS_RETURN_IF_ERROR(decode_verified_records(bytes, header, record_size, 0,
                                             output.first(record_bytes), workspace, destination));
  return header;
}

size_t measure_long_row(std::span<const std::byte> bytes) {
  const sort::Row row(bytes.data());
  const bool is_long = bytes.size() == kMaxBlockRecordBytes && row.has_valid_header() &&
                       row.get_size_bytes() > bytes.size();
  return is_long ? row.get_size_bytes() : 0;
}

Result<BlockReader> BlockReader::open(std::span<const std::byte> bytes, uint32_t record_size,
                                      const BlockAddress& address, std::span<std::byte> workspace) {
  BlockReader reader;
  RS_ASSIGN_OR_RETURN(reader.header_, verify_block(bytes, record_size, address));
  const auto [record_count, block_bytes, codec, part_index, source_offset_bytes] = reader.header_;
  reader.address_ = address;
  reader.record_size_ = record_size;
  reader.payload_ = get_payload(bytes, reader.header_);
  reader.source_offsets_ = get_source_offsets(bytes, reader.header_);
  reader.record_buffer_ = take_prefix(workspace, kMaxBlockRecordBytes);
  reader.workspace_ = workspace.first(kCodecWorkspaceBytes);
  if (codec == BlockCodec::kNone) return reader;
  if (codec == BlockCodec::kRows) {
    reader.rows_ = RowPayloadReader::open(reader.payload_, record_count, workspace);
    if (!reader.rows_) return make_decoding_error("invalid row block", reader.header_);
    return reader;
  }
  // Columns are validated without decoding any record.
  const size_t decoded_count = codec == BlockCodec::kFast ? 0 : record_count;
  RS_RETURN_IF_ERROR(
      decode_verified_records(bytes, reader.header_, record_size, 0,
                              reader.record_buffer_.first(decoded_count * record_size), workspace));
  if (decoded_count > 0) reader.payload_ = reader.record_buffer_;
  return reader;
}

const std::byte* BlockReader::read_record(uint64_t ordinal, size_t prefix_bytes) {
  const uint64_t row = ordinal - address_.first_ordinal;
  RS_CHECK(row < header_.record_count && !rows_);
  if (header_.codec != BlockCodec::kFast) return &payload_[row * record_size_];
  decode_prefixes(ordinal, ordinal + 1, prefix_bytes);
  return &record_buffer_[(ordinal - decoded_.begin_ordinal) * record_size_];
}

void BlockReader::decode_prefixes(uint64_t begin_ordinal, uint64_t end_ordinal,
                                  size_t prefix_bytes) {
  const bool is_decoded = decoded_.begin_ordinal <= begin_ordinal &&
                          end_ordinal <= decoded_.end_ordinal &&
                          prefix_bytes <= decoded_.prefix_bytes;
  if (header_.codec != BlockCodec::kFast || is_decoded) return;
  const uint64_t first_row = begin_ordinal - address_.first_ordinal;
  const uint64_t row_count = end_ordinal - begin_ordinal;
  RS_CHECK(first_row < header_.record_count && row_count <= header_.record_count - first_row);
  columnar::decode_prefixes(get_columns(), first_row, prefix_bytes,
                            {record_buffer_.data(), record_size_, row_count}, workspace_);
  decoded_ = {begin_ordinal, end_ordinal, prefix_bytes};
}

std::string_view BlockReader::read_row_key(uint64_t ordinal) {
  return rows_ ? rows_->read_key(ordinal - address_.first_ordinal)
               : sort::Row(read_record(ordinal)).get_key();
}

std::vector<uint16_t> BlockReader::list_row_offsets() const {
  RS_CHECK(record_size_ == 1);
  if (rows_) return {rows_->get_row_offsets().begin(), rows_->get_row_offsets().end() - 1};
  const std::span<const std::byte> bytes = payload_.first(header_.record_count);
  std::vector<uint16_t> offsets;
  if (!sort::has_whole_rows(bytes)) return offsets;
  for (size_t offset = 0; offset < bytes.size();
       offset += sort::Row(&bytes[offset]).get_size_bytes()) {
    offsets.push_back(offset);
  }
  return offsets;
}

size_t BlockReader::measure_long_row() const {
  return rows_ ? 0 : run::measure_long_row(payload_.first(header_.record_count));
}

BlockHeader BlockReader::write_slice(uint64_t begin_ordinal, uint64_t end_ordinal,
                                     std::span<std::byte> output) {
  const uint64_t first_row = begin_ordinal - address_.first_ordinal;
  const uint64_t row_count = end_ordinal - begin_ordinal;
  RS_CHECK(first_row < header_.record_count && row_count <= header_.record_count - first_row);
  const BlockAddress address = {address_.run_name, begin_ordinal};
  const size_t record_bytes = row_count * record_size_;
  const std::span<const std::byte> offsets = source_offsets_.subspan(
      first_row * header_.source_offset_bytes, row_count * header_.source_offset_bytes);
  if (header_.codec == BlockCodec::kNone || header_.codec == BlockCodec::kStrong) {
    return encode_block(payload_.subspan(first_row * record_size_, record_bytes), record_size_,
                        address, header_.codec, output, workspace_, /*part_index=*/0, /*plan=*/{},
                        offsets);
  }
  const std::span<std::byte> payload = output.subspan(kBlockHeaderBytes);
  const std::span<std::byte> space = payload.first(get_max_payload_bytes(record_bytes));
  if (const size_t payload_bytes =
          rows_ ? rows_->write_slice(first_row, first_row + row_count, space)
                : columnar::slice_records(get_columns(), first_row, row_count, space, workspace_)) {
    return write_header(row_count, payload_bytes, header_.codec, address, output, offsets);
  }
  if (rows_) {
    // The encoder has compared each key with the one that this computes, and the checksum matched.
    RS_CHECK(rows_->try_decode_rows(first_row, payload.first(record_bytes)));
  } else {
    columnar::decode_records(get_columns(), first_row, {payload.data(), record_size_, row_count},
                             workspace_);
  }
  return write_header(row_count, record_bytes, BlockCodec::kNone, address, output, offsets);
}

}  // namespace rangesort::run
