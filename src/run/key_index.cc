#include "run/key_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "base/aligned_buffer.h"
#include "run/block_encoder.h"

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
// A page of rows' keys likewise starts with the offset of each key, and that of its own end.
using KeyOffset = uint16_t;
constexpr uint64_t kRowKeysPerPage = 32;
constexpr size_t kMaxPageBytes =
    kRowKeysPerPage * (sizeof(KeyOffset) + sort::kMaxCutKeySize) + sizeof(KeyOffset);
static_assert(kPageBytes <= kMaxPageBytes && kMaxPageBytes <= UINT16_MAX);

struct PackedIndexHeader {
  KeyIndexShape shape;
  uint64_t unit_count = 0;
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
  return index.shape.ordinals.count_ordinals_below(index.unit_count);
}

uint64_t get_keys_per_page(uint32_t key_size) {
  return key_size == sort::kVariableKeySize ? kRowKeysPerPage : kPageBytes / key_size;
}

KeyOffset load_key_offset(std::span<const std::byte> bytes, size_t index) {
  KeyOffset offset = 0;
  std::memcpy(&offset, &bytes[index * sizeof offset], sizeof offset);
  return offset;
}

// A decoded page.
struct KeyPage {
  std::span<const std::byte> bytes;
  uint64_t key_count;
  uint32_t key_size;

  size_t get_key_offset(size_t index) const {
    return key_size == sort::kVariableKeySize ? load_key_offset(bytes, index) : index * key_size;
  }
  std::string_view get_key(size_t index) const {
    return {reinterpret_cast<const char*>(bytes.data()) + get_key_offset(index),
            get_key_offset(index + 1) - get_key_offset(index)};
  }
  bool is_valid() const {
    if (key_size == sort::kVariableKeySize) {
      if (bytes.size() < (key_count + 1) * sizeof(KeyOffset)) return false;
      for (size_t index = 0; index < key_count; ++index) {
        if (get_key_offset(index + 1) - get_key_offset(index) > sort::kMaxCutKeySize) return false;
      }
    }
    return get_key_offset(key_count) == bytes.size();
  }
};

// The page's bytes are in `workspace`.
Result<KeyPage> read_page(const KeyIndexReader& index, uint64_t page_index,
                          std::span<std::byte> workspace) {
  const uint64_t keys_per_page = get_keys_per_page(index.key_size);
  const uint64_t first_key_index = page_index * keys_per_page;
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
  if (begin > end || end > index.shape.size_bytes ||
      end - begin > kBlockHeaderBytes + kMaxPageBytes) {
    return make_page_error();
  }
  const std::span<std::byte> codec_workspace = take_prefix(workspace, kCodecWorkspaceBytes);
  const std::span<std::byte> bytes = take_prefix(workspace, kMaxPageBytes);
  const std::span<std::byte> block = workspace.first(end - begin);
  RS_RETURN_IF_ERROR(index.read_bytes(begin, block));
  const uint32_t unit_size = std::max(index.key_size, 1U);
  const Result<BlockHeader> header =
      decode_block(block, unit_size, make_page_address(index.shape.ordinals, first_key_index),
                   bytes, codec_workspace);
  if (!header.ok() || header->block_bytes != block.size()) return make_page_error();
  const KeyPage page = {bytes.first(size_t{header->record_count} * unit_size),
                        std::min(keys_per_page, count_keys(index) - first_key_index),
                        index.key_size};
  if (!page.is_valid()) return make_page_error();
  return page;
}

// Sets `key` to key `index` of a page. Returns false if `cache` lacks the page.
bool read_cached_key(RunIndexCache& cache, const RunIndexCache::Key& page_key, uint32_t key_size,
                     size_t index, std::string& key) {
  size_t key_offset = index * key_size;
  if (key_size == sort::kVariableKeySize) {
    std::array<KeyOffset, 2> offsets{};
    if (!cache.read_value(page_key, index * sizeof(KeyOffset),
                          std::as_writable_bytes(std::span(offsets)))) {
      return false;
    }
    key_offset = offsets[0];
    key_size = offsets[1] - offsets[0];
  }
  key.resize(key_size);
  return key.empty() ||
         cache.read_value(page_key, key_offset, std::as_writable_bytes(std::span(key)));
}

}  // namespace

KeyIndexWriter::KeyIndexWriter(const sort::RecordFormat& format, uint64_t unit_count, uint64_t seed,
                               std::span<std::byte> buffer)
    : format_(format),
      record_bytes_(unit_count * format.get_unit_size()),
      buffer_(buffer),
      shape_{.ordinals = {seed | kSeedMarkerBit,
                          std::bit_ceil(kMinRecordBytesPerKey / format.get_unit_size())}} {
  // Short keys leave a part of the share, which lets smaller ranges be rebalanced without blocks.
  if (!format.has_rows() && shape_.ordinals.count_ordinals_below(unit_count) < 2 * kMinKeyCount &&
      shape_.ordinals.stride / 2 * format.get_unit_size() >
          format.get_key_size() * kKeyIndexSizeDivisor) {
    shape_.ordinals.stride /= 2;
  }
  while (shape_.ordinals.count_ordinals_below(unit_count) * format.get_key_size() > buffer.size())
    shape_.ordinals.stride *= 2;
}

void KeyIndexWriter::add_records(std::span<const std::byte> records, uint64_t first_ordinal) {
  const sort::RecordLayout& layout = format_.get_layout();
  const size_t record_size = layout.get_record_size();
  const uint64_t end_count =
      shape_.ordinals.count_ordinals_below(first_ordinal + records.size() / record_size);
  for (; key_count_ < end_count; ++key_count_, used_bytes_ += layout.get_key_size()) {
    const uint64_t index = shape_.ordinals.get_ordinal(key_count_) - first_ordinal;
    layout.normalize_key(&records[index * record_size], &buffer_[used_bytes_]);
  }
}

// The sizes of the keys are not known in advance, so the stride grows whenever the buffer is full.
void KeyIndexWriter::add_row(std::string_view key, uint64_t end_ordinal) {
  key = sort::truncate_key(key);
  const auto key_size = static_cast<KeyOffset>(key.size());
  while (shape_.ordinals.get_ordinal(key_count_) < end_ordinal) {
    if (used_bytes_ + sizeof key_size + key_size > buffer_.size()) {
      double_stride();
      continue;
    }
    std::memcpy(&buffer_[used_bytes_], &key_size, sizeof key_size);
    key.copy(reinterpret_cast<char*>(buffer_.data()) + used_bytes_ + sizeof key_size, key_size);
    used_bytes_ += sizeof key_size + key_size;
    ++key_count_;
  }
}

size_t KeyIndexWriter::get_entry_bytes(size_t offset) const {
  return format_.has_rows() ? sizeof(KeyOffset) + load_key_offset(buffer_.subspan(offset), 0)
                            : format_.get_key_size();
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

// Returns the page of the `key_count` entries from `offset`, and advances that past them.
std::string KeyIndexWriter::take_row_page(size_t& offset, uint64_t key_count) const {
  std::string page((key_count + 1) * sizeof(KeyOffset), '\0');
  std::vector<KeyOffset> key_offsets{static_cast<KeyOffset>(page.size())};
  for (; key_offsets.size() <= key_count; offset += get_entry_bytes(offset)) {
    page.append(reinterpret_cast<const char*>(buffer_.data()) + offset + sizeof(KeyOffset),
                get_entry_bytes(offset) - sizeof(KeyOffset));
    key_offsets.push_back(page.size());
  }
  std::memcpy(page.data(), key_offsets.data(), key_offsets.size() * sizeof(KeyOffset));
  return page;
}

std::string KeyIndexWriter::encode_pages(std::span<std::byte> workspace) const {
  if (key_count_ == 0) return {};
  const uint32_t key_size = format_.get_key_size();
  const uint64_t keys_per_page = get_keys_per_page(key_size);
  std::string bytes((divide_rounding_up(key_count_, keys_per_page) + 1) * sizeof(PageOffset), '\0');
  std::vector<PageOffset> offsets{static_cast<PageOffset>(bytes.size())};
  std::array<std::byte, kBlockHeaderBytes + kMaxPageBytes> block;
  size_t entry_offset = 0;
  columnar::Plan plan;
  for (uint64_t first = 0; first < key_count_; first += keys_per_page) {
    const uint64_t key_count = std::min(keys_per_page, key_count_ - first);
    const BlockAddress address = make_page_address(shape_.ordinals, first);
    BlockHeader header;
    if (format_.has_rows()) {
      const std::string page = take_row_page(entry_offset, key_count);
      header = encode_block(std::as_bytes(std::span(page)), /*record_size=*/1, address,
                            BlockCodec::kStrong, block, workspace);
    } else {
      const auto keys = buffer_.subspan(first * key_size, key_count * key_size);
      if (first == 0)
        plan = columnar::learn_plan({keys.data(), key_size, key_count}, kDefaultStoredByteCost);
      header = encode_block(keys, key_size, address, BlockCodec::kFast, block, workspace,
                            /*part_index=*/0, plan.fields);
    }
    bytes.append(reinterpret_cast<const char*>(block.data()), header.block_bytes);
    offsets.push_back(bytes.size());
  }
  std::memcpy(bytes.data(), offsets.data(), offsets.size() * sizeof(PageOffset));
  return bytes;
}

void KeyIndexWriter::double_stride() {
  OrdinalSequence& ordinals = shape_.ordinals;
  const uint64_t kept_parity = ordinals.seed / ordinals.stride % 2;
  const uint64_t old_count = std::exchange(key_count_, 0);
  used_bytes_ = 0;
  for (uint64_t index = 0, offset = 0; index < old_count; ++index) {
    const size_t entry_bytes = get_entry_bytes(offset);
    if (index % 2 == kept_parity) {
      std::memmove(&buffer_[used_bytes_], &buffer_[offset], entry_bytes);
      used_bytes_ += entry_bytes;
      ++key_count_;
    }
    offset += entry_bytes;
  }
  ordinals.stride *= 2;
}

Result<KeyList> KeyIndexReader::read_keys(std::span<std::byte> workspace) const {
  std::vector<std::byte> bytes(shape.size_bytes);
  RS_RETURN_IF_ERROR(read_bytes(0, bytes));
  const KeyIndexReader copy = {shape, unit_count, key_size, make_memory_reader(std::move(bytes))};
  KeyList keys{key_size};
  for (uint64_t page_index = 0; keys.get_count() < count_keys(*this); ++page_index) {
    RS_ASSIGN_OR_RETURN(const KeyPage page, read_page(copy, page_index, workspace));
    if (key_size != sort::kVariableKeySize) {
      keys.bytes.append(reinterpret_cast<const char*>(page.bytes.data()), page.bytes.size());
      continue;
    }
    for (size_t index = 0; index < page.key_count; ++index) {
      keys.offsets.push_back(keys.bytes.append(page.get_key(index)).size());
    }
  }
  return keys;
}

Result<uint64_t> KeyIndexReader::estimate_ordinal(const sort::Cut& cut, uint32_t run_id,
                                                  uint64_t begin_ordinal, uint64_t end_ordinal,
                                                  RunIndexCache& cache, uint64_t cache_id,
                                                  std::span<std::byte> workspace) const {
  const uint64_t keys_per_page = get_keys_per_page(key_size);
  sort::Cut position{.run_id = run_id};
  uint64_t low = shape.ordinals.count_ordinals_below(begin_ordinal);
  uint64_t high = shape.ordinals.count_ordinals_below(end_ordinal);
  while (low < high) {
    const uint64_t middle = std::midpoint(low, high - 1);
    const RunIndexCache::Key page_key = {RunIndexCache::Kind::kKeyPage, cache_id,
                                         middle / keys_per_page, 0};
    if (!read_cached_key(cache, page_key, key_size, middle % keys_per_page, position.key)) {
      RS_ASSIGN_OR_RETURN(const KeyPage page, read_page(*this, middle / keys_per_page, workspace));
      cache.insert_value(page_key, page.bytes);
      position.key = page.get_key(middle % keys_per_page);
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

std::string pack_key_index(const KeyIndexShape& shape, uint64_t unit_count,
                           const std::string& bytes) {
  const PackedIndexHeader header = {shape, unit_count};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + bytes;
}

KeyIndexReader unpack_key_index(std::span<const std::byte> packed_index, uint32_t key_size) {
  PackedIndexHeader header;
  std::memcpy(&header, packed_index.data(), sizeof header);
  return {header.shape, header.unit_count, key_size,
          make_memory_reader({packed_index.begin() + sizeof header, packed_index.end()})};
}

}  // namespace rangesort::run
