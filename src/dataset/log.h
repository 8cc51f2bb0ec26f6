// The log of a dataset: numbered, immutable entries below ROOT/_dataset. See docs/dataset-log.md.
//
// Errors: kDataLoss for a damaged or missing entry, kInvalidArgument for a newer format_version,
// and kUnavailable for an outage, a gateway's reply, or a root that no longer has this dataset.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/receipts.h"
#include "proto/dataset.pb.h"
#include "storage/output_storage.h"

namespace rangesort::dataset {

using Changes = std::vector<proto::DatasetChange>;

// Not thread-safe. Any number of processes may read and append at once. Each version that it
// returns is durable, even if its writer has crashed.
class Log {
 public:
  // Returns the changes to append after `head`, or none if it needs none.
  using ChangeBuilder = std::function<Result<Changes>(const proto::DatasetSnapshot& head)>;
  using EntryVisitor = std::function<Status(const proto::DatasetEntry& entry)>;

  // Reads the newest version. Returns kNotFound if `root_url` has no log. If `dataset_id` is given,
  // returns kUnavailable instead, and also for the log of another dataset.
  static Result<Log> open(const std::string& root_url, const std::string& dataset_id = "");

  // Writes entry 0: `settings` with a new dataset_id, and then `changes`. Returns kAlreadyExists if
  // the root has another log.
  static Result<Log> create(const std::string& root_url, proto::DatasetSettings settings,
                            Changes changes = {});

  const std::string& get_root_url() const { return root_url_; }
  storage::OutputStorage& get_storage() const { return *storage_; }
  // The newest version that this object has read. refresh and append invalidate its members.
  const proto::DatasetSnapshot& get_snapshot() const { return snapshot_; }

  // Reads the entries that were appended since, and checks the newest as `open` does. On a store
  // that takes one round trip if there are none.
  Status refresh();

  // Durably appends the changes of `build_changes` as one entry, directly after the snapshot that
  // it was given. If another writer was first, calls it again with the newer snapshot, also after
  // its own error. Returns the errors of apply_entry. After kUnavailable the entry may exist, so
  // `build_changes` must recognize its own effect in `head` when the caller retries. The fault
  // points dataset.before_KIND and dataset.after_KIND, such as dataset.after_claim, are named after
  // the entry's last change.
  Status append(const ChangeBuilder& build_changes);

  // As append, but reads no later entry if get_snapshot needs no changes. For a log that was just
  // read.
  Status append_if_needed(const ChangeBuilder& build_changes);

  // Returns kInvalidArgument if `version` is after that of get_snapshot.
  Result<proto::DatasetSnapshot> read_snapshot(uint64_t version) const;

  // Leaves a logarithmic number of checkpoints, which are sparser the older they are.
  Status delete_old_checkpoints() const;

  // Visits all entries up to get_snapshot, in order.
  Status visit_entries(const EntryVisitor& visit_entry) const;

 private:
  using Checkpoints = std::map<uint64_t, std::string_view>;  // The names' suffixes, by version.

  Log(std::string root_url, storage::OutputStorage& storage)
      : root_url_(std::move(root_url)), storage_(&storage) {}

  Result<std::string> read_entry_file(uint64_t version) const;
  Result<Checkpoints> list_checkpoints() const;
  Result<proto::DatasetSnapshot> read_checkpoint(const Checkpoints& checkpoints,
                                                 uint64_t max_version) const;
  Status write_checkpoint();
  Status replay_entries(proto::DatasetSnapshot& snapshot, uint64_t last_version,
                        const EntryVisitor& visit_entry = {}) const;
  Status advance_to_head(proto::DatasetSnapshot& snapshot, std::vector<Receipt>& receipts) const;
  Status confirm_head(proto::DatasetSnapshot& snapshot, const std::vector<Receipt>& receipts) const;
  Result<bool> try_append(Changes changes);

  std::string root_url_;
  storage::OutputStorage* storage_;
  proto::DatasetSnapshot snapshot_;
  bool has_checkpoint_ = false;  // One of the current kind, up to the version of snapshot_.
};

// Creates the directories of a log. On POSIX only for a new dataset: beneath a lost mount, all
// other writes then fail. Returns kInvalidArgument for a store that ignores If-None-Match.
Status prepare_root(const std::string& root_url);

// Returns whether `root_url` has entry 0 of a log, with one request.
Result<bool> has_log(const std::string& root_url);

// Returns the name of the field that is set, such as "commit".
std::string get_change_name(const proto::DatasetChange& change);

// Returns the settings of a new dataset.
proto::DatasetSettings make_default_settings();

}  // namespace rangesort::dataset
