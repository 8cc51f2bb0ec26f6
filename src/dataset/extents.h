// Reading of extents, the unit in which tasks name their input.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "rpc/job.pb.h"
#include "storage/storage.h"

namespace rangesort {

using ExtentList = google::protobuf::RepeatedPtrField<proto::Extent>;

FileInfo make_file_info(const proto::InputFile& file);
proto::InputFile make_input_file(const FileInfo& file);

uint64_t get_total_bytes(const ExtentList& extents);

// Fills `buffer` with the concatenated extents, starting `offset_bytes` into the concatenation.
// Reads several extents concurrently. Returns the errors of Storage::read_range.
// Requires: offset_bytes + buffer.size() <= get_total_bytes(extents).
Status read_extents(const ExtentList& extents, uint64_t offset_bytes, std::span<std::byte> buffer);

}  // namespace rangesort
