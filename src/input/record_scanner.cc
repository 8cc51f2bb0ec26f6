#include "input/record_scanner.h"

#include <xxhash.h>

#include <array>
#include <utility>

#include "provenance/content_digest.h"

namespace rangesort::input {

RecordScanner::RecordScanner(uint64_t split_id, int extent_count, const RecordFormat& format,
                             uint32_t first_run_index, proto::SampleRates sample_rates)
    : format_(format), first_run_index_(first_run_index), sample_rates_(std::move(sample_rates)) {
  split_.set_split_id(split_id);
  while (split_.contents_size() < extent_count) split_.add_contents();
}

Status RecordScanner::add_records(const RecordBlock& block) {
  if (!checker_) {
    checker_.emplace(block.file, block.offset_bytes, format_);
    file_weight_ = XXH3_64bits(block.file.url().data(), block.file.url().size()) | 1;
  }
  proto::MappedSplit::Content& content = *split_.mutable_contents(block.extent_index);
  proto::ContentDigest& digest = *content.mutable_digest();
  if (content.size_bytes() == 0) provenance::set_sample_rates(digest, sample_rates_);
  const uint32_t record_size = format_.record_size;
  const uint64_t earlier_checksum = digest.ordered_checksum();
  run_.set_checksum(run_.checksum() + provenance::add_to_digest(digest, block.records, record_size,
                                                                block.offset_bytes / record_size));
  // A sum does not depend on the division into blocks. The odd weight keeps all its bits, and tells
  // apart equal indexes of two files.
  run_digest_ += file_weight_ * (digest.ordered_checksum() - earlier_checksum);
  run_.set_record_count(run_.record_count() + block.records.size() / record_size);
  run_.set_size_bytes(run_.size_bytes() + block.records.size());
  content.set_size_bytes(content.size_bytes() + block.records.size());
  return checker_->check_records(
      {reinterpret_cast<const char*>(block.records.data()), block.records.size()});
}

void RecordScanner::end_extent(int extent_index, const proto::InputFile& file) {
  split_.mutable_contents(extent_index)->set_header_bytes(file.header_bytes());
  split_.mutable_contents(extent_index)->set_trailer_bytes(file.trailer_bytes());
  if (file.has_stored_checksum()) {
    split_.mutable_contents(extent_index)->set_stored_checksum(file.stored_checksum());
  }
  // The extents of such a split are whole files, and the coordinator keeps a digest of each.
  if (split_.contents_size() > 1 && split_.contents(extent_index).has_digest()) {
    provenance::finish_digest(*split_.mutable_contents(extent_index)->mutable_digest());
  }
  checker_.reset();
}

void RecordScanner::omit_records(uint64_t record_count, uint64_t checksum) {
  run_.set_record_count(run_.record_count() - record_count);
  run_.set_size_bytes(run_.size_bytes() - record_count * format_.record_size);
  run_.set_checksum(run_.checksum() - checksum);
}

proto::RunSummary& RecordScanner::finish_run() {
  const std::array<uint64_t, 5> identity = {
      split_.split_id(), first_run_index_ + split_.runs_size(), run_.record_count(),
      run_.checksum(), std::exchange(run_digest_, 0)};
  run_.set_name(XXH3_64bits(identity.data(), sizeof identity));
  return *split_.add_runs() = std::exchange(run_, {});
}

}  // namespace rangesort::input
