#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "proto/job.pb.h"
#include "provenance/content_digest.h"

namespace rangesort::worker {

// Digests the first records of a range file, as input::sample_files would after reading them back.
class HeadSampler {
 public:
  // `unit_size` is 1 for text.
  HeadSampler(uint32_t unit_size, bool has_quoted_fields)
      : unit_size_(unit_size),
        max_bytes_(provenance::get_head_sample_bytes(unit_size)),
        text_digester_(/*starts_file=*/true, {}, has_quoted_fields) {}

  void add_records(std::span<const std::byte> records) {
    if (size_bytes_ >= max_bytes_) return;
    records = records.first(std::min<uint64_t>(records.size(), max_bytes_ - size_bytes_));
    provenance::add_to_digest(digest_, records, unit_size_, size_bytes_ / unit_size_);
    size_bytes_ += records.size();
  }

  // `offset` counts from the end of the header.
  void add_text_record(std::span<const std::byte> record, uint64_t offset, uint64_t header_bytes) {
    if (size_bytes_ >= max_bytes_) return;
    text_digester_.add_record({reinterpret_cast<const char*>(record.data()), record.size()},
                              offset);
    size_bytes_ = header_bytes + offset + record.size();
    is_text_ = true;
  }

  proto::SourceFile make_sample() const {
    proto::SourceFile sample;
    sample.set_size_bytes(size_bytes_);
    *sample.mutable_digest() =
        is_text_ ? provenance::TextDigester(text_digester_).take_digest() : digest_;
    provenance::finish_digest(*sample.mutable_digest());
    return sample;
  }

 private:
  uint32_t unit_size_;
  uint64_t max_bytes_;
  uint64_t size_bytes_ = 0;
  bool is_text_ = false;
  proto::ContentDigest digest_;
  provenance::TextDigester text_digester_;
};

}  // namespace rangesort::worker
