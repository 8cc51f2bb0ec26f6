#include "storage/s3_storage.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/random_number.h"
#include "base/resource_limits.h"
#include "storage/hidden_object.h"
#include "storage/s3_creation.h"
#include "storage/s3_deletion.h"
#include "storage/s3_probe.h"
#include "storage/s3_put.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// One connection to Amazon S3 carries about 90 MB/s, and a retry repeats at most one request.
constexpr size_t kReadConcurrency = 4;
// A request costs a distributed store as much as several megabytes: journal/s3-request-size.md.
constexpr uint64_t kMaxRequestBytes = 64 * kMiB;
// Such a store collapses under too many bytes in flight, so a process sends at most this many large
// GETs for each CPU. That is more than a CPU can sort. Small GETs are bound by latency instead.
constexpr uint64_t kLargeReadsPerCpu = 2;
constexpr uint64_t kMinLargeReadBytes = 16 * kMiB;
// A page of a listing takes such a store up to a second of CPU time, which a hedge would double.
constexpr std::chrono::seconds kMinListingHedgeDelay{2};

std::string get_manifest_url(const std::string& staging_url) {
  return join_url(get_parent_url(get_parent_url(staging_url)), kManifestName);
}

// Stores differ in whether they quote an ETag.
std::string parse_version(std::string etag) {
  std::erase(etag, '"');
  return etag;
}

std::string decode_form_value(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%' && index + 2 < text.size()) {
      result += absl::HexStringToBytes({&text[index + 1], 2});
      index += 2;
    } else {
      result += text[index] == '+' ? ' ' : text[index];
    }
  }
  return result;
}

Result<FileInfo> parse_file_info(const std::string& url, const std::string& size,
                                 const std::string& etag, std::string_view storage_class) {
  FileInfo file{.url = url,
                .version = parse_version(etag),
                .is_archived = storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE"};
  if (!absl::SimpleAtoi(size, &file.size_bytes)) {
    return make_storage_error(StatusCode::kUnavailable, url, "the reply has no valid size");
  }
  if (file.version.empty() && file.size_bytes > 0) {
    return make_storage_error(StatusCode::kInvalidArgument, url,
                              "the store gives no ETag, so a change would go undetected");
  }
  return file;
}

std::string decode_listed_key(const std::string& key, bool is_encoded) {
  return is_encoded ? decode_form_value(key) : key;
}

Result<std::vector<FileInfo>> parse_listed_keys(const S3Response& page, const std::string& url) {
  const std::string bucket_url = fmt::format("{}{}/", kS3Scheme, get_s3_bucket(url));
  const bool is_encoded = page.get_field("EncodingType") == "url";
  const auto make_url = [&](const std::string& key) {
    return bucket_url + decode_listed_key(key, is_encoded);
  };
  std::vector<FileInfo> keys;
  for (const pugi::xml_node entry : page.xml.document_element().children("Contents")) {
    RS_ASSIGN_OR_RETURN(
        FileInfo file,
        parse_file_info(make_url(entry.child_value("Key")), entry.child_value("Size"),
                        entry.child_value("ETag"), entry.child_value("StorageClass")));
    const bool is_directory_marker = file.url.ends_with('/') && file.size_bytes == 0;
    if (!is_directory_marker) keys.push_back(std::move(file));
  }
  for (const pugi::xml_node entry : page.xml.document_element().children("CommonPrefixes")) {
    keys.push_back({.url = make_url(entry.child_value("Prefix"))});
  }
  return keys;
}

S3Request make_listing_request(const KeyQuery& query) {
  std::string url = query.url_prefix;
  if (url.ends_with('/')) url.pop_back();
  S3Request request{.http = {.method = "GET"},
                    .url = url,
                    .addresses_bucket = true,
                    .query = {{"encoding-type", "url"},
                              {"list-type", "2"},
                              {"prefix", get_s3_key(query.url_prefix)}},
                    .result_element = "ListBucketResult",
                    .retries_html_page = !query.is_optional};
  if (!query.is_recursive) request.query["delimiter"] = "/";
  if (query.page_size > 0) request.query["max-keys"] = std::to_string(query.page_size);
  if (!query.start_after_url.empty()) {
    request.query["start-after"] = get_s3_key(query.start_after_url);
  }
  return request;
}

// Returns the result of an upload of the manifest, whose completion had `outcome`.
Status confirm_manifest_upload(S3Storage& storage, S3Client& client, const std::string& url,
                               std::string_view content, const Status& outcome) {
  if (absl::IsFailedPrecondition(outcome) && get_attached_path(outcome) == url) {
    return make_storage_error(StatusCode::kAlreadyExists, url, "already exists");
  }
  // The cleanup of an earlier job for this output aborts any upload of the manifest.
  if (absl::IsNotFound(outcome) && get_attached_path(outcome) == url) {
    return change_error_code(outcome, StatusCode::kUnavailable);
  }
  RS_RETURN_IF_ERROR(outcome);
  // On a store that ignores the condition at times, another job's upload may replace the manifest.
  // It has done so by now, is aborted here, or starts later and finds the manifest. A store that
  // refuses these requests leaves only the condition.
  abort_uploads(client, url).IgnoreError();
  if (const Result<std::string> stored = storage.read_file(url, UINT32_MAX);
      stored.ok() && *stored != content) {
    return make_storage_error(StatusCode::kAlreadyExists, url, "already exists");
  }
  return {};
}

}  // namespace

S3Storage::S3Storage(std::unique_ptr<S3Client> client)
    : client_(std::move(client)),
      large_read_slots_(std::max(kReadConcurrency, kLargeReadsPerCpu * get_usable_cpu_count())) {}

Result<std::vector<FileInfo>> S3Storage::list_files(const std::string& directory_url) {
  std::vector<FileInfo> files;
  // A leader lists its log between two leases.
  const KeyQuery query{.url_prefix = join_url(directory_url, "")};
  RS_RETURN_IF_ERROR(visit_keys(query, /*may_precede_lease=*/true, [&](FileInfo file) {
    files.push_back(std::move(file));
    return true;
  }));
  std::ranges::sort(files, {}, &FileInfo::url);
  return files;
}

Status S3Storage::list_keys(const KeyQuery& query, const std::function<bool(FileInfo)>& visit_key) {
  return visit_keys(query, /*may_precede_lease=*/false, visit_key);
}

Status S3Storage::visit_keys(const KeyQuery& query, bool may_precede_lease,
                             const std::function<bool(FileInfo)>& visit_key) {
  S3Request request = make_listing_request(query);
  request.may_precede_lease = may_precede_lease;
  if (!may_precede_lease) request.http.min_hedge_delay = kMinListingHedgeDelay;
  const std::string url = request.url;
  while (true) {
    RS_ASSIGN_OR_RETURN(const S3Response page, client_->send_request(request));
    RS_ASSIGN_OR_RETURN(std::vector<FileInfo> keys, parse_listed_keys(page, url));
    for (FileInfo& key : keys) {
      // Callers sort or delete what is listed.
      if (!key.url.starts_with(query.url_prefix)) {
        return make_storage_error(StatusCode::kInvalidArgument, url,
                                  "the store ignores the prefix of a listing: it listed url={}",
                                  key.url);
      }
      if (!visit_key(std::move(key))) return {};
    }
    if (page.get_field("IsTruncated") == "false") return {};
    const std::string token = page.get_field("NextContinuationToken");
    if (token.empty() || std::exchange(request.query["continuation-token"], token) == token) {
      return make_storage_error(StatusCode::kUnavailable, url,
                                "the listing is truncated but has no new NextContinuationToken");
    }
  }
}

Result<bool> S3Storage::has_hiding_versions(const std::string& url) {
  const Result<S3Response> response = client_->send_request({.http = {.method = "GET"},
                                                             .url = url,
                                                             .addresses_bucket = true,
                                                             .query = {{"versioning", ""}},
                                                             .retries_html_page = false});
  if (absl::IsUnavailable(response.status()) || absl::IsCancelled(response.status())) {
    return response.status();
  }
  // The policy may deny the request, and other stores may lack it.
  return response.ok() && client_->is_minio() &&
         response->http.body.find("<Status>") != std::string::npos;
}

Result<std::vector<std::string>> S3Storage::list_deleted_keys(const KeyQuery& query) {
  S3Request request{.http = {.method = "GET"},
                    .url = query.url_prefix,
                    .addresses_bucket = true,
                    .query = {{"encoding-type", "url"},
                              {"prefix", get_s3_key(query.url_prefix)},
                              {"versions", ""}},
                    .result_element = "ListVersionsResult"};
  if (!query.is_recursive) request.query["delimiter"] = "/";
  std::vector<std::string> urls;
  while (true) {
    const Result<S3Response> page = client_->send_request(request);
    if (absl::IsPermissionDenied(page.status())) return urls;
    RS_RETURN_IF_ERROR(page.status());
    const bool is_encoded = page->get_field("EncodingType") == "url";
    for (const pugi::xml_node marker : page->xml.document_element().children("DeleteMarker")) {
      if (!marker.child("IsLatest").text().as_bool()) continue;
      urls.push_back(fmt::format("{}{}/{}", kS3Scheme, get_s3_bucket(request.url),
                                 decode_listed_key(marker.child_value("Key"), is_encoded)));
    }
    if (page->get_field("IsTruncated") == "false") return urls;
    const QueryParameters previous_query = request.query;
    request.query["key-marker"] = decode_listed_key(page->get_field("NextKeyMarker"), is_encoded);
    request.query["version-id-marker"] = page->get_field("NextVersionIdMarker");
    if (request.query == previous_query) {
      return make_storage_error(StatusCode::kUnavailable, request.url,
                                "the listing is truncated but has no new NextKeyMarker");
    }
  }
}

Result<FileInfo> S3Storage::get_file_info(const std::string& url) {
  if (get_s3_key(url).empty()) {
    return make_storage_error(StatusCode::kNotFound, url, "is a bucket, expected a file");
  }
  const S3Request request{.http = {.method = "HEAD"}, .url = url, .may_precede_lease = true};
  Result<S3Response> response = client_->send_request(request);
  if (absl::IsPermissionDenied(response.status()) || absl::IsInvalidArgument(response.status())) {
    Status cause = client_->send_request(make_first_byte_request(url)).status();
    if (!cause.ok() && !absl::IsFailedPrecondition(cause)) return cause;
    response = client_->send_request(request);
  }
  RS_RETURN_IF_ERROR(response.status());
  return parse_file_info(url, response->http.get_header("content-length"),
                         response->http.get_header("etag"),
                         response->http.get_header("x-amz-storage-class"));
}

Status S3Storage::check_not_hidden(const std::string& url) {
  if (!client_->is_minio()) return {};
  S3Request request = make_listing_request({.url_prefix = url, .is_optional = true});
  request.expects_denial = true;  // These credentials have just got the 404.
  const Result<S3Response> page = client_->send_request(std::move(request));
  if (!page.ok()) return keep_outage(page.status());
  RS_ASSIGN_OR_RETURN(const std::vector<FileInfo> keys, parse_listed_keys(*page, url));
  // It precedes all other keys with this prefix.
  if (keys.empty() || keys.front().url != url) return {};
  const Status current = get_file_info(url).status();
  if (!absl::IsNotFound(current)) return keep_outage(current);
  return mark_hidden_object(
      make_storage_error(StatusCode::kUnavailable, url,
                         "the store lists this object but answers 404 for it: too few of its "
                         "drives are online"));
}

Status S3Storage::read_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                             const FillCallback& /*on_filled*/) {
  RS_RETURN_IF_ERROR(check_read_bounds(file, offset, buffer.size()));
  RS_RETURN_IF_ERROR(inject_fault("input.read", file.url));
  if (buffer.empty()) {
    RS_ASSIGN_OR_RETURN(const FileInfo current, get_file_info(file.url));
    return check_pinned_version(file, current);
  }
  const size_t request_count = divide_rounding_up(buffer.size(), kMaxRequestBytes);
  return run_in_parallel(request_count, kReadConcurrency, [&](size_t index, size_t) {
    const size_t start = buffer.size() * index / request_count;
    const size_t end = buffer.size() * (index + 1) / request_count;
    const bool is_large = end - start >= kMinLargeReadBytes;
    if (is_large) large_read_slots_.acquire();
    Status status = get_range(file, offset + start, buffer.subspan(start, end - start));
    if (is_large) large_read_slots_.release();
    return status;
  });
}

Status S3Storage::get_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer) {
  const std::string range = fmt::format("{}-{}", offset, offset + buffer.size() - 1);
  S3Request request = {
      .http = {.method = "GET",
               .headers = {{"range", "bytes=" + range}},
               .response_buffer = {reinterpret_cast<char*>(buffer.data()), buffer.size()}},
      .url = file.url};
  const bool is_pinned = !file.version.empty();
  if (is_pinned) request.http.headers["if-match"] = '"' + file.version + '"';
  const Result<S3Response> response = client_->send_request(std::move(request));
  if (absl::IsNotFound(response.status())) RS_RETURN_IF_ERROR(check_not_hidden(file.url));
  if (!response.ok() && !absl::IsFailedPrecondition(response.status())) return response.status();
  // The reply is checked too, because some stores ignore If-Match or Range.
  if (!response.ok() ||
      (is_pinned && parse_version(response->http.get_header("etag")) != file.version)) {
    return make_storage_error(StatusCode::kFailedPrecondition, file.url,
                              "file changed: expected size_bytes={} version={}", file.size_bytes,
                              file.version);
  }
  const std::string content_range = response->http.get_header("content-range");
  const bool is_expected_range =
      content_range.empty() ? buffer.size() == file.size_bytes
                            : content_range == fmt::format("bytes {}/{}", range, file.size_bytes);
  if (is_expected_range && response->http.body_size_bytes == buffer.size()) return {};
  return make_storage_error(
      StatusCode::kDataLoss, file.url,
      "the reply has content_range='{}' body_size_bytes={}, expected bytes {}/{}",
      absl::CHexEscape(content_range), response->http.body_size_bytes, range, file.size_bytes);
}

Result<std::string> S3Storage::read_file(const std::string& url, uint64_t max_size_bytes) {
  S3Request request{.http = {.method = "GET"}, .url = url};
  // The limit also applies to the body of an error.
  request.http.max_body_bytes = std::max(max_size_bytes, 64 * kKiB);
  RS_ASSIGN_OR_RETURN(S3Response response, client_->send_request(request));
  RS_RETURN_IF_ERROR(check_size_limit(url, response.http.body_size_bytes, max_size_bytes));
  return std::move(response.http.body);
}

Result<std::vector<std::string>> S3Storage::read_files(const std::vector<std::string>& urls,
                                                       uint64_t max_size_bytes) {
  std::vector<std::string> contents(urls.size());
  const auto read_content = [&](size_t index, size_t) -> Status {
    RS_ASSIGN_OR_RETURN(contents[index], read_file(urls[index], max_size_bytes));
    return {};
  };
  RS_RETURN_IF_ERROR(run_in_parallel(urls.size(), kStorageConcurrency, read_content));
  return contents;
}

Result<std::unique_ptr<PendingFile>> S3Storage::create_pending_file(
    const std::string& url, std::optional<uint64_t> size_bytes, std::span<std::byte> buffer) {
  RS_RETURN_IF_ERROR(inject_fault("output.create", url));
  return start_upload(*client_, url, size_bytes, buffer, is_staging_url(get_parent_url(url)));
}

Status S3Storage::create_if_absent(const std::string& url, std::string_view content) {
  RS_RETURN_IF_ERROR(inject_fault("create.write", url));
  RS_RETURN_IF_ERROR(create_object(*client_, url, content));
  return inject_fault("create.done", url);
}

Status S3Storage::create_manifest(const std::string& url, const PublishRequest& request,
                                  const std::function<Status()>& create_metadata) {
  const std::string marker_name =
      fmt::format("{}{}{}", kManifestMarkerPrefix, generate_random_id(), kUploadMarkerSuffix);
  const auto check_permit = [&]() -> Status {
    if (!request.permit) return {};
    RS_ASSIGN_OR_RETURN(const FileInfo current, get_file_info(request.permit->url));
    if (current.version == request.permit->version) return {};
    return make_storage_error(StatusCode::kNotFound, current.url,
                              "the permit has version={}, expected version={}", current.version,
                              request.permit->version);
  };
  // A user may be deleting the staging directory.
  const std::string range_url =
      request.data_files.empty() ? "" : request.data_files.front().staged_url;
  const std::string& content = request.manifest.content;
  const auto inject_faults = [&]() -> Status {
    RS_RETURN_IF_ERROR(inject_fault("publish.manifest", url));
    return inject_fault("create.write", url);
  };
  RS_RETURN_IF_ERROR(complete_conditional_upload(
      *client_,
      {.url = url, .requires_absence = true, .required_url = range_url, .is_paced = false}, content,
      join_url(request.staging_url, marker_name),
      {.prepare = create_metadata,
       .check_permission = check_permit,
       .confirm_completion = inject_faults,
       .finish = [&](const Status& outcome) {
         return confirm_manifest_upload(*this, *client_, url, content, outcome);
       }}));
  return inject_fault("create.done", url);
}

// Each attempt sends other content, so a delayed one does not restore a deleted permit.
Result<std::optional<FileInfo>> S3Storage::create_permit(const std::string& staging_url,
                                                         const std::string& publisher_id) {
  const std::string url = join_url(staging_url, std::string(kPermitPrefix) + publisher_id);
  std::array<std::byte, sizeof(uint64_t)> workspace{};
  const auto write_random_bytes = [](uint64_t, std::span<std::byte> space) -> Result<size_t> {
    const uint64_t number = generate_random_number();
    std::memcpy(space.data(), &number, sizeof(number));
    return sizeof(number);
  };
  const FileSegment content{.size_bytes = workspace.size(), .produce_bytes = write_random_bytes};
  StreamedBody body({}, content, workspace);
  RS_ASSIGN_OR_RETURN(const S3Response response, client_->send_request(body.make_put_request(url)));
  return FileInfo{.url = url, .version = parse_version(response.http.get_header("etag"))};
}

Result<std::vector<std::string>> S3Storage::list_permits(const std::string& staging_url) {
  std::vector<std::string> urls;
  RS_RETURN_IF_ERROR(list_keys({join_url(staging_url, kPermitPrefix)}, [&](FileInfo file) {
    urls.push_back(std::move(file.url));
    return true;
  }));
  return urls;
}

Status S3Storage::stop_publishers(const std::string& staging_url) {
  RS_RETURN_IF_ERROR(inject_fault("publish.stop", staging_url));
  RS_ASSIGN_OR_RETURN(std::vector<std::string> urls, list_permits(staging_url));
  RS_RETURN_IF_ERROR(delete_staged_files(urls));
  // The reply to a DELETE has nothing that tells a gateway's from the store's.
  RS_ASSIGN_OR_RETURN(urls, list_permits(staging_url));
  if (!urls.empty()) {
    return make_storage_error(StatusCode::kUnavailable, urls.front(),
                              "the permit is still listed after its DELETE");
  }
  // A user may have deleted the markers of the uploads.
  return abort_uploads(*client_, get_manifest_url(staging_url));
}

Status S3Storage::abort_marked_uploads(const std::string& url) {
  if (!url.ends_with(kUploadMarkerSuffix)) return {};
  return abort_uploads(*client_, get_base_name(url).starts_with(kManifestMarkerPrefix)
                                     ? get_manifest_url(get_parent_url(url))
                                     : url.substr(0, url.size() - kUploadMarkerSuffix.size()));
}

Status S3Storage::probe_upload_checksums(const std::string& staging_url) {
  return probe_checksum_verification(*client_, staging_url);
}

Status S3Storage::prepare_directory(const std::string& directory_url) {
  const bool is_output = is_staging_url(directory_url);
  const std::pair bucket(get_s3_bucket(directory_url), is_output);
  const auto is_probed = [&] {
    const MutexLock lock(&mutex_);
    return probed_buckets_.contains(bucket);
  };
  const auto create_marker = [&]() -> Status {
    if (!is_output) return {};
    return ignore_already_exists(
        create_object(*client_, join_url(directory_url, kUnfinishedMarkerName), ""));
  };
  if (is_probed()) return create_marker();
  RS_RETURN_IF_ERROR(is_output ? probe_output_store(*client_, directory_url, create_marker)
                               : probe_store(*client_, directory_url));
  const MutexLock lock(&mutex_);
  probed_buckets_.insert(bucket);
  return {};
}

Status S3Storage::delete_file(const std::string& url) {
  RS_CHECK(!get_s3_key(url).empty());
  return ignore_not_found(
      client_->send_request({.http = {.method = "DELETE"}, .url = url}).status());
}

// A few single deletions take one round trip too, and every store has them.
Status S3Storage::delete_files(const std::vector<std::string>& urls) {
  return Storage::delete_files(urls.size() > kStorageConcurrency ? delete_in_batches(*client_, urls)
                                                                 : urls);
}

Status S3Storage::delete_staged_files(const std::vector<std::string>& urls) {
  return run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t index, size_t) {
    RS_RETURN_IF_ERROR(abort_marked_uploads(urls[index]));
    return delete_file(urls[index]);
  });
}

}  // namespace rangesort::storage
