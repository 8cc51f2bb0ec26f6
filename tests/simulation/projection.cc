// Runs the real scheduler at full task counts against workers that are only a cost model, and
// prints the projected wall time with the scheduler's real CPU time and memory. Keys are uniform.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>
#include <deque>
#include <nlohmann/json.hpp>

#include "cost_model_worker.h"
#include "proto/persistent_state.h"
#include "scheduler/scheduler.h"

namespace rangesort::simulation {
namespace {

struct Scenario {
  double input_bytes = 40e12;
  uint32_t input_file_count = 40'000;
  uint32_t range_count = 0;
  uint32_t worker_count = 250;
  std::vector<double> death_progress;  // A worker dies with its disk at each of these fractions.
  CostModel costs;
};

class Projection {
 public:
  explicit Projection(const Scenario& scenario) : scenario_(scenario) {
    for (scheduler::SessionId id = 1; id <= scenario.worker_count; ++id) {
      workers_
          .emplace_back(loop_, scenario.costs, id, missing_runs_,
                        [this, id](const proto::WorkerMessage& message) {
                          deliver_event([&] { scheduler_.handle_worker_message(id, message); });
                        })
          .start_process();
    }
  }

  nlohmann::ordered_json run_job() {
    deliver_event([&] { scheduler_.handle_submission(1, create_submission()); });
    proto::JobStatus status;
    size_t death_count = 0;
    for (uint64_t tick = 1; status.state() < proto::SUCCEEDED; ++tick) {
      bool is_due = false;
      loop_.schedule_action(scheduler::kTickIntervalMs, [&] { is_due = true; });
      loop_.run_until(INT64_MAX, [&] { return is_due; });
      deliver_event([&] { scheduler_.handle_tick(); });
      if (tick % 20 == 0) deliver_event([&] { status = scheduler_.get_job_statuses().at(0); });
      if (death_count < scenario_.death_progress.size() &&
          status.progress() >= scenario_.death_progress[death_count]) {
        workers_[death_count++].kill_process();
        deliver_event([&] { scheduler_.handle_session_closed(death_count); });
      }
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return {{"state", proto::JobState_Name(status.state())},
            {"error", status.error().message()},
            {"projected_seconds", status.elapsed_seconds()},
            {"phase_seconds", std::map<std::string, double>(status.phase_seconds().begin(),
                                                            status.phase_seconds().end())},
            {"maps", status.maps().total()},
            {"map_attempts", status.maps().attempts()},
            {"map_reruns", status.maps().reruns()},
            {"reduces", status.reduces().total()},
            {"reduce_attempts", status.reduces().attempts()},
            {"lost_workers", status.workers().lost()},
            {"scheduler_cpu_seconds", scheduler_seconds_},
            {"longest_event_seconds", longest_event_seconds_},
            {"log_bytes", log_bytes_},
            {"peak_rss_bytes", usage.ru_maxrss * 1024}};
  }

 private:
  scheduler::Submission create_submission() const {
    scheduler::Submission submission{.job_id = "job",
                                     .staging_url = "s3://bucket/output/_data/job"};
    submission.request.set_output_url("s3://bucket/output");
    submission.request.set_key("0:20,20:8:int-be");
    submission.request.set_record_size(CostModel::kRecordSize);
    submission.request.set_range_count(scenario_.range_count);
    for (uint32_t index = 0; index < scenario_.input_file_count; ++index) {
      proto::InputFile& file = submission.inputs->emplace_back();
      file.set_url(fmt::format("s3://bucket/input/scans-{:08}.dat", index));
      file.set_version(std::string(32, '0'));
      const auto size_bytes =
          static_cast<uint64_t>(scenario_.input_bytes) / scenario_.input_file_count;
      file.set_size_bytes(size_bytes - size_bytes % CostModel::kRecordSize);
    }
    return submission;
  }

  void deliver_event(const Action& event) {
    const auto start_time = std::chrono::steady_clock::now();
    scheduler_.set_time(loop_.get_time());
    event();
    std::vector<scheduler::Effect> effects = scheduler_.take_effects();
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
    scheduler_seconds_ += duration.count();
    longest_event_seconds_ = std::max(longest_event_seconds_, duration.count());
    for (const scheduler::Effect& effect : effects) apply_effect(effect);
  }

  void apply_effect(const scheduler::Effect& effect) {
    constexpr int64_t kStorageLatencyMs = 100;
    if (const auto* send = std::get_if<scheduler::SendMessage>(&effect)) {
      loop_.schedule_action(
          1, [this, send = *send] { workers_[send.session_id - 1].handle_message(send.message); });
    } else if (const auto* append = std::get_if<scheduler::AppendRecord>(&effect)) {
      log_bytes_ += append->record.ByteSizeLong();
      proto::apply_log_record(append->record, logged_state_);
      loop_.schedule_action(kStorageLatencyMs, [this, sequence = append->sequence] {
        deliver_event([&] { scheduler_.handle_log_durable(sequence); });
      });
    } else if (const auto* operation = std::get_if<scheduler::OutputOperation>(&effect)) {
      scheduler::OutputResult result;
      if (operation->kind == scheduler::OutputOperation::Kind::kPublish)
        result.manifest = scheduler::OutputResult::Manifest::kPublished;
      loop_.schedule_action(10 * kStorageLatencyMs, [this, result] {
        deliver_event([&] { scheduler_.handle_output_result("job", result); });
      });
    }
  }

  const Scenario& scenario_;
  EventLoop loop_{1};
  scheduler::Scheduler scheduler_{{.epoch_id = "0123456789abcdef"}, {}, loop_.get_time()};
  proto::PersistentState logged_state_;  // The state log's copy, which counts toward memory.
  std::set<uint32_t> missing_runs_;
  std::deque<CostModelWorker> workers_;
  double scheduler_seconds_ = 0;
  double longest_event_seconds_ = 0;
  uint64_t log_bytes_ = 0;
};

}  // namespace
}  // namespace rangesort::simulation

int main(int argc, char** argv) {
  rangesort::simulation::Scenario scenario;
  rangesort::simulation::CostModel& costs = scenario.costs;
  CLI::App app("Projects the wall time of a large job, and measures the scheduler on it");
  app.option_defaults()->always_capture_default();
  app.add_option("--input-bytes", scenario.input_bytes);
  app.add_option("--input-files", scenario.input_file_count);
  app.add_option("--ranges", scenario.range_count);
  app.add_option("--workers", scenario.worker_count);
  app.add_option("--death-at", scenario.death_progress, "Increasing fractions of the job");
  app.add_option("--memory-bytes", costs.memory_bytes);
  app.add_option("--threads", costs.thread_count);
  app.add_option("--network-gb-per-second", costs.network_gb_per_second, "In each direction");
  app.add_option("--disk-gb-per-second", costs.disk_gb_per_second);
  app.add_option("--map-cpu-seconds-per-gb", costs.map_cpu_seconds_per_gb);
  app.add_option("--reduce-cpu-seconds-per-gb", costs.reduce_cpu_seconds_per_gb);
  app.add_option("--compression-ratio", costs.compression_ratio);
  CLI11_PARSE(app, argc, argv);
  const nlohmann::ordered_json result = rangesort::simulation::Projection(scenario).run_job();
  fmt::print("{}\n", result.dump());
  return result["state"] == "SUCCEEDED" ? 0 : 1;
}
