// The input serves as records to encode, and as a block to decode, with its checksum corrected.
#include <fuzzer/FuzzedDataProvider.h>

#include "run/block_encoder.h"
#include "sort/byte_hash.h"

using namespace rangesort;

namespace {

using Bytes = std::vector<std::byte>;

Bytes workspace(run::kCodecWorkspaceBytes + run::kMaxBlockRecordBytes);

// Returns the records of the block's last half, which a holder slices and a reducer decodes.
Bytes read_slice(std::span<const std::byte> block, uint32_t record_size) {
  run::BlockReader reader = run::BlockReader::open(block, record_size, {}, workspace).value();
  const uint64_t end_ordinal = reader.get_header().record_count;
  uint64_t begin_ordinal = end_ordinal / 2;
  if (reader.get_header().codec == run::BlockCodec::kRows) {
    const std::vector<uint16_t> offsets = reader.list_row_offsets();
    begin_ordinal = offsets[offsets.size() / 2];
    reader.read_row_key(begin_ordinal);
  }
  Bytes records((end_ordinal - begin_ordinal) * record_size);
  Bytes slice(run::kBlockHeaderBytes + records.size() +
              (end_ordinal - begin_ordinal) * reader.get_header().source_offset_bytes);
  reader.write_slice(begin_ordinal, end_ordinal, slice);
  RS_CHECK(run::decode_block(slice, record_size, {0, begin_ordinal}, records, workspace).ok());
  return records;
}

void check_round_trip(std::span<const std::byte> records, uint32_t record_size,
                      run::BlockCodec codec, uint16_t part_index) {
  Bytes block(run::kBlockHeaderBytes + records.size());
  const columnar::Plan plan = columnar::learn_plan(
      {records.data(), record_size, records.size() / record_size}, /*stored_byte_cost=*/100);
  block.resize(
      run::encode_block(records, record_size, {}, codec, block, workspace, part_index, plan.fields)
          .block_bytes);
  block.shrink_to_fit();
  Bytes decoded(records.size());
  RS_CHECK(run::decode_block(block, record_size, {}, decoded, workspace).value().part_index ==
           part_index);
  RS_CHECK(std::ranges::equal(decoded, records));
  const Bytes slice = read_slice(block, record_size);
  RS_CHECK(std::ranges::equal(slice, records.last(slice.size())));
}

// Uses BlockCodec::kRows if the input is rows.
void check_row_round_trip(std::span<const std::byte> rows) {
  Bytes block(run::kMaxBlockBytes);
  run::BlockEncoder(/*record_size=*/0, run::BlockCodec::kFast, workspace,
                    /*stored_byte_cost=*/100)
      .encode_records(rows, {}, block);
  const Bytes slice = read_slice(block, 1);
  RS_CHECK(std::ranges::equal(slice, rows.last(slice.size())));
}

void decode_with_valid_checksum(std::span<const std::byte> bytes, uint32_t record_size) {
  const Result<run::BlockHeader> header = run::parse_block_header(bytes, record_size);
  if (!header.ok()) return;
  Bytes block(bytes.data(), bytes.data() + std::min<size_t>(bytes.size(), header->block_bytes));
  const uint64_t checksum =
      sort::hash_with_context(std::span(block).subspan(sizeof(uint64_t)), {0, 0});
  std::memcpy(block.data(), &checksum, sizeof checksum);
  RS_CHECK(block.size() < header->block_bytes || run::verify_block(block, record_size, {}).ok());
  Bytes records(size_t{header->record_count} * record_size);
  const Status status = run::decode_block(block, record_size, {}, records, workspace).status();
  RS_CHECK(status.ok() || absl::IsDataLoss(status));
  if (status.ok()) read_slice(block, record_size);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto record_size = input.ConsumeIntegralInRange<uint32_t>(1, 256);
  // Only blocks of rows have one.
  const auto part_index = input.ConsumeIntegralInRange<uint16_t>(0, record_size == 1 ? 1023 : 0);
  const Bytes bytes = input.ConsumeBytes<std::byte>(run::kMaxBlockRecordBytes);
  decode_with_valid_checksum(bytes, record_size);
  if (bytes.size() < record_size) return 0;
  if (record_size == 1) check_row_round_trip(bytes);
  for (const run::BlockCodec codec : {run::BlockCodec::kFast, run::BlockCodec::kStrong}) {
    check_round_trip(std::span(bytes).first(bytes.size() / record_size * record_size), record_size,
                     codec, part_index);
  }
  return 0;
}
