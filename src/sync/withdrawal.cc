#include "sync/withdrawal.h"

#include <algorithm>
#include <map>

#include "base/random_id.h"
#include "dataset/name_patterns.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "dataset/transaction_recovery.h"
#include "sync/input_roots.h"

namespace rangesort::sync {
namespace {

using dataset::SourceKey;

bool is_replaced(const proto::DatasetSnapshot& snapshot, const SourceKey& key) {
  const proto::SourceId source = dataset::make_source_id(key.first, key.second);
  return std::ranges::any_of(snapshot.partitions(), [&](const proto::Partition& partition) {
    const proto::Retraction* const retraction = dataset::find_retraction(partition, source);
    return retraction != nullptr && retraction->kind() == proto::Retraction::REPLACED;
  });
}

// Returns by URL the source of the partition's last row for each matching URL. Refuses a URL that
// its file has left, if the file was corrected since.
Result<std::map<std::string, SourceKey>> match_partition_sources(const dataset::Log& log,
                                                                 const proto::Partition& partition,
                                                                 dataset::PathMatcher& matcher) {
  struct LastRow {
    SourceKey source;
    bool is_moved = false;
  };
  std::map<std::string, LastRow> rows;
  std::multimap<SourceKey, std::string> changed_urls;  // By their earlier sources.
  RS_RETURN_IF_ERROR(
      dataset::visit_rows(log.get_root_url(), partition, [&](const proto::SourceRow& row) {
        if (row.record_count() == 0) return;
        const LastRow next{dataset::get_source_key(row.original()), row.is_moved()};
        LastRow& last = rows.try_emplace(row.file().url(), next).first->second;
        if (last.source != next.source) changed_urls.emplace(last.source, row.file().url());
        last = next;
      }));
  std::map<std::string, SourceKey> keys_by_url;
  for (const auto& [url, row] : rows) {
    if (matcher.match_path(url)) keys_by_url[url] = row.source;
  }
  for (const auto& [url, key] : keys_by_url) {
    for (auto [entry, end] = changed_urls.equal_range(key); entry != end; ++entry) {
      const std::string& changed_url = entry->second;
      const SourceKey& changed_key = rows.at(changed_url).source;
      if (keys_by_url.contains(changed_url) || changed_key == key ||
          !(rows.at(url).is_moved || is_replaced(log.get_snapshot(), key))) {
        continue;
      }
      return make_path_error(StatusCode::kInvalidArgument, url,
                             "the content of path={} was corrected under path={}; name the file's "
                             "present URL in --file",
                             url, changed_url);
    }
  }
  return keys_by_url;
}

Result<std::set<SourceKey>> find_matching_sources(const dataset::Log& log,
                                                  const WithdrawalOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto partitions,
                      dataset::select_partitions(log.get_snapshot(), options.partition_glob));
  dataset::PathMatcher matcher("--file", options.file_globs);
  std::set<SourceKey> keys;
  // By series and URL. An undated URL may have another file in each partition.
  std::map<std::pair<std::string_view, std::string>, std::pair<SourceKey, std::string_view>> uses;
  for (const proto::Partition* const partition : partitions) {
    RS_ASSIGN_OR_RETURN(const auto keys_by_url, match_partition_sources(log, *partition, matcher));
    for (const auto& [url, key] : keys_by_url) {
      keys.insert(key);
      const auto& [first_key, first_name] =
          uses.try_emplace({partition->series(), url}, key, partition->name()).first->second;
      if (first_key == key || !options.partition_glob.empty()) continue;
      return make_path_error(StatusCode::kInvalidArgument, url,
                             "path={} was sorted into both partition={} and partition={}; choose "
                             "with --partition GLOB",
                             url, first_name, partition->name());
    }
  }
  RS_RETURN_IF_ERROR(matcher.check_file_globs("sorted"));
  return keys;
}

// A copy of content that was replaced and has returned since is an alias of the earlier source.
Status add_returned_sources(const dataset::Log& log, std::map<SourceKey, proto::SourceRow>& rows) {
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    std::vector<proto::SourceFile> contents;
    for (const proto::Retraction& retraction : partition.retractions()) {
      const auto row = rows.find(dataset::get_source_key(retraction.source()));
      if (row == rows.end() || retraction.kind() != proto::Retraction::REPLACED) continue;
      contents.emplace_back(row->second.file()).clear_url();
    }
    if (contents.empty()) continue;
    RS_ASSIGN_OR_RETURN(
        const dataset::LookupResult lookup,
        dataset::look_up_sources({log.get_root_url(), log.get_snapshot(), partition.name()},
                                 partition.request(), contents, {}));
    for (const dataset::FileFacts& facts : lookup.files) {
      for (const dataset::KnownSource* const source : facts.equal_sources) {
        if (source->state == dataset::KnownSource::State::kClaimed) continue;
        rows.emplace(dataset::get_source_key(source->id), source->row);
      }
    }
  }
  return {};
}

Result<std::vector<std::string>> list_copy_urls(const dataset::PartitionView& view,
                                                std::span<const dataset::ContentHolder> holders,
                                                const proto::SourceId& source) {
  std::set<SourceKey> keys;
  for (const dataset::ContentHolder& holder : holders) {
    if (holder.source_hash == dataset::hash_source_id(source)) {
      keys.insert(dataset::get_source_key(holder.row));
    }
  }
  keys.erase(dataset::get_source_key(source));
  RS_ASSIGN_OR_RETURN(const auto rows, dataset::read_rows(view.root_url, keys));
  std::vector<std::string> urls;
  urls.reserve(rows.size());
  for (const auto& [key, row] : rows) urls.push_back(row.file().url());
  return urls;
}

// Returns a target without withdrawals if the partition has none of `rows` as a live source.
Result<PartitionTarget> make_target(const dataset::PartitionView& view,
                                    const std::map<SourceKey, proto::SourceRow>& rows,
                                    std::vector<WithdrawnSource>& sources) {
  const proto::Partition& partition = view.partition;
  PartitionTarget target{.name = partition.name(),
                         .series = partition.series(),
                         .has_own_sources = partition.has_own_sources(),
                         .request = partition.request(),
                         .rebuilds_deleted_outputs = true,
                         .is_only_withdrawal = true};
  std::vector<proto::SourceId> ids;
  for (const auto& [key, row] : rows) {
    if (std::ranges::count(partition.tables(), key.first, &proto::SourceTableInfo::table_id) > 0) {
      ids.push_back(dataset::make_source_id(key.first, key.second));
    }
  }
  RS_ASSIGN_OR_RETURN(const auto holders, dataset::find_content_holders(view, ids));
  for (const proto::SourceId& id : ids) {
    const proto::SourceRow& row = rows.at(dataset::get_source_key(id));
    const proto::Retraction* const retraction = dataset::find_retraction(partition, id);
    // A correction has covered this copy of its old content.
    if (retraction != nullptr && retraction->kind() == proto::Retraction::REPLACED) continue;
    if (retraction != nullptr && retraction->kind() == proto::Retraction::RESTORED) {
      return make_error(StatusCode::kInvalidArgument,
                        "path={} is restored, and not sorted again yet; run `dataset sync` first, "
                        "or remove the file",
                        row.file().url());
    }
    RS_ASSIGN_OR_RETURN(auto copy_urls, list_copy_urls(view, holders, id));
    std::erase(copy_urls, row.file().url());
    sources.push_back(
        {partition.name(), row.file().url(), row.record_count(), std::move(copy_urls), id});
    if (retraction != nullptr) continue;
    target.withdrawals.push_back(dataset::make_retraction(id, row, proto::Retraction::WITHDRAWN));
  }
  for (const proto::Partition& newer : view.snapshot.partitions()) {
    if (target.withdrawals.empty() || newer.name() <= partition.name() ||
        !view.shares_sources(newer))
      continue;
    for (const std::string& url : newer.request().input_urls())
      target.foreign_input_urls.push_back(url);
  }
  return target;
}

// An expired partition has no output to rebuild.
Status withdraw_expired_sources(dataset::Log& log, const PartitionTarget& target) {
  const std::string transaction_id = generate_random_id();
  return log.append([&](const proto::DatasetSnapshot& head) {
    const proto::Partition& partition = *dataset::find_partition(head, target.name);
    dataset::Changes changes =
        make_metadata_transaction(target, partition.request(), transaction_id);
    proto::Claim& claim = *changes[1].mutable_claim();
    for (const proto::Retraction& withdrawal : target.withdrawals) {
      if (dataset::find_retraction(partition, withdrawal.source()) == nullptr) {
        *claim.add_retractions() = withdrawal;
      }
    }
    return claim.retractions().empty() ? dataset::Changes() : changes;
  });
}

// A concurrent correction may have replaced a source, whose successor then is still live.
Status check_withdrawn(const proto::DatasetSnapshot& snapshot, const PartitionTarget& target) {
  const proto::Partition& partition = *dataset::find_partition(snapshot, target.name);
  for (const proto::Retraction& withdrawal : target.withdrawals) {
    const proto::Retraction* const found = dataset::find_retraction(partition, withdrawal.source());
    if (found == nullptr || found->kind() == proto::Retraction::REPLACED) {
      return absl::UnavailableError("the partition has changed meanwhile; repeat the command");
    }
  }
  return {};
}

}  // namespace

Result<WithdrawalResult> withdraw_files(const WithdrawalOptions& options,
                                        const ClusterOptions& cluster_options,
                                        client::SignalStopSource& stop) {
  RS_ASSIGN_OR_RETURN(dataset::Log log, dataset::Log::open(options.root_url));
  if (!options.is_dry_run) RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log));
  RS_ASSIGN_OR_RETURN(const auto keys, find_matching_sources(log, options));
  RS_ASSIGN_OR_RETURN(auto rows, dataset::read_rows(options.root_url, keys));
  RS_RETURN_IF_ERROR(add_returned_sources(log, rows));
  WithdrawalResult result;
  std::vector<PartitionTarget> targets;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    const dataset::PartitionView view(options.root_url, log.get_snapshot(), partition.name());
    RS_ASSIGN_OR_RETURN(PartitionTarget target, make_target(view, rows, result.sources));
    target.request.set_priority(options.priority);
    target.replaces_changed_files = options.replaces_changed_files;
    if (!target.withdrawals.empty()) targets.push_back(std::move(target));
  }
  JobCluster cluster(cluster_options, options.root_url, stop);
  for (const PartitionTarget& target : targets) {
    if (options.is_dry_run) break;
    PartitionResult& partition = result.sync.partitions.emplace_back();
    partition.name = target.name;
    partition.is_requested = true;
    if (dataset::find_partition(log.get_snapshot(), target.name)->is_expired()) {
      partition.status = withdraw_expired_sources(log, target);
    } else if (partition.status = check_target_mounts(target, log.get_snapshot());
               partition.status.ok()) {
      sync_partition(log, cluster, target, stop.get_token(), partition);
    }
    partition.status.Update(check_withdrawn(log.get_snapshot(), target));
    partition.withdrawn_urls.clear();
    if (partition.has_unknown_job) break;
  }
  for (WithdrawnSource& source : result.sources) {
    const proto::Retraction* const retraction = dataset::find_retraction(
        *dataset::find_partition(log.get_snapshot(), source.partition), source.id);
    source.is_withdrawn =
        retraction != nullptr && retraction->kind() == proto::Retraction::WITHDRAWN;
  }
  result.sync.snapshot = log.get_snapshot();
  result.sync.ignores_pending_files = true;
  return result;
}

}  // namespace rangesort::sync
