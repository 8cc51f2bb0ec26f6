// The range files of one output, opened on demand. A position is a record's index in the
// concatenated ranges, and a unit position likewise a unit's. For text, that includes the headers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "output/range_reader.h"
#include "output/source_column.h"

namespace rangesort::output {

// Pins the version of each file that it opens, so that a file that changes is detected.
// `manifest` must outlive it. Not thread-safe.
class OutputFiles {
 public:
  // Requires: `omitted_sources` is empty, or has the manifest's source count.
  OutputFiles(std::string output_url, const Manifest& manifest, SourceFilter omitted_sources = {});

  const std::string& get_url() const { return output_url_; }
  const Manifest& get_manifest() const { return manifest_; }
  const SourceFilter& get_omitted_sources() const { return omitted_sources_; }

  // Returns the position of a range's first record; for the range count, the record count.
  uint64_t get_range_start(size_t range_index) const { return range_starts_[range_index]; }

  // Requires: `position` is below the record count.
  size_t find_range_index(uint64_t position) const;

  // As the two above, for unit positions.
  uint64_t get_unit_start(size_t range_index) const { return unit_starts_[range_index]; }
  size_t find_unit_range_index(uint64_t unit_position) const;

  // Returns the number of units before the first record of each range.
  uint64_t get_header_bytes() const { return manifest_.text ? manifest_.text->header.size() : 0; }

  // Opens, concurrently, the ranges that hold `positions`. Returns kDataLoss if a range file, its
  // checksum file or a source column that the filter needs is absent or has the wrong size. At
  // fixed width, a range whose checksum file is absent is read whole before its first block.
  Status open_ranges(RecordInterval positions);

  // Requires: the range is open.
  const RangeReader& get_reader(size_t range_index) const { return *readers_[range_index]; }
  // Requires: the range is open, and sources are omitted.
  const proto::SourceColumnFile& get_source_column(size_t range_index) const {
    return source_columns_[range_index];
  }
  // Likewise. Returns null for records of fixed width.
  const text::RecordSyntax* get_syntax() const { return syntax_ ? &*syntax_ : nullptr; }

 private:
  std::string output_url_;
  const Manifest& manifest_;
  std::optional<text::RecordSyntax> syntax_;  // Of text, once a range is open to omit sources.
  SourceFilter omitted_sources_;
  std::vector<proto::SourceColumnFile> source_columns_;  // By range, if sources are omitted.
  std::vector<uint64_t> range_starts_;
  std::vector<uint64_t> unit_starts_;
  std::vector<ChecksumLocation> checksum_locations_;                     // By range.
  std::vector<std::unique_ptr<ChecksumFileReader>> checksum_readers_;    // Null until opened.
  std::vector<std::unique_ptr<ChecksumFileReader>> computed_checksums_;  // By range; mostly null.
  std::vector<std::unique_ptr<RangeReader>> readers_;                    // Null until opened.
};

}  // namespace rangesort::output
