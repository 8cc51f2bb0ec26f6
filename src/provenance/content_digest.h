// Computes a ContentDigest: the checksums of consecutive records of one file, and the samples of
// their hashes that overlap.h compares. Outputs and datasets store the result, so its definition
// cannot change; see "Input list" in docs/formats.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "proto/job.pb.h"
#include "provenance/window_samples.h"

namespace rangesort::provenance {

// The sketch samples the distinct records uniformly, wherever they are: it has the smallest values
// that their hashes give, in increasing order. A large file may have extra ones; see
// set_sample_rates.
inline constexpr int kSketchSize = 64;
inline constexpr int kMaxSketchSize = 4096;

// The lowest bit of an entry of the sketch. The other bits are its value.
inline constexpr uint32_t kRepeatedRecordFlag = 1;

// Each record below this index is a segment. Each later doubling of the index has
// kSegmentsPerDoubling segments, and the first of those is one record. Two files that start alike
// have the same smallest hash in each segment, whatever their sizes.
inline constexpr uint32_t kHeadRecordCount = 16;
inline constexpr uint32_t kSegmentsPerDoubling = 8;

// Two files that end alike have one checksum of this many last records.
inline constexpr int kTailRecordCount = 16;

// Returns the size of as many first records as the overlap rule needs to find a file that starts
// alike.
inline uint64_t get_head_sample_bytes(uint32_t record_size) {
  constexpr uint64_t kSampleBytes = uint64_t{64} << 10;
  return std::max<uint64_t>(kSampleBytes / record_size, kHeadRecordCount) * record_size;
}

inline std::span<const uint32_t> make_span(
    const google::protobuf::RepeatedField<uint32_t>& hashes) {
  return {hashes.data(), static_cast<size_t>(hashes.size())};
}

// Returns the sketch without its extra entries, which depend on the job.
inline std::span<const uint32_t> get_base_sketch(const proto::ContentDigest& digest) {
  return make_span(digest.sketch()).first(std::min(digest.sketch_size(), kSketchSize));
}

// Returns the base sketch that the records would have without their CSV quote characters. A digest
// of release 2.0 has only that with them.
inline std::span<const uint32_t> get_unquoted_sketch(const proto::ContentDigest& digest) {
  return digest.unquoted_sketch().empty() ? get_base_sketch(digest)
                                          : make_span(digest.unquoted_sketch());
}

// The job's sketches then have about 16 times the square root of its record count as extra
// entries, and at most a million. See also set_window_limits.
proto::SampleRates compute_sample_rates(uint64_t input_bytes, uint32_t record_bytes,
                                        uint64_t file_count);

// Lets the sketch grow to about rates.sketch_fraction() of the distinct records. It then has a
// sample of any file of over 20 / that fraction of records, in any order. Requires: `digest` is
// empty.
void set_sample_rates(proto::ContentDigest& digest, const proto::SampleRates& rates);

// Adds `records`, which start at `first_index` of their file. Returns their
// compute_record_checksum. Requires: `digest` is empty, or ends at `first_index`.
uint64_t add_to_digest(proto::ContentDigest& digest, std::span<const std::byte> records,
                       uint32_t record_size, uint64_t first_index);

// The digest of consecutive records of a text file. A part of such a file does not know how many
// records precede it, so a record's segment is chosen by its offset, except in the file's head.
class TextDigester {
 public:
  explicit TextDigester(bool starts_file, const proto::SampleRates& rates = {},
                        bool has_quoted_fields = false)
      : starts_file_(starts_file), has_quoted_fields_(has_quoted_fields) {
    set_sample_rates(digest_, rates);
  }

  // `offset` counts from the end of the file's header. Returns XXH3-64 of `record`.
  uint64_t add_record(std::string_view record, uint64_t offset);
  void add_rejected_record(std::string_view record, uint64_t offset);

  proto::ContentDigest take_digest();

 private:
  struct IdentityHashes {
    uint64_t hash;  // The record's term of identity_checksum.
    uint64_t unquoted_hash;
  };

  IdentityHashes add_identity(std::string_view record, uint64_t hash, uint64_t offset);
  uint64_t hash_without_quotes(std::string_view record);
  // Requires: digest_ has not sampled that record yet.
  void sample_unquoted_hash(uint64_t hash);

  bool starts_file_;
  bool has_quoted_fields_;
  std::string unquoted_record_;  // A workspace.
  proto::ContentDigest digest_;
  // Only its sketch, from the first record with a quote character on.
  std::optional<proto::ContentDigest> unquoted_digest_;
  uint32_t max_unquoted_hash_ = UINT32_MAX;
  std::array<uint32_t, kTailRecordCount> tail_hashes_{};  // By record_count, cyclically.
  uint64_t next_segment_start_ = 0;
  uint32_t max_sampled_hash_ = 0;
  WindowSampler window_sampler_;
};

// Equal for files with the same records in any order. For text, line ends, blank lines and a byte
// order mark do not count. Requires: `file` has a digest.
template <typename File>  // SourceFile or InputFile.
std::pair<uint64_t, uint64_t> get_content_identity(const File& file) {
  const proto::ContentDigest& digest = file.digest();
  return digest.record_count() > 0 ? std::pair(digest.record_count(), digest.identity_checksum())
                                   : std::pair(file.size_bytes(), digest.checksum());
}

// Whether `file` is known to have no records. A text file may have only a header.
inline bool has_no_records(const proto::SourceFile& file) {
  return file.size_bytes() == 0 || (file.has_digest() && file.digest().checksum() == 0 &&
                                    file.digest().first_record_checksum() == 0);
}

// Extends `total`, which starts at the start of its file, by the next extent. The result is
// that of the lower sample rates, and independent of the division, unless a release up to 1.3
// has computed a part; see legacy_digest.h. Requires: neither is empty or finished.
void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next);

// Drops what only add_to_digest and append_digest need. Requires: `digest` is of a whole file.
void finish_digest(proto::ContentDigest& digest);

// Returns a hash of the last kTailRecordCount records. Returns 0 if they are unknown, fewer, or
// filler.
uint64_t get_tail_checksum(const proto::ContentDigest& digest);

// Returns whether at most half of `hashes` are distinct. Requires: at most 16 hashes.
bool is_filler(std::span<const uint32_t> hashes);

// Returns whether both have the same records in the same order.
inline bool is_same_content(const proto::ContentDigest& left, const proto::ContentDigest& right) {
  return left.checksum() == right.checksum() && left.ordered_checksum() == right.ordered_checksum();
}

}  // namespace rangesort::provenance
