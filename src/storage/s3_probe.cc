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

}  // namespace

Status probe_store(S3Client& client, const std::string& directory_url, bool is_output) {
  const std::string url = join_url(directory_url, ".probe-" + generate_random_id());
  Status status = check_streamed_put(client, url);
  if (status.ok()) status = check_conditional_put(client, url);
  if (status.ok() && is_output) status = check_conditional_upload(client, url);
  const Status delete_status =
      client
          .send_request({.http = {.method = "DELETE"}, .url = url, .is_best_effort = !status.ok()})
          .status();
  return status.ok() ? ignore_not_found(delete_status) : status;
}

}  // namespace rangesort::storage
