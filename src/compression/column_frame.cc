#include "compression/column_frame.h"

#include <algorithm>
#include <array>

#include "base/aligned_buffer.h"
#include "sort/byte_hash.h"

namespace rangesort::compression {
namespace {

struct [[gnu::packed]] Header {
  std::array<char, kColumnFrameMagic.size()> magic;
  uint32_t record_size;
  uint32_t record_count;
  uint32_t payload_bytes;

  size_t get_content_bytes() const { return size_t{record_size} * record_count; }
  size_t get_frame_bytes() const { return sizeof(Header) + payload_bytes + kChecksumBytes; }
};

uint32_t compute_checksum(std::span<const std::byte> content) {
  return static_cast<uint32_t>(sort::hash_bytes(content));
}

Result<Header> parse_header(std::span<const std::byte> frame) {
  Header header{};
  std::memcpy(&header, frame.data(), std::min(frame.size(), sizeof header));
  if (std::ranges::equal(header.magic, kColumnFrameMagic) &&
      header.record_size >= columnar::kMinRecordSize &&
      header.get_content_bytes() <= kMaxFrameContentBytes &&
      header.get_frame_bytes() <= header.get_content_bytes()) {
    return header;
  }
  return make_error(StatusCode::kDataLoss,
                    "invalid column frame: record_size={} record_count={} payload_bytes={}",
                    +header.record_size, +header.record_count, +header.payload_bytes);
}

// Collects and decodes each column frame whole. The zstd decoder has the workspace between them.
class FrameStreamDecoder final : public Decoder {
 public:
  explicit FrameStreamDecoder(std::span<std::byte> workspace)
      : workspace_(workspace), zstd_(make_zstd_decoder(workspace)) {}

  Status decode(std::span<const std::byte>& input, std::span<std::byte>& output) override {
    if (is_at_boundary()) {
      if (input.empty()) return {};
      if (starts_column_frame(input)) {
        RS_RETURN_IF_ERROR(start_column_frame());
      } else if (zstd_ == nullptr) {
        zstd_ = make_zstd_decoder(workspace_);
      }
    }
    if (zstd_ != nullptr) return zstd_->decode(input, output);
    while (collected_bytes_ < expected_bytes_ && !input.empty()) {
      RS_RETURN_IF_ERROR(collect_frame(input));
    }
    const size_t size_bytes = std::min(content_.size(), output.size());
    std::ranges::copy(take_prefix(content_, size_bytes), take_prefix(output, size_bytes).begin());
    return {};
  }

  bool is_at_boundary() const override {
    return zstd_ != nullptr ? zstd_->is_at_boundary()
                            : collected_bytes_ == expected_bytes_ && content_.empty();
  }
  Status check_complete() const override { return zstd_ ? zstd_->check_complete() : Status(); }
  uint64_t get_required_bytes() const override {
    return std::max(required_bytes_, zstd_ ? zstd_->get_required_bytes() : 0);
  }
  std::optional<std::string> save_state() const override {
    return is_at_boundary() ? std::optional<std::string>("") : std::nullopt;
  }
  Status restore_state(std::string_view /*state*/) override { return {}; }

 private:
  // The content is in the second half of the codec's workspace, and the frame follows.
  static constexpr size_t kRequiredBytes = kColumnWorkspaceBytes + kMaxFrameContentBytes;

  Status start_column_frame() {
    required_bytes_ = std::max(get_required_bytes(), kRequiredBytes);
    if (workspace_.empty() && heap_memory_ == nullptr) {
      heap_memory_ = std::make_unique_for_overwrite<std::byte[]>(kRequiredBytes);
    }
    memory_ = workspace_.empty() ? std::span(heap_memory_.get(), kRequiredBytes) : workspace_;
    if (memory_.size() < kRequiredBytes) {
      return make_error(StatusCode::kResourceExhausted, "a column frame needs decoder_bytes={}",
                        kRequiredBytes);
    }
    zstd_.reset();
    collected_bytes_ = 0;
    expected_bytes_ = sizeof(Header);
    return {};
  }

  Status collect_frame(std::span<const std::byte>& input) {
    const std::span<std::byte> frame = memory_.subspan(kColumnWorkspaceBytes, expected_bytes_);
    const size_t size_bytes = std::min(input.size(), frame.size() - collected_bytes_);
    std::copy_n(input.data(), size_bytes, &frame[collected_bytes_]);
    input = input.subspan(size_bytes);
    collected_bytes_ += size_bytes;
    if (collected_bytes_ < expected_bytes_) return {};
    RS_ASSIGN_OR_RETURN(const Header header, parse_header(frame));
    expected_bytes_ = header.get_frame_bytes();
    if (collected_bytes_ < expected_bytes_) return {};
    const std::span<std::byte> workspace = memory_.first(kColumnWorkspaceBytes);
    const std::span<std::byte> content = workspace.last(header.get_content_bytes());
    RS_RETURN_IF_ERROR(decode_column_frame(frame, content, workspace));
    content_ = content;
    return {};
  }

  const std::span<std::byte> workspace_;
  std::unique_ptr<Decoder> zstd_;  // Null from a column frame until the next other one.
  std::unique_ptr<std::byte[]> heap_memory_;
  std::span<std::byte> memory_;
  uint64_t required_bytes_ = 0;
  // Of the current column frame.
  size_t collected_bytes_ = 0;
  size_t expected_bytes_ = 0;
  std::span<std::byte> content_;  // What is not yet written.
};

}  // namespace

size_t encode_column_frame(columnar::Table records, const columnar::TablePlan& plan,
                           std::span<std::byte> output, std::span<std::byte> workspace) {
  const std::span<const std::byte> content(records.data, records.row_count * records.width);
  Header header = {
      {}, static_cast<uint32_t>(records.width), static_cast<uint32_t>(records.row_count), 0};
  std::ranges::copy(kColumnFrameMagic, header.magic.begin());
  const size_t max_frame_bytes = std::min(output.size(), content.size());
  if (max_frame_bytes <= header.get_frame_bytes()) return 0;
  header.payload_bytes = columnar::encode_records(
      records, plan, output.subspan(sizeof header, max_frame_bytes - header.get_frame_bytes()),
      workspace.first(kColumnWorkspaceBytes));
  if (header.payload_bytes == 0) return 0;
  std::memcpy(output.data(), &header, sizeof header);
  write_integer(compute_checksum(content), kChecksumBytes,
                &output[sizeof header + header.payload_bytes]);
  return header.get_frame_bytes();
}

Status decode_column_frame(std::span<const std::byte> frame, std::span<std::byte> content,
                           std::span<std::byte> workspace) {
  RS_ASSIGN_OR_RETURN(const Header header, parse_header(frame));
  if (header.get_frame_bytes() != frame.size() || header.get_content_bytes() != content.size()) {
    return make_error(StatusCode::kDataLoss,
                      "a column frame has frame_bytes={} content_bytes={}, expected {} and {}",
                      header.get_frame_bytes(), header.get_content_bytes(), frame.size(),
                      content.size());
  }
  if (!columnar::decode_records({frame.subspan(sizeof header, header.payload_bytes),
                                 header.record_size, header.record_count},
                                0, {content.data(), header.record_size, header.record_count},
                                workspace.first(kColumnWorkspaceBytes))) {
    return absl::DataLossError("a column frame has an invalid field");
  }
  if (compute_checksum(content) ==
      columnar::load_value<uint32_t>(frame.last(kChecksumBytes).data()))
    return {};
  return absl::DataLossError("a column frame does not match its checksum");
}

std::unique_ptr<Decoder> make_frame_stream_decoder(std::span<std::byte> workspace) {
  return std::make_unique<FrameStreamDecoder>(workspace);
}

}  // namespace rangesort::compression
