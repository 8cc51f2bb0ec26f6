#include "proto/job_error.h"

namespace rangesort::proto {
namespace {

const char* get_error_code(TaskFailure::Cause cause) {
  switch (cause) {
    case TaskFailure::STORAGE_UNAVAILABLE:
      return "storage_unavailable";
    case TaskFailure::INPUT_CHANGED:
      return "input_changed";
    case TaskFailure::INPUT_UNREADABLE:
      return "input_unreadable";
    case TaskFailure::INPUT_MALFORMED:
      return "input_malformed";
    case TaskFailure::OUTPUT_UNWRITABLE:
      return "output_unwritable";
    case TaskFailure::SCRATCH_FULL:
      return "scratch_exhausted";
    case TaskFailure::SCRATCH_FAILED:
      return "scratch_failed";
    default:
      return "task_failed";
  }
}

JobError create_verification_error(const JobRecord& job, std::string message) {
  JobError error =
      create_job_error("verification_failed", std::move(message), job.request().output_url());
  error.set_retryable(false);
  return error;
}

}  // namespace

JobError create_job_error(std::string code, std::string message, std::string path) {
  JobError error;
  error.set_code(std::move(code));
  error.set_message(std::move(message));
  error.set_path(std::move(path));
  error.set_retryable(true);
  return error;
}

JobError convert_to_job_error(std::string code, const Status& status) {
  return create_job_error(std::move(code), get_message(status), get_attached_path(status));
}

JobError convert_to_job_error(const TaskFailure& failure, std::string worker_id) {
  JobError error =
      create_job_error(get_error_code(failure.cause()), failure.message(), failure.path());
  error.set_worker(std::move(worker_id));
  return error;
}

std::optional<JobError> find_commit_error(const JobRecord& job) {
  uint64_t input_checksum = 0;
  for (const auto& [run_id, run] : job.runs()) input_checksum += run.checksum();
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  const std::string* previous_key = nullptr;
  for (uint32_t index = 0; index < job.plan().range_count(); ++index) {
    const RangeFile& file = job.accepted_files().at(index);
    if (file.last_key() < file.first_key() ||
        (previous_key != nullptr && file.first_key() < *previous_key)) {
      return create_verification_error(job, fmt::format("range_index={} is out of order", index));
    }
    previous_key = &file.last_key();
    record_count += file.record_count();
    checksum += file.checksum();
  }
  const uint64_t input_count = job.input_bytes() / job.request().record_size();
  if (record_count == input_count && checksum == input_checksum) return std::nullopt;
  return create_verification_error(
      job, fmt::format("output has record_count={} checksum={:016x}, but input has "
                       "record_count={} checksum={:016x}",
                       record_count, checksum, input_count, input_checksum));
}

}  // namespace rangesort::proto
