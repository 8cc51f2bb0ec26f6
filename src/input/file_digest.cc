#include "input/file_digest.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/sizes.h"
#include "input/content_stream.h"
#include "input/text_reader.h"
#include "proto/input_file.h"
#include "provenance/content_digest.h"

namespace rangesort::input {
namespace {

// Amortizes the latency of a request, and keeps kStorageConcurrency reads within 48 MiB.
constexpr uint64_t kBufferBytes = kMiB;

Result<proto::SourceFile> digest_file(const proto::InputFile& file, uint32_t record_size,
                                      uint64_t max_bytes, const std::stop_token& stop_token) {
  proto::SourceFile source = proto::make_source_file(file);
  *source.mutable_digest() = {};
  source.set_size_bytes(0);
  std::vector<std::byte> buffer(std::min(max_bytes, kBufferBytes / record_size * record_size));
  RS_RETURN_IF_ERROR(visit_content(file, 0, max_bytes, buffer, [&](std::span<std::byte> bytes) {
    provenance::add_to_digest(*source.mutable_digest(),
                              bytes.first(bytes.size() / record_size * record_size), record_size,
                              source.size_bytes() / record_size);
    source.set_size_bytes(source.size_bytes() + bytes.size());
    return stop_token.stop_requested() ? absl::CancelledError("the client has left") : Status();
  }));
  provenance::finish_digest(*source.mutable_digest());
  return source;
}

// Keeps the digest of the last extent.
class DigestConsumer final : public TextConsumer {
 public:
  DigestConsumer(proto::SourceFile& source, std::stop_token stop_token)
      : source_(source), stop_token_(std::move(stop_token)) {}

  Status add_row(const sort::RowContent&, uint64_t) override { return {}; }
  Status end_extent(int, proto::MappedSplit::Content content, const Status& status, bool) override {
    source_.set_size_bytes(content.size_bytes());
    source_.set_header_bytes(content.header_bytes());
    source_.set_trailer_bytes(content.trailer_bytes());
    *source_.mutable_digest() = std::move(*content.mutable_digest());
    return status;
  }
  Status set_progress(double) override {
    return stop_token_.stop_requested() ? absl::CancelledError("the client has left") : Status();
  }

 private:
  proto::SourceFile& source_;
  const std::stop_token stop_token_;
};

// A record that `max_bytes` cuts short is digested as far as it goes, or rejected.
Result<proto::SourceFile> digest_text_file(const proto::InputFile& file,
                                           const proto::RecordFormat& format, uint64_t max_bytes,
                                           const TextReadOptions& options,
                                           const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(const text::RecordSyntax syntax, text::RecordSyntax::parse(format));
  proto::SourceFile source = proto::make_source_file(file);
  storage::ExtentList extents;
  *extents.Add() = storage::make_whole_extent(file);
  if (proto::is_compressed(file) ? max_bytes != UINT64_MAX : max_bytes < file.size_bytes()) {
    extents[0].set_size_bytes(max_bytes);
  }
  std::vector<std::byte> buffer(std::min(max_bytes, kBufferBytes));
  DigestConsumer consumer(source, stop_token);
  RS_RETURN_IF_ERROR(read_text_extents(extents, syntax, options, buffer, consumer));
  source.set_size_bytes(std::min(source.size_bytes(), max_bytes));
  provenance::finish_digest(*source.mutable_digest());
  return source;
}

}  // namespace

Result<proto::SourceFile> read_text_source(const proto::InputFile& file,
                                           const proto::RecordFormat& format,
                                           const std::stop_token& stop_token) {
  return digest_text_file(file, format, UINT64_MAX, {.checks_hashes = true}, stop_token);
}

Result<std::vector<Result<proto::SourceFile>>> digest_files(std::span<const proto::InputFile> files,
                                                            const proto::RecordFormat& format,
                                                            uint64_t max_bytes,
                                                            const std::stop_token& stop_token) {
  std::vector<Result<proto::SourceFile>> sources(files.size());
  // A long read fills the zstd window, which has 128 MiB after `zstd --long`, so those are serial.
  for (const bool is_serial : {false, true}) {
    RS_RETURN_IF_ERROR(run_in_parallel(
        files.size(), is_serial ? 1 : kStorageConcurrency, [&](size_t index, size_t) {
          const bool fills_window =
              max_bytes > kBufferBytes && files[index].compression() == proto::COMPRESSION_ZSTD;
          if (fills_window != is_serial) return Status();
          sources[index] =
              format.has_text_format()
                  ? digest_text_file(files[index], format, max_bytes,
                                     {.max_bad_record_count = UINT64_MAX}, stop_token)
                  : digest_file(files[index], format.record_size(), max_bytes, stop_token);
          const Status& status = sources[index].status();
          return absl::IsUnavailable(status) || stop_token.stop_requested() ? status : Status();
        }));
  }
  return sources;
}

}  // namespace rangesort::input
