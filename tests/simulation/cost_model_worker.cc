#include "cost_model_worker.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/memory_layout.h"
#include "fetch/fetch_protocol.h"
#include "output/block_checksums.h"
#include "output/source_column.h"
#include "partition/external_runs.h"
#include "partition/query_evaluator.h"
#include "worker/batch_planner.h"

namespace rangesort::simulation {
namespace {

constexpr uint64_t kScratchBytes = uint64_t{1} << 44;
constexpr int kStepsPerStage = 8;
constexpr uint64_t kMaxGetBytes = 64 * kMiB;   // As in src/storage/s3_storage.cc.
constexpr int kMultipartRequestCount = 2;      // To create and to complete an upload.
constexpr double kVerifyGetBytes = 32 * kMiB;  // As in src/worker/verify_task.cc.
constexpr double kMaxLoadBytes = 16 * kMiB;    // A buffer in src/worker/external_window.cc.
constexpr int kMetadataRequestCount = 2;       // Concurrent, for a file's seek table and checksums.
constexpr int64_t kMissingRunPollMs = 200;

uint64_t get_position(const std::string& key) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()));
}

double get_key_fraction(const std::string& key) {
  return std::ldexp(static_cast<double>(get_position(key)), -64);
}

KeyInterval convert_interval(const proto::Interval& interval) {
  return {interval.has_lower() ? get_key_fraction(interval.lower().key()) : 0,
          interval.has_upper() ? get_key_fraction(interval.upper().key()) : 1};
}

// Returns the bytes that a merge loads, divided by those of their records.
double get_external_fraction(const CostModel& costs) {
  constexpr uint64_t kRecordCount = 1 << 20;
  return costs.input_fraction +
         static_cast<double>(output::get_source_column_bytes(kRecordCount, costs.source_count)) /
             (kRecordCount * CostModel::kRecordSize);
}

// Stands for all runs of one query, or for one sorted file.
class UniformRun final : public partition::QueriedRun {
 public:
  UniformRun(EventLoop& loop, uint64_t record_count, const run::OrdinalSequence& indexed_ordinals)
      : loop_(loop), record_count_(record_count), indexed_ordinals_(indexed_ordinals) {}
  UniformRun(EventLoop& loop, const proto::SortedRange& range)
      : loop_(loop),
        record_count_(range.record_count()),
        indexed_ordinals_{get_position(range.first_key())},
        first_position_(get_position(range.first_key())),
        position_count_(get_position(range.last_key()) - first_position_ + 1) {}

  uint64_t get_record_count() const override { return record_count_; }
  run::OrdinalSequence get_indexed_ordinals() const override { return indexed_ordinals_; }

  uint64_t get_ordinal(uint64_t position) const {
    const __uint128_t offset = position - std::min(position, first_position_);
    if (offset == 0 || offset >= position_count_) return offset == 0 ? 0 : record_count_;
    return static_cast<uint64_t>(offset * record_count_ / position_count_);
  }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    std::vector<uint64_t> ordinals;
    for (const sort::Cut& cut : cuts) ordinals.push_back(get_ordinal(get_position(cut.key)));
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      const __uint128_t offset = ordinal * position_count_ + loop_.draw_bits() % position_count_;
      samples.push_back(
          {create_key(first_position_ + static_cast<uint64_t>(offset / record_count_))});
    }
    return {};
  }

 private:
  EventLoop& loop_;
  const uint64_t record_count_;
  const run::OrdinalSequence indexed_ordinals_;
  const uint64_t first_position_ = 0;
  const __uint128_t position_count_ = __uint128_t{1} << 64;
};

}  // namespace

std::string create_key(uint64_t position) {
  std::string key(CostModel::kKeySize, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()), position);
  return key;
}

void CostModelWorker::start_process() {
  proto::WorkerMessage message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_worker_id(std::to_string(id_));
  hello.set_host(std::to_string(get_host_index()));
  hello.set_host_cpu_count(costs_.cpu_count);
  hello.set_memory_bytes(costs_.memory_bytes);
  hello.set_thread_count(costs_.thread_count);
  const MemoryLayout layout = compute_memory_layout(costs_.memory_bytes, costs_.thread_count);
  hello.set_arena_bytes(layout.arena_bytes);
  hello.set_max_task_count(layout.slot_count);
  hello.set_scratch_free_bytes(kScratchBytes);
  send_message_(message);
  send_heartbeat();
}

void CostModelWorker::kill_process() {
  process_->is_alive = false;
  for (const auto& [name, record_count] : run_sizes_) cluster_.missing_runs.insert(name);
}

void CostModelWorker::send_heartbeat() {
  loop_.schedule_action(process_, 400, [this] { send_heartbeat(); });
  proto::WorkerMessage message;
  message.mutable_heartbeat()->set_scratch_free_bytes(kScratchBytes);
  for (const auto& [attempt_id, running] : tasks_) {
    proto::Heartbeat::Progress& progress = *message.mutable_heartbeat()->add_progress();
    progress.set_attempt_id(attempt_id);
    progress.set_fraction(running->finished_bytes / (running->total_bytes + 1));
  }
  send_message_(message);
}

void CostModelWorker::handle_message(const MessagePointer& message) {
  if (!process_->is_alive) return;
  if (message->has_job_context()) context_message_ = message;
  if (message->has_run_ranks()) ranks_message_ = message;
  if (message->has_task()) start_task(message);
  if (message->has_abort_attempt_id())
    finish_task(message->abort_attempt_id(), /*is_aborted=*/true);
}

void CostModelWorker::RunningTask::add_steps(Step::Kind kind, double size_bytes,
                                             double request_count, double request_concurrency) {
  steps.insert(steps.end(), kStepsPerStage,
               {.kind = kind,
                .size_bytes = size_bytes / kStepsPerStage,
                .request_count = request_count / kStepsPerStage,
                .request_concurrency = request_concurrency});
}

void CostModelWorker::start_task(const MessagePointer& message) {
  const proto::Task& task = message->task();
  const auto running = std::make_shared<RunningTask>(RunningTask{message});
  tasks_[task.attempt().attempt_id()] = running;
  if (task.has_map() || task.has_sample()) plan_read_steps(*running);
  if (task.has_reduce()) {
    task.reduce().has_external_input() ? plan_merge_steps(*running) : plan_reduce_steps(*running);
  }
  if (task.query().has_external_input()) plan_search_steps(*running);
  if (task.has_verify() && costs_.has_read_back) plan_verify_steps(*running);
  for (const Step& step : running->steps) running->total_bytes += step.size_bytes;
  schedule_step(running,
                task.attempt().kind() == proto::QUERY_TASK ? reserve_query(task.query()) : 0);
}

void CostModelWorker::plan_read_steps(RunningTask& running) {
  const proto::Task& task = running.message->task();
  uint64_t request_count = 0;
  for (const proto::Extent& extent :
       task.has_map() ? task.map().extents() : task.sample().extents()) {
    running.record_count += extent.size_bytes() / CostModel::kRecordSize;
    request_count += divide_rounding_up(
        std::llround(std::ceil(static_cast<double>(extent.size_bytes()) * costs_.input_fraction)),
        kMaxGetBytes);
  }
  cluster_.get_request_count += request_count;
  const auto size_bytes = static_cast<double>(running.record_count * CostModel::kRecordSize);
  const uint64_t chunk_count = divide_rounding_up(
      running.record_count, get_chunk_capacity(task.memory_bytes(), CostModel::kRecordSize));
  const double chunk_bytes = size_bytes / static_cast<double>(chunk_count);
  for (uint64_t index = 0; index < chunk_count; ++index) {
    running.add_steps(Step::Kind::kGet, chunk_bytes,
                      static_cast<double>(request_count) / static_cast<double>(chunk_count));
    if (task.has_map()) running.add_steps(Step::Kind::kSort, chunk_bytes);
  }
  for (uint64_t index = 0; chunk_count > 1 && index < chunk_count; ++index)
    running.add_steps(Step::Kind::kMergeChunks, chunk_bytes);
}

void CostModelWorker::plan_reduce_steps(RunningTask& running) {
  const proto::Task& task = running.message->task();
  const auto& windows = task.reduce().range().windows();
  // A reducer that is told too few ranges logs its checksums, which take gigabytes at 40 TB.
  RS_CHECK(task.attempt().index() < task.reduce().range_count());
  std::vector<uint64_t> sizes_bytes;
  for (const proto::Window& window : windows) {
    sizes_bytes.push_back(window.unit_count() * CostModel::kRecordSize);
  }
  const uint32_t run_count = ranks_message_->run_ranks().run_names_size();
  const uint64_t memory_bytes =
      CostModel::kRecordSize * get_window_capacity(task.memory_bytes(), CostModel::kRecordSize,
                                                   CostModel::kKeySize, run_count);
  // Each reducer of the cluster connects to a holder, and each of a worker's to all holders.
  const uint64_t slot_count =
      compute_memory_layout(costs_.memory_bytes, costs_.thread_count).arena_bytes /
      (task.memory_bytes() + task.output_buffer_bytes());
  holder_.set_connection_count(
      slot_count * (costs_.host_count * costs_.workers_per_host + cluster_.holder_count));
  const std::vector<size_t> window_counts = worker::plan_batches(
      sizes_bytes, {.memory_bytes = memory_bytes,
                    .run_count = run_count,
                    .max_window_count = fetch::get_max_window_count(CostModel::kKeySize),
                    .stored_fraction = task.reduce().stored_fraction()});
  int window_index = 0;
  for (const size_t window_count : window_counts) {
    const int request_count =
        1 + (window_index == 0 && window_counts.size() > 1 ? kMultipartRequestCount : 0);
    Step fetch{Step::Kind::kFetch, 0, 0, convert_interval(windows[window_index].interval())};
    for (size_t count = 0; count < window_count; ++count, ++window_index) {
      fetch.size_bytes += static_cast<double>(sizes_bytes[window_index]);
      fetch.interval.upper = convert_interval(windows[window_index].interval()).upper;
      fetch.edge_count += is_hint(fetch.interval.upper) ? 0 : 1;
    }
    // Windows that fit in memory together are fetched as one.
    if (fetch.size_bytes <= static_cast<double>(memory_bytes))
      fetch.edge_count = is_hint(fetch.interval.upper) ? 0 : 1;
    fetch.edge_count += is_hint(fetch.interval.lower) ? 0 : 1;
    running.steps.push_back(fetch);
    running.add_steps(Step::Kind::kPut, fetch.size_bytes, request_count);
    cluster_.put_request_count += request_count;
  }
}

// Reads `block_count` blocks and the metadata of `file_count` files.
void CostModelWorker::add_search_steps(RunningTask& running, double block_count, double file_count,
                                       double thread_count) {
  if (block_count == 0) return;
  const double request_count = block_count + kMetadataRequestCount * file_count;
  const double round_count =
      (block_count + file_count) / std::min<double>(thread_count, partition::kExternalConcurrency);
  running.add_steps(Step::Kind::kSearch, block_count * output::kMaxBlockBytes, request_count,
                    request_count / round_count);
  cluster_.get_request_count += std::llround(request_count);
}

// Only for a job without other runs. Each stream locates the cuts that are within its files, and
// loads its first blocks. Its further loads are concurrent with the merge.
void CostModelWorker::plan_merge_steps(RunningTask& running) {
  const proto::Task& task = running.message->task();
  const auto& windows = task.reduce().range().windows();
  const proto::Interval& first = windows.begin()->interval();
  const proto::Interval& last = windows.rbegin()->interval();
  const uint64_t lower = first.has_lower() ? get_position(first.lower().key()) : 0;
  const uint64_t upper = last.has_upper() ? get_position(last.upper().key()) : UINT64_MAX;
  const auto& runs = task.reduce().external_input().runs();
  const double max_load_bytes =
      std::min(kMaxLoadBytes, static_cast<double>(task.memory_bytes()) / runs.size() / 2);
  const double stored_record_bytes = get_external_fraction(costs_) * CostModel::kRecordSize;
  double size_bytes = 0;
  double cut_count = 0;
  double searched_file_count = 0;
  double file_count = 0;
  double load_count = 0;
  for (const proto::ExternalFiles& run : runs) {
    for (const proto::InputFile& file : run.files()) {
      const UniformRun records(loop_, file.sorted_range());
      const uint64_t begin = records.get_ordinal(lower);
      const uint64_t end = records.get_ordinal(upper);
      if (begin == end) continue;
      const int inner_cut_count = (begin > 0 ? 1 : 0) + (end < records.get_record_count() ? 1 : 0);
      cut_count += inner_cut_count;
      searched_file_count += std::min(inner_cut_count, 1);
      ++file_count;
      size_bytes += static_cast<double>((end - begin) * CostModel::kRecordSize);
      load_count +=
          std::ceil(static_cast<double>(end - begin) * stored_record_bytes / max_load_bytes);
    }
  }
  add_search_steps(running, cut_count * costs_.probes_per_cut, searched_file_count, runs.size());

  const double requests_per_load = costs_.source_count > 0 ? 2 : 1;
  const double metadata_count = kMetadataRequestCount * (file_count - searched_file_count);
  const double get_count = load_count * requests_per_load + metadata_count;
  const double first_share = runs.size() / std::max<double>(load_count, runs.size());
  const double concurrency =
      requests_per_load * std::min<double>(runs.size(), partition::kExternalConcurrency);
  running.add_steps(Step::Kind::kLoadExternal, size_bytes * first_share,
                    (get_count - metadata_count) * first_share + metadata_count, concurrency);
  const double part_count = std::ceil(size_bytes * costs_.output_fraction /
                                      static_cast<double>(task.output_buffer_bytes()));
  const double put_count = part_count > 1 ? part_count + kMultipartRequestCount : 1;
  const double prefetched_share = (1 - first_share) / kStepsPerStage;
  for (int index = 0; index < kStepsPerStage; ++index) {
    running.steps.push_back({.kind = Step::Kind::kLoadExternal,
                             .size_bytes = size_bytes * prefetched_share,
                             .request_count = (get_count - metadata_count) * prefetched_share,
                             .request_concurrency = concurrency,
                             .is_prefetched = true});
    running.steps.push_back(
        {Step::Kind::kMergeExternal, size_bytes / kStepsPerStage, put_count / kStepsPerStage});
  }
  cluster_.get_request_count += std::llround(get_count);
  cluster_.put_request_count += std::llround(put_count);
}

// Each cut within a file needs its probes, and each sample a block.
void CostModelWorker::plan_search_steps(RunningTask& running) {
  const proto::Query& query = running.message->task().query();
  const std::vector<uint64_t>& cuts = decode_cuts(query);
  running.search_result = compute_search_result(query);
  double sample_count = 0;
  if (!query.sample_strides().empty()) {
    for (const uint64_t count : running.search_result.counts())
      sample_count += static_cast<double>(count);
  }
  double cut_count = 0;
  double searched_file_count = 0;
  double file_count = 0;
  for (const proto::ExternalFiles& run : query.external_input().runs()) {
    for (const proto::InputFile& file : run.files()) {
      const auto count_left = [&](const std::string& key) {
        return static_cast<double>(std::ranges::upper_bound(cuts, get_position(key)) -
                                   cuts.begin());
      };
      const double count =
          count_left(file.sorted_range().last_key()) - count_left(file.sorted_range().first_key());
      cut_count += count;
      searched_file_count += std::min(count, 1.0);
      ++file_count;
    }
  }
  add_search_steps(running, cut_count * costs_.probes_per_cut + sample_count,
                   searched_file_count + std::min(sample_count, file_count),
                   searched_file_count + sample_count);
}

// A task's files of one run are adjacent, and stand for one file.
proto::TaskResult CostModelWorker::compute_search_result(const proto::Query& query) {
  auto evaluator = partition::QueryEvaluator::create(query, CostModel::kKeySize).value();
  for (const proto::ExternalFiles& files : query.external_input().runs()) {
    proto::SortedRange range = files.files(0).sorted_range();
    range.set_record_count(range.record_count() * files.files_size());
    range.set_last_key(files.files().rbegin()->sorted_range().last_key());
    UniformRun run(loop_, range);
    RS_CHECK(evaluator.add_run(run).ok());
  }
  proto::TaskResult result;
  evaluator.write_answer(result);
  return result;
}

void CostModelWorker::plan_verify_steps(RunningTask& running) {
  const auto size_bytes = static_cast<double>(
      running.message->task().verify().file().record_count() * CostModel::kRecordSize);
  // A HEAD precedes the GETs.
  const double request_count = 1 + std::ceil(size_bytes * costs_.output_fraction / kVerifyGetBytes);
  cluster_.get_request_count += std::llround(request_count);
  running.add_steps(Step::Kind::kVerify, size_bytes, request_count);
}

const std::vector<uint64_t>& CostModelWorker::decode_cuts(const proto::Query& query) {
  if (cluster_.encoded_cuts != query.cuts()) {
    cluster_.encoded_cuts = query.cuts();
    cluster_.cut_positions.clear();
    const auto evaluator = partition::QueryEvaluator::create(query, CostModel::kKeySize).value();
    for (const sort::Cut& cut : evaluator.get_cuts())
      cluster_.cut_positions.push_back(get_position(cut.key));
  }
  return cluster_.cut_positions;
}

void CostModelWorker::fill_query_result(const proto::Query& query, proto::TaskResult& result) {
  UniformRun run(loop_, count_records(query), {id_ * 0x9e3779b97f4a7c15, index_stride_});
  if (query.record_stride() == 0 || !query.sample_strides().empty()) {
    auto evaluator = partition::QueryEvaluator::create(query, CostModel::kKeySize).value();
    RS_CHECK(evaluator.add_run(run).ok());
    return evaluator.write_answer(result);
  }
  const run::OrdinalSequence ordinals = {run.get_indexed_ordinals().seed, query.record_stride()};
  uint64_t rank = 0;
  for (const uint64_t position : decode_cuts(query)) {
    const uint64_t begin =
        std::exchange(rank, ordinals.count_ordinals_below(run.get_ordinal(position)));
    result.add_counts(rank - begin);
  }
  result.add_counts(ordinals.count_ordinals_below(run.get_record_count()) - rank);
}

// Returns the time at which the query has read the key indexes, or the records around each cut that
// is no hint.
double CostModelWorker::reserve_query(const proto::Query& query) {
  if (query.record_stride() == 0) return 0;
  const std::vector<uint64_t>& cuts = decode_cuts(query);
  const double key_count = static_cast<double>(count_records(query)) / index_stride_;
  const double cpu_end_time_ms =
      reserve_processor(host_,
                        (key_count + static_cast<double>(cuts.size()) * query.run_ids_size()) *
                            costs_.query_step_cpu_seconds,
                        0);
  if (query.record_stride() >= index_stride_) {
    return std::max(cpu_end_time_ms, holder_.reserve_index_reads(key_count * CostModel::kKeySize));
  }
  std::vector<KeyInterval> intervals;
  for (const uint64_t position : cuts) {
    const double fraction = std::ldexp(static_cast<double>(position), -64);
    if (!is_hint(fraction)) intervals.push_back({fraction, fraction});
  }
  if (!query.sample_strides().empty()) intervals = {{0, 1}};
  return std::max(cpu_end_time_ms, holder_.reserve_block_reads(intervals));
}

bool CostModelWorker::is_hint(double key_fraction) const {
  return key_fraction == 0 || key_fraction == 1 ||
         std::ranges::binary_search(
             context_message_->job_context().partitioning().cuts(), key_fraction, {},
             [](const proto::Cut& cut) { return get_key_fraction(cut.key()); });
}

uint64_t CostModelWorker::count_records(const proto::Query& query) const {
  uint64_t record_count = 0;
  for (const uint32_t run_id : query.run_ids()) record_count += get_run_size(run_id);
  return record_count;
}

void CostModelWorker::schedule_step(const TaskReference& reference, double start_time_ms) {
  loop_.schedule_action(process_, compute_delay_ms(loop_, start_time_ms), [this, reference] {
    if (const std::shared_ptr<RunningTask> running = reference.lock()) run_step(running);
  });
}

void CostModelWorker::run_step(const std::shared_ptr<RunningTask>& running) {
  const proto::Task& task = running->message->task();
  if (running->step_index == running->steps.size())
    return finish_task(task.attempt().attempt_id(), /*is_aborted=*/false);
  const Step& step = running->steps[running->step_index];
  if (step.kind == Step::Kind::kFetch) return start_fetch(running);
  const bool follows_fetch =
      running->step_index > 0 && running->steps[running->step_index - 1].kind == Step::Kind::kFetch;
  if (follows_fetch && !cluster_.missing_runs.empty())
    return schedule_step(running, static_cast<double>(loop_.get_time() + kMissingRunPollMs));
  if (step.uses_store() && compute_delay_ms(loop_, cluster_.store_recovery_time_ms) > 0)
    return schedule_step(running, cluster_.store_recovery_time_ms);
  ++running->step_index;
  running->finished_bytes += step.size_bytes;
  const double end_time_ms =
      step.uses_store() ? reserve_store_step(step) : reserve_disk_step(step, task.memory_bytes());
  if (step.is_prefetched) running->prefetch_end_time_ms = end_time_ms;
  schedule_step(running,
                step.is_prefetched ? 0 : std::max(end_time_ms, running->prefetch_end_time_ms));
}

// `thread_seconds` are those of the task's thread. `transfer_seconds` can use all CPUs.
double CostModelWorker::reserve_processor(CostModelHost& host, double thread_seconds,
                                          double transfer_seconds) {
  const double cpu_count = costs_.cpu_count * (1 - costs_.background_cpu_share);
  return std::max(SharedResource().reserve_time(loop_, thread_seconds / host.speed),
                  host.processor.reserve_time(
                      loop_, (thread_seconds + transfer_seconds) / host.speed / cpu_count));
}

// A host runs few merges or read-backs, so it idles when they all wait for other hosts' servers.
// The floor rates are means, so a host serves in proportion to its speed. The costs of a sort's
// transfers were fitted with the task's own host.
CostModelHost& CostModelWorker::choose_store_host(const Step& step) {
  if (!costs_.hosts_run_store || step.kind == Step::Kind::kGet || step.kind == Step::Kind::kPut)
    return host_;
  std::deque<CostModelHost>& hosts = cluster_.hosts;
  while (true) {
    CostModelHost& host = hosts[loop_.draw_integer(0, std::ssize(hosts) - 1)];
    if (loop_.draw_percent(std::llround(100 * host.speed / hosts.back().speed))) return host;
  }
}

// Returns the time at which the step is complete. It uses no resource during the latency of its
// requests, and then all concurrently.
double CostModelWorker::reserve_store_step(const Step& step) {
  using Kind = Step::Kind;
  const bool is_get = step.kind != Kind::kPut && step.kind != Kind::kMergeExternal;
  const bool is_output = !is_get || step.kind == Kind::kVerify;
  const double input_fraction =
      step.kind == Kind::kLoadExternal ? get_external_fraction(costs_) : costs_.input_fraction;
  const double file_bytes = step.size_bytes * (is_output ? costs_.output_fraction : input_fraction);
  const double decode_seconds = step.size_bytes * costs_.external_read_cpu_cost;
  double thread_seconds = is_get ? 0 : step.size_bytes * costs_.merge_cpu_cost;
  if (step.kind == Kind::kMergeExternal) thread_seconds += decode_seconds;
  if (step.kind == Kind::kVerify) thread_seconds += file_bytes * costs_.verify_cpu_cost;
  const double charged_bytes = file_bytes + step.request_count * costs_.store_request_bytes;
  const double transfer_seconds =
      charged_bytes * (is_get ? costs_.get_cpu_cost : costs_.put_cpu_cost) +
      (step.kind == Kind::kSearch ? decode_seconds : 0);
  SharedResource& link = is_get ? host_.inbound_link : host_.outbound_link;
  const double latency_ms =
      1000 * step.request_count / step.request_concurrency * costs_.store_latency_seconds;
  CostModelHost& server = choose_store_host(step);
  const double rate = (is_get ? costs_.get_rate : costs_.put_rate) * server.speed;
  return latency_ms + std::max({link.reserve_time(loop_, file_bytes / costs_.link_rate),
                                server.store.reserve_time(loop_, charged_bytes / rate),
                                reserve_processor(host_, thread_seconds, 0),
                                reserve_processor(server, 0, transfer_seconds)});
}

// Returns the time at which the step is complete. It uses its resources concurrently.
double CostModelWorker::reserve_disk_step(const Step& step, uint64_t memory_bytes) {
  const bool is_merge = step.kind == Step::Kind::kMergeChunks;
  const double stored_bytes = step.size_bytes * costs_.stored_fraction;
  // Concurrent maps interleave their writes, each of at least half of the staging memory.
  const double write_count =
      2 * stored_bytes / static_cast<double>(get_staging_bytes(memory_bytes));
  double disk_seconds = write_count * costs_.seek_seconds + stored_bytes / costs_.disk_rate;
  if (is_merge) {
    disk_seconds +=
        costs_.compute_read_seconds(stored_bytes, static_cast<double>(costs_.max_read_bytes));
  }
  return std::max(
      {SharedResource().reserve_time(loop_, disk_seconds),  // A run is on one disk.
       host_.disks.reserve_time(loop_, disk_seconds / costs_.disk_count),
       reserve_processor(
           host_, step.size_bytes * (is_merge ? costs_.merge_cpu_cost : costs_.sort_cpu_cost), 0)});
}

void CostModelWorker::start_fetch(const std::shared_ptr<RunningTask>& running) {
  std::vector<CostModelHolder*>& holders = running->unrequested_holders = cluster_.sampled_holders;
  std::ranges::shuffle(holders, std::minstd_rand(loop_.draw_bits()));
  running->fetch_holder_count = running->undelivered_count = holders.size();
  cluster_.fetch_request_count += cluster_.holder_count;
  send_fetch_requests(running);
}

// Returns the fan-out permits that a task needs with `added_count` more requests to sampled
// holders.
uint64_t CostModelWorker::count_permits(const RunningTask& running, size_t added_count) const {
  const size_t sampled_count =
      running.undelivered_count - running.unrequested_holders.size() + added_count;
  if (sampled_count <= 1) return 0;
  // The last of them stands for at least one request.
  const uint64_t request_count =
      (sampled_count - 1) * cluster_.holder_count / running.fetch_holder_count + 1;
  const fetch::FetchLimits limits = costs_.get_fetch_limits();
  const uint32_t batch_count =
      compute_memory_layout(costs_.memory_bytes, costs_.thread_count).slot_count;
  return request_count <= limits.get_transfer_count(batch_count)
             ? 0
             : divide_rounding_up(request_count, limits.get_fan_out_count());
}

void CostModelWorker::send_fetch_requests(const std::shared_ptr<RunningTask>& running) {
  if (running->unrequested_holders.empty()) return;
  uint64_t permit_count = costs_.get_fetch_limits().get_fan_out_permit_count();
  for (const auto& [attempt_id, other] : tasks_) {
    if (other != running) permit_count -= std::min(permit_count, count_permits(*other, 0));
  }
  while (!running->unrequested_holders.empty() && count_permits(*running, 1) <= permit_count) {
    CostModelHolder* holder = running->unrequested_holders.back();
    running->unrequested_holders.pop_back();
    holder->load_interval(running->steps[running->step_index].interval,
                          [this, reference = TaskReference(running), holder] {
                            receive_fetch_response(reference, *holder);
                          });
  }
}

// Charges for the responses of all the holders that one sampled holder represents.
void CostModelWorker::receive_fetch_response(const TaskReference& reference,
                                             CostModelHolder& holder) {
  const std::shared_ptr<RunningTask> running = reference.lock();
  if (!running) return;
  const Step& step = running->steps[running->step_index];
  const double share = 1.0 / static_cast<double>(running->fetch_holder_count);
  const double size_bytes = share * step.size_bytes;
  const double stored_bytes = size_bytes * costs_.stored_fraction;
  const double slice_count = share * ranks_message_->run_ranks().run_names_size();
  const double cpu_seconds =
      stored_bytes * costs_.exchange_cpu_cost +
      share * cluster_.holder_count * costs_.fetch_request_cpu_seconds +
      slice_count * (costs_.slice_cpu_seconds + costs_.served_slice_cpu_seconds +
                     step.edge_count * costs_.edge_cpu_seconds);
  running->thread_free_time_ms =
      std::max(running->thread_free_time_ms, holder.reserve_response(step.edge_count)) +
      1000 * slice_count * costs_.slice_cpu_seconds / host_.speed;
  const double end_time_ms =
      std::max({host_.inbound_link.reserve_time(loop_, stored_bytes / costs_.link_rate),
                host_.outbound_link.reserve_time(loop_, stored_bytes / costs_.link_rate),
                reserve_processor(host_, 0, cpu_seconds), running->thread_free_time_ms});
  loop_.schedule_action(process_, compute_delay_ms(loop_, end_time_ms),
                        [this, reference, size_bytes] {
                          const std::shared_ptr<RunningTask> running = reference.lock();
                          if (!running) return;
                          running->finished_bytes += size_bytes;
                          if (--running->undelivered_count > 0) return send_fetch_requests(running);
                          ++running->step_index;
                          run_step(running);
                        });
}

uint64_t CostModelWorker::get_run_size(uint32_t run_id) const {
  return run_sizes_.at(ranks_message_->run_ranks().run_names(static_cast<int>(run_id)));
}

// A split of raw files is one run, which has the split's id as its name.
void CostModelWorker::fill_map_result(const proto::MapTask& map, uint64_t record_count,
                                      proto::TaskResult& result) {
  add_run(map.split_id(), record_count);
  proto::StoredRun& run = *result.add_stored_runs();
  run.set_name(map.split_id());
  run.set_split_id(map.split_id());
  run.set_stored_bytes(std::llround(static_cast<double>(record_count * CostModel::kRecordSize) *
                                    costs_.stored_fraction));
  proto::MappedSplit& split = *result.mutable_split();
  split.set_split_id(map.split_id());
  split.set_version_hash(map.version_hash());
  split.add_runs()->set_name(run.name());
  split.mutable_runs(0)->set_record_count(record_count);
  for (const proto::Extent& extent : map.extents()) {
    proto::MappedSplit::Content& content = *split.add_contents();
    content.set_size_bytes(extent.size_bytes());
    content.mutable_digest()->set_checksum(0);
  }
}

void CostModelWorker::add_run(uint64_t name, uint64_t record_count) {
  if (!holder_.has_runs()) {
    ++cluster_.holder_count;
    // Hosts are sampled evenly over their speeds, which grow with the index.
    const uint64_t stride = std::max(1U, costs_.host_count / costs_.sampled_host_count);
    if (get_host_index() % stride == 0) cluster_.sampled_holders.push_back(&holder_);
  }
  run_sizes_[name] = record_count;
  cluster_.missing_runs.erase(name);
  holder_.add_run(static_cast<double>(record_count * CostModel::kRecordSize) *
                  costs_.stored_fraction);
}

void CostModelWorker::finish_task(const std::string& attempt_id, bool is_aborted) {
  const auto entry = tasks_.extract(attempt_id);
  if (!entry) return;
  proto::WorkerMessage message;
  proto::TaskResult& result = *message.mutable_result();
  *result.mutable_attempt() = entry.mapped()->message->task().attempt();
  if (is_aborted) {
    result.mutable_failure()->set_cause(proto::TaskFailure::ABORTED);
  } else {
    fill_result(*entry.mapped(), result);
  }
  send_message_(message);
}

void CostModelWorker::fill_result(const RunningTask& running, proto::TaskResult& result) {
  const proto::Task& task = running.message->task();
  if (task.has_sample()) {
    result.set_stored_fraction(costs_.stored_fraction);
    for (uint64_t index = 0; index < running.record_count; ++index) {
      result.mutable_sampled_keys()->append(
          create_key(loop_.draw_bits() >> (costs_.has_biased_sample ? 1 : 0)));
    }
  } else if (task.has_map()) {
    fill_map_result(task.map(), running.record_count, result);
    // As KeyIndexWriter. Indexed keys keep a fifth more of their size than the records do.
    const double key_fraction = std::min(1.0, 0.2 + costs_.stored_fraction);
    const double index_bytes = std::min<double>(
        costs_.stored_fraction / key_fraction *
            static_cast<double>(running.record_count * CostModel::kRecordSize) /
            run::kKeyIndexSizeDivisor,
        static_cast<double>(get_staging_bytes(task.memory_bytes())) / run::kKeyIndexStagingDivisor);
    index_stride_ = std::max(
        index_stride_,
        std::bit_ceil(static_cast<uint64_t>(
            static_cast<double>(running.record_count * CostModel::kKeySize) / index_bytes)));
  } else if (task.has_reduce()) {
    proto::RangeFile& file = *result.mutable_range_file();
    file.set_url(task.reduce().output_url());
    const auto& windows = task.reduce().range().windows();
    const auto count_left = [&](double key_fraction) {
      return std::llround(key_fraction * static_cast<double>(cluster_.record_count));
    };
    file.set_record_count(count_left(convert_interval(windows.rbegin()->interval()).upper) -
                          count_left(convert_interval(windows.begin()->interval()).lower));
    file.set_first_key(create_key(task.attempt().index()));
    file.set_last_key(file.first_key());
  } else if (task.query().has_external_input()) {
    result.MergeFrom(running.search_result);
  } else if (task.has_query()) {
    fill_query_result(task.query(), result);
  }
}

}  // namespace rangesort::simulation
