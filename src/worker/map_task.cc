#include "worker/map_task.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/fault_injection.h"
#include "base/memory_layout.h"
#include "input/input_reader.h"
#include "input/record_scanner.h"
#include "run/run_messages.h"
#include "run/run_reader.h"
#include "run/run_writer.h"
#include "sort/record_merger.h"
#include "sort/record_sorter.h"
#include "storage/extents.h"
#include "worker/cache_share.h"

namespace rangesort::worker {
namespace {

// Bounds the time between progress reports and checks for cancellation.
constexpr uint64_t kMaxReadBytes = 256 * kMiB;
// A serialized ContentDigest: three tagged 8-byte fields, 63 bytes of head hashes, a tag and a
// length.
constexpr uint64_t kMaxAnnotationBytesPerExtent = 96;

// Accounts for the time and the progress of the source of a run that is being written.
class MonitoredSource final : public sort::RecordSource {
 public:
  MonitoredSource(sort::RecordSource& source, TaskContext& context, uint32_t record_size)
      : source_(source), context_(context), record_size_(record_size) {}

  Result<size_t> read_records(std::span<std::byte> output) override {
    context_.set_activity(Activity::kSort);
    RS_ASSIGN_OR_RETURN(
        const size_t record_count,
        attach_failure_cause(source_.read_records(output), ErrorSource::kComputation));
    context_.set_activity(Activity::kScratchWrite);
    RS_RETURN_IF_ERROR(context_.add_progress(record_count * record_size_));
    return record_count;
  }

 private:
  sort::RecordSource& source_;
  TaskContext& context_;
  const uint32_t record_size_;
};

struct SortedFile {
  ScratchFile file;
  run::RunSummary summary;
};

class SplitSorter {
 public:
  SplitSorter(const proto::MapTask& task, uint32_t run_id, const ActiveJob& job,
              ScratchSpace& scratch, input::InputReader& reader, std::span<std::byte> memory,
              TaskContext& context)
      : extents_(task.extents()),
        needs_compression_(task.needs_compression()),
        run_id_(run_id),
        job_(job),
        scratch_(scratch),
        reader_(reader),
        context_(context),
        record_size_(job.plan->layout.get_record_size()),
        record_count_(storage::get_total_bytes(extents_) / record_size_),
        chunk_count_(
            divide_rounding_up(record_count_, get_chunk_capacity(memory.size(), record_size_))),
        staging_(memory.first(get_staging_bytes(memory.size()))),
        memory_(memory.subspan(staging_.size())),
        scanner_(extents_, {record_size_, task.record_terminator()}) {}

  Result<SortedFile> sort_split() {
    // The passes are read, sort and any merges.
    const size_t fan_in = get_max_merge_fan_in(staging_.size() + memory_.size());
    uint64_t remaining_bytes = reader_.get_work_bytes() + record_count_ * record_size_;
    for (uint64_t count = chunk_count_; count > 1; count = divide_rounding_up(count, fan_in)) {
      remaining_bytes += record_count_ * record_size_;
    }
    context_.set_remaining_bytes(remaining_bytes);
    if (chunk_count_ <= 1) return sort_chunk(*job_.plan, record_count_);
    // Chunks are only scanned, so they need no partitions.
    const auto chunk_plan =
        std::make_shared<const run::RunPlan>(run::RunPlan{job_.plan->layout, job_.plan->plan_hash});
    std::vector<SortedFile> chunks;
    for (uint64_t index = 0; index < chunk_count_; ++index) {
      const uint64_t record_count = (record_count_ + index) / chunk_count_;
      RS_ASSIGN_OR_RETURN(SortedFile chunk, sort_chunk(*chunk_plan, record_count));
      chunks.push_back(std::move(chunk));
    }
    // Only a split of a large compressed file has more chunks than one merge takes.
    while (chunks.size() > fan_in) {
      std::vector<SortedFile> merged_chunks;
      for (size_t begin = 0; begin < chunks.size(); begin += fan_in) {
        const auto first = std::make_move_iterator(chunks.begin()) + begin;
        const std::vector<SortedFile> group(first, first + std::min(fan_in, chunks.size() - begin));
        RS_ASSIGN_OR_RETURN(SortedFile merged, merge_chunks(group, chunk_plan, *chunk_plan));
        merged_chunks.push_back(std::move(merged));
      }
      chunks = std::move(merged_chunks);
    }
    return merge_chunks(chunks, chunk_plan, *job_.plan);
  }

 private:
  // Fills `records` from the split and returns their checksum. They are scanned and indexed by
  // `sorter` block by block, so that they are loaded into the cache at most once.
  Result<uint64_t> read_input(std::span<std::byte> records, sort::RecordSorter& sorter) {
    const size_t block_bytes = input::FramingChecker::get_block_bytes(record_size_);
    size_t scanned_bytes = 0;
    uint64_t checksum = 0;
    Status scan_status;
    const auto scan_whole_blocks = [&](size_t filled_bytes) {
      context_.set_activity(Activity::kSort);
      while (scan_status.ok() && scanned_bytes < records.size()) {
        const size_t size_bytes = std::min(block_bytes, records.size() - scanned_bytes);
        if (scanned_bytes + size_bytes > filled_bytes) break;
        const Result<uint64_t> sum =
            scanner_.scan_records(records.subspan(scanned_bytes, size_bytes));
        scan_status = sum.status();
        checksum += sum.value_or(0);
        scanned_bytes += size_bytes;
        sorter.index_records(scanned_bytes / record_size_);
      }
      context_.set_activity(Activity::kInputRead);
    };
    const auto add_progress = [&](uint64_t size_bytes) {
      return context_.add_progress(size_bytes);
    };
    const size_t read_bytes = storage::get_read_size(kMaxReadBytes, record_size_);
    context_.set_activity(Activity::kInputRead);
    for (size_t begin = 0; begin < records.size() && scan_status.ok(); begin += read_bytes) {
      const auto part = records.subspan(begin, std::min(read_bytes, records.size() - begin));
      // An error of the read comes first: a file that changed meanwhile can seem malformed.
      RS_RETURN_IF_ERROR(attach_failure_cause(
          reader_.read_next(part, add_progress,
                            [&](size_t filled_bytes) { scan_whole_blocks(begin + filled_bytes); }),
          ErrorSource::kInput));
      scan_whole_blocks(begin + part.size());
    }
    RS_RETURN_IF_ERROR(attach_failure_cause(scan_status, ErrorSource::kInput));
    return checksum;
  }

  Result<SortedFile> sort_chunk(const run::RunPlan& plan, uint64_t record_count) {
    RS_ASSIGN_OR_RETURN(ScratchFile file, reserve_file(plan, record_count));
    std::span<std::byte> memory = memory_;
    const size_t size_bytes = record_count * record_size_;
    const std::span<std::byte> records =
        take_prefix(memory, divide_rounding_up(size_bytes, 16) * 16).first(size_bytes);
    const std::unique_ptr<sort::RecordSorter> sorter = sort::make_record_sorter(
        plan.layout, records, take_prefix(memory, record_count * kSortBytesPerRecord));
    RS_ASSIGN_OR_RETURN(const uint64_t checksum, read_input(records, *sorter));
    return write_file(std::move(file), plan, *sorter, record_count, checksum);
  }

  Result<SortedFile> merge_chunks(const std::vector<SortedFile>& chunks,
                                  const std::shared_ptr<const run::RunPlan>& chunk_plan,
                                  const run::RunPlan& plan) {
    struct ChunkScan {
      std::unique_ptr<run::RunReader> reader;
      std::span<std::byte> buffer;
      run::BlockBoundary cursor;
    };
    uint64_t record_count = 0;
    for (const SortedFile& chunk : chunks) record_count += chunk.summary.record_count;
    RS_ASSIGN_OR_RETURN(ScratchFile file, reserve_file(plan, record_count));
    std::span<std::byte> memory = memory_;
    const std::span<std::byte> workspace = take_prefix(memory, run::kRunWorkspaceBytes);
    run::RunIndexCache unused_cache(0);
    std::vector<ChunkScan> scans;
    uint64_t checksum = 0;
    for (const SortedFile& chunk : chunks) {
      ChunkScan& scan = scans.emplace_back();
      RS_ASSIGN_OR_RETURN(
          scan.reader, attach_failure_cause(run::RunReader::open(chunk.file.get_path(), chunk_plan,
                                                                 run_id_, unused_cache),
                                            ErrorSource::kScratch));
      scan.buffer = take_prefix(memory, run::kMaxBlockRecordBytes);
      checksum += chunk.summary.checksum;
    }
    const auto read_block = [&](size_t index) {
      ChunkScan& scan = scans[index];
      context_.set_activity(Activity::kScratchRead);
      auto records = scan.reader->read_next_block(scan.cursor, scan.buffer, workspace);
      context_.set_activity(Activity::kSort);
      return attach_failure_cause(std::move(records), ErrorSource::kScratch);
    };
    const std::unique_ptr<sort::RecordSource> merger =
        sort::make_record_merger(chunk_plan->layout, scans.size(), read_block);
    return write_file(std::move(file), plan, *merger, record_count, checksum);
  }

  std::string create_annotation() const {
    proto::RunSummary summary;
    summary.set_version_hash(sort::compute_version_hash(extents_));
    *summary.mutable_extent_digests() = scanner_.get_digests();
    return summary.SerializeAsString();
  }

  // If scratch is scarce, reserves nothing, and write_file reserves what it writes.
  Result<ScratchFile> reserve_file(const run::RunPlan& plan, uint64_t record_count) {
    context_.set_activity(Activity::kScratchWrite);
    const uint64_t max_bytes = run::get_max_run_file_bytes(plan, record_count) +
                               (extents_.size() + 1) * kMaxAnnotationBytesPerExtent;
    if (!needs_compression_ && scratch_.get_free_bytes() >= max_bytes) {
      if (Result<ScratchFile> file = scratch_.reserve_file(max_bytes); file.ok()) return file;
    }
    needs_compression_ = true;
    return attach_failure_cause(scratch_.reserve_file(0), ErrorSource::kScratch);
  }

  Result<SortedFile> write_file(ScratchFile file, const run::RunPlan& plan,
                                sort::RecordSource& source, uint64_t record_count,
                                uint64_t expected_checksum) {
    context_.set_activity(Activity::kScratchWrite);
    MonitoredSource monitored_source(source, context_, record_size_);
    // Runs beyond the share would evict earlier ones. Half of it is left for reading those runs.
    const bool is_cached = scratch_.get_used_bytes() <= estimate_cache_share_bytes() / 2;
    run::RunWriteOptions options = {
        .path = file.get_path(),
        .run_id = run_id_,
        .record_count = record_count,
        .stored_byte_cost = is_cached && job_.is_shuffle_local && !needs_compression_
                                ? run::kInMemoryStoredByteCost
                                : run::kDefaultStoredByteCost,
        .use_direct_io = !is_cached,
        .staging = staging_,
        .annotation = create_annotation()};
    if (needs_compression_) {
      options.on_growth = [&](uint64_t file_bytes) {
        return scratch_.extend_file(file, file_bytes);
      };
    }
    RS_ASSIGN_OR_RETURN(const run::RunSummary summary,
                        attach_failure_cause(run::write_run(plan, options, monitored_source),
                                             ErrorSource::kScratch));
    context_.set_activity(Activity::kSort);
    if (summary.checksum != expected_checksum) {
      return make_error(StatusCode::kDataLoss,
                        "run_id={}: sorted records have checksum={:016x}, expected {:016x}",
                        run_id_, summary.checksum, expected_checksum);
    }
    return SortedFile{std::move(file), summary};
  }

  const storage::ExtentList& extents_;
  bool needs_compression_;
  const uint32_t run_id_;
  const ActiveJob& job_;
  ScratchSpace& scratch_;
  input::InputReader& reader_;
  TaskContext& context_;
  const uint32_t record_size_;
  const uint64_t record_count_;
  const uint64_t chunk_count_;
  const std::span<std::byte> staging_;
  const std::span<std::byte> memory_;
  input::RecordScanner scanner_;
};

}  // namespace

Status execute_map_task(const proto::MapTask& task, const ActiveJob& job,
                        const WorkerResources& resources, TaskContext& context,
                        proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("map.start"));
  RS_ASSIGN_OR_RETURN(
      TaskArena::Lease memory,
      resources.arena.acquire_memory(context.get_memory().memory_bytes, TaskArena::Priority::kHigh,
                                     context.get_stop_token()));
  std::span<std::byte> sort_memory = memory->get_span();
  input::InputReader reader(task.extents(), sort_memory);
  SplitSorter sorter(task, result.attempt().index(), job, resources.scratch, reader, sort_memory,
                     context);
  RS_ASSIGN_OR_RETURN(SortedFile run, sorter.sort_split());
  memory.reset();
  context.set_activity(Activity::kScratchWrite);
  RS_RETURN_IF_ERROR(attach_failure_cause(
      resources.runs.add_run(job.plan->plan_hash, run.summary, std::move(run.file)),
      ErrorSource::kScratch));
  *result.mutable_run() = run::make_run_message(run.summary);
  return inject_fault("map.done");
}

}  // namespace rangesort::worker
