// `read --since`: the difference between two versions of a dataset's partitions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/output_urls.h"
#include "output/change_encoder.h"

namespace rangesort::client {

class ChangeFeed {
 public:
  // `urls`, which must outlive the feed, select the partitions and the later version. Reads the
  // manifests of the changed outputs, and of one more. Returns kInvalidArgument unless `urls` are
  // whole partitions, and kFailedPrecondition if `since` has been vacuumed. Requires: all outputs
  // are of one dataset.
  static Result<ChangeFeed> open(const OutputUrls& urls, uint64_t since, uint64_t memory_bytes);

  // Has the format and the columns of the changes, also if there are none.
  const output::OutputReader& get_description() const { return description_; }

  // Names the expired partitions whose last changes are left out.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

  // As output::visit_difference, for the changes of `kind`, or for all. Requires: no shard.
  Status visit_changes(const output::RecordSelection& selection,
                       std::optional<output::ChangeKind> kind,
                       const output::ChangeVisitor& visit_change) const;

  // Passes those changes on in chunks.
  Status read_changes(const output::RecordSelection& selection,
                      std::optional<output::ChangeKind> kind, output::ChangeEncoding encoding,
                      const output::RecordConsumer& consume) const;

 private:
  ChangeFeed(dataset::OutputSelection earlier_version, output::OutputReader description)
      : earlier_version_(std::move(earlier_version)), description_(std::move(description)) {}

  dataset::OutputSelection earlier_version_;
  output::OutputReader description_;
  std::optional<output::OutputReader> earlier_;  // Absent if no record can have been deleted.
  std::optional<output::OutputReader> later_;    // Likewise, inserted.
  std::vector<std::string> warnings_;
};

}  // namespace rangesort::client
