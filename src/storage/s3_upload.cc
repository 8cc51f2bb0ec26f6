#include "storage/s3_upload.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <sstream>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/s3_limits.h"
#include "storage/s3_put.h"
#include "storage/storage_errors.h"

namespace rangesort::storage {
namespace {

// Identifies the upload that created an object.
constexpr const char* kUploadTokenHeader = "x-amz-meta-rangesort-upload";
constexpr int kMaxConditionalUploadCount = 3;

Status run_step(const std::function<Status()>& step) { return step ? step() : Status(); }

S3Request make_abort_request(const std::string& url, const std::string& upload_id) {
  return {.http = {.method = "DELETE"}, .url = url, .query = {{"uploadId", upload_id}}};
}

Result<std::vector<std::string>> list_upload_ids(S3Client& client, const std::string& url) {
  const std::string key = get_s3_key(url);
  // One page suffices: a key belongs to one attempt, and sorts before those that it prefixes.
  const S3Request request{.http = {.method = "GET"},
                          .url = url,
                          .addresses_bucket = true,
                          .query = {{"prefix", key}, {"uploads", ""}},
                          .result_element = "ListMultipartUploadsResult"};
  RS_ASSIGN_OR_RETURN(const S3Response response, client.send_request(request));
  std::vector<std::string> upload_ids;
  for (const pugi::xml_node upload : response.xml.document_element().children("Upload")) {
    std::string upload_id = upload.child_value("UploadId");
    if (upload.child_value("Key") != key || upload_id.empty()) continue;
    upload_ids.push_back(std::move(upload_id));
  }
  return upload_ids;
}

// Sends a file in as few requests as possible, because a store's cost per request is that of
// several megabytes (journal/s3-request-size.md). Segments collect in the buffer until one does not
// fit; the buffered bytes and that segment are then one part, or the whole object. If the store
// needs equal parts, each has the capacity of the buffer instead.
class Upload final : public BufferedPendingFile {
 public:
  Upload(S3Client& client, std::string url, std::optional<uint64_t> size_bytes,
         std::span<std::byte> buffer, std::string marker_url)
      : client_(client),
        url_(std::move(url)),
        size_bytes_(size_bytes),
        buffer_(buffer),
        capacity_bytes_(get_upload_capacity(buffer.size())),
        has_equal_parts_(client.needs_equal_parts() && capacity_bytes_ >= kMinPartBytes),
        marker_url_(std::move(marker_url)) {}

  // The marker stays if the abort fails, so that delete_staging repeats it.
  ~Upload() override {
    if (!upload_id_.empty()) {
      S3Request request = make_abort_request(url_, upload_id_);
      request.is_best_effort = true;
      if (!ignore_not_found(client_.send_request(request).status()).ok()) return;
    }
    if (!deletes_marker_) return;
    client_.send_request({.http = {.method = "DELETE"}, .url = marker_url_, .is_best_effort = true})
        .IgnoreError();
  }

  Status append_segment(const FileSegment& segment) override {
    written_bytes_ += segment.size_bytes;
    if (size_bytes_ && written_bytes_ > *size_bytes_)
      return check_written_size(url_, written_bytes_, size_bytes_);
    if (segment.is_last && !size_bytes_) size_bytes_ = written_bytes_;
    stop_token_ = segment.stop_token;
    return can_buffer(segment.size_bytes) || (has_equal_parts_ && !fits_one_request())
               ? BufferedPendingFile::append_segment(segment)
               : send_part(segment);
  }

  bool can_buffer(uint64_t size_bytes) const override {
    return buffered_bytes_ + size_bytes <= capacity_bytes_;
  }

  Status finish() override {
    RS_RETURN_IF_ERROR(check_written_size(url_, written_bytes_, size_bytes_));
    size_bytes_ = written_bytes_;
    if (buffered_bytes_ > 0 || written_bytes_ == 0) RS_RETURN_IF_ERROR(send_part({}));
    if (upload_id_.empty()) return {};
    Status status = complete_upload({.url = url_});
    if (!absl::IsDataLoss(status) || has_equal_parts_ || parts_.size() < 2) return status;
    client_.require_equal_parts();
    return attach_path({StatusCode::kUnavailable,
                        get_message(status) + "; later uploads have parts of equal size"},
                       url_);
  }

  // Sends `content` as the only part.
  Status send_if_absent(S3Request completion, std::string_view content,
                        const ConditionalUploadSteps& steps) {
    completion.http.headers.emplace("if-none-match", "*");
    const auto send_content = [&] {
      const FileSegment empty_segment;
      StreamedBody body(std::as_bytes(std::span(content)), empty_segment, {});
      return send_body(body);
    };
    const auto send_upload = [&]() -> Status {
      RS_RETURN_IF_ERROR(create_upload());
      return run_concurrently({[&] { return run_step(steps.check_permission); }, send_content});
    };
    RS_RETURN_IF_ERROR(run_concurrently({[&] { return run_step(steps.prepare); }, send_upload}));
    for (int upload_count = 1;; ++upload_count) {
      RS_RETURN_IF_ERROR(run_step(steps.confirm_completion));
      Status status = complete_upload(completion);
      // Amazon S3 never completes an upload that has had a conflict.
      if (!absl::IsAborted(status)) return status;
      if (upload_count == kMaxConditionalUploadCount) {
        return change_error_code(status, StatusCode::kUnavailable);
      }
      log_warning("retrying S3 request with a new upload: {}", get_message(status));
      RS_RETURN_IF_ERROR(
          ignore_not_found(client_.send_request(make_abort_request(url_, upload_id_)).status()));
      upload_id_.clear();
      parts_.clear();
      RS_RETURN_IF_ERROR(send_upload());
    }
  }

  Status send_with_wrong_checksum(std::string_view content, bool is_part) {
    if (is_part) RS_RETURN_IF_ERROR(create_upload());
    const FileSegment empty_segment;
    StreamedBody body(std::as_bytes(std::span(content)), empty_segment, {});
    body.use_wrong_checksum();
    return send_body(body);
  }

  std::string get_version() const override { return absl::StrReplaceAll(etag_, {{"\"", ""}}); }

 private:
  struct Part {
    std::string etag;
    std::string checksum;
  };

  Result<std::span<std::byte>> acquire_buffer() override {
    return buffer_.subspan(buffered_bytes_);
  }

  Status append_buffer(size_t size_bytes) override {
    buffered_bytes_ += size_bytes;
    while (buffered_bytes_ > capacity_bytes_) RS_RETURN_IF_ERROR(send_equal_part());
    return {};
  }

  bool fits_one_request() const { return upload_id_.empty() && written_bytes_ == size_bytes_; }

  // Sends capacity_bytes_, and keeps the rest of the buffered bytes.
  Status send_equal_part() {
    if (upload_id_.empty()) RS_RETURN_IF_ERROR(create_upload());
    RS_RETURN_IF_ERROR(inject_fault("output.write", url_));
    const FileSegment empty_segment{.stop_token = stop_token_};
    StreamedBody body(buffer_.first(capacity_bytes_), empty_segment, {});
    RS_RETURN_IF_ERROR(send_body(body));
    std::shift_left(buffer_.data(), buffer_.data() + buffered_bytes_,
                    static_cast<ptrdiff_t>(capacity_bytes_));
    buffered_bytes_ -= capacity_bytes_;
    return {};
  }

  Status send_part(const FileSegment& segment) {
    if (upload_id_.empty() && !fits_one_request()) RS_RETURN_IF_ERROR(create_upload());
    RS_RETURN_IF_ERROR(inject_fault("output.write", url_));
    StreamedBody body(buffer_.first(buffered_bytes_), segment, buffer_.subspan(buffered_bytes_));
    RS_RETURN_IF_ERROR(send_body(body));
    buffered_bytes_ = 0;
    return {};
  }

  Status send_body(StreamedBody& body) {
    S3Request request = body.make_put_request(url_);
    if (!upload_id_.empty()) {
      request.query = {{"partNumber", std::to_string(parts_.size() + 1)}, {"uploadId", upload_id_}};
    }
    RS_ASSIGN_OR_RETURN(const S3Response response, client_.send_request(request));
    etag_ = response.http.get_header("etag");
    parts_.push_back({etag_, body.get_checksum()});
    return {};
  }

  Status create_upload() {
    if (!marker_url_.empty()) {
      RS_RETURN_IF_ERROR(client_.send_request(make_put_request(marker_url_, "")).status());
    }
    deletes_marker_ = false;
    const S3Request request{
        .http = {.method = "POST",
                 .headers = {{"x-amz-checksum-algorithm", "CRC32"}, {kUploadTokenHeader, token_}}},
        .url = url_,
        .query = {{"uploads", ""}},
        .result_element = "InitiateMultipartUploadResult"};
    RS_ASSIGN_OR_RETURN(const S3Response response, client_.send_request(request));
    // An attempt whose reply was lost may have created another upload, which needs the marker.
    may_have_lost_upload_ |= response.was_retried;
    deletes_marker_ = !marker_url_.empty() && !may_have_lost_upload_;
    upload_id_ = response.get_field("UploadId");
    if (!upload_id_.empty()) return {};
    return make_storage_error(StatusCode::kUnavailable, url_, "the reply has no UploadId");
  }

  // `request` has the URL and any conditions.
  Status complete_upload(S3Request request) {
    const std::string body = format_part_list();
    request.http.method = "POST";
    request.http.headers.emplace("content-type", "application/xml");
    request.http.body = body;
    request.query = {{"uploadId", upload_id_}};
    request.result_element = "CompleteMultipartUploadResult";
    const Result<S3Response> response = client_.send_request(request);
    Status status = response.status();
    if (response.ok()) etag_ = response->get_field("ETag");
    // The upload is also absent if an attempt whose reply was lost completed it.
    if (absl::IsNotFound(status)) {
      const Result<S3Response> object =
          client_.send_request({.http = {.method = "HEAD"}, .url = url_});
      if (absl::IsUnavailable(object.status())) return object.status();
      if (object.ok() && object->http.get_header(kUploadTokenHeader) == token_) {
        etag_ = object->http.get_header("etag");
        status = {};
      }
    }
    if (status.ok()) upload_id_.clear();
    return status;
  }

  std::string format_part_list() const {
    pugi::xml_document document;
    pugi::xml_node root = document.append_child("CompleteMultipartUpload");
    root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
    for (size_t index = 0; index < parts_.size(); ++index) {
      pugi::xml_node part = root.append_child("Part");
      part.append_child("ChecksumCRC32").text() = parts_[index].checksum.c_str();
      part.append_child("ETag").text() = parts_[index].etag.c_str();
      part.append_child("PartNumber").text() = index + 1;
    }
    std::ostringstream stream;
    document.save(stream, "", pugi::format_raw);
    return stream.str();
  }

  S3Client& client_;
  std::string url_;
  std::optional<uint64_t> size_bytes_;
  std::span<std::byte> buffer_;
  uint64_t capacity_bytes_;
  bool has_equal_parts_;
  std::string marker_url_;  // Empty if the upload needs no marker.
  uint64_t written_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  std::vector<Part> parts_;
  std::string etag_;  // Of the object, once it is finished.
  std::string token_ = generate_random_id();
  std::string upload_id_;  // Empty unless there is an upload to abort.
  bool may_have_lost_upload_ = false;
  bool deletes_marker_ = false;
  std::stop_token stop_token_;  // Of the last segment.
};

}  // namespace

Result<std::unique_ptr<PendingFile>> start_upload(S3Client& client, const std::string& url,
                                                  std::optional<uint64_t> size_bytes,
                                                  std::span<std::byte> buffer,
                                                  bool creates_marker) {
  if (size_bytes && *size_bytes > get_max_upload_size(buffer.size())) {
    return make_storage_error(StatusCode::kInvalidArgument, url,
                              "size_bytes={} exceeds max_size_bytes={} for buffer_bytes={}",
                              *size_bytes, get_max_upload_size(buffer.size()), buffer.size());
  }
  return std::make_unique<Upload>(client, url, size_bytes, buffer,
                                  creates_marker ? url + std::string(kUploadMarkerSuffix) : "");
}

Status complete_conditional_upload(S3Client& client, S3Request conditions, std::string_view content,
                                   std::string marker_url, const ConditionalUploadSteps& steps) {
  auto upload = std::make_unique<Upload>(client, conditions.url, content.size(),
                                         std::span<std::byte>(), std::move(marker_url));
  const Status outcome = upload->send_if_absent(std::move(conditions), content, steps);
  const auto delete_upload = [&] {
    upload.reset();
    return Status();
  };
  return run_concurrently(
      {delete_upload, [&] { return steps.finish ? steps.finish(outcome) : outcome; }});
}

Status upload_with_wrong_checksum(S3Client& client, const std::string& url,
                                  std::string_view content, bool is_part) {
  Upload upload(client, url, content.size(), {}, url + std::string(kUploadMarkerSuffix));
  return upload.send_with_wrong_checksum(content, is_part);
}

Status abort_uploads(S3Client& client, const std::string& url) {
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> upload_ids, list_upload_ids(client, url));
  std::vector<std::string> aborted_ids;
  for (const std::string& upload_id : upload_ids) {
    const Status status = client.send_request(make_abort_request(url, upload_id)).status();
    RS_RETURN_IF_ERROR(ignore_not_found(status));
    if (status.ok()) aborted_ids.push_back(upload_id);
  }
  if (aborted_ids.empty()) return {};
  // The reply to a DELETE has nothing that tells a gateway's from the store's.
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> remaining_ids, list_upload_ids(client, url));
  if (std::ranges::find_first_of(remaining_ids, aborted_ids) == remaining_ids.end()) return {};
  return make_storage_error(StatusCode::kUnavailable, url,
                            "a multipart upload is still listed after its abort");
}

}  // namespace rangesort::storage
