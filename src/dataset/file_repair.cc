#include "dataset/file_repair.h"

#include "input/content_stream.h"
#include "input/file_names.h"
#include "input/record_framing.h"
#include "provenance/content_digest.h"
#include "storage/extents.h"

namespace rangesort::dataset {
namespace {

// Leaves in `records` what precedes an error.
Status read_first_records(const std::string& url, const proto::JobRequest& request,
                          std::string& records) {
  RS_ASSIGN_OR_RETURN(proto::InputFile file, storage::pin_file(url));
  input::mark_compression(file);
  const proto::InputOptions& options = request.input_options();
  RS_ASSIGN_OR_RETURN(const std::string start,
                      input::read_content(file, 0, options.header_prefix().size()));
  if (start == options.header_prefix() && !storage::try_skip_header(file, options.header_bytes())) {
    return {};
  }
  std::vector<std::byte> record(request.record_size());
  const Status status = input::visit_content(
      file, 0, provenance::kHeadRecordCount * record.size(), record,
      [&](std::span<std::byte> bytes) {
        if (bytes.size() == record.size()) {
          records.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
        }
        return Status();
      });
  if (!input::check_signature(file, records).ok()) records.clear();
  return status;
}

}  // namespace

Result<proto::ReadableHead> read_readable_head(const std::string& url,
                                               const proto::JobRequest& request) {
  std::string records;
  RS_RETURN_IF_ERROR(keep_outage(read_first_records(url, request, records)));
  proto::ReadableHead head;
  if (records.empty()) return head;
  proto::ContentDigest digest;
  provenance::add_to_digest(digest, std::as_bytes(std::span(records)), request.record_size(), 0);
  // An upload may start as a file of zeros.
  if (records.find_first_not_of('\0') != std::string::npos) {
    *head.mutable_record_hashes() = digest.segment_hashes();
  }
  return head;
}

bool is_repair(const proto::PendingFile& pending, const proto::SourceFile& file, bool is_alias) {
  if (!pending.has_readable_head() || !file.expected_hashes().empty()) return true;
  if (file.version() == pending.file().version()) return true;  // The options were wrong.
  const auto& expected_hashes = pending.readable_head().record_hashes();
  if (expected_hashes.empty()) return !is_alias;
  // The damage may be in one of these records, and unrelated files may share a header record.
  google::protobuf::RepeatedField<uint32_t> hashes = file.digest().segment_hashes();
  if (hashes.empty() && file.size_bytes() > 0) {  // The digest of a small file has the legacy form.
    hashes.Add(static_cast<uint32_t>(file.digest().first_record_checksum()));
    hashes.MergeFrom(file.digest().head_hashes());
  }
  int equal_count = 0;
  for (int index = 0; index < std::min(hashes.size(), expected_hashes.size()); ++index) {
    equal_count += hashes[index] == expected_hashes[index];
  }
  return 2 * equal_count > expected_hashes.size();
}

}  // namespace rangesort::dataset
