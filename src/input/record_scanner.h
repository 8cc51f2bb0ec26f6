// The one pass that a map makes over its records in input order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/status.h"
#include "input/record_framing.h"
#include "sort/extent_digester.h"

namespace rangesort::input {

// Computes the digest of each extent and checks the framing, block by block, so that each record is
// loaded into the cache once.
class RecordScanner {
 public:
  // `extents` must outlive the scanner.
  RecordScanner(const sort::Extents& extents, const RecordFormat& format)
      : extents_(extents), format_(format), digester_(extents, format.record_size) {}

  // Takes the next whole records of the concatenated extents. Returns their record checksum, or an
  // error of FramingChecker.
  Result<uint64_t> scan_records(std::span<const std::byte> records);

  const sort::ContentDigests& get_digests() const { return digester_.get_digests(); }

 private:
  Status check_headers() const;

  const sort::Extents& extents_;
  const RecordFormat format_;
  sort::ExtentDigester digester_;
  uint64_t offset_bytes_ = 0;  // In the concatenation.
  int next_extent_index_ = 0;
  uint64_t remaining_bytes_ = 0;           // Of the current extent.
  std::optional<FramingChecker> checker_;  // Of the current extent.
};

}  // namespace rangesort::input
