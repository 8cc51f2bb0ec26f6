#include "preemption_run.h"

#include "fault_injector.h"
#include "model_client.h"
#include "seeded_run.h"

namespace rangesort::simulation {
namespace {

// A task takes about a second, and a silent loss is noticed after up to 6 s.
constexpr int64_t kMinMeanLifetimeMs = 6000;
constexpr int64_t kNoticeMs = 2000;
constexpr int64_t kMaxReplacementDelayMs = 3000;

class PreemptionInjector {
 public:
  PreemptionInjector(World& world, bool has_storage_faults)
      : world_(world),
        loop_(world.loop),
        mean_lifetime_ms_(kMinMeanLifetimeMs << loop_.draw_integer(0, 3)),
        silent_percent_(loop_.draw_choice({0, 50, 100})),
        notice_percent_(loop_.draw_choice({0, 50, 100})) {
    for (const auto& worker : world.workers) schedule_preemption(*worker);
    if (loop_.draw_percent(50)) schedule_rack_loss();
    if (has_storage_faults) schedule_storage_fault();
  }

  void stop_faults() { is_stopped_ = true; }

 private:
  void schedule_fault(int64_t max_delay_ms, std::function<void()> inject) {
    loop_.schedule_action(loop_.draw_integer(0, max_delay_ms), [this, inject = std::move(inject)] {
      if (!is_stopped_) inject();
    });
  }

  void replace_worker(ModelWorker& worker) {
    worker.kill_process(loop_.draw_percent(silent_percent_));
    worker.get_disk() = {};
    loop_.schedule_action(loop_.draw_integer(0, kMaxReplacementDelayMs),
                          [&worker] { worker.start_process(); });
  }

  void schedule_preemption(ModelWorker& worker) {
    schedule_fault(2 * mean_lifetime_ms_, [this, &worker] {
      world_.record_event("preemption", fmt::format("node={}", worker.get_node()));
      const bool has_notice = loop_.draw_percent(notice_percent_);
      proto::ClientRequest request;
      request.set_drain_worker_id(worker.get_disk().worker_id);
      if (has_notice) world_.clients.front()->send_request(request);
      loop_.schedule_action(has_notice ? kNoticeMs : 0, [this, &worker] {
        replace_worker(worker);
        schedule_preemption(worker);
      });
    });
  }

  void schedule_rack_loss() {
    schedule_fault(8 * mean_lifetime_ms_, [this] {
      world_.record_event("rack_loss");
      const int64_t rack_count = loop_.draw_choice({1, 2, 4});
      for (int64_t index = loop_.draw_integer(0, rack_count - 1); index < std::ssize(world_.hosts);
           index += rack_count) {
        for (ModelWorker* worker : world_.hosts[index].workers) replace_worker(*worker);
      }
      schedule_rack_loss();
    });
  }

  void schedule_storage_fault() {
    schedule_fault(10'000, [this] {
      const int64_t duration_ms = loop_.draw_integer(0, loop_.draw_choice({3000, 45'000}));
      const int64_t kind = loop_.draw_integer(0, 5);
      world_.record_event(kind == 0   ? "run_storage_outage"
                          : kind == 1 ? "run_storage_full"
                                      : "damage_run_object");
      if (kind == 0) world_.run_storage.start_outage(duration_ms);
      if (kind == 1) world_.run_storage.fill_storage(duration_ms);
      if (kind > 1) world_.run_storage.damage_object();
      schedule_storage_fault();
    });
  }

  World& world_;
  EventLoop& loop_;
  const int64_t mean_lifetime_ms_;
  const int64_t silent_percent_;
  const int64_t notice_percent_;
  bool is_stopped_ = false;
};

}  // namespace

// A stream is one map, which must fit in the lifetime of a worker.
WorldShape draw_preemption_shape(EventLoop& loop) {
  WorldShape shape{.worker_count = loop.draw_integer(2, 16),
                   .workers_per_host = loop.draw_choice({1, 1, 2}),
                   .coordinator_count = loop.draw_integer(1, 2),
                   .is_skewed = true,
                   .has_compressed_input = loop.draw_percent(30),
                   .has_write_cache = loop.draw_percent(50)};
  shape.file_record_counts.resize(loop.draw_integer(1, 4 * shape.worker_count));
  for (int64_t& record_count : shape.file_record_counts) record_count = loop.draw_integer(0, 250);
  return shape;
}

void run_with_preemptions(World& world) {
  EventLoop& loop = world.loop;
  const bool has_other_faults = loop.draw_percent(50);
  world.has_only_preemptions = !has_other_faults;
  world.losses.record_run_storage();
  if (loop.draw_percent(40)) {
    const uint64_t input_bytes = world.input.get_record_count() * kRecordSize;
    const uint64_t scratch_bytes =
        input_bytes * loop.draw_choice({0, 10, 50}) / 100 / world.workers.size();
    for (const auto& worker : world.workers) worker->get_hardware().scratch_bytes = scratch_bytes;
    world.record_event("small_scratch");
  }
  world.clients.push_back(std::make_unique<ModelClient>(
      world, ModelClient::Options{
                 .output_url = loop.draw_percent(50) ? "s3://bucket/output" : "/simulated/output",
                 .preparation_count = loop.draw_choice({0, 0, 4}),
                 .run_storage_url = kRunStorageUrl}));
  const auto is_finished = [&] {
    return world.checker.has_violation() || world.clients.front()->has_succeeded();
  };
  PreemptionInjector preemptions(world, has_other_faults);
  std::optional<FaultInjector> injector;
  if (has_other_faults) {
    injector.emplace(world, /*has_capacity_faults=*/false);
    world.has_only_crashes = false;
    loop.run_until(loop.get_time() + loop.draw_integer(2000, 60'000), is_finished);
    world.record_event("faults_stopped");
    injector->stop_faults();
    preemptions.stop_faults();
  }
  check_completion(world, is_finished);
  world.checker.check_condition(has_other_faults || !world.has_job_failed,
                                "I8: preemptions failed a job");
  preemptions.stop_faults();
  check_cleanup(world);
}

}  // namespace rangesort::simulation
