#include "storage/s3_probe.h"

#include "base/random_id.h"
#include "storage/s3_put.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr std::string_view kProbeContent = "rangesort probe";

Status make_encoding_refusal(const std::string& url, const std::string& cause) {
  return make_storage_error(StatusCode::kInvalidArgument, get_parent_url(url),
                            "the store does not decode a PUT in the aws-chunked encoding with a "
                            "trailing checksum, which every upload uses: {}",
                            cause);
}

Status check_stored_content(S3Client& client, const std::string& url) {
  RS_ASSIGN_OR_RETURN(const S3Response stored,
                      client.send_request({.http = {.method = "GET"}, .url = url}));
  if (stored.http.body == kProbeContent) return {};
  return make_encoding_refusal(
      url, fmt::format("it stored other content, of size_bytes={} for size_bytes={}",
                       stored.http.body_size_bytes, kProbeContent.size()));
}

// Requires: `url` exists.
Status check_conditional_put(S3Client& client, const std::string& url) {
  S3Request request = make_put_request(url, kProbeContent);
  request.http.headers.emplace("if-none-match", "*");
  Status status = client.send_request(request).status();
  if (absl::IsFailedPrecondition(status)) return {};
  if (!status.ok() && !absl::IsUnimplemented(status)) return status;
  return make_storage_error(
      StatusCode::kInvalidArgument, get_parent_url(url),
      "the store does not enforce If-None-Match on PUT, which an atomic commit requires");
}

// Creates `url`. The conditional PUT comes last, since it may replace the content.
Status check_puts(S3Client& client, const std::string& url) {
  const FileSegment empty_segment;
  StreamedBody body(std::as_bytes(std::span(kProbeContent)), empty_segment, {});
  const Status status = client.send_request(body.make_put_request(url)).status();
  if (absl::IsUnimplemented(status)) return make_encoding_refusal(url, get_message(status));
  RS_RETURN_IF_ERROR(status);
  RS_RETURN_IF_ERROR(check_stored_content(client, url));
  return check_conditional_put(client, url);
}

// `status` is the outcome of a conditional upload to `url`, which existed.
Status check_upload_outcome(const std::string& url, const Status& status) {
  if (absl::IsFailedPrecondition(status)) return {};
  if (!status.ok() && !absl::IsUnimplemented(status)) return status;
  return make_storage_error(StatusCode::kInvalidArgument, get_parent_url(url),
                            "the store does not enforce If-None-Match on CompleteMultipartUpload, "
                            "which an atomic commit requires");
}

Status check_checksum_refusal(S3Client& client, const std::string& url, bool is_part) {
  Status status = upload_with_wrong_checksum(client, url, kProbeContent, is_part);
  if (absl::IsDataLoss(status)) return {};
  RS_RETURN_IF_ERROR(status);
  return make_storage_error(StatusCode::kInvalidArgument, get_parent_url(url),
                            "the store accepted a wrong checksum in {}, so it cannot be used with "
                            "--trust-upload-checksums",
                            is_part ? "UploadPart" : "PutObject");
}

std::string make_probe_url(const std::string& directory_url) {
  return join_url(directory_url, ".probe-" + generate_random_id());
}

// Returns the result of the probe whose checks gave `status`.
Status delete_probe_object(S3Client& client, const std::string& url, const Status& status) {
  const Status delete_status =
      client
          .send_request({.http = {.method = "DELETE"}, .url = url, .is_best_effort = !status.ok()})
          .status();
  return status.ok() ? ignore_not_found(delete_status) : status;
}

}  // namespace

Status probe_store(S3Client& client, const std::string& directory_url) {
  const std::string url = make_probe_url(directory_url);
  return delete_probe_object(client, url, check_puts(client, url));
}

Status probe_output_store(S3Client& client, const std::string& directory_url,
                          const std::function<Status()>& handle_success) {
  const std::string url = make_probe_url(directory_url);
  Status put_status;
  const auto finish_probe = [&](const Status& outcome) {
    const Status status = put_status.ok() ? check_upload_outcome(url, outcome) : put_status;
    // MinIO removes a directory with its last object, and may deny a concurrent PUT below it.
    return delete_probe_object(client, url, status.ok() ? handle_success() : status);
  };
  return complete_conditional_upload(
      client, {.url = url}, kProbeContent, url + std::string(kUploadMarkerSuffix),
      {.prepare = [&] { return put_status = check_puts(client, url); }, .finish = finish_probe});
}

Status probe_checksum_verification(S3Client& client, const std::string& directory_url) {
  const std::string url = make_probe_url(directory_url);
  Status status = check_checksum_refusal(client, url, /*is_part=*/false);
  if (status.ok()) status = check_checksum_refusal(client, url, /*is_part=*/true);
  return delete_probe_object(client, url, status);
}

}  // namespace rangesort::storage
