#include "storage/s3_probe.h"

#include "base/random_id.h"
#include "storage/s3_put.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr std::string_view kProbeContent = "rangesort probe";

Status check_streamed_put(S3Client& client, const std::string& url) {
  const auto make_refusal = [&](const std::string& cause) {
    return make_storage_error(StatusCode::kInvalidArgument, get_parent_url(url),
                              "the store does not decode a PUT in the aws-chunked encoding with a "
                              "trailing checksum, which every upload uses: {}",
                              cause);
  };
  const FileSegment empty_segment;
  StreamedBody body(std::as_bytes(std::span(kProbeContent)), empty_segment, {});
  Status status = client.send_request(body.make_put_request(url)).status();
  if (absl::IsUnimplemented(status)) return make_refusal(get_message(status));
  RS_RETURN_IF_ERROR(status);
  RS_ASSIGN_OR_RETURN(const S3Response stored,
                      client.send_request({.http = {.method = "GET"}, .url = url}));
  if (stored.http.body == kProbeContent) return {};
  return make_refusal(fmt::format("it stored other content, of size_bytes={} for size_bytes={}",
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

// Requires: `url` exists.
Status check_conditional_upload(S3Client& client, const std::string& url) {
  Status status = complete_conditional_upload(client, {.url = url}, kProbeContent,
                                              url + std::string(kUploadMarkerSuffix));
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

// Calls `run_checks` with the URL of a new object, and deletes that afterwards.
Status run_probe(S3Client& client, const std::string& directory_url,
                 const std::function<Status(const std::string& url)>& run_checks) {
  const std::string url = join_url(directory_url, ".probe-" + generate_random_id());
  const Status status = run_checks(url);
  const Status delete_status =
      client
          .send_request({.http = {.method = "DELETE"}, .url = url, .is_best_effort = !status.ok()})
          .status();
  return status.ok() ? ignore_not_found(delete_status) : status;
}

}  // namespace

Status probe_store(S3Client& client, const std::string& directory_url, bool is_output) {
  return run_probe(client, directory_url, [&](const std::string& url) -> Status {
    RS_RETURN_IF_ERROR(check_streamed_put(client, url));
    RS_RETURN_IF_ERROR(check_conditional_put(client, url));
    return is_output ? check_conditional_upload(client, url) : Status();
  });
}

Status probe_checksum_verification(S3Client& client, const std::string& directory_url) {
  return run_probe(client, directory_url, [&](const std::string& url) -> Status {
    RS_RETURN_IF_ERROR(check_checksum_refusal(client, url, /*is_part=*/false));
    return check_checksum_refusal(client, url, /*is_part=*/true);
  });
}

}  // namespace rangesort::storage
