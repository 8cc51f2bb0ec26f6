// Finds cuts and keys in one range file of an external run.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "partition/key_interpolator.h"
#include "sort/cut.h"
#include "worker/external_file.h"

namespace rangesort::worker {

// Keeps the block that it has last read, so that searches in increasing order read each once.
class ExternalFileSearch {
 public:
  // All arguments must outlive this object. `workspace` holds get_search_workspace_bytes.
  ExternalFileSearch(const ExternalFile& file, const partition::KeyInterpolator& interpolator,
                     std::span<std::byte> workspace);

  // Returns two offsets of records, or of the file's end, that enclose the number of units left of
  // `cut`. They are equal if `is_exact`, and otherwise at most two blocks apart. A row is on the
  // side of its first byte. Requires: `cut` is not below that of an earlier call.
  Result<output::RecordInterval> locate_cut(const sort::Cut& cut, bool is_exact);

  // Returns the key, as in a cut, of the record that holds the unit at `offset`.
  Result<std::string> read_key(uint64_t offset);

 private:
  // Offsets of records, and the keys near them, which only guide the probes.
  struct Bounds {
    output::RecordInterval offsets;
    std::string lower_key;
    std::string upper_key;
  };

  Bounds locate_by_samples(const sort::Cut& cut) const;
  std::optional<double> interpolate_offset(const sort::Cut& cut, const Bounds& bounds) const;
  std::optional<double> extrapolate_offset(const sort::Cut& cut, const Bounds& probe) const;
  Result<Bounds> narrow_bounds(const sort::Cut& cut, uint64_t probe_offset, Bounds& bounds);
  Result<uint64_t> find_first_record(uint64_t offset) const;
  Result<std::span<const std::byte>> load_block(uint64_t offset);

  const ExternalFile& file_;
  const partition::KeyInterpolator& interpolator_;
  const std::span<std::byte> workspace_;
  proto::KeySamples samples_;
  output::RecordInterval loaded_units_;
  std::span<const std::byte> loaded_bytes_;
  uint64_t min_cut_offset_ = 0;
  std::string previous_cut_key_;
  uint64_t last_row_offset_ = 0;  // Of read_key.
};

}  // namespace rangesort::worker
