#include "storage/object_storage.h"

#include <algorithm>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "storage/parallel_listing.h"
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
  return list_staged_files(output_url, join_url(output_url, kDataDirectoryName), {}).status();
}

Result<std::vector<FileInfo>> ObjectStorage::list_staged_files(
    const std::string& output_url, const std::string& staging_url,
    std::span<const std::string_view> expected_urls) {
  const auto check_no_object = [&]() -> Status {
    const Status status = get_file_info(output_url).status();
    if (status.ok()) {
      return make_storage_error(StatusCode::kInvalidArgument, output_url,
                                "the output exists and is not a directory");
    }
    // A policy for OUTPUT/* does not cover the key OUTPUT, and nothing is written to that key.
    return absl::IsPermissionDenied(status) ? Status() : ignore_not_found(status);
  };
  std::vector<FileInfo> files;
  const auto list_output = [&]() -> Status {
    std::vector<std::string_view> urls(expected_urls.begin(), expected_urls.end());
    std::ranges::sort(urls);
    const std::vector<std::string> page_ends =
        choose_page_ends(urls.size(), [&](size_t index) { return std::string(urls[index]); });
    RS_ASSIGN_OR_RETURN(auto keys,
                        try_list_in_parallel(*this, join_url(output_url, ""), page_ends));
    RS_ASSIGN_OR_RETURN(files, keys ? *std::move(keys) : list_files(output_url));
    return {};
  };
  RS_RETURN_IF_ERROR(run_concurrently({check_no_object, list_output}));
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
  std::vector<std::string_view> urls;
  urls.reserve(request.data_files.size());
  for (const PublishRequest::DataFile& file : request.data_files) urls.push_back(file.staged_url);
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> files,
                      list_staged_files(request.output_url, request.staging_url, urls));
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
  const std::string manifest_url = join_url(request.output_url, request.manifest.published_path);
  // Before any write: a stale publisher must not add files to a finished output.
  if (!request.listing_expiry_time || get_steady_time() > *request.listing_expiry_time) {
    RS_RETURN_IF_ERROR(check_publishable(request));
  } else if (const Status status = get_file_info(manifest_url).status();
             !absl::IsNotFound(status)) {
    RS_RETURN_IF_ERROR(status);
    return make_storage_error(StatusCode::kAlreadyExists, manifest_url, "already exists");
  }
  RS_RETURN_IF_ERROR(inject_fault("publish.metadata", request.output_url));
  const auto create_metadata_file = [&](size_t index, size_t) {
    const auto& [path, content] = request.metadata_files[index];
    return ignore_already_exists(create_if_absent(join_url(request.output_url, path), content));
  };
  RS_RETURN_IF_ERROR(create_manifest(manifest_url, request, [&] {
    return run_in_parallel(request.metadata_files.size(), kStorageConcurrency,
                           create_metadata_file);
  }));
  return inject_fault("publish.done", request.output_url);
}

Status ObjectStorage::create_manifest(const std::string& url, const PublishRequest& request,
                                      const std::function<Status()>& create_metadata) {
  RS_RETURN_IF_ERROR(create_metadata());
  RS_RETURN_IF_ERROR(inject_fault("publish.manifest", url));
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
  std::vector<std::string> urls = known_urls;
  std::ranges::sort(urls);
  urls.erase(std::unique(urls.begin(), urls.end()), urls.end());
  std::erase_if(urls, is_retained);
  return delete_staged_files(urls);
}

}  // namespace rangesort::storage
