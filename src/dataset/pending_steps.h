// The commands that end a pending entry. No function performs I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

struct PendingStep {
  // `keep` leaves the dataset's records as they are, `replace` puts the file in the place of
  // others, `add` sorts it beside them, and `remove` takes its records out.
  std::string_view outcome;
  std::string effect;                          // Continues "to ", and has the counts.
  std::optional<uint64_t> added_record_count;  // Each is absent if it is unknown.
  std::optional<uint64_t> removed_record_count;
  std::vector<std::string> urls;      // Of the pending files that it is certain to resolve.
  std::vector<std::string> commands;  // For a shell, in order.
};

struct CountMismatch {
  uint64_t record_count = 0;
  uint64_t expected_record_count = 0;
};

// Returns the counts of a missed input that a listing or a job has refused for --expect-records.
std::optional<CountMismatch> find_count_mismatch(const proto::PendingFile& entry);

// Returns the alternatives for an entry of `partition`. Returns none if the files must be repaired
// first.
std::vector<PendingStep> list_steps(const std::string& root_url,
                                    const proto::DatasetSnapshot& snapshot,
                                    const proto::Partition& partition,
                                    const proto::PendingFile& entry);

// Returns the command that continues `partition` with its recorded inputs and options.
std::string format_sync_command(const std::string& root_url, const proto::Partition& partition);

}  // namespace rangesort::dataset
