#include "output/publication.h"

#include <xxhash.h>

#include <algorithm>
#include <regex>

#include "base/record_content.h"
#include "base/version.h"
#include "output/checksum_staging.h"
#include "output/input_list.h"
#include "output/json_document.h"
#include "output/manifest.h"
#include "output/rejected_records.h"
#include "proto/file_lists.h"
#include "proto/input_file.h"
#include "proto/output_file.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "storage/s3_upload.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

constexpr const char* kInputListName = "_inputs.json";
constexpr const char* kInputListStem = "_inputs";

// Returns the publication_index in a staged input list's URL, or nothing for another file.
std::optional<uint32_t> parse_publication_index(const std::string& url) {
  static const std::regex pattern(R"(_inputs(?:-[0-9a-f]{16})?(?:-([0-9]{1,9}))?\.json)");
  const std::string name = storage::get_base_name(url);
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  return match[1].matched ? std::stoul(match[1]) : 0;
}

std::optional<DatasetMembership> describe_membership(const proto::JobRequest& request) {
  if (!request.has_dataset()) return std::nullopt;
  const proto::DatasetBinding& binding = request.dataset();
  const std::string path =
      request.output_url().substr(storage::join_url(binding.root_url(), "").size());
  std::string root_path = "..";
  for (auto count = std::ranges::count(path, '/'); count > 0; --count) root_path += "/..";
  return DatasetMembership{root_path, binding.dataset_id(), binding.transaction_id(),
                           binding.partition(), binding.supersedes_outputs()};
}

std::optional<DroppedRecords> describe_dropped_records(const proto::JobRecord& job) {
  if (!job.request().has_deduplication()) return std::nullopt;
  const proto::Deduplication& options = job.request().deduplication();
  DroppedRecords dropped{options.unique_fields(), options.keeps_last(),
                         proto::count_dropped_records(job)};
  for (const auto& [range_index, file] : job.accepted_files()) {
    dropped.checksum += file.duplicate_audit().input_checksum() - file.checksum();
  }
  return dropped;
}

// The input is the output and the rejected, retracted and dropped records, in size or count, and
// for text in checksum. Sets the totals of the retracted ones.
Status check_input_totals(const proto::JobRecord& job, Manifest& manifest) {
  uint64_t input_bytes = 0;
  proto::ContentDigest total;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    const proto::RangeSources& sources = file.sources();
    manifest.retracted_input.record_count += sources.retracted_count();
    manifest.retracted_input.checksum += sources.retracted_checksum();
    input_bytes += file.size_bytes() - sources.retracted_count() * manifest.record_size;
    total.set_record_count(total.record_count() + file.digest().record_count() -
                           sources.retracted_count());
    total.set_checksum(total.checksum() + file.digest().checksum() - sources.retracted_checksum());
  }
  const DroppedRecords dropped = manifest.get_dropped();
  input_bytes -= dropped.record_count * manifest.record_size;
  total.set_record_count(total.record_count() - dropped.record_count);
  total.set_checksum(total.checksum() - dropped.checksum);
  if (!manifest.text) {
    if (manifest.record_count * manifest.record_size == input_bytes) return {};
    return make_error(StatusCode::kDataLoss,
                      "record_count={} of the accepted files does not match input_bytes={}",
                      manifest.record_count, input_bytes);
  }
  if (manifest.record_count == total.record_count() && manifest.checksum == total.checksum() &&
      manifest.rejected.record_count == job.record_counts().rejected_count()) {
    return {};
  }
  return make_error(StatusCode::kDataLoss,
                    "the output has record_count={} checksum={:016x} rejected_count={}, but the "
                    "input files have record_count={} checksum={:016x} rejected_count={}",
                    manifest.record_count, manifest.checksum, manifest.rejected.record_count,
                    total.record_count(), total.checksum(), job.record_counts().rejected_count());
}

}  // namespace

Result<storage::PublishRequest> make_publish_request(storage::OutputStorage& storage,
                                                     const proto::JobRecord& job,
                                                     const std::string& publisher_id,
                                                     int64_t commit_unix_ms) {
  if (const auto listed = proto::omit_empty_ranges(job)) {
    return make_publish_request(storage, *listed, publisher_id, commit_unix_ms);
  }
  const proto::JobRequest& request = job.request();
  storage::PublishRequest publication{.output_url = request.output_url(),
                                      .staging_url = job.staging_url(),
                                      .publisher_id = publisher_id};
  Manifest manifest{.job_id = job.job_id(),
                    .record_size = request.record_size(),
                    .key = request.key(),
                    .columns = request.columns(),
                    .stable = request.stable(),
                    .program_version = std::string(get_program_version()),
                    .submit_unix_ms = job.submit_unix_ms(),
                    .commit_unix_ms = commit_unix_ms,
                    .input_urls = {request.input_urls().begin(), request.input_urls().end()},
                    .compression = request.compression(),
                    .dataset = describe_membership(request),
                    .dropped = describe_dropped_records(job)};
  if (request.has_text_format()) {
    RS_ASSIGN_OR_RETURN(manifest.text, text::read_schema(request.text_format(), request.key()));
    manifest.max_row_bytes = job.plan().max_row_bytes();
  }

  const size_t range_count = job.accepted_files().size();
  for (uint32_t index = 0; index < range_count; ++index) {
    if (!job.accepted_files().contains(index)) {
      return make_error(StatusCode::kDataLoss, "range_index={} has no accepted file", index);
    }
    const proto::RangeFile& file = job.accepted_files().at(index);
    const std::string path = storage.get_published_path(
        request.output_url(), file.url(),
        format_range_name(index, range_count, request.compression(), request.text_format().kind()));
    manifest.ranges.push_back({path, file.record_count(),
                               proto::get_range_file_bytes(request, file), file.checksum(),
                               file.first_key(), file.last_key()});
    if (manifest.text) manifest.ranges.back().content_bytes = file.size_bytes();
    manifest.ranges.back().key_samples = file.key_samples().SerializeAsString();
    manifest.record_count += file.record_count();
    manifest.checksum += file.checksum();
    publication.data_files.push_back({file.url(), path, file.version()});
    const proto::SourceColumnFile& column = file.sources();
    manifest.source_count = column.source_count();
    if (column.url().empty()) continue;
    const std::string column_path = storage.get_published_path(
        request.output_url(), column.url(), fmt::format("_sources-{:05}.bin", index));
    manifest.ranges.back().sources = {column_path, column.seed(), column.checksum()};
    publication.data_files.push_back({column.url(), column_path, column.version()});
  }
  RS_ASSIGN_OR_RETURN(const std::vector<bool> continued_flags, find_continued_ranges(manifest));
  for (size_t index = 0; index < range_count; ++index) {
    manifest.ranges[index].continues_previous = continued_flags[index];
  }
  const proto::FileLists lists = proto::get_file_lists(job, job.input_warning());
  manifest.late_files = {lists.late_files().begin(), lists.late_files().end()};
  for (const proto::LateFile& file : lists.late_file_details()) {
    manifest.late_file_details.push_back({file.url(), file.size_bytes(), file.version(),
                                          file.output_url(), /*is_copy=*/false, file.job_id()});
  }
  manifest.changed_files = {lists.changed_files().begin(), lists.changed_files().end()};
  for (const proto::BadFile& file : lists.omitted_files()) {
    manifest.omitted_files.push_back({file.url(), file.code(), redact_content(file.message()),
                                      file.output_url(), file.job_id(), file.readable_head()});
  }
  for (const proto::SourceFile& file : lists.removed_sources()) {
    manifest.removed_sources.push_back(file.url());
  }
  manifest.input_warning = lists.input_warning();
  // A store keeps the files of a rejected publication, whose input may have been another.
  std::string input_list = serialize_job_inputs(job);
  RS_RETURN_IF_ERROR(check_input_list_size(input_list.size()));
  const std::string staged_name = fmt::format(
      "{}-{:016x}{}.json", kInputListStem, XXH3_64bits(input_list.data(), input_list.size()),
      job.publication_index() == 0 ? "" : fmt::format("-{}", job.publication_index()));
  manifest.input_list_path = storage.get_published_path(
      request.output_url(), storage::join_url(job.staging_url(), staged_name), kInputListName);
  publication.metadata_files.push_back({manifest.input_list_path, std::move(input_list)});
  add_checksum_files(storage, job, manifest, publication);
  add_rejected_records(storage, job, manifest, publication);
  RS_RETURN_IF_ERROR(validate_manifest(manifest));
  RS_RETURN_IF_ERROR(check_input_totals(job, manifest));
  publication.manifest = {std::string(kManifestName), serialize_manifest(manifest)};
  if (publication.manifest.content.size() > kMaxDocumentBytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "the manifest of range_count={} would exceed max_size_bytes={}: use fewer "
                      "--ranges",
                      range_count, kMaxDocumentBytes);
  }
  return publication;
}

Result<proto::RetainedFiles> find_unlogged_publications(
    storage::Storage& storage, const proto::JobRecord& job, const std::string& known_list_url,
    const std::vector<std::string>* listed_urls) {
  proto::RetainedFiles retained;
  if (!proto::is_published_in_place(job)) return retained;
  const uint32_t logged_count = job.publication_index() + (job.commit_decided() ? 1 : 0);
  const std::string prefix = storage::join_url(job.staging_url(), kInputListStem);
  const auto visit_url = [&](const std::string& url) {
    if (!url.starts_with(prefix) || url == known_list_url) return true;
    const std::optional<uint32_t> index = parse_publication_index(url);
    if (index && *index >= logged_count) {
      retained.set_publication_index(std::max(retained.publication_index(), *index + 1));
    }
    return true;
  };
  if (listed_urls != nullptr) {
    std::ranges::for_each(*listed_urls, visit_url);
  } else {
    RS_RETURN_IF_ERROR(storage.list_keys(
        {prefix}, [&](const storage::FileInfo& file) { return visit_url(file.url); }));
  }
  if (retained.publication_index() == 0) return retained;
  RS_ASSIGN_OR_RETURN(const auto files, storage.list_files(job.staging_url()));
  for (const storage::FileInfo& file : files) {
    // No manifest lists a hidden file. Cleanup aborts the upload of a marker that it deletes.
    if (storage::get_base_name(file.url).starts_with('.') ||
        file.url.ends_with(storage::kUploadMarkerSuffix)) {
      continue;
    }
    retained.add_url_hashes(proto::hash_committed_url(file.url));
  }
  return retained;
}

Result<std::optional<proto::JobRecord>> read_published_job(storage::Storage& storage,
                                                           const std::string& output_url) {
  const Result<Manifest> manifest = read_manifest(storage, output_url);
  if (absl::IsNotFound(manifest.status())) return std::nullopt;
  RS_RETURN_IF_ERROR(manifest.status());
  proto::InputPacker packer;
  const auto add_file = [&](proto::InputFile file) { packer.add_file(std::move(file)); };
  RS_ASSIGN_OR_RETURN(InputList inputs, read_input_list(storage, output_url, *manifest, add_file));

  proto::JobRecord job;
  job.set_job_id(manifest->job_id);
  job.set_state(proto::SUCCEEDED);
  job.set_submit_unix_ms(manifest->submit_unix_ms);
  job.set_end_unix_ms(manifest->commit_unix_ms);
  proto::set_input_set(job, std::move(packer).finish_set());
  for (const OmittedFile& file : manifest->omitted_files) {
    proto::Provenance& lists = *job.mutable_provenance();
    // An inherited file does not count against --max-bad-files.
    *(file.output_url.empty() ? lists.add_bad_files()
                              : lists.mutable_inherited_lists()->add_omitted_files()) =
        convert_to_bad_file(file);
  }
  const proto::Provenance provenance = std::move(inputs.provenance).value_or(proto::Provenance());
  for (const proto::SkippedFile& file : provenance.skipped_files()) {
    if (file.reason() == proto::SkippedFile::DUPLICATE)
      *job.mutable_provenance()->add_skipped_files() = file;
  }
  for (const std::string& url : manifest->removed_sources) {
    job.mutable_provenance()->add_removed_sources()->set_url(url);
  }
  job.mutable_late_files()->Add(manifest->late_files.begin(), manifest->late_files.end());
  job.mutable_changed_files()->Add(manifest->changed_files.begin(), manifest->changed_files.end());
  job.set_input_warning(proto::strip_removal_warning(manifest->input_warning, job.provenance()));
  proto::JobRequest& request = *job.mutable_request();
  for (const std::string& url : manifest->input_urls) request.add_input_urls(url);
  request.set_output_url(output_url);
  *request.mutable_input_options() = std::move(inputs.options);
  if (manifest->dataset) {
    request.mutable_dataset()->set_dataset_id(manifest->dataset->dataset_id);
    request.mutable_dataset()->set_transaction_id(manifest->dataset->transaction_id);
  }
  request.set_key(manifest->key);
  request.set_record_size(manifest->record_size);
  if (manifest->text) {
    *request.mutable_text_format() = text::convert_to_message(*manifest->text);
  }
  if (manifest->text || manifest->retracted_input.record_count > 0) {
    job.mutable_record_counts()->set_record_count(manifest->record_count +
                                                  manifest->get_dropped().record_count);
    job.mutable_record_counts()->set_rejected_count(manifest->rejected.record_count);
  }
  if (manifest->dropped) {
    *request.mutable_deduplication() = manifest->dropped->get_options();
    job.set_dropped_record_count(manifest->dropped->record_count);
  }
  request.set_columns(manifest->columns);
  request.set_stable(manifest->stable);
  request.set_stores_sources(manifest->source_count > 0);
  request.set_compression(manifest->compression);
  for (uint32_t index = 0; index < manifest->ranges.size(); ++index) {
    const ManifestRange& range = manifest->ranges[index];
    proto::RangeFile& file = (*job.mutable_accepted_files())[index];
    file.set_url(storage::join_url(output_url, range.path));
    file.set_record_count(range.record_count);
    file.set_size_bytes(range.content_bytes);
    file.set_stored_bytes(range.size_bytes);
    file.set_checksum(range.checksum);
    file.set_first_key(range.first_key);
    file.set_last_key(range.last_key);
  }
  return job;
}

}  // namespace rangesort::output
