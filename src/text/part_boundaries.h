// Divides a text file into parts that are decoded at the same time.
//
// Only the bytes before an offset decide whether a CSV record starts there. So each boundary is
// guessed, and proved afterwards by induction: the first part starts at FileLayout::data_offset,
// and a part is right if it starts where a right part ended. A guess affects only the cost.
//
// 1. Choose increasing offsets, and turn each into a boundary with guess_record_start. The parts on
//    both sides of it can do that independently.
// 2. Decode each part with its first boundary as start_offset and its second as limit_offset.
// 3. Decode each part that did not start where its predecessor ended again from there, with the
// same
//    limit_offset, until there is none.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/sizes.h"
#include "text/file_layout.h"
#include "text/text_format.h"

namespace rangesort::text {

inline constexpr size_t kBoundaryEvidenceBytes = 64 * kKiB;

// Bytes of the decompressed file.
struct FileWindow {
  uint64_t offset = 0;
  std::string_view bytes;
  bool reaches_file_end = false;
};

// Returns the probable start of a record after window.offset, or the file's end. Returns nothing if
// the window is too short: pass twice `evidence_bytes` first, and then double that. It never needs
// more than two of the largest records, and the result does not depend on the window's size.
//
// The guess is right in lines and JSON Lines. In valid CSV it can be wrong only if `evidence_bytes`
// look like valid records under the wrong quoting, as in a larger field that holds CSV. Consecutive
// wrong guesses may need a round of retries each; guess such a file again with more evidence.
std::optional<uint64_t> guess_record_start(const TextFormat& format, const FileLayout& layout,
                                           const FileWindow& window,
                                           size_t evidence_bytes = kBoundaryEvidenceBytes);

}  // namespace rangesort::text
