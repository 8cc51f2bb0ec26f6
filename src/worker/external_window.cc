#include "worker/external_window.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/s3_url.h"
#include "partition/external_runs.h"
#include "sort/cut_message.h"
#include "worker/task_arena.h"

namespace rangesort::worker {
namespace {

// The decoded records of a stream. This size stays in the processor's cache,
constexpr uint64_t kPreferredBufferBytes = kMiB;
// and this one still takes a whole block whenever half of it is empty.
constexpr uint64_t kMinPrefetchedBufferBytes = 512 * kKiB;
// Two requests, each large enough to amortize its latency.
constexpr uint64_t kMaxPrefetchBytes = 32 * kMiB;
// The streams of a task share the heap for the offsets and checksums of this many blocks.
constexpr uint64_t kCachedBlockCount = 32'768;
constexpr uint64_t kMinCachedBlockCount = 64;
constexpr uint64_t kMaxCachedBlockCount = 4096;

}  // namespace

ExternalWindow::ExternalWindow(const output::OutputFormat& format,
                               const proto::ExternalInput& input, const proto::Interval& interval,
                               fetch::SliceList fetched_slices,
                               std::span<const uint32_t> first_source_indexes,
                               std::span<std::byte> memory, TaskContext& context)
    : options_{format,
               partition::KeyInterpolator(input.key_alphabet()),
               sort::read_cut_message(interval.lower()),
               interval.has_upper() ? std::optional(sort::read_cut_message(interval.upper()))
                                    : std::nullopt,
               std::clamp(kCachedBlockCount / input.runs_size(), kMinCachedBlockCount,
                          kMaxCachedBlockCount),
               first_source_indexes,
               context},
      fetched_slices_(std::move(fetched_slices)),
      memory_(memory),
      context_(context),
      prefetcher_(context.get_stop_token()) {
  streams_.reserve(input.runs_size());
  for (const proto::ExternalFiles& run : input.runs()) {
    streams_.emplace_back(options_, run);
    if (run.files().empty()) continue;
    is_remote_ |= is_s3_url(run.files(0).url());
    max_row_bytes_ = std::max(max_row_bytes_, run.files(0).sorted_range().max_row_bytes());
  }
}

Status ExternalWindow::visit_streams(std::span<ExternalStream* const> streams,
                                     std::span<std::byte> workspaces, uint64_t min_workspace_bytes,
                                     Status (ExternalStream::*operation)(std::span<std::byte>)) {
  const size_t thread_count =
      std::min({workspaces.size() / min_workspace_bytes,
                is_remote_ ? partition::kExternalConcurrency : 1, streams.size()});
  return run_in_parallel(streams.size(), thread_count, [&](size_t index, size_t thread_index) {
    if (context_.get_stop_token().stop_requested()) {
      return absl::CancelledError("the reduce was aborted");
    }
    const size_t size_bytes = workspaces.size() / thread_count;
    return (streams[index]->*operation)(workspaces.subspan(thread_index * size_bytes, size_bytes));
  });
}

Status ExternalWindow::open_streams() {
  // Block checksums do not cover the slice headers, which say where slices end.
  if (options_.format.is_text() && !std::ranges::all_of(fetched_slices_, sort::has_whole_rows)) {
    return make_error(StatusCode::kDataLoss, "a fetched slice ends within a row");
  }
  std::vector<ExternalStream*> streams;
  for (ExternalStream& stream : streams_) streams.push_back(&stream);
  // The searches, and then the streams, leave pages unused for their copies of long rows.
  const bool has_long_rows = partition::get_row_copy_bytes(max_row_bytes_) > 0;
  if (has_long_rows) discard_pages(memory_);
  RS_RETURN_IF_ERROR(visit_streams(streams, memory_,
                                   partition::get_search_workspace_bytes(max_row_bytes_),
                                   &ExternalStream::locate_cuts));
  if (has_long_rows) discard_pages(memory_);
  workspaces_ = take_prefix(memory_, partition::get_external_workspace_bytes(memory_.size()));
  uint64_t required_bytes = 0;
  for (const ExternalStream& stream : streams_) required_bytes += stream.get_min_buffer_bytes();
  if (required_bytes > memory_.size()) {
    return attach_failure_cause(
        make_error(StatusCode::kResourceExhausted,
                   "run_count={} external runs need buffer_bytes={}, but have {}", streams_.size(),
                   required_bytes, memory_.size()),
        ErrorSource::kComputation);
  }
  assign_memory(memory_.size() - required_bytes);
  return {};
}

// Each stream first gets an equal share, up to what it needs for prefetching. The rest is in
// proportion to their sizes, so that they are exhausted at similar keys.
void ExternalWindow::assign_memory(uint64_t spare_bytes) {
  const uint64_t factor = options_.format.is_text() ? 2 : 1;  // Text is buffered again as rows.
  const uint64_t min_prefetched_bytes =
      factor * kMinPrefetchedBufferBytes + ExternalPrefetcher::kMinMemoryBytes;
  uint64_t total_bytes = 1;
  for (const ExternalStream& stream : streams_) total_bytes += stream.get_size_bytes();
  const uint64_t equal_bytes = is_remote_ && streams_.size() * min_prefetched_bytes <= spare_bytes
                                   ? min_prefetched_bytes
                                   : 0;
  spare_bytes -= streams_.size() * equal_bytes;
  for (ExternalStream& stream : streams_) {
    const uint64_t share_bytes =
        equal_bytes +
        static_cast<uint64_t>(__uint128_t{spare_bytes} * stream.get_size_bytes() / total_bytes);
    uint64_t buffer_bytes = share_bytes;
    if (!is_remote_) {
      buffer_bytes = std::min(share_bytes, factor * kPreferredBufferBytes);
    } else if (share_bytes >= min_prefetched_bytes) {
      buffer_bytes = std::clamp(share_bytes / 8, factor * kMinPrefetchedBufferBytes,
                                factor * kPreferredBufferBytes);
      stream.add_to_prefetcher(
          prefetcher_,
          take_prefix(memory_, std::min(share_bytes - buffer_bytes, kMaxPrefetchBytes)));
    }
    stream.set_buffer(take_prefix(memory_, stream.get_min_buffer_bytes() + buffer_bytes));
  }
}

// Prefetched streams only decode, on this thread.
Status ExternalWindow::fill_streams() {
  RS_RETURN_IF_ERROR(prefetcher_.start_loads());
  std::vector<ExternalStream*> streams;
  for (ExternalStream& stream : streams_) {
    if (stream.needs_fill() && !stream.is_prefetched()) streams.push_back(&stream);
  }
  RS_RETURN_IF_ERROR(visit_streams(streams, workspaces_, partition::kExternalWorkspaceBytes,
                                   &ExternalStream::fill_buffer));
  for (ExternalStream& stream : streams_) {
    if (stream.needs_fill() && stream.is_prefetched()) {
      RS_RETURN_IF_ERROR(stream.fill_buffer(workspaces_));
    }
  }
  return prefetcher_.start_loads();
}

std::string ExternalWindow::get_key(const std::byte* record) const {
  return options_.format.is_text() ? std::string(sort::Row(record).get_key())
                                   : options_.format.get_layout().get_normalized_key(record);
}

// Unlike that of other cuts, the key of `end` is whole.
size_t ExternalWindow::measure_prefix(std::span<const std::byte> records, uint32_t run_id,
                                      const sort::Cut& end) const {
  if (!options_.format.is_text()) {
    const sort::RecordLayout& layout = options_.format.get_layout();
    return layout.get_record_size() *
           sort::count_records_left_of_cut(layout, records, run_id, 0, end);
  }
  size_t size_bytes = 0;
  while (size_bytes < records.size()) {
    const sort::Row row(&records[size_bytes]);
    const int order = row.get_key().compare(end.key);
    if (order > 0 || (order == 0 && run_id > end.run_id)) break;
    size_bytes += row.get_size_bytes();
  }
  return size_bytes;
}

// A step ends with the least record after which some stream has others that it has not read.
Result<ExternalWindow::Step> ExternalWindow::read_step() {
  context_.set_activity(Activity::kInputRead);
  RS_RETURN_IF_ERROR(inject_fault("reduce.step"));
  if (workspaces_.empty()) RS_RETURN_IF_ERROR(open_streams());
  RS_RETURN_IF_ERROR(fill_streams());
  context_.set_activity(Activity::kMerge);
  std::optional<sort::Cut> end;
  for (const ExternalStream& stream : streams_) {
    if (stream.is_complete()) continue;
    sort::Cut cut = {get_key(stream.get_last_record()), stream.get_run_id(), UINT64_MAX};
    if (!end || cut < *end) end = std::move(cut);
  }
  // The caller may reuse the memory after the last step.
  if (!end) prefetcher_.stop_loads();
  Step step = {.slices = fetched_slices_, .is_last = !end, .last_key = end ? end->key : ""};
  for (const ExternalStream& stream : streams_)
    step.slices[stream.get_run_id()] = stream.get_records();
  for (uint32_t run_id = 0; run_id < step.slices.size(); ++run_id) {
    std::span<const std::byte>& slice = step.slices[run_id];
    if (end) slice = slice.first(measure_prefix(slice, run_id, *end));
    step.size_bytes += slice.size();
    std::span<const std::byte>& fetched = fetched_slices_[run_id];
    if (!fetched.empty()) fetched = fetched.subspan(slice.size());
  }
  for (ExternalStream& stream : streams_) {
    if (!options_.first_source_indexes.empty() && !options_.format.is_text()) {
      step.sources.push_back(
          {options_.first_source_indexes[stream.get_run_id()], stream.get_sources()});
    }
    stream.take_records(step.slices[stream.get_run_id()].size());
  }
  return step;
}

}  // namespace rangesort::worker
