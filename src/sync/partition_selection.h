// Finds the partitions that a command covers, in the log and in the input.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/checksum_search.h"
#include "proto/dataset.pb.h"
#include "sync/sync_options.h"

namespace rangesort::sync {

struct PartitionTarget {
  std::string name;
  std::string key;  // These two become the partition's, unless `key` is empty.
  std::string name_template;
  std::string series;
  // Those of --input, from which an absent date gets its input. Not empty if a first output may
  // begin.
  std::vector<std::string> input_texts;
  bool has_own_sources = false;
  // The command's options, and those of its input URLs that are this partition's.
  proto::JobRequest request;
  // Unless it has files already: those URLs, and the absent ones that the templates give it, less
  // those of find_added_templates.
  std::set<std::string> named_input_urls;
  // Pending entries for a directory that the command has left out of `request`.
  std::vector<proto::PendingFile> unlisted_files;
  bool has_searched_former_inputs = false;  // Its only UNLISTED entries are among those.
  std::shared_ptr<input::ChecksumSearchCache> search_cache;  // Of the command. May be null.
  // Recorded input URLs that now belong to a newer partition.
  std::vector<std::string> foreign_input_urls;
  std::vector<std::string> ended_exclusions;  // Canonical patterns.
  // Those of `request` that come from the log. Each holds only while the log has it.
  std::set<std::string> inherited_exclusions;
  std::vector<proto::Retraction> withdrawals;
  std::vector<std::string>
      dated_input_urls;  // Those that a template has given. No other takes one.
  std::vector<std::string> undated_input_urls;  // Those of `request` that no template has given.
  Status refusal;  // Of its name or its inputs. Nothing is then sorted or recorded for it.
  // If not empty, why its first input is only reported as missed until a command names it.
  std::string missed_reason;
  bool is_named = false;    // By --partition, --rebuild or the nightly command.
  bool is_primary = false;  // The night, or the newest: it takes the inputs without a placeholder.
  bool precedes_start = false;  // It is reported as missed, and not sorted.
  bool is_preparation = false;
  bool rebuilds_deleted_outputs = false;
  bool replaces_changed_files = false;
  bool allows_duplicate_records = true;  // Of the files whose URLs are in --allow-overlap.
  bool submits_refused_input = false;    // The coordinator then shows the refusal, and alerts.
  bool needs_job = false;                // Even if no file is unsorted.
  bool is_only_listed = false;           // Its plan has only listing_hash.
  bool stops_at_late_files = false;      // Its plan is then kCancelled, before any of them is read.
  bool is_watched = false;               // A later round takes what this one leaves.
  bool is_nightly = false;               // The command is about one night, which may be another.
  bool is_only_withdrawal = false;       // Late files stay pending.
};

struct PartitionSelection {
  std::vector<PartitionTarget> targets;  // In order of their keys.
  // The command's resolved templates, unless it is limited to earlier partitions, as a repair is.
  std::optional<std::vector<std::string>> current_templates;
  std::string series;
  std::vector<std::string> notices;
  std::vector<std::string> warnings;  // Each makes the result incomplete.
};

// Lists the directories that the templates lead to, and the files of those before the first
// partition and of former templates.
Result<PartitionSelection> select_targets(const SyncOptions& options,
                                          const proto::DatasetSnapshot& snapshot);

}  // namespace rangesort::sync
