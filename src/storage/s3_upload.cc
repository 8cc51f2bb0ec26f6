#include "storage/s3_upload.h"

#include <algorithm>
#include <optional>
#include <sstream>

#include "base/background_writer.h"
#include "base/fault_injection.h"
#include "base/random_id.h"
#include "base/s3_limits.h"
#include "storage/storage_errors.h"

namespace rangesort {
namespace {

constexpr uint64_t kPreferredPartBytes = 8 * kMiB;
constexpr uint64_t kMaxBufferedPartCount = 4;
// Identifies the upload that created an object.
constexpr const char* kUploadTokenHeader = "x-amz-meta-rangesort-upload";

// Divides the buffer into at least two parts if it can, so that one is filled while one is sent.
uint64_t choose_part_size(uint64_t capacity_bytes, uint64_t size_bytes) {
  const uint64_t min_bytes = std::max(kMinPartBytes, divide_rounding_up(size_bytes, kMaxPartCount));
  const uint64_t preferred_count =
      std::clamp<uint64_t>(capacity_bytes / kPreferredPartBytes, 2, kMaxBufferedPartCount);
  return capacity_bytes / std::min(preferred_count, capacity_bytes / min_bytes);
}

std::string_view view_as_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

S3Request make_abort_request(const std::string& url, const std::string& upload_id) {
  return {.http = {.method = "DELETE"}, .url = url, .query = {{"uploadId", upload_id}}};
}

class SinglePartUpload final : public PendingFile {
 public:
  SinglePartUpload(S3Client& client, std::string url, uint64_t size_bytes,
                   std::span<std::byte> buffer)
      : client_(client), url_(std::move(url)), size_bytes_(size_bytes), buffer_(buffer) {}

  Result<std::span<std::byte>> acquire_buffer() override {
    if (written_bytes_ > size_bytes_) return check_written_size(url_, written_bytes_, size_bytes_);
    return buffer_.subspan(written_bytes_);
  }

  Status append_buffer(size_t size_bytes) override {
    written_bytes_ += size_bytes;
    return {};
  }

  Status finish() override {
    RS_RETURN_IF_ERROR(check_written_size(url_, written_bytes_, size_bytes_));
    RS_RETURN_IF_ERROR(inject_fault("output.write", url_));
    return client_.send_request(make_put_request(url_, view_as_text(buffer_.first(size_bytes_))))
        .status();
  }

 private:
  S3Client& client_;
  std::string url_;
  uint64_t size_bytes_;
  std::span<std::byte> buffer_;
  uint64_t written_bytes_ = 0;
};

class MultipartUpload final : public PendingFile {
 public:
  MultipartUpload(S3Client& client, std::string url, uint64_t size_bytes,
                  std::span<std::byte> buffer)
      : client_(client),
        url_(std::move(url)),
        size_bytes_(size_bytes),
        part_bytes_(choose_part_size(get_upload_capacity(buffer.size()), size_bytes)),
        parts_(divide_rounding_up(size_bytes, part_bytes_)) {
    const size_t thread_count = get_upload_capacity(buffer.size()) / part_bytes_;
    writer_.emplace(buffer,
                    BackgroundWriter::Options{part_bytes_, kMinUploadSpanBytes, thread_count},
                    std::bind_front(&MultipartUpload::upload_part, this));
  }

  // The marker stays if the abort fails, so that delete_staging repeats it.
  ~MultipartUpload() override {
    writer_.reset();
    if (!upload_id_.empty()) {
      S3Request request = make_abort_request(url_, upload_id_);
      request.is_best_effort = true;
      const Status status = client_.send_request(request).status();
      if (!status.ok() && !absl::IsNotFound(status)) return;
    }
    if (marker_url_.empty()) return;
    client_.send_request({.http = {.method = "DELETE"}, .url = marker_url_, .is_best_effort = true})
        .IgnoreError();
  }

  Status create_upload(bool creates_marker) {
    const std::string marker_url = creates_marker ? url_ + std::string(kUploadMarkerSuffix) : "";
    if (creates_marker) {
      RS_RETURN_IF_ERROR(client_.send_request(make_put_request(marker_url, "")).status());
    }
    const S3Request request{
        .http = {.method = "POST",
                 .headers = {{"x-amz-checksum-algorithm", "CRC32"}, {kUploadTokenHeader, token_}}},
        .url = url_,
        .query = {{"uploads", ""}},
        .result_element = "InitiateMultipartUploadResult"};
    RS_ASSIGN_OR_RETURN(const S3Response response, client_.send_request(request));
    // An attempt whose reply was lost may have created another upload, which needs the marker.
    if (!response.was_retried) marker_url_ = marker_url;
    upload_id_ = response.get_field("UploadId");
    if (!upload_id_.empty()) return {};
    return make_storage_error(StatusCode::kUnavailable, url_, "the reply has no UploadId");
  }

  Result<std::span<std::byte>> acquire_buffer() override { return writer_->acquire_buffer(); }

  Status append_buffer(size_t size_bytes) override {
    const uint64_t written_bytes = writer_->get_size_bytes() + size_bytes;
    if (written_bytes > size_bytes_) return check_written_size(url_, written_bytes, size_bytes_);
    return writer_->append_buffer(size_bytes);
  }

  Status finish() override {
    RS_RETURN_IF_ERROR(check_written_size(url_, writer_->get_size_bytes(), size_bytes_));
    RS_RETURN_IF_ERROR(writer_->flush_chunks());
    const std::string body = format_part_list();
    const S3Request request{
        .http = {.method = "POST", .headers = {{"content-type", "application/xml"}}, .body = body},
        .url = url_,
        .query = {{"uploadId", upload_id_}},
        .result_element = "CompleteMultipartUploadResult"};
    Status status = client_.send_request(request).status();
    // The upload is also absent if an attempt whose reply was lost completed it.
    if (absl::IsNotFound(status)) {
      const Result<S3Response> object =
          client_.send_request({.http = {.method = "HEAD"}, .url = url_});
      if (absl::IsUnavailable(object.status())) return object.status();
      if (object.ok() && object->http.get_header(kUploadTokenHeader) == token_) status = {};
    }
    if (status.ok()) upload_id_.clear();
    return status;
  }

 private:
  struct Part {
    std::string etag;
    std::string checksum;
  };

  Status upload_part(uint64_t offset, std::span<std::byte> content,
                     const std::stop_token& stop_token) {
    RS_RETURN_IF_ERROR(inject_fault("output.write", url_));
    const size_t index = offset / part_bytes_;
    S3Request request = make_put_request(url_, view_as_text(content));
    request.query = {{"partNumber", std::to_string(index + 1)}, {"uploadId", upload_id_}};
    request.http.stop_token = stop_token;
    RS_ASSIGN_OR_RETURN(const S3Response response, client_.send_request(request));
    parts_[index] = {response.http.get_header("etag"), request.http.headers[kChecksumHeader]};
    return {};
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
  uint64_t size_bytes_;
  uint64_t part_bytes_;
  std::vector<Part> parts_;
  std::string token_ = generate_random_id();
  std::string upload_id_;   // Empty unless there is an upload to abort.
  std::string marker_url_;  // Empty unless there is a marker to delete.
  std::optional<BackgroundWriter> writer_;
};

}  // namespace

Result<std::unique_ptr<PendingFile>> start_upload(S3Client& client, const std::string& url,
                                                  uint64_t size_bytes, std::span<std::byte> buffer,
                                                  bool creates_marker) {
  if (size_bytes > get_max_upload_size(buffer.size())) {
    return make_storage_error(StatusCode::kInvalidArgument, url,
                              "size_bytes={} exceeds max_size_bytes={} for buffer_bytes={}",
                              size_bytes, get_max_upload_size(buffer.size()), buffer.size());
  }
  if (size_bytes <= get_upload_capacity(buffer.size())) {
    return std::make_unique<SinglePartUpload>(client, url, size_bytes, buffer);
  }
  auto upload = std::make_unique<MultipartUpload>(client, url, size_bytes, buffer);
  RS_RETURN_IF_ERROR(upload->create_upload(creates_marker));
  return upload;
}

Status abort_uploads(S3Client& client, const std::string& url) {
  const std::string key = get_s3_key(url);
  // One page suffices: a key belongs to one attempt, and sorts before those that it prefixes.
  const S3Request request{.http = {.method = "GET"},
                          .url = url,
                          .addresses_bucket = true,
                          .query = {{"prefix", key}, {"uploads", ""}},
                          .result_element = "ListMultipartUploadsResult"};
  RS_ASSIGN_OR_RETURN(const S3Response response, client.send_request(request));
  for (const pugi::xml_node upload : response.xml.document_element().children("Upload")) {
    const std::string upload_id = upload.child_value("UploadId");
    if (upload.child_value("Key") != key || upload_id.empty()) continue;
    Status status = client.send_request(make_abort_request(url, upload_id)).status();
    if (!status.ok() && !absl::IsNotFound(status)) return status;
  }
  return {};
}

}  // namespace rangesort
