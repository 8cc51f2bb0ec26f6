// Properties of input files that may be compressed, and the memory that reading them takes. The
// planner and the worker both use the latter, so a planned task always fits.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "base/memory_layout.h"
#include "proto/job.pb.h"

namespace rangesort::proto {

inline bool is_compressed(const InputFile& file) { return file.compression() != COMPRESSION_NONE; }

inline bool is_size_known(SizeState state) { return state == SIZE_EXACT || state == SIZE_STATED; }

// Whether `file` is known to hold no bytes after its header.
inline bool is_empty_file(const InputFile& file) {
  return file.size_bytes() == 0 && is_size_known(file.size_state());
}

// No task reads such a file, and an equal compressed size does not show that it is still empty.
inline bool is_empty_stream(const InputFile& file) {
  return is_compressed(file) && is_empty_file(file);
}

// Returns the size in storage of an InputFile or a SourceFile. Unlike size_bytes, a listing has it.
template <typename File>
uint64_t get_stored_bytes(const File& file) {
  return file.compressed_bytes() > 0 ? file.compressed_bytes()
                                     : file.header_bytes() + file.size_bytes();
}

SourceFile make_source_file(const InputFile& file, std::optional<ContentDigest> digest);

// Returns `warning`, extended by one for the removed sources of `provenance`.
std::string add_removal_warning(const std::string& warning, const Provenance& provenance);

inline void apply_measurement(const Measurements::File& measurement, InputFile& file) {
  file.set_size_bytes(measurement.size_bytes());
  file.set_header_bytes(measurement.header_bytes());
  file.set_size_state(measurement.size_state());
  file.set_decoder_bytes(measurement.decoder_bytes());
}

// Returns why `request` rules out the record count of its decompressed input, if it does.
std::optional<std::string> check_measured_count(const JobRequest& request, uint64_t record_count);

// Returns the size of the buffer for compressed bytes in a task that has `task_bytes`. Requests to
// an object store gain little beyond 16 MiB.
constexpr uint64_t get_compressed_buffer_bytes(uint64_t task_bytes) {
  return std::clamp(task_bytes / 32 / kPageBytes * kPageBytes, 256 * kKiB, 16 * kMiB);
}

// Returns the part of `task_bytes` that reading compressed files takes, in whole pages.
constexpr uint64_t get_decompression_bytes(uint64_t task_bytes, uint64_t decoder_bytes) {
  return get_compressed_buffer_bytes(task_bytes) +
         divide_rounding_up(decoder_bytes, kPageBytes) * kPageBytes;
}

// The other half of a task is for its records.
constexpr uint64_t get_max_decompression_bytes(uint64_t task_bytes) {
  return task_bytes / 2 / kPageBytes * kPageBytes;
}

constexpr bool has_room_for_decoder(uint64_t task_bytes, uint64_t decoder_bytes) {
  return get_decompression_bytes(task_bytes, decoder_bytes) <=
         get_max_decompression_bytes(task_bytes);
}

}  // namespace rangesort::proto
