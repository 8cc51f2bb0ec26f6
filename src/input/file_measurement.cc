#include "input/file_measurement.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <vector>

#include "base/aligned_buffer.h"
#include "compression/seek_table.h"
#include "input/file_signature.h"
#include "input/input_errors.h"
#include "input/record_framing.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using Measurement = proto::Measurements::File;

// Three zstd blocks: enough to estimate the compression ratio.
constexpr uint64_t kHeadBytes = 384 * kKiB;
// Usually holds the head. A file of this size costs no more to read whole, and so exactly.
constexpr uint64_t kCompressedHeadBytes = 256 * kKiB;
// Holds a seek table of 2,000 frames.
constexpr uint64_t kCompressedTailBytes = 16 * kKiB;
constexpr uint64_t kContentBufferBytes = 2 * kHeadBytes;
// Gives a measurement on the heap a buffer of 2 MiB for compressed bytes.
constexpr uint64_t kHeapTaskBytes = 64 * kMiB;
// A frame that seems to compress this much worse than its head is probably one of several. The
// head's ratio comes out about a quarter too low, since the decoder reads one block ahead.
constexpr double kMinStatedRatioFraction = 0.8;
// Larger statements could overflow a sum of sizes, and no store holds such a file.
constexpr uint64_t kMaxStatedBytes = uint64_t{1} << 42;

std::string_view to_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Selects entry points among the ends of a file's frames.
class EntryPointList {
 public:
  EntryPointList(uint64_t header_bytes, uint64_t spacing_bytes)
      : header_bytes_(header_bytes), spacing_bytes_(spacing_bytes), last_{0, header_bytes} {}

  void add_frame_end(StreamPosition position) {
    if (position.compressed_offset - last_.compressed_offset < spacing_bytes_ ||
        position.content_offset <= last_.content_offset) {
      return;
    }
    last_ = position;
    points_.add_compressed_offsets(position.compressed_offset);
    points_.add_offsets(position.content_offset - header_bytes_);
  }

  // `content_bytes` includes the header.
  proto::EntryPoints take_points(uint64_t content_bytes) {
    if (!points_.offsets().empty() && last_.content_offset == content_bytes) {
      points_.mutable_compressed_offsets()->RemoveLast();
      points_.mutable_offsets()->RemoveLast();
    }
    return std::move(points_);
  }

 private:
  uint64_t header_bytes_;
  uint64_t spacing_bytes_;
  StreamPosition last_;
  proto::EntryPoints points_;
};

class Measurer {
 public:
  Measurer(const proto::MeasureTask& task, std::span<std::byte> memory) : task_(task) {
    const uint64_t buffer_bytes =
        proto::get_compressed_buffer_bytes(memory.empty() ? kHeapTaskBytes : memory.size());
    if (memory.empty()) {
      heap_memory_.resize(buffer_bytes + kContentBufferBytes);
      memory = heap_memory_;
    }
    std::vector<Prefetcher::Request> requests;
    for (const proto::Extent& extent : task.extents()) {
      const proto::InputFile& file = extent.file();
      const uint64_t size_bytes = file.compressed_bytes();
      if (may_state_size(file)) {
        requests.push_back({&file, size_bytes - kCompressedTailBytes, size_bytes});
      }
      requests.push_back({&file, 0, may_state_size(file) ? kCompressedHeadBytes : size_bytes});
    }
    prefetcher_.emplace(std::move(requests), take_prefix(memory, buffer_bytes));
    content_buffer_ = take_prefix(memory, kContentBufferBytes);
    decoder_workspace_ = memory;
  }

  // Call for each file of the task, in order.
  Result<Measurement> measure_next_file(const proto::InputFile& file,
                                        const PositionCallback& on_progress) {
    EntryPointList listed_points(file.header_bytes(), task_.entry_spacing_bytes());
    std::optional<uint64_t> stated_bytes;
    if (may_state_size(file)) {
      RS_ASSIGN_OR_RETURN(stated_bytes, read_seek_table(file, listed_points));
    }
    ContentStream stream(file, {}, *prefetcher_, next_request_index_++, decoder_workspace_);
    EntryPointList found_points(file.header_bytes(), task_.entry_spacing_bytes());
    stream.set_frame_callback([&](StreamPosition end) { found_points.add_frame_end(end); });
    RS_ASSIGN_OR_RETURN(const size_t head_bytes,
                        stream.read_content(content_buffer_.first(kHeadBytes)));
    const std::string_view head = to_text(content_buffer_.first(head_bytes));
    if (may_state_size(file) && !stated_bytes) {
      listed_points = EntryPointList(0, 0);
      stated_bytes = get_plausible_frame_size(file, stream);
    }
    // Maps read no file without records, so they could not confirm it.
    const bool is_stated = stated_bytes && *stated_bytes > file.header_bytes() &&
                           *stated_bytes >= head_bytes && *stated_bytes <= kMaxStatedBytes &&
                           (*stated_bytes - file.header_bytes()) % task_.record_size() == 0 &&
                           !identify_format(head);
    if (!is_stated) RS_RETURN_IF_ERROR(read_to_end(file, head, stream, on_progress));
    const uint64_t content_bytes = is_stated ? *stated_bytes : stream.get_position().content_offset;
    if (content_bytes > 0 && content_bytes < file.header_bytes()) {
      return make_malformed_error(
          file, fmt::format("decompressed size_bytes={} is less than --header-bytes={}",
                            content_bytes, file.header_bytes()));
    }
    Measurement measurement;
    measurement.set_header_bytes(std::min(content_bytes, file.header_bytes()));
    measurement.set_size_bytes(content_bytes - measurement.header_bytes());
    measurement.set_size_state(is_stated ? proto::SIZE_STATED : proto::SIZE_EXACT);
    measurement.set_decoder_bytes(stream.get_decoder().get_required_bytes());
    proto::EntryPoints points =
        (is_stated ? listed_points : found_points).take_points(content_bytes);
    if (!points.offsets().empty()) *measurement.mutable_entry_points() = std::move(points);
    return measurement;
  }

 private:
  // The size in a gzip trailer is modulo 4 GiB, and is that of the last member only.
  bool may_state_size(const proto::InputFile& file) const {
    return task_.uses_stated_sizes() && file.compression() == proto::COMPRESSION_ZSTD &&
           file.compressed_bytes() > kCompressedHeadBytes;
  }

  // Returns the decompressed size if the file ends with a table that lists all its other bytes.
  Result<std::optional<uint64_t>> read_seek_table(const proto::InputFile& file,
                                                  EntryPointList& points) {
    const size_t request_index = next_request_index_++;
    std::vector<std::byte> heap_table;
    for (uint64_t offset = file.compressed_bytes() - kCompressedTailBytes;
         offset < file.compressed_bytes();) {
      RS_ASSIGN_OR_RETURN(const auto bytes, prefetcher_->read_bytes(request_index, offset));
      heap_table.insert(heap_table.end(), bytes.begin(), bytes.end());
      offset += bytes.size();
    }
    std::span<std::byte> table = heap_table;
    const std::optional<uint64_t> table_bytes =
        compression::parse_seek_table_footer(table.last<compression::kSeekTableFooterBytes>());
    if (!table_bytes || *table_bytes >= file.compressed_bytes()) return std::nullopt;
    const uint64_t table_offset = file.compressed_bytes() - *table_bytes;
    if (*table_bytes > table.size()) {
      table = std::max(decoder_workspace_, content_buffer_,
                       [](auto left, auto right) { return left.size() < right.size(); });
      if (*table_bytes > table.size()) return std::nullopt;
      RS_RETURN_IF_ERROR(storage::read_stored_range(file, table_offset, table.last(*table_bytes)));
    }
    StreamPosition end;
    const Status status =
        compression::visit_seek_table(table.last(*table_bytes), [&](compression::FrameSize frame) {
          end.compressed_offset += frame.stored_bytes;
          end.content_offset += frame.content_bytes;
          points.add_frame_end(end);
        });
    if (!status.ok() || end.compressed_offset != table_offset) return std::nullopt;
    return end.content_offset;
  }

  // Requires: `stream` has read the head.
  static std::optional<uint64_t> get_plausible_frame_size(const proto::InputFile& file,
                                                          const ContentStream& stream) {
    const std::optional<uint64_t> stated_bytes = stream.get_decoder().get_stated_bytes();
    const StreamPosition position = stream.get_position();
    if (!stated_bytes || *stated_bytes <= position.content_offset) return std::nullopt;
    const double head_ratio =
        static_cast<double>(position.content_offset) / position.compressed_offset;
    const double stated_ratio = static_cast<double>(*stated_bytes) / file.compressed_bytes();
    return stated_ratio >= kMinStatedRatioFraction * head_ratio ? stated_bytes : std::nullopt;
  }

  Status read_to_end(const proto::InputFile& file, std::string_view head, ContentStream& stream,
                     const PositionCallback& on_progress) {
    RS_RETURN_IF_ERROR(check_signature(file, head));
    for (bool has_ended = head.size() < kHeadBytes; !has_ended;) {
      RS_ASSIGN_OR_RETURN(const size_t size_bytes, stream.read_content(content_buffer_));
      has_ended = size_bytes < content_buffer_.size();
      RS_RETURN_IF_ERROR(on_progress(stream.get_position()));
    }
    return {};
  }

  const proto::MeasureTask& task_;
  std::vector<std::byte> heap_memory_;
  std::optional<Prefetcher> prefetcher_;
  std::span<std::byte> content_buffer_;
  std::span<std::byte> decoder_workspace_;
  size_t next_request_index_ = 0;
};

}  // namespace

Result<proto::Measurements> measure_files(const proto::MeasureTask& task,
                                          std::span<std::byte> memory,
                                          const PositionCallback& on_progress) {
  StreamPosition file_start;
  const auto report_position = [&](StreamPosition position) {
    return on_progress ? on_progress({file_start.compressed_offset + position.compressed_offset,
                                      file_start.content_offset + position.content_offset})
                       : Status();
  };
  Measurer measurer(task, memory);
  proto::Measurements measurements;
  for (const proto::Extent& extent : task.extents()) {
    proto::InputFile file = extent.file();
    Measurement& measurement = *measurements.add_files();
    RS_ASSIGN_OR_RETURN(measurement, measurer.measure_next_file(file, report_position));
    if (measurement.size_bytes() % task.record_size() != 0) {
      proto::apply_measurement(measurement, file);
      const RecordFormat format{task.record_size(), task.record_terminator()};
      return make_malformed_error(
          file, describe_uneven_size(file, format, check_file_head(file, format)));
    }
    file_start.compressed_offset += file.compressed_bytes();
    file_start.content_offset += measurement.header_bytes() + measurement.size_bytes();
    RS_RETURN_IF_ERROR(report_position({}));
  }
  return measurements;
}

Result<proto::InputFile> measure_file(proto::InputFile file, uint64_t max_bytes) {
  if (proto::is_size_known(file.size_state())) return file;
  proto::MeasureTask task;
  *task.add_extents()->mutable_file() = file;
  task.set_entry_spacing_bytes(UINT64_MAX);
  const auto check_limit = [&](StreamPosition position) {
    return position.content_offset <= max_bytes ? Status() : absl::OutOfRangeError(file.url());
  };
  RS_ASSIGN_OR_RETURN(const Measurement measurement,
                      Measurer(task, {}).measure_next_file(file, check_limit));
  proto::apply_measurement(measurement, file);
  return file;
}

Result<bool> is_still_empty(proto::InputFile file) {
  file.set_size_state(proto::SIZE_UNKNOWN);
  const Result<proto::InputFile> measured = measure_file(file, file.header_bytes());
  if (absl::IsUnavailable(measured.status())) return measured.status();
  return measured.ok() && measured->size_bytes() == 0;
}

}  // namespace rangesort::input
