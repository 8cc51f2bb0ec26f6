#include "model_run_storage.h"

#include "model_worker.h"
#include "worker/run_storage_client.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kPollIntervalMs = 250;
constexpr int64_t kStorageRetryMs = 30'000;
// The documented 6 s after which a map replaces an attachment, less the delays of its messages.
constexpr int64_t kAttachmentTimeoutMs = 5000;

}  // namespace

void ModelRunStorage::start_outage(int64_t duration_ms) {
  outage_end_ms_ = world_.loop.get_time() + duration_ms;
}

void ModelRunStorage::fill_storage(int64_t duration_ms) {
  full_until_ms_ = world_.loop.get_time() + duration_ms;
}

void ModelRunStorage::damage_object() {
  if (objects_.empty()) return;
  auto& [url, object] =
      *std::next(objects_.begin(), world_.loop.draw_integer(0, std::ssize(objects_) - 1));
  object.has_damaged_block = true;
  if (world_.loop.draw_percent(50)) world_.storage.delete_file(url).IgnoreError();
}

bool ModelRunStorage::is_available(const ModelWorker& worker) const {
  return world_.loop.get_time() >= outage_end_ms_ &&
         world_.network.is_connected(worker.get_node(), kStorageNode);
}

void ModelRunStorage::wait_for_storage(const ModelWorker& worker) {
  EventLoop& loop = world_.loop;
  loop.sleep_for(world_.store_latency_ms);
  if (is_available(worker)) return;
  const int64_t deadline_ms = loop.get_time() + loop.draw_integer(0, kStorageRetryMs);
  while (!is_available(worker) && loop.get_time() < deadline_ms) loop.sleep_for(kPollIntervalMs);
}

Status ModelRunStorage::check_write(const ModelWorker& worker) const {
  if (!is_available(worker)) return absl::UnavailableError("injected outage of run storage");
  if (world_.loop.get_time() >= full_until_ms_) return {};
  return absl::ResourceExhaustedError("injected full run storage");
}

Status ModelRunStorage::check_read(const ModelWorker& worker, const std::string& url) const {
  if (!is_available(worker)) return absl::AbortedError("injected outage of run storage");
  return world_.storage.get_file_info(url).status();
}

RunPointer ModelRunStorage::create_object(const std::string& directory_url, const StoredRun& run) {
  const std::string url = fmt::format("{}/{}", directory_url, world_.draw_id());
  const auto attached = std::make_shared<StoredRun>(run);
  attached->description.clear_split();
  attached->description.mutable_object()->set_url(url);
  attached->description.mutable_object()->set_size_bytes(run.description.stored_bytes());
  world_.storage.put_file(url, "");
  world_.record_event("run_object_written", url);
  return (objects_[url] = {attached}).run;
}

void ModelRunStorage::handle_request(ModelWorker& worker, const proto::RunStorageRequest& request,
                                     const std::function<bool()>& is_active) {
  for (const proto::StoredRun& run : request.attached_runs()) {
    world_.loop.start_fiber(worker.get_process(), [=, this, &worker] {
      attach_run(worker, request.run_set_id(), run, is_active);
    });
  }
  if (request.uploaded_run_names().empty()) return;
  world_.loop.start_fiber(worker.get_process(), [=, this, &worker] {
    for (const uint64_t name : request.uploaded_run_names()) {
      if (is_active()) upload_run(worker, request, name, is_active);
    }
  });
}

void ModelRunStorage::upload_run(ModelWorker& worker, const proto::RunStorageRequest& request,
                                 uint64_t name, const std::function<bool()>& is_active) {
  const auto& runs = worker.get_disk().runs[request.run_set_id()];
  const RunPointer run = runs.contains(name) ? runs.at(name) : nullptr;
  if (run != nullptr) {
    wait_for_storage(worker);
    Hardware& hardware = worker.get_hardware();
    const uint64_t size_bytes = run->description.stored_bytes();
    for (const Reservation& work :
         {hardware.disk.reserve_work(size_bytes), world_.store.reserve_work(size_bytes),
          hardware.host.outbound_link.reserve_work(size_bytes)}) {
      while (work.get_remaining_ms() > 0) {
        world_.loop.sleep_for(std::min(work.get_remaining_ms(), kPollIntervalMs));
      }
    }
  }
  if (!is_active()) return;
  proto::WorkerMessage message;
  proto::RunStorageReport& report = *message.mutable_run_storage_report();
  report.set_run_set_id(request.run_set_id());
  report.set_is_upload(true);
  report.mutable_run()->set_name(name);
  const Status status = run == nullptr ? absl::NotFoundError("no such run") : check_write(worker);
  report.set_error(get_message(status));
  if (status.ok()) {
    *report.mutable_run() = create_object(request.run_directory_url(), *run)->description;
  }
  world_.record_event(status.ok() ? "run_uploaded" : "run_upload_failed");
  worker.send_message(message);
}

void ModelRunStorage::attach_run(ModelWorker& worker, uint64_t run_set_id,
                                 const proto::StoredRun& run,
                                 const std::function<bool()>& is_active) {
  const auto has_ended = std::make_shared<bool>(false);
  world_.loop.schedule_action(worker.get_process(), kAttachmentTimeoutMs, [=, this] {
    if (!*has_ended) world_.waste.record_run_losses(run_set_id, {run.name()});
  });
  wait_for_storage(worker);
  *has_ended = true;
  if (!is_active()) return;
  const Status status = check_read(worker, run.object().url());
  if (status.ok()) {
    const RunPointer& attached = objects_.at(run.object().url()).run;
    world_.checker.check_condition(
        attached->description.name() == run.name() && attached->omitted_count == 0,
        "an attached object is of another run, or is a partial copy:", run.object().url());
    worker.get_disk().runs[run_set_id][run.name()] = attached;
    world_.record_event("run_attached", fmt::format("node={}", worker.get_node()));
  }
  report_read(worker, run_set_id, run, status);
}

bool ModelRunStorage::try_read_object(ModelWorker& worker, uint64_t run_set_id,
                                      const proto::StoredRun& run) {
  Status status = check_read(worker, run.object().url());
  if (status.ok() && objects_.at(run.object().url()).has_damaged_block) {
    status = absl::DataLossError("injected damage of a block");
  }
  if (!status.ok()) report_read(worker, run_set_id, run, status);
  return status.ok();
}

void ModelRunStorage::report_read(ModelWorker& worker, uint64_t run_set_id,
                                  const proto::StoredRun& run, const Status& status) {
  if (!status.ok()) {
    world_.record_event("run_object_unreadable", get_message(status));
    world_.waste.record_run_losses(run_set_id, {run.name()});
  }
  proto::WorkerMessage message;
  *message.mutable_run_storage_report() = worker::create_read_report(run_set_id, run, status);
  worker.send_message(message);
}

}  // namespace rangesort::simulation
