#include "coordinator/output_operation.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/fault_injection.h"
#include "base/file_version.h"
#include "base/parallel.h"
#include "base/runtime.h"
#include "base/units.h"
#include "coordinator/dataset_calls.h"
#include "coordinator/submission.h"
#include "dataset/job_input.h"
#include "input/duplicate_files.h"
#include "input/file_digest.h"
#include "input/input_listing.h"
#include "input/readable_head.h"
#include "input/size_estimate.h"
#include "input/uncovered_directories.h"
#include "output/checksum_staging.h"
#include "output/listed_files.h"
#include "output/manifest.h"
#include "output/pinned_url.h"
#include "output/publication.h"
#include "output/source_column.h"
#include "partition/mapped_input.h"
#include "proto/input_file.h"
#include "proto/output_file.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "proto/run_storage.h"
#include "scheduler/jobs/input_reconciliation.h"
#include "storage/object_storage.h"
#include "storage/run_directory.h"
#include "storage/url.h"

namespace rangesort::coordinator {
namespace {

using Kind = scheduler::OutputOperation::Kind;
using ManifestState = scheduler::OutputResult::Manifest;
using input::InputChanges;
using scheduler::OutputResult;

// No size predicts how long a listing takes, and a hung mount never ends it. After this long a
// kCheck returns, so that the job can report it, be cancelled or be suspended. The next one waits
// again.
constexpr std::chrono::seconds kListingWait{10};
// With more input files, two passes over them at once would raise the peak of memory.
constexpr size_t kMaxConcurrentPassFileCount = 5000;
// The number of keys that a store lists in one reply.
constexpr size_t kListingPageSize = 1000;

// A job that release 1.3 accepted with --exclude-sorted finishes with the files that it has pinned.
// Any other file may be in an excluded output.
void run_with_file_filter(const proto::JobRecord& job,
                          absl::FunctionRef<void(const input::FileFilter&)> list_input) {
  if (job.request().input_options().excluded_output_urls().empty()) {
    return run_with_dataset_filter(job.request(), list_input);
  }
  list_input([&job](std::vector<proto::InputFile>& files) {
    absl::flat_hash_set<std::string> pinned_urls;
    const proto::PinnedInputs inputs(job);
    for (const proto::InputFile& file : inputs.get_files()) pinned_urls.insert(file.url());
    std::erase_if(files, [&](const auto& file) { return !pinned_urls.contains(file.url()); });
    return absl::OkStatus();
  });
}

proto::InputSet pack_mapped_files(const proto::JobRecord& job) {
  proto::InputPacker packer;
  partition::visit_mapped_files(
      job, [&](uint32_t, proto::InputFile file) { packer.add_file(std::move(file)); });
  return std::move(packer).finish_set();
}

// Whether the job reads only outputs of a dataset's version, as an export does. That input gains no
// file and no correction, and each read of it is compared with the checksums of its manifests.
bool has_immutable_input(const proto::JobRequest& request) {
  return !request.has_dataset() &&
         std::ranges::all_of(request.input_urls(), output::has_pinned_version);
}

// Returns the pinned files of an immutable input, unless a listing has to explain a failed read.
std::optional<input::InputListing> try_reuse_listing(const proto::JobRecord& job) {
  if (!has_immutable_input(job.request()) || job.input_change_count() > 0) return std::nullopt;
  input::InputListing listing;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    if (!file.has_digest()) return std::nullopt;
    listing.files.push_back(file);
  }
  return listing;
}

Result<InputChanges> list_input_changes(const scheduler::OutputOperation& operation) {
  const proto::JobRecord& job = operation.job;
  const auto add_digests = [&job] {
    proto::JobRecord result;
    *result.mutable_request() = job.request();
    proto::set_input_set(result, pack_mapped_files(job));
    return result;
  };
  RS_RETURN_IF_ERROR(inject_fault("coordinator.late_files"));
  if (has_immutable_input(job.request())) return InputChanges();
  Result<InputChanges> changes;
  run_with_file_filter(job, [&](const input::FileFilter& filter_files) {
    changes =
        input::find_input_changes(job, filter_files, dataset::resolve_job_input,
                                  operation.lacks_digests ? std::function(add_digests) : nullptr);
  });
  return changes;
}

// A million files take up to minutes, which the event loop cannot spare.
Result<std::vector<std::string>> find_duplicate_urls(const proto::JobRecord& job) {
  // Versions take a fifth of the memory, and are compared only with a source that has no digest.
  const bool needs_versions =
      !std::ranges::all_of(job.provenance().inherited_sources(), &proto::SourceFile::has_digest);
  const proto::PinnedInputs inputs(job);
  std::vector<proto::SourceFile> sources;
  sources.reserve(inputs.get_count());
  std::vector<proto::SourceFile> ranges;  // Of earlier outputs.
  std::vector<proto::InputFile> unread_ranges;
  std::vector<std::string> urls;
  for (const proto::InputFile& file : inputs.get_files()) {
    if (file.has_sorted_range()) unread_ranges.push_back(file);
    if (!file.has_digest()) return urls;  // The job cannot be sealed yet.
    proto::SourceFile source = proto::make_source_file(file);
    if (!needs_versions) delete source.release_version();
    (file.sorted_output_url().empty() ? sources : ranges).push_back(std::move(source));
  }
  RS_RETURN_IF_ERROR(inject_fault("coordinator.duplicate_check"));
  if (!sources.empty()) {
    RS_ASSIGN_OR_RETURN(
        auto samples, input::sample_files(unread_ranges, proto::make_record_format(job.request())));
    for (Result<proto::SourceFile>& sample : samples) {
      if (sample.ok()) ranges.push_back(*std::move(sample));  // Otherwise a reduce fails.
    }
  }
  RS_ASSIGN_OR_RETURN(const std::vector<uint32_t> indexes,
                      input::find_duplicate_files(sources, job.provenance(),
                                                  job.request().input_options(), ranges));
  for (const uint32_t index : indexes) urls.push_back(sources[index].url());
  return urls;
}

OutputResult list_input(const proto::JobRecord& job) {
  const auto inspect_input = [&]() -> Result<input::InputListing> {
    RS_RETURN_IF_ERROR(inject_fault("coordinator.seal_listing"));
    if (auto listing = try_reuse_listing(job)) return *std::move(listing);
    Result<input::InputListing> result;
    run_with_file_filter(job, [&](const input::FileFilter& filter_files) {
      result = inspect_job_input(job.request(), {.job = &job, .filter_files = filter_files});
    });
    RS_ASSIGN_OR_RETURN(input::InputListing listing, std::move(result));
    // Only a changed input is planned again, and the seek tables of 4,000 files take 13 s to read.
    const scheduler::InputDifference difference(job, listing.files);
    if (difference.is_empty()) return listing;
    if (!job.request().input_options().excluded_output_urls().empty()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{}, and --exclude-sorted was removed in release 2.0: cancel the job, and "
                        "run `rangesort dataset sync` or rangesort-nightly",
                        get_message(difference.describe_first(job, listing.provenance)));
    }
    RS_RETURN_IF_ERROR(input::estimate_sizes(job.request(), listing.files));
    return listing;
  };
  Result<std::vector<std::string>> duplicate_urls;
  Result<input::InputListing> listing;
  const size_t thread_count =
      job.packed_inputs().file_count() > kMaxConcurrentPassFileCount ? 1 : 2;
  const Status status = run_in_parallel(2, thread_count, [&](size_t index, size_t) {
    if (index == 1) return (listing = inspect_input()).status();
    duplicate_urls = find_duplicate_urls(job);
    release_free_memory();
    // It samples the unread ranges. The scheduler repeats a listing after an outage.
    return keep_outage(duplicate_urls.status());
  });
  if (!status.ok()) return {.status = status};
  return {.listing = *std::move(listing), .duplicate_urls = std::move(duplicate_urls)};
}

OutputResult claim_input(const proto::JobRecord& job) {
  Result<dataset::ClaimResult> claim = claim_sources(job);
  if (!claim.ok()) return {.status = claim.status()};
  return {.dropped_urls = std::move(claim->dropped_urls),
          .has_nothing_to_publish = claim->is_committed};
}

Result<std::optional<output::Manifest>> find_manifest(storage::OutputStorage& storage,
                                                      const proto::JobRecord& job) {
  Result<output::Manifest> manifest = output::read_manifest(storage, job.request().output_url());
  if (absl::IsNotFound(manifest.status())) return std::nullopt;
  RS_RETURN_IF_ERROR(manifest.status());
  return *std::move(manifest);
}

// The output may be visible, so the scheduler has to repeat the operation and keep the decision.
OutputResult make_unknown_result(const Status& cause) {
  return {.status = change_error_code(cause, StatusCode::kUnavailable)};
}

// Whether `manifest` is that of the job's present ranges, and not of an earlier decision.
bool lists_accepted_files(const output::Manifest& manifest, const proto::JobRecord& job) {
  if (const auto listed = proto::omit_empty_ranges(job))
    return lists_accepted_files(manifest, *listed);
  const bool is_in_place = proto::is_published_in_place(job);
  // On POSIX a publisher has its own link to a file that the job has since lost.
  if (job.accepted_files().size() != manifest.ranges.size() &&
      (is_in_place || !job.commit_decided())) {
    return false;
  }
  return std::ranges::all_of(job.accepted_files(), [&](const auto& entry) {
    const auto& [index, file] = entry;
    if (index >= manifest.ranges.size()) return false;
    const output::ManifestRange& range = manifest.ranges[index];
    return range.record_count == file.record_count() && range.checksum == file.checksum() &&
           (!manifest.has_block_checksums() || range.block_digest == file.block_digest()) &&
           (!is_in_place ||
            storage::join_url(job.request().output_url(), range.path) == file.url());
  });
}

// On a store, a delayed request can create the manifest after a user has deleted its files.
Result<bool> has_listed_files(storage::OutputStorage& storage, const std::string& output_url,
                              const output::Manifest& manifest) {
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files, storage.list_files(output_url));
  return std::ranges::all_of(
      output::list_file_urls(output_url, manifest), [&](const std::string& url) {
        return std::ranges::binary_search(files, url, {}, &storage::FileInfo::url);
      });
}

// Returns whether `manifest` is the result of `job`, and if so makes the output durable. A job
// keeps its id when its input or its ranges change, and a stale publisher may still succeed.
OutputResult confirm_manifest(storage::OutputStorage& storage, const proto::JobRecord& job,
                              const output::Manifest& manifest) {
  OutputResult result{.manifest = ManifestState::kForeign, .foreign_job_id = manifest.job_id};
  if (manifest.job_id != job.job_id()) return result;
  const std::string& output_url = job.request().output_url();
  // A job that is released has no accepted files any more.
  if (job.has_commit_decided() && proto::is_unfinished(job.state())) {
    if (!lists_accepted_files(manifest, job)) return result;
    const Result<bool> is_complete =
        proto::is_published_in_place(job) ? has_listed_files(storage, output_url, manifest) : true;
    if (!is_complete.ok()) return make_unknown_result(is_complete.status());
    if (!*is_complete) return result;
  } else if (job.state() != proto::SUCCEEDED) {
    const Result<bool> is_complete = has_listed_files(storage, output_url, manifest);
    if (!is_complete.ok()) return {.status = is_complete.status()};
    if (!*is_complete) return result;
    auto published = output::read_published_job(storage, output_url);
    if (!published.ok()) return {.status = published.status()};
    if (!*published || (*published)->job_id() != job.job_id()) return result;
    result.published_job = *std::move(published);
  }
  return {.status = storage.sync_output(output_url),
          .manifest = ManifestState::kPublished,
          .published_job = std::move(result.published_job)};
}

// Returns kUnavailable if the staging directory's path shows a file server's bare mount point.
Status check_uncovered_staging(const proto::JobRecord& job) {
  if (job.accepted_files().empty()) {
    return input::check_uncovered_file(job.staging_url(), job.output_parent_version());
  }
  const proto::RangeFile& file = job.accepted_files().begin()->second;
  return input::check_uncovered_file(file.url(), file.version());
}

OutputResult prepare_staging(storage::OutputStorage& storage, const proto::JobRecord& job) {
  OutputResult result{.has_probed_checksums = job.request().trusts_upload_checksums()};
  const auto prepare_directory = [&]() -> Status {
    RS_RETURN_IF_ERROR(storage.prepare_directory(job.staging_url()));
    return result.has_probed_checksums ? storage.probe_upload_checksums(job.staging_url())
                                       : Status();
  };
  const auto find_publications = [&]() -> Status {
    RS_ASSIGN_OR_RETURN(result.retained_files, output::find_unlogged_publications(storage, job));
    return {};
  };
  Status status = run_concurrently({prepare_directory, find_publications});
  return status.ok() ? std::move(result) : OutputResult{.status = std::move(status)};
}

// Whether a staged file is as its reducer left it. `listed_files` are sorted by URL.
Result<bool> is_intact(storage::OutputStorage& storage, const proto::JobRecord& job,
                       std::span<const storage::FileInfo> listed_files,
                       const storage::FileInfo& expected) {
  const auto is_expected = [&](const storage::FileInfo& file) {
    return file.size_bytes == expected.size_bytes &&
           (job.has_commit_decided()
                ? storage::has_staged_version(file, expected.version)
                : is_same_version_across_hosts(expected.version, file.version));
  };
  const auto listed =
      std::ranges::lower_bound(listed_files, expected.url, {}, &storage::FileInfo::url);
  if (listed != listed_files.end() && listed->url == expected.url && is_expected(*listed)) {
    return true;
  }
  // A network file system may have served the listing from its cache.
  const Result<storage::FileInfo> file = storage.get_file_info(expected.url);
  if (!file.ok() && !absl::IsNotFound(file.status())) return file.status();
  return file.ok() && is_expected(*file);
}

Result<std::vector<uint32_t>> find_damaged_ranges(storage::OutputStorage& storage,
                                                  const proto::JobRecord& job,
                                                  std::span<const storage::FileInfo> files) {
  std::vector<uint32_t> damaged_indexes;
  for (const auto& [range_index, accepted] : job.accepted_files()) {
    RS_ASSIGN_OR_RETURN(
        bool is_range_intact,
        is_intact(storage, job, files,
                  {.url = accepted.url(),
                   .size_bytes = proto::get_range_file_bytes(job.request(), accepted),
                   .version = accepted.version()}));
    if (is_range_intact && accepted.has_block_checksums_url()) {
      const uint64_t size_bytes = output::get_checksum_bytes(accepted, job.request().record_size());
      RS_ASSIGN_OR_RETURN(is_range_intact,
                          is_intact(storage, job, files,
                                    {.url = accepted.block_checksums_url(),
                                     .size_bytes = size_bytes,
                                     .version = accepted.block_checksums_version()}));
      // Rangesort 1.1 logged no version, so only the content shows a replacement.
      if (is_range_intact && accepted.block_checksums_version().empty()) {
        Status status = output::verify_staged_checksums(storage, accepted, size_bytes);
        if (!status.ok() && !absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
        is_range_intact = status.ok();
      }
    }
    if (const proto::SourceColumnFile& column = accepted.sources();
        is_range_intact && !column.url().empty()) {
      RS_ASSIGN_OR_RETURN(is_range_intact,
                          is_intact(storage, job, files,
                                    {.url = column.url(),
                                     .size_bytes = output::get_source_column_bytes(
                                         column.record_count(), column.source_count()),
                                     .version = column.version()}));
    }
    if (!is_range_intact) damaged_indexes.push_back(range_index);
  }
  std::ranges::sort(damaged_indexes);
  return damaged_indexes;
}

// The cleanup is repeated with a whole listing, but not by a coordinator that stops with its job.
std::optional<std::vector<std::string>> list_unaccepted_urls(
    const proto::JobRecord& job, std::span<const storage::FileInfo> files) {
  if (files.size() <= kListingPageSize || job.request().stops_with_client()) return std::nullopt;
  absl::flat_hash_set<std::string_view> accepted_urls;
  for (const auto& [index, file] : job.accepted_files()) accepted_urls.insert(file.url());
  std::vector<std::string> urls;
  for (const storage::FileInfo& file : files) {
    if (!accepted_urls.contains(file.url)) urls.push_back(file.url);
  }
  return urls;
}

OutputResult check_output(storage::OutputStorage& storage, const proto::JobRecord& job) {
  std::vector<std::string_view> urls;
  for (const auto& [index, file] : job.accepted_files()) {
    urls.push_back(file.url());
    if (file.has_block_checksums_url()) urls.push_back(file.block_checksums_url());
    if (!file.sources().url().empty()) urls.push_back(file.sources().url());
  }
  const Result<std::vector<storage::FileInfo>> files =
      storage.list_staged_files(job.request().output_url(), job.staging_url(), urls);
  if (absl::IsAlreadyExists(files.status())) return {.manifest = ManifestState::kForeign};
  if (!files.ok()) return {.status = files.status()};
  Result<std::vector<uint32_t>> damaged_indexes = find_damaged_ranges(storage, job, *files);
  if (!damaged_indexes.ok()) return {.status = damaged_indexes.status()};
  return {.damaged_range_indexes = *std::move(damaged_indexes),
          .unaccepted_urls = list_unaccepted_urls(job, *files)};
}

bool is_publishable(const OutputResult& check) {
  return check.status.ok() && check.manifest == ManifestState::kAbsent &&
         check.damaged_range_indexes.empty();
}

// As check_output, but recognizes that an occupied output or missing staged files are the effect
// of a publication of this job that happened meanwhile.
OutputResult check_output_or_manifest(storage::OutputStorage& storage,
                                      const proto::JobRecord& job) {
  OutputResult check = check_output(storage, job);
  if (is_publishable(check)) return check;
  const Result<std::optional<output::Manifest>> manifest = find_manifest(storage, job);
  if (!manifest.ok()) return make_unknown_result(manifest.status());
  return *manifest ? confirm_manifest(storage, job, **manifest) : check;
}

// The permit comes first, so that a stale leader leaves none in an output that is finished. An
// abort of the job's transaction then deletes the permit, or is seen by the renewal.
OutputResult check_with_permit(storage::OutputStorage& storage, const proto::JobRecord& job,
                               const std::string& epoch_id) {
  const Result<std::optional<storage::FileInfo>> permit =
      storage.create_permit(job.staging_url(), epoch_id);
  OutputResult check = check_output_or_manifest(storage, job);
  if (!permit.ok()) return is_publishable(check) ? OutputResult{.status = permit.status()} : check;
  if (is_publishable(check)) {
    check.permit = *permit;
    check.status = renew_claim(job);
  } else if (*permit && check.status.ok()) {
    storage.delete_file((*permit)->url).IgnoreError();
  }
  return check;
}

OutputResult publish_output(storage::OutputStorage& storage,
                            const scheduler::OutputOperation& operation,
                            const std::string& epoch_id, int64_t now_unix_ms) {
  const proto::JobRecord& job = operation.job;
  // A map reports no head of a bad file. Without one, a merge only keeps a warning.
  std::optional<proto::JobRecord> described;
  if (!job.request().has_dataset() && !job.provenance().bad_files().empty()) {
    input::add_readable_heads(job.request(), /*needs_versions=*/true,
                              *described.emplace(job).mutable_provenance())
        .IgnoreError();
  }
  Result<storage::PublishRequest> request =
      output::make_publish_request(storage, described ? *described : job, epoch_id, now_unix_ms);
  if (!request.ok()) return {.status = request.status()};
  request->listing_expiry_time = operation.listing_expiry_time;
  request->permit = operation.permit;
  Status status = storage.publish(*request);
  if (status.ok()) return {.manifest = ManifestState::kPublished};
  OutputResult result = check_output_or_manifest(storage, job);
  // A stale leader may have stopped this publisher. The next check creates another permit.
  if (is_publishable(result) && absl::IsNotFound(status)) return make_unknown_result(status);
  // A request with an unknown outcome may still be applied, so only a manifest settles it.
  if (is_publishable(result) ||
      (absl::IsUnavailable(status) && result.manifest != ManifestState::kPublished)) {
    return {.status = std::move(status)};
  }
  return result;
}

// Returns the staged files of a published job, or at least those that its manifest does not list.
// After the check that found `unaccepted_urls`, only the publication has created any.
Result<std::vector<std::string>> list_staged_urls(storage::Storage& storage,
                                                  const scheduler::OutputOperation& operation) {
  std::vector<std::string_view> prefixes = {""};
  if (operation.unaccepted_urls) prefixes = {storage::kManifestMarkerPrefix, "_"};
  std::vector<std::vector<std::string>> listed_urls(prefixes.size());
  RS_RETURN_IF_ERROR(run_in_parallel(prefixes.size(), prefixes.size(), [&](size_t index, size_t) {
    const std::string prefix = storage::join_url(operation.job.staging_url(), prefixes[index]);
    return storage.list_keys({prefix}, [&](storage::FileInfo file) {
      listed_urls[index].push_back(std::move(file.url));
      return true;
    });
  }));
  std::vector<std::string> urls = operation.unaccepted_urls.value_or(std::vector<std::string>());
  for (auto& listed : listed_urls) std::ranges::move(listed, std::back_inserter(urls));
  return urls;
}

// The commit record decides what stays, because a user may have moved or replaced the manifest. A
// manifest can only retain more: a log that was lost or restored from a backup lacks the record.
// A dataset's log has every commit, so it overrides the record. `staged_urls` count only if
// `manifest` is the job's only publication, since they may have been listed before it was read.
OutputResult delete_unlisted_files(storage::OutputStorage& storage,
                                   const scheduler::OutputOperation& operation,
                                   const std::optional<output::Manifest>& manifest,
                                   std::optional<std::vector<std::string>> staged_urls) {
  const proto::JobRecord& job = operation.job;
  OutputResult result;
  if (manifest) result = confirm_manifest(storage, job, *manifest);
  if (!result.status.ok()) return result;
  absl::flat_hash_set<uint64_t> retained_hashes(job.committed_url_hashes().begin(),
                                                job.committed_url_hashes().end());
  const bool is_committed =
      !retained_hashes.empty() || result.manifest == ManifestState::kPublished;
  // Without a commit record or a manifest, any staged file may be a published one.
  if (!is_committed && job.state() == proto::SUCCEEDED && proto::is_published_in_place(job)) {
    return result;
  }
  const bool has_one_publication =
      result.manifest == ManifestState::kPublished && job.publication_index() == 0;
  if (!has_one_publication) staged_urls.reset();
  const Result<proto::RetainedFiles> unlogged = output::find_unlogged_publications(
      storage, job,
      manifest ? storage::join_url(job.request().output_url(), manifest->input_list_path) : "",
      staged_urls ? &*staged_urls : nullptr);
  if (!unlogged.ok()) return {.status = unlogged.status()};
  retained_hashes.insert(unlogged->url_hashes().begin(), unlogged->url_hashes().end());
  // Each commit decision may write its own metadata files; only the manifest names the valid ones.
  bool retains_metadata =
      job.retains_metadata() || (is_committed && proto::is_published_in_place(job) &&
                                 result.manifest != ManifestState::kPublished);
  if (!has_one_publication && (retains_metadata || !retained_hashes.empty())) {
    const Result<bool> is_uncommitted = has_only_uncommitted_files(job, manifest);
    if (!is_uncommitted.ok()) return {.status = is_uncommitted.status()};
    if (*is_uncommitted) {
      retained_hashes.clear();
      retains_metadata = false;
    }
  }
  if (manifest) {
    for (const std::string& url : output::list_file_urls(job.request().output_url(), *manifest)) {
      retained_hashes.insert(proto::hash_committed_url(url));
    }
  }
  if (operation.keeps_unfinished_marker && !manifest) {
    retained_hashes.insert(proto::hash_committed_url(
        storage::join_url(job.staging_url(), storage::kUnfinishedMarkerName)));
  }
  const auto is_retained = [&](const std::string& url) {
    return retained_hashes.contains(proto::hash_committed_url(url)) ||
           (retains_metadata && storage::get_base_name(url).starts_with('_'));
  };
  result.status = staged_urls
                      ? storage.delete_known_staging(job.staging_url(), *staged_urls, is_retained)
                      : storage.delete_staging(job.staging_url(), is_retained);
  return result;
}

// The abort comes first, because an open transaction retains the files of a decision.
OutputResult clean_up_job(storage::OutputStorage& storage,
                          const scheduler::OutputOperation& operation) {
  const proto::JobRecord& job = operation.job;
  Status status = inject_fault("coordinator.cleanup");
  if (operation.aborts_transaction) status.Update(abort_transaction(job));
  std::optional<output::Manifest> manifest;
  std::optional<std::vector<std::string>> staged_urls;
  const auto read_manifest = [&]() -> Status {
    RS_ASSIGN_OR_RETURN(manifest, find_manifest(storage, job));
    return {};
  };
  const auto list_staging = [&]() -> Status {
    if (job.state() != proto::SUCCEEDED || !proto::is_published_in_place(job)) return {};
    RS_ASSIGN_OR_RETURN(staged_urls, list_staged_urls(storage, operation));
    return {};
  };
  if (Status error = run_concurrently({read_manifest, list_staging}); !error.ok()) {
    return {.status = std::move(error)};
  }
  OutputResult result = delete_unlisted_files(storage, operation, manifest, std::move(staged_urls));
  result.status.Update(status);
  for (const std::string& url : proto::list_run_directory_urls(job)) {
    result.status.Update(storage::delete_run_directory(url));
  }
  return result;
}

// Returns `result` once no earlier publisher of the job can succeed, unless one was faster.
OutputResult stop_publishers(storage::OutputStorage& storage, const proto::JobRecord& job,
                             OutputResult result) {
  if (Status status = storage.stop_publishers(job.staging_url()); !status.ok()) {
    return {.status = std::move(status)};
  }
  const Result<std::optional<output::Manifest>> manifest = find_manifest(storage, job);
  if (!manifest.ok()) return {.status = manifest.status()};
  return *manifest ? confirm_manifest(storage, job, **manifest) : std::move(result);
}

OutputResult apply_operation(storage::OutputStorage& storage,
                             const scheduler::OutputOperation& operation,
                             const std::string& epoch_id, int64_t now_unix_ms) {
  const proto::JobRecord& job = operation.job;
  if (operation.kind == Kind::kListInput) return list_input(job);
  if (operation.kind == Kind::kClaim) return claim_input(job);
  // The first publication after a check finds a manifest by its own first request.
  if (operation.kind == Kind::kPublish && operation.listing_expiry_time &&
      proto::is_published_in_place(job)) {
    return publish_output(storage, operation, epoch_id, now_unix_ms);
  }
  if (operation.kind == Kind::kPrepare && proto::has_lost_decided_range(job)) {
    const Status status = storage.stop_publishers(job.staging_url());
    if (!status.ok()) return {.status = status};
  }
  const Result<std::optional<output::Manifest>> manifest = find_manifest(storage, job);
  if (!manifest.ok()) return {.status = manifest.status()};
  if (*manifest) return confirm_manifest(storage, job, **manifest);
  if (Status status = check_uncovered_staging(job); !status.ok())
    return {.status = std::move(status)};
  if (operation.kind == Kind::kPrepare) {
    // The job's cleanup deletes a file that remains.
    for (const std::string& url : operation.discarded_urls) storage.delete_file(url).IgnoreError();
    return prepare_staging(storage, job);
  }
  if (operation.kind == Kind::kCheck) return check_with_permit(storage, job, epoch_id);
  return publish_output(storage, operation, epoch_id, now_unix_ms);
}

}  // namespace

void add_mapped_digests(scheduler::OutputOperation& operation) {
  if (operation.kind == Kind::kCheck || !std::exchange(operation.lacks_digests, false)) return;
  proto::JobRecord& job = operation.job;
  proto::set_input_set(job, pack_mapped_files(job));
  if (job.record_counts().rejected_count() == 0) job.clear_mapped_splits();
}

OutputResult execute_output_operation(storage::OutputStorage& storage,
                                      const scheduler::OutputOperation& operation,
                                      const std::string& epoch_id, int64_t now_unix_ms) {
  if (operation.kind == Kind::kCleanUp) return clean_up_job(storage, operation);
  OutputResult result = apply_operation(storage, operation, epoch_id, now_unix_ms);
  const proto::JobRecord& job = operation.job;
  const bool is_aborted = operation.kind == Kind::kCheck &&
                          get_attached_reason(result.status) == kReasonTransactionAborted;
  // A user may delete another commit's manifest, and a restored log has no decision to keep.
  if (is_aborted || !result.foreign_job_id.empty() || result.retained_files.url_hashes_size() > 0) {
    result = stop_publishers(storage, job, std::move(result));
  }
  if (result.manifest == ManifestState::kPublished && result.status.ok()) {
    result.status = record_commit(job);
  }
  return result;
}

Result<bool> stop_job_publishers(const proto::JobRecord& job) {
  RS_ASSIGN_OR_RETURN(storage::OutputStorage* const storage,
                      storage::get_output_storage(job.staging_url()));
  const auto refuse_cancellation = [](std::string_view cause, const Status& status) {
    return make_error(absl::IsUnavailable(status) ? status.code() : StatusCode::kFailedPrecondition,
                      "the job is not cancelled, because {}: {}", cause, get_message(status));
  };
  const Status status = storage->stop_publishers(job.staging_url());
  if (!status.ok() && !absl::IsNotFound(status)) {
    return refuse_cancellation("a delayed request could still publish it", status);
  }
  const Result<std::optional<output::Manifest>> manifest = find_manifest(*storage, job);
  if (!manifest.ok()) return refuse_cancellation("it may be published", manifest.status());
  if (!*manifest || (*manifest)->job_id != job.job_id()) return false;
  const Result<bool> is_complete =
      has_listed_files(*storage, job.request().output_url(), **manifest);
  return is_complete.ok() ? is_complete
                          : refuse_cancellation("it may be published", is_complete.status());
}

OutputResult run_output_operation(
    const std::shared_ptr<const scheduler::OutputOperation>& operation, const std::string& epoch_id,
    BackgroundThreads& threads) {
  const Result<storage::OutputStorage*> storage =
      storage::get_output_storage(operation->job.request().output_url());
  if (!storage.ok()) return {.status = storage.status()};
  const SteadyTime start_time = get_steady_time();
  const scheduler::PendingListing listing =
      operation->pending_listing.value_or(scheduler::PendingListing{.start_time = start_time});
  if (operation->kind == Kind::kCheck && !operation->pending_listing) {
    threads.start_thread([=] { listing.changes.set_value(list_input_changes(*operation)); });
  }
  OutputResult result = execute_output_operation(**storage, *operation, epoch_id, get_unix_ms());
  if (operation->kind != Kind::kCheck || !is_publishable(result)) return result;
  // The publisher reuses this listing for as long as it took: a new one would be at least half as
  // old.
  const SteadyTime end_time = get_steady_time();
  result.listing_expiry_time = end_time + (end_time - start_time);
  if (auto changes = listing.changes.take_value(kListingWait)) {
    result.input_changes = *std::move(changes);
  } else {
    const auto duration =
        std::chrono::floor<std::chrono::seconds>(get_steady_time() - listing.start_time);
    result.input_changes =
        make_error(StatusCode::kUnavailable,
                   "the listing of the input has not ended after seconds={}", duration.count());
    result.pending_listing = listing;
  }
  return result;
}

}  // namespace rangesort::coordinator
