#include "partition/planner.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/memory_layout.h"
#include "base/s3_limits.h"
#include "base/s3_url.h"
#include "base/zstd_limits.h"
#include "partition/rebalancer.h"
#include "partition/splits.h"
#include "partition/text_memory.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "sort/row_sorter.h"

namespace rangesort::partition {
namespace {

// Input is not divided into smaller tasks only to occupy more slots.
constexpr uint64_t kMinTaskBytes = kMiB;
// A slice is the part of one run in one window.
constexpr uint64_t kPreferredSliceBytes = 16 * kKiB;
constexpr uint64_t kMinSliceBytes = 4 * kKiB;  // Smaller slices cost more than a third pass.
constexpr uint64_t kMaxRangeCount = 1'000'000;
// Each range costs a request to every holder and a few to the store. More than this many are
// planned only to give each slot kWaveCount.
constexpr uint64_t kMaxDefaultRangeCount = 2000;
// A phase ends with idle slots for about half a task's duration, and a lost task is redone whole.
// So each slot gets this many tasks, unless they would be too small for a store to move
// efficiently.
constexpr uint64_t kWaveCount = 4;
constexpr uint64_t kMinEfficientTaskBytes = 128'000'000;

// Disks read the runs again for each further batch of a range. So a range is one batch even beyond
// kMaxDefaultRangeCount, unless its file would be smaller than this.
constexpr uint64_t kMinSingleBatchRangeBytes = 512 * kMiB;
// Smaller ranges are divided at the seal if their runs compress too little for one batch
// (journal/read-cache-probes.md). The parts must fill one S3 request,
constexpr uint64_t kMinDividedRangeBytes = 64 * kMiB;
// and this factor keeps the default at 8,000 files.
constexpr uint64_t kMaxRangeDivisor = 4;
// The number of slices grows with the square of the number of slots that the input fills. Beyond
// this many, a worker gets fewer and larger slots.
constexpr uint64_t kPreferredChunkCount = 20'000;
// Likewise beyond this many for each worker, whose read cache is divided among its runs.
constexpr uint64_t kPreferredChunksPerWorker = 256;
// This many slots remain to overlap I/O and computation,
constexpr uint32_t kMinSlotCount = 4;
// and one for every this many threads. Each sorts 0.5 GB/s, as much as several hard disks write.
// Projections: journal/projection.md.
constexpr uint32_t kMaxThreadsPerSlot = 4;
// The requests that a worker's reducers can keep waiting, with the open-file limit of the systemd
// units. Each needs one at every holder, or it misses their sweeps and the runs are read again.
constexpr uint64_t kMaxWaitingRequestCount = 6000;

// Workers may join after the plan, so a job has this many maps and ranges whatever the cluster's
// size, as long as each is large enough to amortize its requests.
constexpr uint64_t kMinTaskCount = 64;
constexpr uint64_t kMinPreferredTaskBytes = 16 * kMiB;
// With runs this much smaller than a worker's scratch, three quarters of it can be used.
constexpr uint64_t kMinRunsPerScratch = 4;
// Input that exceeds the scratch even with this many such runs for each worker is unlikely to fit.
constexpr uint64_t kMaxRunsPerScratch = 32;
// A job keeps its plan and cuts until its input has changed by this share. A boundary is then off
// by less than that share of the whole, which rebalancing corrects.
constexpr double kMaxPlannedSizeError = 0.125;
// The seal keeps the planned number of ranges, at whose boundaries the runs' blocks end, unless the
// estimate of the input was wrong by more than this factor.
constexpr uint64_t kMaxRangeSizeFactor = 2;

// A range reads about one block of each external run twice, so its slices should have this size.
constexpr uint64_t kPreferredExternalSliceBytes = 4 * kMiB;
// With smaller slices, further ranges hardly shorten a reduce.
constexpr uint64_t kMinExternalSliceBytes = 128 * kKiB;
// External runs are streamed, so only the cost of a lost reduce limits their windows.
constexpr uint64_t kMaxExternalWindowBytes = 16 * kGiB;

// An estimate beyond this ratio may rest on blank records at a file's start, so it fails no plan.
constexpr uint64_t kMaxPlausibleRatio = 64;

// n samples per part give a relative size error of 1 / sqrt(n).
constexpr uint64_t kPreferredSamplesPerPart = 2500;
constexpr uint64_t kPreferredSampleBytes = 64 * kMiB;
constexpr uint64_t kMaxSampleBytes = 256 * kMiB;

// Until the seal, the rows of text are taken to be this much larger than its records.
constexpr double kRowBytesPerTextByte = 1.4;

// What runs one kind of task.
struct Parallelism {
  uint64_t slot_count = 0;
  uint64_t thread_count = 0;
};

struct ClusterCapacity {
  uint64_t slot_bytes = kMaxSegmentBytes;  // A batch is written as one segment.
  uint64_t output_buffer_bytes = UINT64_MAX;
  uint64_t min_memory_bytes = UINT64_MAX;
  uint64_t scratch_bytes = 0;  // Of the median worker.
  uint64_t worker_count = 0;
  Parallelism maps;
  Parallelism reduces;
};

// The sizes of a job's records. In the rest of this file, a record is a unit of the format.
struct RecordTotals {
  uint64_t record_count = 0;
  uint64_t input_bytes = 0;
  uint64_t run_count = 0;
  uint64_t stored_bytes = 0;  // Of the runs, or 0 if it is unknown.
  uint64_t max_row_bytes = 0;
  std::span<const ExternalRun> external_runs;  // They count in all of the above but stored_bytes.
};

// Returns the units of input that a map sorts at once.
uint64_t get_chunk_units(uint64_t memory_bytes, const sort::RecordFormat& format) {
  return format.has_rows() ? get_text_chunk_bytes(memory_bytes)
                           : get_chunk_capacity(memory_bytes, format.get_unit_size());
}

uint64_t find_median(std::vector<WorkerCapacity> workers,
                     const std::function<uint64_t(const WorkerCapacity&)>& get_value) {
  const auto middle = workers.begin() + std::ssize(workers) / 2;
  std::ranges::nth_element(workers, middle, {}, get_value);
  return get_value(*middle);
}

// As compute_equal_share, with the encoder's workspace in the output buffer. That also grows until
// its share for a source column leaves the range as many parts as it had.
TaskMemory compute_task_memory(uint64_t arena_bytes, uint64_t task_count,
                               const proto::JobRequest& request) {
  const TaskMemory share = compute_equal_share(arena_bytes, task_count);
  uint64_t buffer_bytes = share.output_buffer_bytes;
  if (request.stores_sources()) {
    buffer_bytes = std::max(buffer_bytes, 2 * std::min(buffer_bytes, kMinMultipartBufferBytes));
  }
  if (request.compression() != proto::COMPRESSION_NONE) buffer_bytes += kEncoderWorkspaceBytes;
  return {share.memory_bytes + share.output_buffer_bytes - buffer_bytes, buffer_bytes};
}

uint64_t get_max_s3_range_bytes(const proto::JobRequest& request, uint64_t buffer_bytes) {
  const bool is_compressed = request.compression() != proto::COMPRESSION_NONE;
  if (is_compressed) buffer_bytes -= kEncoderWorkspaceBytes;
  if (request.stores_sources()) buffer_bytes -= get_source_buffer_bytes(buffer_bytes);
  const uint64_t file_bytes = get_max_upload_size(buffer_bytes);
  return is_compressed ? get_max_content_bytes(file_bytes) : file_bytes;
}

ClusterCapacity sum_capacity(const std::vector<WorkerCapacity>& workers,
                             const proto::JobRequest& request, uint64_t input_bytes) {
  // If hosts have more workers than CPUs, one worker's I/O overlaps another's computation, and each
  // needs only one slot for each thread. Fewer, larger tasks make fewer requests.
  const uint64_t holder_count = std::ranges::count(workers, true, &WorkerCapacity::takes_maps);
  const bool has_spare_workers = 2 * holder_count <= workers.size();
  const uint64_t max_reducer_count = kMaxWaitingRequestCount / std::max<uint64_t>(holder_count, 1);
  const uint64_t chunk_count =
      std::min(kPreferredChunkCount, kPreferredChunksPerWorker * workers.size());
  const uint64_t preferred_slot_bytes = std::min(input_bytes / chunk_count + 1, kMaxSegmentBytes);
  const auto count_slots = [&](const WorkerCapacity& worker) {
    const MemoryLayout layout = compute_memory_layout(worker.memory_bytes, worker.thread_count);
    uint64_t preferred_count = layout.arena_bytes / preferred_slot_bytes;
    // The runs of a smaller input may stay cached, and then all threads matter more than sweeps.
    if (preferred_slot_bytes > layout.slot_bytes + 1) {
      preferred_count = std::min(preferred_count, max_reducer_count);
    }
    const auto count = static_cast<uint32_t>(std::min<uint64_t>(
        layout.slot_count,
        std::max<uint64_t>(
            {preferred_count, worker.thread_count / kMaxThreadsPerSlot, kMinSlotCount})));
    return has_spare_workers ? std::min(count, worker.thread_count) : count;
  };
  const auto compute_slot = [&](const WorkerCapacity& worker) {
    return compute_task_memory(compute_memory_layout(worker.memory_bytes, 1).arena_bytes,
                               count_slots(worker), request);
  };
  const uint64_t median_slot_bytes =
      find_median(workers, [&](const auto& worker) { return compute_slot(worker).memory_bytes; });
  ClusterCapacity total = {.scratch_bytes = find_median(workers, &WorkerCapacity::scratch_bytes),
                           .worker_count = workers.size()};
  for (const WorkerCapacity& worker : workers) {
    const TaskMemory slot = compute_slot(worker);
    if (slot.memory_bytes < median_slot_bytes / 2) continue;
    total.slot_bytes = std::min(total.slot_bytes, slot.memory_bytes);
    total.output_buffer_bytes = std::min(total.output_buffer_bytes, slot.output_buffer_bytes);
    total.min_memory_bytes = std::min(total.min_memory_bytes, worker.memory_bytes);
    for (const auto& [is_taken, parallelism] : {std::pair(worker.takes_maps, &total.maps),
                                                std::pair(worker.takes_reduces, &total.reduces)}) {
      // The first worker counts in any case, since those that were preferred may be left out.
      if (!is_taken && parallelism->slot_count > 0) continue;
      parallelism->slot_count += count_slots(worker);
      parallelism->thread_count += std::min(worker.thread_count, count_slots(worker));
    }
  }
  return total;
}

uint64_t get_min_task_count(uint64_t input_bytes, const Parallelism& parallelism) {
  return std::max(
      std::min(kMinTaskCount, input_bytes / kMinPreferredTaskBytes),
      std::min(kWaveCount * parallelism.slot_count, input_bytes / kMinEfficientTaskBytes));
}

// Returns at least `required_count`: enough tasks to occupy every slot if the input is large
// enough for that, and a whole number for each thread.
uint64_t choose_task_count(uint64_t required_count, uint64_t input_bytes,
                           const Parallelism& parallelism) {
  const uint64_t max_parallel_count =
      std::min({parallelism.slot_count, input_bytes / kMinTaskBytes,
                static_cast<uint64_t>(std::sqrt(input_bytes / (2 * kMinSliceBytes)))});
  const uint64_t unit = parallelism.thread_count;
  if (max_parallel_count < unit && required_count <= unit)
    return std::max(required_count, max_parallel_count);
  return std::max(divide_rounding_up(required_count, unit), max_parallel_count / unit) * unit;
}

// Returns a count that leaves each window four standard errors of the sample below its capacity.
uint64_t choose_window_count(uint64_t record_count, uint64_t window_capacity,
                             const sort::RecordFormat& format) {
  const uint64_t min_count = divide_rounding_up(record_count, window_capacity);
  if (min_count <= 1) return 1;
  const sort::RecordLayout layout = get_sampled_layout(format);
  const uint64_t sampled_count = record_count * format.get_unit_size() / layout.get_record_size();
  const double samples_per_window =
      static_cast<double>(choose_sample_count(min_count, sampled_count, layout)) / min_count;
  const double margin = std::clamp(4 / std::sqrt(samples_per_window), 0.1, 0.6);
  return static_cast<uint64_t>(std::ceil((1 + margin) * record_count / window_capacity));
}

// Returns the number of memory loads that a map merges into one run.
uint64_t choose_merge_fan_in(uint64_t record_count, const sort::RecordFormat& format,
                             uint64_t slot_bytes, uint64_t sort_bytes, bool force_map_merge) {
  const uint32_t record_size = format.get_unit_size();
  const uint64_t chunk_count =
      divide_rounding_up(record_count, get_chunk_units(sort_bytes, format));
  const uint64_t window_count = choose_window_count(
      record_count,
      get_window_capacity(slot_bytes, format.get_window_unit_size(), format.get_key_size(), 0),
      format);
  const uint64_t slice_bytes =
      std::max<uint64_t>(record_count * record_size / chunk_count / window_count, 1);
  const uint64_t max_run_count = slot_bytes / 8 / (kMergeBytesPerRun + format.get_key_size());
  uint64_t fan_in = divide_rounding_up(chunk_count, max_run_count);
  if (slice_bytes < kMinSliceBytes) fan_in = std::max(fan_in, kPreferredSliceBytes / slice_bytes);
  if (force_map_merge) fan_in = chunk_count;
  return std::min(fan_in, get_max_merge_fan_in(sort_bytes));
}

// Sets `merge_fan_in` to the number of memory loads in the largest run.
SplitSizes choose_split_sizes(const proto::JobRecord& job, const sort::RecordFormat& format,
                              const ClusterCapacity& cluster, uint64_t record_count,
                              uint64_t external_bytes, bool force_map_merge,
                              uint32_t& merge_fan_in) {
  const uint32_t record_size = format.get_unit_size();
  const uint64_t compressed_sort_bytes =
      cluster.slot_bytes - proto::get_decompression_bytes(cluster.slot_bytes);
  const uint64_t sort_bytes = job.is_size_estimated() ? compressed_sort_bytes : cluster.slot_bytes;
  const uint64_t fan_in =
      choose_merge_fan_in(record_count, format, cluster.slot_bytes, sort_bytes, force_map_merge);
  const uint64_t max_run_bytes =
      std::max(std::max(cluster.scratch_bytes, kMinTaskBytes) / kMinRunsPerScratch,
               (job.input_bytes() - external_bytes) / cluster.worker_count / kMaxRunsPerScratch);
  const auto get_run_record_count = [&](uint64_t memory_bytes) {
    return std::min(fan_in * get_chunk_units(memory_bytes, format), max_run_bytes / record_size);
  };
  const uint64_t unplanned_bytes =
      std::max<uint64_t>(sum_unplanned_bytes(job) - external_bytes, record_size);
  const uint64_t required_count =
      std::max(divide_rounding_up(unplanned_bytes / record_size, get_run_record_count(sort_bytes)),
               get_min_task_count(unplanned_bytes, cluster.maps));
  const uint64_t target_bytes = divide_rounding_up(
      unplanned_bytes, choose_task_count(required_count, unplanned_bytes, cluster.maps));
  merge_fan_in = std::min(fan_in, divide_rounding_up(divide_rounding_up(target_bytes, record_size),
                                                     get_chunk_units(sort_bytes, format)));
  return {target_bytes, get_run_record_count(cluster.slot_bytes),
          get_run_record_count(compressed_sort_bytes)};
}

// Returns the number of ranges at which the largest, of 1.1 times the mean, fits in one window.
uint64_t count_single_batch_ranges(uint64_t record_count, uint64_t window_capacity) {
  return record_count <= window_capacity
             ? 1
             : divide_rounding_up(record_count * 11 / 10, window_capacity);
}

// Returns into how many ranges of one batch each of `range_count` is divided. A whole number keeps
// the boundaries at which the runs' blocks end.
uint64_t choose_range_divisor(uint64_t range_count, uint64_t record_count, uint32_t record_size,
                              uint64_t stored_bytes, uint64_t window_capacity) {
  // A batch of several windows has half of the memory for their stored blocks.
  const uint64_t single_batch_count =
      std::min(count_single_batch_ranges(record_count, window_capacity),
               count_single_batch_ranges(2 * stored_bytes / record_size, window_capacity));
  const uint64_t divisor = divide_rounding_up(single_batch_count, range_count);
  const uint64_t part_record_count = record_count / range_count / divisor;
  const bool is_allowed = divisor <= kMaxRangeDivisor && range_count * divisor <= kMaxRangeCount &&
                          part_record_count >= kMinBalancedRecordCount &&
                          part_record_count * record_size >= kMinDividedRangeBytes;
  return is_allowed ? divisor : 1;
}

// Returns at most `range_count`, unless their tasks would then list too many files.
uint64_t limit_external_ranges(uint64_t range_count, const RecordTotals& totals,
                               uint64_t thread_count) {
  if (totals.external_runs.empty()) return range_count;
  uint64_t file_count = 0;
  for (const ExternalRun& run : totals.external_runs) file_count += run.get_file_count();
  const uint64_t run_bytes = totals.input_bytes / totals.external_runs.size();
  const uint64_t max_count =
      std::max(run_bytes / kPreferredExternalSliceBytes / thread_count * thread_count,
               std::min(thread_count, run_bytes / kMinExternalSliceBytes));
  return std::max(std::min(range_count, max_count),
                  divide_rounding_up(file_count, kMaxExternalFilesPerTask));
}

// Ranges that are whole files of a dominant run need no search. Returns a count of such ranges if
// it is near `range_count` and keeps the threads busy, and otherwise `range_count`.
uint64_t align_external_ranges(uint64_t range_count, const RecordTotals& totals,
                               uint64_t thread_count) {
  const ExternalRun* const run = find_dominant_run(totals.external_runs, totals.record_count);
  if (run == nullptr || range_count == 0) return range_count;
  const uint64_t count = divide_rounding_up(
      run->get_file_count(), std::max<uint64_t>(run->get_file_count() / range_count, 1));
  const bool is_efficient = count >= std::max(2 * thread_count, range_count / kWaveCount);
  return is_efficient && has_even_file_groups(*run, count) ? count : range_count;
}

// Returns the mean size of a range that the store's upload limit forces, or else UINT64_MAX.
uint64_t get_max_mean_range_bytes(const proto::JobRequest& request, const ClusterCapacity& cluster,
                                  uint64_t input_bytes) {
  if (!is_s3_url(request.output_url())) return UINT64_MAX;
  const uint64_t max_file_bytes = get_max_s3_range_bytes(request, cluster.output_buffer_bytes);
  return input_bytes > max_file_bytes ? max_file_bytes / 2 : UINT64_MAX;
}

// `preferred_count` is 0 if there is no preference.
Result<uint64_t> choose_range_count(const proto::JobRequest& request, const RecordTotals& totals,
                                    uint64_t window_count, uint64_t window_capacity,
                                    const ClusterCapacity& cluster, uint64_t preferred_count) {
  const uint64_t record_count = totals.record_count;
  const uint64_t input_bytes = totals.input_bytes;
  uint64_t requested_count = request.range_count();
  if (request.range_size_bytes() != 0) {
    requested_count = (input_bytes - 1) / request.range_size_bytes() + 1;
  }
  uint64_t min_count = 1;
  if (is_s3_url(request.output_url())) {
    const uint64_t max_file_bytes = get_max_s3_range_bytes(request, cluster.output_buffer_bytes);
    // Ranges of few records may have twice the mean size.
    if (input_bytes > max_file_bytes) min_count = 2 * input_bytes / max_file_bytes + 1;
    if (requested_count != 0 && requested_count < min_count) {
      return make_error(StatusCode::kInvalidArgument,
                        "ranges={} gives files above the S3 upload limit of {} bytes at worker "
                        "memory={}: use at least {} ranges, or more --memory",
                        requested_count, max_file_bytes, cluster.min_memory_bytes, min_count);
    }
  }
  if (requested_count == 0 && preferred_count >= min_count) requested_count = preferred_count;
  const uint64_t single_batch_count = count_single_batch_ranges(record_count, window_capacity);
  if (input_bytes / single_batch_count >= kMinSingleBatchRangeBytes) {
    min_count = std::max(min_count, std::min(single_batch_count, kMaxRangeCount / 2));
  }
  // Each range of a dataset costs every later sync, read and merge, so a late file is not divided
  // only to occupy more slots. See journal/month-profile.md.
  const uint64_t max_slot_count = request.has_dataset()
                                      ? std::max<uint64_t>(input_bytes / kMinPreferredTaskBytes, 1)
                                      : UINT64_MAX;
  const Parallelism reduces = {std::min(cluster.reduces.slot_count, max_slot_count),
                               std::min(cluster.reduces.thread_count, max_slot_count)};
  const uint64_t default_count = std::min(
      {std::max(window_count, get_min_task_count(input_bytes, reduces)),
       std::max(kMaxDefaultRangeCount, kWaveCount * reduces.slot_count),
       record_count / kMinBalancedRecordCount / reduces.thread_count * reduces.thread_count});
  const uint64_t parallel_count = align_external_ranges(
      limit_external_ranges(
          choose_task_count(std::max(default_count, min_count), input_bytes, reduces), totals,
          reduces.thread_count),
      totals, reduces.thread_count);
  const uint64_t range_count = std::min(
      record_count, requested_count != 0 ? requested_count : std::max(parallel_count, min_count));
  if (range_count > kMaxRangeCount) {
    return make_error(StatusCode::kInvalidArgument, "ranges={} exceeds the limit of {}",
                      range_count, kMaxRangeCount);
  }
  return range_count;
}

bool can_merge_rows(uint64_t max_row_bytes, uint64_t slot_bytes, uint64_t window_capacity) {
  return max_row_bytes <= std::min(sort::get_max_row_bytes(slot_bytes), window_capacity / 2);
}

Result<proto::Plan> create_plan(const proto::JobRequest& request, const sort::RecordFormat& format,
                                const ClusterCapacity& cluster, const RecordTotals& totals,
                                uint64_t preferred_range_count) {
  const auto [record_count, input_bytes, run_count, stored_bytes, max_row_bytes, external_runs] =
      totals;
  const uint32_t record_size = format.get_unit_size();
  uint64_t window_capacity = get_window_capacity(cluster.slot_bytes, format.get_window_unit_size(),
                                                 format.get_key_size(), run_count);
  if (window_capacity * format.get_window_unit_size() < cluster.slot_bytes / 2) {
    return make_error(StatusCode::kInvalidArgument,
                      "input_bytes={} needs run_count={}, more than worker memory={} can merge: "
                      "raise --memory or lower --threads",
                      input_bytes, run_count, cluster.min_memory_bytes);
  }
  if (!external_runs.empty()) {
    window_capacity -= std::min(
        window_capacity - 1,
        divide_rounding_up(get_external_memory_bytes(cluster.slot_bytes, true), record_size));
  }
  if (!can_merge_rows(max_row_bytes, cluster.slot_bytes, window_capacity)) {
    return make_error(StatusCode::kInvalidArgument,
                      "a record and its key have row_bytes={}, more than worker memory={} can "
                      "merge: raise --memory or lower --threads",
                      max_row_bytes, cluster.min_memory_bytes);
  }
  if (!external_runs.empty() && record_count - sum_unit_counts(external_runs) <= window_capacity) {
    window_capacity = kMaxExternalWindowBytes / record_size;
  }
  uint64_t window_count = choose_window_count(record_count, window_capacity, format);
  RS_ASSIGN_OR_RETURN(uint64_t range_count,
                      choose_range_count(request, totals, window_count, window_capacity, cluster,
                                         preferred_range_count));
  if (request.range_count() == 0 && request.range_size_bytes() == 0) {
    range_count *=
        choose_range_divisor(range_count, record_count, record_size, stored_bytes, window_capacity);
  }
  if (range_count >= count_single_batch_ranges(record_count, window_capacity)) {
    window_count = range_count;
  } else if (external_runs.empty()) {
    // The other half of a reducer's memory holds further windows of the range, as stored.
    window_capacity = std::max(divide_rounding_up(window_capacity, 2), 2 * max_row_bytes);
    window_count = choose_window_count(record_count, window_capacity, format);
  }
  proto::Plan plan;
  plan.set_input_bytes(input_bytes);
  plan.set_max_row_bytes(max_row_bytes);
  plan.set_slot_bytes(cluster.slot_bytes);
  plan.set_output_buffer_bytes(cluster.output_buffer_bytes);
  plan.set_min_worker_memory_bytes(
      find_min_worker_memory(cluster.slot_bytes + cluster.output_buffer_bytes));
  plan.set_range_count(range_count);
  plan.set_partitions_per_range(divide_rounding_up(window_count, range_count));
  plan.set_window_capacity(window_capacity);
  return plan;
}

uint64_t estimate_run_count(const proto::JobRecord& job, const std::vector<proto::Split>& splits,
                            double input_fraction) {
  const proto::PinnedInputs inputs(job);
  uint64_t run_count = 0;
  for (const proto::Split& split : splits) {
    const uint64_t size_bytes = summarize_split(inputs, split).size_bytes;
    run_count += divide_rounding_up(static_cast<uint64_t>(std::ceil(input_fraction * size_bytes)),
                                    split.run_record_count() * job.request().record_size());
  }
  return run_count;
}

// A job keeps the plan of its ranges, since it may be sealed with the same runs again.
bool keeps_plan(const proto::JobRecord& job) {
  const double planned_bytes = job.plan().input_bytes();
  return job.plan().slot_bytes() > 0 &&
         (!job.ranges().empty() ||
          std::abs(job.input_bytes() - planned_bytes) <= kMaxPlannedSizeError * planned_bytes);
}

ClusterCapacity get_capacity(const proto::JobRecord& job,
                             const std::vector<WorkerCapacity>& workers, bool is_planned) {
  ClusterCapacity cluster = sum_capacity(workers, job.request(), job.input_bytes());
  if (is_planned) {
    cluster.slot_bytes = job.plan().slot_bytes();
    cluster.output_buffer_bytes = job.plan().output_buffer_bytes();
  }
  return cluster;
}

uint64_t sum_plausible_bytes(const proto::JobRecord& job) {
  const proto::PinnedInputs inputs(job);
  uint64_t sum = 0;
  for (const proto::InputFile& file : inputs.get_files()) {
    sum += file.is_size_estimated()
               ? std::min(file.size_bytes(), kMaxPlausibleRatio * file.compressed_bytes())
               : file.size_bytes();
  }
  return std::min(sum, job.input_bytes());
}

// Plans as if the input had `input_bytes`.
Result<proto::PlanChange> plan_input(const proto::JobRecord& job, const sort::RecordFormat& format,
                                     const std::vector<WorkerCapacity>& workers,
                                     bool force_map_merge, uint64_t input_bytes) {
  proto::PlanChange change;
  const ClusterCapacity cluster = get_capacity(job, workers, keeps_plan(job));
  RS_ASSIGN_OR_RETURN(
      const auto external_runs,
      select_external_runs(job, cluster.slot_bytes,
                           get_max_mean_range_bytes(job.request(), cluster, input_bytes)));
  uint64_t external_bytes = 0;
  for (const ExternalRun& run : external_runs) external_bytes += run.size_bytes;
  const uint64_t record_count =
      std::max<uint64_t>((input_bytes - external_bytes) / format.get_unit_size(), 1);
  uint32_t merge_fan_in = 0;
  std::vector<proto::Split> splits =
      plan_splits(job,
                  choose_split_sizes(job, format, cluster, record_count, external_bytes,
                                     force_map_merge, merge_fan_in),
                  external_runs);
  change.mutable_added_splits()->Add(splits.begin(), splits.end());
  if (keeps_plan(job)) return change;
  splits.insert(splits.end(), job.splits().begin(), job.splits().end());
  const double input_fraction =
      input_bytes < job.input_bytes() ? 1.0 * input_bytes / job.input_bytes() : 1;
  const uint64_t mapped_count = splits.empty() ? 0 : record_count;
  const RecordTotals totals = {
      .record_count =
          sum_unit_counts(external_runs) +
          (format.has_rows() ? static_cast<uint64_t>(kRowBytesPerTextByte * mapped_count)
                             : mapped_count),
      .input_bytes = external_bytes + mapped_count * format.get_unit_size(),
      .run_count = external_runs.size() + estimate_run_count(job, splits, input_fraction),
      .external_runs = external_runs};
  RS_ASSIGN_OR_RETURN(*change.mutable_plan(), create_plan(job.request(), format, cluster, totals,
                                                          /*preferred_range_count=*/0));
  change.mutable_plan()->set_merge_fan_in(merge_fan_in);
  return change;
}

}  // namespace

uint64_t choose_sample_count(uint64_t part_count, uint64_t record_count,
                             const sort::RecordLayout& layout) {
  // Sort entries dominate the memory of a shorter key.
  const uint64_t key_size = std::max<uint64_t>(layout.get_key_size(), kSortBytesPerRecord);
  const uint64_t max_count_by_memory =
      std::min(std::max(kPreferredSampleBytes / key_size, part_count * kMinSamplesPerPart),
               kMaxSampleBytes / key_size);
  const uint64_t max_count_by_reads = std::max(record_count / 32, kMiB / layout.get_record_size());
  return std::min({part_count * kPreferredSamplesPerPart, max_count_by_memory, max_count_by_reads,
                   record_count});
}

Result<proto::PlanChange> plan_job(const proto::JobRecord& job, const sort::RecordFormat& format,
                                   const std::vector<WorkerCapacity>& workers,
                                   bool force_map_merge) {
  proto::PlanChange change;
  if (job.splits().empty() && job.input_bytes() == 0 && sum_unplanned_bytes(job) == 0) {
    change.mutable_plan();
    return change;
  }
  Result<proto::PlanChange> planned =
      plan_input(job, format, workers, force_map_merge, job.input_bytes());
  if (planned.ok() || !job.is_size_estimated()) return planned;
  // The seal completes the plan for the measured size.
  return plan_input(job, format, workers, force_map_merge, sum_plausible_bytes(job));
}

Result<proto::Plan> complete_plan(const proto::JobRecord& job, const sort::RecordFormat& format,
                                  const std::vector<WorkerCapacity>& workers, uint64_t record_count,
                                  uint64_t run_count, uint64_t max_row_bytes) {
  if (record_count == 0) return proto::Plan();
  const uint64_t input_bytes =
      format.has_rows() ? job.input_bytes() : record_count * format.get_unit_size();
  const proto::Plan& planned = job.plan();
  const auto [min_bytes, max_bytes] = std::minmax({input_bytes, planned.input_bytes()});
  const bool keeps_ranges = max_bytes <= kMaxRangeSizeFactor * min_bytes;
  RS_ASSIGN_OR_RETURN(proto::Plan plan,
                      create_plan(job.request(), format, get_capacity(job, workers, true),
                                  {record_count, input_bytes, run_count, job.shuffle_bytes(),
                                   max_row_bytes, list_external_runs(job)},
                                  keeps_ranges ? planned.range_count() : 0));
  plan.set_merge_fan_in(planned.merge_fan_in());
  return plan;
}

std::optional<proto::Plan> try_shrink_plan(const proto::JobRecord& job,
                                           const sort::RecordFormat& format, uint64_t arena_bytes,
                                           uint64_t run_count) {
  const proto::JobRequest& request = job.request();
  const TaskMemory memory = compute_task_memory(arena_bytes, 1, request);
  proto::Plan plan = job.plan();
  plan.set_slot_bytes(std::min(plan.slot_bytes(), memory.memory_bytes));
  plan.set_output_buffer_bytes(memory.output_buffer_bytes);
  plan.set_min_worker_memory_bytes(
      find_min_worker_memory(plan.slot_bytes() + plan.output_buffer_bytes()));
  plan.set_window_capacity(std::min(
      plan.window_capacity(), get_window_capacity(plan.slot_bytes(), format.get_window_unit_size(),
                                                  format.get_key_size(), run_count)));
  if (!can_merge_rows(plan.max_row_bytes(), plan.slot_bytes(), plan.window_capacity()) ||
      !list_external_runs(job).empty()) {
    return std::nullopt;
  }
  for (const proto::Range& range : job.ranges()) {
    uint64_t record_count = range.max_count_error();
    for (const proto::Window& window : range.windows()) {
      if (window.unit_count() + range.max_count_error() > plan.window_capacity())
        return std::nullopt;
      record_count += window.unit_count();
    }
    if (is_s3_url(request.output_url()) &&
        record_count * format.get_unit_size() >
            get_max_s3_range_bytes(request, plan.output_buffer_bytes())) {
      return std::nullopt;
    }
  }
  return plan;
}

}  // namespace rangesort::partition
