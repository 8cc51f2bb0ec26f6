#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/random_number.h"
#include "base/status.h"
#include "output/duplicate_rule.h"
#include "output/fingerprint_set.h"
#include "proto/job.pb.h"

namespace rangesort::worker {

// Computes, from the hashes of a range's records before any is dropped, the totals that its file
// must have. It does not use DuplicateFilter or see its decisions, so that the commit, which
// compares both, detects a record that was wrongly dropped or kept.
class DuplicateAuditor {
 public:
  DuplicateAuditor(output::DuplicateRule rule, output::SpillFileFactory create_spill_file)
      : rule_(std::move(rule)), group_records_(std::move(create_spill_file)) {}

  // Takes the next record in key order. Errors are those of spill files.
  Status add_record(std::string_view key, std::span<const std::byte> record);

  const proto::DuplicateAudit& get_audit() const { return audit_; }

 private:
  const output::DuplicateRule rule_;
  const uint64_t seed_ = generate_random_number();
  output::Fingerprint group_;
  output::FingerprintSet group_records_;
  uint64_t previous_hash_ = 0;
  proto::DuplicateAudit audit_;
};

}  // namespace rangesort::worker
