#include "dataset/log.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <utility>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/random_id.h"
#include "base/units.h"
#include "dataset/entry_format.h"
#include "dataset/metadata_files.h"
#include "dataset/receipts.h"
#include "dataset/snapshot.h"
#include "storage/hidden_object.h"
#include "storage/object_storage.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

// The entries of one block differ in the last two digits of their names. The first entry of each
// block has a checkpoint.
constexpr uint64_t kBlockEntryCount = 100;
constexpr size_t kBlockDigitCount = 2;
// The checkpoint of a block whose index is an odd multiple of 2^k stays for this many times 2^k
// blocks.
constexpr uint64_t kCheckpointsPerStride = 4;
constexpr std::string_view kEntrySuffix = ".json";
constexpr std::string_view kCheckpointSuffix = ".checkpoint-2";
// Release 2.0 writes these, without the members of entries that it does not know. An entry with
// such members follows a checkpoint of the newer kind, so only those before the first one are
// whole.
constexpr std::string_view kLegacyCheckpointSuffix = ".checkpoint-1";
constexpr std::chrono::milliseconds kDefaultRetention = std::chrono::days(7);

std::string get_entry_url(std::string_view root_url, uint64_t version) {
  return get_metadata_url(root_url, fmt::format("log/{:020}{}", version, kEntrySuffix));
}

std::string get_checkpoint_url(std::string_view root_url, uint64_t version,
                               std::string_view suffix = kCheckpointSuffix) {
  return get_metadata_url(root_url, fmt::format("checkpoints/{:020}{}", version, suffix));
}

std::optional<uint64_t> parse_version(const storage::FileInfo& file, std::string_view suffix) {
  const std::string name = storage::get_base_name(file.url);
  uint64_t version = 0;
  const bool is_valid = name.ends_with(suffix) &&
                        absl::SimpleAtoi(name.substr(0, name.size() - suffix.size()), &version);
  return is_valid ? std::optional(version) : std::nullopt;
}

// Returns the increasing versions of the files whose URLs start with `url_prefix`.
Result<std::vector<uint64_t>> list_versions(storage::Storage& storage, std::string url_prefix,
                                            std::string_view suffix) {
  std::vector<uint64_t> versions;
  RS_RETURN_IF_ERROR(storage.list_keys({std::move(url_prefix)}, [&](const storage::FileInfo& file) {
    if (const auto version = parse_version(file, suffix)) versions.push_back(*version);
    return true;
  }));
  std::ranges::sort(versions);
  return versions;
}

// Searches from `first_version` to the end of its block. A store lists that with one request, but a
// file system would read the whole directory.
Result<std::optional<uint64_t>> find_last_entry_of_block(storage::Storage& storage,
                                                         std::string_view root_url,
                                                         uint64_t first_version) {
  if (dynamic_cast<storage::ObjectStorage*>(&storage) != nullptr) {
    std::string url_prefix = get_entry_url(root_url, first_version);
    url_prefix.resize(url_prefix.size() - kEntrySuffix.size() - kBlockDigitCount);
    RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> versions,
                        list_versions(storage, std::move(url_prefix), kEntrySuffix));
    return versions.empty() ? std::nullopt : std::optional(versions.back());
  }
  uint64_t version = (first_version / kBlockEntryCount + 1) * kBlockEntryCount;
  while (version-- > first_version) {
    const std::string url = get_entry_url(root_url, version);
    // The storage confirms an absence with 20 system calls, but this search may be stale.
    if (::access(url.c_str(), F_OK) != 0 && errno == ENOENT) continue;
    const Status status = storage.get_file_info(url).status();
    if (status.ok()) return version;
    RS_RETURN_IF_ERROR(storage::ignore_not_found(status));
  }
  return std::nullopt;
}

Status make_entry_error(StatusCode code, std::string_view root_url, uint64_t version,
                        std::string_view cause) {
  const std::string url = get_entry_url(root_url, version);
  return make_path_error(code, url, "dataset={}: log entry path={}: {}{}", root_url, url, cause,
                         code == StatusCode::kDataLoss ? "; restore it from a backup" : "");
}

Result<proto::DatasetEntry> parse_entry_file(std::string_view root_url, uint64_t version,
                                             std::string_view content) {
  Result<proto::DatasetEntry> entry = parse_entry(content);
  if (!entry.ok()) {
    Status error =
        make_entry_error(entry.status().code(), root_url, version, get_message(entry.status()));
    entry.status().ForEachPayload(
        [&](auto name, const absl::Cord& payload) { error.SetPayload(name, payload); });
    return error;
  }
  if (entry->version() != version) {
    return make_entry_error(StatusCode::kDataLoss, root_url, version,
                            fmt::format("it has version={}", entry->version()));
  }
  return entry;
}

Status apply_entry_file(std::string_view root_url, uint64_t version, std::string_view content,
                        proto::DatasetSnapshot& snapshot, const Log::EntryVisitor& visit_entry) {
  RS_ASSIGN_OR_RETURN(const proto::DatasetEntry entry,
                      parse_entry_file(root_url, version, content));
  if (entry.previous_checksum() != snapshot.entry_checksum()) {
    return make_entry_error(StatusCode::kDataLoss, root_url, version,
                            "its previous_checksum differs from the preceding entry's, so one of "
                            "the two was replaced");
  }
  if (const Status status = apply_entry(entry, snapshot); !status.ok()) {
    return make_entry_error(StatusCode::kDataLoss, root_url, version, get_message(status));
  }
  snapshot.set_entry_checksum(compute_entry_checksum(content));
  return visit_entry ? visit_entry(entry) : Status();
}

uint64_t get_next_version(const proto::DatasetSnapshot& snapshot) {
  return snapshot.has_settings() ? snapshot.version() + 1 : 0;
}

Status make_absent_root_error(std::string_view root_url, std::string_view dataset_id) {
  return make_path_error(StatusCode::kUnavailable, root_url,
                         "dataset={} no longer has the log of dataset_id={}: its storage is not "
                         "mounted, or the dataset was moved, deleted or replaced",
                         root_url, dataset_id);
}

}  // namespace

Result<Log> Log::open(const std::string& root_url, const std::string& dataset_id) {
  RS_ASSIGN_OR_RETURN(storage::OutputStorage* const storage, storage::get_output_storage(root_url));
  Log log(root_url, *storage);
  RS_ASSIGN_OR_RETURN(const Checkpoints checkpoints, log.list_checkpoints());
  RS_ASSIGN_OR_RETURN(log.snapshot_, log.read_checkpoint(checkpoints, UINT64_MAX));
  std::vector<Receipt> receipts;
  RS_RETURN_IF_ERROR(log.advance_to_head(log.snapshot_, receipts));
  if (!dataset_id.empty() && log.snapshot_.settings().dataset_id() != dataset_id) {
    return make_absent_root_error(root_url, dataset_id);
  }
  if (log.snapshot_.has_settings()) {
    RS_RETURN_IF_ERROR(log.confirm_head(log.snapshot_, receipts));
    log.has_checkpoint_ = std::ranges::any_of(checkpoints, [&](const auto& checkpoint) {
      return checkpoint.first <= log.snapshot_.version() && checkpoint.second == kCheckpointSuffix;
    });
    return log;
  }
  return make_path_error(StatusCode::kNotFound, root_url, "path={} is no dataset: it has no {}",
                         root_url, get_entry_url(root_url, 0));
}

Result<Log> Log::create(const std::string& root_url, proto::DatasetSettings settings,
                        Changes changes) {
  RS_ASSIGN_OR_RETURN(storage::OutputStorage* const storage, storage::get_output_storage(root_url));
  // A log that has lost its entry 0 must not get a new one.
  Status status = open(root_url).status();
  if (absl::IsNotFound(status)) {
    RS_RETURN_IF_ERROR(prepare_root(root_url));
    settings.set_dataset_id(generate_random_id());
    *changes.emplace(changes.begin())->mutable_configure() = std::move(settings);
    Log log(root_url, *storage);
    RS_ASSIGN_OR_RETURN(const bool is_created, log.try_append(std::move(changes)));
    if (is_created) return log;
  } else {
    RS_RETURN_IF_ERROR(status);
  }
  return make_path_error(StatusCode::kAlreadyExists, root_url, "dataset={} exists already",
                         root_url);
}

Status Log::refresh() {
  proto::DatasetSnapshot snapshot = snapshot_;
  std::vector<Receipt> receipts;
  RS_RETURN_IF_ERROR(advance_to_head(snapshot, receipts));
  RS_RETURN_IF_ERROR(confirm_head(snapshot, receipts));
  snapshot_ = std::move(snapshot);
  return {};
}

// Sets `receipts` to those of the newest entry and the next. On a store, a round is one round trip.
Status Log::advance_to_head(proto::DatasetSnapshot& snapshot,
                            std::vector<Receipt>& receipts) const {
  for (uint64_t version = get_next_version(snapshot);;) {
    std::optional<uint64_t> last_version;
    Result<std::string> next_content;
    Result<bool> has_marker = false;
    Result<std::string> head_content;
    const auto replay_known_entries = [&] {
      return version == 0 ? Status() : replay_entries(snapshot, version - 1);
    };
    // This search finds the entries after a missing one, but may be stale. Only the absence of the
    // next entry ends the log.
    const auto search_block = [&]() -> Status {
      RS_ASSIGN_OR_RETURN(last_version,
                          find_last_entry_of_block(*storage_, root_url_, version + 1));
      return {};
    };
    const auto read_next_entry = [&] {
      next_content = read_metadata_file(get_entry_url(root_url_, version));
      return storage::ignore_not_found(next_content.status());
    };
    const auto find_marker = [&] {
      if (version > 0) has_marker = has_log(root_url_);
      return has_marker.status();
    };
    const auto read_head_entry = [&] {
      if (version == 0) return Status();
      head_content = read_metadata_file(get_entry_url(root_url_, version - 1));
      return storage::ignore_not_found(head_content.status());
    };
    const auto read_head_receipts = [&]() -> Status {
      if (version == 0) return {};
      RS_ASSIGN_OR_RETURN(receipts, read_receipts(root_url_, version - 1));
      return {};
    };
    RS_RETURN_IF_ERROR(
        run_metadata_steps(root_url_, {replay_known_entries, search_block, read_next_entry,
                                       find_marker, read_head_entry, read_head_receipts}));
    if (next_content.ok() || last_version >= version) {
      version = std::max(version, last_version.value_or(0)) + 1;
      continue;
    }
    if (version == 0) return {};
    // The next entry is absent beneath a lost mount too. Entry 0 is the root's marker, and the
    // newest entry shows that the log is still the one that `snapshot` was read from.
    if (!*has_marker) RS_RETURN_IF_ERROR(read_entry_file(0).status());
    if (head_content.ok() && compute_entry_checksum(*head_content) == snapshot.entry_checksum()) {
      return {};
    }
    return make_absent_root_error(root_url_, snapshot.settings().dataset_id());
  }
}

// Checks the newest entry against the receipts, and makes it durable unless one shows that it is.
Status Log::confirm_head(proto::DatasetSnapshot& snapshot,
                         const std::vector<Receipt>& receipts) const {
  const uint64_t version = snapshot.version();
  const uint64_t entry_checksum = snapshot.entry_checksum();
  for (const Receipt& receipt : receipts) {
    const bool is_replaced = receipt.version == version &&
                             receipt.entry_checksum.value_or(entry_checksum) != entry_checksum;
    // Another writer may have appended that entry since.
    if (std::vector<Receipt> later; receipt.version > snapshot.version()) {
      RS_RETURN_IF_ERROR(advance_to_head(snapshot, later));
    }
    if (!is_replaced && receipt.version <= snapshot.version()) continue;
    return make_entry_error(StatusCode::kDataLoss, root_url_, receipt.version,
                            fmt::format("{}, as path={} shows",
                                        is_replaced ? "it has replaced another entry"
                                                    : "it is missing, but was written",
                                        receipt.url));
  }
  if (std::ranges::count(receipts, snapshot.version(), &Receipt::version) > 0) return {};
  const Status status = storage_->sync_output(get_entry_url(root_url_, snapshot.version()));
  // A reader may lack the access, and a read-only file system has nothing to write.
  return absl::IsPermissionDenied(status) ? Status() : status;
}

Status Log::append_if_needed(const ChangeBuilder& build_changes) {
  const Result<Changes> changes = build_changes(snapshot_);
  RS_RETURN_IF_ERROR(keep_outage(changes.status()));
  return changes.ok() && changes->empty() ? Status() : append(build_changes);
}

Status Log::append(const ChangeBuilder& build_changes) {
  while (true) {
    RS_RETURN_IF_ERROR(refresh());
    const uint64_t version = snapshot_.version();
    Result<Changes> changes = build_changes(snapshot_);
    if (changes.ok() && changes->empty()) return {};
    const Result<bool> is_appended =
        changes.ok() ? try_append(*std::move(changes)) : Result<bool>(changes.status());
    if (is_appended.ok() && *is_appended) return {};
    if (absl::IsUnavailable(is_appended.status())) return is_appended.status();
    RS_RETURN_IF_ERROR(refresh());
    if (snapshot_.version() > version) continue;
    RS_RETURN_IF_ERROR(is_appended.status());
    return make_entry_error(StatusCode::kUnavailable, root_url_, version + 1,
                            "it exists, but is not readable yet");
  }
}

Result<proto::DatasetSnapshot> Log::read_snapshot(uint64_t version) const {
  if (version == snapshot_.version()) return snapshot_;
  if (version > snapshot_.version()) {
    return make_path_error(StatusCode::kInvalidArgument, root_url_,
                           "dataset={} has no version={}: its newest is version={}", root_url_,
                           version, snapshot_.version());
  }
  RS_ASSIGN_OR_RETURN(const Checkpoints checkpoints, list_checkpoints());
  RS_ASSIGN_OR_RETURN(proto::DatasetSnapshot snapshot, read_checkpoint(checkpoints, version));
  RS_RETURN_IF_ERROR(replay_entries(snapshot, version));
  return snapshot;
}

Status Log::visit_entries(const EntryVisitor& visit_entry) const {
  proto::DatasetSnapshot snapshot;
  return replay_entries(snapshot, snapshot_.version(), visit_entry);
}

// For an entry that is known to have existed.
Result<std::string> Log::read_entry_file(uint64_t version) const {
  Result<std::string> content = read_metadata_file(get_entry_url(root_url_, version));
  if (!absl::IsNotFound(content.status())) return content;
  RS_RETURN_IF_ERROR(storage_->check_not_hidden(get_entry_url(root_url_, version)));
  RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> versions,
                      list_versions(*storage_, get_metadata_url(root_url_, "log/0"), kEntrySuffix));
  if (versions.empty() && snapshot_.has_settings()) {
    return make_absent_root_error(root_url_, snapshot_.settings().dataset_id());
  }
  return make_entry_error(StatusCode::kDataLoss, root_url_, version, "it is missing");
}

Result<Log::Checkpoints> Log::list_checkpoints() const {
  Checkpoints checkpoints;
  std::vector<uint64_t> legacy_versions;
  // Every name starts with 0, and a temporary file's does not.
  RS_RETURN_IF_ERROR(storage_->list_keys(
      {get_metadata_url(root_url_, "checkpoints/0")}, [&](const storage::FileInfo& file) {
        if (const auto version = parse_version(file, kCheckpointSuffix)) {
          checkpoints[*version] = kCheckpointSuffix;
        } else if (const auto legacy_version = parse_version(file, kLegacyCheckpointSuffix)) {
          legacy_versions.push_back(*legacy_version);
        }
        return true;
      }));
  const uint64_t first_version = checkpoints.empty() ? UINT64_MAX : checkpoints.begin()->first;
  for (const uint64_t version : legacy_versions) {
    if (version < first_version) checkpoints[version] = kLegacyCheckpointSuffix;
  }
  return checkpoints;
}

// Returns the newest intact checkpoint up to `max_version` whose entry exists, or else an empty
// snapshot. That of version 0 would save no request.
Result<proto::DatasetSnapshot> Log::read_checkpoint(const Checkpoints& checkpoints,
                                                    uint64_t max_version) const {
  for (auto next = checkpoints.rbegin(); next != checkpoints.rend(); ++next) {
    const auto& [version, suffix] = *next;
    if (version == 0 || version > max_version) continue;
    const std::string entry_url = get_entry_url(root_url_, version);
    const std::string url = get_checkpoint_url(root_url_, version, suffix);
    Result<std::string> entry_content;
    Result<std::string> content;
    RS_RETURN_IF_ERROR(run_metadata_steps(
        root_url_, {[&] {
                      return storage::ignore_not_found(
                          (entry_content = read_metadata_file(entry_url)).status());
                    },
                    [&] { return keep_outage((content = read_checked_file(url)).status()); }}));
    if (!entry_content.ok()) continue;
    proto::DatasetSnapshot snapshot;
    if (content.ok() && snapshot.ParseFromString(*content) &&
        snapshot.entry_checksum() == compute_entry_checksum(*entry_content)) {
      return snapshot;
    }
  }
  return proto::DatasetSnapshot();
}

Status Log::delete_old_checkpoints() const {
  RS_ASSIGN_OR_RETURN(const Checkpoints checkpoints, list_checkpoints());
  bool has_current_kind = false;
  for (const auto& [version, suffix] : checkpoints) {
    // The first one of the current kind ends the legacy ones.
    const bool is_first = suffix == kCheckpointSuffix && !std::exchange(has_current_kind, true);
    const uint64_t block_index = version / kBlockEntryCount;
    const uint64_t stride = block_index & -block_index;
    if (is_first || block_index == 0 ||
        block_index + kCheckpointsPerStride * stride >= snapshot_.version() / kBlockEntryCount) {
      continue;
    }
    RS_RETURN_IF_ERROR(storage_->delete_file(get_checkpoint_url(root_url_, version, suffix)));
  }
  return {};
}

Status Log::write_checkpoint() {
  RS_RETURN_IF_ERROR(write_checked_file(get_checkpoint_url(root_url_, snapshot_.version()),
                                        snapshot_.SerializeAsString()));
  has_checkpoint_ = true;
  return {};
}

Status Log::replay_entries(proto::DatasetSnapshot& snapshot, uint64_t last_version,
                           const EntryVisitor& visit_entry) const {
  for (uint64_t version = get_next_version(snapshot); version <= last_version;) {
    std::vector<std::string> urls;
    while (urls.size() < kBlockEntryCount && version + urls.size() <= last_version) {
      urls.push_back(get_entry_url(root_url_, version + urls.size()));
    }
    Result<std::vector<std::string>> contents = storage_->read_files(urls, kMaxMetadataBytes);
    RS_RETURN_IF_ERROR(keep_outage(contents.status()));
    for (size_t index = 0; index < urls.size(); ++index, ++version) {
      // After an error, single reads find the entry and the cause.
      RS_ASSIGN_OR_RETURN(const std::string content,
                          contents.ok() ? std::move((*contents)[index]) : read_entry_file(version));
      RS_RETURN_IF_ERROR(apply_entry_file(root_url_, version, content, snapshot, visit_entry));
    }
  }
  return {};
}

// Returns false if another writer has created the next version.
Result<bool> Log::try_append(Changes changes) {
  proto::DatasetEntry entry;
  entry.set_version(get_next_version(snapshot_));
  entry.set_unix_ms(get_unix_ms());
  entry.set_entry_id(generate_random_id());
  entry.set_previous_checksum(snapshot_.entry_checksum());
  for (proto::DatasetChange& change : changes) *entry.add_changes() = std::move(change);
  proto::DatasetSnapshot next = snapshot_;
  RS_RETURN_IF_ERROR(apply_entry(entry, next));
  const std::string content = serialize_entry(entry);
  next.set_entry_checksum(compute_entry_checksum(content));

  const std::string url = get_entry_url(root_url_, entry.version());
  // The store may have been replaced since the log's creation. A process probes a bucket once.
  if (is_s3_url(url)) RS_RETURN_IF_ERROR(prepare_root(root_url_));
  if (entry.version() > 0 && !has_checkpoint_) RS_RETURN_IF_ERROR(write_checkpoint());
  const std::string kind = get_change_name(*entry.changes().rbegin());
  RS_RETURN_IF_ERROR(inject_fault("dataset.before_" + kind, url));
  const Status status = storage_->create_if_absent(url, content);
  if (absl::IsAlreadyExists(status)) {
    const Result<std::string> existing = read_metadata_file(url);
    if (!existing.ok()) return change_error_code(existing.status(), StatusCode::kUnavailable);
    if (*existing != content) return false;
  } else if (!status.ok()) {
    // The error may have followed the entry's creation.
    const Result<std::string> existing = read_metadata_file(url);
    return absl::IsNotFound(existing.status())
               ? status
               : change_error_code(status, StatusCode::kUnavailable);
  }
  snapshot_ = std::move(next);
  if (const Status written = write_receipt(root_url_, entry.version(), snapshot_.entry_checksum());
      !written.ok()) {
    log_warning("receipt not written error={}", get_message(written));
  }
  RS_RETURN_IF_ERROR(inject_fault("dataset.after_" + kind, url));
  if (entry.version() % kBlockEntryCount == 0) {
    // Readers replay a block without one.
    const Status written = write_checkpoint();
    if (!written.ok()) log_warning("checkpoint not written error={}", get_message(written));
  }
  return true;
}

Status prepare_root(const std::string& root_url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  // The probe deletes its object, which a policy may allow only for leases.
  for (const std::string_view name : {"leases", "log", "receipts", "checkpoints", "sources"}) {
    RS_RETURN_IF_ERROR(storage->prepare_directory(get_metadata_url(root_url, name)));
    if (is_s3_url(root_url)) break;  // A store has no directories, and one probe suffices.
  }
  return {};
}

Result<bool> has_log(const std::string& root_url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  const Status status = storage->get_file_info(get_entry_url(root_url, 0)).status();
  RS_RETURN_IF_ERROR(storage::ignore_not_found(status));
  if (status.ok()) return true;
  // A reader needs no listing. If that fails, its search for late outputs gives a warning.
  Status check = storage->check_not_hidden(get_entry_url(root_url, 0));
  if (storage::is_hidden_object_error(check)) return check;
  return false;
}

std::string get_change_name(const proto::DatasetChange& change) {
  return proto::DatasetChange::descriptor()->FindFieldByNumber(change.change_case())->name();
}

proto::DatasetSettings make_default_settings() {
  proto::DatasetSettings settings;
  settings.set_retention_ms(kDefaultRetention.count());
  return settings;
}

}  // namespace rangesort::dataset
