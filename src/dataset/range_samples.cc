#include "dataset/range_samples.h"

#include "dataset/metadata_files.h"
#include "input/file_digest.h"
#include "output/manifest.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

// Returns the error of the first range that it has left out.
Status sample_ranges(const std::string& root_url, const proto::DatasetOutput& output,
                     proto::SourceTable& table) {
  const std::string url = storage::join_url(root_url, output.path());
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_manifest(url));
  if (manifest.job_id != output.job_id()) return absl::NotFoundError(url);
  std::vector<proto::InputFile> files(manifest.ranges.size());
  RS_RETURN_IF_ERROR(output::pin_range_files(url, manifest.ranges, files));
  for (size_t index = 0; index < files.size(); ++index) {
    output::describe_range_content(manifest, manifest.ranges[index], files[index]);
  }
  RS_ASSIGN_OR_RETURN(auto samples,
                      input::sample_files(files, output::make_record_format(manifest)));
  Status status;
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string path = output.path() + '/' + manifest.ranges[index].path;
    status.Update(samples[index].status());
    if (samples[index].ok())
      (*table.add_rows()->mutable_file() = *std::move(samples[index])).set_url(path);
    proto::SourceFile& whole = *table.add_rows()->mutable_file();
    whole.set_url(path);
    whole.set_size_bytes(files[index].size_bytes());
    whole.mutable_digest()->set_checksum(manifest.ranges[index].checksum);
    if (!manifest.text) continue;
    whole.mutable_digest()->set_record_count(manifest.ranges[index].record_count);
    whole.mutable_digest()->set_identity_checksum(manifest.ranges[index].checksum);
  }
  return status;
}

}  // namespace

Result<std::vector<proto::SourceFile>> read_range_samples(const std::string& root_url,
                                                          const proto::DatasetOutput& output) {
  const std::string url = get_metadata_url(
      root_url, fmt::format("sources/{}-{}.ranges", output.job_id(), output.commit_unix_ms()));
  const Result<std::string> content = read_checked_file(url);
  RS_RETURN_IF_ERROR(keep_outage(content.status()));
  proto::SourceTable table;
  if (!content.ok() || !table.ParseFromString(*content)) {
    table.Clear();
    const Status status = sample_ranges(root_url, output, table);
    RS_RETURN_IF_ERROR(keep_outage(status));
    if (status.ok()) write_checked_file(url, table.SerializeAsString()).IgnoreError();
  }
  std::vector<proto::SourceFile> files;
  for (proto::SourceRow& row : *table.mutable_rows())
    files.push_back(std::move(*row.mutable_file()));
  return files;
}

}  // namespace rangesort::dataset
