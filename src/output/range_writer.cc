#include "output/range_writer.h"

#include <utility>

#include "output/zstd_range_writer.h"

namespace rangesort::output {
namespace {

class RawRangeWriter final : public RangeWriter {
 public:
  explicit RawRangeWriter(std::unique_ptr<storage::PendingFile> file) : file_(std::move(file)) {}

  Status append_records(const storage::FileSegment& records, std::span<std::byte>) override {
    size_bytes_ += records.size_bytes;
    return file_->append_segment(records);
  }
  Status finish() override { return file_->finish(); }
  std::string get_version() const override { return file_->get_version(); }
  uint64_t get_stored_bytes() const override { return size_bytes_; }

 private:
  const std::unique_ptr<storage::PendingFile> file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<RangeWriter>> RangeWriter::create(storage::Storage& storage,
                                                         const Options& options,
                                                         std::span<std::byte> buffer) {
  if (options.compression == proto::COMPRESSION_ZSTD) {
    return create_zstd_range_writer(storage, options, buffer);
  }
  std::optional<uint64_t> size_bytes;
  if (options.record_count) size_bytes = *options.record_count * options.record_size;
  RS_ASSIGN_OR_RETURN(std::unique_ptr<storage::PendingFile> file,
                      storage.create_pending_file(options.url, size_bytes, buffer));
  return std::make_unique<RawRangeWriter>(std::move(file));
}

}  // namespace rangesort::output
