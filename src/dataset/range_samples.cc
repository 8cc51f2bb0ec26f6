#include "dataset/range_samples.h"

#include "dataset/output_selection.h"
#include "input/file_digest.h"
#include "input/url_expansion.h"
#include "output/manifest.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::string get_samples_url(const std::string& root_url, const std::string& job_id,
                            int64_t commit_unix_ms) {
  return get_metadata_url(root_url, fmt::format("sources/{}-{}.ranges", job_id, commit_unix_ms));
}

std::string get_samples_url(const std::string& root_url, const proto::DatasetOutput& output) {
  return get_samples_url(root_url, output.job_id(), output.commit_unix_ms());
}

// `sample` is null if the range's first records are unknown.
void add_range_rows(const std::string& output_path, const output::Manifest& manifest,
                    const output::ManifestRange& range, const proto::SourceFile* sample,
                    proto::SourceTable& table) {
  const std::string path = output_path + '/' + range.path;
  if (sample != nullptr && range.record_count > 0) {
    proto::SourceFile& head = *table.add_rows()->mutable_file();
    head.set_url(path);
    head.set_size_bytes(sample->size_bytes());
    *head.mutable_digest() = sample->digest();
  }
  proto::SourceFile& whole = *table.add_rows()->mutable_file();
  whole.set_url(path);
  whole.set_size_bytes(manifest.count_units(range) * manifest.record_size);
  whole.mutable_digest()->set_checksum(range.checksum);
  if (!manifest.text) return;
  whole.mutable_digest()->set_record_count(range.record_count);
  whole.mutable_digest()->set_identity_checksum(range.checksum);
}

// Stores `table` if it is complete. Returns the error of the first range that it has left out.
Status sample_ranges(const std::string& root_url, const proto::DatasetOutput& output,
                     const std::stop_token& stop_token, proto::SourceTable& table) {
  const std::string url = storage::join_url(root_url, output.path());
  input::ListingBudget budget(stop_token);
  RS_ASSIGN_OR_RETURN(input::UrlExpansion expansion, input::expand_url(url + '/', {}, budget));
  if (expansion.outputs.size() != 1 || expansion.outputs[0].url != url ||
      expansion.outputs[0].manifest.job_id != output.job_id()) {
    return absl::NotFoundError(url);
  }
  const output::Manifest& manifest = expansion.outputs[0].manifest;
  std::vector<proto::InputFile>& files = expansion.files;
  for (size_t index = 0; index < files.size(); ++index) {
    output::describe_range_content(manifest, manifest.ranges[index], files[index]);
    files[index].set_is_size_estimated(false);
  }
  RS_ASSIGN_OR_RETURN(const auto samples,
                      input::sample_files(files, output::make_record_format(manifest), stop_token));
  Status status;
  for (size_t index = 0; index < files.size(); ++index) {
    status.Update(samples[index].status());
    add_range_rows(output.path(), manifest, manifest.ranges[index],
                   samples[index].ok() ? &*samples[index] : nullptr, table);
  }
  if (status.ok()) {
    write_checked_file(get_samples_url(root_url, output), table.SerializeAsString()).IgnoreError();
  }
  return status;
}

}  // namespace

Status write_range_samples(const proto::JobRecord& job) {
  std::vector<const proto::RangeFile*> files;  // The manifest may omit those without records.
  for (uint32_t index = 0; job.accepted_files().contains(index); ++index) {
    const proto::RangeFile& file = job.accepted_files().at(index);
    if (file.record_count() == 0) continue;
    if (!file.has_head_sample()) return {};
    files.push_back(&file);
  }
  if (files.empty()) return {};
  const std::string& root_url = job.request().dataset().root_url();
  const std::string& output_url = job.request().output_url();
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_manifest(output_url));
  if (manifest.job_id != job.job_id()) return {};
  const std::string output_path = get_relative_path(root_url, output_url);
  proto::SourceTable table;
  auto file = files.begin();
  for (const output::ManifestRange& range : manifest.ranges) {
    const proto::SourceFile* sample = nullptr;
    if (range.record_count > 0) {
      if (file == files.end() || (*file)->block_digest() != range.block_digest) return {};
      sample = &(*file++)->head_sample();
    }
    add_range_rows(output_path, manifest, range, sample, table);
  }
  return write_checked_file(get_samples_url(root_url, job.job_id(), manifest.commit_unix_ms),
                            table.SerializeAsString());
}

Result<std::vector<proto::SourceFile>> read_range_samples(const std::string& root_url,
                                                          const proto::DatasetOutput& output,
                                                          MetadataReader& reader) {
  const Result<std::string> content = reader.read_file(get_samples_url(root_url, output));
  RS_RETURN_IF_ERROR(keep_outage(content.status()));
  proto::SourceTable table;
  if (!content.ok() || !table.ParseFromString(*content)) {
    table.Clear();
    RS_RETURN_IF_ERROR(keep_outage(sample_ranges(root_url, output, {}, table)));
  }
  std::vector<proto::SourceFile> files;
  for (proto::SourceRow& row : *table.mutable_rows())
    files.push_back(std::move(*row.mutable_file()));
  return files;
}

void expect_range_samples(const std::string& root_url, const proto::DatasetOutput& output,
                          MetadataReader& reader) {
  // The log does not have the range count. A range takes under 1 KiB, and 40 TB have 22,000.
  constexpr uint64_t kRecordsPerRange = 1'000'000;
  constexpr uint64_t kMaxRangeCount = 16'384;
  const uint64_t range_count = output.totals().record_count() / kRecordsPerRange + 1;
  reader.expect_file(get_samples_url(root_url, output),
                     std::min(range_count, kMaxRangeCount) * kKiB);
}

Status complete_range_samples(const std::string& root_url, const proto::DatasetOutput& output,
                              const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  Status status = storage->get_file_info(get_samples_url(root_url, output)).status();
  proto::SourceTable table;
  return absl::IsNotFound(status) ? sample_ranges(root_url, output, stop_token, table) : status;
}

}  // namespace rangesort::dataset
