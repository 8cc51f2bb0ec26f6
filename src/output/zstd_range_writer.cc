#include "output/zstd_range_writer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/s3_limits.h"
#include "base/zstd_limits.h"
#include "compression/frame_codec.h"
#include "compression/frame_encoder.h"
#include "compression/seek_table.h"
#include "output/block_checksums.h"
#include "storage/storage_errors.h"

namespace rangesort::output {
namespace {

using ByteSpans = std::vector<std::span<const std::byte>>;

static_assert(kMaxBlockBytes <= compression::kMaxFrameContentBytes);

// A frame that saves less than 1/32 of its content counts as incompressible.
constexpr size_t kMinSavingDivisor = 32;
// After this many in succession, about 1 MiB, frames are written without compression. Their size
// is then known in advance, so one request sends any number of them, as it does raw records.
constexpr size_t kProbeFrameCount = 4;
// Compression is tried again with each segment, and after this many frames: about 256 MiB.
constexpr uint64_t kMaxUncompressedFrameCount = 1024;
// With a frame and the seek table, spare memory forms one segment.
constexpr uint64_t kMaxSpareBytes = kMaxSegmentBytes / 4;

// Reads a segment of records in parts of any size.
class SegmentReader {
 public:
  explicit SegmentReader(const storage::FileSegment& segment) : segment_(segment) {}

  uint64_t get_offset_bytes() const { return offset_bytes_; }
  uint64_t get_remaining_bytes() const { return segment_.size_bytes - offset_bytes_; }

  // Fills a prefix of `space`, and returns its size.
  Result<size_t> read_some_records(std::span<std::byte> space) {
    RS_ASSIGN_OR_RETURN(const size_t size_bytes, segment_.produce_bytes(offset_bytes_, space));
    offset_bytes_ += size_bytes;
    return size_bytes;
  }

  Status read_records(std::span<std::byte> records) {
    while (!records.empty()) {
      RS_ASSIGN_OR_RETURN(const size_t size_bytes, read_some_records(records));
      records = records.subspan(size_bytes);
    }
    return {};
  }

  // A segment restarts only at its start, so the records before `offset_bytes` pass through
  // `workspace`, which holds whole records.
  Status seek_to_offset(uint64_t offset_bytes, std::span<std::byte> workspace) {
    if (offset_bytes < offset_bytes_) offset_bytes_ = 0;
    while (offset_bytes_ < offset_bytes) {
      RS_RETURN_IF_ERROR(
          read_records(workspace.first(std::min(workspace.size(), offset_bytes - offset_bytes_))));
    }
    return {};
  }

 private:
  const storage::FileSegment& segment_;
  uint64_t offset_bytes_ = 0;
};

// Moves as many bytes as fit from the start of `parts` to `space`, and returns their count.
size_t move_bytes(ByteSpans& parts, std::span<std::byte> space) {
  size_t moved_bytes = 0;
  for (std::span<const std::byte>& part : parts) {
    const size_t size_bytes = std::min(part.size(), space.size() - moved_bytes);
    std::copy_n(part.data(), size_bytes, space.data() + moved_bytes);
    part = part.subspan(size_bytes);
    moved_bytes += size_bytes;
  }
  return moved_bytes;
}

class ZstdRangeWriter final : public RangeWriter {
 public:
  ZstdRangeWriter(const Options& options, std::unique_ptr<storage::PendingFile> file,
                  std::span<std::byte> workspace)
      : RangeWriter(options),
        total_bytes_(options.record_count ? *options.record_count * options.record_size
                                          : UINT64_MAX),
        file_(std::move(file)),
        content_(
            take_prefix(workspace, kMaxBlockBytes)
                .first(size_t{get_block_record_count(options.record_size)} * options.record_size)),
        frame_(workspace.last(compression::get_max_frame_bytes(kMaxBlockBytes))),
        encoder_(workspace.first(workspace.size() - frame_.size()), options.record_size,
                 options.compression == proto::COMPRESSION_COLUMNS
                     ? compression::RecordFrameFormat::kColumns
                     : compression::RecordFrameFormat::kZstd),
        stored_hasher_(get_block_bytes(options.record_size)) {}

  Status append_records(const storage::FileSegment& records,
                        std::span<std::byte> spare_memory) override {
    appended_bytes_ += records.size_bytes;
    const bool reveals_size = records.is_last && total_bytes_ == UINT64_MAX;
    if (reveals_size) total_bytes_ = appended_bytes_;
    if (appended_bytes_ > total_bytes_) return check_appended_size();
    stop_token_ = records.stop_token;
    spare_memory_ = spare_memory.first(std::min(spare_memory.size(), kMaxSpareBytes));
    incompressible_count_ = 0;
    SegmentReader reader(records);
    if (reveals_size && records.size_bytes == 0 && total_bytes_ > 0) {
      return has_all_frames() ? append_parts({get_final_seek_table()}) : append_to_frame(reader);
    }
    while (reader.get_remaining_bytes() > 0) {
      const bool skips_compression = incompressible_count_ >= kProbeFrameCount &&
                                     reader.get_remaining_bytes() >= get_next_content_bytes();
      RS_RETURN_IF_ERROR(skips_compression ? append_uncompressed_frames(reader)
                                           : append_to_frame(reader));
    }
    return spilled_bytes_ == 0 ? Status() : append_parts({take_spilled_frames()});
  }

  Status finish() override {
    RS_RETURN_IF_ERROR(check_appended_size());
    // `zstd -d` refuses a file without any frame, so one without records still has its table.
    if (total_bytes_ == 0) RS_RETURN_IF_ERROR(append_parts({get_final_seek_table()}));
    return file_->finish();
  }

  std::string get_version() const override { return file_->get_version(); }
  uint64_t get_stored_bytes() const override { return stored_bytes_; }
  std::optional<uint64_t> get_stored_checksum(uint64_t) const override {
    if (!stored_hasher_) return std::nullopt;
    BlockHasher hasher = *stored_hasher_;
    hasher.add_bytes(std::as_bytes(std::span(seek_table_)));
    return hasher.compute_digest();
  }

 private:
  Status check_appended_size() const {
    return storage::check_written_size(url_, appended_bytes_, total_bytes_);
  }

  size_t get_next_content_bytes() const {
    return std::min(content_.size(), total_bytes_ - framed_bytes_);
  }

  bool has_all_frames() const { return framed_bytes_ == total_bytes_; }

  void add_frame_size(size_t stored_bytes) {
    const size_t content_bytes = get_next_content_bytes();
    frame_sizes_.push_back(
        {static_cast<uint32_t>(stored_bytes), static_cast<uint32_t>(content_bytes)});
    framed_bytes_ += content_bytes;
  }

  // Is empty before the last frame.
  std::span<const std::byte> get_final_seek_table() {
    if (!has_all_frames()) return {};
    seek_table_ = compression::encode_seek_table(frame_sizes_);
    // The read-back may only hash the table.
    RS_CHECK(compression::parse_seek_table(std::as_bytes(std::span(seek_table_))).value() ==
             frame_sizes_);
    return std::as_bytes(std::span(seek_table_));
  }

  std::span<const std::byte> take_spilled_frames() {
    return spare_memory_.first(std::exchange(spilled_bytes_, 0));
  }

  // Adds records to the current frame, and writes it if it is complete.
  Status append_to_frame(SegmentReader& reader) {
    const std::span<std::byte> content = content_.first(get_next_content_bytes());
    const size_t size_bytes =
        std::min(content.size() - pending_bytes_, reader.get_remaining_bytes());
    RS_RETURN_IF_ERROR(reader.read_records(content.subspan(pending_bytes_, size_bytes)));
    pending_bytes_ += size_bytes;
    if (pending_bytes_ < content.size()) return {};
    pending_bytes_ = 0;
    RS_ASSIGN_OR_RETURN(
        const std::span<const std::byte> frame,
        encoder_.encode_frame(content, total_bytes_ == UINT64_MAX ? appended_bytes_ : total_bytes_,
                              frame_));
    const bool is_smaller = frame.size() < content.size() - content.size() / kMinSavingDivisor;
    incompressible_count_ = is_smaller ? 0 : incompressible_count_ + 1;
    add_frame_size(frame.size());
    if (stored_hasher_) stored_hasher_->add_bytes(frame);
    const bool exceeds_buffer = spilled_bytes_ > 0 || !file_->can_buffer(frame.size());
    if (exceeds_buffer && !has_all_frames() &&
        spilled_bytes_ + frame.size() <= spare_memory_.size()) {
      std::ranges::copy(frame, &spare_memory_[spilled_bytes_]);
      spilled_bytes_ += frame.size();
      return {};
    }
    return append_parts({take_spilled_frames(), frame, get_final_seek_table()});
  }

  // Requires: no records are pending, and `reader` has those of the next frame.
  Status append_uncompressed_frames(SegmentReader& reader) {
    incompressible_count_ = 0;
    stored_hasher_.reset();
    const std::span<const std::byte> spilled_frames = take_spilled_frames();
    const uint64_t start_offset_bytes = reader.get_offset_bytes();
    const uint64_t end_framed_bytes = framed_bytes_ + reader.get_remaining_bytes();
    const size_t first_index = frame_sizes_.size();
    uint64_t size_bytes = spilled_frames.size();
    compression::RawFrameEncoder encoder(record_size_);
    while (!has_all_frames() && framed_bytes_ + get_next_content_bytes() <= end_framed_bytes &&
           frame_sizes_.size() - first_index < kMaxUncompressedFrameCount) {
      add_frame_size(encoder.get_frame_bytes(get_next_content_bytes()));
      size_bytes += frame_sizes_.back().stored_bytes;
    }
    const std::span<const std::byte> seek_table = get_final_seek_table();
    ByteSpans parts;
    size_t frame_index = first_index;
    const auto produce_bytes = [&](uint64_t offset_bytes,
                                   std::span<std::byte> space) -> Result<size_t> {
      if (offset_bytes == 0) {
        RS_RETURN_IF_ERROR(reader.seek_to_offset(start_offset_bytes, content_));
        encoder = compression::RawFrameEncoder(record_size_);
        parts = {spilled_frames};
        frame_index = first_index;
      }
      if (const size_t moved_bytes = move_bytes(parts, space)) return moved_bytes;
      if (!encoder.needs_content() && frame_index < frame_sizes_.size()) {
        encoder.start_frame(frame_sizes_[frame_index++].content_bytes);
      }
      // Only the last checksum precedes the table.
      if (!encoder.needs_content()) parts = {seek_table};
      return encoder.produce_bytes(space,
                                   std::bind_front(&SegmentReader::read_some_records, &reader));
    };
    return append_segment({size_bytes + seek_table.size(), produce_bytes});
  }

  Status append_parts(const ByteSpans& parts) {
    uint64_t size_bytes = 0;
    for (const std::span<const std::byte> part : parts) size_bytes += part.size();
    ByteSpans remaining_parts;
    return append_segment({size_bytes, [&](uint64_t offset_bytes, std::span<std::byte> space) {
                             if (offset_bytes == 0) remaining_parts = parts;
                             return move_bytes(remaining_parts, space);
                           }});
  }

  Status append_segment(storage::FileSegment segment) {
    segment.stop_token = stop_token_;
    segment.is_last = has_all_frames();
    stored_bytes_ += segment.size_bytes;
    return file_->append_segment(segment);
  }

  uint64_t total_bytes_;  // UINT64_MAX while it is unknown.
  const std::unique_ptr<storage::PendingFile> file_;
  const std::span<std::byte> content_;  // One block of records.
  const std::span<std::byte> frame_;
  compression::FrameEncoder encoder_;
  // Of the frames as the encoder returned them. Absent once there is one that libzstd has not seen.
  std::optional<BlockHasher> stored_hasher_;

  uint64_t appended_bytes_ = 0;
  uint64_t framed_bytes_ = 0;  // The content of frame_sizes_.
  size_t pending_bytes_ = 0;   // In content_.
  uint64_t stored_bytes_ = 0;
  std::vector<compression::FrameSize> frame_sizes_;
  std::string seek_table_;

  // Of the current call of append_records.
  std::stop_token stop_token_;
  std::span<std::byte> spare_memory_;
  size_t spilled_bytes_ = 0;  // Frames in spare_memory_, which follow those in the file's buffer.
  size_t incompressible_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<RangeWriter>> create_zstd_range_writer(storage::Storage& storage,
                                                              const RangeWriter::Options& options,
                                                              std::span<std::byte> buffer) {
  const std::span<std::byte> workspace = take_prefix(buffer, kEncoderWorkspaceBytes);
  RS_ASSIGN_OR_RETURN(std::unique_ptr<storage::PendingFile> file,
                      storage.create_pending_file(options.url, std::nullopt, buffer));
  return std::make_unique<ZstdRangeWriter>(options, std::move(file), workspace);
}

}  // namespace rangesort::output
