#include "sync/pending_update.h"

#include <algorithm>
#include <functional>

#include "base/compressed_name.h"
#include "base/parallel.h"
#include "base/upload_name.h"
#include "dataset/file_repair.h"
#include "dataset/pending_changes.h"
#include "dataset/pending_report.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "input/readable_head.h"

namespace rangesort::sync {
namespace {

using proto::PendingFile;

// An upload ends, and a bad file may be repaired, under such a variant of its name.
std::string_view get_final_name(std::string_view url) {
  return remove_compression_extension(remove_upload_suffix(url));
}

// Whether the entry is that of a file which was listed, and which no command has looked at since.
bool is_unread(const PendingFile& pending) {
  return pending.reason() == PendingFile::VANISHED
             ? pending.is_absent()
             : pending.reason() == PendingFile::LATE && pending.message().empty();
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
           ((pending.reason() == PendingFile::OMITTED || is_unread(pending)) &&
            final_names_.contains(get_final_name(url)));
  }

  bool has_file_below(const std::string& input_url) const {
    return std::ranges::any_of(urls_, [&](std::string_view url) {
      return input::is_matched_by_glob(input_url, std::string(url));
    });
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
          ? "it had no readable record, so nothing shows that the file under its name repairs it"
          : "the file that has replaced it does not start with its readable records");
  *entry.mutable_readable_head() = omitted.readable_head();
  return entry;
}

const proto::Retraction* find_retraction(const proto::DatasetSnapshot& snapshot,
                                         const proto::SourceId& source) {
  const proto::Partition* const owner = dataset::find_table_owner(snapshot, source.table_id());
  return owner == nullptr ? nullptr : dataset::find_retraction(*owner, source);
}

// Returns the entry of an adopted file while its records are live, and are also in another live
// source or had been withdrawn before.
Result<std::optional<PendingFile>> update_duplicated_entry(const dataset::PartitionView& view,
                                                           PendingFile entry) {
  const proto::Retraction* const retraction =
      find_retraction(view.snapshot, entry.related_source());
  if (retraction == nullptr && view.partition.retractions().empty()) return entry;
  dataset::LookupOptions options{.are_files_sorted = true};
  const auto look_up_file = [&](const proto::SourceFile& file) {
    return dataset::look_up_sources(view, view.partition.request(), std::span(&file, 1), options);
  };
  const auto is_live = [](const dataset::KnownSource* source) {
    return source != nullptr && source->state == dataset::KnownSource::State::kLive;
  };
  RS_ASSIGN_OR_RETURN(const dataset::LookupResult own, look_up_file(entry.file()));
  if (!dataset::has_previous_content(own.files[0]) || !is_live(own.files[0].previous)) {
    return std::nullopt;
  }
  const auto table =
      std::ranges::find(view.partition.tables(), own.files[0].previous->id.table_id(),
                        &proto::SourceTableInfo::table_id);
  if (retraction == nullptr ||
      (retraction->kind() == proto::Retraction::WITHDRAWN &&
       table != view.partition.tables().end() && retraction->version() < table->commit_version())) {
    return entry;
  }
  options.ignored_sources = {dataset::get_source_key(own.files[0].previous->id)};
  proto::SourceFile content = entry.file();
  if (content.has_digest()) content.clear_url();
  RS_ASSIGN_OR_RETURN(const dataset::LookupResult others, look_up_file(content));
  for (const auto* sources :
       {&others.files[0].equal_sources, &others.files[0].overlapping_sources}) {
    const auto other = std::ranges::find_if(*sources, is_live);
    if (other == sources->end()) continue;
    *entry.mutable_related_source() = (*other)->id;
    entry.set_message(fmt::format("the other source is path={} of partition={}",
                                  (*other)->row.file().url(), (*other)->partition));
    return entry;
  }
  return std::nullopt;
}

// Returns the URLs of the listed files that have another version, and whose content is not known.
absl::flat_hash_set<std::string_view> list_unread_urls(const PartitionListing& listing,
                                                       const proto::JobRequest& request,
                                                       const FileCache& cache) {
  absl::flat_hash_set<std::string_view> urls;
  for (const proto::InputFile& file : listing.input.files) {
    if (!cache.contents.contains(dataset::hash_read_conditions(file, request))) {
      urls.insert(file.url());
    }
  }
  return urls;
}

// Requires: the target has searched the former inputs, and `pending` is of one.
bool has_unlisted_input_vanished(const dataset::PartitionView& view, const PartitionTarget& target,
                                 const proto::JobRequest& request, const ListedNames& names,
                                 const PendingFile& pending) {
  const std::string& url = pending.file().url();
  const auto is_own_template = [&](const proto::InputTemplate& input) {
    return pending.message().ends_with(input.text());
  };
  return std::ranges::any_of(view.snapshot.settings().input_templates(), is_own_template) &&
         std::ranges::none_of(
             target.unlisted_files,
             [&](const PendingFile& entry) { return entry.file().url() == url; }) &&
         std::ranges::count(request.input_urls(), url) == 0 && !names.has_file_below(url) &&
         !input::is_input_url_excluded(request.input_options(), url, /*is_file=*/false);
}

PendingFile make_vanished_entry(PendingFile pending) {
  pending.set_message(
      fmt::format("it was {}, and is gone", dataset::get_reason_name(pending.reason())));
  pending.set_reason(PendingFile::VANISHED);
  pending.set_is_absent(true);
  pending.clear_listing_hash();
  return pending;
}

// Returns an entry for each alias of another partition's source that has none, if such aliases no
// longer count. Its file may be archived, so no listing would find it.
Result<std::vector<PendingFile>> list_orphaned_aliases(const dataset::PartitionView& view) {
  std::vector<PendingFile> entries;
  const auto& tables = view.partition.tables();
  if (view.snapshot.settings().identity_scope() != proto::SCOPE_PARTITION ||
      view.partition.is_expired() ||
      std::ranges::none_of(tables, &proto::SourceTableInfo::alias_count)) {
    return entries;
  }
  absl::flat_hash_set<uint64_t> own_hashes;
  std::map<uint64_t, dataset::SourceKey> keys_by_url_hash;
  for (const proto::SourceTableInfo& table : tables) {
    RS_ASSIGN_OR_RETURN(const auto rows, dataset::read_url_index(view.root_url, table.table_id()));
    for (uint32_t index = 0; index < rows.size(); ++index) {
      own_hashes.insert(dataset::hash_source_id(dataset::make_source_id(table.table_id(), index)));
      keys_by_url_hash.erase(rows[index].url_hash);
      if (rows[index].is_moved() || own_hashes.contains(rows[index].source_hash)) continue;
      keys_by_url_hash[rows[index].url_hash] = {table.table_id(), index};
    }
  }
  for (const PendingFile& entry : view.partition.pending_files()) {
    keys_by_url_hash.erase(dataset::hash_url(entry.file().url()));
  }
  std::set<dataset::SourceKey> keys;
  for (const auto& [hash, key] : keys_by_url_hash) keys.insert(key);
  RS_ASSIGN_OR_RETURN(const auto rows, dataset::read_rows(view.root_url, keys));
  for (const auto& [key, row] : rows) {
    if (row.record_count() == 0 || find_retraction(view.snapshot, row.original()) != nullptr)
      continue;
    PendingFile& entry = entries.emplace_back();
    *entry.mutable_file() = row.file();
    entry.set_reason(PendingFile::ORPHANED);
    entry.set_record_count(row.record_count());
  }
  return entries;
}

}  // namespace

Result<std::vector<PendingFile>> find_remaining_entries(const dataset::PartitionView& view,
                                                        const PartitionTarget& target,
                                                        const proto::JobRequest& request,
                                                        const PartitionListing& listing,
                                                        const FileCache& cache) {
  std::vector<PendingFile> entries;
  RS_ASSIGN_OR_RETURN(const std::vector<PendingFile> orphans, list_orphaned_aliases(view));
  std::vector<std::reference_wrapper<const PendingFile>> candidates(
      view.partition.pending_files().begin(), view.partition.pending_files().end());
  candidates.insert(candidates.end(), orphans.begin(), orphans.end());
  if (candidates.empty()) return entries;
  const ListedNames names(listing.input);
  const input::InputMatcher matcher(request);
  const auto unread_urls = list_unread_urls(listing, request, cache);
  RS_ASSIGN_OR_RETURN(auto repairs, find_repairs(view));
  const auto is_absent = [&](const PendingFile& pending) {
    return listing.input.is_complete && !names.has_file(pending) &&
           matcher.is_selected(pending.file().url());
  };
  const auto has_vanished = [&](const PendingFile& pending) {
    if (pending.is_acknowledged()) return false;
    if (pending.reason() == PendingFile::LATE) return is_unread(pending) && is_absent(pending);
    return pending.reason() == PendingFile::UNLISTED && target.has_searched_former_inputs &&
           has_unlisted_input_vanished(view, target, request, names, pending);
  };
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
    if (pending.reason() == PendingFile::LATE && listing.input.is_complete) return true;
    if (pending.reason() == PendingFile::UNLISTED) return target.has_searched_former_inputs;
    if (dataset::is_verdict(pending) && unread_urls.contains(url)) return false;
    return (dataset::is_ended_by_url(pending) || is_unread(pending)) &&
           (names.has_file(pending) || is_excluded());
  };
  std::vector<PendingFile> read_entries;  // Their content may be committed elsewhere.
  std::vector<proto::SourceFile> contents;
  for (const PendingFile& recorded : candidates) {
    if (recorded.reason() == PendingFile::DUPLICATED) {
      RS_ASSIGN_OR_RETURN(std::optional<PendingFile> entry,
                          update_duplicated_entry(view, recorded));
      if (entry) entries.push_back(*std::move(entry));
      continue;
    }
    const bool is_vanished = has_vanished(recorded);
    if (!is_vanished && has_ended(recorded)) continue;
    PendingFile pending = is_vanished ? make_vanished_entry(recorded) : recorded;
    if (dataset::is_verdict(pending) || pending.reason() == PendingFile::ORPHANED) {
      pending.set_is_absent(is_absent(pending));
    }
    if (pending.reason() == PendingFile::OMITTED && repairs[&recorded] == Repair::kOtherFile) {
      entries.push_back(make_unrepaired_entry(pending));
    } else if (pending.file().has_digest() && !pending.is_acknowledged() &&
               !unread_urls.contains(pending.file().url())) {
      contents.push_back(pending.file());
      read_entries.push_back(std::move(pending));
    } else {
      entries.push_back(std::move(pending));
    }
  }
  RS_ASSIGN_OR_RETURN(const auto is_committed, dataset::find_committed_content(view, contents));
  for (size_t index = 0; index < read_entries.size(); ++index) {
    if (!is_committed[index]) entries.push_back(std::move(read_entries[index]));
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
                          input::read_readable_head(entry.file().url(), request));
    }
    return {};
  });
}

}  // namespace rangesort::sync
