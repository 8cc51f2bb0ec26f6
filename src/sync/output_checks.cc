#include "sync/output_checks.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "base/parallel.h"
#include "base/random_number.h"
#include "base/threads.h"
#include "dataset/partition_order.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "output/record_stream.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

using proto::PendingFile;

// The unit of verification. A repeated check of damage reads this much.
constexpr uint64_t kSliceBytes = 16 * kMiB;
// Each output holds its manifest in memory, and may make kStorageConcurrency requests.
constexpr size_t kOutputConcurrency = 4;
// About 1 TB, whose manifest has a few MB.
constexpr uint64_t kMaxSmallOutputRecordCount = 10'000'000'000;
constexpr size_t kRecentNightCount = 3;

// An output that cannot be read is damaged, unless the cause is temporary, or is this process's.
bool is_damage(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsInternal(status);
}

Status check_file_sizes(const std::string& url, const output::Manifest& manifest) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  // One listing replaces a request for each intact file.
  const Result<std::vector<storage::FileInfo>> listing = storage->list_files(url);
  RS_RETURN_IF_ERROR(keep_outage(listing.status()));
  absl::flat_hash_map<std::string, uint64_t> sizes_by_url;
  for (const storage::FileInfo& file : listing.value_or(std::vector<storage::FileInfo>())) {
    sizes_by_url[file.url] = file.size_bytes;
  }
  const auto check_file = [&](const auto& file) {
    const auto listed = sizes_by_url.find(storage::join_url(url, file.path));
    if (listed != sizes_by_url.end() && listed->second == file.size_bytes) return Status();
    return output::pin_listed_file(url, file.path, file.size_bytes).status();
  };
  for (const output::ManifestRange& range : manifest.ranges) {
    RS_RETURN_IF_ERROR(check_file(range));
    if (manifest.source_count <= 1) continue;
    RS_RETURN_IF_ERROR(check_file(output::ChecksumFile{
        range.sources.path,
        output::get_source_column_bytes(range.record_count, manifest.source_count)}));
  }
  for (const output::ChecksumFile& file : manifest.checksum_files) {
    RS_RETURN_IF_ERROR(check_file(file));
  }
  return {};
}

Status verify_slice(output::OutputFiles& files, uint64_t slice_index) {
  const output::Manifest& manifest = files.get_manifest();
  const uint64_t total_count = files.get_unit_start(manifest.ranges.size());
  const uint64_t count = divide_rounding_up(kSliceBytes, uint64_t{manifest.record_size});
  const output::RecordInterval positions{std::min(total_count, slice_index * count),
                                         std::min(total_count, (slice_index + 1) * count)};
  if (positions.get_count() == 0) return {};
  RS_RETURN_IF_ERROR(files.open_ranges(
      {files.get_range_start(files.find_unit_range_index(positions.begin)),
       files.get_range_start(files.find_unit_range_index(positions.end - 1) + 1)}));
  output::RecordStream stream(files, positions, kSliceBytes, /*checks_last_file=*/false);
  while (true) {
    RS_ASSIGN_OR_RETURN(const output::RecordChunk chunk, stream.read_chunk());
    if (chunk.records.empty()) return {};
  }
}

// Verifies the slices that hold these bytes of the output's records.
Status verify_bytes(output::OutputFiles& files, uint64_t offset_bytes, uint64_t size_bytes,
                    const std::stop_token& stop_token, CheckedOutput& output) {
  for (uint64_t index = offset_bytes / kSliceBytes;
       index * kSliceBytes < offset_bytes + size_bytes && !stop_token.stop_requested(); ++index) {
    Status status = verify_slice(files, index);
    if (is_damage(status)) output.damaged_slice_index = index;
    RS_RETURN_IF_ERROR(status);
  }
  return {};
}

Status check_metadata(const std::string& root_url, const OutputCheckOptions& options,
                      const std::stop_token& stop_token, CheckedOutput& output) {
  const std::string url = storage::join_url(root_url, output.entry.path());
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_manifest(url));
  if (manifest.job_id != output.entry.job_id()) {
    return make_path_error(StatusCode::kDataLoss, url,
                           "output={} has job_id={}, but the dataset's log has job_id={}", url,
                           manifest.job_id, output.entry.job_id());
  }
  // Its commit has just compared a listing of the store, which takes a request for 1,000 files.
  // That listing may be hours old if the command has run another job.
  const bool is_just_listed = is_s3_url(url) && !output.has_damage_entry &&
                              options.verified_job_ids.size() == 1 &&
                              options.verified_job_ids.contains(output.entry.job_id());
  if (!is_just_listed) RS_RETURN_IF_ERROR(check_file_sizes(url, manifest));
  output::OutputFiles files(url, manifest);
  if (output.damaged_slice_index) {
    RS_RETURN_IF_ERROR(verify_slice(files, *output.damaged_slice_index));
  }
  output.damaged_slice_index.reset();
  for (size_t index = 0; options.is_suspect_range && index < manifest.ranges.size(); ++index) {
    const output::ManifestRange& range = manifest.ranges[index];
    if (!options.is_suspect_range(storage::join_url(url, range.path))) continue;
    RS_RETURN_IF_ERROR(verify_bytes(files, files.get_unit_start(index) * manifest.record_size,
                                    manifest.count_units(range) * manifest.record_size, stop_token,
                                    output));
  }
  if (options.verified_job_ids.contains(output.entry.job_id())) return {};
  const uint64_t size_bytes = files.get_unit_start(manifest.ranges.size()) * manifest.record_size;
  if (options.fully_read_paths.contains(output.entry.path())) {
    output.is_fully_read = true;
    return verify_bytes(files, 0, size_bytes, stop_token, output);
  }
  output.size_bytes = size_bytes;
  return {};
}

Status verify_share(const std::string& root_url, uint64_t offset_bytes, uint64_t size_bytes,
                    const std::stop_token& stop_token, CheckedOutput& output) {
  const std::string url = storage::join_url(root_url, output.entry.path());
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_manifest(url));
  output::OutputFiles files(url, manifest);
  return verify_bytes(files, offset_bytes, size_bytes, stop_token, output);
}

// The outputs form a ring, so that each byte is equally likely to be read.
void verify_random_share(const std::string& root_url, uint64_t share_bytes,
                         const std::stop_token& stop_token, std::span<CheckedOutput> outputs) {
  uint64_t total_bytes = 0;
  for (const CheckedOutput& output : outputs) total_bytes += output.size_bytes;
  if (total_bytes == 0) return;
  uint64_t skipped_bytes = share_bytes < total_bytes ? generate_random_number() % total_bytes : 0;
  uint64_t remaining_bytes = std::min(share_bytes, total_bytes);
  for (size_t index = 0; remaining_bytes > 0; index = (index + 1) % outputs.size()) {
    CheckedOutput& output = outputs[index];
    const uint64_t offset_bytes = std::min(skipped_bytes, output.size_bytes);
    const uint64_t size_bytes = std::min(remaining_bytes, output.size_bytes - offset_bytes);
    skipped_bytes -= offset_bytes;
    remaining_bytes -= size_bytes;
    if (size_bytes == 0 || !output.status.ok()) continue;
    output.status = verify_share(root_url, offset_bytes, size_bytes, stop_token, output);
  }
}

std::vector<CheckedOutput> list_outputs(const proto::DatasetSnapshot& snapshot,
                                        const std::set<std::string>& partition_names) {
  std::vector<CheckedOutput> outputs;
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (!partition_names.contains(partition.name())) continue;
    for (const proto::DatasetOutput& entry : partition.outputs()) {
      CheckedOutput& output = outputs.emplace_back(CheckedOutput{partition.name(), entry});
      for (const PendingFile& pending : partition.pending_files()) {
        if (pending.file().url() != entry.path()) continue;
        output.has_damage_entry |= pending.reason() == PendingFile::DAMAGED;
        if (pending.has_slice_index()) output.damaged_slice_index = pending.slice_index();
      }
    }
  }
  return outputs;
}

// Another writer may have retired an output, and deleted it, during its check.
bool is_live(const proto::DatasetSnapshot& head, const CheckedOutput& output) {
  const proto::DatasetOutput* const live = dataset::find_live_output(
      *dataset::find_partition(head, output.partition_name), output.entry.path());
  return live != nullptr && live->commit_version() == output.entry.commit_version();
}

dataset::Changes describe_damage(const proto::DatasetSnapshot& head,
                                 std::span<const CheckedOutput> outputs) {
  dataset::Changes changes;
  for (const CheckedOutput& output : outputs) {
    const bool is_damaged = is_damage(output.status);
    if (!is_live(head, output) || (!is_damaged && !output.status.ok())) continue;
    const proto::Partition& partition = *dataset::find_partition(head, output.partition_name);
    std::vector<PendingFile> entries;
    std::ranges::copy_if(partition.pending_files(), std::back_inserter(entries),
                         [&](const PendingFile& pending) {
                           return pending.reason() != PendingFile::DAMAGED ||
                                  pending.file().url() != output.entry.path();
                         });
    if (is_damaged) {
      PendingFile& entry = entries.emplace_back(dataset::make_pending_url(
          output.entry.path(), PendingFile::DAMAGED, get_message(output.status)));
      if (output.damaged_slice_index) entry.set_slice_index(*output.damaged_slice_index);
    }
    proto::PendingChange change = dataset::make_pending_change(partition, entries);
    if (!dataset::is_empty_change(change)) {
      *changes.emplace_back().mutable_pending() = std::move(change);
    }
  }
  return changes;
}

void check_each_output(const std::string& root_url, const OutputCheckOptions& options,
                       const std::stop_token& stop_token, std::span<CheckedOutput> outputs) {
  uint64_t max_record_count = 0;
  for (const CheckedOutput& output : outputs) {
    max_record_count = std::max(max_record_count, output.entry.totals().record_count());
  }
  const bool reads_only_small_manifests = is_s3_url(root_url) && options.fully_read_paths.empty() &&
                                          !options.is_suspect_range &&
                                          max_record_count <= kMaxSmallOutputRecordCount;
  run_in_parallel(outputs.size(),
                  reads_only_small_manifests ? kStorageConcurrency : kOutputConcurrency,
                  [&](size_t index, size_t) {
                    CheckedOutput& output = outputs[index];
                    output.status = stop_token.stop_requested()
                                        ? absl::UnavailableError("the command was interrupted")
                                        : check_metadata(root_url, options, stop_token, output);
                    return Status();
                  })
      .IgnoreError();
}

// Returns null if the early check has met an outage, or has not read all that `options` demand.
// Only a new check ends an entry of damage, which another writer may have added since.
const CheckedOutput* find_early_result(std::span<const CheckedOutput> early_outputs,
                                       const OutputCheckOptions& options,
                                       const CheckedOutput& output) {
  const auto early = std::ranges::find_if(early_outputs, [&](const CheckedOutput& other) {
    return other.entry.path() == output.entry.path() &&
           other.entry.commit_version() == output.entry.commit_version();
  });
  if (early == early_outputs.end()) return nullptr;
  const bool lacks_read =
      options.fully_read_paths.contains(output.entry.path()) && !early->is_fully_read;
  return is_damage(early->status) || (early->status.ok() && !lacks_read && !output.has_damage_entry)
             ? &*early
             : nullptr;
}

}  // namespace

EarlyOutputCheck::EarlyOutputCheck(const dataset::Log& log, OutputCheckOptions options,
                                   const std::stop_token& stop_token)
    : outputs_(list_outputs(log.get_snapshot(), options.partition_names)) {
  if (outputs_.empty()) return;
  thread_ = start_thread([this, root_url = log.get_root_url(), options = std::move(options),
                          stop_token](const std::stop_token& own_token) {
    std::stop_source stop;
    const auto request_stop = [&] { stop.request_stop(); };
    const std::stop_callback own_callback(own_token, request_stop);
    const std::stop_callback command_callback(stop_token, request_stop);
    check_each_output(root_url, options, stop.get_token(), outputs_);
    verify_random_share(root_url, options.verified_bytes, stop.get_token(), outputs_);
  });
}

std::vector<CheckedOutput> EarlyOutputCheck::wait_for_outputs() && {
  if (thread_.joinable()) thread_.join();
  return std::move(outputs_);
}

Result<std::map<std::string, Status>> check_outputs(dataset::Log& log,
                                                    const OutputCheckOptions& options,
                                                    const std::stop_token& stop_token,
                                                    std::span<const CheckedOutput> early_outputs) {
  const std::string& root_url = log.get_root_url();
  std::vector<CheckedOutput> outputs;
  std::vector<CheckedOutput> checked_outputs;
  for (CheckedOutput& output : list_outputs(log.get_snapshot(), options.partition_names)) {
    const CheckedOutput* const early = find_early_result(early_outputs, options, output);
    (early != nullptr ? checked_outputs : outputs).push_back(early != nullptr ? *early : output);
  }
  check_each_output(root_url, options, stop_token, outputs);
  if (checked_outputs.empty()) {
    verify_random_share(root_url, options.verified_bytes, stop_token, outputs);
  }
  outputs.insert(outputs.begin(), checked_outputs.begin(), checked_outputs.end());
  const bool has_damage = std::ranges::any_of(outputs, is_damage, &CheckedOutput::status);
  if (has_damage) RS_RETURN_IF_ERROR(log.refresh());
  if (options.records_damage && !describe_damage(log.get_snapshot(), outputs).empty()) {
    RS_RETURN_IF_ERROR(log.append(
        [&](const proto::DatasetSnapshot& head) { return describe_damage(head, outputs); }));
  }
  std::map<std::string, Status> errors;
  for (const CheckedOutput& output : outputs) {
    if ((is_damage(output.status) || absl::IsUnavailable(output.status)) &&
        is_live(log.get_snapshot(), output)) {
      errors.emplace(output.partition_name, output.status);
    }
  }
  return errors;
}

std::set<std::string> list_recent_outputs(const proto::DatasetSnapshot& snapshot,
                                          const std::string& night_name) {
  std::set<std::string> paths;
  const proto::Partition* const night = dataset::find_partition(snapshot, night_name);
  if (night == nullptr) return paths;
  for (const proto::DatasetOutput& output : night->outputs()) paths.insert(output.path());
  std::vector<const proto::Partition*> earlier = dataset::list_ordered_partitions(snapshot);
  earlier.erase(std::ranges::find(earlier, night), earlier.end());
  std::erase_if(earlier, [&](const auto* other) { return other->series() != night->series(); });
  for (const auto* other : std::span(earlier).last(std::min(earlier.size(), kRecentNightCount))) {
    for (int index = 1; index < other->outputs_size(); ++index) {
      paths.insert(other->outputs(index).path());
    }
  }
  return paths;
}

}  // namespace rangesort::sync
