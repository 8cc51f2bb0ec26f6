// Writes a file of records, raw or compressed. See "Compressed range files" in docs/formats.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "proto/job.pb.h"
#include "storage/storage.h"

namespace rangesort::output {

// The file appears under its URL only when it is complete. Not thread-safe.
class RangeWriter {
 public:
  struct Options {
    std::string url;
    proto::Compression compression = proto::COMPRESSION_NONE;
    uint32_t record_size = 0;  // 1 for records of variable length, which are then only bytes.
    // If absent, the last segment has is_last.
    std::optional<uint64_t> record_count;
  };

  // `buffer` is as for Storage::create_pending_file. Compression needs kEncoderWorkspaceBytes more.
  static Result<std::unique_ptr<RangeWriter>> create(storage::Storage& storage,
                                                     const Options& options,
                                                     std::span<std::byte> buffer);

  virtual ~RangeWriter() = default;

  // `records` produces whole records, into a space that may hold as few as one. `spare_memory`,
  // which may be empty, extends the buffer during this call, so that S3 gets fewer requests.
  virtual Status append_records(const storage::FileSegment& records,
                                std::span<std::byte> spare_memory) = 0;

  // As append_records, but `records.size_bytes` is only an upper bound, and `records` ends by
  // producing no bytes. Each byte is produced once, into `buffer`, which holds at least one record.
  // S3 therefore gets a request whenever the file's buffer is full. Returns kDataLoss if the bound
  // is exceeded.
  Status append_bounded_records(const storage::FileSegment& records, std::span<std::byte> buffer);

  // Makes content and name durable. Returns kDataLoss if records are missing.
  virtual Status finish() = 0;

  // Require: finish() has succeeded.
  virtual std::string get_version() const = 0;
  virtual uint64_t get_stored_bytes() const = 0;
  // Returns RangeFile.stored_checksum, given the `block_digest` of the records.
  virtual std::optional<uint64_t> get_stored_checksum(uint64_t block_digest) const = 0;

 protected:
  explicit RangeWriter(const Options& options)
      : url_(options.url), record_size_(options.record_size) {}

  const std::string url_;
  const uint32_t record_size_;
};

}  // namespace rangesort::output
