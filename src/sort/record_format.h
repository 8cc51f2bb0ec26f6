#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/sizes.h"
#include "base/status.h"
#include "sort/record_layout.h"

namespace rangesort::proto {
class RecordFormat;
}

namespace rangesort::sort {

// Cuts, key indexes and range descriptions hold at most this many bytes of a row's key.
inline constexpr uint32_t kMaxCutKeySize = kKiB;
// Stands for the key size of rows.
inline constexpr uint32_t kVariableKeySize = 0;

inline std::string_view truncate_key(std::string_view key) { return key.substr(0, kMaxCutKeySize); }

// How runs and windows hold records: at a fixed width, or as rows (row.h). Immutable and copyable.
//
// A run is a sequence of equal *units*: records of fixed width, or the bytes of rows. Ordinals,
// ranks and the sizes of slices and windows count units, so the shuffle and the rebalancer work in
// bytes for both formats. The ordinal of a row is the offset of its first byte in the run.
class RecordFormat {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): every layout is a format.
  RecordFormat(RecordLayout layout) : layout_(std::move(layout)) {}
  static RecordFormat make_row_format() { return {}; }

  // Fails as RecordLayout::parse does.
  static Result<RecordFormat> parse(const proto::RecordFormat& message);

  bool has_rows() const { return !layout_.has_value(); }
  // Requires: !has_rows().
  const RecordLayout& get_layout() const {
    RS_CHECK(layout_.has_value());
    return *layout_;
  }

  uint32_t get_unit_size() const { return layout_ ? layout_->get_record_size() : 1; }
  // Whether runs tell the file of each record; see worker/source_offsets.h.
  bool stores_sources() const { return stores_sources_; }
  // What a unit takes in a reducer's memory. A row includes its source offset.
  uint32_t get_window_unit_size() const {
    return get_unit_size() + (stores_sources_ && layout_ ? sizeof(uint32_t) : 0);
  }
  uint32_t get_key_size() const { return layout_ ? layout_->get_key_size() : kVariableKeySize; }
  uint32_t get_max_cut_key_size() const { return layout_ ? get_key_size() : kMaxCutKeySize; }

 private:
  RecordFormat() = default;

  std::optional<RecordLayout> layout_;
  bool stores_sources_ = false;
};

}  // namespace rangesort::sort
