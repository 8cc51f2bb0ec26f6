// Runs the real scheduler at full task counts against workers that are only a cost model, and
// prints the projected wall time with the scheduler's real CPU time and memory. Keys are
// positions in [0, 1), so uneven ones differ only in what the sample sees.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cmath>
#include <ctime>
#include <deque>
#include <nlohmann/json.hpp>

#include "cost_model_worker.h"
#include "projection_requests.h"
#include "projection_scenarios.h"
#include "proto/persistent_state.h"
#include "scheduler/jobs/status_builder.h"
#include "scheduler/scheduler.h"

namespace rangesort::simulation {
namespace {

// Of the wall time of a measured job. Repeated measurements differ by about half as much.
constexpr double kMaxRelativeError = 0.15;

class Projection {
 public:
  explicit Projection(const Scenario& scenario) : scenario_(scenario) {
    const CostModel& costs = scenario.costs;
    // Speeds are evenly spaced, with a mean of 1.
    const double speed_spread = 2 * (costs.host_speed_ratio - 1) / (costs.host_speed_ratio + 1);
    for (uint32_t index = 0; index < costs.host_count; ++index) {
      hosts_.push_back({1 + speed_spread * ((index + 0.5) / costs.host_count - 0.5)});
    }
    for (scheduler::SessionId id = 1; id <= hosts_.size() * costs.workers_per_host; ++id) {
      workers_
          .emplace_back(cluster_, hosts_[(id - 1) / costs.workers_per_host], id,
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
    size_t holder_loss_count = 0;
    const auto is_fault_due = [&](const std::vector<double>& progress, size_t& count) {
      // The fractions are those of the job before its read-back.
      const bool is_due =
          count < progress.size() &&
          status.progress() >= progress[count] * (1 - scheduler::kVerificationShare);
      count += is_due ? 1 : 0;
      return is_due;
    };
    for (uint64_t tick = 1; status.state() < proto::SUCCEEDED; ++tick) {
      bool is_due = false;
      loop_.schedule_action(scenario_.tick_interval_ms, [&] { is_due = true; });
      loop_.run_until(INT64_MAX, [&] { return is_due; });
      deliver_event([&] { scheduler_.handle_tick(); });
      if (tick % 20 == 0) deliver_event([&] { status = scheduler_.get_job_statuses().at(0); });
      if (is_fault_due(scenario_.holder_loss_progress, holder_loss_count)) kill_next_host();
      if (is_fault_due(scenario_.death_progress, death_count)) {
        kill_next_host();
        cluster_.store_recovery_time_ms =
            static_cast<double>(loop_.get_time()) + 1000 * scenario_.costs.store_stall_seconds;
      }
    }
    return create_report(status);
  }

 private:
  // Takes hosts of about the mean speed.
  void kill_next_host() {
    const size_t worker_count = scenario_.costs.workers_per_host;
    const size_t host_index = hosts_.size() / 2 + killed_host_count_++;
    for (size_t index = 0; index < worker_count; ++index)
      workers_.at(host_index * worker_count + index).kill_process();
  }

  nlohmann::ordered_json create_report(const proto::JobStatus& status) const {
    ReadTotals sweep;
    double query_read_bytes = 0;
    for (const CostModelWorker& worker : workers_) {
      sweep.read_count += worker.get_holder().get_sweep_totals().read_count;
      sweep.read_bytes += worker.get_holder().get_sweep_totals().read_bytes;
      sweep.served_bytes += worker.get_holder().get_sweep_totals().served_bytes;
      query_read_bytes += worker.get_holder().get_query_read_bytes();
    }
    std::map<std::string, double> phase_seconds(status.phase_seconds().begin(),
                                                status.phase_seconds().end());
    phase_seconds["list"] = compute_submission_seconds(scenario_);
    // The cleanup follows the record of the success.
    phase_seconds["cleanup"] =
        get_append_seconds(scenario_.costs) +
        compute_operation_seconds(scenario_, scheduler::OutputOperation::Kind::kCleanUp, 0);
    double cpu_seconds = 0;
    for (const CostModelHost& host : hosts_) {
      cpu_seconds += host.processor.get_busy_seconds() * scenario_.costs.cpu_count *
                     (1 - scenario_.costs.background_cpu_share);
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return {{"state", proto::JobState_Name(status.state())},
            {"error", status.error().message()},
            {"projected_seconds",
             phase_seconds["list"] + status.elapsed_seconds() + phase_seconds["cleanup"]},
            {"phase_seconds", phase_seconds},
            {"maps", status.maps().total()},
            {"map_attempts", status.maps().attempts()},
            {"map_reruns", status.maps().reruns()},
            {"reduces", status.reduces().total()},
            {"reduce_attempts", status.reduces().attempts()},
            {"lost_workers", status.workers().lost()},
            {"get_requests", cluster_.get_request_count},
            {"put_requests", cluster_.put_request_count},
            {"fetch_requests", cluster_.fetch_request_count},
            // Bytes read from the disks for each byte of the runs.
            {"sweep_amplification", sweep.read_bytes / sweep.served_bytes},
            {"query_amplification",
             query_read_bytes / scenario_.input_bytes / scenario_.costs.stored_fraction},
            {"mean_sweep_read_bytes", sweep.read_bytes / std::max(sweep.read_count, 1.0)},
            {"cpu_seconds_per_gb", cpu_seconds / scenario_.input_bytes * 1e9},
            {"scheduler_cpu_seconds", scheduler_seconds_},
            {"longest_event_seconds", longest_event_seconds_},
            {"log_bytes", log_bytes_},
            {"peak_rss_bytes", usage.ru_maxrss * 1024}};
  }

  // The ranges have no key samples, as in an output with thousands of them.
  void describe_range(uint32_t file_index, proto::InputFile& file) const {
    const uint32_t range_count = scenario_.input_file_count / scenario_.sorted_output_count;
    const uint32_t output_index = file_index / range_count;
    const uint32_t range_index = file_index % range_count;
    // No two outputs have the same cuts.
    const auto get_cut_position = [&](uint32_t index) -> uint64_t {
      if (index == 0 || index == range_count) return index == 0 ? 0 : UINT64_MAX;
      const uint64_t width = UINT64_MAX / range_count;
      return index * width + width / 10 / scenario_.sorted_output_count * output_index;
    };
    file.set_sorted_output_url(fmt::format("s3://bucket/input/{:04}", output_index));
    file.set_url(fmt::format("{}/part-{:06}.dat", file.sorted_output_url(), range_index));
    proto::SortedRange& range = *file.mutable_sorted_range();
    range.set_record_count(file.size_bytes() / CostModel::kRecordSize);
    range.set_unit_count(range.record_count());
    range.set_first_ordinal(range_index * range.unit_count());
    range.set_first_key(create_key(get_cut_position(range_index)));
    range.set_last_key(create_key(get_cut_position(range_index + 1) - 1));
  }

  scheduler::Submission create_submission() {
    scheduler::Submission submission{.job_id = "job",
                                     .staging_url = "s3://bucket/output/_data/job"};
    submission.request.add_input_urls("s3://bucket/input");
    submission.request.set_output_url("s3://bucket/output");
    submission.request.set_key("0:20,20:8:int-be");
    submission.request.set_record_size(CostModel::kRecordSize);
    submission.request.mutable_input_options()->set_duplicate_files(proto::DUPLICATES_KEEP);
    submission.request.set_range_count(scenario_.range_count);
    cluster_.record_count = 0;
    for (uint32_t index = 0; index < scenario_.input_file_count; ++index) {
      proto::InputFile& file = submission.inputs->emplace_back();
      file.set_url(fmt::format("s3://bucket/input/scans-{:08}.dat", index));
      file.set_version(fmt::format("{:032x}", index));
      const auto size_bytes =
          static_cast<uint64_t>(scenario_.input_bytes) / scenario_.input_file_count;
      file.set_size_bytes(size_bytes - size_bytes % CostModel::kRecordSize);
      cluster_.record_count += size_bytes / CostModel::kRecordSize;
      if (scenario_.sorted_output_count > 0) describe_range(index, file);
    }
    return submission;
  }

  void deliver_event(const Action& event) {
    const std::clock_t start_time = std::clock();
    scheduler_.set_time(loop_.get_time());
    event();
    std::vector<scheduler::Effect> effects = scheduler_.take_effects();
    const double seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    scheduler_seconds_ += seconds;
    longest_event_seconds_ = std::max(longest_event_seconds_, seconds);
    for (const scheduler::Effect& effect : effects) apply_effect(effect);
  }

  // Returns the delay until a new record is durable. One write is in progress at a time, and the
  // next one has all the records that were appended meanwhile.
  int64_t reserve_append() {
    const int64_t now_ms = loop_.get_time();
    const int64_t write_ms = std::llround(1000 * get_append_seconds(scenario_.costs));
    if (log_end_time_ms_ - write_ms < now_ms)
      log_end_time_ms_ = std::max(log_end_time_ms_, now_ms) + write_ms;
    return log_end_time_ms_ - now_ms;
  }

  void apply_effect(const scheduler::Effect& effect) {
    if (const auto* send = std::get_if<scheduler::SendMessage>(&effect)) {
      loop_.schedule_action(
          1, [this, send = *send] { workers_[send.session_id - 1].handle_message(send.message); });
    } else if (const auto* append = std::get_if<scheduler::AppendRecord>(&effect)) {
      log_bytes_ += append->record.ByteSizeLong();
      proto::apply_log_record(append->record, logged_state_);
      loop_.schedule_action(reserve_append(), [this, sequence = append->sequence] {
        deliver_event([&] { scheduler_.handle_log_durable(sequence); });
      });
    } else if (const auto* operation = std::get_if<scheduler::OutputOperation>(&effect)) {
      scheduler::OutputResult result;
      if (operation->kind == scheduler::OutputOperation::Kind::kPublish)
        result.manifest = scheduler::OutputResult::Manifest::kPublished;
      if (operation->kind == scheduler::OutputOperation::Kind::kListInput)
        result.listing.files = create_submission().inputs.value();
      const int64_t delay_ms =
          std::llround(1000 * compute_operation_seconds(scenario_, operation->kind,
                                                        operation->job.ranges_size()));
      loop_.schedule_action(delay_ms, [this, result] {
        deliver_event([&] { scheduler_.handle_output_result("job", result); });
      });
    }
  }

  const Scenario& scenario_;
  EventLoop loop_{1};
  scheduler::Scheduler scheduler_{{.epoch_id = "0123456789abcdef"}, {}, loop_.get_time()};
  proto::PersistentState logged_state_;  // The state log's copy, which counts toward memory.
  std::deque<CostModelHost> hosts_;
  CostModelCluster cluster_{loop_, scenario_.costs, hosts_};
  std::deque<CostModelWorker> workers_;
  size_t killed_host_count_ = 0;
  double scheduler_seconds_ = 0;
  double longest_event_seconds_ = 0;
  uint64_t log_bytes_ = 0;
  int64_t log_end_time_ms_ = 0;  // Of the last write that is in progress or due.
};

}  // namespace
}  // namespace rangesort::simulation

int main(int argc, char** argv) {
  using namespace rangesort::simulation;
  const std::map<std::string, Scenario> measured_scenarios = create_measured_scenarios();
  Scenario scenario;
  CostModel& costs = scenario.costs;
  CLI::App app("Projects the wall time of a large job, and measures the scheduler on it");
  app.option_defaults()->always_capture_default();
  // CLI11 applies options in the order of their definitions, so the others override this one.
  app.add_option_function<std::string>(
         "--measured", [&](const std::string& name) { scenario = measured_scenarios.at(name); },
         "Starts from a measured job, and fails if the projection is more than 15% off")
      ->check(CLI::IsMember(measured_scenarios));
  app.add_option_function<std::array<double, 3>>(
      "--export-on-vms",
      [&](const std::array<double, 3>& rates) {
        scenario = create_export_job({rates[0], rates[1], rates[2]});
      },
      "Starts from the cluster benchmark's export, given its GET, PUT and exchange bytes/s per "
      "host");
  app.add_option("--input-bytes", scenario.input_bytes);
  app.add_option("--input-files", scenario.input_file_count);
  app.add_option("--sorted-outputs", scenario.sorted_output_count,
                 "Merges this many outputs; must divide --input-files");
  app.add_option("--sources", costs.source_count, "Of each merged output, if one was withdrawn");
  app.add_option("--probes-per-cut", costs.probes_per_cut, "Up to 13 for clustered keys");
  app.add_option("--store-latency-seconds", costs.store_latency_seconds, "Of a worker's request");
  app.add_option("--page-seconds", costs.request_latencies.page_seconds, "Of a listing");
  app.add_option("--ranges", scenario.range_count);
  app.add_option("--death-at", scenario.death_progress, "Increasing fractions of the job");
  app.add_option("--holder-loss-at", scenario.holder_loss_progress,
                 "The same, without a store stall");
  app.add_option("--stored-fraction", costs.stored_fraction, "Size of the runs over the input's");
  app.add_option("--input-fraction", costs.input_fraction, "The same for the input files");
  app.add_option("--output-fraction", costs.output_fraction, "The same for the output files");
  app.add_option("--hosts", costs.host_count);
  app.add_option("--workers-per-host", costs.workers_per_host);
  app.add_option("--memory-bytes", costs.memory_bytes, "Of one worker");
  app.add_option("--threads", costs.thread_count, "Of one worker");
  app.add_option("--cpus", costs.cpu_count);
  app.add_option("--page-cache-bytes", costs.page_cache_bytes);
  app.add_option("--link-rate", costs.link_rate, "Bytes per second in each direction");
  app.add_option("--disks", costs.disk_count);
  app.add_option("--disk-rate", costs.disk_rate, "Bytes per second of one disk");
  app.add_option("--seek-seconds", costs.seek_seconds);
  app.add_option("--max-read-bytes", costs.max_read_bytes);
  app.add_option("--sweep-threads", costs.sweep_thread_count);
  app.add_option("--max-load-bytes", costs.max_load_bytes);
  app.add_option("--max-load-ranges", costs.max_load_range_count);
  app.add_option("--open-files", costs.open_file_limit, "The hard limit of a worker");
  app.add_option("--store-stall-seconds", costs.store_stall_seconds, "After each death");
  app.add_flag("--biased-sample", costs.has_biased_sample, "The sample misses half of the keys");
  app.add_option("--tick-ms", scenario.tick_interval_ms, "500 makes a large projection faster");
  app.add_option("--sampled-hosts", costs.sampled_host_count);
  CLI11_PARSE(app, argc, argv);
  const nlohmann::ordered_json result = Projection(scenario).run_job();
  fmt::print("{}\n", result.dump());
  if (scenario.measured_seconds) {
    const double error = result["projected_seconds"].get<double>() / *scenario.measured_seconds - 1;
    fmt::print(stderr, "measured_seconds={} relative_error={:.3f}\n", *scenario.measured_seconds,
               error);
    if (std::abs(error) > kMaxRelativeError) return 1;
  }
  return result["state"] == "SUCCEEDED" ? 0 : 1;
}
