#include "run/key_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "base/aligned_buffer.h"
#include "run/block_codec.h"

namespace rangesort::run {
namespace {

// With a key for fewer bytes of records, an index would exceed its share and be encoded in vain.
constexpr uint64_t kMinRecordBytesPerKey = 2 * kKiB;
// A small run keeps this many keys, unless they exceed the share of its uncompressed records. With
// fewer, rebalancing 250 runs into as many ranges would have to read their blocks.
constexpr uint64_t kMinKeyCount = 1024;
// Of decoded keys. A page decodes in about a microsecond, and its headers take 2%.
constexpr size_t kPageBytes = 4 * kKiB;
// With it set in the seed, the largest stride selects no record, so some stride always fits.
constexpr uint64_t kSeedMarkerBit = uint64_t{1} << 62;
// The index starts with the offset of each page, and that of its own end.
using PageOffset = uint32_t;

struct PackedIndexHeader {
  KeyIndexShape shape;
  uint64_t record_count = 0;
};

auto make_memory_reader(std::vector<std::byte> bytes) {
  return [bytes = std::move(bytes)](uint64_t offset, std::span<std::byte> output) {
    std::ranges::copy(std::span(bytes).subspan(offset, output.size()), output.begin());
    return Status();
  };
}

BlockAddress make_page_address(const OrdinalSequence& ordinals, uint64_t first_key_index) {
  return {.first_ordinal = ordinals.seed + ordinals.get_ordinal(first_key_index)};
}

uint64_t count_keys(const KeyIndexReader& index) {
  return index.shape.ordinals.count_ordinals_below(index.record_count);
}

// Returns the page's keys, which are in `workspace`.
Result<std::span<const std::byte>> read_page(const KeyIndexReader& index, uint64_t page_index,
                                             std::span<std::byte> workspace) {
  const uint64_t keys_per_page = kPageBytes / index.key_size;
  const uint64_t first_key_index = page_index * keys_per_page;
  const uint64_t key_count = std::min(keys_per_page, count_keys(index) - first_key_index);
  const auto make_page_error = [&] {
    return make_error(StatusCode::kDataLoss, "the key index is corrupt: page_index={}", page_index);
  };
  std::array<PageOffset, 2> offsets{};
  if (page_index * sizeof(PageOffset) + sizeof offsets > index.shape.size_bytes) {
    return make_page_error();
  }
  RS_RETURN_IF_ERROR(index.read_bytes(page_index * sizeof(PageOffset),
                                      std::as_writable_bytes(std::span(offsets))));
  const auto [begin, end] = offsets;
  if (begin > end || end > index.shape.size_bytes || end - begin > kBlockHeaderBytes + kPageBytes) {
    return make_page_error();
  }
  const std::span<std::byte> codec_workspace = take_prefix(workspace, kCodecWorkspaceBytes);
  const std::span<std::byte> keys = take_prefix(workspace, key_count * index.key_size);
  const std::span<std::byte> block = workspace.first(end - begin);
  RS_RETURN_IF_ERROR(index.read_bytes(begin, block));
  const Result<BlockHeader> header =
      decode_block(block, index.key_size, make_page_address(index.shape.ordinals, first_key_index),
                   keys, codec_workspace);
  if (!header.ok() || header->record_count != key_count || header->block_bytes != block.size()) {
    return make_page_error();
  }
  return keys;
}

}  // namespace

KeyIndexWriter::KeyIndexWriter(const sort::RecordLayout& layout, uint64_t record_count,
                               uint64_t seed, std::span<std::byte> buffer)
    : layout_(layout),
      record_bytes_(record_count * layout.get_record_size()),
      buffer_(buffer),
      shape_{.ordinals = {seed | kSeedMarkerBit,
                          std::bit_ceil(kMinRecordBytesPerKey / layout.get_record_size())}} {
  while (shape_.ordinals.count_ordinals_below(record_count) * layout.get_key_size() > buffer.size())
    shape_.ordinals.stride *= 2;
}

void KeyIndexWriter::add_records(std::span<const std::byte> records, uint64_t first_ordinal) {
  const size_t record_size = layout_.get_record_size();
  const uint64_t end_count =
      shape_.ordinals.count_ordinals_below(first_ordinal + records.size() / record_size);
  for (; key_count_ < end_count; ++key_count_) {
    const uint64_t index = shape_.ordinals.get_ordinal(key_count_) - first_ordinal;
    layout_.normalize_key(&records[index * record_size],
                          &buffer_[key_count_ * layout_.get_key_size()]);
  }
}

std::string KeyIndexWriter::encode_index(uint64_t block_bytes, std::span<std::byte> workspace) {
  for (;; double_stride()) {
    std::string bytes = encode_pages(workspace);
    shape_.size_bytes = bytes.size();
    const uint64_t base_bytes =
        key_count_ < 2 * kMinKeyCount ? std::max(block_bytes, record_bytes_) : block_bytes;
    if (bytes.size() <= base_bytes / kKeyIndexSizeDivisor) return bytes;
  }
}

std::string KeyIndexWriter::encode_pages(std::span<std::byte> workspace) const {
  if (key_count_ == 0) return {};
  const uint32_t key_size = layout_.get_key_size();
  const uint64_t keys_per_page = kPageBytes / key_size;
  std::string bytes((divide_rounding_up(key_count_, keys_per_page) + 1) * sizeof(PageOffset), '\0');
  std::vector<PageOffset> offsets{static_cast<PageOffset>(bytes.size())};
  std::array<std::byte, kBlockHeaderBytes + kPageBytes> block;
  for (uint64_t first = 0; first < key_count_; first += keys_per_page) {
    const BlockHeader header = encode_block(
        buffer_.subspan(first * key_size, std::min(keys_per_page, key_count_ - first) * key_size),
        key_size, make_page_address(shape_.ordinals, first), BlockCodec::kFast, block, workspace);
    bytes.append(reinterpret_cast<const char*>(block.data()), header.block_bytes);
    offsets.push_back(bytes.size());
  }
  std::memcpy(bytes.data(), offsets.data(), offsets.size() * sizeof(PageOffset));
  return bytes;
}

void KeyIndexWriter::double_stride() {
  const size_t key_size = layout_.get_key_size();
  const uint64_t old_count = std::exchange(key_count_, 0);
  OrdinalSequence& ordinals = shape_.ordinals;
  for (uint64_t index = ordinals.seed / ordinals.stride % 2; index < old_count; index += 2) {
    std::memmove(&buffer_[key_count_++ * key_size], &buffer_[index * key_size], key_size);
  }
  ordinals.stride *= 2;
}

Result<std::string> KeyIndexReader::read_keys(std::span<std::byte> workspace) const {
  std::vector<std::byte> bytes(shape.size_bytes);
  RS_RETURN_IF_ERROR(read_bytes(0, bytes));
  const KeyIndexReader copy = {shape, record_count, key_size, make_memory_reader(std::move(bytes))};
  std::string keys;
  for (uint64_t page_index = 0; keys.size() / key_size < count_keys(*this); ++page_index) {
    RS_ASSIGN_OR_RETURN(const auto page, read_page(copy, page_index, workspace));
    keys.append(reinterpret_cast<const char*>(page.data()), page.size());
  }
  return keys;
}

Result<uint64_t> KeyIndexReader::estimate_ordinal(const sort::Cut& cut, uint32_t run_id,
                                                  uint64_t begin_ordinal, uint64_t end_ordinal,
                                                  RunIndexCache& cache, uint64_t cache_id,
                                                  std::span<std::byte> workspace) const {
  const uint64_t keys_per_page = kPageBytes / key_size;
  sort::Cut position{std::string(key_size, '\0'), run_id};
  const std::span<std::byte> key = std::as_writable_bytes(std::span(position.key));
  uint64_t low = shape.ordinals.count_ordinals_below(begin_ordinal);
  uint64_t high = shape.ordinals.count_ordinals_below(end_ordinal);
  while (low < high) {
    const uint64_t middle = std::midpoint(low, high - 1);
    const RunIndexCache::Key page_key = {RunIndexCache::Kind::kKeyPage, cache_id,
                                         middle / keys_per_page, 0};
    const size_t key_offset = middle % keys_per_page * key_size;
    if (!cache.read_value(page_key, key_offset, key)) {
      RS_ASSIGN_OR_RETURN(const auto page, read_page(*this, middle / keys_per_page, workspace));
      cache.insert_value(page_key, page);
      std::ranges::copy(page.subspan(key_offset, key_size), key.begin());
    }
    position.ordinal = shape.ordinals.get_ordinal(middle);
    if (position < cut) {
      low = middle + 1;
      begin_ordinal = position.ordinal;
    } else {
      high = middle;
      end_ordinal = position.ordinal + 1;
    }
  }
  return std::midpoint(begin_ordinal, end_ordinal - 1);
}

std::string pack_key_index(const KeyIndexShape& shape, uint64_t record_count,
                           const std::string& bytes) {
  const PackedIndexHeader header = {shape, record_count};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + bytes;
}

KeyIndexReader unpack_key_index(std::span<const std::byte> packed_index, uint32_t key_size) {
  PackedIndexHeader header;
  std::memcpy(&header, packed_index.data(), sizeof header);
  return {header.shape, header.record_count, key_size,
          make_memory_reader({packed_index.begin() + sizeof header, packed_index.end()})};
}

}  // namespace rangesort::run
