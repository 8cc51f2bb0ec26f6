#include "output/rejected_records.h"

#include <xxhash.h>

#include <string>
#include <utility>
#include <vector>

#include "output/json_document.h"
#include "proto/text_parts.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {

void add_rejected_records(storage::OutputStorage& storage, const proto::JobRecord& job,
                          Manifest& manifest, storage::PublishRequest& publication) {
  if (job.record_counts().rejected_count() == 0) return;
  RejectedRecords& rejected = manifest.rejected;
  std::string content;
  proto::visit_text_parts(
      job, [&](const proto::InputFile& file, const proto::TextPart& part, uint64_t first_line) {
        for (const proto::BadRecord& record : part.rejected_records()) {
          const OutputJson entry = {{"url", encode_bytes(file.url())},
                                    {"line", first_line + record.line_index()},
                                    {"column", record.column()},
                                    {"offset_bytes", file.header_bytes() + record.offset_bytes()},
                                    {"message", encode_bytes(record.message())},
                                    {"record", encode_bytes(record.content())}};
          content += entry.dump() + '\n';
          ++rejected.record_count;
          rejected.checksum += XXH3_64bits(record.content().data(), record.content().size());
        }
      });
  rejected.size_bytes = content.size();
  rejected.file_checksum = XXH3_64bits(content.data(), content.size());
  // A store keeps the files of a rejected publication, whose input may have been another.
  const std::string staged_url = storage::join_url(
      job.staging_url(), fmt::format("_rejected-{:016x}.jsonl", rejected.file_checksum));
  rejected.path = storage.get_published_path(job.request().output_url(), staged_url,
                                             std::string(kRejectedRecordsName));
  publication.metadata_files.push_back({rejected.path, std::move(content)});
}

Status check_rejected_file(const std::string& output_url, const RejectedRecords& rejected) {
  if (rejected.record_count == 0) return {};
  RS_ASSIGN_OR_RETURN(const proto::InputFile file,
                      pin_listed_file(output_url, rejected.path, rejected.size_bytes));
  std::vector<std::byte> content(rejected.size_bytes);
  RS_RETURN_IF_ERROR(storage::read_file_range(file, 0, content));
  const uint64_t checksum = XXH3_64bits(content.data(), content.size());
  if (checksum == rejected.file_checksum) return {};
  return make_path_error(
      StatusCode::kDataLoss, file.url(),
      "file={}: checksum={:016x} differs from the manifest's file_checksum={:016x}", file.url(),
      checksum, rejected.file_checksum);
}

}  // namespace rangesort::output
