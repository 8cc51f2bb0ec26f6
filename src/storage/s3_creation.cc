#include "storage/s3_creation.h"

#include <optional>
#include <thread>

#include "base/sleep.h"
#include "base/threads.h"
#include "storage/s3_put.h"
#include "storage/storage_errors.h"

namespace rangesort::storage {
namespace {

// A larger object can be late just because of its size.
constexpr size_t kMaxHedgedBytes = kMiB;

struct HedgedResult {
  Result<S3Response> response;
  bool was_sent_twice = false;
};

bool reports_object_state(const Result<S3Response>& response) {
  return response.ok() || absl::IsFailedPrecondition(response.status()) ||
         absl::IsNotFound(response.status());
}

HedgedResult send_hedged_request(S3Client& client, S3Request request) {
  std::stop_source stop_source;
  request.http.stop_token = stop_source.get_token();
  std::optional<Result<S3Response>> second_response;
  std::jthread second_thread = start_thread([&, second_request = request]() mutable {
    if (!sleep_unless_stopped(kMaxLeaseRequestDelay, stop_source.get_token())) return;
    second_request.http.needs_new_connection = true;
    second_response = client.send_request(second_request);
    if (reports_object_state(*second_response)) stop_source.request_stop();
  });
  Result<S3Response> response = client.send_request(request);
  stop_source.request_stop();
  second_thread.join();
  if (!second_response) return {std::move(response)};
  const bool prefers_second = !response.ok() && reports_object_state(*second_response);
  return {prefers_second ? *std::move(second_response) : std::move(response), true};
}

// Returns kFailedPrecondition if the object exists.
Status send_conditional_put(S3Client& client, const S3Request& request) {
  if (request.http.body.size() > kMaxHedgedBytes) return client.send_request(request).status();
  const HedgedResult result = send_hedged_request(client, request);
  const Status& status = result.response.status();
  if (status.ok() || !result.was_sent_twice) return status;
  // The refusal of one request does not show that the store will not apply the other.
  if (!absl::IsFailedPrecondition(status)) {
    return attach_path({StatusCode::kUnavailable, status.message()}, request.url);
  }
  // One request may have found the object that the other had created.
  const Result<S3Response> object = client.send_request(
      {.http = {.method = "GET"}, .url = request.url, .may_precede_lease = true});
  return object.ok() && object->http.body == request.http.body ? Status() : status;
}

}  // namespace

Status create_object(S3Client& client, const std::string& url, std::string_view content) {
  S3Request request = make_put_request(url, content);
  request.http.headers.emplace("if-none-match", "*");
  request.requires_absence = true;
  request.is_paced = false;
  Status status = send_conditional_put(client, request);
  if (!absl::IsFailedPrecondition(status)) return status;
  return make_storage_error(StatusCode::kAlreadyExists, url, "already exists");
}

}  // namespace rangesort::storage
