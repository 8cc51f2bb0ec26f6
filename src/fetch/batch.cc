#include "fetch/batch.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/aligned_buffer.h"

namespace rangesort::fetch {
namespace {

Status make_excess_error(uint64_t record_count, uint32_t run_id) {
  return make_error(StatusCode::kOutOfRange,
                    "the slices exceed the window's record_count={} at run_id={}", record_count,
                    run_id);
}

// Divides the memory of one window among the slices of its runs, in order of arrival.
class DecodedBatch final : public Batch {
 public:
  DecodedBatch(Shape shape, std::span<std::byte> memory)
      : Batch(std::move(shape)),
        slices_(shape_.run_names.size()),
        is_allocated_(shape_.run_names.size()) {
    allocate_source_offsets(get_capacity(), memory);
    window_start_ = memory.data();
    free_space_ = take_prefix(memory, get_capacity() * shape_.record_size);
    unused_memory_ = memory;
  }

  Status start_slice(uint32_t run_id, std::span<const uint64_t> window_ends) override {
    const uint64_t record_count = window_ends.back();
    if (!is_allocated_[run_id]) {
      if (record_count > free_space_.size() / shape_.record_size) {
        return make_excess_error(get_record_count(), run_id);
      }
      slices_[run_id] = take_prefix(free_space_, record_count * shape_.record_size);
      is_allocated_[run_id] = true;
    }
    const uint64_t allocated_count = slices_[run_id].size() / shape_.record_size;
    if (record_count == allocated_count) return {};
    return make_error(StatusCode::kOutOfRange,
                      "the slice of run_id={} has record_count={}, but had {} in an earlier fetch",
                      run_id, record_count, allocated_count);
  }

  Result<SliceList> read_window(size_t, std::span<std::byte>) override {
    return SliceList(slices_.begin(), slices_.end());
  }

  std::span<std::byte> get_unused_memory() const override { return unused_memory_; }

 private:
  Status store_block(std::span<const std::byte> block, uint32_t run_id,
                     const run::BlockAddress& address, uint64_t record_offset,
                     std::span<std::byte> workspace) override {
    const std::span<std::byte> output = slices_[run_id].subspan(record_offset * shape_.record_size);
    RS_ASSIGN_OR_RETURN(const run::BlockHeader header,
                        run::decode_block(block, shape_.record_size, address, output, workspace,
                                          run::Destination::kMemory));
    store_source_offsets(block, header, /*first_row=*/0, header.record_count, run_id,
                         (slices_[run_id].data() - window_start_) / shape_.record_size,
                         record_offset);
    return {};
  }

  uint64_t count_records(size_t) const override {
    return get_capacity() - free_space_.size() / shape_.record_size;
  }

  uint64_t get_capacity() const { return get_record_count() + shape_.max_count_error; }

  std::span<std::byte> free_space_;
  const std::byte* window_start_ = nullptr;
  std::span<std::byte> unused_memory_;
  std::vector<std::span<std::byte>> slices_;
  std::vector<bool> is_allocated_;
};

// Keeps blocks in order of arrival, in one linked list for each run, since the stored size of a
// slice is known only at its end. The blocks of a slice that is restarted stay allocated.
class StoredBatch final : public Batch {
 public:
  StoredBatch(Shape shape, std::span<std::byte> memory)
      : Batch(std::move(shape)), slices_(shape_.run_names.size()) {
    const uint64_t capacity = std::ranges::max(shape_.record_counts) + shape_.max_count_error;
    allocate_source_offsets(capacity, memory);
    const size_t window_bytes = capacity * shape_.record_size;
    RS_CHECK(window_bytes <= memory.size());
    window_memory_ = memory.last(window_bytes);
    free_space_ = memory.first(memory.size() - window_bytes);
    block_capacity_bytes_ = free_space_.size();
  }

  std::optional<double> get_overflow_fraction() const override {
    if (!has_overflowed_) return std::nullopt;
    const uint64_t count =
        std::max<uint64_t>(std::min(get_received_count(), get_record_count()), 1);
    return static_cast<double>(block_capacity_bytes_) /
           static_cast<double>(count * shape_.record_size);
  }

  Status start_slice(uint32_t run_id, std::span<const uint64_t> window_ends) override {
    if (window_ends.back() > get_record_count() + shape_.max_count_error) {
      return make_excess_error(get_record_count(), run_id);
    }
    RS_ASSIGN_OR_RETURN(std::byte* const copy, allocate_bytes(window_ends.size_bytes()));
    std::memcpy(copy, window_ends.data(), window_ends.size_bytes());
    slices_[run_id] = {.window_ends = reinterpret_cast<const uint64_t*>(copy)};
    return {};
  }

  Result<SliceList> read_window(size_t window_index, std::span<std::byte> workspace) override {
    SliceList result;
    result.reserve(slices_.size());
    std::ranges::fill(source_offsets_, nullptr);
    std::span<std::byte> free_space = window_memory_;
    for (Slice& slice : slices_) {
      const uint64_t begin = slice.get_window_begin(window_index);
      const std::span<std::byte> records =
          take_prefix(free_space, (slice.window_ends[window_index] - begin) * shape_.record_size);
      RS_RETURN_IF_ERROR(decode_records(slice, begin, records, workspace));
      result.emplace_back(records);
    }
    return result;
  }

  std::span<std::byte> get_unused_memory() const override { return free_space_; }

 private:
  // The bytes of the block follow.
  struct BlockNode {
    BlockNode* next = nullptr;
  };

  struct Slice {
    const uint64_t* window_ends = nullptr;
    BlockNode* first = nullptr;
    // The block that was last added or decoded, and the number of records before it.
    BlockNode* cursor = nullptr;
    uint64_t cursor_offset = 0;

    uint64_t get_window_begin(size_t window_index) const {
      return window_index == 0 ? 0 : window_ends[window_index - 1];
    }
  };

  Result<std::byte*> allocate_bytes(size_t size_bytes) {
    size_bytes = round_up(size_bytes, alignof(BlockNode));
    if (size_bytes <= free_space_.size()) return take_prefix(free_space_, size_bytes).data();
    has_overflowed_ = true;
    return make_error(StatusCode::kOutOfRange, "the blocks of a batch exceed capacity_bytes={}",
                      block_capacity_bytes_);
  }

  Status store_block(std::span<const std::byte> block, uint32_t run_id,
                     const run::BlockAddress& address, uint64_t record_offset,
                     std::span<std::byte>) override {
    RS_RETURN_IF_ERROR(run::verify_block(block, shape_.record_size, address).status());
    RS_ASSIGN_OR_RETURN(std::byte* const memory, allocate_bytes(sizeof(BlockNode) + block.size()));
    auto* const node = new (memory) BlockNode;
    std::memcpy(memory + sizeof(BlockNode), block.data(), block.size());
    Slice& slice = slices_[run_id];
    (slice.cursor == nullptr ? slice.first : slice.cursor->next) = node;
    slice.cursor = node;
    slice.cursor_offset = record_offset;
    return {};
  }

  uint64_t count_records(size_t window_index) const override {
    uint64_t record_count = 0;
    for (const Slice& slice : slices_) {
      record_count += slice.window_ends[window_index] - slice.get_window_begin(window_index);
    }
    return record_count;
  }

  // Fills `output` with the records of `slice` from `record_offset`.
  Status decode_records(Slice& slice, uint64_t record_offset, std::span<std::byte> output,
                        std::span<std::byte> workspace) {
    const size_t record_size = shape_.record_size;
    const uint64_t first_offset = record_offset;
    const uint64_t slice_offset = (output.data() - window_memory_.data()) / record_size;
    if (record_offset < slice.cursor_offset) {
      slice.cursor = slice.first;
      slice.cursor_offset = 0;
    }
    while (!output.empty()) {
      const auto* const bytes = reinterpret_cast<const std::byte*>(slice.cursor + 1);
      RS_ASSIGN_OR_RETURN(const run::BlockHeader header,
                          run::parse_block_header({bytes, run::kBlockHeaderBytes}, record_size));
      const uint64_t end_offset = slice.cursor_offset + header.record_count;
      if (record_offset >= end_offset) {
        slice.cursor = slice.cursor->next;
        slice.cursor_offset = end_offset;
        continue;
      }
      const std::span<std::byte> part =
          take_prefix(output, std::min(output.size(), (end_offset - record_offset) * record_size));
      RS_RETURN_IF_ERROR(run::decode_verified_records(
          {bytes, header.block_bytes}, header, record_size, record_offset - slice.cursor_offset,
          part, workspace, run::Destination::kMemory));
      store_source_offsets({bytes, header.block_bytes}, header, record_offset - slice.cursor_offset,
                           part.size() / record_size, &slice - slices_.data(), slice_offset,
                           record_offset - first_offset);
      record_offset = end_offset;
    }
    return {};
  }

  std::vector<Slice> slices_;
  std::span<std::byte> window_memory_;
  std::span<std::byte> free_space_;
  size_t block_capacity_bytes_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace

Batch::Batch(Shape shape)
    : shape_(std::move(shape)),
      record_count_(std::reduce(shape_.record_counts.begin(), shape_.record_counts.end())),
      delivered_runs_(shape_.run_names.size()) {}

void Batch::allocate_source_offsets(uint64_t record_count, std::span<std::byte>& memory) {
  if (!shape_.keeps_source_offsets) return;
  source_offsets_.resize(shape_.run_names.size());
  offset_memory_ = reinterpret_cast<uint32_t*>(
      take_prefix(memory, round_up(record_count * sizeof(uint32_t), kSourceOffsetAlignment))
          .data());
}

// Most runs have one file, and their memory for offsets is never touched.
void Batch::store_source_offsets(std::span<const std::byte> block, const run::BlockHeader& header,
                                 size_t first_row, size_t record_count, uint32_t run_id,
                                 uint64_t slice_offset, uint64_t record_offset) {
  if (!shape_.keeps_source_offsets) return;
  uint32_t*& offsets = source_offsets_[run_id];
  if (offsets == nullptr) {
    if (header.source_offset_bytes == 0) return;
    offsets = offset_memory_ + slice_offset;
    std::fill_n(offsets, record_offset, 0);
  }
  run::decode_source_offsets(block, header, first_row, {offsets + record_offset, record_count});
}

std::unique_ptr<Batch> Batch::create(Shape shape, std::span<std::byte> memory) {
  if (shape.record_counts.size() > 1)
    return std::make_unique<StoredBatch>(std::move(shape), memory);
  return std::make_unique<DecodedBatch>(std::move(shape), memory);
}

Status Batch::add_block(std::span<const std::byte> block, const run::BlockHeader& header,
                        uint32_t run_id, const run::BlockAddress& address, uint64_t record_offset,
                        std::span<std::byte> workspace) {
  RS_RETURN_IF_ERROR(store_block(block, run_id, address, record_offset, workspace));
  received_count_ += header.record_count;
  return {};
}

Status Batch::check_record_counts() const {
  for (size_t index = 0; index < shape_.record_counts.size(); ++index) {
    const uint64_t count = count_records(index);
    const uint64_t expected_count = shape_.record_counts[index];
    if (std::max(count, expected_count) - std::min(count, expected_count) >
        shape_.max_count_error) {
      return make_error(StatusCode::kDataLoss,
                        "the slices have record_count={}, expected {} within max_count_error={}",
                        count, expected_count, shape_.max_count_error);
    }
  }
  return {};
}

}  // namespace rangesort::fetch
