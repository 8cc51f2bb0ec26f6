// What `dataset sync` and the nightly command are asked to do. See docs/datasets.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/job_options.h"
#include "proto/dataset.pb.h"

namespace rangesort::sync {

// The night of a nightly command.
struct Night {
  std::string name;  // Its path below the root.
  // The patterns of the configuration file. Those of the command line apply to this night alone.
  client::JobOptions configured_job;
  bool has_own_sources = false;  // Its input has no date, so it may be cumulative.
};

// The outcome of a partition's last attempt.
struct FailedAttempt {
  Status error;
  uint64_t listing_hash = 0;
};

struct SyncOptions {
  client::JobOptions job;  // Its inputs are templates, and its output_url is unused.
  std::string root_url;
  // The template of the partitions' names. Empty: {partition}, also in any directory.
  std::string name_template;
  std::optional<Night> night;

  std::vector<std::string> partition_globs;
  std::string last_partition;  // --through
  std::vector<std::string> rebuilt_partitions;
  std::vector<std::string> ended_exclusions;
  std::vector<std::string> forgotten_mounts;
  std::vector<std::string> forgotten_templates;  // Results of resolve_template.
  bool replaces_changed_files = false;
  bool allows_duplicate_records = false;  // A command with --input implies it.
  std::optional<proto::IdentityScope> identity_scope;
  std::optional<proto::CorrectionMethod> correction_method;
  std::optional<int64_t> expected_interval_ms;
  std::optional<int64_t> retention_ms;
  std::optional<uint64_t> verified_bytes;  // Of earlier outputs; see check_outputs.
  bool is_dry_run = false;

  bool is_watching = false;
  // What the earlier rounds of --watch have found.
  std::string dataset_id;  // A root without this dataset is unavailable, and gets no new one.
  // By partition. They are not repeated unless its listing has changed.
  std::map<std::string, FailedAttempt> delayed_attempts;
  // Checks only outputs with a `damaged` entry, and merges late ones only after a new one.
  bool is_quick_round = false;
};

}  // namespace rangesort::sync
