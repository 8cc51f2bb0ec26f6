#include "sync/pending_update.h"

#include <algorithm>

#include "base/compressed_name.h"
#include "base/parallel.h"
#include "base/upload_name.h"
#include "dataset/file_repair.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "input/file_names.h"

namespace rangesort::sync {
namespace {

using proto::PendingFile;

// An upload ends, and a bad file may be repaired, under such a variant of its name.
std::string_view get_final_name(std::string_view url) {
  return remove_compression_extension(remove_upload_suffix(url));
}

class ListedNames {
 public:
  explicit ListedNames(const input::InputListing& listing) {
    for (const proto::InputFile& file : listing.files) {
      add_url(file.url());
      unsorted_names_.insert(get_final_name(file.url()));
    }
    for (const proto::BadFile& file : listing.provenance.bad_files()) add_url(file.url());
    for (const std::string& url : listing.sorted_urls) add_url(url);
    for (const proto::SkippedFile& file : listing.provenance.skipped_files()) {
      if (file.reason() == proto::SkippedFile::CHECKSUMS) add_url(file.url());
    }
  }

  bool has_file(const PendingFile& pending) const {
    const std::string& url = pending.file().url();
    return urls_.contains(url) ||
           (pending.reason() == PendingFile::OMITTED && final_names_.contains(get_final_name(url)));
  }

  bool has_unsorted_file(const PendingFile& pending) const {
    return unsorted_names_.contains(get_final_name(pending.file().url()));
  }

 private:
  void add_url(const std::string& url) {
    urls_.insert(url);
    final_names_.insert(get_final_name(url));
  }

  absl::flat_hash_set<std::string_view> urls_;
  absl::flat_hash_set<std::string_view> final_names_;
  absl::flat_hash_set<std::string_view> unsorted_names_;
};

// What the partition's tables have under the name of a malformed file.
enum class Repair : uint8_t { kNoFile, kOtherFile, kRepaired };

bool needs_repair(const PendingFile& pending) {
  return pending.has_readable_head() && !pending.is_acknowledged();
}

// A file that had been sorted before it became malformed has the rules of a change instead.
Result<absl::flat_hash_map<const PendingFile*, Repair>> find_repairs(
    const dataset::PartitionView& view) {
  absl::flat_hash_map<const PendingFile*, Repair> repairs;
  absl::flat_hash_map<std::string_view, std::vector<const PendingFile*>> entries_by_name;
  for (const PendingFile& pending : view.partition.pending_files()) {
    if (needs_repair(pending))
      entries_by_name[get_final_name(pending.file().url())].push_back(&pending);
  }
  if (entries_by_name.empty()) return repairs;
  for (const proto::SourceTableInfo& info : view.partition.tables()) {
    RS_ASSIGN_OR_RETURN(const auto table,
                        dataset::read_source_table(view.root_url, info.table_id()));
    for (const proto::SourceRow& row : table.rows()) {
      const auto entries = entries_by_name.find(get_final_name(row.file().url()));
      if (entries == entries_by_name.end()) continue;
      for (const PendingFile* const pending : entries->second) {
        const bool is_earlier = pending->reason() == PendingFile::OMITTED &&
                                info.commit_version() < pending->since_version();
        if (is_earlier && row.record_count() == 0) continue;
        const bool is_repaired =
            is_earlier || dataset::is_repair(*pending, row.file(), row.has_original());
        Repair& repair = repairs[pending];
        repair = std::max(repair, is_repaired ? Repair::kRepaired : Repair::kOtherFile);
      }
    }
  }
  return repairs;
}

PendingFile make_unrepaired_entry(const PendingFile& omitted) {
  PendingFile entry = dataset::make_pending_url(
      omitted.file().url(), PendingFile::UNREPAIRED,
      omitted.readable_head().record_hashes().empty()
          ? "the file that has replaced it is a copy of a sorted one"
          : "the file that has replaced it does not start with its readable records");
  *entry.mutable_readable_head() = omitted.readable_head();
  return entry;
}

bool is_retracted(const proto::DatasetSnapshot& snapshot, const proto::SourceId& source) {
  return std::ranges::any_of(snapshot.partitions(), [&](const proto::Partition& partition) {
    return dataset::find_retraction(partition, source) != nullptr;
  });
}

}  // namespace

Result<std::vector<PendingFile>> find_remaining_entries(const dataset::PartitionView& view,
                                                        const proto::JobRequest& request,
                                                        const PartitionListing& listing) {
  std::vector<PendingFile> entries;
  if (view.partition.pending_files().empty()) return entries;
  const ListedNames names(listing.input);
  RS_ASSIGN_OR_RETURN(auto repairs, find_repairs(view));
  const auto has_ended = [&](const PendingFile& pending) {
    const std::string& url = pending.file().url();
    const auto is_excluded = [&] {
      return input::is_input_url_excluded(request.input_options(), url, /*is_file=*/true);
    };
    if (pending.reason() == PendingFile::UNREPAIRED) {
      return repairs[&pending] == Repair::kRepaired || is_excluded();
    }
    if (needs_repair(pending) &&
        (repairs[&pending] == Repair::kOtherFile ||
         (repairs[&pending] == Repair::kNoFile && names.has_unsorted_file(pending)))) {
      return is_excluded();
    }
    if (pending.reason() == PendingFile::MISSED) return !view.partition.outputs().empty();
    if (pending.reason() == PendingFile::DUPLICATED) {
      return is_retracted(view.snapshot, pending.related_source()) ||
             std::ranges::count(listing.withdrawn_urls, url) > 0;
    }
    if (pending.reason() == PendingFile::LATE && listing.input.is_complete) return true;
    return dataset::is_ended_by_url(pending) && (names.has_file(pending) || is_excluded());
  };
  std::vector<const PendingFile*> read_entries;  // Their content may be committed elsewhere.
  std::vector<proto::SourceFile> contents;
  for (const PendingFile& pending : view.partition.pending_files()) {
    if (has_ended(pending)) continue;
    if (pending.reason() == PendingFile::OMITTED && repairs[&pending] == Repair::kOtherFile) {
      entries.push_back(make_unrepaired_entry(pending));
    } else if (pending.file().has_digest() && !pending.is_acknowledged() &&
               pending.reason() != PendingFile::DUPLICATED) {
      read_entries.push_back(&pending);
      contents.push_back(pending.file());
    } else {
      entries.push_back(pending);
    }
  }
  RS_ASSIGN_OR_RETURN(const auto is_committed, dataset::find_committed_content(view, contents));
  for (size_t index = 0; index < read_entries.size(); ++index) {
    if (!is_committed[index]) entries.push_back(*read_entries[index]);
  }
  return entries;
}

Status add_readable_heads(const proto::Partition& partition, const proto::JobRequest& request,
                          std::span<PendingFile> entries) {
  absl::flat_hash_map<std::string_view, const proto::ReadableHead*> known_heads;
  for (const PendingFile& pending : partition.pending_files()) {
    if (pending.reason() == PendingFile::OMITTED && needs_repair(pending) &&
        !pending.readable_head().record_hashes().empty()) {
      known_heads[pending.file().url()] = &pending.readable_head();
    }
  }
  return run_in_parallel(entries.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
    PendingFile& entry = entries[index];
    if (entry.reason() != PendingFile::OMITTED || entry.has_readable_head()) return {};
    if (const auto known = known_heads.find(entry.file().url()); known != known_heads.end()) {
      *entry.mutable_readable_head() = *known->second;
    } else if (!entry.file().version().empty()) {
      RS_ASSIGN_OR_RETURN(*entry.mutable_readable_head(),
                          dataset::read_readable_head(entry.file().url(), request));
    }
    return {};
  });
}

}  // namespace rangesort::sync
