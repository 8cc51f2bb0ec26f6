// The stored layout of a run file: blocks, index pages, key index, annotation, footer.
// Integers are little-endian. A file that fails a check or has another version counts as lost.
//
// Blocks (block_codec.h) end at partition cuts, except at those that the writer found not worth it.
// A reader uses the index entries of the cuts only if `cuts_hash` is that of the job's current
// cuts. The annotation is a proto::StoredRun and its checksum. In the last run of a split it holds
// the map's whole result, so that a coordinator can adopt a split whose result it never received.
//
// A partial copy (OmittedRecords) has another magic number, and a PartialCopyHeader and its min_key
// at the start of the annotation.
//
// Whole copies with equal names have equal records, but may have other blocks. The file does not
// hold the run's id, which is its rank in the seal, so it stays valid when other input files
// change.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/sizes.h"
#include "run/key_index.h"
#include "sort/byte_hash.h"

namespace rangesort::run {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::array<char, 8> kRunMagic = {'R', 'S', 'O', 'R', 'T', 'R', 'U', 'N'};
inline constexpr std::array<char, 8> kPartialRunMagic = {'R', 'S', 'O', 'R', 'T', 'E', 'N', 'D'};
inline constexpr uint32_t kRunFormatVersion = 3;
inline constexpr size_t kEntriesPerIndexPage = 64;

// The start of a block, or the end of the last block.
struct BlockBoundary {
  // The file_offset in the index entry of a cut at which no block had to end.
  static constexpr uint64_t kUnknownOffset = UINT64_MAX;

  uint64_t ordinal = 0;
  uint64_t file_offset = 0;

  bool operator==(const BlockBoundary&) const = default;
};

// The index has one entry for each partition cut, then one for the end of each block.
struct IndexPage {
  std::array<BlockBoundary, kEntriesPerIndexPage> entries{};
  uint64_t checksum = 0;
};

struct PartialCopyHeader {
  uint64_t omitted_count = 0;
  uint64_t min_key_size = 0;
};

struct RunFooter {
  uint64_t name = 0;
  uint64_t unit_count = 0;
  uint64_t record_checksum = 0;
  uint64_t index_offset = 0;
  uint64_t block_count = 0;
  KeyIndexShape key_index;
  uint64_t cuts_hash = 0;
  uint64_t cut_count = 0;
  uint32_t record_size = 0;  // See get_stored_record_size.
  uint32_t format_version = kRunFormatVersion;
  std::array<char, 8> magic = kRunMagic;
  uint64_t checksum = 0;
};
static_assert(sizeof(IndexPage) == 1032 && sizeof(RunFooter) == 104);

inline uint32_t get_stored_record_size(const sort::RecordFormat& format) {
  return format.has_rows() ? 0 : format.get_unit_size();
}

inline uint64_t compute_footer_checksum(const RunFooter& footer) {
  return sort::hash_with_context(
      std::as_bytes(std::span(&footer, 1)).first(offsetof(RunFooter, checksum)),
      {kRunFormatVersion});
}

// The footer's checksum binds a page to its file.
inline uint64_t compute_page_checksum(const IndexPage& page, uint64_t page_index,
                                      const RunFooter& footer) {
  return sort::hash_with_context(std::as_bytes(std::span(page.entries)),
                                 {footer.checksum, page_index});
}

inline uint64_t compute_annotation_checksum(std::span<const std::byte> annotation,
                                            const RunFooter& footer) {
  return sort::hash_with_context(annotation, {footer.checksum});
}

constexpr uint64_t get_index_bytes(uint64_t entry_count) {
  return divide_rounding_up(entry_count, kEntriesPerIndexPage) * sizeof(IndexPage);
}

}  // namespace rangesort::run
