#include "input/content_stream.h"

#include "compression/column_frame.h"

#include <algorithm>
#include <vector>

#include "base/sizes.h"
#include "input/bgzip_members.h"
#include "input/input_errors.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

constexpr size_t kMagicBytes = 4;
constexpr std::string_view kGzipSignature = "\x1f\x8b";
// Holds the first zstd block, and so usually all that read_content needs.
constexpr uint64_t kHeadBufferBytes = 132 * kKiB;
// Bounds the time between progress reports, and stays in the L2 cache.
constexpr uint64_t kSkipBufferBytes = 128 * kKiB;

// Returns the format whose signature `start` has, as far as it goes.
proto::Compression identify_frame(std::string_view start) {
  const auto matches = [](std::string_view bytes, std::string_view signature) {
    return signature.starts_with(bytes.substr(0, signature.size()));
  };
  if (matches(start, kGzipSignature)) return proto::COMPRESSION_GZIP;
  const bool is_skippable = (start[0] & 0xf0) == 0x50 && matches(start.substr(1), "\x2a\x4d\x18");
  return is_skippable || matches(start, "\x28\xb5\x2f\xfd") ||
                 matches(start, compression::kColumnFrameMagic)
             ? proto::COMPRESSION_ZSTD
             : proto::COMPRESSION_NONE;
}

std::string_view get_format_name(const proto::InputFile& file) {
  return file.compression() == proto::COMPRESSION_GZIP ? "gzip" : "zstd";
}

}  // namespace

ContentStream::ContentStream(const proto::InputFile& file, const FrameBoundary& start,
                             Prefetcher& prefetcher, size_t request_index,
                             std::span<std::byte> workspace)
    : file_(file),
      prefetcher_(prefetcher),
      request_index_(request_index),
      decoder_(file.compression() == proto::COMPRESSION_GZIP
                   ? compression::make_gzip_decoder()
                   : compression::make_frame_stream_decoder(workspace)),
      position_(start.position),
      frame_offset_(start.position.compressed_offset),
      frame_checksums_(start.digest.value_or(0)) {}

Status ContentStream::restore_decoder_state(std::string_view state) {
  frame_start_ = kGzipSignature;  // No other format has a state.
  frame_start_.resize(kMagicBytes);
  const Status status = decoder_->restore_state(state);
  return status.ok() ? status : report_decoder_error(status);
}

void ContentStream::set_restart_callback(uint64_t interval_bytes,
                                         std::function<void(const RestartPoint&)> callback) {
  on_restart_point_ = std::move(callback);
  restart_interval_bytes_ = interval_bytes;
  next_restart_offset_ = position_.content_offset + interval_bytes;
}

Result<size_t> ContentStream::read_content(std::span<std::byte> buffer) {
  const size_t peeked_bytes =
      peeked_content_.copy(reinterpret_cast<char*>(buffer.data()), buffer.size());
  peeked_content_.erase(0, peeked_bytes);
  RS_ASSIGN_OR_RETURN(const size_t decoded_bytes, decode_content(buffer.subspan(peeked_bytes)));
  // The end of `buffer` is part of the trailer unless that many bytes follow it.
  RS_RETURN_IF_ERROR(peek_content(0).status());
  const size_t read_bytes = peeked_bytes + decoded_bytes;
  const size_t excess_bytes = std::min<size_t>(
      read_bytes, file_.trailer_bytes() - std::min(file_.trailer_bytes(), peeked_content_.size()));
  peeked_content_.insert(
      0, reinterpret_cast<const char*>(buffer.data()) + read_bytes - excess_bytes, excess_bytes);
  return read_bytes - excess_bytes;
}

Status ContentStream::skip_content(uint64_t size_bytes, absl::FunctionRef<Status()> on_skipped) {
  for (std::vector<std::byte> buffer; size_bytes > 0; size_bytes -= buffer.size()) {
    buffer.resize(std::min(size_bytes, kSkipBufferBytes));
    RS_ASSIGN_OR_RETURN(const size_t read_bytes, read_content(buffer));
    if (read_bytes < buffer.size()) break;
    RS_RETURN_IF_ERROR(on_skipped());
  }
  return {};
}

Status ContentStream::skip_bgzip_members(uint64_t content_offset,
                                         absl::FunctionRef<Status()> on_skipped) {
  BgzipScanner scanner(file_, prefetcher_, request_index_);
  while (true) {
    RS_ASSIGN_OR_RETURN(const std::optional<StreamPosition> next, scanner.find_next_member());
    if (!next || next->content_offset > content_offset) return {};
    position_ = *next;
    frame_offset_ = position_.compressed_offset;
    RS_RETURN_IF_ERROR(on_skipped());
  }
}

Status ContentStream::finish_bgzip_member() {
  if (decoder_->is_at_boundary() || !decoder_->get_stated_frame_bytes()) return {};
  std::vector<std::byte> buffer(4 * kKiB);
  for (const uint64_t offset = frame_offset_; frame_offset_ == offset;) {
    RS_RETURN_IF_ERROR(decode_content(buffer).status());
  }
  return {};
}

Result<std::string_view> ContentStream::peek_content(size_t size_bytes) {
  const size_t peeked_bytes = peeked_content_.size();
  peeked_content_.resize(std::max(size_bytes + file_.trailer_bytes(), peeked_bytes));
  RS_ASSIGN_OR_RETURN(
      const size_t decoded_bytes,
      decode_content(std::as_writable_bytes(std::span(peeked_content_)).subspan(peeked_bytes)));
  peeked_content_.resize(peeked_bytes + decoded_bytes);
  return std::string_view(peeked_content_)
      .substr(0, peeked_content_.size() - std::min(peeked_content_.size(), file_.trailer_bytes()));
}

Result<size_t> ContentStream::decode_content(std::span<std::byte> buffer) {
  if (file_.compressed_bytes() == 0) return report_truncation();
  std::span<std::byte> output = buffer;
  while (!output.empty()) {
    const uint64_t remaining_bytes = file_.compressed_bytes() - position_.compressed_offset;
    if (remaining_bytes == 0 && decoder_->is_at_boundary()) {
      const Status status = decoder_->check_complete();
      if (status.ok()) break;
      return make_malformed_error(file_, fmt::format("the {} stream is truncated: {}",
                                                     get_format_name(file_), get_message(status)));
    }
    if (input_.empty() && remaining_bytes > 0) {
      RS_ASSIGN_OR_RETURN(input_,
                          prefetcher_.read_bytes(request_index_, position_.compressed_offset));
    }
    std::span<const std::byte> input = input_;
    if (frame_offset_ + frame_start_.size() == position_.compressed_offset) {
      frame_start_.append(reinterpret_cast<const char*>(input.data()),
                          std::min(input.size(), kMagicBytes - frame_start_.size()));
    }
    const size_t input_bytes = input.size();
    const size_t output_bytes = output.size();
    decoder_->set_stops_at_restart_points(position_.content_offset >= next_restart_offset_);
    if (const Status status = decoder_->decode(input, output); !status.ok()) {
      return report_decoder_error(status);
    }
    const std::span<const std::byte> stored_bytes = input_.first(input_bytes - input.size());
    stored_hasher_.add_bytes(stored_bytes);
    if (hash_checker_ != nullptr) hash_checker_->add_bytes(stored_bytes);
    if (file_.compression() == proto::COMPRESSION_ZSTD) {
      frame_checksums_.add_bytes(stored_bytes,
                                 buffer.last(output_bytes).first(output_bytes - output.size()));
    }
    input_ = input_.subspan(stored_bytes.size());
    position_.compressed_offset += stored_bytes.size();
    position_.content_offset += output_bytes - output.size();
    if (decoder_->is_at_boundary()) {
      RS_RETURN_IF_ERROR(end_frame());
    } else if (input_bytes == 0 && output.size() == output_bytes) {
      return report_truncation();
    }
    if (position_.content_offset >= next_restart_offset_) report_restart_point();
  }
  return buffer.size() - output.size();
}

Status ContentStream::end_frame() {
  if (const Status status = frame_checksums_.end_frame(); !status.ok()) {
    return make_malformed_error(file_, "the zstd stream is corrupt: " + get_message(status));
  }
  const uint64_t frame_bytes = position_.compressed_offset - frame_offset_;
  const uint64_t stated_bytes = decoder_->get_stated_frame_bytes().value_or(frame_bytes);
  if (requires_stated_sizes_ && stated_bytes != frame_bytes) {
    return make_malformed_error(
        file_, fmt::format("the bgzip member at compressed_offset_bytes={} has size_bytes={}, but "
                           "states size_bytes={}; decompress and compress the file again",
                           frame_offset_, frame_bytes, stated_bytes));
  }
  frame_offset_ = position_.compressed_offset;
  frame_start_.clear();
  if (on_frame_end_) on_frame_end_({position_, frame_checksums_.get_digest()});
  return {};
}

void ContentStream::report_restart_point() {
  std::optional<std::string> state = decoder_->save_state();
  if (!state) return;
  next_restart_offset_ = position_.content_offset + restart_interval_bytes_;
  on_restart_point_({{position_, frame_checksums_.get_digest()}, *std::move(state)});
}

Status ContentStream::report_decoder_error(const Status& error) const {
  const std::string_view format = get_format_name(file_);
  if (absl::IsResourceExhausted(error)) {
    return make_window_error(file_, get_message(error), decoder_->get_required_bytes());
  }
  if (absl::IsUnimplemented(error)) return make_malformed_error(file_, get_message(error));
  const proto::Compression found = identify_frame(frame_start_);
  if (found == file_.compression()) {
    return make_malformed_error(
        file_, fmt::format("the {} stream is corrupt after compressed_offset_bytes={}: {}", format,
                           frame_offset_, get_message(error)));
  }
  if (frame_offset_ > 0) {
    return make_malformed_error(
        file_, fmt::format("compressed_offset_bytes={}: the {} stream is corrupt, or is followed "
                           "by trailing bytes that are not {} data",
                           frame_offset_, format, format));
  }
  std::string_view remedy = "remove the extension if it holds raw records";
  if (found == proto::COMPRESSION_GZIP) remedy = "it is gzip data, so name it *.gz";
  if (found == proto::COMPRESSION_ZSTD) remedy = "it is zstd data, so name it *.zst";
  return make_malformed_error(
      file_, fmt::format("the extension indicates {} data, but the file does not start with that "
                         "signature; {}",
                         format, remedy));
}

Status ContentStream::report_truncation() const {
  if (!frame_start_.empty() && identify_frame(frame_start_) != file_.compression()) {
    return report_decoder_error(absl::DataLossError(""));
  }
  return make_malformed_error(
      file_, fmt::format("the {} stream is truncated: the file ends after compressed_bytes={}",
                         get_format_name(file_), file_.compressed_bytes()));
}

Status visit_content(const proto::InputFile& file, uint64_t offset_bytes, uint64_t size_bytes,
                     std::span<std::byte> buffer,
                     absl::FunctionRef<Status(std::span<std::byte>)> visit) {
  if (!proto::is_compressed(file)) {
    const uint64_t end_bytes = std::min(offset_bytes + size_bytes, file.size_bytes());
    for (uint64_t offset = offset_bytes; offset < end_bytes; offset += buffer.size()) {
      const auto bytes = buffer.first(std::min(buffer.size(), end_bytes - offset));
      RS_RETURN_IF_ERROR(storage::read_file_range(file, offset, bytes));
      RS_RETURN_IF_ERROR(visit(bytes));
    }
    return {};
  }
  std::vector<std::byte> stored_buffer(2 * std::max(kHeadBufferBytes, buffer.size()));
  Prefetcher prefetcher({{&file, 0, std::max(kHeadBufferBytes, size_bytes)}}, stored_buffer);
  ContentStream stream(file, {}, prefetcher, 0, {});
  RS_RETURN_IF_ERROR(stream.skip_content(file.header_bytes() + offset_bytes, absl::OkStatus));
  for (size_t read_bytes = buffer.size(); size_bytes > 0 && read_bytes == buffer.size();
       size_bytes -= read_bytes) {
    RS_ASSIGN_OR_RETURN(read_bytes,
                        stream.read_content(buffer.first(std::min(buffer.size(), size_bytes))));
    RS_RETURN_IF_ERROR(visit(buffer.first(read_bytes)));
  }
  return {};
}

Result<std::string> read_content(const proto::InputFile& file, uint64_t offset_bytes,
                                 uint64_t size_bytes) {
  std::string content(size_bytes, '\0');
  size_t read_bytes = 0;
  RS_RETURN_IF_ERROR(visit_content(file, offset_bytes, size_bytes,
                                   std::as_writable_bytes(std::span(content)),
                                   [&](std::span<std::byte> bytes) {
                                     read_bytes = bytes.size();
                                     return Status();
                                   }));
  content.resize(read_bytes);
  return content;
}

}  // namespace rangesort::input
