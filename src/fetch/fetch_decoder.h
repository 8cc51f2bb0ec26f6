#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "fetch/batch.h"
#include "run/block_codec.h"

namespace rangesort::fetch {

// Verifies the response to one request and adds it to a batch.
class ResponseDecoder {
 public:
  ResponseDecoder(std::vector<uint32_t> run_ids, Batch& batch)
      : run_ids_(std::move(run_ids)), batch_(batch) {}

  // Decodes the whole headers and blocks at the start of `bytes` and returns the remainder, which
  // is shorter than kMaxBlockBytes. Errors are kDataLoss, or those of the batch.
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
  size_t get_header_bytes() const;
  Status start_slice(std::span<const std::byte> header_bytes);
  void complete_slice_if_filled();

  const std::vector<uint32_t> run_ids_;
  Batch& batch_;
  size_t answered_count_ = 0;
  // Of the current slice. They are equal if a header comes next.
  uint64_t record_count_ = 0;
  uint64_t received_count_ = 0;
  run::BlockAddress next_block_;
  bool has_refused_run_ = false;
  bool is_keep_alive_ = false;
};

}  // namespace rangesort::fetch
