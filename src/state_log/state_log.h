// The coordinator's state as a log of immutable, numbered segments in durable storage. Each is
// written with create-if-absent, so storage decides which coordinator leads.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "proto/state_log.pb.h"
#include "storage/storage.h"

namespace rangesort::state_log {

enum class Access : uint8_t { kRead, kWrite };

struct StateLogOptions {
  // The least number of segments between snapshots, which bounds what a restarted coordinator
  // reads.
  uint64_t snapshot_interval = 128;
  // A leader looks for a takeover request before every segment with a multiple of this number.
  uint64_t takeover_check_interval = 8;
  // Whether the leader makes sure before every segment that the directory holds its log. A path can
  // lead to another directory at any time, as after a remount on a file server; a bucket cannot.
  bool checks_log_identity = false;
  // Whether the leader stores a second copy of each segment with a client's command, under a name
  // that no other writer uses. A store that ignores If-None-Match at times may replace the segment.
  bool copies_commands = false;
  // A larger state gets no snapshot, and stays in its segments. Protobuf's limit, less the header.
  uint64_t max_snapshot_bytes = INT32_MAX - 16;
  // Returns the cluster id. With kWrite it is the first step of each takeover, and creates the
  // directory if it may. A standby calls it with kRead once it has found a log. By default the
  // directory is created, and the id is empty.
  std::function<Result<std::string>(Access)> open_directory;
};

// Returns whether `status` means that another coordinator leads. The caller becomes a standby;
// its unconfirmed records may or may not be in the log.
inline bool is_fenced(const Status& status) { return status.code() == StatusCode::kAborted; }

// Writes one snapshot and deletes the files that it covers. Independent of its StateLog: it may
// run on another thread, arbitrarily late or never, and a failure needs no handling. Deletes
// nothing unless the directory still holds its log, and the stored snapshot is intact.
struct LogCompaction {
  Status compact_log();  // Frees `snapshot`.
  // The first step of compact_log. Returns false if a later compaction has made it needless.
  Result<bool> write_snapshot();

  storage::Storage* storage;
  std::string directory_url;
  uint64_t segment_number;
  uint64_t segment_checksum;
  uint64_t epoch;
  std::vector<uint64_t> epoch_segment_numbers;
  std::string snapshot;
};

enum class Takeover : uint8_t {
  kForced,  // Fences even a busy leader.
  // Ends with is_fenced once it finds a new segment, or another append wins: a cached listing makes
  // a live leader look idle.
  kIfIdle,
};

// Starts as a standby. Has no threads, clock or randomness; all calls block on `storage`. Not
// thread-safe. kDataLoss, from any call, means that a segment is corrupt or missing, and
// kFailedPrecondition that the log has an unsupported format version; both are fatal. Once it has
// seen a log, a directory without one is kUnavailable.
class StateLog {
 public:
  StateLog(storage::Storage* storage, std::string directory_url, StateLogOptions options = {});

  // For a standby: replays new segments, and returns whether there were any (leases included).
  // Costs one listing if there were none. Writes no file of the log.
  Result<bool> read_new_segments();

  // Creates the directory if needed, replays the log and appends an epoch that is above all
  // earlier ones, which fences the previous leader. `epoch_id` is random (generate_random_id). On
  // kUnavailable, call it again later.
  Status take_over(const std::string& epoch_id, Takeover takeover = Takeover::kForced);

  // For the leader: makes `records` durable as one segment; without records, renews the lease.
  //   OK          all records passed so far are durable.
  //   is_fenced   this object is a standby again.
  //   otherwise   the outcome is unknown. The log keeps the records and the next call retries
  //               them first, so do not pass them again: call it later with new records or none.
  Status append_records(std::vector<proto::LogRecord> records);

  // For a leader that has not appended for long: returns kUnavailable if a successor's segment is
  // listed but reported as absent, so that the next append would replace it.
  Status check_successor_not_hidden();

  // For the leader, after an append of `segment_number` that may have outlasted a takeover. A store
  // that ignores If-None-Match at times may have let it replace the successor's epoch segment, so
  // its records count only once this succeeds. Results are as for append_records.
  Status confirm_slow_append(uint64_t segment_number);

  // For the leader: appends an epoch of at least `minimum_epoch` at the next segment number, after
  // any unconfirmed records. Results are as for append_records; repeat it on an unknown outcome.
  Status raise_epoch(const std::string& epoch_id, uint64_t minimum_epoch);

  // For the leader, after each successful append: returns a compaction if one is due.
  std::optional<LogCompaction> take_compaction();

  // Returns the size of the largest segment that was replayed or confirmed since the last call.
  uint64_t take_largest_segment_bytes() { return std::exchange(largest_segment_bytes_, 0); }

  // Returns why a takeover could not open the directory, as of the last read_new_segments.
  Status get_directory_error() const { return cluster_id_.empty() ? directory_error_ : Status(); }

  // As of the last takeover.
  const std::string& get_cluster_id() const { return cluster_id_; }

  // These describe the last segment that was replayed or confirmed.
  const proto::PersistentState& get_state() const { return head_.state(); }
  uint64_t get_epoch() const { return head_.epoch(); }
  const std::string& get_epoch_id() const { return head_.epoch_id(); }
  uint64_t get_segment_number() const { return head_.number(); }

 private:
  struct Listing;
  struct PendingSegment {
    explicit PendingSegment(proto::LogSegment next_segment);
    proto::LogSegment segment;
    std::string content;
  };

  Result<Listing> list_log();
  Status replay_log(bool verify_head);
  Status replay_listing(const Listing& listing, bool verify_head);
  Status restore_from_copies(const Listing& listing, uint64_t number, std::string& content);
  bool try_restore_empty_segment(const proto::LogSegment& next);
  void apply_segment(const proto::LogSegment& segment, std::string_view content);
  proto::LogSegment make_next_segment() const;
  proto::LogSegment make_epoch_segment(const std::string& epoch_id, uint64_t minimum_epoch) const;
  Status write_segment(const PendingSegment& pending);
  Status check_takeover_request();
  Result<std::optional<proto::LogSegment>> find_segment(uint64_t number);
  Status check_log_identity();
  Status repair_log();
  Result<LogCompaction> make_compaction();
  Status write_queued_records();
  Status check_leadership() const;

  storage::Storage* storage_;
  std::string directory_url_;
  StateLogOptions options_;
  std::string cluster_id_;
  Status directory_error_;
  proto::LogSegment head_;  // A snapshot at the last segment.
  uint64_t snapshot_number_ = 0;
  uint64_t snapshot_bytes_ = 0;  // Of the last that this object has encoded.
  uint64_t largest_segment_bytes_ = 0;
  bool is_leader_ = false;
  bool has_seen_log_ = false;
  bool is_repair_due_ = false;
  std::string epoch_segment_content_;              // Of the last epoch.
  std::optional<PendingSegment> pending_segment_;  // Its outcome is unknown.
  std::vector<proto::LogRecord> queued_records_;   // They follow pending_segment_.
};

}  // namespace rangesort::state_log
