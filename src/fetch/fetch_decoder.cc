#include "fetch/fetch_decoder.h"

#include <cstring>

#include "base/aligned_buffer.h"
#include "fetch/fetch_protocol.h"

namespace rangesort::fetch {

WindowSlices::WindowSlices(const WindowRequest& request)
    : plan_hash_(request.locations->get_plan_hash()),
      record_size_(request.record_size),
      record_count_(request.record_count),
      slices_(request.locations->get_run_count()),
      states_(slices_.size()),
      incomplete_count_(slices_.size()) {
  RS_CHECK(record_count_ <= request.window.size() / record_size_);
  free_space_ = request.window.first(record_count_ * record_size_);
}

Result<std::span<std::byte>> WindowSlices::allocate_slice(uint32_t run_id, uint64_t record_count) {
  std::span<std::byte>& slice = slices_[run_id];
  if (states_[run_id] == State::kUnallocated) {
    if (record_count > free_space_.size() / record_size_) {
      return make_error(StatusCode::kOutOfRange,
                        "the slices exceed the window's record_count={} at run_id={}",
                        record_count_, run_id);
    }
    slice = take_prefix(free_space_, record_count * record_size_);
    states_[run_id] = State::kAllocated;
  } else if (record_count != slice.size() / record_size_) {
    return make_error(StatusCode::kOutOfRange,
                      "the slice of run_id={} has record_count={}, but had {} in an earlier fetch",
                      run_id, record_count, slice.size() / record_size_);
  }
  return slice;
}

void WindowSlices::complete_slice(uint32_t run_id) {
  RS_CHECK(states_[run_id] == State::kAllocated);
  states_[run_id] = State::kComplete;
  --incomplete_count_;
}

Result<SliceList> WindowSlices::get_slices() const {
  if (!free_space_.empty()) {
    return make_error(StatusCode::kDataLoss, "the slices have record_count={}, expected {}",
                      record_count_ - free_space_.size() / record_size_, record_count_);
  }
  return SliceList(slices_.begin(), slices_.end());
}

Result<std::span<const std::byte>> ResponseDecoder::decode_bytes(std::span<const std::byte> bytes,
                                                                 std::span<std::byte> workspace) {
  const uint32_t record_size = window_.get_record_size();
  while (!is_complete()) {
    if (unfilled_.empty()) {
      if (bytes.size() < sizeof(SliceHeader)) return bytes;
      RS_RETURN_IF_ERROR(start_slice(bytes));
      bytes = bytes.subspan(sizeof(SliceHeader));
      continue;
    }
    if (bytes.size() < run::kBlockHeaderBytes) return bytes;
    RS_ASSIGN_OR_RETURN(const run::BlockHeader block, run::parse_block_header(bytes, record_size));
    if (bytes.size() < block.block_bytes) return bytes;
    RS_RETURN_IF_ERROR(
        run::decode_block(bytes, record_size, next_block_, unfilled_, workspace).status());
    bytes = bytes.subspan(block.block_bytes);
    window_.add_decoded_records(block.record_count);
    next_block_.first_ordinal += block.record_count;
    unfilled_ = unfilled_.subspan(size_t{block.record_count} * record_size);
    complete_slice_if_filled();
  }
  if (bytes.empty()) return bytes;
  return make_error(StatusCode::kDataLoss, "size_bytes={} follow the response", bytes.size());
}

Status ResponseDecoder::start_slice(std::span<const std::byte> header_bytes) {
  SliceHeader header;
  std::memcpy(&header, header_bytes.data(), sizeof header);
  if (header.run_id != run_ids_[answered_count_]) {
    return make_error(StatusCode::kDataLoss, "slice header has run_id={}, expected {}",
                      header.run_id, run_ids_[answered_count_]);
  }
  is_keep_alive_ = header.keep_alive != 0;
  if (header.state != SliceState::kPresent) {
    has_refused_run_ = true;
    ++answered_count_;
    return {};
  }
  RS_ASSIGN_OR_RETURN(unfilled_, window_.allocate_slice(header.run_id, header.record_count));
  next_block_ = {window_.get_plan_hash(), header.run_id, header.first_ordinal};
  complete_slice_if_filled();
  return {};
}

void ResponseDecoder::complete_slice_if_filled() {
  if (unfilled_.empty()) window_.complete_slice(run_ids_[answered_count_++]);
}

}  // namespace rangesort::fetch
