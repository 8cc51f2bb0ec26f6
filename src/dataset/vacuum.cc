#include "dataset/vacuum.h"

#include <unistd.h>

#include <set>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/units.h"
#include "dataset/lease.h"
#include "dataset/metadata_files.h"
#include "dataset/snapshot.h"
#include "output/listed_files.h"
#include "storage/gateway_reply.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using proto::RetiredOutput;
using OutputPredicate = std::function<bool(const RetiredOutput&)>;

// Returns the changes that advance the selected outputs to the state after `state`.
Changes advance_outputs(const proto::DatasetSnapshot& snapshot, RetiredOutput::State state,
                        const OutputPredicate& is_selected) {
  Changes changes;
  for (const proto::Partition& partition : snapshot.partitions()) {
    proto::Vacuum vacuum;
    auto& paths = state == RetiredOutput::RETAINED ? *vacuum.mutable_released_paths()
                                                   : *vacuum.mutable_deleted_paths();
    for (const RetiredOutput& retired : partition.retired_outputs()) {
      if (retired.state() == state && is_selected(retired)) *paths.Add() = retired.output().path();
    }
    if (paths.empty()) continue;
    vacuum.set_partition(partition.name());
    *changes.emplace_back().mutable_vacuum() = std::move(vacuum);
  }
  return changes;
}

// The manifest goes last, so that a repeat knows the files. Until then a reader finds files
// missing, and fails. Other files in the directory stay, and so does another job's output.
Status delete_output(const Log& log, const proto::DatasetOutput& retired) {
  storage::OutputStorage& storage = log.get_storage();
  const std::string output_url = storage::join_url(log.get_root_url(), retired.path());
  const Result<output::Manifest> manifest = output::read_manifest(storage, output_url);
  if (storage::is_gateway_reply_error(manifest.status())) {
    return change_error_code(manifest.status(), StatusCode::kUnavailable);
  }
  RS_RETURN_IF_ERROR(storage::ignore_not_found(manifest.status()));
  if (manifest.ok() && manifest->job_id == retired.job_id()) {
    const std::vector<std::string> urls = output::list_file_urls(output_url, *manifest);
    RS_RETURN_IF_ERROR(run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) {
      RS_RETURN_IF_ERROR(inject_fault("vacuum.delete", urls[index]));
      return storage.delete_file(urls[index]);
    }));
    RS_RETURN_IF_ERROR(storage.delete_file(storage::join_url(output_url, output::kManifestName)));
  }
  if (is_s3_url(output_url)) {
    return storage.delete_file(storage::join_url(output_url, kSupersededMarkerName));
  }
  ::rmdir(output_url.c_str());  // Fails unless it is empty.
  return {};
}

}  // namespace

Result<std::vector<std::string>> vacuum_outputs(Log& log, int64_t retention_ms, bool is_dry_run) {
  const int64_t now_unix_ms = get_unix_ms();
  const auto is_unneeded = [&](const RetiredOutput& retired) {
    return (retention_ms == 0 || retired.retire_unix_ms() + retention_ms <= now_unix_ms) &&
           find_protecting_tag(log.get_snapshot(), retired) == nullptr &&
           !is_being_compacted(log.get_snapshot(), retired.output().path());
  };
  if (!is_dry_run) {
    RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) {
      return advance_outputs(head, RetiredOutput::RETAINED, is_unneeded);
    }));
    RS_RETURN_IF_ERROR(log.sync_head());
  }
  std::set<std::string> paths;
  Status first_error;
  for (const proto::Partition& partition : log.get_snapshot().partitions()) {
    for (const RetiredOutput& retired : partition.retired_outputs()) {
      const bool would_release =
          is_dry_run && retired.state() == RetiredOutput::RETAINED && is_unneeded(retired);
      if (retired.state() != RetiredOutput::RELEASED && !would_release) continue;
      const Status status = is_dry_run ? Status() : delete_output(log, retired.output());
      if (status.ok()) paths.insert(retired.output().path());
      first_error.Update(status);
    }
  }
  if (!is_dry_run) {
    RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) {
      return advance_outputs(head, RetiredOutput::RELEASED, [&](const RetiredOutput& retired) {
        return paths.contains(retired.output().path());
      });
    }));
    first_error.Update(delete_ended_leases(log));
  }
  RS_RETURN_IF_ERROR(first_error);
  return std::vector<std::string>(paths.begin(), paths.end());
}

}  // namespace rangesort::dataset
