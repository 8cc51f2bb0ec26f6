// Control of the page cache for local files. Measurements: journal/local-io.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/file_io.h"
#include "base/sizes.h"
#include "base/status.h"

namespace rangesort {

// Of the addresses, offsets and sizes of O_DIRECT transfers.
inline constexpr size_t kDirectIoAlignmentBytes = 4096;

// Makes reads of `descriptor` load only the pages that they ask for.
void disable_read_ahead(int descriptor);

bool is_on_tmpfs(int descriptor);

// NFS, for one, cannot tell.
enum class PageState { kCached, kUncached, kUnknown };

// Never waits for a disk, but may start a read of the page at `offset`.
PageState get_page_state(int descriptor, uint64_t offset);

// As read_fully, for data that is read once: a large range that is not cached is read with
// O_DIRECT. No other thread may use `descriptor`. A large cached range is read in parts.
Status read_without_caching(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                            std::string_view path, const FillCallback& on_filled = {});

}  // namespace rangesort
