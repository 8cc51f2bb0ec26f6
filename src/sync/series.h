// The recorded partitions that a command's --output names. See "Series" in docs/datasets.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "proto/dataset.pb.h"
#include "sync/path_template.h"
#include "sync/sync_options.h"

namespace rangesort::sync {

struct SeriesMember {
  const proto::Partition* partition = nullptr;  // In the snapshot.
  std::string key;
  bool is_key_certain = false;  // Otherwise only its name suggests the key, which is not recorded.
  std::string series;
  bool is_adopted = false;
};

struct Series {
  std::string id;                     // For new partitions.
  PathTemplate name_template;         // Likewise, with the leading zeros of the members' names.
  std::vector<SeriesMember> members;  // In order of their keys.
};

// Returns the members without the earliest ones that only a failed command has declared. If no
// other would remain, returns all.
std::span<const SeriesMember> list_started_members(const proto::DatasetSnapshot& snapshot,
                                                   const Series& series);

// A partition is a member if --output formats its recorded key to its name. For a partition without
// a key, its name and its recorded inputs supply one. Reads no file.
Result<Series> find_series(const SyncOptions& options, const proto::DatasetSnapshot& snapshot);

// Returns kInvalidArgument if `series` has no member, although the command's input is sorted by the
// command's key under other names. An edited --output would then sort every file again.
Status check_new_series(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
                        const Series& series);

// Returns the changes that record the certain keys which the members of `series` lack.
dataset::Changes make_key_changes(const proto::DatasetSnapshot& snapshot, const Series& series);

// Returns the key that --output finds in `name`, whether or not such a partition is a member.
std::optional<std::string> match_partition_name(const SyncOptions& options,
                                                const std::string& name);

// Returns whether a name or URL has `key`, or the numbers of its date.
bool has_key_text(std::string_view text, const std::string& key);

}  // namespace rangesort::sync
