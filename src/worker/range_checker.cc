#include "worker/range_checker.h"

#include <array>
#include <numeric>

#include "output/checksum_staging.h"
#include "worker/failure_cause.h"

namespace rangesort::worker {
namespace {

Status make_order_error(uint64_t record_index) {
  return make_error(StatusCode::kDataLoss,
                    "record_index={} of a range has a smaller key than its predecessor",
                    record_index);
}

}  // namespace

RangeChecker::RangeChecker(sort::RecordFormat format, uint32_t range_count,
                           output::SourceColumnWriter* column)
    : format_(std::move(format)),
      column_(column),
      state_{.block_hasher = output::BlockHasher(output::get_block_bytes(format_.get_unit_size())),
             .key_sampler = KeySampler(format_.get_unit_size(), range_count)} {
  if (!format_.has_rows()) order_checker_.emplace(format_.get_layout());
}

Status RangeChecker::add_hashes(std::span<const uint64_t> hashes,
                                std::span<const uint32_t> sources) {
  proto::RangeFile& summary = state_.summary;
  const uint64_t first_index = summary.record_count();
  summary.set_record_count(first_index + hashes.size());
  summary.set_checksum(std::accumulate(hashes.begin(), hashes.end(), summary.checksum()));
  if (column_ == nullptr) return {};
  state_.source_checksum += output::compute_source_checksum(hashes, sources);
  return attach_failure_cause(column_->add_indexes(first_index, sources.first(hashes.size())),
                              ErrorSource::kOutput);
}

Status RangeChecker::add_records(std::span<const std::byte> records,
                                 std::span<const uint32_t> sources) {
  proto::RangeFile& summary = state_.summary;
  const sort::RecordLayout& layout = format_.get_layout();
  const size_t record_size = layout.get_record_size();
  if (summary.record_count() == 0) {
    summary.set_first_key(layout.get_normalized_key(records.data()));
  } else if (layout.compare_key(records.data(), summary.last_key()) < 0) {
    return make_order_error(summary.record_count());
  }
  const size_t ordered_bytes = order_checker_->find_inversion_offset(records);
  if (ordered_bytes < records.size()) {
    return make_order_error(summary.record_count() + ordered_bytes / record_size);
  }
  summary.set_last_key(layout.get_normalized_key(records.last(record_size).data()));
  const uint64_t first_index = summary.record_count();
  const size_t record_count = records.size() / record_size;
  RS_CHECK(column_ == nullptr || sources.size() == record_count);
  std::array<uint64_t, sort::kHashBatchCount> buffer;
  for (size_t index = 0; index < record_count; index += buffer.size()) {
    const auto hashes = std::span(buffer).first(std::min(buffer.size(), record_count - index));
    sort::hash_records(records.subspan(index * record_size), record_size, hashes);
    RS_RETURN_IF_ERROR(add_hashes(hashes, sources.subspan(std::min(index, sources.size()))));
  }
  for (KeySampler& sampler = state_.key_sampler;
       sampler.get_next_offset() < summary.record_count();) {
    const uint64_t index = sampler.get_next_offset();
    sampler.add_sample(index,
                       layout.get_normalized_key(&records[(index - first_index) * record_size]));
  }
  if (state_.head_sampler) state_.head_sampler->add_records(records);
  add_record_bytes(records);
  return absl::OkStatus();
}

Status RangeChecker::add_rows(std::span<const sort::Row> rows,
                              std::optional<std::string_view> previous_key) {
  proto::RangeFile& summary = state_.summary;
  const std::string_view first_key = sort::truncate_key(rows.front().get_key());
  if (summary.record_count() == 0) {
    summary.set_first_key(std::string(first_key));
  } else if (!previous_key && first_key.size() == sort::kMaxCutKeySize &&
             first_key == summary.last_key()) {
    return make_error(StatusCode::kDataLoss,
                      "record_index={} of a range and its predecessor were not merged, but their "
                      "keys agree in max_cut_key_size={} bytes",
                      summary.record_count(), sort::kMaxCutKeySize);
  }
  std::string_view key = previous_key.value_or(summary.last_key());
  RS_CHECK(rows.size() <= sort::kRowsPerRead);
  std::array<uint64_t, sort::kRowsPerRead> hashes;
  std::array<uint32_t, sort::kRowsPerRead> sources;
  for (const sort::Row& row : rows) {
    if (row.get_key() < key) return make_order_error(summary.record_count() + (&row - rows.data()));
    key = row.get_key();
    hashes[&row - rows.data()] = row.hash_record();
    sources[&row - rows.data()] = row.get_source();
    block_index_.add_record(header_bytes_ + next_record_offset_);
    if (next_record_offset_ >= state_.key_sampler.get_next_offset()) {
      state_.key_sampler.add_sample(next_record_offset_, sort::truncate_key(key));
    }
    if (state_.head_sampler) {
      state_.head_sampler->add_text_record(row.get_record(), next_record_offset_, header_bytes_);
    }
    next_record_offset_ += row.get_record().size();
  }
  summary.mutable_last_key()->assign(sort::truncate_key(key));
  return add_hashes(std::span(hashes).first(rows.size()), sources);
}

void RangeChecker::add_header(std::span<const std::byte> header) {
  add_record_bytes(header);
  header_bytes_ = header.size();
}

void RangeChecker::add_record_bytes(std::span<const std::byte> bytes) {
  state_.summary.set_size_bytes(state_.summary.size_bytes() + bytes.size());
  state_.block_hasher.add_bytes(bytes);
}

Result<proto::RangeFile> RangeChecker::describe_file(storage::Storage& storage,
                                                     const std::string& url,
                                                     uint32_t range_count) const {
  proto::RangeFile file = state_.summary;
  file.set_url(url);
  *file.mutable_key_samples() = state_.key_sampler.get_samples();
  if (state_.head_sampler) *file.mutable_head_sample() = state_.head_sampler->make_sample();
  RS_RETURN_IF_ERROR(output::stage_block_checksums(storage, state_.block_hasher, range_count, file,
                                                   format_.has_rows() ? &block_index_ : nullptr));
  return file;
}

}  // namespace rangesort::worker
