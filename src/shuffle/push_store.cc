#include "shuffle/push_store.h"

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "sort/cut_message.h"

namespace rangesort {
namespace {

// Reducers pull the missing segments once no pushed byte has arrived for this long.
constexpr std::chrono::milliseconds kPushIdleTimeout(500);
constexpr size_t kReadBufferBytes = 256 * kKiB;

// Decodes the records of whole partitions that lie between two cuts.
struct SliceReader {
  const RunPlan& plan;
  int descriptor;
  std::string_view path;
  std::span<std::byte> staging;
  // Absent if the cut is a partition cut.
  std::optional<Cut> lower_cut;
  std::optional<Cut> upper_cut;

  // Returns the number of bytes written to `output`.
  Result<size_t> decode_records(std::span<const std::byte> bytes, const BlockAddress& address,
                                std::span<std::byte> output) const {
    const uint32_t record_size = plan.layout.get_record_size();
    std::span<std::byte> memory = staging.subspan(kReadBufferBytes);
    const std::span<std::byte> workspace = take_prefix(memory, kCodecWorkspaceBytes);
    const bool is_trimmed = lower_cut || upper_cut;
    RS_ASSIGN_OR_RETURN(
        const BlockHeader header,
        decode_block(bytes, record_size, address, is_trimmed ? memory : output, workspace));
    const auto records = memory.first(size_t{header.record_count} * record_size);
    if (!is_trimmed) return records.size();
    const auto find_offset = [&](const Cut& cut) {
      return record_size * count_records_left_of_cut(plan.layout, records, address.run_id,
                                                     address.first_ordinal, cut);
    };
    const size_t begin = lower_cut ? find_offset(*lower_cut) : 0;
    const size_t size = (upper_cut ? find_offset(*upper_cut) : records.size()) - begin;
    if (size > output.size()) return make_error(StatusCode::kDataLoss, "slice exceeds the window");
    std::memcpy(output.data(), records.data() + begin, size);
    return size;
  }

  Status read_slice(uint32_t run_id, BlockBoundary cursor, uint64_t end_offset,
                    WindowSlices& window) const {
    const uint32_t record_size = plan.layout.get_record_size();
    size_t slice_bytes = 0;
    std::span<std::byte> bytes;
    while (cursor.file_offset < end_offset) {
      const uint64_t remaining_bytes = end_offset - cursor.file_offset;
      if (const size_t kept_bytes = bytes.size();
          kept_bytes < std::min(remaining_bytes, kMaxBlockBytes)) {
        std::ranges::copy(bytes, staging.begin());
        bytes = staging.first(std::min(remaining_bytes, kReadBufferBytes));
        RS_RETURN_IF_ERROR(read_fully(descriptor, bytes.subspan(kept_bytes),
                                      cursor.file_offset + kept_bytes, path));
      }
      RS_ASSIGN_OR_RETURN(const BlockHeader header, parse_block_header(bytes, record_size));
      RS_ASSIGN_OR_RETURN(const size_t size,
                          decode_records(bytes, {plan.plan_hash, run_id, cursor.ordinal},
                                         window.get_free_space().subspan(slice_bytes)));
      slice_bytes += size;
      cursor = {cursor.ordinal + header.record_count, cursor.file_offset + header.block_bytes};
      bytes = bytes.subspan(header.block_bytes);
    }
    RS_RETURN_IF_ERROR(window.allocate_slice(run_id, slice_bytes / record_size).status());
    window.complete_slice(run_id);
    return {};
  }
};

}  // namespace

PushStore::PushStore(std::shared_ptr<const RunPlan> plan, uint32_t run_count,
                     PartitionRange partitions, FileDescriptor file, std::string path)
    : plan_(std::move(plan)),
      partitions_(partitions),
      file_(std::move(file)),
      path_(std::move(path)),
      segments_(run_count),
      awaited_count_(run_count) {}

void PushStore::add_local_run(uint32_t run_id) { add_segment(run_id, {}); }

void PushStore::add_segment(uint32_t run_id, Segment segment) {
  const std::lock_guard lock(mutex_);
  if (segments_[run_id]) return;
  segments_[run_id] = std::move(segment);
  if (--awaited_count_ == 0) completion_.notify_all();
}

void PushStore::wait_for_segments() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_waited_, true)) progress_time_ = Clock::now();
  while (awaited_count_ > 0 && Clock::now() < progress_time_.load() + kPushIdleTimeout) {
    completion_.wait_until(lock, progress_time_.load() + kPushIdleTimeout);
  }
}

void PushStore::read_slices(const proto::Interval& interval, std::span<std::byte> staging,
                            WindowSlices& window) {
  const std::vector<Cut>& cuts = plan_->partition_cuts;
  SliceReader reader{*plan_, file_.get(), path_, staging};
  PartitionRange covered{0, cuts.size() + 1};
  if (interval.has_lower()) {
    const Cut cut = read_cut_message(interval.lower());
    covered.first = std::ranges::upper_bound(cuts, cut) - cuts.begin();
    if (!std::ranges::binary_search(cuts, cut)) reader.lower_cut = cut;
  }
  if (interval.has_upper()) {
    const Cut cut = read_cut_message(interval.upper());
    covered.end = std::ranges::lower_bound(cuts, cut) - cuts.begin() + 1;
    if (!std::ranges::binary_search(cuts, cut)) reader.upper_cut = cut;
  }
  if (covered.first < partitions_.first || covered.end > partitions_.end) return;
  wait_for_segments();
  for (uint32_t run_id = 0; run_id < segments_.size(); ++run_id) {
    std::unique_lock lock(mutex_);
    const std::optional<Segment>& segment = segments_[run_id];
    if (!segment || segment->empty()) continue;
    lock.unlock();
    // After an error the slice stays incomplete, and is pulled.
    reader
        .read_slice(run_id, (*segment)[covered.first - partitions_.first],
                    (*segment)[covered.end - partitions_.first].file_offset, window)
        .IgnoreError();
  }
}

Result<std::unique_ptr<PushReceiver>> PushReceiver::create(proto::FetchRequest request,
                                                           std::shared_ptr<PushStore> store) {
  if (!store) return make_error(StatusCode::kNotFound, "the pushed plan is not active");
  auto receiver = std::make_unique<PushReceiver>();
  const size_t boundary_count = store->partitions_.end - store->partitions_.first + 1;
  for (const proto::PushedSegment& segment : request.pushed_segments()) {
    if (segment.run_id() >= store->segments_.size() ||
        request.first_pushed_partition() != store->partitions_.first ||
        std::cmp_not_equal(segment.offsets_size(), boundary_count) ||
        segment.ordinals_size() != segment.offsets_size()) {
      return make_error(StatusCode::kInvalidArgument, "invalid segment of run_id={}",
                        segment.run_id());
    }
    receiver->body_bytes_ += *segment.offsets().rbegin();
  }
  receiver->file_offset_ = store->file_bytes_.fetch_add(receiver->body_bytes_);
  receiver->request_ = std::move(request);
  receiver->store_ = std::move(store);
  return receiver;
}

Result<bool> PushReceiver::receive_body(Stream& stream, std::span<std::byte> buffer) {
  while (received_bytes_ < body_bytes_) {
    const auto space = buffer.first(std::min(buffer.size(), body_bytes_ - received_bytes_));
    size_t filled_bytes = 0;
    while (filled_bytes < space.size()) {
      RS_ASSIGN_OR_RETURN(const size_t size, stream.read_some(space.subspan(filled_bytes)));
      if (size == 0) break;
      filled_bytes += size;
    }
    RS_RETURN_IF_ERROR(write_fully(store_->file_.get(), space.first(filled_bytes),
                                   file_offset_ + received_bytes_, store_->path_));
    received_bytes_ += filled_bytes;
    store_->progress_time_ = PushStore::Clock::now();
    if (filled_bytes < space.size()) return false;
  }
  for (const proto::PushedSegment& message : request_.pushed_segments()) {
    PushStore::Segment segment(message.offsets_size());
    for (int index = 0; index < message.offsets_size(); ++index) {
      segment[index] = {message.ordinals(index), file_offset_ + message.offsets(index)};
    }
    file_offset_ = segment.back().file_offset;
    store_->add_segment(message.run_id(), std::move(segment));
  }
  return true;
}

}  // namespace rangesort
