#include "worker/duplicate_auditor.h"

#include <xxhash.h>

#include <utility>

namespace rangesort::worker {

Status DuplicateAuditor::add_record(std::string_view key, std::span<const std::byte> record) {
  using Keep = output::DuplicateRule::Keep;
  const uint64_t hash = XXH3_64bits(record.data(), record.size());
  audit_.set_input_count(audit_.input_count() + 1);
  audit_.set_input_checksum(audit_.input_checksum() + hash);
  audit_.set_input_bytes(audit_.input_bytes() + record.size());

  const output::Fingerprint group =
      output::compute_fingerprint(std::as_bytes(std::span(rule_.groups.get_group(key))), seed_);
  bool is_expected = std::exchange(group_, group) != group;
  if (rule_.keep == Keep::kDistinct) {
    if (is_expected) group_records_.clear();
    RS_ASSIGN_OR_RETURN(is_expected,
                        group_records_.insert(output::compute_fingerprint(record, seed_)));
  }
  if (is_expected) {
    audit_.set_expected_count(audit_.expected_count() + 1);
    audit_.set_expected_checksum(audit_.expected_checksum() + hash);
  } else if (rule_.keep == Keep::kLast) {
    audit_.set_expected_checksum(audit_.expected_checksum() + hash - previous_hash_);
  }
  previous_hash_ = hash;
  return {};
}

}  // namespace rangesort::worker
