#include "scheduler/jobs/published_job.h"

#include "proto/persistent_state.h"
#include "scheduler/jobs/job_identity.h"

namespace rangesort::scheduler {

proto::JobRecord merge_published_job(proto::JobRecord record, const proto::JobRecord& published) {
  proto::JobRequest request = record.request();
  *request.mutable_input_urls() = published.request().input_urls();
  *request.mutable_input_options() = published.request().input_options();
  request.set_compression(published.request().compression());
  request.set_columns(published.request().columns());
  request.clear_deduplication();
  if (published.request().has_deduplication()) {
    *request.mutable_deduplication() = published.request().deduplication();
  }
  request.set_prepare(false);
  record.set_request_tag(compute_request_tag(record, request));
  *record.mutable_request() = std::move(request);
  *record.mutable_provenance() = published.provenance();
  *record.mutable_late_files() = published.late_files();
  *record.mutable_changed_files() = published.changed_files();
  record.set_input_warning(published.input_warning());
  record.set_input_bytes(published.input_bytes());
  record.set_is_size_estimated(false);
  if (published.has_record_counts()) *record.mutable_record_counts() = published.record_counts();
  record.set_stored_input_bytes(published.stored_input_bytes());
  record.set_submit_unix_ms(published.submit_unix_ms());
  record.set_end_unix_ms(published.end_unix_ms());
  record.set_state(proto::SUCCEEDED);
  record.set_phase(proto::DONE);
  proto::release_job(record);
  record.set_stored_output_bytes(proto::sum_stored_output_bytes(published));
  record.set_dropped_record_count(published.dropped_record_count());
  return record;
}

void log_published_job(Context& context, const proto::JobRecord& job,
                       const proto::JobRecord& published) {
  proto::LogRecord record;
  *record.mutable_creation() = merge_published_job(job, published);
  context.update_job(job, std::move(record));
}

}  // namespace rangesort::scheduler
