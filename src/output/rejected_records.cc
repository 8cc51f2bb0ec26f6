#include "output/rejected_records.h"

#include <xxhash.h>

#include <string>
#include <utility>

#include "output/json_document.h"
#include "proto/text_parts.h"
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

}  // namespace rangesort::output
