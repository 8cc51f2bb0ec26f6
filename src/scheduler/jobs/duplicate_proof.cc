#include "scheduler/jobs/duplicate_proof.h"

namespace rangesort::scheduler {

std::optional<std::string> verify_dropped_records(const proto::JobRecord& job,
                                                  const output::DuplicateRule& rule) {
  output::DuplicateRule sampled_rule = rule;
  for (const auto& [index, file] : job.accepted_files()) {
    sampled_rule.sample_keys(file.first_key(), file.last_key());
    sampled_rule.sample_keys(file.last_key(), file.first_key());
  }
  const std::string* previous_key = nullptr;
  for (uint32_t index = 0; index < job.accepted_files().size(); ++index) {
    const proto::RangeFile& file = job.accepted_files().at(index);
    const proto::DuplicateAudit& audit = file.duplicate_audit();
    if (file.record_count() != audit.expected_count() ||
        file.checksum() != audit.expected_checksum()) {
      return fmt::format(
          "range_index={} has record_count={} checksum={:016x}, but its input without duplicates "
          "has record_count={} checksum={:016x}",
          index, file.record_count(), file.checksum(), audit.expected_count(),
          audit.expected_checksum());
    }
    if (file.record_count() == 0) continue;
    if (previous_key != nullptr && rule.is_same_group(*previous_key, file.first_key())) {
      return fmt::format("range_index={} may hold duplicates of the previous range", index);
    }
    if (previous_key != nullptr) {
      const Status status = sampled_rule.check_padding(*previous_key, file.first_key());
      if (!status.ok()) return get_message(status);
    }
    previous_key = &file.last_key();
  }
  return std::nullopt;
}

}  // namespace rangesort::scheduler
