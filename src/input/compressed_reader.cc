#include "input/compressed_reader.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/s3_url.h"
#include "input/frame_index.h"
#include "input/record_framing.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// Milliseconds of decompression, and as much resident memory in a window on the heap.
constexpr uint64_t kMaxSampleSkipBytes = 2 * kMiB;
// Two requests of 1 MiB, for commands that run up to 64 readers.
constexpr uint64_t kHeapBufferBytes = 2 * kMiB;
// Added to an estimate of the compressed size: a decoder reads whole blocks, and ratios vary.
constexpr uint64_t kEstimateMarginBytes = 132 * kKiB;
constexpr double kEstimateFactor = 1.25;

// Returns the offset up to which `extent` is likely to be read, without a seek table.
uint64_t estimate_end_offset(const proto::Extent& extent) {
  const proto::InputFile& file = extent.file();
  if (extent.size_bytes() == 0) return file.compressed_bytes();
  const double stored_bytes = static_cast<double>(file.compressed_bytes());
  const double fraction = static_cast<double>(extent.offset_bytes() + extent.size_bytes()) /
                          std::max({static_cast<double>(file.size_bytes()), stored_bytes, 1.0});
  return static_cast<uint64_t>(
      std::min(stored_bytes, kEstimateFactor * fraction * stored_bytes + kEstimateMarginBytes));
}

}  // namespace

Status CompressedReader::locate_extents() {
  std::vector<std::pair<int, int>> groups;  // Adjacent extents of one file.
  for (int index = 0; index < extents_.size(); ++index) {
    const proto::Extent& extent = extents_[index];
    if (try_locate_checkpoint(index)) continue;
    locations_[index].expected_end_offset = estimate_end_offset(extent);
    const bool needs_table =
        extent.file().compression() == proto::COMPRESSION_ZSTD &&
        (extent.offset_bytes() > 0 || (extent.size_bytes() > 0 && !options_.is_sample));
    if (!needs_table) continue;
    if (groups.empty() || groups.back().second != index ||
        extents_[index - 1].file().url() != extent.file().url()) {
      groups.emplace_back(index, index);
    }
    ++groups.back().second;
  }
  RS_RETURN_IF_ERROR(run_in_parallel(groups.size(), kStorageConcurrency, [&](size_t group, size_t) {
    const auto [begin_index, end_index] = groups[group];
    const Status status = locate_frames(begin_index, end_index);
    for (int index = begin_index; index < end_index; ++index) locations_[index].status = status;
    return keep_outage(status);
  }));

  std::vector<Prefetcher::Request> requests;
  requests.reserve(locations_.size());
  for (int index = 0; index < extents_.size(); ++index) {
    requests.push_back({&extents_[index].file(), locations_[index].start.position.compressed_offset,
                        locations_[index].expected_end_offset});
  }
  std::span<std::byte> buffer = options_.memory.buffer;
  if (buffer.empty() && storage::has_compressed_file(extents_)) {
    heap_buffer_.resize(kHeapBufferBytes);
    buffer = heap_buffer_;
  }
  prefetcher_.emplace(std::move(requests), buffer);
  return {};
}

bool CompressedReader::try_locate_checkpoint(int extent_index) {
  const proto::Extent& extent = extents_[extent_index];
  const proto::InputFile& file = extent.file();
  std::optional<RestartPoint> point = decode_checkpoint(file, extent.checkpoint());
  const uint64_t begin_offset = file.header_bytes() + extent.offset_bytes();
  if (!point || extent.offset_bytes() == 0 || point->start.position.content_offset > begin_offset) {
    return false;
  }
  const auto [compressed_offset, content_offset] = point->start.position;
  // The ratio of the content before the checkpoint is known.
  const double ratio = static_cast<double>(compressed_offset) /
                       static_cast<double>(std::max<uint64_t>(content_offset, 1));
  const double stored_bytes =
      kEstimateFactor * ratio *
      static_cast<double>(begin_offset + extent.size_bytes() - content_offset);
  const uint64_t end_offset =
      compressed_offset + static_cast<uint64_t>(stored_bytes) + kEstimateMarginBytes;
  locations_[extent_index] = {
      .start = point->start,
      .decoder_state = std::move(point->decoder_state),
      .last_frame_start = point->start,
      .expected_end_offset =
          std::min(extent.size_bytes() == 0 ? UINT64_MAX : end_offset, file.compressed_bytes())};
  return true;
}

void CompressedReader::report_checkpoint(int extent_index, const RestartPoint& point) const {
  const proto::InputFile& file = extents_[extent_index].file();
  const uint64_t content_offset = point.start.position.content_offset;
  if (content_offset <= file.header_bytes()) return;
  add_checkpoint_(extent_index,
                  {round_up(content_offset - file.header_bytes(), options_.format.record_size),
                   encode_checkpoint(file, point)});
}

Status CompressedReader::locate_frames(int begin_index, int end_index) {
  const proto::InputFile& file = extents_[begin_index].file();
  const uint64_t header_bytes = file.header_bytes();
  std::vector<uint64_t> offsets;  // The bounds of the extents, in the content.
  for (int index = begin_index; index < end_index; ++index) {
    offsets.push_back(header_bytes + extents_[index].offset_bytes());
    offsets.push_back(offsets.back() + extents_[index].size_bytes());
  }
  std::ranges::sort(offsets);
  std::vector<std::pair<FrameBoundary, uint64_t>> frames;  // For each offset: start, stored end.
  FrameBoundary start;
  RS_ASSIGN_OR_RETURN(const bool has_table, visit_frame_ends(file, [&](const FrameBoundary& end) {
                        while (frames.size() < offsets.size() &&
                               offsets[frames.size()] < end.position.content_offset) {
                          frames.emplace_back(start, end.position.compressed_offset);
                        }
                        start = end;
                      }));
  if (!has_table) return {};
  frames.resize(offsets.size(), {start, file.compressed_bytes()});

  const auto find_frame = [&](uint64_t offset) {
    return frames[std::ranges::lower_bound(offsets, header_bytes + offset) - offsets.begin()];
  };
  for (int index = begin_index; index < end_index; ++index) {
    const proto::Extent& extent = extents_[index];
    Location& location = locations_[index];
    // The first extent reads the header too, and so confirms every frame before it.
    if (extent.offset_bytes() > 0) location.start = find_frame(extent.offset_bytes()).first;
    if (extent.size_bytes() == 0) continue;
    std::tie(location.last_frame_start, location.expected_end_offset) =
        find_frame(extent.offset_bytes() + extent.size_bytes());
    if (!options_.is_sample) continue;
    location.expected_end_offset =
        std::min(location.expected_end_offset, location.start.position.compressed_offset +
                                                   kMaxSampleSkipBytes + extent.size_bytes());
  }
  return {};
}

uint64_t CompressedReader::get_expected_bytes(int extent_index) const {
  const Location& location = locations_[extent_index];
  return location.expected_end_offset - location.start.position.compressed_offset;
}

uint64_t CompressedReader::get_consumed_bytes() const {
  return stream_->get_decoded_position().compressed_offset -
         location_->start.position.compressed_offset;
}

Status CompressedReader::open_extent(int extent_index, HashChecker* hash_checker,
                                     const std::function<Status()>& on_skipped) {
  const proto::Extent& extent = extents_[extent_index];
  location_ = &locations_[extent_index];
  starts_file_ = extent.offset_bytes() == 0;
  file_ = extent.file();
  file_.set_size_bytes(UINT64_MAX);
  stream_.emplace(extent.file(), location_->start, *prefetcher_, extent_index,
                  options_.memory.decoder_workspace);
  remaining_bytes_ = extent.size_bytes() == 0 ? UINT64_MAX : extent.size_bytes();
  RS_RETURN_IF_ERROR(location_->status);
  is_last_frame_confirmed_ = extent.size_bytes() == 0 || options_.is_sample ||
                             location_->last_frame_start.position == location_->start.position;
  has_other_checksums_ = false;
  stream_->set_frame_callback([this](const FrameBoundary& end) {
    const FrameBoundary& listed = location_->last_frame_start;
    if (end.position != listed.position) return;
    is_last_frame_confirmed_ = true;
    has_other_checksums_ = listed.digest && listed.digest != end.digest;
  });
  stream_->set_hash_checker(hash_checker);
  if (!location_->decoder_state.empty()) {
    RS_RETURN_IF_ERROR(stream_->restore_decoder_state(location_->decoder_state));
  } else if (file_.compression() == proto::COMPRESSION_GZIP && !starts_file_ &&
             !options_.is_sample) {
    RS_RETURN_IF_ERROR(
        stream_->skip_bgzip_members(file_.header_bytes() + extent.offset_bytes(), on_skipped));
  }
  if (extent.size_bytes() > 0 && !options_.is_sample) stream_->require_stated_sizes();
  if (options_.checkpoint_interval_bytes > 0) {
    stream_->set_restart_callback(
        options_.checkpoint_interval_bytes,
        std::bind_front(&CompressedReader::report_checkpoint, this, extent_index));
  }

  const uint64_t start_offset = stream_->get_decoded_position().content_offset;
  if (options_.checks_headers && file_.header_bytes() > 0 && starts_file_) {
    RS_ASSIGN_OR_RETURN(const std::string_view head, stream_->peek_content(kSignatureBytes));
    RS_RETURN_IF_ERROR(check_signature(file_, head));
  }
  const uint64_t header_end = std::max(file_.header_bytes(), start_offset);
  uint64_t distance_bytes = file_.header_bytes() + extent.offset_bytes() - header_end;
  if (options_.is_sample) {
    distance_bytes %=
        kMaxSampleSkipBytes / options_.format.record_size * options_.format.record_size;
  }
  RS_RETURN_IF_ERROR(stream_->skip_content(header_end - start_offset + distance_bytes, on_skipped));
  return check_end();
}

Result<size_t> CompressedReader::read_records(std::span<std::byte> buffer) {
  RS_ASSIGN_OR_RETURN(
      const size_t size_bytes,
      stream_->read_content(buffer.first(std::min(buffer.size(), remaining_bytes_))));
  remaining_bytes_ -= size_bytes;
  RS_RETURN_IF_ERROR(check_end());
  return size_bytes;
}

// Looking ahead also passes the end of every frame before the next byte.
Status CompressedReader::check_end() {
  RS_ASSIGN_OR_RETURN(const std::string_view next_bytes, stream_->peek_content(1));
  if (next_bytes.empty()) remaining_bytes_ = 0;
  if (has_other_checksums_) {
    return make_malformed_error(
        file_, fmt::format("the zstd stream is corrupt before compressed_offset_bytes={}: {}",
                           location_->last_frame_start.position.compressed_offset,
                           compression::kFrameChecksumMismatch));
  }
  if (has_ended() && !is_last_frame_confirmed_) {
    return make_malformed_error(
        file_,
        fmt::format("the zstd seek table is corrupt: it lists a frame at "
                    "compressed_offset_bytes={} and decompressed offset_bytes={}, where none "
                    "starts; decompress and compress the file again",
                    location_->last_frame_start.position.compressed_offset,
                    location_->last_frame_start.position.content_offset));
  }
  if (!next_bytes.empty()) {
    return has_ended() && !options_.is_sample ? stream_->finish_bgzip_member() : Status();
  }
  // An object's version shows every change.
  if (starts_file_ && !is_s3_url(file_.url())) {
    file_.set_stored_checksum(stream_->get_stored_checksum());
  }
  const uint64_t content_bytes = stream_->get_decoded_position().content_offset;
  if (content_bytes == 0) {
    file_.clear_header_bytes();
    file_.clear_trailer_bytes();
  }
  if (content_bytes < file_.header_bytes() + file_.trailer_bytes()) {
    return make_short_file_error(file_, content_bytes, file_.header_bytes(), file_.trailer_bytes());
  }
  file_.set_size_bytes(content_bytes - file_.header_bytes() - file_.trailer_bytes());
  file_.set_is_size_estimated(false);
  if (file_.size_bytes() % options_.format.record_size == 0) return {};
  return check_file_head(file_, options_.format);
}

}  // namespace rangesort::input
