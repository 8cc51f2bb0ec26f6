// `dataset export`. See "Export and compaction" in docs/datasets.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "dataset/tags.h"
#include "proto/client.pb.h"
#include "sync/job_cluster.h"
#include "sync/merge_request.h"

namespace rangesort::sync {

struct ExportOptions {
  std::string root_url;
  std::string partition_glob;  // Empty: all live partitions.
  std::optional<dataset::VersionName> version;
  std::string output_url;
  bool is_strict = false;  // Any warning about the partitions is a failure.
  MergeOptions merge;
  std::optional<proto::Deduplication> deduplication;
};

struct ExportResult {
  uint64_t version = 0;
  proto::JobStatus job;
};

// Appends nothing to the log. Without `version`, follows a running export to the same output.
Result<ExportResult> export_partitions(const ExportOptions& options,
                                       const ClusterOptions& cluster_options,
                                       client::SignalStopSource& stop);

}  // namespace rangesort::sync
