// Files in the state directory, each named by a 20-digit number:
//   N.segment   the N-th segment, from 1; it holds the checksum of segment N - 1
//   N.snapshot  the state after segment N
//   N.C.copy    the N-th segment, if it has the checksum C (16 hex digits); see copies_commands
//   E.takeover  asks the leader of epoch E to stop appending
//
// A leader's next number is either free or holds its successor's epoch segment, which is never
// deleted, so a leader cannot write into a truncated part of the log. A standby can, and therefore
// lists the directory again after its append.
#include "state_log/state_log.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "base/logging.h"
#include "base/s3_url.h"
#include "base/sizes.h"
#include "proto/job_history.h"
#include "proto/persistent_state.h"
#include "state_log/state_log_format.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::state_log {
namespace {

constexpr std::string_view kSegmentSuffix = ".segment";
constexpr std::string_view kSnapshotSuffix = ".snapshot";
constexpr std::string_view kTakeoverSuffix = ".takeover";
constexpr size_t kNumberDigitCount = 20;
constexpr size_t kFileHeaderBytes = 16;
constexpr uint64_t kMaxFileBytes = INT32_MAX;  // The limit of protobuf.
// Larger snapshots are rarer, so that their total cost grows only with the number of segments. A
// new leader then replays at most 2,000 segments after the 30 MB of 100,000 ranges.
constexpr uint64_t kSnapshotBytesPerSegment = 16 * kKiB;
constexpr int kMaxReplayAttemptCount = 8;
constexpr int kMaxTakeoverAttemptCount = 64;

std::string get_file_url(const std::string& directory_url, uint64_t number,
                         std::string_view suffix) {
  return storage::join_url(directory_url,
                           fmt::format("{:0{}}{}", number, kNumberDigitCount, suffix));
}

// Returns the numbers of the log's files with `suffix`. Other files are ignored.
std::set<uint64_t> find_numbers(const std::vector<storage::FileInfo>& files,
                                const std::string& directory_url, std::string_view suffix) {
  std::set<uint64_t> numbers;
  for (const storage::FileInfo& file : files) {
    uint64_t number = 0;
    if (absl::SimpleAtoi(storage::get_base_name(file.url).substr(0, kNumberDigitCount), &number) &&
        file.url == get_file_url(directory_url, number, suffix)) {
      numbers.insert(number);
    }
  }
  return numbers;
}

std::string get_copy_url(const std::string& directory_url, uint64_t number, uint64_t checksum) {
  return get_file_url(directory_url, number, fmt::format(".{:016x}.copy", checksum));
}

// Returns the checksums of the copies by segment number.
std::multimap<uint64_t, uint64_t> find_copies(const std::vector<storage::FileInfo>& files,
                                              const std::string& directory_url) {
  std::multimap<uint64_t, uint64_t> copies;
  for (const storage::FileInfo& file : files) {
    const std::string name = storage::get_base_name(file.url);
    uint64_t number = 0;
    uint64_t checksum = 0;
    if (name.ends_with(".copy") && name.size() > kNumberDigitCount &&
        absl::SimpleAtoi(name.substr(0, kNumberDigitCount), &number) &&
        absl::SimpleHexAtoi(name.substr(kNumberDigitCount + 1, 2 * sizeof checksum), &checksum) &&
        file.url == get_copy_url(directory_url, number, checksum)) {
      copies.emplace(number, checksum);
    }
  }
  return copies;
}

uint64_t get_highest_number(const std::set<uint64_t>& numbers) {
  return numbers.empty() ? 0 : *numbers.rbegin();
}

// Only the log remembers these. A successor finds other results in storage, or computes them again.
bool is_client_command(const proto::LogRecord& record) {
  return record.has_creation() || record.has_request_change() ||
         record.state_change().state() == proto::CANCELLED;
}

}  // namespace

struct StateLog::Listing {
  // Returns the first segment in (`after`, `last`] that is absent, or 0.
  uint64_t find_missing_segment(uint64_t after, uint64_t last) const {
    for (uint64_t number = after + 1; number <= last; ++number) {
      if (!segment_numbers.contains(number)) return number;
    }
    return 0;
  }

  std::set<uint64_t> segment_numbers;
  uint64_t snapshot_number = 0;  // Of the newest snapshot.
  std::multimap<uint64_t, uint64_t> copies;
};

StateLog::PendingSegment::PendingSegment(proto::LogSegment next_segment)
    : segment(std::move(next_segment)), content(encode_log_segment(segment)) {}

Result<bool> LogCompaction::write_snapshot() {
  const auto check_checksum = [&](const std::string& url, uint64_t checksum) {
    if (checksum == segment_checksum) return Status();
    return storage::make_storage_error(StatusCode::kAborted, url, "belongs to another state log");
  };
  const std::string segment_url = get_file_url(directory_url, segment_number, kSegmentSuffix);
  const Result<std::string> segment = storage->read_file(segment_url, kMaxFileBytes);
  if (absl::IsNotFound(segment.status())) return false;  // A later compaction has deleted it.
  RS_RETURN_IF_ERROR(segment.status());
  RS_RETURN_IF_ERROR(decode_log_segment(*segment, segment_url).status());
  RS_RETURN_IF_ERROR(check_checksum(segment_url, get_segment_checksum(*segment)));

  const std::string snapshot_url = get_file_url(directory_url, segment_number, kSnapshotSuffix);
  RS_RETURN_IF_ERROR(
      storage::ignore_already_exists(storage->create_if_absent(snapshot_url, snapshot)));
  const size_t snapshot_hash = std::hash<std::string>()(std::exchange(snapshot, {}));
  RS_ASSIGN_OR_RETURN(const std::string content, storage->read_file(snapshot_url, kMaxFileBytes));
  // Decoding would take as much memory as the state, and longer than encoding it.
  if (std::hash<std::string>()(content) != snapshot_hash) {
    RS_ASSIGN_OR_RETURN(const proto::LogSegment stored, decode_log_segment(content, snapshot_url));
    RS_RETURN_IF_ERROR(check_checksum(snapshot_url, stored.previous_checksum()));
  }
  return true;
}

Status LogCompaction::compact_log() {
  RS_ASSIGN_OR_RETURN(const bool is_written, write_snapshot());
  if (!is_written) return {};
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files,
                      storage->list_files(directory_url));
  const auto delete_below = [&](uint64_t limit, std::string_view suffix) -> Status {
    for (const uint64_t number : find_numbers(files, directory_url, suffix)) {
      if (number >= limit) break;
      if (suffix == kSegmentSuffix && std::ranges::binary_search(epoch_segment_numbers, number)) {
        continue;
      }
      RS_RETURN_IF_ERROR(storage->delete_file(get_file_url(directory_url, number, suffix)));
    }
    return {};
  };
  RS_RETURN_IF_ERROR(delete_below(segment_number, kSnapshotSuffix));
  RS_RETURN_IF_ERROR(delete_below(segment_number + 1, kSegmentSuffix));
  for (const auto& [number, checksum] : find_copies(files, directory_url)) {
    if (number > segment_number) break;
    RS_RETURN_IF_ERROR(storage->delete_file(get_copy_url(directory_url, number, checksum)));
  }
  return delete_below(epoch, kTakeoverSuffix);
}

StateLog::StateLog(storage::Storage* storage, std::string directory_url, StateLogOptions options)
    : storage_(storage), directory_url_(std::move(directory_url)), options_(std::move(options)) {}

Result<bool> StateLog::read_new_segments() {
  is_leader_ = false;
  const uint64_t old_checksum = head_.previous_checksum();
  RS_RETURN_IF_ERROR(replay_log(/*verify_head=*/false));
  if (options_.open_directory && cluster_id_.empty() && has_seen_log_) {
    const Result<std::string> cluster_id = options_.open_directory(Access::kRead);
    cluster_id_ = cluster_id.value_or("");
    directory_error_ = storage::ignore_not_found(cluster_id.status());  // A takeover creates it.
  }
  return head_.previous_checksum() != old_checksum;
}

Status StateLog::take_over(const std::string& epoch_id, Takeover takeover) {
  is_leader_ = false;
  pending_segment_.reset();
  queued_records_.clear();
  if (options_.open_directory) {
    RS_ASSIGN_OR_RETURN(cluster_id_, options_.open_directory(Access::kWrite));
  } else {
    RS_RETURN_IF_ERROR(storage_->prepare_directory(directory_url_));
  }
  std::optional<uint64_t> contested_epoch;
  for (int attempt_count = 0; attempt_count < kMaxTakeoverAttemptCount; ++attempt_count) {
    const uint64_t old_number = head_.number();
    const bool must_yield = takeover == Takeover::kIfIdle;
    if (attempt_count == 0 || !must_yield) RS_RETURN_IF_ERROR(replay_log(/*verify_head=*/true));
    if (must_yield && (attempt_count > 0 || head_.number() > old_number)) {
      return storage::make_storage_error(StatusCode::kAborted, directory_url_,
                                         "another coordinator is appending");
    }
    // A leader that appends without pause wins every race, so it is asked to stop.
    if (contested_epoch == head_.epoch()) {
      const std::string url = get_file_url(directory_url_, head_.epoch(), kTakeoverSuffix);
      RS_RETURN_IF_ERROR(storage::ignore_already_exists(storage_->create_if_absent(url, "")));
    }
    contested_epoch = head_.epoch();
    const PendingSegment pending(make_epoch_segment(epoch_id, /*minimum_epoch=*/0));
    const uint64_t number = pending.segment.number();
    Status status = write_segment(pending);
    if (is_fenced(status)) continue;
    RS_RETURN_IF_ERROR(status);
    RS_ASSIGN_OR_RETURN(const Listing listing, list_log());
    // With a copy, this write has replaced a leader's segment.
    if (listing.snapshot_number < number && !listing.copies.contains(number) &&
        listing.find_missing_segment(listing.snapshot_number, number) == 0) {
      apply_segment(pending.segment, pending.content);
      is_leader_ = true;
      return {};
    }
  }
  return storage::make_storage_error(StatusCode::kUnavailable, directory_url_,
                                     "takeover lost to other appends in attempt_count={} attempts",
                                     kMaxTakeoverAttemptCount);
}

Status StateLog::append_records(std::vector<proto::LogRecord> records) {
  RS_RETURN_IF_ERROR(check_leadership());
  std::ranges::move(records, std::back_inserter(queued_records_));
  if (!pending_segment_ && queued_records_.empty()) pending_segment_.emplace(make_next_segment());
  return write_queued_records();
}

Status StateLog::check_successor_not_hidden() {
  return storage_->check_not_hidden(
      get_file_url(directory_url_, head_.number() + 1, kSegmentSuffix));
}

// The next segment decides by its checksum which of the two writers' segments a replay takes; see
// try_restore_empty_segment. Its number is also free if the successor has compacted it.
Status StateLog::confirm_slow_append(uint64_t segment_number) {
  if (!options_.copies_commands) return {};
  if (head_.number() == segment_number) RS_RETURN_IF_ERROR(append_records({}));
  RS_ASSIGN_OR_RETURN(const Listing listing, list_log());
  if (listing.snapshot_number < segment_number) return {};
  is_leader_ = false;
  return storage::make_storage_error(StatusCode::kAborted, directory_url_,
                                     "fenced by another coordinator's snapshot of number={}",
                                     listing.snapshot_number);
}

Status StateLog::raise_epoch(const std::string& epoch_id, uint64_t minimum_epoch) {
  RS_RETURN_IF_ERROR(check_leadership());
  RS_RETURN_IF_ERROR(write_queued_records());
  if (head_.epoch_id() == epoch_id && head_.epoch() >= minimum_epoch) return {};
  pending_segment_.emplace(make_epoch_segment(epoch_id, minimum_epoch));
  return write_queued_records();
}

std::optional<LogCompaction> StateLog::take_compaction() {
  const uint64_t interval =
      std::max(options_.snapshot_interval, snapshot_bytes_ / kSnapshotBytesPerSegment);
  if (!is_leader_ || head_.number() < snapshot_number_ + interval) return {};
  Result<LogCompaction> compaction = make_compaction();
  if (compaction.ok()) return *std::move(compaction);
  log_warning("state log compaction failed: {}", get_message(compaction.status()));
  return std::nullopt;
}

Result<LogCompaction> StateLog::make_compaction() {
  snapshot_number_ = head_.number();
  if (const size_t size_bytes = head_.ByteSizeLong(); size_bytes > options_.max_snapshot_bytes) {
    return storage::make_storage_error(
        StatusCode::kResourceExhausted, directory_url_,
        "the state has size_bytes={}, but a snapshot holds at most {}; finish or cancel jobs",
        size_bytes, options_.max_snapshot_bytes);
  }
  std::string snapshot = encode_log_segment(head_);
  snapshot_bytes_ = snapshot.size();
  return LogCompaction{storage_,
                       directory_url_,
                       head_.number(),
                       head_.previous_checksum(),
                       head_.epoch(),
                       {head_.epoch_segment_numbers().begin(), head_.epoch_segment_numbers().end()},
                       std::move(snapshot)};
}

Result<StateLog::Listing> StateLog::list_log() {
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files,
                      storage_->list_files(directory_url_));
  Listing listing{find_numbers(files, directory_url_, kSegmentSuffix),
                  get_highest_number(find_numbers(files, directory_url_, kSnapshotSuffix)),
                  find_copies(files, directory_url_)};
  const bool is_empty = listing.segment_numbers.empty() && listing.snapshot_number == 0;
  if (is_empty && has_seen_log_) {
    return storage::make_storage_error(
        StatusCode::kUnavailable, directory_url_,
        "the state log is absent: restore the directory, or restart every coordinator to start an "
        "empty log");
  }
  has_seen_log_ = !is_empty;
  return listing;
}

// A concurrent compaction, or a directory restored beneath a standby, also looks like damage.
// Damage is real only if a replay from nothing fails while the snapshot stays the same.
Status StateLog::replay_log(bool verify_head) {
  RS_ASSIGN_OR_RETURN(Listing listing, list_log());
  for (int attempt_count = 0; attempt_count < kMaxReplayAttemptCount; ++attempt_count) {
    Status status = replay_listing(listing, verify_head);
    if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) return status;
    head_.Clear();
    const uint64_t old_snapshot_number = listing.snapshot_number;
    RS_ASSIGN_OR_RETURN(listing, list_log());
    if (attempt_count > 0 && listing.snapshot_number == old_snapshot_number) {
      if (absl::IsDataLoss(status)) return status;
      // The listing or a later segment vouches for the file, and a store may lack only its drives.
      if (is_s3_url(directory_url_)) {
        return storage::make_storage_error(
            StatusCode::kUnavailable, get_attached_path(status),
            "the store answers 404 for a file of the state log: bring back all its hosts; if none "
            "is down, the state is corrupt");
      }
      return storage::make_storage_error(StatusCode::kDataLoss, get_attached_path(status),
                                         "corrupt state log: the file is missing");
    }
  }
  return storage::make_storage_error(
      StatusCode::kUnavailable, directory_url_,
      "the state log was compacted during each of attempt_count={} replays",
      kMaxReplayAttemptCount);
}

Status StateLog::replay_listing(const Listing& listing, bool verify_head) {
  const uint64_t last_number =
      std::max(get_highest_number(listing.segment_numbers), listing.snapshot_number);
  snapshot_number_ = listing.snapshot_number;
  if (head_.number() > last_number) head_.Clear();
  if (head_.number() < snapshot_number_ || (verify_head && head_.number() == snapshot_number_)) {
    head_.Clear();
  }
  if (head_.number() < snapshot_number_) {
    const std::string url = get_file_url(directory_url_, snapshot_number_, kSnapshotSuffix);
    RS_ASSIGN_OR_RETURN(const std::string content, storage_->read_file(url, kMaxFileBytes));
    RS_ASSIGN_OR_RETURN(head_, decode_log_segment(content, url));
    if (head_.number() != snapshot_number_) {
      return storage::make_storage_error(StatusCode::kDataLoss, url,
                                         "corrupt state log: the snapshot has number={}",
                                         head_.number());
    }
    proto::trim_job_history(*head_.mutable_state());  // Release 1.2 and earlier had no size limit.
  }

  // The next segment's previous_checksum verifies the head; without one, the head is read again.
  const bool rereads_head =
      verify_head && head_.number() == last_number && last_number > snapshot_number_;
  const uint64_t missing_number = listing.find_missing_segment(head_.number(), last_number);
  const uint64_t first_number = head_.number() + (rereads_head ? 0 : 1);
  std::vector<std::string> urls;
  for (uint64_t number = first_number;
       number <= (missing_number != 0 ? missing_number : last_number); ++number) {
    urls.push_back(get_file_url(directory_url_, number, kSegmentSuffix));
  }
  RS_ASSIGN_OR_RETURN(std::vector<std::string> contents, storage_->read_files(urls, kMaxFileBytes));
  for (size_t index = 0; index < urls.size(); ++index) {
    RS_RETURN_IF_ERROR(restore_from_copies(listing, first_number + index, contents[index]));
  }
  const auto decode_segment = [&](size_t index) -> Result<proto::LogSegment> {
    if (index == urls.size()) return absl::OutOfRangeError("the log ends");
    return decode_log_segment(contents[index], urls[index]);
  };
  Result<proto::LogSegment> next = decode_segment(0);
  for (size_t index = 0; index < urls.size(); ++index) {
    RS_ASSIGN_OR_RETURN(const proto::LogSegment segment,
                        std::exchange(next, decode_segment(index + 1)));
    if (rereads_head && get_segment_checksum(contents[index]) == head_.previous_checksum()) break;
    if (rereads_head || segment.number() != head_.number() + 1 ||
        segment.previous_checksum() != head_.previous_checksum()) {
      return storage::make_storage_error(
          StatusCode::kDataLoss, urls[index],
          "corrupt state log: number={} log_id={} does not follow number={} log_id={}",
          segment.number(), segment.log_id(), head_.number(), head_.log_id());
    }
    if (!next.ok() || !try_restore_empty_segment(*next)) apply_segment(segment, contents[index]);
  }
  // A listing can miss a segment that was created during it.
  return head_.number() < last_number ? replay_listing(listing, verify_head) : Status();
}

// A copy is written only after its segment, so it precedes another write with the same predecessor.
// Sets `content`, that of the segment, to such a copy. Any other copy is left from another log.
Status StateLog::restore_from_copies(const Listing& listing, uint64_t number,
                                     std::string& content) {
  const std::string segment_url = get_file_url(directory_url_, number, kSegmentSuffix);
  for (auto [copy, end] = listing.copies.equal_range(number); copy != end; ++copy) {
    if (content.size() > kFileHeaderBytes && get_segment_checksum(content) == copy->second) break;
    const std::string url = get_copy_url(directory_url_, number, copy->second);
    RS_ASSIGN_OR_RETURN(const proto::LogSegment segment, decode_log_segment(content, segment_url));
    RS_ASSIGN_OR_RETURN(std::string copy_content, storage_->read_file(url, kMaxFileBytes));
    RS_ASSIGN_OR_RETURN(const proto::LogSegment original, decode_log_segment(copy_content, url));
    if (original.previous_checksum() != segment.previous_checksum()) continue;
    log_warning("the store has ignored If-None-Match for file={}; using copy={}", segment_url, url);
    content = std::move(copy_content);
    break;
  }
  return {};
}

// A store that ignores If-None-Match lets a delayed write replace an epoch segment or a lease.
// Those have no records, so the next segment determines their content, and proves it by its
// checksum. Applies the segment if so.
bool StateLog::try_restore_empty_segment(const proto::LogSegment& next) {
  return std::ranges::any_of(
      std::array{make_epoch_segment(next.epoch_id(), next.epoch()), make_next_segment()},
      [&](const proto::LogSegment& segment) {
        const std::string content = encode_log_segment(segment);
        if (get_segment_checksum(content) != next.previous_checksum()) return false;
        apply_segment(segment, content);
        return true;
      });
}

void StateLog::apply_segment(const proto::LogSegment& segment, std::string_view content) {
  largest_segment_bytes_ = std::max<uint64_t>(largest_segment_bytes_, content.size());
  head_.set_number(segment.number());
  head_.set_log_id(segment.log_id());
  head_.set_epoch(segment.epoch());
  head_.set_epoch_id(segment.epoch_id());
  head_.set_previous_checksum(get_segment_checksum(content));
  if (segment.starts_epoch()) {
    head_.add_epoch_segment_numbers(segment.number());
    epoch_segment_content_ = content;
  }
  for (const proto::LogRecord& record : segment.records()) {
    proto::apply_log_record(record, *head_.mutable_state());
  }
}

proto::LogSegment StateLog::make_next_segment() const {
  proto::LogSegment segment;
  segment.set_number(head_.number() + 1);
  segment.set_log_id(head_.log_id());
  segment.set_epoch(head_.epoch());
  segment.set_epoch_id(head_.epoch_id());
  segment.set_previous_checksum(head_.previous_checksum());
  return segment;
}

proto::LogSegment StateLog::make_epoch_segment(const std::string& epoch_id,
                                               uint64_t minimum_epoch) const {
  proto::LogSegment segment = make_next_segment();
  if (segment.number() == 1) segment.set_log_id(epoch_id);
  segment.set_epoch(std::max(head_.epoch() + 1, minimum_epoch));
  segment.set_epoch_id(epoch_id);
  segment.set_starts_epoch(true);
  return segment;
}

// Returns kAborted if the segment's number belongs to another writer.
Status StateLog::write_segment(const PendingSegment& pending) {
  const std::string url = get_file_url(directory_url_, pending.segment.number(), kSegmentSuffix);
  Status status = storage_->create_if_absent(url, pending.content);
  if (absl::IsAlreadyExists(status)) {
    // It may be ours, from a request whose reply was lost. If it is gone, a successor compacted it.
    const Result<std::string> existing = storage_->read_file(url, kMaxFileBytes);
    if (!existing.ok() && !absl::IsNotFound(existing.status())) return existing.status();
    if (existing.ok() && *existing == pending.content) return {};
    return storage::make_storage_error(StatusCode::kAborted, url, "fenced by another coordinator");
  }
  return status;
}

Status StateLog::check_takeover_request() {
  const Status status =
      storage_->get_file_info(get_file_url(directory_url_, head_.epoch(), kTakeoverSuffix))
          .status();
  if (absl::IsNotFound(status)) return {};
  RS_RETURN_IF_ERROR(status);
  return storage::make_storage_error(StatusCode::kAborted, directory_url_,
                                     "fenced by a takeover request for epoch={}", head_.epoch());
}

// A corrupt segment counts as absent, since the leader has its content in memory.
Result<std::optional<proto::LogSegment>> StateLog::find_segment(uint64_t number) {
  const std::string url = get_file_url(directory_url_, number, kSegmentSuffix);
  const Result<std::string> content = storage_->read_file(url, kMaxFileBytes);
  if (absl::IsNotFound(content.status())) return std::nullopt;
  RS_RETURN_IF_ERROR(content.status());
  Result<proto::LogSegment> segment = decode_log_segment(*content, url);
  if (absl::IsDataLoss(segment.status())) return std::nullopt;
  return segment;
}

// Returns kAborted if the directory holds another log, or a backup from before this epoch.
Status StateLog::check_log_identity() {
  const uint64_t epoch_number = *head_.epoch_segment_numbers().rbegin();
  RS_ASSIGN_OR_RETURN(const std::optional<proto::LogSegment> epoch, find_segment(epoch_number));
  if (epoch && epoch->epoch_id() == head_.epoch_id()) return {};
  RS_ASSIGN_OR_RETURN(const Listing listing, list_log());
  if (!epoch && (listing.segment_numbers.contains(head_.number()) ||
                 listing.snapshot_number == head_.number())) {
    // Only older files were deleted, unless this leader has appended to another log.
    std::optional<proto::LogSegment> first;
    if (!listing.segment_numbers.empty()) {
      RS_ASSIGN_OR_RETURN(first, find_segment(*listing.segment_numbers.begin()));
    }
    if (!first || first->log_id() == head_.log_id()) {
      is_repair_due_ = true;
      return storage::ignore_already_exists(storage_->create_if_absent(
          get_file_url(directory_url_, epoch_number, kSegmentSuffix), epoch_segment_content_));
    }
  }
  return storage::make_storage_error(StatusCode::kAborted, directory_url_,
                                     "fenced by another state log");
}

// Writes a snapshot if a successor could not replay the log, because some files were deleted, or if
// that is unknown because an unrelated entry, such as a broken link, fails the listing.
Status StateLog::repair_log() {
  const Result<Listing> listing = list_log();
  if (absl::IsUnavailable(listing.status())) return listing.status();
  if (!listing.ok() ||
      listing->find_missing_segment(listing->snapshot_number, head_.number()) != 0) {
    RS_RETURN_IF_ERROR(check_log_identity());
    RS_ASSIGN_OR_RETURN(LogCompaction compaction, make_compaction());
    RS_RETURN_IF_ERROR(compaction.write_snapshot().status());
  }
  is_repair_due_ = false;
  return {};
}

Status StateLog::write_queued_records() {
  while (pending_segment_ || !queued_records_.empty()) {
    if (!pending_segment_) {
      proto::LogSegment segment = make_next_segment();
      for (proto::LogRecord& record : queued_records_) *segment.add_records() = std::move(record);
      queued_records_.clear();
      pending_segment_.emplace(std::move(segment));
    }
    const PendingSegment& pending = *pending_segment_;
    Status status = options_.checks_log_identity ? check_log_identity() : Status();
    if (status.ok() && pending.segment.number() % options_.takeover_check_interval == 0) {
      status = check_takeover_request();
    }
    if (status.ok()) status = write_segment(pending);
    if (is_fenced(status)) is_leader_ = false;
    RS_RETURN_IF_ERROR(status);
    const bool has_command = std::ranges::any_of(pending.segment.records(), is_client_command);
    if (has_command && options_.copies_commands) {
      RS_RETURN_IF_ERROR(storage::ignore_already_exists(
          storage_->create_if_absent(get_copy_url(directory_url_, pending.segment.number(),
                                                  get_segment_checksum(pending.content)),
                                     pending.content)));
    }
    is_repair_due_ |= has_command;
    apply_segment(pending.segment, pending.content);
    pending_segment_.reset();
  }
  Status status = is_repair_due_ ? repair_log() : Status();
  if (is_fenced(status)) is_leader_ = false;
  return status;
}

Status StateLog::check_leadership() const {
  if (is_leader_) return {};
  return storage::make_storage_error(StatusCode::kAborted, directory_url_,
                                     "this coordinator is a standby");
}

}  // namespace rangesort::state_log
