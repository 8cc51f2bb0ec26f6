#include "input/readable_head.h"

#include "base/file_version.h"
#include "base/parallel.h"
#include "input/content_stream.h"
#include "input/file_names.h"
#include "input/record_framing.h"
#include "input/text_reader.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using Hashes = google::protobuf::RepeatedField<uint32_t>;

// Sets `hashes` to those of the records that precede any error.
Status hash_first_records(const proto::InputFile& file, uint64_t offset_bytes, uint32_t record_size,
                          Hashes& hashes) {
  std::string records;
  std::vector<std::byte> record(record_size);
  const auto add_record = [&](std::span<std::byte> bytes) {
    if (bytes.size() == record_size) {
      records.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    }
    return Status();
  };
  Status status = visit_content(
      file, offset_bytes, uint64_t{provenance::kHeadRecordCount} * record_size, record, add_record);
  // An upload may start as a file of zeros.
  if (records.find_first_not_of('\0') != std::string::npos && check_signature(file, records).ok()) {
    proto::ContentDigest digest;
    provenance::add_to_digest(digest, std::as_bytes(std::span(records)), record_size, 0);
    hashes = digest.segment_hashes();
  }
  return status;
}

// Digests the first records of a text file, and then stops the read.
class HeadDigester final : public TextConsumer {
 public:
  Status add_row(const sort::RowContent& row, uint64_t) override {
    digester_.add_record(row.record, 0);
    return ++record_count_ < provenance::kHeadRecordCount ? Status() : absl::CancelledError("");
  }
  Status end_extent(int, proto::MappedSplit::Content, const Status& status, bool) override {
    return status;
  }
  Hashes take_hashes() {
    return record_count_ == 0 ? Hashes() : digester_.take_digest().segment_hashes();
  }

 private:
  provenance::TextDigester digester_{/*starts_file=*/true};
  uint32_t record_count_ = 0;
};

Status hash_first_text_records(const proto::InputFile& file, const proto::RecordFormat& format,
                               Hashes& hashes) {
  RS_ASSIGN_OR_RETURN(const text::RecordSyntax syntax, text::RecordSyntax::parse(format));
  storage::ExtentList extents;
  *extents.Add() = storage::make_whole_extent(file);
  std::vector<std::byte> buffer(text::kFileHeadBytes);
  HeadDigester digester;
  Status status = read_text_extents(extents, syntax, {}, buffer, digester);
  hashes = digester.take_hashes();
  return status;
}

Status fill_head(const std::string& url, const proto::JobRequest& request,
                 proto::ReadableHead& head) {
  RS_ASSIGN_OR_RETURN(proto::InputFile file, storage::pin_file(url));
  mark_compression(file);
  const proto::InputOptions& options = request.input_options();
  RS_ASSIGN_OR_RETURN(const std::string start,
                      read_content(file, 0, options.header_prefix().size()));
  if (start == options.header_prefix() && !storage::try_skip_header(file, options.header_bytes())) {
    return {};
  }
  if (request.has_text_format()) {
    return hash_first_text_records(file, proto::make_record_format(request),
                                   *head.mutable_record_hashes());
  }
  const uint32_t record_size = request.record_size();
  RS_RETURN_IF_ERROR(hash_first_records(file, 0, record_size, *head.mutable_record_hashes()));
  const uint64_t excess_bytes = file.size_bytes() % record_size;
  if (excess_bytes == 0) return {};
  return hash_first_records(file, excess_bytes, record_size, *head.mutable_end_aligned_hashes());
}

// The damage may be in one of these records, and unrelated files may share a header record.
bool has_most_hashes(const Hashes& hashes, const Hashes& expected_hashes) {
  int equal_count = 0;
  for (int index = 0; index < std::min(hashes.size(), expected_hashes.size()); ++index) {
    equal_count += hashes[index] == expected_hashes[index];
  }
  return 2 * equal_count > expected_hashes.size();
}

}  // namespace

Result<proto::ReadableHead> read_readable_head(const std::string& url,
                                               const proto::JobRequest& request) {
  proto::ReadableHead head;
  RS_RETURN_IF_ERROR(keep_outage(fill_head(url, request, head)));
  return head;
}

Status add_readable_heads(const proto::JobRequest& request, bool needs_versions,
                          proto::Provenance& provenance) {
  constexpr int kMaxHeadCount = 1000;  // Bounds the job's record in the state log.
  if (request.has_dataset()) return {};
  const size_t count = std::min(provenance.bad_files_size(), kMaxHeadCount);
  auto& files = *provenance.mutable_bad_files();
  return run_in_parallel(count, kStorageConcurrency, [&](size_t index, size_t) -> Status {
    proto::BadFile& file = files[static_cast<int>(index)];
    if (needs_versions && file.version().empty()) return {};
    RS_ASSIGN_OR_RETURN(const proto::ReadableHead head, read_readable_head(file.url(), request));
    if (needs_versions) {
      const Result<proto::InputFile> present = storage::pin_file(file.url());
      if (!present.ok() || present->version() != remove_change_time(file.version())) return {};
    }
    file.set_readable_head(head.SerializeAsString());
    return {};
  });
}

bool starts_with_head(const Hashes& hashes, const proto::ReadableHead& head) {
  return has_most_hashes(hashes, head.record_hashes()) ||
         has_most_hashes(hashes, head.end_aligned_hashes());
}

}  // namespace rangesort::input
