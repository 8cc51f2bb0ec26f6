// Pending files on S3: one PUT if the file fits in its buffer, otherwise a multipart upload.
#pragma once

#include "storage/s3_client.h"
#include "storage/storage.h"

namespace rangesort::storage {

// A killed process cannot abort its multipart upload, and MinIO lists uploads by exact key only.
// An upload of a staged file therefore has an empty marker object, its key plus this suffix.
inline constexpr std::string_view kUploadMarkerSuffix = ".upload";

// See Storage::create_pending_file. `client` outlives the result.
Result<std::unique_ptr<PendingFile>> start_upload(S3Client& client, const std::string& url,
                                                  std::optional<uint64_t> size_bytes,
                                                  std::span<std::byte> buffer, bool creates_marker);

// What the caller of complete_conditional_upload does meanwhile. Each step may be empty.
struct ConditionalUploadSteps {
  // Runs while the upload is created and sent.
  std::function<Status()> prepare;
  // Runs once the marker and the upload exist, while the content is sent.
  std::function<Status()> check_permission;
  // Runs after those two have succeeded, before the completion.
  std::function<Status()> confirm_completion;
  // Gets the outcome, and returns the result. Runs while the marker and the upload are deleted.
  std::function<Status(const Status& outcome)> finish;
};

// Creates conditions.url with If-None-Match, by a multipart upload. Unlike a PUT, the request that
// completes it has no effect after abort_uploads, however long it is delayed. That request has the
// checks of `conditions`. The outcome is the error of a step, kFailedPrecondition if the object
// exists, and kNotFound if the upload was aborted.
Status complete_conditional_upload(S3Client& client, S3Request conditions, std::string_view content,
                                   std::string marker_url, const ConditionalUploadSteps& steps);

// Sends `content` with a wrong checksum, as an object or as a part of an upload that is then
// aborted. Returns kDataLoss if the store refuses it for that reason.
Status upload_with_wrong_checksum(S3Client& client, const std::string& url,
                                  std::string_view content, bool is_part);

// Aborts every unfinished multipart upload of `url`. Returns kUnavailable if one stays listed.
Status abort_uploads(S3Client& client, const std::string& url);

}  // namespace rangesort::storage
