// Compares the stored bytes of an input file with its expected_hashes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "input/hadoop_checksums.h"
#include "proto/job.pb.h"

struct evp_md_ctx_st;

namespace rangesort::input {

class HashChecker {
 public:
  // `file` must outlive the checker.
  explicit HashChecker(const proto::InputFile& file);

  // Both continue after the bytes of the previous calls.
  void add_bytes(std::span<const std::byte> stored_bytes);
  Status add_stored_bytes(uint64_t size_bytes);  // Reads them.

  // Reads the rest of the file. A mismatch is an error of make_malformed_error. Call it once.
  Status check_hashes();

 private:
  using Context = std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)>;

  const proto::InputFile& file_;
  std::vector<Context> contexts_;  // By expected hash. Null if OpenSSL lacks the algorithm.
  std::unique_ptr<HadoopHasher> hadoop_hasher_;  // Only for a hash of that kind.
  uint64_t offset_bytes_ = 0;
};

}  // namespace rangesort::input
