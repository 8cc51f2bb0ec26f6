#include "dataset/maintenance.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/shell_quoting.h"
#include "dataset/name_patterns.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "input/input_listing.h"
#include "proto/input_file.h"

namespace rangesort::dataset {
namespace {

// Returns hash_source_id of each withdrawn or restored source that matches, or has a copy that
// does. A URL that is itself one of `file_globs` names only the last such source in each partition,
// since the earlier ones are what that has corrected.
Result<std::set<uint64_t>> match_withdrawn_sources(const std::string& root_url,
                                                   const proto::DatasetSnapshot& snapshot,
                                                   std::span<const std::string> file_globs,
                                                   PathMatcher& matcher) {
  std::set<uint64_t> withdrawn_hashes;
  std::set<std::string> table_ids;
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::Retraction& retraction : partition.retractions()) {
      if (retraction.kind() == proto::Retraction::REPLACED) continue;
      withdrawn_hashes.insert(hash_source_id(retraction.source()));
      table_ids.insert(retraction.source().table_id());
    }
    for (const proto::SourceTableInfo& table : partition.tables()) {
      if (table.alias_count() > 0) table_ids.insert(table.table_id());
    }
  }
  std::set<uint64_t> matching_hashes;
  const auto is_withdrawn = [&](const UrlIndexEntry& entry) {
    return withdrawn_hashes.contains(entry.source_hash);
  };
  for (const proto::Partition& partition : snapshot.partitions()) {
    std::map<std::string, uint64_t> last_hashes;  // By exact URL.
    for (const proto::SourceTableInfo& info : partition.tables()) {
      if (!table_ids.contains(info.table_id())) continue;
      RS_ASSIGN_OR_RETURN(const auto entries, read_url_index(root_url, info.table_id()));
      if (std::ranges::none_of(entries, is_withdrawn)) continue;
      RS_ASSIGN_OR_RETURN(const auto table, read_source_table(root_url, info.table_id()));
      for (int index = 0; index < table.rows_size(); ++index) {
        const std::string& url = table.rows(index).file().url();
        if (!is_withdrawn(entries[index]) || !matcher.match_path(url)) continue;
        if (has_exact_url(file_globs, url)) {
          last_hashes[url] = entries[index].source_hash;
        } else {
          matching_hashes.insert(entries[index].source_hash);
        }
      }
    }
    for (const auto& [url, hash] : last_hashes) matching_hashes.insert(hash);
  }
  return matching_hashes;
}

// A repeated command finds its sources restored, and succeeds without a change.
Status add_restoration(const std::string& root_url, const proto::Partition& partition,
                       const std::set<uint64_t>& source_hashes, std::vector<std::string>& urls,
                       Changes& changes) {
  proto::DatasetChange restoration;
  std::set<SourceKey> keys;
  for (const proto::Retraction& retraction : partition.retractions()) {
    if (retraction.kind() != proto::Retraction::WITHDRAWN ||
        !source_hashes.contains(hash_source_id(retraction.source()))) {
      continue;
    }
    *restoration.mutable_restore()->add_sources() = retraction.source();
    keys.insert(get_source_key(retraction.source()));
  }
  if (keys.empty()) return {};
  RS_ASSIGN_OR_RETURN(const auto rows, read_rows(root_url, keys));
  proto::DatasetChange pending;
  for (const auto& [key, row] : rows) {
    urls.push_back(row.file().url());
    proto::PendingFile& file = *pending.mutable_pending()->add_added();
    *file.mutable_file() = row.file();  // If it is gone, any copy ends the entry.
    file.set_reason(proto::PendingFile::LATE);
  }
  pending.mutable_pending()->set_partition(partition.name());
  restoration.mutable_restore()->set_partition(partition.name());
  if (!partition.is_expired()) changes.push_back(std::move(pending));
  changes.push_back(std::move(restoration));
  return {};
}

// A directory or a glob may be meant only for the withdrawn files in it. The acknowledgement of a
// verdict holds with and without .gz or .zst, and so ends under each of those URLs.
void end_acknowledgements(const proto::Partition& partition,
                          std::span<const std::string> file_globs, PathMatcher& matcher,
                          std::vector<std::string>& urls, Changes& changes) {
  const auto is_named = [&](const proto::PendingFile& file) {
    return has_exact_url(file_globs, file.file().url()) && matcher.match_path(file.file().url());
  };
  std::set<VerdictKey> named_keys;
  for (const proto::PendingFile& file : partition.pending_files()) {
    if (is_named(file) && is_verdict(file)) named_keys.insert(get_verdict_key(file.file()));
  }
  proto::PendingChange change;
  for (const proto::PendingFile& file : partition.pending_files()) {
    const bool is_selected =
        is_named(file) || (is_verdict(file) && named_keys.contains(get_verdict_key(file.file())));
    // A repeated command finds the file pending, and succeeds without a change.
    if (!is_selected || !file.is_acknowledged()) continue;
    // The named entry stands for the file that has left this URL.
    if (!is_named(file) && file.is_absent()) {
      *change.add_resolved() = make_pending_url(file.file().url(), file.reason());
      continue;
    }
    urls.push_back(file.file().url());
    (*change.add_added() = file).clear_is_acknowledged();
  }
  if (change.added().empty() && change.resolved().empty()) return;
  change.set_partition(partition.name());
  *changes.emplace_back().mutable_pending() = std::move(change);
}

// Records the present files of a partition without sources, so that a sync reports only later ones.
Status add_discard(const std::string& root_url, const proto::Partition& partition,
                   Changes& changes) {
  proto::JobRequest request = partition.request();
  request.set_record_size(std::max(request.record_size(), 1U));  // No file is opened.
  for (const proto::PendingFile& pending : partition.pending_files()) {
    request.add_input_urls(pending.file().url());
  }
  proto::SourceTable table;
  const auto take_files = [&](std::vector<proto::InputFile>& files) {
    for (const proto::InputFile& file : files)
      *table.add_rows()->mutable_file() = proto::make_source_file(file);
    files.clear();
    return Status();
  };
  // The files of an input that this host cannot list become pending.
  RS_RETURN_IF_ERROR(
      keep_outage(input::inspect_inputs(request, {.filter_files = take_files}).status()));
  if (table.rows().empty()) return {};
  RS_ASSIGN_OR_RETURN(const auto info, write_source_table(root_url, std::move(table)));
  proto::Discard& discard = *changes.emplace_back().mutable_discard();
  discard.set_partition(partition.name());
  discard.set_table_id(info.table_id());
  return {};
}

}  // namespace

Result<std::vector<std::string>> acknowledge_files(Log& log, const std::string& partition_glob,
                                                   const std::vector<std::string>& file_globs) {
  std::vector<std::string> urls;
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    urls.clear();
    PathMatcher matcher("--file", file_globs);
    Changes changes;
    RS_ASSIGN_OR_RETURN(const auto partitions, select_partitions(head, partition_glob));
    for (const proto::Partition* const partition : partitions) {
      proto::PendingChange change;
      for (const proto::PendingFile& file : partition->pending_files()) {
        if (!matcher.match_path(file.file().url())) continue;
        urls.push_back(file.file().url());
        if (file.is_acknowledged()) continue;
        proto::PendingFile& key = *change.add_acknowledged();
        key.mutable_file()->set_url(file.file().url());
        key.set_reason(file.reason());
      }
      if (change.acknowledged().empty()) continue;
      change.set_partition(partition->name());
      *changes.emplace_back().mutable_pending() = std::move(change);
    }
    RS_RETURN_IF_ERROR(matcher.check_file_globs("pending"));
    return changes;
  }));
  return urls;
}

Result<std::vector<std::string>> restore_files(Log& log,
                                               const std::vector<std::string>& file_globs) {
  std::vector<std::string> urls;
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    urls.clear();
    PathMatcher matcher("--file", file_globs);
    RS_ASSIGN_OR_RETURN(const auto hashes,
                        match_withdrawn_sources(log.get_root_url(), head, file_globs, matcher));
    Changes changes;
    for (const proto::Partition& partition : head.partitions()) {
      end_acknowledgements(partition, file_globs, matcher, urls, changes);
      RS_RETURN_IF_ERROR(add_restoration(log.get_root_url(), partition, hashes, urls, changes));
    }
    RS_RETURN_IF_ERROR(matcher.check_file_globs("withdrawn or acknowledged"));
    return changes;
  }));
  return urls;
}

Result<bool> has_matching_file(const Log& log, const std::string& file_glob) {
  PathMatcher matcher("--file", {file_glob});
  bool has_match = false;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    for (const proto::PendingFile& file : partition.pending_files()) {
      has_match |= matcher.match_path(file.file().url());
    }
    if (has_match) break;
    RS_RETURN_IF_ERROR(visit_rows(log.get_root_url(), partition, [&](const proto::SourceRow& row) {
      has_match |= matcher.match_path(row.file().url());
    }));
  }
  return has_match;
}

Result<std::vector<std::string>> expire_partitions(Log& log, const std::string& partition_glob,
                                                   bool is_dry_run) {
  std::vector<std::string> names;
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    names.clear();
    RS_ASSIGN_OR_RETURN(const auto partitions, select_partitions(head, partition_glob));
    Changes changes;
    for (const proto::Partition* partition : partitions) {
      if (partition->is_expired()) continue;
      RS_RETURN_IF_ERROR(check_no_open_transaction(head, partition->name()));
      names.push_back(partition->name());
      if (is_dry_run) continue;
      changes.emplace_back().set_expire(partition->name());
      if (partition->tables().empty()) {
        RS_RETURN_IF_ERROR(add_discard(log.get_root_url(), *partition, changes));
      }
    }
    return changes;
  }));
  return names;
}

}  // namespace rangesort::dataset
