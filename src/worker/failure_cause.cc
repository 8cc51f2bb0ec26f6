#include "worker/failure_cause.h"

#include <absl/strings/cord.h>

#include <cerrno>

#include "input/input_errors.h"
#include "storage/expected_mounts.h"

namespace rangesort::worker {
namespace {

using Failure = proto::TaskFailure;

constexpr char kPayloadName[] = "rangesort/failure_cause";

Failure::Cause select_cause(const Status& error, ErrorSource source) {
  const bool is_transient = absl::IsUnavailable(error);
  switch (source) {
    case ErrorSource::kInput:
      if (input::is_malformed_input(error)) return Failure::INPUT_MALFORMED;
      if (absl::IsFailedPrecondition(error)) return Failure::INPUT_CHANGED;
      return is_transient ? Failure::STORAGE_UNAVAILABLE : Failure::INPUT_UNREADABLE;
    case ErrorSource::kOutput:
      return is_transient ? Failure::STORAGE_UNAVAILABLE : Failure::OUTPUT_UNWRITABLE;
    case ErrorSource::kScratch:
      return absl::IsResourceExhausted(error) ? Failure::SCRATCH_FULL : Failure::SCRATCH_FAILED;
    case ErrorSource::kStoredRun:
      return is_transient ? Failure::SCRATCH_FAILED : Failure::RUN_MISSING;
    case ErrorSource::kRunStorage:
      return is_transient ? Failure::STORAGE_UNAVAILABLE : Failure::SCRATCH_FULL;
    case ErrorSource::kComputation:
      break;
  }
  return Failure::OTHER;
}

}  // namespace

bool is_timeout_error(const Status& error) {
  if (const std::string path = get_attached_path(error);
      (absl::IsNotFound(error) || absl::IsUnavailable(error)) && !path.empty() &&
      !storage::check_mount(path).ok()) {
    return true;
  }
  return has_error_number(error, ETIMEDOUT) || has_error_number(error, ESTALE) ||
         has_error_number(error, EINTR) || has_error_number(error, ENOTCONN) ||
         has_error_number(error, ECONNABORTED);
}

Status attach_failure(Status status, const Failure& failure) {
  if (!status.ok() && !status.GetPayload(kPayloadName)) {
    status.SetPayload(kPayloadName, absl::Cord(failure.SerializeAsString()));
  }
  return status;
}

Status attach_failure_cause(Status status, ErrorSource source) {
  if (status.ok()) return status;
  Failure failure;
  failure.set_cause(select_cause(status, source));
  failure.set_is_timeout(failure.cause() == Failure::SCRATCH_FAILED && is_timeout_error(status));
  failure.set_is_of_run_storage(source == ErrorSource::kRunStorage && !absl::IsCancelled(status));
  return attach_failure(std::move(status), failure);
}

Failure make_task_failure(const Status& error) {
  Failure failure;
  if (const auto payload = error.GetPayload(kPayloadName)) {
    RS_CHECK(failure.ParseFromString(std::string(*payload)));
  }
  if (absl::IsCancelled(error)) failure.set_cause(Failure::ABORTED);
  failure.set_message(get_message(error));
  failure.set_path(get_attached_path(error));
  return failure;
}

}  // namespace rangesort::worker
