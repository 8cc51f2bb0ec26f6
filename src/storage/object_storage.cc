#include "storage/object_storage.h"

#include <set>

#include "base/fault_injection.h"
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
  Status status = get_file_info(output_url).status();
  if (status.ok()) {
    return make_storage_error(StatusCode::kInvalidArgument, output_url,
                              "the output exists and is not a directory");
  }
  if (!absl::IsNotFound(status)) return status;
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, list_files(output_url));
  const std::string data_url = join_url(output_url, kDataDirectoryName);
  for (const FileInfo& file : files) {
    if (is_below_url(file.url, data_url)) continue;
    return make_storage_error(StatusCode::kAlreadyExists, output_url,
                              "the output is not empty: it contains url={}", file.url);
  }
  return {};
}

Status ObjectStorage::publish(const PublishRequest& request) {
  RS_RETURN_IF_ERROR(inject_fault("publish.start", request.output_url));
  // Before any write: a stale publisher must not add files to a finished output.
  const std::string manifest_url = join_url(request.output_url, request.manifest.published_path);
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, list_files(request.output_url));
  std::set<std::string_view> present_urls;
  for (const FileInfo& file : files) present_urls.insert(file.url);
  if (present_urls.contains(manifest_url)) {
    return make_storage_error(StatusCode::kAlreadyExists, manifest_url, "already exists");
  }
  for (const PublishRequest::DataFile& file : request.data_files) {
    if (present_urls.contains(file.staged_url)) continue;
    return make_storage_error(StatusCode::kNotFound, file.staged_url, "staged file is absent");
  }
  RS_RETURN_IF_ERROR(inject_fault("publish.metadata", request.output_url));
  const auto ensure_file = [&](const std::string& path, const std::string& content) {
    Status status = create_if_absent(join_url(request.output_url, path), content);
    return absl::IsAlreadyExists(status) ? Status() : status;
  };
  for (const PublishRequest::MetadataFile& file : request.metadata_files) {
    RS_RETURN_IF_ERROR(ensure_file(file.published_path, file.content));
  }
  for (const PublishRequest::GeneratedFile& file : request.generated_files) {
    RS_ASSIGN_OR_RETURN(const std::string content, file.generate_content());
    RS_RETURN_IF_ERROR(ensure_file(file.published_path, content));
  }
  RS_RETURN_IF_ERROR(inject_fault("publish.manifest", manifest_url));
  RS_RETURN_IF_ERROR(create_if_absent(manifest_url, request.manifest.content));
  return inject_fault("publish.done", request.output_url);
}

// An object is durable before it is visible.
Status ObjectStorage::sync_output(const std::string& /*output_url*/) { return {}; }

Status ObjectStorage::delete_staging(const std::string& staging_url,
                                     const std::vector<std::string>& retained_urls) {
  if (!is_staging_url(staging_url)) {
    return make_storage_error(StatusCode::kInvalidArgument, staging_url, "not a staging directory");
  }
  RS_RETURN_IF_ERROR(inject_fault("cleanup.delete", staging_url));
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, list_files(staging_url));
  const std::set<std::string_view> retained(retained_urls.begin(), retained_urls.end());
  std::vector<std::string> urls;
  for (const FileInfo& file : files) {
    if (!retained.contains(file.url)) urls.push_back(file.url);
  }
  return delete_staged_files(urls);
}

}  // namespace rangesort::storage
