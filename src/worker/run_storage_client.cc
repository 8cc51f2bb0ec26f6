#include "worker/run_storage_client.h"

#include "base/logging.h"
#include "base/parallel.h"
#include "worker/map_task.h"
#include "worker/run_object.h"

namespace rangesort::worker {
namespace {

void post_work(std::unique_ptr<MaintenanceThread>& thread, std::function<void()> work) {
  if (!thread) thread = std::make_unique<MaintenanceThread>(std::chrono::hours(1), [] {});
  thread->post_work(std::move(work));
}

}  // namespace

proto::RunStorageReport create_read_report(uint64_t run_set_id, const proto::StoredRun& run,
                                           const Status& status) {
  proto::RunStorageReport report;
  report.set_run_set_id(run_set_id);
  *report.mutable_run() = run;
  report.set_error(get_message(status));
  report.set_is_damaged(is_damage(status));
  return report;
}

void RunStorageClient::add_request(const proto::RunStorageRequest& request, const Plan& plan) {
  const auto shared = std::make_shared<const proto::RunStorageRequest>(request);
  const std::stop_token stop_token = stop_source_.get_token();
  for (const uint64_t name : request.uploaded_run_names()) {
    post_work(upload_thread_, [=, this] { upload_run(*shared, name, plan, stop_token); });
  }
  if (request.attached_runs().empty()) return;
  post_work(attachment_thread_, [=, this] {
    run_in_parallel(shared->attached_runs_size(), kStorageConcurrency, [&](size_t index, size_t) {
      attach_run(shared->run_set_id(), shared->attached_runs(static_cast<int>(index)), stop_token);
      return Status();
    }).IgnoreError();
  });
}

void RunStorageClient::upload_run(const proto::RunStorageRequest& request, uint64_t run_name,
                                  const Plan& plan, const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) return;
  proto::RunStorageReport report;
  report.set_run_set_id(request.run_set_id());
  report.set_is_upload(true);
  report.mutable_run()->set_name(run_name);
  RunObjectWriter writer(request.run_directory_url(), run_name);
  const Status status = [&]() -> Status {
    RS_ASSIGN_OR_RETURN(const auto reader, runs_.open_copy(request.run_set_id(), run_name, plan));
    *report.mutable_run() = describe_stored_run(reader->get_summary());
    report.mutable_run()->clear_split();
    return writer.copy_file(
        report.run().stored_bytes(),
        std::bind_front(&run::CachedFile::read_range, &reader->get_cached_file()), stop_token);
  }();
  if (stop_token.stop_requested()) return;
  if (status.ok()) {
    *report.mutable_run()->mutable_object() = writer.finish_object(report.run().stored_bytes());
  } else {
    log_warning("run_upload_failed run_name={:016x}: {}", run_name, get_message(status));
    report.set_error(get_message(status));
  }
  send_report_(std::move(report));
}

void RunStorageClient::attach_run(uint64_t run_set_id, const proto::StoredRun& run,
                                  const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) return;
  const Status status = runs_.open_object(run_set_id, run);
  if (stop_token.stop_requested()) return;
  send_report_(create_read_report(run_set_id, run, status));
}

}  // namespace rangesort::worker
