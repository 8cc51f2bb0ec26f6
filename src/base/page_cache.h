// Control of the page cache for local files. Measurements: journal/local-io.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/status.h"

namespace rangesort {

// Of the addresses, offsets and sizes of O_DIRECT transfers.
inline constexpr size_t kDirectIoAlignmentBytes = 4096;

// Makes reads of `descriptor` load only the pages that they ask for.
void disable_read_ahead(int descriptor);

// Starts loading a range into the page cache.
void prefetch_file_range(int descriptor, uint64_t offset, uint64_t size_bytes);

// As read_fully, for data that is read once: a large range that is not cached is read with
// O_DIRECT. No other thread may use `descriptor`.
Status read_without_caching(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                            std::string_view path);

}  // namespace rangesort
