#include "output/range_writer.h"

#include <algorithm>
#include <utility>

#include "output/zstd_range_writer.h"

namespace rangesort::output {
namespace {

class RawRangeWriter final : public RangeWriter {
 public:
  RawRangeWriter(const Options& options, std::unique_ptr<storage::PendingFile> file)
      : RangeWriter(options), file_(std::move(file)) {}

  Status append_records(const storage::FileSegment& records, std::span<std::byte>) override {
    size_bytes_ += records.size_bytes;
    return file_->append_segment(records);
  }
  Status finish() override { return file_->finish(); }
  std::string get_version() const override { return file_->get_version(); }
  uint64_t get_stored_bytes() const override { return size_bytes_; }
  std::optional<uint64_t> get_stored_checksum(uint64_t block_digest) const override {
    return block_digest;
  }

 private:
  const std::unique_ptr<storage::PendingFile> file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<RangeWriter>> RangeWriter::create(storage::Storage& storage,
                                                         const Options& options,
                                                         std::span<std::byte> buffer) {
  if (options.compression != proto::COMPRESSION_NONE) {
    return create_zstd_range_writer(storage, options, buffer);
  }
  std::optional<uint64_t> size_bytes;
  if (options.record_count) size_bytes = *options.record_count * options.record_size;
  RS_ASSIGN_OR_RETURN(std::unique_ptr<storage::PendingFile> file,
                      storage.create_pending_file(options.url, size_bytes, buffer));
  return std::make_unique<RawRangeWriter>(options, std::move(file));
}

Status RangeWriter::append_bounded_records(const storage::FileSegment& records,
                                           std::span<std::byte> buffer) {
  buffer = buffer.first(buffer.size() / record_size_ * record_size_);
  for (uint64_t produced_bytes = 0;;) {
    RS_ASSIGN_OR_RETURN(const size_t part_bytes, records.produce_bytes(produced_bytes, buffer));
    produced_bytes += part_bytes;
    if (produced_bytes > records.size_bytes) {
      return make_path_error(StatusCode::kDataLoss, url_,
                             "url={}: a segment exceeds max_size_bytes={}", url_,
                             records.size_bytes);
    }
    const auto copy_part = [&](uint64_t offset_bytes, std::span<std::byte> space) {
      const size_t size_bytes =
          std::min(part_bytes - offset_bytes, space.size() / record_size_ * record_size_);
      std::copy_n(&buffer[offset_bytes], size_bytes, space.data());
      return size_bytes;
    };
    const bool has_ended = part_bytes == 0;
    RS_RETURN_IF_ERROR(append_records(
        {part_bytes, copy_part, records.stop_token, has_ended && records.is_last}, {}));
    if (has_ended) return {};
  }
}

}  // namespace rangesort::output
