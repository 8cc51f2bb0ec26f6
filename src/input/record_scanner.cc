#include "input/record_scanner.h"

#include <algorithm>
#include <vector>

#include "base/parallel.h"
#include "proto/input_file.h"

namespace rangesort::input {

Status RecordScanner::check_headers() const {
  std::vector<const proto::InputFile*> files;
  for (const proto::Extent& extent : extents_) {
    if (extent.offset_bytes() == 0 && extent.file().header_bytes() > 0 &&
        !proto::is_compressed(extent.file())) {
      files.push_back(&extent.file());
    }
  }
  return run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    return check_header_signature(*files[index]);
  });
}

Result<uint64_t> RecordScanner::scan_records(std::span<const std::byte> records) {
  if (offset_bytes_ == 0) RS_RETURN_IF_ERROR(check_headers());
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
