// The stored format of a source column. It gives each record's source index, below `source_count`.
// The dataset's log says which file an index stands for. An output of one source needs no file.
//
// A range's file has one block for every 4,096 records. A block is an array of their indexes, each
// in the bits that `source_count - 1` needs and packed from the least significant bit, then a
// checksum of 8 bytes. That covers the array, the range's `seed` and the index of the block's first
// record.
//
// `sources.checksum` is the sum modulo 2^64 of each record's XXH3-64 times its index. A commit and
// `verify` check it. A read needs the column only if it omits sources.
#include "output/source_column.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/sizes.h"
#include "columnar/bit_arrays.h"
#include "sort/byte_hash.h"
#include "storage/extents.h"

namespace rangesort::output {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);

size_t get_index_bit_count(uint32_t source_count) { return std::bit_width(source_count - 1); }

uint64_t compute_block_checksum(const proto::SourceColumnFile& column, uint64_t first_record_index,
                                std::span<const std::byte> array) {
  return sort::hash_with_context(array, {column.seed(), first_record_index});
}

// Removes the block of the records from `begin` to `end` from `blocks`, and returns its array.
Result<std::span<std::byte>> take_block(const proto::SourceColumnFile& column, uint64_t begin,
                                        uint64_t end, std::span<std::byte>& blocks) {
  const std::span<std::byte> array = take_prefix(
      blocks, columnar::get_array_bytes(end - begin, get_index_bit_count(column.source_count())));
  const uint64_t checksum = compute_block_checksum(column, begin, array);
  if (std::memcmp(take_prefix(blocks, kChecksumBytes).data(), &checksum, kChecksumBytes) == 0) {
    return array;
  }
  return make_path_error(StatusCode::kDataLoss, column.url(),
                         "file={}: the source indexes from record_index={} are corrupt",
                         column.url(), begin);
}

Status check_indexes(const proto::SourceColumnFile& column, std::span<const uint32_t> indexes) {
  uint32_t max_index = 0;
  for (const uint32_t index : indexes) max_index = std::max(max_index, index);
  if (max_index < column.source_count()) return {};
  return make_path_error(StatusCode::kDataLoss, column.url(),
                         "file={}: source_index={} exceeds source_count={}", column.url(),
                         max_index, column.source_count());
}

Status read_column_bytes(const proto::SourceColumnFile& column, uint64_t offset_bytes,
                         std::span<std::byte> bytes) {
  proto::InputFile file;
  file.set_url(column.url());
  file.set_version(column.version());
  file.set_size_bytes(get_source_column_bytes(column.record_count(), column.source_count()));
  const Status status = storage::read_file_range(file, offset_bytes, bytes);
  return absl::IsNotFound(status) ? change_error_code(status, StatusCode::kDataLoss) : status;
}

}  // namespace

SourceFilter make_source_filter(uint32_t source_count,
                                const google::protobuf::RepeatedField<uint32_t>& omitted_indexes) {
  SourceFilter filter(omitted_indexes.empty() ? 0 : source_count);
  for (const uint32_t index : omitted_indexes) filter.at(index) = true;
  return filter;
}

uint64_t get_source_column_bytes(uint64_t record_count, uint32_t source_count) {
  if (source_count <= 1) return 0;
  return columnar::get_array_bytes(record_count, get_index_bit_count(source_count)) +
         divide_rounding_up(record_count, kSourceBlockRecordCount) * kChecksumBytes;
}

uint64_t compute_source_checksum(std::span<const uint64_t> hashes,
                                 std::span<const uint32_t> source_indexes) {
  uint64_t sum = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    sum += hashes[index] * source_indexes[index];
  }
  return sum;
}

size_t omit_records(const SourceFilter& filter, std::span<const uint32_t> source_indexes,
                    std::span<std::byte> records, uint32_t record_size) {
  size_t kept_count = 0;
  for (size_t begin = 0, end = 0; begin < source_indexes.size(); begin = ++end) {
    while (end < source_indexes.size() && !filter[source_indexes[end]]) ++end;
    if (kept_count != begin && end != begin) {
      std::memmove(&records[kept_count * record_size], &records[begin * record_size],
                   (end - begin) * record_size);
    }
    kept_count += end - begin;
  }
  return kept_count * record_size;
}

Result<SourceColumnWriter> SourceColumnWriter::create(storage::Storage& storage,
                                                      proto::SourceColumnFile column,
                                                      std::span<std::byte> buffer,
                                                      std::stop_token stop_token) {
  RS_CHECK(column.source_count() > 1);
  RS_ASSIGN_OR_RETURN(std::unique_ptr<storage::PendingFile> file,
                      storage.create_pending_file(column.url(), std::nullopt, buffer));
  return SourceColumnWriter(std::move(column), std::move(file), std::move(stop_token));
}

Status SourceColumnWriter::add_indexes(uint64_t first_record_index,
                                       std::span<const uint32_t> source_indexes) {
  const uint64_t known_count = column_.record_count() + pending_indexes_.size();
  RS_CHECK(first_record_index <= known_count);
  source_indexes =
      source_indexes.subspan(std::min(source_indexes.size(), known_count - first_record_index));
  while (!source_indexes.empty()) {
    const std::span<const uint32_t> part = source_indexes.first(
        std::min(source_indexes.size(), kSourceBlockRecordCount - pending_indexes_.size()));
    pending_indexes_.insert(pending_indexes_.end(), part.begin(), part.end());
    source_indexes = source_indexes.subspan(part.size());
    if (pending_indexes_.size() < kSourceBlockRecordCount) break;
    RS_RETURN_IF_ERROR(write_block(pending_indexes_));
    pending_indexes_.clear();
  }
  return {};
}

Status SourceColumnWriter::write_block(std::span<const uint32_t> source_indexes) {
  RS_RETURN_IF_ERROR(check_indexes(column_, source_indexes));
  const size_t bit_count = get_index_bit_count(column_.source_count());
  const size_t array_bytes = columnar::get_array_bytes(source_indexes.size(), bit_count);
  block_.resize(array_bytes + kChecksumBytes);
  columnar::pack_array(
      source_indexes.size(), bit_count, block_.data(),
      [indexes = source_indexes.data()](size_t index) -> uint64_t { return indexes[index]; });
  const uint64_t checksum =
      compute_block_checksum(column_, column_.record_count(), std::span(block_).first(array_bytes));
  std::memcpy(&block_[array_bytes], &checksum, kChecksumBytes);
  column_.set_record_count(column_.record_count() + source_indexes.size());
  const auto copy_bytes = [&](uint64_t offset_bytes, std::span<std::byte> space) {
    const size_t size_bytes = std::min(block_.size() - offset_bytes, space.size());
    std::copy_n(&block_[offset_bytes], size_bytes, space.data());
    return size_bytes;
  };
  return file_->append_segment({block_.size(), copy_bytes, stop_token_});
}

Result<proto::SourceColumnFile> SourceColumnWriter::finish() {
  if (!pending_indexes_.empty()) RS_RETURN_IF_ERROR(write_block(pending_indexes_));
  RS_RETURN_IF_ERROR(file_->finish());
  column_.set_version(file_->get_version());
  return column_;
}

Status read_source_indexes(const proto::SourceColumnFile& column, uint64_t first_record_index,
                           std::span<uint32_t> source_indexes) {
  const uint64_t end_index = first_record_index + source_indexes.size();
  if (end_index > column.record_count()) {
    return make_path_error(StatusCode::kDataLoss, column.url(),
                           "file={}: record_index={} exceeds record_count={}", column.url(),
                           end_index - 1, column.record_count());
  }
  const uint32_t source_count = column.source_count();
  if (source_count == 1 || source_indexes.empty()) {
    std::ranges::fill(source_indexes, 0);
    return {};
  }
  SourceBlocks blocks = locate_source_blocks(column, first_record_index, end_index);
  std::vector<std::byte> buffer(
      get_source_column_bytes(blocks.end_index - blocks.begin_index, source_count));
  blocks.bytes = buffer;
  RS_RETURN_IF_ERROR(load_source_blocks(column, blocks));
  return decode_source_indexes(column, blocks, first_record_index, source_indexes);
}

SourceBlocks locate_source_blocks(const proto::SourceColumnFile& column, uint64_t begin_index,
                                  uint64_t end_index) {
  end_index = std::min(round_up(end_index, kSourceBlockRecordCount), column.record_count());
  return {std::min(begin_index - begin_index % kSourceBlockRecordCount, end_index), end_index};
}

Status load_source_blocks(const proto::SourceColumnFile& column, const SourceBlocks& blocks) {
  return read_column_bytes(
      column, get_source_column_bytes(blocks.begin_index, column.source_count()), blocks.bytes);
}

Status decode_source_indexes(const proto::SourceColumnFile& column, const SourceBlocks& loaded,
                             uint64_t first_record_index, std::span<uint32_t> source_indexes) {
  const uint32_t source_count = column.source_count();
  const uint64_t end_index = first_record_index + source_indexes.size();
  RS_CHECK(loaded.begin_index <= first_record_index && end_index <= loaded.end_index);
  const auto [block_begin, block_end, _] =
      locate_source_blocks(column, first_record_index, end_index);
  std::span<std::byte> blocks =
      loaded.bytes.subspan(get_source_column_bytes(block_begin - loaded.begin_index, source_count));
  const size_t bit_count = get_index_bit_count(source_count);
  const uint64_t mask = (uint64_t{1} << bit_count) - 1;
  for (uint64_t begin = block_begin; begin < block_end; begin += kSourceBlockRecordCount) {
    const uint64_t end = std::min(begin + kSourceBlockRecordCount, block_end);
    RS_ASSIGN_OR_RETURN(const std::span<std::byte> bytes, take_block(column, begin, end, blocks));
    const columnar::BitArray array = {bytes.data(), bit_count};
    for (uint64_t index = std::max(begin, first_record_index); index < std::min(end, end_index);
         ++index) {
      source_indexes[index - first_record_index] = array.load_element(index - begin) & mask;
    }
  }
  return check_indexes(column, source_indexes);
}

Result<std::span<const uint32_t>> SourceColumnCursor::read_indexes(size_t max_count) {
  if (unread_indexes_.empty()) {
    const uint64_t end_index = std::min({end_index_, column_.record_count(),
                                         next_index_ - next_index_ % kSourceBlockRecordCount +
                                             block_count_ * kSourceBlockRecordCount});
    buffer_.resize(std::max(end_index, next_index_ + 1) - next_index_);
    RS_RETURN_IF_ERROR(read_source_indexes(column_, next_index_, buffer_));
    next_index_ += buffer_.size();
    unread_indexes_ = buffer_;
  }
  const auto indexes = unread_indexes_.first(std::min(max_count, unread_indexes_.size()));
  unread_indexes_ = unread_indexes_.subspan(indexes.size());
  return indexes;
}

Status verify_source_column(const proto::SourceColumnFile& column, std::span<std::byte> buffer) {
  const auto get_bytes = [&](uint64_t record_count) {
    return get_source_column_bytes(record_count, column.source_count());
  };
  const uint64_t block_bytes = get_bytes(kSourceBlockRecordCount);
  std::span<std::byte> blocks;
  for (uint64_t begin = 0; begin < column.record_count(); begin += kSourceBlockRecordCount) {
    if (blocks.empty()) {
      const uint64_t unread_bytes = get_bytes(column.record_count() - begin);
      blocks = buffer.first(
          unread_bytes <= buffer.size() ? unread_bytes : buffer.size() / block_bytes * block_bytes);
      RS_CHECK(!blocks.empty());
      RS_RETURN_IF_ERROR(read_column_bytes(column, get_bytes(begin), blocks));
    }
    const uint64_t end = std::min(begin + kSourceBlockRecordCount, column.record_count());
    RS_RETURN_IF_ERROR(take_block(column, begin, end, blocks).status());
  }
  return {};
}

}  // namespace rangesort::output
