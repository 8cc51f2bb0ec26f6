#include "input/record_scanner.h"

#include <algorithm>

namespace rangesort::input {

Result<uint64_t> RecordScanner::scan_records(std::span<const std::byte> records) {
  const uint64_t block_bytes = FramingChecker::get_block_bytes(format_.record_size);
  uint64_t checksum = 0;
  while (!records.empty()) {
    if (remaining_bytes_ == 0 || !checker_) {
      const proto::Extent& extent = extents_.at(next_extent_index_++);
      remaining_bytes_ = extent.size_bytes();
      checker_.emplace(extent.file(), extent.offset_bytes(), format_);
    }
    const auto block = records.first(std::min({records.size(), remaining_bytes_, block_bytes}));
    checksum += digester_.add_records(offset_bytes_, block);
    RS_RETURN_IF_ERROR(
        checker_->check_records({reinterpret_cast<const char*>(block.data()), block.size()}));
    offset_bytes_ += block.size();
    remaining_bytes_ -= block.size();
    records = records.subspan(block.size());
  }
  return checksum;
}

}  // namespace rangesort::input
