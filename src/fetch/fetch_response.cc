#include "fetch/fetch_response.h"

#include <cstring>
#include <numeric>

#include "base/fault_injection.h"
#include "fetch/fetch_limits.h"
#include "sort/cut_message.h"

namespace rangesort::fetch {
namespace {

using run::FileRange;

// The size of an edge block until it has been encoded; larger than any real size.
constexpr uint64_t kUnknownBlockBytes = run::kMaxBlockBytes + 1;
// Shorter ranges are copied, so that several slices share one write.
constexpr uint64_t kMinFileRangeBytes = 64 * kKiB;
// Slices of 4 KiB, the smallest that the planner aims at, then fill the send buffer.
constexpr size_t kMaxSlicesPerChunk = 64;
// These bound what one request has loaded at a time. Each is at least what one chunk can need.
constexpr uint64_t kMinLoadBytes = 2 * kSendBufferBytes;
constexpr uint64_t kMaxLoadBytes = 8 * kMiB;
constexpr size_t kMaxLoadRangeCount = 2 * kMaxSlicesPerChunk;
// A holder sends to about 12 reducers at a time, whose loads should take a third of the cache.
constexpr uint64_t kLoadsPerCache = 36;

FileRange limit_range(FileRange range, uint64_t max_bytes) {
  return {range.begin_offset, std::min(range.end_offset, range.begin_offset + max_bytes)};
}

}  // namespace

std::vector<sort::Cut> list_request_cuts(const proto::FetchRequest& request) {
  std::vector<sort::Cut> cuts = sort::read_cut_messages(request.inner_cuts());
  const proto::Interval& interval = request.interval();
  if (interval.has_lower()) cuts.insert(cuts.begin(), sort::read_cut_message(interval.lower()));
  if (interval.has_upper()) cuts.push_back(sort::read_cut_message(interval.upper()));
  return cuts;
}

struct FetchResponse::ChunkBuilder {
  std::span<std::byte> free_space;
  std::span<std::byte> workspace;
  bool allow_file_range;
  uint64_t skipped_bytes;  // Consumed bytes, counted from the start of the next part.
  ResponseChunk chunk;
  bool is_full = false;
  bool is_run_replaced = false;  // Set with the error of append_slice if the file is not at fault.

  Status append_slice(PendingSlice& slice, const OpenSlice& source) {
    for (const Part part : {kHeader, kHeadBlock, kWholeBlocks, kTailBlock}) {
      uint64_t& part_bytes = slice.part_bytes[part];
      if (is_full) break;
      if (skipped_bytes >= part_bytes) {
        skipped_bytes -= part_bytes;
        continue;
      }
      if (part == kHeader) {
        const std::pair header(slice.header, source.window_ends);
        append_bytes(std::as_bytes(std::span(&header, 1)).first(part_bytes));
      } else if (part == kWholeBlocks) {
        RS_RETURN_IF_ERROR(append_whole_blocks(source));
      } else if (const auto& edge = part == kHeadBlock ? source.extent.head : source.extent.tail) {
        RS_RETURN_IF_ERROR(append_edge_block(*source.reader, *edge, part_bytes));
      }
      skipped_bytes = 0;
    }
    return {};
  }

  // Returns the space for as many of `size_bytes` as fit.
  std::span<std::byte> reserve_space(uint64_t size_bytes) {
    is_full = size_bytes >= free_space.size();
    const std::span<std::byte> space = is_full ? free_space : free_space.first(size_bytes);
    free_space = free_space.subspan(space.size());
    chunk.buffered_bytes += space.size();
    return space;
  }

  void append_bytes(std::span<const std::byte> bytes) {
    const std::span<std::byte> space = reserve_space(bytes.size() - skipped_bytes);
    std::memmove(space.data(), bytes.data() + skipped_bytes, space.size());
  }

  Status append_whole_blocks(const OpenSlice& source) {
    const uint64_t file_offset = source.extent.file_offset + skipped_bytes;
    const uint64_t size_bytes = source.extent.size_bytes - skipped_bytes;
    if (allow_file_range && size_bytes >= kMinFileRangeBytes &&
        source.reader->get_cached_file().get_read_cache() == nullptr) {
      chunk = {chunk.buffered_bytes, source.reader, file_offset,
               std::min(size_bytes, kMaxFileRangeBytes)};
      is_full = true;
      return {};
    }
    return source.reader->get_cached_file().read_range(file_offset, reserve_space(size_bytes));
  }

  Status append_edge_block(const run::RunReader& reader, const run::EdgeBlock& edge,
                           uint64_t& part_bytes) {
    is_full = free_space.size() < run::kMaxBlockBytes;
    if (is_full) return {};
    RS_ASSIGN_OR_RETURN(const size_t size, reader.read_edge_block(edge, free_space, workspace));
    if (part_bytes != kUnknownBlockBytes && part_bytes != size) {
      is_run_replaced = true;
      return make_error(StatusCode::kUnavailable,
                        "path={} was replaced: a block has size_bytes={}, expected {}",
                        reader.get_path(), size, part_bytes);
    }
    part_bytes = size;
    append_bytes(free_space.first(size));
    return {};
  }
};

FetchResponse::FetchResponse(proto::FetchRequest request, DiskSweep& sweep)
    : request_(std::move(request)), sweep_(sweep), cuts_(list_request_cuts(request_)) {
  if (request_.interval().has_lower()) lower_cut_ = cuts_.front();
  if (request_.interval().has_upper()) upper_cut_ = cuts_.back();
}

Result<FileRange> FetchResponse::estimate_file_range(const run::RunReader& reader,
                                                     std::span<std::byte> workspace) const {
  FileRange range = {0, reader.get_end_position().block_end.file_offset};
  if (lower_cut_) {
    RS_ASSIGN_OR_RETURN(const FileRange blocks, reader.find_cut_blocks(*lower_cut_, workspace));
    range.begin_offset = blocks.begin_offset;
  }
  if (upper_cut_) {
    RS_ASSIGN_OR_RETURN(const FileRange blocks, reader.find_cut_blocks(*upper_cut_, workspace));
    range.end_offset = std::max(range.begin_offset, blocks.end_offset);
  }
  return range;
}

Result<FetchResponse::OpenSlice> FetchResponse::open_slice(uint32_t run_id, OpenMode mode,
                                                           std::span<std::byte> workspace) {
  std::shared_ptr<const run::RunReader> reader;
  const auto locate_slice = [&]() -> Result<OpenSlice> {
    RS_ASSIGN_OR_RETURN(reader, runs_.get_run_reader(request_.seal_hash(), run_id));
    RS_RETURN_IF_ERROR(inject_fault("fetch.serve", reader->get_path()));
    // Only the attempt of an accepted range asks for more, and it is about to be aborted.
    RS_RETURN_IF_ERROR(reader->check_coverage(lower_cut_));
    run::CachedFile& file = reader->get_cached_file();
    if (mode == OpenMode::kAvoidDisk && file.get_read_cache() != nullptr) {
      RS_ASSIGN_OR_RETURN(const FileRange range, estimate_file_range(*reader, workspace));
      if (!file.is_cached(limit_range(range, kMinLoadBytes))) {
        return OpenSlice{.reader = reader, .file_range = range, .is_estimate = true};
      }
    }
    // One search reads each block once for all cuts in it.
    RS_ASSIGN_OR_RETURN(const std::vector<run::RunPosition> positions,
                        reader->locate_cuts(cuts_, workspace, run::CutDensity::kSparse));
    RS_ASSIGN_OR_RETURN(
        const run::RunPosition lower,
        lower_cut_ ? reader->resolve_position(positions.front()) : reader->get_begin_position());
    RS_ASSIGN_OR_RETURN(
        const run::RunPosition upper,
        upper_cut_ ? reader->resolve_position(positions.back()) : reader->get_end_position());
    if (mode == OpenMode::kVerify)
      RS_RETURN_IF_ERROR(reader->verify_blocks(lower, upper, workspace));
    OpenSlice slice{reader, run::get_run_slice(lower, upper)};
    if (slice.extent.record_count == 0) return slice;
    slice.file_range = {lower.block_begin.file_offset, upper.block_end.file_offset};
    for (int index = 0; index < request_.inner_cuts_size(); ++index) {
      slice.window_ends[index] = positions[index + (lower_cut_ ? 1 : 0)].ordinal - lower.ordinal;
    }
    return slice;
  };
  Result<OpenSlice> slice = locate_slice();
  if (slice.ok() || (reader == nullptr && absl::IsUnavailable(slice.status()))) return slice;
  runs_.report_lost_run(request_.seal_hash(), run_id, reader.get(), slice.status());
  if (absl::IsUnavailable(slice.status())) return slice;
  return make_error(StatusCode::kNotFound, "run_id={} is lost", run_id);
}

FetchResponse::OpenSlice FetchResponse::start_next_slice(bool allow_disk_read,
                                                         std::span<std::byte> workspace) {
  OpenMode mode = allow_disk_read ? OpenMode::kLocate : OpenMode::kAvoidDisk;
  if (request_.verify_blocks()) mode = OpenMode::kVerify;
  Result<OpenSlice> source = open_slice(request_.run_ids(next_run_index_), mode, workspace);
  if (source.ok() && source->is_estimate) return *std::move(source);
  PendingSlice& slice = slices_.emplace_back();
  slice.part_bytes[kHeader] = get_slice_header_bytes(request_.inner_cuts_size());
  SliceHeader& header = slice.header;
  header.run_id = request_.run_ids(next_run_index_++);
  header.keep_alive = request_.keep_alive();
  if (!source.ok()) {
    header.state = absl::IsUnavailable(source.status()) ? SliceState::kBusy : SliceState::kMissing;
    return {};
  }
  const run::RunSlice& extent = source->extent;
  slice.reader = source->reader;
  slice.released_range = {
      source->file_range.begin_offset,
      std::max(source->file_range.begin_offset, extent.file_offset + extent.size_bytes)};
  header.state = SliceState::kPresent;
  header.first_ordinal = extent.first_ordinal;
  header.record_count = extent.record_count;
  slice.part_bytes[kHeadBlock] = extent.head ? kUnknownBlockBytes : 0;
  slice.part_bytes[kWholeBlocks] = extent.size_bytes;
  slice.part_bytes[kTailBlock] = extent.tail ? kUnknownBlockBytes : 0;
  return *std::move(source);
}

// Another copy of the run can have other blocks. The reducer's block checksums detect a
// replacement that these comparisons do not.
Result<FetchResponse::OpenSlice> FetchResponse::reopen_slice(const PendingSlice& slice,
                                                             std::span<std::byte> workspace) {
  if (slice.header.record_count == 0) return OpenSlice{};
  RS_ASSIGN_OR_RETURN(OpenSlice source,
                      open_slice(slice.header.run_id, OpenMode::kLocate, workspace));
  if (source.extent.size_bytes != slice.part_bytes[kWholeBlocks] ||
      source.extent.head.has_value() != (slice.part_bytes[kHeadBlock] > 0) ||
      source.extent.tail.has_value() != (slice.part_bytes[kTailBlock] > 0)) {
    return make_error(StatusCode::kUnavailable, "run_id={} was replaced during the response",
                      slice.header.run_id);
  }
  return source;
}

Result<ResponseChunk> FetchResponse::peek_chunk(std::span<std::byte> buffer,
                                                std::span<std::byte> workspace,
                                                ChunkOptions options) {
  RS_CHECK(buffer.size() >= run::kMaxBlockBytes);
  ChunkBuilder builder{buffer, workspace, options.allow_file_range, consumed_bytes_};
  for (size_t index = 0; index < kMaxSlicesPerChunk && !builder.is_full; ++index) {
    OpenSlice source;
    if (index < slices_.size()) {
      RS_ASSIGN_OR_RETURN(source, reopen_slice(slices_[index], workspace));
    } else if (next_run_index_ < request_.run_ids_size()) {
      source = start_next_slice(options.allow_disk_read, workspace);
      if (source.is_estimate) return ResponseChunk{.needs_disk = true};
    } else {
      break;
    }
    const FileRange range = limit_range(get_unconsumed_range(index, source), buffer.size());
    if (!options.allow_disk_read && source.reader != nullptr &&
        !source.reader->get_cached_file().is_cached(range)) {
      return ResponseChunk{.needs_disk = true};
    }
    if (Status status = builder.append_slice(slices_[index], source); !status.ok()) {
      if (!builder.is_run_replaced) {
        runs_.report_lost_run(request_.seal_hash(), slices_[index].header.run_id,
                              source.reader.get(), status);
      }
      return status;
    }
  }
  return std::move(builder.chunk);
}

FileRange FetchResponse::get_unconsumed_range(size_t slice_index, const OpenSlice& source) const {
  if (slice_index > 0 || slices_.empty()) return source.file_range;
  const uint64_t head_bytes = slices_[0].part_bytes[kHeader] + slices_[0].part_bytes[kHeadBlock];
  if (consumed_bytes_ <= head_bytes) return source.file_range;
  return {
      source.extent.file_offset + std::min(consumed_bytes_ - head_bytes, source.extent.size_bytes),
      source.file_range.end_offset};
}

DiskSweep::RequestHandle FetchResponse::request_load(std::span<std::byte> workspace,
                                                     std::function<void()> on_loaded) {
  const auto run_ids = std::span(request_.run_ids().data(), request_.run_ids_size())
                           .subspan(next_run_index_ - slices_.size());
  std::vector<DiskSweep::Range> ranges;
  uint64_t remaining_bytes = kMaxLoadBytes;
  for (size_t index = 0;
       index < std::min(run_ids.size(), kMaxLoadRangeCount) && remaining_bytes > 0; ++index) {
    const OpenMode mode = index < slices_.size() ? OpenMode::kLocate : OpenMode::kAvoidDisk;
    const Result<OpenSlice> source = open_slice(run_ids[index], mode, workspace);
    if (!source.ok()) continue;
    run::CachedFile& file = source->reader->get_cached_file();
    const FileRange unconsumed = get_unconsumed_range(index, *source);
    const bool is_cached = file.is_cached(unconsumed);
    const run::ReadCache* const cache = file.get_read_cache();
    if (is_cached && cache == nullptr) continue;
    remaining_bytes = std::min(
        remaining_bytes, std::max(cache->get_capacity_bytes() / kLoadsPerCache, kMinLoadBytes));
    // A range that is cached now may be evicted while the request waits.
    ranges.push_back(
        {run_ids[index], limit_range(unconsumed, remaining_bytes), cache->get_read_bytes()});
    remaining_bytes -= ranges.back().file_range.get_size_bytes();
  }
  if (ranges.empty()) return {};
  return sweep_.add_request({lower_cut_.value_or(sort::Cut{}), request_.seal_hash(),
                             std::move(ranges), std::move(on_loaded)});
}

void FetchResponse::consume_bytes(uint64_t size_bytes) {
  consumed_bytes_ += size_bytes;
  auto slice = slices_.begin();
  for (; slice != slices_.end(); ++slice) {
    const uint64_t slice_bytes = std::reduce(slice->part_bytes.begin(), slice->part_bytes.end());
    if (consumed_bytes_ < slice_bytes) break;
    consumed_bytes_ -= slice_bytes;
    if (const auto reader = slice->reader.lock()) {
      run::CachedFile& file = reader->get_cached_file();
      file.release_range(slice->released_range);
      if (file.needs_prefetch(slice->released_range.end_offset)) {
        sweep_.add_prefetch(request_.seal_hash(), slice->header.run_id);
      }
    }
  }
  slices_.erase(slices_.begin(), slice);
}

}  // namespace rangesort::fetch
