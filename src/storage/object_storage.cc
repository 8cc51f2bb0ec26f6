#include "storage/object_storage.h"

#include <algorithm>
#include <array>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr std::string_view kDataDirectoryName = "_data";

}  // namespace

bool ObjectStorage::is_staging_url(const std::string& url) {
  return get_base_name(get_parent_url(url)) == kDataDirectoryName;
}

std::string ObjectStorage::get_staging_url(const std::string& output_url,
                                           const std::string& job_id) {
  return join_url(join_url(output_url, kDataDirectoryName), job_id);
}

std::string ObjectStorage::get_published_path(const std::string& output_url,
                                              const std::string& staged_url,
                                              const std::string& /*preferred_name*/) {
  RS_CHECK(is_below_url(staged_url, output_url));
  return staged_url.substr(join_url(output_url, "").size());
}

Status ObjectStorage::check_output_unused(const std::string& output_url) {
  return list_staged_files(output_url, join_url(output_url, kDataDirectoryName)).status();
}

Result<std::vector<FileInfo>> ObjectStorage::list_staged_files(const std::string& output_url,
                                                               const std::string& staging_url) {
  Status status = get_file_info(output_url).status();
  if (status.ok()) {
    return make_storage_error(StatusCode::kInvalidArgument, output_url,
                              "the output exists and is not a directory");
  }
  // A policy for OUTPUT/* does not cover the key OUTPUT, and nothing is written to that key.
  if (!absl::IsNotFound(status) && !absl::IsPermissionDenied(status)) return status;
  RS_ASSIGN_OR_RETURN(std::vector<FileInfo> files, list_files(output_url));
  const std::string data_url = join_url(output_url, kDataDirectoryName);
  for (const FileInfo& file : files) {
    if (is_below_url(file.url, data_url)) continue;
    return make_storage_error(StatusCode::kAlreadyExists, output_url,
                              "the output is not empty: it contains url={}", file.url);
  }
  std::erase_if(files, [&](const FileInfo& file) { return !is_below_url(file.url, staging_url); });
  return files;
}

Status ObjectStorage::check_publishable(const PublishRequest& request) {
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> files,
                      list_staged_files(request.output_url, request.staging_url));
  for (const PublishRequest::DataFile& file : request.data_files) {
    const auto listed = std::ranges::lower_bound(files, file.staged_url, {}, &FileInfo::url);
    if (listed != files.end() && listed->url == file.staged_url &&
        check_staged_version(file, *listed).ok()) {
      continue;
    }
    // Some stores list another ETag for an encrypted object than they return for it.
    RS_ASSIGN_OR_RETURN(const FileInfo current, get_file_info(file.staged_url));
    RS_RETURN_IF_ERROR(check_staged_version(file, current));
  }
  return {};
}

Status ObjectStorage::publish(const PublishRequest& request) {
  RS_RETURN_IF_ERROR(inject_fault("publish.start", request.output_url));
  // Before any write: a stale publisher must not add files to a finished output.
  if (!request.listing_expiry_time || get_steady_time() > *request.listing_expiry_time) {
    RS_RETURN_IF_ERROR(check_publishable(request));
  }
  const std::string manifest_url = join_url(request.output_url, request.manifest.published_path);
  RS_RETURN_IF_ERROR(inject_fault("publish.metadata", request.output_url));
  RS_RETURN_IF_ERROR(create_metadata_files(request.output_url, request.metadata_files));
  RS_RETURN_IF_ERROR(inject_fault("publish.manifest", manifest_url));
  RS_RETURN_IF_ERROR(create_manifest(manifest_url, request));
  return inject_fault("publish.done", request.output_url);
}

Status ObjectStorage::create_metadata_files(const std::string& output_url,
                                            std::span<const PublishRequest::MetadataFile> files) {
  for (const auto& [path, content] : files) {
    RS_RETURN_IF_ERROR(
        ignore_already_exists(create_if_absent(join_url(output_url, path), content)));
  }
  return {};
}

Status ObjectStorage::create_manifest(const std::string& url, const PublishRequest& request) {
  // A successor's manifest stops a stale publisher only until a user deletes the output.
  if (!request.data_files.empty()) {
    RS_RETURN_IF_ERROR(get_file_info(request.data_files.front().staged_url).status());
  }
  return create_if_absent(url, request.manifest.content);
}

// An object is durable before it is visible.
Status ObjectStorage::sync_output(const std::string& /*output_url*/) { return {}; }

Status ObjectStorage::start_deletion(const std::string& staging_url) {
  if (!is_staging_url(staging_url)) {
    return make_storage_error(StatusCode::kInvalidArgument, staging_url, "not a staging directory");
  }
  return inject_fault("cleanup.delete", staging_url);
}

Status ObjectStorage::delete_staging(const std::string& staging_url,
                                     const UrlPredicate& is_retained) {
  RS_RETURN_IF_ERROR(start_deletion(staging_url));
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, list_files(staging_url));
  std::vector<std::string> urls;
  for (const FileInfo& file : files) {
    if (!is_retained(file.url)) urls.push_back(file.url);
  }
  return delete_staged_files(urls);
}

Status ObjectStorage::delete_known_staging(const std::string& staging_url,
                                           const std::vector<std::string>& known_urls,
                                           const UrlPredicate& is_retained) {
  RS_RETURN_IF_ERROR(start_deletion(staging_url));
  constexpr std::array<std::string_view, 2> kPrefixes = {kManifestMarkerPrefix, "_"};
  std::array<std::vector<std::string>, kPrefixes.size()> listed_urls;
  RS_RETURN_IF_ERROR(run_in_parallel(kPrefixes.size(), kPrefixes.size(), [&](size_t index, size_t) {
    return list_keys({join_url(staging_url, kPrefixes[index])}, [&](FileInfo file) {
      listed_urls[index].push_back(std::move(file.url));
      return true;
    });
  }));
  std::vector<std::string> urls = known_urls;
  for (auto& listed : listed_urls) std::ranges::move(listed, std::back_inserter(urls));
  std::ranges::sort(urls);
  urls.erase(std::unique(urls.begin(), urls.end()), urls.end());
  std::erase_if(urls, is_retained);
  return delete_staged_files(urls);
}

}  // namespace rangesort::storage
