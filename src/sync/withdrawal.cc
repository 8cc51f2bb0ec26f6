#include "sync/withdrawal.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/random_id.h"
#include "base/shell_quoting.h"
#include "console/console.h"
#include "dataset/input_directories.h"
#include "dataset/name_patterns.h"
#include "dataset/pending_steps.h"
#include "dataset/retraction_index.h"
#include "dataset/snapshot.h"
#include "dataset/source_holders.h"
#include "dataset/transaction_recovery.h"
#include "sync/input_roots.h"
#include "sync/recorded_targets.h"

namespace rangesort::sync {
namespace {

using dataset::HoldingFile;
using dataset::RetractionIndex;
using dataset::SourceKey;

struct SelectedFile {
  HoldingFile file;
  bool is_moved = false;
};

// Each round but the first follows another writer's commit of a matching file.
constexpr int kMaxRoundCount = 5;

// By the source of each file's last row.
using Selection = std::map<SourceKey, std::vector<SelectedFile>>;

// By partition and URL.
using FileSet = std::set<std::pair<std::string, std::string>>;

bool is_withdrawn(const RetractionIndex& retractions, const SourceKey& key) {
  const proto::Retraction* const retraction =
      retractions.find_retraction(dataset::make_source_id(key.first, key.second));
  return retraction != nullptr && retraction->kind() == proto::Retraction::WITHDRAWN;
}

struct LastRow {
  SourceKey key;
  bool is_moved = false;
  bool follows_withdrawal = false;  // The previous content at its URL is withdrawn.
};

// Returns by URL the last row of each matching file with records, among the rows whose sources
// `options.version` has.
Result<std::map<std::string, LastRow>> find_last_rows(const dataset::Log& log,
                                                      const proto::Partition& partition,
                                                      const WithdrawalOptions& options,
                                                      const RetractionIndex& retractions,
                                                      dataset::PathMatcher& matcher) {
  RS_ASSIGN_OR_RETURN(const uint64_t version, dataset::resolve_version(log, options.version));
  std::set<std::string> later_table_ids;
  for (const proto::Partition& other : log.get_snapshot().partitions()) {
    for (const proto::SourceTableInfo& table : other.tables()) {
      if (table.commit_version() > version) later_table_ids.insert(table.table_id());
    }
  }
  std::map<std::string, LastRow> rows;
  RS_RETURN_IF_ERROR(
      dataset::visit_rows(log.get_root_url(), partition, [&](const proto::SourceRow& row) {
        const SourceKey key = dataset::get_source_key(row.original());
        if (later_table_ids.contains(key.first)) return;
        if (row.record_count() == 0) {
          rows.erase(row.file().url());
        } else if (matcher.match_path(row.file().url())) {
          LastRow& last = rows.try_emplace(row.file().url(), LastRow{key}).first->second;
          if (last.key != key) last.follows_withdrawal = is_withdrawn(retractions, last.key);
          last.key = key;
          last.is_moved = row.is_moved();
        }
      }));
  return rows;
}

// Leaves out `withdrawn_files`, whose content this command has withdrawn: any other content at
// such a URL is its correction.
Result<Selection> select_files(const dataset::Log& log, const WithdrawalOptions& options,
                               const FileSet& withdrawn_files) {
  RS_ASSIGN_OR_RETURN(const auto partitions,
                      dataset::select_partitions(log.get_snapshot(), options.partition_glob));
  dataset::PathMatcher matcher("--file", options.file_globs);
  const RetractionIndex retractions(log.get_snapshot());
  Selection selection;
  // By series and URL. An undated URL may have another file in each partition.
  std::map<std::pair<std::string_view, std::string>, std::pair<SourceKey, std::string_view>> uses;
  for (const proto::Partition* const partition : partitions) {
    RS_ASSIGN_OR_RETURN(const auto last_rows,
                        find_last_rows(log, *partition, options, retractions, matcher));
    for (const auto& [url, row] : last_rows) {
      if (withdrawn_files.contains({partition->name(), url})) continue;
      const auto& [key, is_moved, follows_withdrawal] = row;
      if (follows_withdrawal && !options.version && !is_withdrawn(retractions, key)) {
        return make_path_error(
            StatusCode::kInvalidArgument, url,
            "the earlier content of path={} is withdrawn already, and other content has been "
            "sorted since; to withdraw that too, add --as-of {}",
            url, log.get_snapshot().version());
      }
      selection[key].push_back({{partition->name(), url}, is_moved});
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
  return selection;
}

// Decides which of the selected files take their sources with them.
class WithdrawalPlanner {
 public:
  WithdrawalPlanner(const dataset::Log& log, const WithdrawalOptions& options, Selection selection,
                    std::set<std::string>& skipped_urls)
      : snapshot_(log.get_snapshot()),
        options_(options),
        selection_(std::move(selection)),
        skipped_urls_(skipped_urls) {}

  // Returns a target without withdrawals if no live source of `partition` is to leave.
  Result<PartitionTarget> make_target(const proto::Partition& partition,
                                      std::vector<WithdrawnSource>& sources) const {
    std::set<SourceKey> keys;
    for (const auto& [key, files] : selection_) {
      if (dataset::find_table_owner(snapshot_, key.first) == &partition) keys.insert(key);
    }
    if (keys.empty()) return PartitionTarget();
    PartitionTarget target = make_recorded_target(snapshot_, partition);
    target.rebuilds_deleted_outputs = true;
    target.is_only_withdrawal = true;
    RS_ASSIGN_OR_RETURN(const auto rows, dataset::read_rows(options_.root_url, keys));
    RS_ASSIGN_OR_RETURN(
        auto holders_by_source,
        dataset::list_holding_files({options_.root_url, snapshot_, partition.name()}, keys));
    for (const auto& [key, row] : rows) {
      const proto::SourceId id = dataset::make_source_id(key.first, key.second);
      const proto::Retraction* const retraction = retractions_.find_retraction(id);
      const HoldingFile sorted{partition.name(), row.file().url()};
      if (retraction != nullptr && retraction->kind() == proto::Retraction::REPLACED) {
        RS_RETURN_IF_ERROR(skip_corrected_files(selection_.at(key), sorted));
        continue;
      }
      const std::vector<HoldingFile>& holders = holders_by_source[key];
      // The original may have got other content since the withdrawal.
      const bool is_repeated = options_.version && is_withdrawn(retractions_, key);
      const HoldingFile& original = is_repeated       ? selection_.at(key)[0].file
                                    : holders.empty() ? sorted
                                                      : holders[0];
      if (!is_selected(selection_.at(key), original)) {
        RS_RETURN_IF_ERROR(skip_copies(selection_.at(key), original));
        continue;
      }
      if (retraction != nullptr && retraction->kind() == proto::Retraction::RESTORED) {
        return make_error(StatusCode::kInvalidArgument,
                          "path={} is restored, and not sorted again yet; run `dataset sync` "
                          "first, or remove the file",
                          original.url);
      }
      WithdrawnSource& source = sources.emplace_back(
          WithdrawnSource{partition.name(), original.url, row.record_count(), {}, id});
      for (const HoldingFile& holder : holders) {
        if (holder.url != original.url) source.copy_urls.push_back(holder.url);
      }
      if (retraction != nullptr) continue;
      target.withdrawals.push_back(dataset::make_retraction(id, row, proto::Retraction::WITHDRAWN));
    }
    return target;
  }

 private:
  // The URL that a file has left still names it.
  bool is_selected(std::span<const SelectedFile> files, const HoldingFile& file) const {
    return std::ranges::any_of(files, [&](const SelectedFile& selected) {
      return selected.file == file ||
             (selected.is_moved && selected.file.partition == file.partition &&
              dataset::is_same_file(snapshot_.settings(), selected.file.url, file.url));
    });
  }

  // Refuses a file that the command names by itself, since it would seem to have been withdrawn.
  Status skip_file(const std::string& url, const std::string& reason) const {
    if (has_exact_url(options_.file_globs, url)) {
      return make_path_error(StatusCode::kInvalidArgument, url, "path={} {}", url, reason);
    }
    if (skipped_urls_.insert(url).second) {
      console::print_notice(fmt::format("skipped path={}, which {}", url, reason));
    }
    return {};
  }

  Status skip_copies(std::span<const SelectedFile> files, const HoldingFile& original) const {
    for (const SelectedFile& selected : files) {
      RS_RETURN_IF_ERROR(skip_file(
          selected.file.url,
          fmt::format("is a copy, and has added no records; to remove those of its original, run "
                      "`rangesort dataset withdraw {} --partition {} --file {}`",
                      quote_argument(options_.root_url),
                      quote_argument(escape_glob(original.partition)),
                      quote_argument(escape_glob(original.url)))));
    }
    return {};
  }

  // Their content was replaced under another URL: after a move, or by release 2.0 despite a copy.
  Status skip_corrected_files(std::span<const SelectedFile> files,
                              const HoldingFile& sorted) const {
    const auto is_present_url_selected = [&](const HoldingFile& moved) {
      return std::ranges::any_of(selection_, [&](const auto& entry) {
        return std::ranges::any_of(entry.second, [&](const SelectedFile& other) {
          return !other.is_moved && other.file.partition == moved.partition &&
                 dataset::is_same_file(snapshot_.settings(), moved.url, other.file.url);
        });
      });
    };
    const auto find_present_url = [&](const std::string& url) {
      for (const proto::InputMove& move : snapshot_.settings().moved_inputs()) {
        if (const auto new_url = dataset::find_moved_url(move, url)) return *new_url;
      }
      return url;
    };
    for (const auto& [file, is_moved] : files) {
      if (!is_moved) {
        RS_RETURN_IF_ERROR(skip_file(
            file.url,
            fmt::format("is a copy of path={} of partition={}, which was corrected since; "
                        "name that file in --file",
                        sorted.url, sorted.partition)));
      } else if (!is_present_url_selected(file)) {
        return make_path_error(StatusCode::kInvalidArgument, file.url,
                               "the content of path={} was corrected under path={}, apart from .gz "
                               "or .zst; name the file's present URL in --file",
                               file.url, find_present_url(file.url));
      }
    }
    return {};
  }

  const proto::DatasetSnapshot& snapshot_;
  const RetractionIndex retractions_{snapshot_};
  const WithdrawalOptions& options_;
  const Selection selection_;
  std::set<std::string>& skipped_urls_;  // Each has had its notice.
};

// An expired partition has no output to rebuild.
Status withdraw_expired_sources(dataset::Log& log, const PartitionTarget& target) {
  const std::string transaction_id = generate_random_id();
  return log.append([&](const proto::DatasetSnapshot& head) {
    const proto::Partition& partition = *dataset::find_partition(head, target.name);
    dataset::Changes changes =
        make_metadata_transaction(target, partition.request(), transaction_id);
    proto::Claim& claim = *changes[1].mutable_claim();
    const RetractionIndex retractions(partition);
    for (const proto::Retraction& withdrawal : target.withdrawals) {
      if (retractions.find_retraction(withdrawal.source()) == nullptr) {
        *claim.add_retractions() = withdrawal;
      }
    }
    return claim.retractions().empty() ? dataset::Changes() : changes;
  });
}

// A concurrent correction may have replaced a source, whose successor then is still live.
Status check_withdrawn(const proto::DatasetSnapshot& snapshot, const PartitionTarget& target) {
  const RetractionIndex retractions(*dataset::find_partition(snapshot, target.name));
  for (const proto::Retraction& withdrawal : target.withdrawals) {
    const proto::Retraction* const found = retractions.find_retraction(withdrawal.source());
    if (found == nullptr || found->kind() == proto::Retraction::REPLACED) {
      return absl::UnavailableError("the partition has changed meanwhile; repeat the command");
    }
  }
  return {};
}

// Adds the originals of the sources that `targets` have withdrawn.
void add_withdrawn_files(std::span<const PartitionTarget> targets,
                         std::span<const WithdrawnSource> sources, FileSet& files) {
  std::set<SourceKey> keys;
  for (const PartitionTarget& target : targets) {
    for (const proto::Retraction& withdrawal : target.withdrawals) {
      keys.insert(dataset::get_source_key(withdrawal.source()));
    }
  }
  for (const WithdrawnSource& source : sources) {
    if (keys.contains(dataset::get_source_key(source.id))) {
      files.emplace(source.partition, source.url);
    }
  }
}

// Adds the selected sources that `result` lacks, and returns the targets of the live ones.
Result<std::vector<PartitionTarget>> plan_withdrawals(const dataset::Log& log,
                                                      const WithdrawalOptions& options,
                                                      const FileSet& withdrawn_files,
                                                      std::set<std::string>& skipped_urls,
                                                      WithdrawalResult& result) {
  RS_ASSIGN_OR_RETURN(Selection selection, select_files(log, options, withdrawn_files));
  for (const WithdrawnSource& source : result.sources) {
    selection.erase(dataset::get_source_key(source.id));
  }
  const WithdrawalPlanner planner(log, options, std::move(selection), skipped_urls);
  std::vector<PartitionTarget> targets;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    RS_ASSIGN_OR_RETURN(PartitionTarget target, planner.make_target(partition, result.sources));
    target.request.set_priority(options.priority);
    target.replaces_changed_files = options.replaces_changed_files;
    if (!target.withdrawals.empty()) targets.push_back(std::move(target));
  }
  return targets;
}

// Returns whether each has succeeded.
bool run_withdrawals(dataset::Log& log, JobCluster& cluster,
                     std::span<const PartitionTarget> targets, const std::stop_token& stop_token,
                     SyncResult& result) {
  bool has_succeeded = true;
  for (const PartitionTarget& target : targets) {
    const auto earlier = std::ranges::find(result.partitions, target.name, &PartitionResult::name);
    PartitionResult& partition =
        earlier == result.partitions.end() ? result.partitions.emplace_back() : *earlier;
    partition.name = target.name;
    partition.is_requested = true;
    if (dataset::find_partition(log.get_snapshot(), target.name)->is_expired()) {
      partition.status = withdraw_expired_sources(log, target);
    } else if (partition.status = check_target_mounts(target, log.get_snapshot());
               partition.status.ok()) {
      sync_partition(log, cluster, target, stop_token, partition);
    }
    partition.status.Update(check_withdrawn(log.get_snapshot(), target));
    partition.withdrawn_urls.clear();
    has_succeeded &= partition.status.ok();
    if (partition.has_unknown_job) break;
  }
  return has_succeeded;
}

// The next sync would sort them, although the command has named them.
void add_late_file_warnings(const proto::DatasetSnapshot& snapshot,
                            const WithdrawalOptions& options, std::vector<std::string>& warnings) {
  dataset::PathMatcher matcher("--file", options.file_globs);
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (!dataset::matches_partition(options.partition_glob, partition.name())) continue;
    for (const proto::PendingFile& entry : partition.pending_files()) {
      if (entry.reason() != proto::PendingFile::LATE || !entry.message().empty() ||
          !matcher.match_path(entry.file().url())) {
        continue;
      }
      warnings.push_back(fmt::format(
          "path={} matches --file, but is not sorted yet; to leave it out, run `{} --exclude {}`",
          entry.file().url(), dataset::format_sync_command(options.root_url, partition),
          quote_argument(escape_glob(entry.file().url()))));
    }
  }
}

}  // namespace

Result<WithdrawalResult> withdraw_files(const WithdrawalOptions& options,
                                        const ClusterOptions& cluster_options,
                                        client::SignalStopSource& stop) {
  RS_ASSIGN_OR_RETURN(dataset::Log log, dataset::Log::open(options.root_url));
  if (!options.is_dry_run) RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log));
  WithdrawalResult result;
  std::set<std::string> skipped_urls;
  FileSet withdrawn_files;
  RS_ASSIGN_OR_RETURN(auto targets,
                      plan_withdrawals(log, options, withdrawn_files, skipped_urls, result));
  JobCluster cluster(cluster_options, options.root_url, stop);
  // A job for which the command waits may commit further files that match.
  for (int round_count = 1; !targets.empty() && !options.is_dry_run; ++round_count) {
    if (!run_withdrawals(log, cluster, targets, stop.get_token(), result.sync)) break;
    add_withdrawn_files(targets, result.sources, withdrawn_files);
    auto next_targets = plan_withdrawals(log, options, withdrawn_files, skipped_urls, result);
    if (!next_targets.ok() || (round_count == kMaxRoundCount && !next_targets->empty())) {
      result.sync.partitions.back().status = make_error(
          StatusCode::kUnavailable, "further files may match --file by now; repeat the command{}",
          next_targets.ok() ? "" : ": " + get_message(next_targets.status()));
      break;
    }
    targets = *std::move(next_targets);
  }
  add_late_file_warnings(log.get_snapshot(), options, result.sync.warnings);
  const RetractionIndex retractions(log.get_snapshot());
  for (WithdrawnSource& source : result.sources) {
    source.is_withdrawn = is_withdrawn(retractions, dataset::get_source_key(source.id));
  }
  result.sync.root_url = options.root_url;
  result.sync.snapshot = log.get_snapshot();
  result.sync.ignores_pending_files = true;
  return result;
}

}  // namespace rangesort::sync
