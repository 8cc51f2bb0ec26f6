// Replaces the process-wide services of the product at link time, so that the real coordinator
// runs on the fibers, clock, seed and storage of the current World.

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/runtime.h"
#include "input/file_digest.h"
#include "input/size_estimate.h"
#include "input/sorted_ranges.h"
#include "proto/input_file.h"
#include "provenance/content_digest.h"
#include "world.h"

namespace rangesort {

using simulation::World;

SteadyTime get_steady_time() {
  return SteadyTime(std::chrono::milliseconds(World::current->loop.get_time()));
}

void release_free_memory() {}

void start_detached_thread(std::function<void()> function) {
  simulation::EventLoop& loop = World::current->loop;
  loop.start_fiber(loop.get_current_process(), std::move(function));
}

bool wait_until(std::condition_variable_any& /*condition*/, Mutex& mutex,
                absl::FunctionRef<bool()> predicate,
                SteadyTime deadline) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  // The caller's lock is also released when its stack is unwound.
  const std::unique_ptr<Mutex, decltype(std::mem_fn(&Mutex::lock))> relock(
      &mutex, std::mem_fn(&Mutex::lock));
  mutex.unlock();
  return World::current->loop.wait_until(
      predicate, std::chrono::ceil<std::chrono::milliseconds>(deadline.time_since_epoch()).count());
}

Status run_in_parallel(size_t item_count, size_t thread_count,
                       const std::function<Status(size_t, size_t)>& run_item) {
  std::vector<Status> statuses(item_count);
  size_t next_index = 0;
  size_t running_count = std::min(thread_count, item_count);
  for (size_t thread_index = 0; thread_index < running_count; ++thread_index) {
    start_detached_thread([&, thread_index] {
      while (next_index < item_count) {
        const size_t index = next_index++;
        statuses[index] = run_item(index, thread_index);
        if (!statuses[index].ok()) next_index = item_count;
      }
      --running_count;
    });
  }
  simulation::EventLoop& loop = World::current->loop;
  loop.wait_until([&] { return running_count == 0; }, INT64_MAX);
  const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
  return failure == statuses.end() ? Status() : *failure;
}

std::string generate_random_id() { return World::current->draw_id(); }

void write_log_line(LogLevel /*level*/, std::string_view line) {
  // A line is "event key=value ..." or "event: message".
  const size_t delimiter = line.find_first_of("=:");
  const size_t name_size = delimiter != line.npos && line[delimiter] == '='
                               ? line.rfind(' ', delimiter)
                               : std::min(delimiter, line.size());
  World::current->record_event(line.substr(0, name_size),
                               line.substr(std::min(name_size, line.size())));
}

Status inject_fault(std::string_view point, std::string_view /*path*/) {
  World& world = *World::current;
  if (point == "coordinator.sample" && world.discards_sample) return absl::UnknownError("injected");
  // A job may be published between the inspection of a submission and its result.
  if (point == "coordinator.after_inspection" &&
      world.loop.draw_percent(world.fault_rates.late_inspection_percent)) {
    world.loop.sleep_for(world.loop.draw_integer(0, 3000));
  }
  if ((point.starts_with("dataset.") || point.starts_with("publish.")) &&
      world.loop.draw_percent(world.fault_rates.protocol_pause_percent)) {
    world.loop.sleep_for(world.loop.draw_integer(0, 1500));
  }
  return {};
}

// Gives the digests that a modelled map would.
Result<std::vector<Result<proto::SourceFile>>> input::digest_files(
    std::span<const proto::InputFile> files, const proto::RecordFormat& format, uint64_t max_bytes,
    const std::stop_token& /*stop_token*/) {
  const uint32_t record_size = format.record_size();
  World& world = *World::current;
  const auto digest_file = [&](const proto::InputFile& file) -> Result<proto::SourceFile> {
    RS_ASSIGN_OR_RETURN(const storage::FileInfo current,
                        world.coordinator_storage.get_file_info(file.url()));
    if (current.version != file.version())
      return absl::AbortedError("the file has another version");
    std::vector<simulation::Record> range_records;
    if (!file.url().starts_with(simulation::kInputUrl)) {
      RS_ASSIGN_OR_RETURN(const std::string content,
                          world.storage.read_file(file.url(), UINT32_MAX));
      range_records = simulation::decode_records(content);
    }
    std::span<const simulation::Record> records = range_records;
    if (records.empty()) records = world.input.get_content(file.version()).records;
    records = records.first(std::min<uint64_t>(records.size(), max_bytes / record_size));
    proto::SourceFile source = proto::make_source_file(file);
    *source.mutable_digest() = {};
    provenance::add_to_digest(*source.mutable_digest(), std::as_bytes(records),
                              sizeof(simulation::Record), 0);
    source.set_size_bytes(records.size() * record_size);
    return source;
  };
  std::vector<Result<proto::SourceFile>> sources;
  for (const proto::InputFile& file : files) {
    const Status& status = sources.emplace_back(digest_file(file)).status();
    if (absl::IsUnavailable(status)) return status;
  }
  return sources;
}

// The content of a compressed file is not modelled.
Status input::estimate_sizes(const proto::JobRequest& /*request*/,
                             std::vector<proto::InputFile>& files) {
  for (proto::InputFile& file : files) {
    if (file.is_size_estimated()) World::current->input.estimate_size(file);
  }
  return {};
}

// The manifests of sorted inputs are not modelled.
void input::describe_sorted_ranges(const proto::JobRequest& /*request*/,
                                   InputSelection& selection) {
  if (World::current->shape.has_sorted_files)
    World::current->input.describe_sorted_files(selection.files);
}

dataset::LogCache& dataset::get_log_cache() { return World::current->log_cache; }

Result<storage::OutputStorage*> storage::get_output_storage(std::string_view /*url*/) {
  return &World::current->coordinator_storage;
}

}  // namespace rangesort
