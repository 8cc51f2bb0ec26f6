// `dataset withdraw`. See docs/datasets.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/tags.h"
#include "sync/dataset_sync.h"

namespace rangesort::sync {

struct WithdrawnSource {
  std::string partition;
  std::string url;
  uint64_t record_count = 0;
  std::vector<std::string> copy_urls;
  proto::SourceId id;
  bool is_withdrawn = false;  // At the end of the command.
};

struct WithdrawalResult {
  std::vector<WithdrawnSource> sources;
  SyncResult sync;
};

struct WithdrawalOptions {
  std::string root_url;
  std::vector<std::string> file_globs;          // Absolute.
  std::string partition_glob;                   // Empty: all.
  std::optional<dataset::VersionName> version;  // Content that was sorted after it stays.
  int32_t priority = 0;
  bool replaces_changed_files = false;
  bool is_dry_run = false;
};

// Retracts the sources whose originals match, in one transaction for each partition. Skips a copy
// with a notice. Returns kInvalidArgument, before any change, if a glob matches no sorted file or
// is the URL of such a copy, or if a URL has different sources in two partitions of one series and
// `partition_glob` is empty. Without `version`, also for a URL whose previous content is withdrawn.
Result<WithdrawalResult> withdraw_files(const WithdrawalOptions& options,
                                        const ClusterOptions& cluster_options,
                                        client::SignalStopSource& stop);

}  // namespace rangesort::sync
