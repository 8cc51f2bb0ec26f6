#include "model_task.h"

#include <algorithm>

#include "base/s3_url.h"
#include "fetch/fetch_protocol.h"
#include "output/checksum_staging.h"
#include "partition/query_evaluator.h"
#include "proto/job_error.h"
#include "sort/cut_message.h"
#include "worker/batch_planner.h"

namespace rangesort::simulation {
namespace {

// A waiting task notices an abort, or a change of speed, after at most this long.
constexpr int64_t kPollIntervalMs = 250;
constexpr int64_t kMemoryPollIntervalMs = 50;
// Transfers of one task interleave with those of others in this many pieces.
constexpr int kPieceCount = 3;
// The product retries a storage call for this long.
constexpr int64_t kStorageRetryMs = 30'000;
// A store may apply a PUT this long after its client has gone.
constexpr int64_t kMaxLateUploadMs = 3000;

class QueriedModelRun final : public partition::QueriedRun {
 public:
  explicit QueriedModelRun(const ModelRun& run) : run_(run) {}

  uint64_t get_record_count() const override { return run_.records.size(); }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    std::vector<uint64_t> ordinals;
    for (const sort::Cut& cut : cuts) {
      ordinals.push_back(run_.count_left(ModelCut(sort::make_cut_message(cut))));
    }
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      samples.push_back(
          {get_key(run_.records[ordinal]), run_.run_id, run_.omitted_count + ordinal});
    }
    return {};
  }

 private:
  const ModelRun& run_;
};

}  // namespace

double ModelTask::get_progress() const {
  double step_progress = step_work_.empty() ? 0 : 1;
  for (const Reservation& work : step_work_) {
    step_progress = std::min(step_progress, work.get_progress());
  }
  return progress_ + step_share_ * step_progress;
}

proto::TaskResult ModelTask::run_task() {
  *result_.mutable_attempt() = task_.attempt();
  const bool has_context = task_.has_sample() || task_.has_verify() ||
                           task_.query().has_external_input() ||
                           (task_.has_map() ? run_set_ != nullptr : job_ != nullptr);
  world_.checker.check_condition(
      has_context, "a task has no job context or no ranks:", task_.attempt().attempt_id());
  Status status;
  if (task_.has_sample()) {
    status = run_sample();
  } else if (task_.has_verify()) {
    status = run_verify();
  } else if (task_.query().has_external_input()) {
    status = run_search();
  } else if (has_context) {
    status = task_.has_map() ? run_map() : task_.has_reduce() ? run_reduce() : run_query();
  }
  RS_CHECK(status.ok() != result_.has_failure());
  if (task_.has_map() && is_aborted_ && world_.input.has_other_version(task_.map().extents())) {
    world_.waste.record_loss(task_.attempt());  // It would have failed.
  }
  release_memory();
  return std::move(result_);
}

void ModelTask::handle_process_killed() const {
  if (is_upload_sent_) world_.checker.exempt_file(task_.reduce().output_url());
}

Status ModelTask::run_sample() {
  RS_RETURN_IF_ERROR(acquire_memory());
  // The reads of a sample are concurrent.
  RS_RETURN_IF_ERROR(transfer_with_store(worker_.get_hardware().host.inbound_link,
                                         sum_bytes(task_.sample().extents()), 1, 1));
  RS_RETURN_IF_ERROR(draw_failure());
  for (const proto::Extent& extent : task_.sample().extents()) {
    const std::string& version = extent.file().version();
    if (world_.input.find_version(extent.file().url()) != version) continue;
    for (const Record record : world_.input.get_records(extent, version)) {
      result_.mutable_sampled_keys()->append(get_key(record));
    }
  }
  return {};
}

// The model's storage never changes a file's content.
Status ModelTask::run_verify() {
  const proto::RangeFile& file = task_.verify().file();
  RS_RETURN_IF_ERROR(acquire_memory());
  RS_RETURN_IF_ERROR(transfer_with_store(worker_.get_hardware().host.inbound_link,
                                         file.record_count() * kRecordSize, 1, 1));
  if (world_.storage.get_file_info(file.url()).ok()) return {};
  return fail_task(proto::TaskFailure::INPUT_UNREADABLE, "the accepted file is absent");
}

Status ModelTask::run_map() {
  const proto::MapTask& map = task_.map();
  RS_RETURN_IF_ERROR(acquire_memory());
  RS_RETURN_IF_ERROR(check_window_sizes());
  ModelSplitReader reader(world_.input, map);
  if (draw_modification()) reader.modify_last_record();
  while (!reader.has_ended()) {
    const uint64_t record_count = reader.count_next_records();
    const double half_share = 0.5 * record_count / std::max<uint64_t>(reader.get_record_count(), 1);
    RS_RETURN_IF_ERROR(transfer_with_store(worker_.get_hardware().host.inbound_link,
                                           record_count * kRecordSize, reader.count_next_extents(),
                                           half_share));
    std::vector<Record> records = reader.read_run();
    if (reader.get_failure()) continue;
    // One draw for each attempt, so that a stream of many runs can succeed.
    if (reader.has_ended()) RS_RETURN_IF_ERROR(draw_failure());
    if (records.empty() || map.writes_no_runs() ||
        std::ranges::count(map.skipped_run_names(), reader.get_split().runs().rbegin()->name()) >
            0) {
      progress_ += half_share;
    } else {
      RS_RETURN_IF_ERROR(write_run(std::move(records), reader, half_share));
    }
  }
  if (reader.get_failure()) {
    if (proto::is_segment(map)) world_.record_event("segment_failed");
    *result_.mutable_failure() = *reader.get_failure();
    return absl::UnknownError("");
  }
  if (proto::is_segment(map)) {
    world_.record_event("segment_recomputed");
    return {};
  }
  if (reader.has_other_content()) world_.waste.record_loss(task_.attempt());
  *result_.mutable_split() = reader.get_split();
  reader.move_run_starts(result_);
  return {};
}

Status ModelTask::check_window_sizes() {
  for (const proto::Extent& extent : task_.map().extents()) {
    if (worker_.is_large() || !world_.large_window_urls.contains(extent.file().url())) continue;
    const MemoryLayout layout = compute_memory_layout(kLargeWorkerMemoryBytes, 1);
    result_.mutable_failure()->set_path(extent.file().url());
    result_.mutable_failure()->set_required_arena_bytes(
        layout.slot_count * (layout.slot_bytes + layout.output_buffer_bytes));
    return fail_task(proto::TaskFailure::ARENA_TOO_SMALL, "the zstd window exceeds the arena");
  }
  return {};
}

// Returns whether this map reads other content under the version of a logged result.
bool ModelTask::draw_modification() {
  const proto::MapTask& map = task_.map();
  if (map.writes_no_runs() || !world_.loop.draw_percent(world_.fault_rates.input_change_percent)) {
    return false;
  }
  if (proto::is_segment(map)) return true;  // Its checkpoint is damaged, and the input is not.
  const proto::JobRecord* job = world_.checker.find_logged_job(task_.attempt().job_id());
  if (job == nullptr || !job->mapped_splits().contains(map.split_id()) ||
      job->mapped_splits().at(map.split_id()).version_hash() != map.version_hash()) {
    return false;
  }
  world_.record_event("input_modified_in_place");
  world_.waste.record_modification(task_);
  return true;
}

Status ModelTask::write_run(std::vector<Record> records, ModelSplitReader& reader,
                            double progress_share) {
  const std::string& min_key = task_.map().min_key();
  const size_t omitted_count =
      std::erase_if(records, [&](Record record) { return get_key(record) < min_key; });
  const uint64_t size_bytes = records.size() * kRecordSize;
  Hardware& hardware = worker_.get_hardware();
  const bool needs_object =
      !task_.map().run_directory_url().empty() && worker_.get_scratch_free_bytes() < 2 * size_bytes;
  if (!needs_object) RS_RETURN_IF_ERROR(check_scratch_space(size_bytes));
  const uint64_t sort_bytes = size_bytes * world_.loop.draw_integer(80, 120) / 100;
  RS_RETURN_IF_ERROR(wait_for_work({hardware.processor.reserve_work(sort_bytes)}, 0));
  RS_RETURN_IF_ERROR(wait_for_cuts());
  if (needs_object) {
    RS_RETURN_IF_ERROR(
        transfer_with_store(hardware.host.outbound_link, size_bytes, 1, progress_share));
  }
  for (int piece = 0; piece < kPieceCount && !needs_object; ++piece) {
    Reservation write = hardware.disk.reserve_work(size_bytes / kPieceCount);
    if (world_.shape.has_write_cache && !hardware.is_disk_hung)
      write = hardware.processor.reserve_work(size_bytes / 10);
    RS_RETURN_IF_ERROR(wait_for_work({write}, progress_share / kPieceCount));
  }
  if (is_aborted_ && !worker_.get_disk().runs.contains(run_set_->get_id())) {
    return fail_task(proto::TaskFailure::ABORTED, "the run set was released");
  }
  RS_RETURN_IF_ERROR(needs_object ? check_run_storage() : check_scratch_space(size_bytes));
  proto::RunSummary& summary = *reader.get_split().mutable_runs()->rbegin();
  summary.set_stored_bytes(size_bytes);
  proto::StoredRun& description = *result_.add_stored_runs();
  description.set_name(summary.name());
  description.set_split_id(task_.map().split_id());
  description.set_stored_bytes(size_bytes);
  if (omitted_count > 0) {
    description.set_min_key(min_key);
    world_.record_event("partial_copy_stored");
  }
  const auto run = std::make_shared<StoredRun>(
      StoredRun{description, std::move(records), world_.loop.get_time(), omitted_count});
  sort_stably(run->records);
  if (reader.has_ended() && !proto::is_segment(task_.map()))
    *run->description.mutable_split() = reader.get_split();
  world_.waste.handle_stored_run(description);
  RunPointer& copy = worker_.get_disk().runs[run_set_->get_id()][summary.name()] = run;
  if (needs_object) {
    copy = world_.run_storage.create_object(task_.map().run_directory_url(), *run);
    description = copy->description;
  }
  world_.losses.record_relocatable_runs(worker_.get_node());
  return {};
}

// Once a map has cuts, it never waits again.
Status ModelTask::wait_for_cuts() {
  while (!has_cuts_ && !run_set_->context->has_partitioning()) {
    RS_RETURN_IF_ERROR(sleep_for(kMemoryPollIntervalMs));
  }
  has_cuts_ = true;
  return {};
}

Status ModelTask::run_query() {
  const auto& run_ids = task_.query().run_ids();
  RS_RETURN_IF_ERROR(wait_for_work(
      {worker_.get_hardware().disk.reserve_work(0, 10 * kDiskSeekMs * run_ids.size())}, 0));
  RS_RETURN_IF_ERROR(sleep_for(world_.loop.draw_integer(0, 50)));
  auto evaluator = partition::QueryEvaluator::create(task_.query(), get_key(0).size()).value();
  for (const uint32_t run_id : run_ids) {
    const std::optional<ModelRun> run = worker_.find_run(job_->get_seal_hash(), run_id);
    if (!run) return fail_task(proto::TaskFailure::RUN_MISSING, "a run is missing");
    world_.checker.check_condition(run->min_key.empty() || is_aborted_,
                                   "a query counts a partial copy:", task_.attempt().attempt_id());
    QueriedModelRun queried_run(*run);
    RS_CHECK(evaluator.add_run(queried_run).ok());
  }
  evaluator.write_answer(result_);
  return {};
}

// As in the product, a file is checked by its content and not by its version.
Result<StoredRun> ModelTask::read_external_files(const proto::ExternalFiles& files) {
  StoredRun run{};
  if (!files.files().empty()) run.omitted_count = files.files(0).sorted_range().first_ordinal();
  for (const proto::InputFile& file : files.files()) {
    const std::vector<Record>& records = world_.input.get_content(file.version()).records;
    const std::string version = world_.input.find_version(file.url());
    if (version.empty() || world_.input.get_content(version).records != records) {
      result_.mutable_failure()->set_path(file.url());
      return fail_task(proto::TaskFailure::INPUT_CORRUPT, kInjectedFailure);
    }
    run.records.insert(run.records.end(), records.begin(), records.end());
  }
  return run;
}

Status ModelTask::run_search() {
  const auto& runs = task_.query().external_input().runs();
  RS_RETURN_IF_ERROR(acquire_memory());
  RS_RETURN_IF_ERROR(transfer_with_store(worker_.get_hardware().host.inbound_link,
                                         runs.size() * uint64_t{kRecordSize}, runs.size(), 1));
  RS_RETURN_IF_ERROR(draw_failure());
  auto evaluator = partition::QueryEvaluator::create(task_.query(), get_key(0).size()).value();
  for (const proto::ExternalFiles& files : runs) {
    RS_ASSIGN_OR_RETURN(const StoredRun stored, read_external_files(files));
    const ModelRun run{files.run_id(), stored.records, stored.omitted_count};
    QueriedModelRun queried_run(run);
    RS_CHECK(evaluator.add_run(queried_run).ok());
  }
  evaluator.write_answer(result_);
  return {};
}

Status ModelTask::run_reduce() {
  std::vector<Record> output;
  int end_index = 0;
  for (const size_t window_count : plan_batches()) {
    const int begin_index = std::exchange(end_index, end_index + static_cast<int>(window_count));
    for (bool is_written = false; !is_written;) {
      RS_RETURN_IF_ERROR(acquire_memory());
      RS_ASSIGN_OR_RETURN(is_written, try_write_batch(begin_index, end_index, output));
      release_memory();
    }
    RS_RETURN_IF_ERROR(draw_failure());
  }
  RS_ASSIGN_OR_RETURN(const std::string version, finish_upload(output));
  proto::RangeFile& file = *result_.mutable_range_file();
  file.set_checksum(compute_checksum(output));
  file.set_url(task_.reduce().output_url());
  file.set_version(version);
  file.set_stored_checksum(file.checksum());
  file.set_record_count(output.size());
  file.set_first_key(get_key(output.front()));
  file.set_last_key(get_key(output.back()));
  if (task_.reduce().compression() == proto::COMPRESSION_NONE) return {};
  // The storage reports the real size of a compressed file, which is far below the nominal one.
  const auto content = std::as_bytes(std::span(output));
  file.set_stored_bytes(content.size());
  output::BlockHasher hasher(output::get_block_record_count(kRecordSize) * sizeof(Record));
  hasher.add_bytes(content);
  return output::stage_block_checksums(world_.storage, hasher, task_.reduce().range_count(), file);
}

std::vector<size_t> ModelTask::plan_batches() const {
  if (task_.reduce().has_external_input()) {
    return std::vector<size_t>(task_.reduce().range().windows_size(), 1);
  }
  const auto key_size = static_cast<uint32_t>(get_key(0).size());
  const uint32_t run_count = job_->locations.get_run_count();
  const worker::BatchLimits limits = {
      .memory_bytes =
          kRecordSize * get_window_capacity(task_.memory_bytes(), kRecordSize, key_size, run_count),
      .run_count = run_count,
      .max_window_count = fetch::get_max_window_count(key_size)};
  std::vector<uint64_t> window_sizes_bytes;
  for (const proto::Window& window : task_.reduce().range().windows()) {
    window_sizes_bytes.push_back(window.unit_count() * kRecordSize);
  }
  return worker::plan_batches(window_sizes_bytes, limits);
}

// Runs are not compressed, so the records of a batch fit in memory, and it is fetched as one
// window.
Result<bool> ModelTask::try_write_batch(int begin_index, int end_index,
                                        std::vector<Record>& output) {
  const auto& windows = task_.reduce().range().windows();
  proto::Interval interval = windows[end_index - 1].interval();
  interval.clear_lower();
  if (windows[begin_index].interval().has_lower())
    *interval.mutable_lower() = windows[begin_index].interval().lower();
  uint64_t record_count = 0;
  for (int index = begin_index; index < end_index; ++index)
    record_count += windows[index].unit_count();
  const double half_share = 0.5 * (end_index - begin_index) / windows.size();
  const double initial_progress = progress_;
  const ModelWorker::Arena& arena = worker_.get_arena();
  ModelFetch& fetch = fetch_.emplace(world_, worker_, *job_, interval);
  uint64_t external_count = 0;
  for (const proto::ExternalFiles& files : task_.reduce().external_input().runs()) {
    RS_ASSIGN_OR_RETURN(const StoredRun stored, read_external_files(files));
    const ModelRun run{files.run_id(), stored.records, stored.omitted_count};
    const std::span<const Record> slice = run.find_slice(ModelInterval(interval));
    fetch.add_slice(run.run_id, slice);
    external_count += slice.size();
  }
  for (int64_t delay_ms = 0; (delay_ms = fetch.advance_transfers()) > 0;) {
    progress_ = initial_progress + half_share * fetch.get_progress();
    if (arena.awaited_map_bytes > arena.free_bytes && fetch.is_blocked()) {
      world_.record_event("memory_yielded");
      progress_ = initial_progress;
      fetch_.reset();
      return false;
    }
    RS_RETURN_IF_ERROR(sleep_for(delay_ms));
  }
  progress_ = initial_progress + half_share;
  const std::vector<Record> records = fetch.merge_slices();
  fetch_.reset();
  const uint64_t size_bytes = records.size() * kRecordSize;
  // The coordinator only estimates a range whose balance it proves by key samples.
  const uint64_t max_error =
      task_.reduce().has_external_input() ? task_.reduce().range().max_count_error() : 0;
  world_.checker.check_condition(
      records.size() <= record_count + max_error && records.size() + max_error >= record_count &&
          size_bytes - external_count * kRecordSize < task_.memory_bytes(),
      "I7: a batch has the wrong size or exceeds its memory:", task_.reduce().output_url());
  output.insert(output.end(), records.begin(), records.end());

  Hardware& hardware = worker_.get_hardware();
  if (external_count > 0) {
    RS_RETURN_IF_ERROR(
        transfer_with_store(hardware.host.inbound_link, external_count * kRecordSize, 1, 0));
  }
  RS_RETURN_IF_ERROR(wait_for_work({hardware.processor.reserve_work(size_bytes / 2)}, 0));
  RS_RETURN_IF_ERROR(transfer_with_store(hardware.host.outbound_link, size_bytes, 1, half_share));
  return true;
}

Result<std::string> ModelTask::finish_upload(const std::vector<Record>& output) {
  const std::string& url = task_.reduce().output_url();
  const auto version = std::make_shared<std::string>();
  const auto create_file = [&world = world_, url, version, content = encode_records(output)] {
    world.checker.check_condition(world.storage.create_if_absent(url, content).ok(),
                                  "two attempts wrote one file:", url);
    *version = world.storage.get_file_info(url).value().version;
  };
  if (!is_s3_url(url) || !world_.loop.draw_percent(world_.fault_rates.late_upload_percent)) {
    create_file();
    return *version;
  }
  // The store applies the PUT even if the task is aborted or killed before the response.
  const int64_t delay_ms = world_.loop.draw_integer(0, kMaxLateUploadMs);
  world_.record_event("late_upload", url);
  world_.loop.schedule_action(delay_ms, create_file);
  is_upload_sent_ = true;
  RS_RETURN_IF_ERROR(sleep_for(delay_ms + 1));
  return *version;
}

Status ModelTask::check_scratch_space(uint64_t size_bytes) {
  if (worker_.get_scratch_free_bytes() >= size_bytes) return {};
  return fail_task(proto::TaskFailure::SCRATCH_FULL, "no space left in scratch");
}

Status ModelTask::check_run_storage() {
  Status status = world_.run_storage.check_write(worker_);
  if (status.ok()) return status;
  result_.mutable_failure()->set_is_of_run_storage(true);
  return fail_task(absl::IsUnavailable(status) ? proto::TaskFailure::STORAGE_UNAVAILABLE
                                               : proto::TaskFailure::SCRATCH_FULL,
                   get_message(status));
}

// A map or a digest task goes before reducers.
Status ModelTask::acquire_memory() {
  ModelWorker::Arena& arena = worker_.get_arena();
  const uint64_t size_bytes = task_.memory_bytes();
  const bool has_priority = task_.has_map();
  const uint64_t awaited_bytes = has_priority ? size_bytes : 0;
  Status status;
  arena.awaited_map_bytes += awaited_bytes;
  while (status.ok() &&
         arena.free_bytes < size_bytes + (has_priority ? 0 : arena.awaited_map_bytes)) {
    status = sleep_for(kMemoryPollIntervalMs);
  }
  arena.awaited_map_bytes -= awaited_bytes;
  has_memory_ = status.ok();
  if (has_memory_) arena.free_bytes -= size_bytes;
  return status;
}

void ModelTask::release_memory() {
  if (std::exchange(has_memory_, false)) worker_.get_arena().free_bytes += task_.memory_bytes();
}

// The requests are consecutive, and each waits for the store's latency.
Status ModelTask::transfer_with_store(ModelResource& link, uint64_t size_bytes,
                                      int64_t request_count, double progress_share) {
  const int64_t piece_count = std::max<int64_t>(request_count, kPieceCount);
  for (int64_t piece = 0; piece < piece_count; ++piece) {
    RS_RETURN_IF_ERROR(wait_for_storage());
    if (piece < request_count) {
      RS_RETURN_IF_ERROR(sleep_for(static_cast<int64_t>(
          static_cast<double>(world_.store_latency_ms) * world_.store.get_slowdown())));
    }
    RS_RETURN_IF_ERROR(wait_for_work({world_.store.reserve_work(size_bytes / piece_count),
                                      link.reserve_work(size_bytes / piece_count)},
                                     progress_share / static_cast<double>(piece_count)));
  }
  return {};
}

Status ModelTask::wait_for_storage() {
  if (world_.network.is_connected(worker_.get_node(), kStorageNode)) return {};
  // An outage may also begin long before the call that is retried last.
  const int64_t deadline_ms = world_.loop.get_time() + world_.loop.draw_integer(0, kStorageRetryMs);
  is_retrying_storage_ = true;
  while (!world_.network.is_connected(worker_.get_node(), kStorageNode)) {
    if (world_.loop.get_time() >= deadline_ms) {
      return fail_task(proto::TaskFailure::STORAGE_UNAVAILABLE, "injected storage outage");
    }
    RS_RETURN_IF_ERROR(sleep_for(kPollIntervalMs));
  }
  is_retrying_storage_ = false;
  return {};
}

Status ModelTask::wait_for_work(Reservations reservations, double progress_share) {
  step_work_ = std::move(reservations);
  step_share_ = progress_share;
  while (true) {
    // A system call on a stalled disk cannot be interrupted.
    if (is_aborted_ && std::ranges::none_of(step_work_, &Reservation::is_stalled)) {
      return fail_task(proto::TaskFailure::ABORTED, "aborted");
    }
    int64_t remaining_ms = 0;
    for (const Reservation& work : step_work_) {
      remaining_ms = std::max(remaining_ms, work.get_remaining_ms());
    }
    if (remaining_ms > 0) world_.loop.sleep_for(std::min(remaining_ms, kPollIntervalMs));
    if (std::ranges::none_of(step_work_, &Reservation::get_remaining_ms)) break;
  }
  step_work_.clear();
  progress_ += progress_share;
  return {};
}

Status ModelTask::sleep_for(int64_t duration_ms) {
  for (; duration_ms > 0; duration_ms -= kPollIntervalMs) {
    if (is_aborted_) return fail_task(proto::TaskFailure::ABORTED, "aborted");
    world_.loop.sleep_for(std::min(duration_ms, kPollIntervalMs));
  }
  return {};
}

Status ModelTask::fail_task(proto::TaskFailure::Cause cause, std::string_view message) {
  result_.mutable_failure()->set_cause(cause);
  result_.mutable_failure()->set_message(
      fmt::format("{} attempt_id={}", message, task_.attempt().attempt_id()));
  return absl::UnknownError("");
}

Status ModelTask::draw_failure() {
  if (!world_.loop.draw_percent(world_.fault_rates.task_failure_percent)) return {};
  const auto cause = static_cast<proto::TaskFailure::Cause>(
      world_.loop.draw_integer(0, proto::TaskFailure::SCRATCH_FAILED));
  Status status = fail_task(cause, kInjectedFailure);
  if (cause == proto::TaskFailure::INPUT_CHANGED && !proto::is_segment(task_.map()))
    world_.record_event("change_claimed");
  if (task_.has_map() && cause == proto::TaskFailure::INPUT_UNREADABLE) {
    proto::BadFile& file = *result_.mutable_failure()->add_bad_files();
    file.set_url(task_.map().extents(0).file().url());
    file.set_code(proto::convert_to_job_error(result_.failure(), "").code());
    file.set_message(result_.failure().message());
  }
  return status;
}

}  // namespace rangesort::simulation
