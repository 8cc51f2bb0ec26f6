#include "tools/source_scan.h"

#include <algorithm>
#include <array>

namespace rangesort::tools {
namespace {

void add_retracted_crc_sum(sort::CrcSum sum, proto::SourceSummary& summary) {
  sum += get_retracted_crc_sum(summary);
  summary.set_retracted_crc_sum_low(static_cast<uint64_t>(sum));
  summary.set_retracted_crc_sum_high(static_cast<uint64_t>(sum >> 64));
}

}  // namespace

Status SourceScanner::add_record(std::span<const std::byte> record, uint64_t hash) {
  if (indexes_.empty()) {
    if (!summary_.corruption().empty()) return {};
    const Result<std::span<const uint32_t>> indexes = cursor_.read_indexes(SIZE_MAX);
    if (absl::IsDataLoss(indexes.status())) {
      summary_.set_corruption(get_message(indexes.status()));
      return {};
    }
    RS_ASSIGN_OR_RETURN(indexes_, indexes);
  }
  const uint32_t index = indexes_.front();
  indexes_ = indexes_.subspan(1);
  proto::SourceSummary& sources = *summary_.mutable_sources();
  sources.set_checksum(sources.checksum() + hash * index);
  if (!std::ranges::binary_search(task_.retracted_source_indexes(), index)) return {};
  sources.set_retracted_count(sources.retracted_count() + 1);
  sources.set_retracted_bytes(sources.retracted_bytes() + record.size());
  sources.set_retracted_checksum(sources.retracted_checksum() + hash);
  if (!task_.has_text_format()) {
    add_retracted_crc_sum(sort::compute_crc_sum(record, record.size()), sources);
  }
  return {};
}

Status SourceScanner::add_records(std::span<const std::byte> records) {
  const uint32_t record_size = task_.record_size();
  std::array<uint64_t, sort::kHashBatchCount> buffer{};
  while (!records.empty()) {
    const auto hashes =
        std::span(buffer).first(std::min(buffer.size(), records.size() / record_size));
    sort::hash_records(records, record_size, hashes);
    for (const uint64_t hash : hashes) {
      RS_RETURN_IF_ERROR(add_record(records.first(record_size), hash));
      records = records.subspan(record_size);
    }
  }
  return {};
}

sort::CrcSum get_retracted_crc_sum(const proto::SourceSummary& summary) {
  return sort::CrcSum{summary.retracted_crc_sum_high()} << 64 | summary.retracted_crc_sum_low();
}

void add_source_summary(const proto::SourceSummary& part, proto::SourceSummary& total) {
  total.set_checksum(total.checksum() + part.checksum());
  total.set_retracted_count(total.retracted_count() + part.retracted_count());
  total.set_retracted_bytes(total.retracted_bytes() + part.retracted_bytes());
  total.set_retracted_checksum(total.retracted_checksum() + part.retracted_checksum());
  add_retracted_crc_sum(get_retracted_crc_sum(part), total);
}

}  // namespace rangesort::tools
