// System calls on local files that complete short transfers and return errors naming `path`.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace rangesort {

// Called by a read that has filled the first `filled_bytes` of its buffer, while the last of them
// are in the processor's cache. A read may never call it, start over, or still fail.
using FillCallback = std::function<void(size_t filled_bytes)>;

// Calls open(2) with `flags` | O_CLOEXEC.
Result<FileDescriptor> open_file(const std::string& path, int flags, mode_t mode = 0666);

// Fills `buffer` from `offset`. Returns kDataLoss if the file ends first.
Status read_fully(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                  std::string_view path);

Status write_fully(int descriptor, std::span<const std::byte> data, uint64_t offset,
                   std::string_view path);

// Calls fsync if `make_durable`, then close, and checks both.
Status close_written_file(FileDescriptor file, bool make_durable, std::string_view path);

// Makes the entries of a directory durable.
Status sync_directory(const std::string& path);

}  // namespace rangesort
