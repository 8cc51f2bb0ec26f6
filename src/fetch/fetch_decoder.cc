#include "fetch/fetch_decoder.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <cstring>

#include "fetch/fetch_protocol.h"

namespace rangesort::fetch {

Result<std::span<const std::byte>> ResponseDecoder::decode_bytes(std::span<const std::byte> bytes,
                                                                 std::span<std::byte> workspace) {
  while (!is_complete()) {
    if (received_count_ == record_count_) {
      if (bytes.size() < get_header_bytes()) return bytes;
      RS_RETURN_IF_ERROR(start_slice(bytes.first(get_header_bytes())));
      bytes = bytes.subspan(get_header_bytes());
      continue;
    }
    if (bytes.size() < run::kBlockHeaderBytes) return bytes;
    RS_ASSIGN_OR_RETURN(const run::BlockHeader block,
                        run::parse_block_header(bytes, batch_.get_shape().record_size));
    if (bytes.size() < block.block_bytes) return bytes;
    if (block.record_count > record_count_ - received_count_) {
      return make_error(StatusCode::kDataLoss, "a block exceeds record_count={} of run_id={}",
                        record_count_, run_ids_[answered_count_]);
    }
    RS_RETURN_IF_ERROR(batch_.add_block(bytes.first(block.block_bytes), block,
                                        run_ids_[answered_count_], next_block_, received_count_,
                                        workspace));
    bytes = bytes.subspan(block.block_bytes);
    next_block_.first_ordinal += block.record_count;
    received_count_ += block.record_count;
    complete_slice_if_filled();
  }
  if (bytes.empty()) return bytes;
  return make_error(StatusCode::kDataLoss, "size_bytes={} follow the response", bytes.size());
}

size_t ResponseDecoder::get_header_bytes() const {
  return get_slice_header_bytes(batch_.get_shape().record_counts.size() - 1);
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
  absl::FixedArray<uint64_t, kMaxWindowsPerRequest> window_ends(
      batch_.get_shape().record_counts.size(), header.record_count);
  std::memcpy(window_ends.data(), header_bytes.data() + sizeof header,
              header_bytes.size() - sizeof header);
  if (!std::ranges::is_sorted(window_ends)) {
    return make_error(StatusCode::kDataLoss, "the window ends of run_id={} decrease",
                      header.run_id);
  }
  RS_RETURN_IF_ERROR(batch_.start_slice(header.run_id, window_ends));
  record_count_ = header.record_count;
  received_count_ = 0;
  next_block_ = {batch_.get_shape().run_names[header.run_id], header.first_ordinal};
  complete_slice_if_filled();
  return {};
}

void ResponseDecoder::complete_slice_if_filled() {
  if (received_count_ < record_count_) return;
  batch_.get_delivered_runs().complete_slice(run_ids_[answered_count_++]);
}

}  // namespace rangesort::fetch
