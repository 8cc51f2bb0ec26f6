#include "dataset/vacuum.h"

#include <unistd.h>

#include <set>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/units.h"
#include "dataset/adoption_markers.h"
#include "dataset/lease.h"
#include "dataset/snapshot.h"
#include "dataset/source_table.h"
#include "dataset/stale_outputs.h"
#include "output/listed_files.h"
#include "storage/gateway_reply.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using proto::RetiredOutput;
using OutputPredicate = std::function<bool(const proto::Partition&, const RetiredOutput&)>;

// Returns the changes that advance the selected outputs to the state after `state`.
Changes advance_outputs(const proto::DatasetSnapshot& snapshot, RetiredOutput::State state,
                        const OutputPredicate& is_selected) {
  Changes changes;
  for (const proto::Partition& partition : snapshot.partitions()) {
    proto::Vacuum vacuum;
    auto& paths = state == RetiredOutput::RETAINED ? *vacuum.mutable_released_paths()
                                                   : *vacuum.mutable_deleted_paths();
    for (const RetiredOutput& retired : partition.retired_outputs()) {
      if (retired.state() == state && is_selected(partition, retired))
        *paths.Add() = retired.output().path();
    }
    if (paths.empty()) continue;
    vacuum.set_partition(partition.name());
    *changes.emplace_back().mutable_vacuum() = std::move(vacuum);
  }
  return changes;
}

// Whether `retired` is of a rebuild that stands for a tagged version, from which an output was
// deleted. A change feed from that tag compares with it.
bool stands_for_tagged_output(const proto::DatasetSnapshot& snapshot,
                              const proto::Partition& partition, const RetiredOutput& retired) {
  return std::ranges::any_of(snapshot.tags(), [&](const proto::Tag& tag) {
    uint64_t version = tag.version();
    for (const RetiredOutput& other : partition.retired_outputs()) {
      if (other.state() != RetiredOutput::RETAINED && is_in_version(other, version)) {
        version = other.retire_version();
      }
    }
    return is_in_version(retired, version);
  });
}

// The manifest goes last, so that a repeat knows the files. Until then a reader finds files
// missing, and fails. Other files in the directory stay, and so does another job's output. Returns
// whether the output was there.
Result<bool> delete_output(const Log& log, const proto::DatasetOutput& retired) {
  storage::OutputStorage& storage = log.get_storage();
  const std::string output_url = storage::join_url(log.get_root_url(), retired.path());
  const Result<output::Manifest> manifest = output::read_manifest(storage, output_url);
  if (storage::is_gateway_reply_error(manifest.status())) {
    return change_error_code(manifest.status(), StatusCode::kUnavailable);
  }
  RS_RETURN_IF_ERROR(storage::ignore_not_found(manifest.status()));
  const bool is_present = manifest.ok() && manifest->job_id == retired.job_id() &&
                          manifest->commit_unix_ms == retired.commit_unix_ms();
  if (is_present) {
    const std::string manifest_url = storage::join_url(output_url, output::kManifestName);
    const std::vector<std::string> urls = output::list_file_urls(output_url, *manifest);
    std::set<std::string> directory_urls = {output_url};
    for (const std::string& url : urls) directory_urls.insert(storage::get_parent_url(url));
    for (const std::string& url : directory_urls) {
      const std::string link_path = find_link_below_root(log.get_root_url(), url);
      if (link_path.empty()) continue;
      return make_path_error(
          StatusCode::kFailedPrecondition, link_path,
          "output={} is no longer needed, but vacuum does not follow the symbolic "
          "link path={}; delete the output or the link yourself",
          output_url, link_path);
    }
    RS_RETURN_IF_ERROR(run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) {
      RS_RETURN_IF_ERROR(inject_fault("vacuum.delete", urls[index]));
      return storage.delete_file(urls[index]);
    }));
    // After a power loss, no file may be left without the manifest.
    RS_RETURN_IF_ERROR(storage::ignore_not_found(storage.sync_output(manifest_url)));
    RS_RETURN_IF_ERROR(storage.delete_file(manifest_url));
  }
  if (!find_link_below_root(log.get_root_url(), output_url).empty()) return is_present;
  RS_RETURN_IF_ERROR(delete_stale_marker(output_url));
  RS_RETURN_IF_ERROR(delete_adoption_marker(output_url));
  if (!is_s3_url(output_url)) ::rmdir(output_url.c_str());  // Fails unless it is empty.
  return is_present;
}

// On a file system, the output may have been on an absent mount, or back after a power loss.
bool may_have_returned(const Log& log, const RetiredOutput& retired) {
  const std::string url = storage::join_url(log.get_root_url(), retired.output().path());
  return retired.state() == RetiredOutput::DELETED && !is_s3_url(url) &&
         retired.successor_path() != retired.output().path() && ::access(url.c_str(), F_OK) == 0;
}

// On a full disk, the entry takes the space of indexes, which are recomputed from their tables.
Status append_to_full_disk(Log& log, const Log::ChangeBuilder& build_changes) {
  Status status = log.append(build_changes);
  for (const std::string& url : list_index_urls(log.get_root_url(), log.get_snapshot())) {
    if (!absl::IsResourceExhausted(status) || is_s3_url(url)) break;
    if (::unlink(url.c_str()) == 0) status = log.append(build_changes);
  }
  return status;
}

}  // namespace

Result<std::vector<std::string>> vacuum_outputs(Log& log, int64_t retention_ms, bool is_dry_run) {
  const int64_t now_unix_ms = get_unix_ms();
  const auto is_unneeded = [&](const proto::Partition& partition, const RetiredOutput& retired) {
    return (retention_ms == 0 || retired.retire_unix_ms() + retention_ms <= now_unix_ms) &&
           find_protecting_tag(log.get_snapshot(), retired) == nullptr &&
           !stands_for_tagged_output(log.get_snapshot(), partition, retired) &&
           !is_being_compacted(log.get_snapshot(), retired.output().path());
  };
  if (!is_dry_run) {
    RS_RETURN_IF_ERROR(append_to_full_disk(log, [&](const proto::DatasetSnapshot& head) {
      return advance_outputs(head, RetiredOutput::RETAINED, is_unneeded);
    }));
  }
  std::set<std::string> paths;
  Status first_error;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    for (const RetiredOutput& retired : partition.retired_outputs()) {
      const bool would_release = is_dry_run && retired.state() == RetiredOutput::RETAINED &&
                                 is_unneeded(partition, retired);
      const bool is_released = retired.state() == RetiredOutput::RELEASED || would_release;
      if (!is_released && (is_dry_run || !may_have_returned(log, retired))) continue;
      const Result<bool> was_present = is_dry_run ? true : delete_output(log, retired.output());
      if (was_present.ok() && (is_released || *was_present)) paths.insert(retired.output().path());
      first_error.Update(was_present.status());
    }
  }
  if (!is_dry_run) {
    RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) {
      return advance_outputs(head, RetiredOutput::RELEASED,
                             [&](const proto::Partition&, const RetiredOutput& retired) {
                               return paths.contains(retired.output().path());
                             });
    }));
    first_error.Update(delete_ended_leases(log));
    // They only take space, so a policy may keep them.
    first_error.Update(keep_outage(log.delete_old_checkpoints()));
    // Release 2.0 marked no adopted output, and no output on a file system.
    first_error.Update(mark_adopted_outputs(log));
    if (!is_s3_url(log.get_root_url())) {
      first_error.Update(mark_stale_outputs(log, log.get_snapshot(), {}));
    }
  }
  RS_RETURN_IF_ERROR(first_error);
  return std::vector<std::string>(paths.begin(), paths.end());
}

}  // namespace rangesort::dataset
