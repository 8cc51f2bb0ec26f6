// Hadoop writes .NAME.crc beside each file: "crc\0", the size of a chunk, and the CRC-32 of each
// chunk, all big-endian. The expected hash of such a file is that size and XXH3-64 of the CRCs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"
#include "sort/byte_hash.h"

namespace rangesort::input {

struct InputSelection;

bool is_hadoop_checksum_name(std::string_view name);

// Adds an expected hash to each file of `selection` that has such a checksum file, among `urls` or
// the skipped files. A file is bad if that cannot be read. The only errors are an outage and a
// stop.
Status apply_hadoop_checksums(const proto::InputOptions& options, std::vector<std::string> urls,
                              InputSelection& selection, const std::stop_token& stop_token);

// Computes that hash from the bytes of the file, with the chunk size of `expected_hash`.
class HadoopHasher {
 public:
  explicit HadoopHasher(std::string_view expected_hash);

  void add_bytes(std::span<const std::byte> bytes);

  // Call it once, after the last bytes.
  std::string finish_hash();

 private:
  void finish_chunk();

  uint32_t chunk_bytes_;
  uint32_t added_bytes_ = 0;  // Of the current chunk.
  uint32_t crc_ = 0;
  sort::ByteHasher hasher_;
};

}  // namespace rangesort::input
