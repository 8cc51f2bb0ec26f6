#include "worker/external_window.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/s3_url.h"
#include "partition/external_runs.h"
#include "sort/cut_message.h"

namespace rangesort::worker {
namespace {

// A stream's buffer, and so about one read. A small one stays in the processor's cache, whereas an
// object store needs large requests.
constexpr uint64_t kMaxLocalBufferBytes = kMiB;
constexpr uint64_t kMaxRemoteBufferBytes = 32 * kMiB;
// The streams of a task share the heap for the offsets and checksums of this many blocks.
constexpr uint64_t kCachedBlockCount = 32'768;
constexpr uint64_t kMinCachedBlockCount = 64;

}  // namespace

ExternalWindow::ExternalWindow(const output::OutputFormat& format,
                               const proto::ExternalInput& input, const proto::Interval& interval,
                               fetch::SliceList fetched_slices,
                               std::span<const uint32_t> first_source_indexes,
                               std::span<std::byte> memory, TaskContext& context)
    : options_{format, sort::read_cut_message(interval.lower()),
               interval.has_upper() ? std::optional(sort::read_cut_message(interval.upper()))
                                    : std::nullopt,
               std::max(kCachedBlockCount / input.runs_size(), kMinCachedBlockCount),
               first_source_indexes},
      fetched_slices_(std::move(fetched_slices)),
      memory_(memory),
      context_(context) {
  streams_.reserve(input.runs_size());
  for (const proto::ExternalFiles& run : input.runs()) {
    streams_.emplace_back(options_, run);
    is_remote_ |= !run.files().empty() && is_s3_url(run.files(0).url());
  }
}

Status ExternalWindow::visit_streams(std::span<ExternalStream* const> streams,
                                     Status (ExternalStream::*operation)(std::span<std::byte>)) {
  const size_t thread_count = std::min({workspaces_.size() / partition::kExternalWorkspaceBytes,
                                        is_remote_ ? kStorageConcurrency : 1, streams.size()});
  return run_in_parallel(streams.size(), thread_count, [&](size_t index, size_t thread_index) {
    if (context_.get_stop_token().stop_requested()) {
      return absl::CancelledError("the reduce was aborted");
    }
    const size_t size_bytes = workspaces_.size() / thread_count;
    return (streams[index]->*operation)(workspaces_.subspan(thread_index * size_bytes, size_bytes));
  });
}

// Streams get memory in proportion to their sizes, so that they are exhausted at similar keys.
Status ExternalWindow::open_streams() {
  // Block checksums do not cover the slice headers, which say where slices end.
  if (options_.format.is_text() && !std::ranges::all_of(fetched_slices_, sort::has_whole_rows)) {
    return make_error(StatusCode::kDataLoss, "a fetched slice ends within a row");
  }
  workspaces_ = take_prefix(memory_, partition::get_external_workspace_bytes(memory_.size()));
  std::vector<ExternalStream*> streams;
  for (ExternalStream& stream : streams_) streams.push_back(&stream);
  RS_RETURN_IF_ERROR(visit_streams(streams, &ExternalStream::locate_cuts));
  uint64_t total_bytes = 1;
  uint64_t required_bytes = 0;
  for (const ExternalStream& stream : streams_) {
    total_bytes += stream.get_size_bytes();
    required_bytes += stream.get_min_buffer_bytes();
  }
  if (required_bytes > memory_.size()) {
    return attach_failure_cause(
        make_error(StatusCode::kResourceExhausted,
                   "run_count={} external runs need buffer_bytes={}, but have {}", streams_.size(),
                   required_bytes, memory_.size()),
        ErrorSource::kComputation);
  }
  const uint64_t spare_bytes = memory_.size() - required_bytes;
  const uint64_t max_bytes = (is_remote_ ? kMaxRemoteBufferBytes : kMaxLocalBufferBytes) *
                             (options_.format.is_text() ? 2 : 1);
  for (ExternalStream& stream : streams_) {
    const auto share_bytes =
        static_cast<uint64_t>(__uint128_t{spare_bytes} * stream.get_size_bytes() / total_bytes);
    stream.set_buffer(
        take_prefix(memory_, stream.get_min_buffer_bytes() + std::min(share_bytes, max_bytes)));
  }
  return {};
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
  std::vector<ExternalStream*> streams;
  for (ExternalStream& stream : streams_) {
    if (stream.needs_fill()) streams.push_back(&stream);
  }
  RS_RETURN_IF_ERROR(visit_streams(streams, &ExternalStream::fill_buffer));
  context_.set_activity(Activity::kMerge);
  std::optional<sort::Cut> end;
  for (const ExternalStream& stream : streams_) {
    if (stream.is_complete()) continue;
    sort::Cut cut = {get_key(stream.get_last_record()), stream.get_run_id(), UINT64_MAX};
    if (!end || cut < *end) end = std::move(cut);
  }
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
