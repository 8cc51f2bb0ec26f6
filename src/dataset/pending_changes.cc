#include "dataset/pending_changes.h"

#include <map>
#include <set>

#include "base/compressed_name.h"
#include "base/record_content.h"
#include "dataset/source_table.h"
#include "proto/job_error.h"
#include "provenance/content_digest.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;

bool has_same_content(const PendingFile& left, const PendingFile& right) {
  if (left.file().has_digest() && right.file().has_digest()) {
    return provenance::get_content_identity(left.file()) ==
           provenance::get_content_identity(right.file());
  }
  return left.file().version() == right.file().version() &&
         left.listing_hash() == right.listing_hash();
}

}  // namespace

PendingFile make_pending_url(const std::string& url, PendingFile::Reason reason,
                             const std::string& message) {
  PendingFile pending;
  pending.mutable_file()->set_url(url);
  pending.set_reason(reason);
  pending.set_message(redact_content(message));
  return pending;
}

PendingFile make_missed_input(const std::string& url, uint64_t files_hash,
                              const std::string& message) {
  PendingFile pending = make_pending_url(url, PendingFile::MISSED, message);
  pending.set_listing_hash(files_hash);
  return pending;
}

PendingFile make_omitted_file(const proto::BadFile& file) {
  PendingFile pending = make_pending_url(file.url(), PendingFile::OMITTED, file.message());
  // Access to an unreadable file may be restored without a new version.
  if (file.code() == proto::get_code_name(proto::ErrorCode::kInputMalformed)) {
    pending.mutable_file()->set_version(file.version());
  } else if (!file.version().empty()) {
    pending.set_listing_hash(hash_url(file.version()));
  }
  return pending;
}

bool is_verdict(const PendingFile& pending) {
  return pending.file().has_digest() &&
         (pending.reason() == PendingFile::CHANGED ||
          pending.reason() == PendingFile::OVERLAPPING ||
          (pending.reason() == PendingFile::AMBIGUOUS && pending.has_related_source()));
}

VerdictKey get_verdict_key(const proto::SourceFile& file) {
  return {remove_compression_extension(file.url()), provenance::get_content_identity(file)};
}

bool is_ended_by_url(const PendingFile& pending) {
  return pending.reason() != PendingFile::VANISHED && pending.reason() != PendingFile::MISSED &&
         pending.reason() != PendingFile::DUPLICATED && pending.reason() != PendingFile::UNLISTED &&
         pending.reason() != PendingFile::UNREPAIRED && pending.reason() != PendingFile::DAMAGED;
}

proto::PendingChange make_pending_change(const proto::Partition& partition,
                                         std::span<const PendingFile> files) {
  using Key = std::pair<std::string_view, int>;
  std::map<Key, const PendingFile*> new_files;
  for (const PendingFile& file : files) new_files[{file.file().url(), file.reason()}] = &file;
  proto::PendingChange change;
  change.set_partition(partition.name());
  for (const PendingFile& old_file : partition.pending_files()) {
    const auto entry = new_files.extract({old_file.file().url(), old_file.reason()});
    if (entry.empty()) {
      *change.add_resolved() = make_pending_url(old_file.file().url(), old_file.reason());
      continue;
    }
    PendingFile file = *entry.mapped();
    if (!file.has_readable_head() && old_file.has_readable_head()) {
      *file.mutable_readable_head() = old_file.readable_head();
    }
    file.set_since_version(old_file.since_version());
    file.set_is_acknowledged(old_file.is_acknowledged() && has_same_content(file, old_file));
    if (file.SerializeAsString() != old_file.SerializeAsString()) *change.add_added() = file;
  }
  std::set<VerdictKey> acknowledged_keys;
  for (const PendingFile& old_file : partition.pending_files()) {
    if (old_file.is_acknowledged() && is_verdict(old_file)) {
      acknowledged_keys.insert(get_verdict_key(old_file.file()));
    }
  }
  for (const auto& [key, file] : new_files) {
    PendingFile& added = *change.add_added() = *file;
    if (is_verdict(*file) && acknowledged_keys.contains(get_verdict_key(file->file()))) {
      added.set_is_acknowledged(true);
    }
  }
  return change;
}

}  // namespace rangesort::dataset
