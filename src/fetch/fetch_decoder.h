#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "fetch/fetch_client.h"
#include "run/block_codec.h"

namespace rangesort::fetch {

// Divides a window's memory among the slices of its runs, in order of arrival.
class WindowSlices {
 public:
  explicit WindowSlices(const WindowRequest& request);

  uint64_t get_plan_hash() const { return plan_hash_; }
  uint32_t get_record_size() const { return record_size_; }
  bool is_complete() const { return incomplete_count_ == 0; }
  bool has_slice(uint32_t run_id) const { return states_[run_id] == State::kComplete; }

  // Returns the memory of a slice; the same again if its fetch is repeated. Returns kOutOfRange if
  // `record_count` exceeds the rest of the window or differs from that of the earlier fetch.
  Result<std::span<std::byte>> allocate_slice(uint32_t run_id, uint64_t record_count);

  void complete_slice(uint32_t run_id);

  // Counts records that have been stored in a slice, including those of a repeated fetch.
  void add_decoded_records(uint64_t record_count) { decoded_count_ += record_count; }
  uint64_t get_decoded_count() const { return decoded_count_; }

  // Returns kDataLoss if the slices do not fill the window. Requires is_complete().
  Result<SliceList> get_slices() const;

 private:
  enum class State : uint8_t { kUnallocated, kAllocated, kComplete };

  const uint64_t plan_hash_;
  const uint32_t record_size_;
  const uint64_t record_count_;
  std::span<std::byte> free_space_;
  std::vector<std::span<std::byte>> slices_;
  std::vector<State> states_;
  size_t incomplete_count_;
  uint64_t decoded_count_ = 0;
};

// Verifies the response to one request and decodes it into a window.
class ResponseDecoder {
 public:
  ResponseDecoder(std::vector<uint32_t> run_ids, WindowSlices& window)
      : run_ids_(std::move(run_ids)), window_(window) {}

  // Decodes the whole headers and blocks at the start of `bytes` and returns the remainder, which
  // is shorter than kMaxBlockBytes. Errors are kDataLoss, or those of allocate_slice.
  Result<std::span<const std::byte>> decode_bytes(std::span<const std::byte> bytes,
                                                  std::span<std::byte> workspace);

  // Returns the requested runs whose answer is not complete yet.
  std::span<const uint32_t> get_unanswered_run_ids() const {
    return std::span(run_ids_).subspan(answered_count_);
  }
  bool is_complete() const { return answered_count_ == run_ids_.size(); }
  // Returns whether the holder answered that a run is missing or busy.
  bool has_refused_run() const { return has_refused_run_; }
  bool is_keep_alive() const { return is_keep_alive_; }

 private:
  Status start_slice(std::span<const std::byte> header_bytes);
  void complete_slice_if_filled();

  const std::vector<uint32_t> run_ids_;
  WindowSlices& window_;
  size_t answered_count_ = 0;
  std::span<std::byte> unfilled_;  // Of the current slice; empty if a header comes next.
  run::BlockAddress next_block_;
  bool has_refused_run_ = false;
  bool is_keep_alive_ = false;
};

}  // namespace rangesort::fetch
