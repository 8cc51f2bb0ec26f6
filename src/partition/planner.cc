#include "partition/planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/memory_layout.h"
#include "base/s3_limits.h"
#include "base/s3_url.h"
#include "base/zstd_limits.h"
#include "partition/compressed_splits.h"
#include "partition/input_checksums.h"
#include "partition/rebalancer.h"
#include "partition/split_placement.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"

namespace rangesort::partition {
namespace {

// A slice is the part of one run in one window.
constexpr uint64_t kMinTaskBytes = kMiB;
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

// A *large job* exceeds kMaxDefaultRangeCount of the largest batches, and reads its runs from
// disks. It reads them again for each further batch of a range, and for each rebalancing round that
// needs new cuts. The following avoid both. Projections: journal/projection.md.
constexpr uint64_t kMinLargeJobBytes = kMaxDefaultRangeCount * kMaxSegmentBytes;
// Slots grow toward the largest batch, as long as this many remain to overlap I/O and computation,
constexpr uint32_t kMinLargeJobSlotCount = 4;
// and one for every this many threads. Each sorts 0.5 GB/s, as much as several hard disks write.
constexpr uint32_t kMaxThreadsPerSlot = 4;
// With slots of this size, a range is one batch. Smaller ones would give too many files.
constexpr uint64_t kMinSingleBatchSlotBytes = kGiB;
// A range boundary may be 3 to 5% of a range off its target, so one of these cuts nearly always
// fits.
constexpr uint64_t kLargeJobPartitionsPerRange = 16;
// Keeps the cut indexes of about 100 runs in the index cache of a worker of 24 GiB.
constexpr uint64_t kMaxLargeJobPartitionCount = 250'000;

// Workers may join after the plan, so a job has this many maps and ranges whatever the cluster's
// size, as long as each is large enough to amortize its requests.
constexpr uint64_t kMinTaskCount = 64;
constexpr uint64_t kMinPreferredTaskBytes = 16 * kMiB;
// A map's message lists its files, and stays below about 1 MiB with this many.
constexpr uint64_t kMaxFilesPerSplit = 4096;

// n samples per part give a relative size error of 1 / sqrt(n).
constexpr uint64_t kPreferredSamplesPerPart = 2500;
constexpr uint64_t kMinSamplesPerPart = 40;
constexpr uint64_t kPreferredSampleBytes = 64 * kMiB;
constexpr uint64_t kMaxSampleBytes = 256 * kMiB;
constexpr uint64_t kMaxSampleBytesPerTask = 2 * kMiB;

// What runs one kind of task.
struct Parallelism {
  uint64_t slot_count = 0;
  uint64_t thread_count = 0;
};

struct ClusterCapacity {
  uint64_t slot_bytes = kMaxSegmentBytes;  // A batch is written as one segment.
  uint64_t sort_bytes = 0;                 // What decompression leaves of it for a map.
  uint64_t output_buffer_bytes = UINT64_MAX;
  uint64_t min_memory_bytes = UINT64_MAX;
  Parallelism maps;
  Parallelism reduces;
};

ClusterCapacity sum_capacity(const std::vector<WorkerCapacity>& workers,
                             const CompressedInput& compressed,
                             proto::Compression output_compression, bool is_large_job) {
  const uint64_t encoder_bytes =
      output_compression == proto::COMPRESSION_NONE ? 0 : kEncoderWorkspaceBytes;
  const auto compute_share = [&](uint64_t arena_bytes, uint32_t task_count) {
    const TaskMemory share = compute_equal_share(arena_bytes, task_count);
    return TaskMemory{share.memory_bytes - encoder_bytes,
                      share.output_buffer_bytes + encoder_bytes};
  };
  // If hosts have more workers than CPUs, one worker's I/O overlaps another's computation, and each
  // needs only one slot for each thread. Fewer, larger tasks make fewer requests.
  const bool has_spare_workers =
      2 * std::ranges::count(workers, true, &WorkerCapacity::takes_maps) <= std::ssize(workers);
  const auto count_slots = [&](const WorkerCapacity& worker) {
    const MemoryLayout layout = compute_memory_layout(worker.memory_bytes, worker.thread_count);
    uint32_t count = layout.slot_count;
    if (is_large_job) {
      count = std::min(count,
                       std::max({static_cast<uint32_t>(layout.arena_bytes / kMaxSegmentBytes),
                                 worker.thread_count / kMaxThreadsPerSlot, kMinLargeJobSlotCount}));
    }
    while (count > 1 &&
           !proto::has_room_for_decoder(compute_share(layout.arena_bytes, count).memory_bytes,
                                        compressed.max_decoder_bytes)) {
      --count;
    }
    return has_spare_workers ? std::min(count, worker.thread_count) : count;
  };
  const auto compute_slot = [&](const WorkerCapacity& worker) {
    return compute_share(compute_memory_layout(worker.memory_bytes, 1).arena_bytes,
                         count_slots(worker));
  };
  std::vector<uint64_t> slot_sizes;
  slot_sizes.reserve(workers.size());
  for (const WorkerCapacity& worker : workers)
    slot_sizes.push_back(compute_slot(worker).memory_bytes);
  std::ranges::sort(slot_sizes);
  ClusterCapacity total;
  for (const WorkerCapacity& worker : workers) {
    const TaskMemory slot = compute_slot(worker);
    if (slot.memory_bytes < slot_sizes[slot_sizes.size() / 2] / 2) continue;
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
  total.sort_bytes = total.slot_bytes;
  if (!compressed.segments.empty()) {
    total.sort_bytes -=
        std::min(proto::get_decompression_bytes(total.slot_bytes, compressed.max_decoder_bytes),
                 total.slot_bytes);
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

// Returns a count that leaves each window four standard errors of the sample below its capacity.
uint64_t choose_window_count(uint64_t record_count, uint64_t window_capacity,
                             const sort::RecordLayout& layout) {
  const uint64_t min_count = divide_rounding_up(record_count, window_capacity);
  if (min_count <= 1) return 1;
  const double samples_per_window =
      static_cast<double>(choose_sample_count(min_count, record_count, layout)) / min_count;
  const double margin = std::clamp(4 / std::sqrt(samples_per_window), 0.1, 0.6);
  return static_cast<uint64_t>(std::ceil((1 + margin) * record_count / window_capacity));
}

uint64_t choose_split_count(uint64_t record_count, const sort::RecordLayout& layout,
                            const ClusterCapacity& cluster, bool force_map_merge) {
  const uint32_t record_size = layout.get_record_size();
  const uint64_t input_bytes = record_count * record_size;
  const uint64_t chunk_count =
      divide_rounding_up(record_count, get_chunk_capacity(cluster.sort_bytes, record_size));
  const uint64_t window_count = choose_window_count(
      record_count, get_window_capacity(cluster.slot_bytes, record_size, layout.get_key_size(), 0),
      layout);
  const uint64_t slice_bytes = std::max<uint64_t>(input_bytes / chunk_count / window_count, 1);
  const uint64_t max_run_count =
      cluster.slot_bytes / 8 / (kMergeBytesPerRun + layout.get_key_size());
  uint64_t fan_in = divide_rounding_up(chunk_count, max_run_count);
  if (slice_bytes < kMinSliceBytes) fan_in = std::max(fan_in, kPreferredSliceBytes / slice_bytes);
  if (force_map_merge) fan_in = chunk_count;
  fan_in = std::min(fan_in, get_max_merge_fan_in(cluster.sort_bytes));
  const uint64_t required_count = std::max(divide_rounding_up(chunk_count, fan_in),
                                           get_min_task_count(input_bytes, cluster.maps));
  return std::min(record_count, choose_task_count(required_count, input_bytes, cluster.maps));
}

Result<uint64_t> choose_range_count(const proto::JobRecord& job, uint64_t window_count,
                                    uint64_t window_capacity, const ClusterCapacity& cluster) {
  const proto::JobRequest& request = job.request();
  uint64_t requested_count = request.range_count();
  if (request.range_size_bytes() != 0) {
    requested_count = (job.input_bytes() - 1) / request.range_size_bytes() + 1;
  }
  uint64_t min_count = 1;
  if (is_s3_url(request.output_url())) {
    const uint64_t max_file_bytes =
        request.compression() == proto::COMPRESSION_NONE
            ? get_max_upload_size(cluster.output_buffer_bytes)
            : get_max_content_bytes(
                  get_max_upload_size(cluster.output_buffer_bytes - kEncoderWorkspaceBytes));
    // Ranges of few records may have twice the mean size.
    if (job.input_bytes() > max_file_bytes) min_count = 2 * job.input_bytes() / max_file_bytes + 1;
    if (requested_count != 0 && requested_count < min_count) {
      return make_error(StatusCode::kInvalidArgument,
                        "ranges={} gives files above the S3 upload limit of {} bytes at worker "
                        "memory={}: use at least {} ranges, or more --memory",
                        requested_count, max_file_bytes, cluster.min_memory_bytes, min_count);
    }
  }
  const uint64_t record_count = job.input_bytes() / request.record_size();
  if (job.input_bytes() > kMinLargeJobBytes && cluster.slot_bytes >= kMinSingleBatchSlotBytes) {
    // The balance limit is 1.1 times the mean.
    min_count = std::max(
        min_count,
        std::min(divide_rounding_up(record_count * 11 / 10, window_capacity), kMaxRangeCount / 2));
  }
  const uint64_t default_count =
      std::min({std::max(window_count, get_min_task_count(job.input_bytes(), cluster.reduces)),
                std::max(kMaxDefaultRangeCount, kWaveCount * cluster.reduces.slot_count),
                record_count / kMinBalancedRecordCount / cluster.reduces.thread_count *
                    cluster.reduces.thread_count});
  const uint64_t range_count = std::min(
      record_count, requested_count != 0 ? requested_count
                                         : choose_task_count(std::max(default_count, min_count),
                                                             job.input_bytes(), cluster.reduces));
  if (range_count > kMaxRangeCount) {
    return make_error(StatusCode::kInvalidArgument, "ranges={} exceeds the limit of {}",
                      range_count, kMaxRangeCount);
  }
  return range_count;
}

uint64_t find_max_split_size(const proto::Plan& plan) {
  std::vector<uint64_t> sizes(plan.split_ends_size());
  std::adjacent_difference(plan.split_ends().begin(), plan.split_ends().end(), sizes.begin());
  return std::ranges::max(sizes);
}

std::set<uint64_t> place_splits(const proto::JobRecord& job, const sort::RecordLayout& layout,
                                const CompressedInput& compressed, const ClusterCapacity& cluster,
                                bool force_map_merge) {
  const uint64_t record_count = job.input_bytes() / layout.get_record_size();
  const uint64_t split_count = choose_split_count(record_count, layout, cluster, force_map_merge);
  const uint64_t chunk_capacity = get_chunk_capacity(cluster.sort_bytes, layout.get_record_size());
  const uint64_t fan_in =
      divide_rounding_up(divide_rounding_up(record_count, split_count), chunk_capacity);
  const InputIndex input(job);
  // On an object store, each piece of a file costs a request, as much as megabytes of data.
  const bool ends_at_files =
      (input.is_on_s3() && job.input_bytes() / split_count >= kMinEfficientTaskBytes / 2) ||
      !compressed.segments.empty();
  // A split that starts within a segment decompresses the records before it too.
  std::vector<uint64_t> preferred_ends = input.get_file_ends();
  for (const auto& segment : compressed.segments) preferred_ends.push_back(segment.end_index);
  std::ranges::sort(preferred_ends);
  std::set<uint64_t> split_ends =
      ends_at_files ? place_splits_at_files(preferred_ends, split_count, fan_in * chunk_capacity)
                    : place_equal_splits(record_count, split_count);
  limit_splits_per_segment(compressed, split_ends);
  split_ends.merge(find_required_split_ends(job));
  limit_files_per_split(input.get_file_ends(), kMaxFilesPerSplit, split_ends);
  return split_ends;
}

// Returns the least memory, in whole MiB, whose arena holds `task_bytes`.
uint64_t find_min_worker_memory(uint64_t task_bytes) {
  uint64_t memory_bytes = std::max(kMinWorkerMemoryBytes, task_bytes / kMiB * kMiB);
  while (compute_memory_layout(memory_bytes, 1).arena_bytes < task_bytes) memory_bytes += kMiB;
  return memory_bytes;
}

void plan_sample(uint64_t record_count, const sort::RecordLayout& layout,
                 const ClusterCapacity& cluster, proto::Plan& plan) {
  const uint64_t partition_count = uint64_t{plan.range_count()} * plan.partitions_per_range();
  if (partition_count == 1) return;
  const uint64_t split_count = plan.split_ends_size();
  // A task's records must fit in half a slot, and its keys in one small message.
  const uint64_t max_per_task = std::min(cluster.slot_bytes / 2 / layout.get_record_size(),
                                         kMaxSampleBytesPerTask / layout.get_key_size());
  const uint64_t per_split = std::min(
      divide_rounding_up(choose_sample_count(partition_count, record_count, layout), split_count),
      max_per_task);
  const uint64_t required_count = divide_rounding_up(split_count, max_per_task / per_split);
  plan.set_samples_per_split(per_split);
  plan.set_sample_task_count(
      std::min(split_count, std::max(required_count, cluster.reduces.slot_count)));
}

}  // namespace

Result<proto::Plan> create_plan(const proto::JobRecord& job, const sort::RecordLayout& layout,
                                const std::vector<WorkerCapacity>& workers, bool force_map_merge) {
  proto::Plan plan;
  plan.set_format_version(kPlanFormatVersion);
  const uint32_t record_size = layout.get_record_size();
  const uint64_t record_count = job.input_bytes() / record_size;
  if (record_count == 0) return plan;

  const CompressedInput compressed = describe_compressed_input(job);
  const bool is_large_job = job.input_bytes() > kMinLargeJobBytes;
  const ClusterCapacity cluster =
      sum_capacity(workers, compressed, job.request().compression(), is_large_job);
  if (!proto::has_room_for_decoder(cluster.slot_bytes, compressed.max_decoder_bytes)) {
    return attach_path(
        make_error(StatusCode::kInvalidArgument,
                   "input={}: its zstd window needs decoder_bytes={}, more than half of a task at "
                   "worker memory={}; raise --memory, or compress with a smaller window",
                   compressed.max_decoder_url, compressed.max_decoder_bytes,
                   cluster.min_memory_bytes),
        compressed.max_decoder_url);
  }
  const std::set<uint64_t> split_ends =
      place_splits(job, layout, compressed, cluster, force_map_merge);
  uint64_t window_capacity = get_window_capacity(cluster.slot_bytes, record_size,
                                                 layout.get_key_size(), split_ends.size());
  if (window_capacity * record_size < cluster.slot_bytes / 2) {
    return make_error(StatusCode::kInvalidArgument,
                      "input_bytes={} needs run_count={}, more than worker memory={} can merge: "
                      "raise --memory or lower --threads",
                      job.input_bytes(), split_ends.size(), cluster.min_memory_bytes);
  }
  uint64_t window_count = choose_window_count(record_count, window_capacity, layout);
  RS_ASSIGN_OR_RETURN(const uint64_t range_count,
                      choose_range_count(job, window_count, window_capacity, cluster));
  if (range_count < window_count) {
    // The other half of a reducer's memory holds further windows of the range, as stored.
    window_capacity = divide_rounding_up(window_capacity, 2);
    window_count = choose_window_count(record_count, window_capacity, layout);
  }

  plan.mutable_split_ends()->Add(split_ends.begin(), split_ends.end());
  plan.set_slot_bytes(cluster.slot_bytes);
  plan.set_output_buffer_bytes(cluster.output_buffer_bytes);
  plan.set_min_worker_memory_bytes(
      find_min_worker_memory(cluster.slot_bytes + cluster.output_buffer_bytes));
  plan.set_range_count(range_count);
  const uint64_t min_partitions_per_range =
      is_large_job ? std::min(kLargeJobPartitionsPerRange, kMaxLargeJobPartitionCount / range_count)
                   : 1;
  plan.set_partitions_per_range(
      std::max(divide_rounding_up(window_count, range_count), min_partitions_per_range));
  plan.set_window_capacity(window_capacity);
  plan.set_merge_fan_in(divide_rounding_up(find_max_split_size(plan),
                                           get_chunk_capacity(cluster.sort_bytes, record_size)));
  plan_sample(record_count, layout, cluster, plan);
  return plan;
}

InputIndex::InputIndex(const proto::JobRecord& job) : job_(job), files_(job) {
  for (const proto::InputFile& file : files_.get_files()) {
    file_ends_.push_back(get_record_count() + file.size_bytes() / job.request().record_size());
  }
}

bool InputIndex::is_on_s3() const { return is_s3_url(files_.get_file(0).url()); }

uint64_t InputIndex::get_split_start(uint32_t split_index) const {
  return split_index == 0 ? 0 : job_.plan().split_ends(split_index - 1);
}

uint64_t InputIndex::get_split_record_count(uint32_t split_index) const {
  return job_.plan().split_ends(split_index) - get_split_start(split_index);
}

boost::integer_range<uint32_t> InputIndex::get_file_splits(uint32_t file_index) const {
  const auto& split_ends = job_.plan().split_ends();
  const auto find_split = [&](uint64_t record_index) -> uint32_t {
    return std::ranges::upper_bound(split_ends, record_index) - split_ends.begin();
  };
  const uint64_t file_start = file_index == 0 ? 0 : file_ends_[file_index - 1];
  if (file_start == file_ends_[file_index]) return {0, 0};
  return {find_split(file_start), find_split(file_ends_[file_index] - 1) + 1};
}

uint64_t InputIndex::get_sample_count(uint32_t split_index) const {
  if (max_split_size_ == 0) max_split_size_ = find_max_split_size(job_.plan());
  const uint64_t size = get_split_record_count(split_index);
  return std::min(size,
                  divide_rounding_up(size * job_.plan().samples_per_split(), max_split_size_));
}

void InputIndex::append_split_extents(uint32_t split_index, Extents& extents) const {
  std::vector<Piece> pieces;
  append_pieces(get_split_start(split_index), get_split_record_count(split_index), pieces);
  append_extents(pieces, extents);
}

void InputIndex::append_sample_extents(uint32_t split_index, Extents& extents) const {
  const uint64_t record_count = get_split_record_count(split_index);
  const uint64_t sample_count = get_sample_count(split_index);
  // More extents follow ordered input more closely, but on S3 each costs as much as megabytes.
  const int s3_extent_count = std::clamp(1024 / job_.plan().split_ends_size(), 1, 4);
  const uint64_t extent_count = std::min<uint64_t>(sample_count, is_on_s3() ? s3_extent_count : 32);
  std::minstd_rand random(split_index + 1);
  const uint64_t skipped_count = record_count - sample_count;
  uint64_t stratum_start = get_split_start(split_index);
  std::vector<Piece> pieces;
  for (uint64_t index = 0; index < extent_count; ++index) {
    const uint64_t read_count = (sample_count + index) / extent_count;
    const uint64_t gap_count = (skipped_count + index) / extent_count;
    random.discard(2);
    append_pieces(stratum_start + random() % (gap_count + 1), read_count, pieces);
    stratum_start += read_count + gap_count;
  }
  append_extents(gather_compressed_pieces(pieces, static_cast<double>(sample_count) / record_count),
                 extents);
}

const proto::EntryPoints& InputIndex::get_entry_points(uint32_t file_index) const {
  const auto points = job_.entry_points().find(file_index);
  return points == job_.entry_points().end() ? proto::EntryPoints::default_instance()
                                             : points->second;
}

void InputIndex::append_pieces(uint64_t first_record, uint64_t record_count,
                               std::vector<Piece>& pieces) const {
  const uint64_t record_size = job_.request().record_size();
  while (record_count > 0) {
    const auto file_end = std::ranges::upper_bound(file_ends_, first_record);
    const uint64_t file_start = file_end == file_ends_.begin() ? 0 : *(file_end - 1);
    const uint64_t piece_count = std::min(record_count, *file_end - first_record);
    pieces.push_back({static_cast<uint32_t>(file_end - file_ends_.begin()),
                      (first_record - file_start) * record_size, piece_count * record_size});
    first_record += piece_count;
    record_count -= piece_count;
  }
}

// Reaching a piece of a compressed file costs the decompression of its segment up to there. So the
// pieces in one segment are joined, and move towards its start as if the gaps were removed.
std::vector<InputIndex::Piece> InputIndex::gather_compressed_pieces(
    const std::vector<Piece>& pieces, double sample_fraction) const {
  const uint64_t record_size = job_.request().record_size();
  std::vector<Piece> gathered;
  for (Piece piece : pieces) {
    if (proto::is_compressed(files_.get_file(piece.file_index))) {
      const uint64_t entry_offset =
          find_entry_offset(get_entry_points(piece.file_index), piece.offset_bytes);
      if (!gathered.empty() && gathered.back().file_index == piece.file_index &&
          gathered.back().offset_bytes >= entry_offset) {
        gathered.back().size_bytes += piece.size_bytes;
        continue;
      }
      const uint64_t distance = (piece.offset_bytes - entry_offset) / record_size;
      piece.offset_bytes -= static_cast<uint64_t>(distance * (1 - sample_fraction)) * record_size;
    }
    gathered.push_back(piece);
  }
  return gathered;
}

void InputIndex::append_extents(const std::vector<Piece>& pieces, Extents& extents) const {
  for (const Piece& piece : pieces) {
    proto::Extent& extent = *extents.Add();
    *extent.mutable_file() = files_.get_file(piece.file_index);
    extent.set_offset_bytes(piece.offset_bytes);
    extent.set_size_bytes(piece.size_bytes);
    add_entry_points(get_entry_points(piece.file_index), extent);
  }
}

}  // namespace rangesort::partition
