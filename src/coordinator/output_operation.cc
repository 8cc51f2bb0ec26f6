#include "coordinator/output_operation.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "output/manifest.h"
#include "output/publication.h"
#include "storage/url.h"

namespace rangesort::coordinator {
namespace {

using Kind = scheduler::OutputOperation::Kind;

Result<std::optional<output::Manifest>> find_manifest(storage::Storage& storage,
                                                      const proto::JobRecord& job) {
  Result<output::Manifest> manifest = output::read_manifest(storage, job.request().output_url());
  if (absl::IsNotFound(manifest.status())) return std::nullopt;
  RS_RETURN_IF_ERROR(manifest.status());
  return *std::move(manifest);
}

// A job whose output may be visible must not fail, so the scheduler has to repeat the operation.
scheduler::OutputResult make_unknown_result(const Status& cause) {
  return {.status =
              attach_path({StatusCode::kUnavailable, cause.message()}, get_attached_path(cause))};
}

// Tells whose manifest it is, and makes the job's own durable.
scheduler::OutputResult confirm_manifest(storage::Storage& storage, const proto::JobRecord& job,
                                         const output::Manifest& manifest) {
  if (manifest.job_id != job.job_id())
    return {.manifest = scheduler::OutputResult::Manifest::kForeign};
  const Status status = storage.sync_output(job.request().output_url());
  if (!status.ok()) return make_unknown_result(status);
  return {.manifest = scheduler::OutputResult::Manifest::kPublished};
}

Result<std::vector<uint32_t>> find_missing_ranges(storage::Storage& storage,
                                                  const proto::JobRecord& job) {
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files,
                      storage.list_files(job.staging_url()));
  std::map<std::string_view, uint64_t> size_by_url;
  for (const storage::FileInfo& file : files) size_by_url[file.url] = file.size_bytes;
  std::vector<uint32_t> missing_indexes;
  for (const auto& [range_index, accepted] : job.accepted_files()) {
    const uint64_t expected_bytes = accepted.record_count() * job.request().record_size();
    const auto listed = size_by_url.find(accepted.url());
    if (listed != size_by_url.end() && listed->second == expected_bytes) continue;
    // A network file system may have served the listing from its cache.
    const Result<storage::FileInfo> file = storage.get_file_info(accepted.url());
    if (!file.ok() && !absl::IsNotFound(file.status())) return file.status();
    if (!file.ok() || file->size_bytes != expected_bytes) missing_indexes.push_back(range_index);
  }
  std::ranges::sort(missing_indexes);
  return missing_indexes;
}

scheduler::OutputResult check_output(storage::Storage& storage, const proto::JobRecord& job) {
  Status status = storage.check_output_unused(job.request().output_url());
  if (absl::IsAlreadyExists(status))
    return {.manifest = scheduler::OutputResult::Manifest::kForeign};
  if (!status.ok()) return {.status = std::move(status)};
  Result<std::vector<uint32_t>> missing_indexes = find_missing_ranges(storage, job);
  if (!missing_indexes.ok()) return {.status = missing_indexes.status()};
  return {.missing_range_indexes = *std::move(missing_indexes)};
}

bool is_publishable(const scheduler::OutputResult& check) {
  return check.status.ok() && check.manifest == scheduler::OutputResult::Manifest::kAbsent &&
         check.missing_range_indexes.empty();
}

// As check_output, but recognizes that an occupied output or missing staged files are the effect
// of a publication of this job that happened meanwhile.
scheduler::OutputResult check_output_or_manifest(storage::Storage& storage,
                                                 const proto::JobRecord& job) {
  scheduler::OutputResult check = check_output(storage, job);
  if (is_publishable(check)) return check;
  const Result<std::optional<output::Manifest>> manifest = find_manifest(storage, job);
  if (!manifest.ok()) return make_unknown_result(manifest.status());
  return *manifest ? confirm_manifest(storage, job, **manifest) : check;
}

scheduler::OutputResult publish_output(storage::Storage& storage, const proto::JobRecord& job,
                                       const std::string& epoch_id, int64_t now_unix_ms) {
  const Result<storage::PublishRequest> request =
      output::make_publish_request(storage, job, epoch_id, now_unix_ms);
  if (!request.ok()) return {.status = request.status()};
  Status status = storage.publish(*request);
  if (status.ok()) return {.manifest = scheduler::OutputResult::Manifest::kPublished};
  scheduler::OutputResult result = check_output_or_manifest(storage, job);
  // A request with an unknown outcome may still be applied, so only a manifest settles it.
  if (is_publishable(result) ||
      (absl::IsUnavailable(status) &&
       result.manifest != scheduler::OutputResult::Manifest::kPublished)) {
    return {.status = std::move(status)};
  }
  return result;
}

scheduler::OutputResult delete_unlisted_files(storage::Storage& storage,
                                              const proto::JobRecord& job,
                                              const std::optional<output::Manifest>& manifest) {
  // Published objects stay in their staging directory, and a user may be moving the output.
  if (!manifest && job.state() == proto::SUCCEEDED &&
      storage::is_below_url(job.staging_url(), job.request().output_url()))
    return {};
  scheduler::OutputResult result;
  std::vector<std::string> retained_urls;
  if (manifest) {
    result = confirm_manifest(storage, job, *manifest);
    const std::string& output_url = job.request().output_url();
    retained_urls.push_back(storage::join_url(output_url, manifest->input_list_path));
    for (const output::ManifestRange& range : manifest->ranges) {
      retained_urls.push_back(storage::join_url(output_url, range.path));
    }
  }
  if (result.status.ok()) result.status = storage.delete_staging(job.staging_url(), retained_urls);
  return result;
}

}  // namespace

scheduler::OutputResult execute_output_operation(storage::Storage& storage,
                                                 const scheduler::OutputOperation& operation,
                                                 const std::string& epoch_id, int64_t now_unix_ms) {
  const proto::JobRecord& job = operation.job;
  const Result<std::optional<output::Manifest>> manifest = find_manifest(storage, job);
  if (!manifest.ok()) return {.status = manifest.status()};
  if (operation.kind == Kind::kCleanUp) return delete_unlisted_files(storage, job, *manifest);
  if (*manifest) return confirm_manifest(storage, job, **manifest);
  if (operation.kind == Kind::kPrepare) {
    return {.status = storage.prepare_directory(job.staging_url())};
  }
  if (operation.kind == Kind::kCheck) return check_output_or_manifest(storage, job);
  return publish_output(storage, job, epoch_id, now_unix_ms);
}

}  // namespace rangesort::coordinator
