// Finds the matches in sorted fixed-width records, mostly without branches.
//
// A comparison with the previous record gives most of them. Where a field differs from that of the
// previous record, a hash table gives the last occurrence of its value.
// Measurements: journal/record-frames.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/sizes.h"
#include "compression/block_writer.h"
#include "compression/record_fields.h"

namespace rangesort::compression {

// Requires has_avx2(). Not thread-safe.
class RecordMatcher {
 public:
  static constexpr uint32_t kMaxRecordSize = 1024;
  static constexpr size_t kWorkspaceBytes = 420 * kKiB;

  // `frame` starts with a record, and has at most 2^18 bytes. `workspace` is 8-byte aligned. These
  // and `fields` outlive the matcher.
  RecordMatcher(std::span<const std::byte> frame, uint32_t record_size, const RecordFields& fields,
                std::span<std::byte> workspace);

  // Parses the block that starts at `begin`, a multiple of kMaxBlockContentBytes, after the earlier
  // ones. The result is valid until the next call, and may lack any sequence.
  RS_AVX2 ParsedBlock parse_block(size_t begin);

 private:
  struct Workspace;

  RS_AVX2 void compare_records();
  RS_AVX2 void find_field_matches();
  RS_AVX2 void look_up_values(size_t value_count);
  RS_AVX2 void mark_field_matches();
  RS_AVX2 size_t list_matches();
  RS_AVX2 void add_sequences(size_t match_count);
  RS_AVX2 void add_literals(size_t match_count);

  const std::span<const std::byte> frame_;
  const uint32_t record_size_;
  const RecordFields& fields_;
  Workspace& workspace_;
  size_t group_count_ = 0;

  // Of the current block.
  size_t sequence_count_ = 0;
  size_t literal_count_ = 0;
  uint32_t pending_literal_count_ = 0;  // After the last sequence.

  // Of the current chunk, a part of a block. Other positions are relative to its start.
  size_t chunk_begin_ = 0;
  size_t chunk_size_ = 0;
  size_t field_match_count_ = 0;
  int64_t field_match_end_ = 0;
};

}  // namespace rangesort::compression
