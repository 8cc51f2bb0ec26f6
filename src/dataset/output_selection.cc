#include "dataset/output_selection.h"

#include <algorithm>

#include "base/fault_injection.h"
#include "base/late_output.h"
#include "base/shell_quoting.h"
#include "base/units.h"
#include "dataset/input_owner.h"
#include "dataset/name_patterns.h"
#include "dataset/output_search.h"
#include "dataset/partition_format.h"
#include "dataset/partition_order.h"
#include "dataset/pending_report.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "input/file_names.h"
#include "output/pinned_url.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

// A rebuild of a deleted output reuses its path, so the last entry with `path` is the newest.
const proto::RetiredOutput* find_retired_output(const proto::Partition& partition,
                                                std::string_view path) {
  const auto& outputs = partition.retired_outputs();
  const auto retired = std::find_if(outputs.rbegin(), outputs.rend(), [&](const auto& candidate) {
    return candidate.output().path() == path;
  });
  return retired == outputs.rend() ? nullptr : &*retired;
}

// A partition without live records may have the format of a file that was withdrawn.
void drop_unmergeable_empty_outputs(SelectedOutputs& outputs) {
  const auto with_records = std::ranges::find_if(
      outputs, [](const SelectedOutput& output) { return has_live_records(*output.partition); });
  if (outputs.empty()) return;
  const proto::JobRequest& request =
      (with_records == outputs.end() ? outputs.back() : *with_records).partition->request();
  std::erase_if(outputs, [&](const SelectedOutput& output) {
    return !has_live_records(*output.partition) &&
           !can_merge_formats(output.partition->request(), request);
  });
}

// Such a partition may be a mistyped date. It is no gap until a later one of its series has files.
bool is_given_up_beyond_end(const proto::DatasetSnapshot& snapshot,
                            const proto::Partition& partition) {
  if (!is_given_up(partition) || has_had_files(partition)) return false;
  const std::vector<const proto::Partition*> partitions = list_ordered_partitions(snapshot);
  return std::none_of(std::ranges::find(partitions, &partition), partitions.end(),
                      [&](const proto::Partition* later) {
                        return later->series() == partition.series() && has_had_files(*later);
                      });
}

}  // namespace

SelectionWarning make_unlogged_warning(const std::string& root_url, const std::string& output_url) {
  return {"output=" + output_url,
          fmt::format("output={} is left out: dataset={} has not committed it; run `dataset sync`, "
                      "or move it",
                      output_url, root_url),
          /*is_omission=*/true, output_url};
}

const proto::DatasetOutput* find_successor(const proto::Partition& partition,
                                           std::string_view path) {
  for (int step = 0; step <= partition.retired_outputs_size(); ++step) {
    if (const proto::DatasetOutput* live = find_live_output(partition, path)) return live;
    const proto::RetiredOutput* retired = find_retired_output(partition, path);
    if (retired == nullptr) break;
    path = retired->successor_path();
  }
  return nullptr;
}

Result<OutputSelection> OutputSelection::open(const std::string& root_url,
                                              const std::optional<VersionName>& version) {
  RS_ASSIGN_OR_RETURN(Log log, Log::open(root_url));
  return open(std::move(log), version);
}

Result<OutputSelection> OutputSelection::open(Log log, const std::optional<VersionName>& version) {
  RS_ASSIGN_OR_RETURN(const uint64_t number, resolve_version(log, version));
  std::optional<proto::DatasetSnapshot> earlier_snapshot;
  if (number != log.get_snapshot().version()) {
    RS_ASSIGN_OR_RETURN(earlier_snapshot, log.read_snapshot(number));
  }
  RS_RETURN_IF_ERROR(inject_fault("read.after_snapshot", log.get_root_url()));
  return OutputSelection(std::move(log), std::move(earlier_snapshot));
}

Result<std::optional<SelectedOutputs>> OutputSelection::select_partitions(const std::string& glob) {
  RS_RETURN_IF_ERROR(check_partition_glob(get_snapshot(), glob));
  return select_if(glob.empty(),
                   [glob](const std::string& name) { return matches_partition(glob, name); });
}

Result<std::optional<SelectedOutputs>> OutputSelection::select_partition(const std::string& name) {
  return select_if(false, [name](const std::string& other_name) { return other_name == name; });
}

Result<std::optional<SelectedOutputs>> OutputSelection::select_matches(const std::string& pattern) {
  return select_if(pattern.empty(), [pattern](const std::string& name) {
    return pattern.empty() || input::is_matched_by_glob(pattern, name);
  });
}

Result<std::optional<SelectedOutputs>> OutputSelection::select_if(bool selects_all,
                                                                  const NamePredicate& is_match) {
  SelectedOutputs outputs;
  const proto::Partition* expired_partition = nullptr;
  bool has_match = false;
  for (const proto::Partition* const ordered : list_ordered_partitions(get_snapshot())) {
    const proto::Partition& partition = *ordered;
    if (!is_match(partition.name())) continue;
    if (partition.is_expired()) expired_partition = &partition;
    has_match |= !partition.is_expired();
    if (!partition.is_expired() || !selects_all) paths_by_partition_[partition.name()];
    for (const proto::DatasetOutput& entry : partition.outputs()) {
      RS_RETURN_IF_ERROR(add_output(partition, entry, outputs));
    }
  }
  drop_unmergeable_empty_outputs(outputs);
  if (has_match) {
    has_selected_root_ |= selects_all;
    name_predicates_.push_back(is_match);
    return outputs;
  }
  if (expired_partition != nullptr) return make_expired_error(*expired_partition);
  return std::nullopt;
}

Result<std::optional<SelectedOutputs>> OutputSelection::select_path(const std::string& path) {
  for (const proto::Partition& partition : get_snapshot().partitions()) {
    if (const proto::DatasetOutput* entry = find_successor(partition, path)) {
      SelectedOutputs outputs;
      RS_RETURN_IF_ERROR(add_output(partition, *entry, outputs));
      return outputs;
    }
    if (find_retired_output(partition, path) != nullptr) return make_expired_error(partition);
  }
  return select_matches(path);
}

std::vector<const proto::Partition*> OutputSelection::list_partitions() const {
  std::vector<const proto::Partition*> partitions = list_ordered_partitions(get_snapshot());
  std::erase_if(partitions, [&](const proto::Partition* partition) {
    return !paths_by_partition_.contains(partition->name());
  });
  return partitions;
}

std::vector<SelectionWarning> OutputSelection::list_warnings() const {
  std::vector<SelectionWarning> warnings;
  for (const std::string& url : unlogged_urls_) {
    warnings.push_back(make_unlogged_warning(log_.get_root_url(), url));
  }
  for (const proto::Partition* partition : list_partitions()) {
    if (has_selected_root_ && is_given_up_beyond_end(get_snapshot(), *partition)) continue;
    std::vector<std::string> problems =
        describe_problems(log_.get_root_url(), get_snapshot(), *partition);
    if (partition->is_expired()) problems.emplace_back("it has expired, and is left out");
    for (const proto::DatasetOutput& entry : partition->outputs()) {
      if (paths_by_partition_.at(partition->name()).contains(entry.path()) ||
          get_live_totals(entry).record_count() == 0)
        continue;
      problems.push_back(fmt::format("its output={} is left out; read the root with --partition",
                                     storage::join_url(log_.get_root_url(), entry.path())));
    }
    const std::string subject = "partition=" + partition->name();
    for (const std::string& problem : problems) {
      warnings.push_back({subject,
                          fmt::format("dataset={} {}: {}", log_.get_root_url(), subject, problem),
                          paths_by_partition_.at(partition->name()).empty()});
    }
  }
  return warnings;
}

Status OutputSelection::find_unlogged_outputs() {
  unlogged_urls_.clear();
  if (earlier_snapshot_ || paths_by_partition_.empty()) return {};
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> paths, dataset::find_unlogged_outputs(log_));
  for (const std::string& path : paths) {
    const std::string name(get_first_output_url(path));
    const auto has_name = [&](const NamePredicate& is_match) { return is_match(name); };
    if (paths_by_partition_.contains(name) || std::ranges::any_of(name_predicates_, has_name)) {
      unlogged_urls_.push_back(storage::join_url(log_.get_root_url(), path));
    }
  }
  return {};
}

bool OutputSelection::has_distinct_sources() const {
  const auto is_duplicated = [](const proto::PendingFile& file) {
    return file.reason() == proto::PendingFile::DUPLICATED && !file.is_acknowledged();
  };
  std::vector<const proto::Partition*> partitions = list_partitions();
  std::erase_if(partitions, [](const auto* partition) { return partition->outputs().empty(); });
  const bool has_dataset_scope = get_snapshot().settings().identity_scope() == proto::SCOPE_DATASET;
  return std::ranges::none_of(partitions, [&](const proto::Partition* partition) {
    const bool is_independent =
        partitions.size() > 1 && ((partition->has_own_sources() && has_dataset_scope) ||
                                  partition->series() != partitions[0]->series());
    return is_independent || std::ranges::any_of(partition->pending_files(), is_duplicated);
  });
}

std::string OutputSelection::format_pinned_url(const SelectedOutput& output) const {
  return output::join_pinned_url(
      {output.url, output::format_pin(output.entry->job_id(), output.entry->commit_unix_ms()),
       get_snapshot().version()});
}

Result<output::Manifest> OutputSelection::read_manifest(const SelectedOutput& output) const {
  Result<output::Manifest> manifest = output::read_manifest(output.url);
  if (absl::IsNotFound(manifest.status())) {
    return make_path_error(StatusCode::kDataLoss, output.url,
                           "output={} is in version={} of the dataset, but was deleted: restore "
                           "it, or run `dataset sync --rebuild {}` or `dataset expire`",
                           output.url, get_snapshot().version(),
                           quote_argument(escape_glob(output.partition->name())));
  }
  RS_RETURN_IF_ERROR(manifest.status());
  RS_RETURN_IF_ERROR(check_manifest(output, *manifest));
  manifest->retracted_sources = list_retracted_sources(*output.entry);
  return manifest;
}

Status check_manifest(const SelectedOutput& output, const output::Manifest& manifest) {
  const proto::DatasetOutput& entry = *output.entry;
  if (manifest.job_id == entry.job_id() && manifest.commit_unix_ms == entry.commit_unix_ms() &&
      manifest.record_count == entry.totals().record_count() &&
      manifest.checksum == entry.totals().checksum() &&
      (entry.source_column().spans().empty() ||
       (manifest.source_count == count_sources(entry.source_column()) &&
        output::sum_source_checksums(manifest) == entry.source_column().checksum()))) {
    return {};
  }
  const auto describe = [](const std::string& job_id, int64_t unix_ms, uint64_t record_count,
                           uint64_t checksum) {
    return fmt::format("job_id={}@{}, record_count={} and checksum={:016x}", job_id,
                       format_timestamp(unix_ms), record_count, checksum);
  };
  return make_path_error(
      StatusCode::kDataLoss, output.url,
      "output={} was replaced: its manifest has {}, but the dataset's log has {}", output.url,
      describe(manifest.job_id, manifest.commit_unix_ms, manifest.record_count, manifest.checksum),
      describe(entry.job_id(), entry.commit_unix_ms(), entry.totals().record_count(),
               entry.totals().checksum()));
}

Status OutputSelection::explain_error(const Status& error) const {
  if (!absl::IsDataLoss(error) && !absl::IsFailedPrecondition(error)) return error;
  Status status = check_retention();
  return absl::IsFailedPrecondition(status) ? status : error;
}

Status OutputSelection::check_retention() const {
  Log log = log_;
  RS_RETURN_IF_ERROR(log.refresh());
  for (const proto::Partition* partition : list_partitions()) {
    for (const std::string& path : paths_by_partition_.at(partition->name())) {
      RS_RETURN_IF_ERROR(
          check_retained(log.get_snapshot(), *partition, *find_live_output(*partition, path)));
    }
  }
  return {};
}

Status OutputSelection::add_output(const proto::Partition& partition,
                                   const proto::DatasetOutput& entry, SelectedOutputs& outputs) {
  RS_RETURN_IF_ERROR(check_retained(log_.get_snapshot(), partition, entry));
  if (paths_by_partition_[partition.name()].insert(entry.path()).second) {
    outputs.push_back({storage::join_url(log_.get_root_url(), entry.path()), &partition, &entry});
  }
  return {};
}

Status OutputSelection::check_retained(const proto::DatasetSnapshot& head,
                                       const proto::Partition& partition,
                                       const proto::DatasetOutput& entry) const {
  for (const auto& retired : find_partition(head, partition.name())->retired_outputs()) {
    if (retired.state() == proto::RetiredOutput::RETAINED ||
        retired.output().path() != entry.path() ||
        retired.output().commit_version() != entry.commit_version()) {
      continue;
    }
    const std::string url = storage::join_url(log_.get_root_url(), entry.path());
    return make_path_error(
        StatusCode::kFailedPrecondition, url,
        "version={} of dataset={} can no longer be read: its output={} was {} in version={}, and "
        "has been vacuumed or deleted",
        get_snapshot().version(), log_.get_root_url(), url,
        retired.successor_path().empty() ? "expired" : "superseded", retired.retire_version());
  }
  return {};
}

Status OutputSelection::make_expired_error(const proto::Partition& partition) const {
  return make_path_error(StatusCode::kFailedPrecondition, log_.get_root_url(),
                         "partition={} of dataset={} has expired", partition.name(),
                         log_.get_root_url());
}

}  // namespace rangesort::dataset
