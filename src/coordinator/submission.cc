#include "coordinator/submission.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/fault_injection.h"
#include "base/file_version.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/runtime.h"
#include "base/sizes.h"
#include "coordinator/dataset_calls.h"
#include "dataset/job_input.h"
#include "input/content_stream.h"
#include "input/file_digest.h"
#include "input/input_listing.h"
#include "input/input_selection.h"
#include "input/size_estimate.h"
#include "input/text_reader.h"
#include "input/uncovered_directories.h"
#include "output/columns.h"
#include "output/duplicate_rule.h"
#include "output/output_files.h"
#include "output/publication.h"
#include "partition/mapped_input.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"
#include "scheduler/jobs/input_reconciliation.h"
#include "sort/record_format.h"
#include "storage/extents.h"
#include "storage/output_storage.h"
#include "storage/run_directory.h"
#include "storage/url.h"
#include "text/line_text.h"
#include "text/record_defect.h"

namespace rangesort::coordinator {
namespace {

using input::convert_to_refusal;

constexpr uint64_t kSampleKeyCount = 5;
// The coordinator reads this much in well under a minute, while the client waits.
constexpr uint64_t kMaxComparedBytes = 4 * kGiB;

Status check_absolute_url(const std::string& url) {
  if (url.starts_with('/') || is_s3_url(url)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "url={} must be an absolute path or s3://bucket/prefix", url);
}

void inherit_columns(const std::set<std::string>& columns, const sort::RecordFormat& format,
                     scheduler::Submission& submission) {
  if (columns.empty() || !submission.request.columns().empty() || format.has_rows()) return;
  const Result<std::string> inherited =
      output::normalize_columns(*columns.begin(), format.get_layout());
  if (columns.size() == 1 && inherited.ok()) return submission.request.set_columns(*inherited);
  submission.notices.emplace_back(
      "the columns of the earlier outputs differ or do not fit the key; choose with --columns");
}

// --duplicate-files skip leaves out the source files of earlier outputs. That loses the records
// that such an output has dropped, unless this job would drop them too.
Status check_skipped_sources(const proto::JobRequest& submitted,
                             const input::InputListing& listing) {
  if (submitted.input_options().duplicate_files() != proto::DUPLICATES_SKIP) return {};
  proto::JobRequest request = submitted;
  proto::set_record_format(listing.format, request);
  RS_RETURN_IF_ERROR(output::normalize_deduplication(request));
  std::set<std::string> output_urls;
  for (const proto::InputFile& file : listing.files) output_urls.insert(file.sorted_output_url());
  output_urls.erase("");
  for (const std::string& url : output_urls) {
    RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(url));
    const output::DroppedRecords dropped = manifest.get_dropped();
    if (dropped.record_count == 0 ||
        (manifest.key == request.key() && manifest.has_deduplication(request.deduplication()))) {
      continue;
    }
    return make_path_error(StatusCode::kInvalidArgument, url,
                           "output={} lacks dropped_record_count={} of its source files, so "
                           "--duplicate-files skip needs its --key, --unique, --keep and "
                           "--duplicate-records",
                           url, dropped.record_count);
  }
  return {};
}

Status inspect_input(const sort::RecordFormat& format, const proto::JobRecord& known_job,
                     scheduler::Submission& submission, const std::stop_token& stop_token) {
  Result<input::InputListing> listing;
  run_with_dataset_filter(submission.request, [&](const input::FileFilter& filter_files) {
    listing = inspect_job_input(
        submission.request,
        {.stop_token = stop_token, .known_job = &known_job, .filter_files = filter_files});
  });
  if (!listing.ok()) {
    submission.inputs = listing.status();
    // Without a listing, the format of text is unknown, so the request matches no job.
    return format.has_rows() ? listing.status() : Status();
  }
  proto::set_record_format(listing->format, submission.request);
  if (submission.request.has_text_format() &&
      submission.request.compression() == proto::COMPRESSION_COLUMNS) {
    return absl::InvalidArgumentError(
        "compression=columns needs records of fixed width; use --compression zstd for text");
  }
  RS_RETURN_IF_ERROR(output::normalize_deduplication(submission.request));
  submission.notices = std::move(listing->notices);
  inherit_columns(listing->columns, format, submission);
  submission.provenance = std::move(listing->provenance);
  submission.sorted_urls = std::move(listing->sorted_urls);
  submission.is_listing_complete = listing->is_complete;
  if (listing->refusal.ok()) {
    submission.inputs = std::move(listing->files);
  } else {
    submission.inputs = listing->refusal;
    submission.refused_inputs = std::move(listing->files);
  }
  return {};
}

// Gives each input file of the published job its current version, if that has the recorded content.
// Sets `read_error` if the only files that may have changed are those that cannot be read.
Status repin_equal_files(proto::JobRecord& job, std::span<const proto::InputFile> listed_files,
                         std::string& warning, Status& read_error,
                         const std::stop_token& stop_token) {
  google::protobuf::Map<uint32_t, std::string> versions;
  const proto::PinnedInputs inputs(job);
  std::vector<uint32_t> file_indexes;
  std::vector<proto::InputFile> files;  // Of file_indexes, with their current versions.
  uint64_t compared_bytes = 0;
  size_t unreadable_count = 0;
  const auto compare_files = [&]() -> Status {
    const proto::RecordFormat format = proto::make_record_format(job.request());
    RS_ASSIGN_OR_RETURN(
        const auto contents,
        input::digest_files(files, format, compared_bytes + format.record_size(), stop_token));
    for (size_t index = 0; index < files.size(); ++index) {
      const proto::InputFile& file = files[index];
      // It has changed as much as one that the listing lacks.
      if (absl::IsNotFound(contents[index].status())) continue;
      read_error.Update(contents[index].status());
      if (!contents[index].ok()) ++unreadable_count;
      if (!contents[index].ok() || contents[index]->size_bytes() != file.size_bytes()) continue;
      const proto::ContentDigest& digest = contents[index]->digest();
      // A range that no map has read has only the checksum of its manifest.
      if (file.sorted_output_url().empty() || file.digest().ordered_checksum() != 0
              ? provenance::is_same_content(digest, file.digest())
              : digest.checksum() == file.digest().checksum()) {
        versions[file_indexes[index]] = file.version();
      }
    }
    file_indexes.clear();
    files.clear();
    return {};
  };
  const scheduler::InputDifference difference(job, listed_files);
  for (const auto& [index, version] : difference.other_versions) {
    const proto::InputFile& pinned = inputs.get_file(index);
    if (pinned.has_digest() && compared_bytes + pinned.size_bytes() <= kMaxComparedBytes) {
      compared_bytes += pinned.size_bytes();
      file_indexes.push_back(index);
      files.emplace_back(pinned).set_version(version);
      if (files.size() == input::kDigestBatchFileCount) RS_RETURN_IF_ERROR(compare_files());
    } else if (is_same_version(remove_change_time(pinned.version()), version)) {
      versions[index] = version;
      warning = fmt::format(
          "file_count={} have another change time, last path={}; `rangesort verify` compares them",
          versions.size(), pinned.url());
    }
  }
  RS_RETURN_IF_ERROR(compare_files());
  if (!difference.missing_indexes.empty() || !difference.resized_indexes.empty() ||
      versions.size() + unreadable_count < difference.other_versions.size()) {
    read_error = {};
  }
  if (!versions.empty()) proto::set_pinned_versions(job, versions);
  return {};
}

Status inspect_output(scheduler::Submission& submission) {
  const std::string& output_url = submission.request.output_url();
  RS_ASSIGN_OR_RETURN(storage::OutputStorage* const storage,
                      storage::get_output_storage(output_url));
  submission.staging_url = storage->get_staging_url(output_url, submission.job_id);
  submission.output_parent_version = input::read_parent_version(submission.staging_url);
  Status status = storage->check_output_unused(output_url);
  submission.output_status = convert_to_refusal(status);
  if (!absl::IsAlreadyExists(status)) return status;
  RS_ASSIGN_OR_RETURN(submission.published_job, output::read_published_job(*storage, output_url));
  if (submission.published_job) {
    const std::string& job_id = submission.published_job->job_id();
    // The id becomes part of a path that cleanup deletes.
    if (job_id.empty() || job_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
      return make_error(StatusCode::kInvalidArgument,
                        "output={}: job_id={} of its manifest is not hexadecimal", output_url,
                        job_id);
    }
    submission.published_staging_url = storage->get_staging_url(output_url, job_id);
    // A repeated submission must not report success for an output that has since lost a file.
    RS_ASSIGN_OR_RETURN(const output::Manifest manifest,
                        output::read_required_manifest(output_url));
    RS_RETURN_IF_ERROR(
        output::OutputFiles(output_url, manifest).open_ranges({0, manifest.record_count}));
    submission.published_retracted_count = manifest.retracted_input.record_count;
  }
  return {};
}

// A header of whole records leaves a file well-formed whether or not it is skipped, so an output
// with other header options may lack a record of a file, or hold its header.
Status check_same_headers(const proto::JobRecord& published, const proto::JobRequest& request,
                          std::span<const proto::InputFile> files) {
  const proto::InputOptions& options = published.request().input_options();
  if (options.header_bytes() == request.input_options().header_bytes() &&
      options.header_prefix() == request.input_options().header_prefix()) {
    return {};
  }
  absl::flat_hash_map<std::string_view, uint64_t> header_sizes;
  for (const proto::InputFile& file : files) header_sizes[file.url()] = file.header_bytes();
  const proto::PinnedInputs inputs(published);
  for (const proto::InputFile& file : inputs.get_files()) {
    const auto entry = header_sizes.find(file.url());
    if (entry == header_sizes.end() || entry->second == file.header_bytes()) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is not empty: it holds the result of job_id={}, which had other "
                      "header options and read input={} with header_bytes={}, not {}; nothing is "
                      "overwritten, so delete the output if its options were wrong",
                      request.output_url(), published.job_id(), file.url(), file.header_bytes(),
                      entry->second);
  }
  return {};
}

Status check_dataset_output(const proto::JobRequest& request) {
  const std::string& root_url = request.dataset().root_url();
  if (!request.has_dataset() || storage::is_below_url(request.output_url(), root_url)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "output={} is not below dataset={} on the coordinator; replace the symbolic "
                    "link in its path by a directory",
                    request.output_url(), root_url);
}

// The client repeats a submission whose job was lost, or whose reply was.
Status commit_published_job(const scheduler::Submission& submission) {
  const proto::JobRequest& request = submission.request;
  const proto::JobRecord& published = *submission.published_job;
  if (published.request().dataset().transaction_id() != request.dataset().transaction_id()) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is not empty: it holds the result of job_id={}, which is not that "
                      "of transaction_id={}; nothing is overwritten",
                      request.output_url(), published.job_id(), request.dataset().transaction_id());
  }
  proto::JobRecord job;
  job.set_job_id(published.job_id());
  *job.mutable_request() = request;
  return record_commit(job);
}

// Collects the first records of a dry run.
class RecordCollector final : public input::TextConsumer {
 public:
  explicit RecordCollector(proto::DryRunReply& sample) : sample_(sample) {}

  Status add_row(const sort::RowContent& row, uint64_t) override {
    sample_.add_sampled_records(text::quote_value(text::remove_terminator(row.record)));
    return std::cmp_less(sample_.sampled_records_size(), kSampleKeyCount)
               ? Status()
               : absl::CancelledError("");
  }
  Status end_extent(int, proto::MappedSplit::Content, const Status& status, bool) override {
    return status;
  }

 private:
  proto::DryRunReply& sample_;
};

Result<proto::DryRunReply> sample_text_input(const proto::JobRequest& request,
                                             std::span<const proto::InputFile> files) {
  RS_ASSIGN_OR_RETURN(const text::RecordSyntax syntax,
                      text::RecordSyntax::parse(proto::make_record_format(request)));
  proto::DryRunReply sample;
  const auto file = std::ranges::find_if_not(files, proto::is_empty_file);
  if (file == files.end()) return sample;
  storage::ExtentList extents;
  *extents.Add() = storage::make_whole_extent(*file);
  RecordCollector collector(sample);
  std::vector<std::byte> buffer(text::kFileHeadBytes);
  const Status status = input::read_text_extents(
      extents, syntax, {.max_bad_record_count = request.input_options().max_bad_record_count()},
      buffer, collector);
  if (!absl::IsCancelled(status)) RS_RETURN_IF_ERROR(convert_to_refusal(status));
  return sample;
}

}  // namespace

Result<input::InputListing> inspect_job_input(const proto::JobRequest& request,
                                              input::ListingContext context) {
  context.resolve_expansions = dataset::resolve_job_input;
  RS_ASSIGN_OR_RETURN(input::InputListing listing, input::inspect_inputs(request, context));
  const Status status = check_skipped_sources(request, listing);
  RS_RETURN_IF_ERROR(keep_outage(status));
  listing.refusal.Update(convert_to_refusal(status));
  return listing;
}

Result<scheduler::Submission> inspect_submission(const proto::JobRequest& request,
                                                 const std::stop_token& stop_token,
                                                 const proto::JobRecord& open_job) {
  RS_ASSIGN_OR_RETURN(const sort::RecordFormat format,
                      sort::RecordFormat::parse(proto::make_record_format(request)));
  for (const std::string& url : request.input_urls()) RS_RETURN_IF_ERROR(check_absolute_url(url));
  RS_RETURN_IF_ERROR(check_absolute_url(request.output_url()));

  scheduler::Submission submission{.request = request, .job_id = generate_random_id()};
  submission.request.set_record_size(format.get_unit_size());
  if (format.has_rows()) {
    *submission.request.mutable_requested_text_format() = request.text_format();
  } else {
    submission.request.set_key(format.get_layout().format_specification());
    RS_ASSIGN_OR_RETURN(*submission.request.mutable_columns(),
                        output::normalize_columns(request.columns(), format.get_layout()));
    RS_RETURN_IF_ERROR(output::normalize_deduplication(submission.request));
  }
  // A client without the mount cannot resolve symbolic links, and an output must have one name.
  RS_ASSIGN_OR_RETURN(*submission.request.mutable_output_url(),
                      storage::normalize_url(request.output_url()));
  // The output comes first, so that its input list is packed before the listing takes memory.
  if (const Status status = convert_to_refusal(inspect_output(submission)); !status.ok()) {
    // Its mounts and credentials may differ from the client's.
    return make_error(status.code(), "the coordinator cannot use the output: {}",
                      get_message(status));
  }
  RS_RETURN_IF_ERROR(check_dataset_output(submission.request));
  if (!request.run_storage_url().empty() && !submission.published_job) {
    if (const Status status = storage::check_run_storage(request.run_storage_url()); !status.ok()) {
      return make_error(StatusCode::kInvalidArgument,
                        "the coordinator cannot use --run-storage: {}", get_message(status));
    }
  }
  if (request.has_dataset() && submission.published_job) {
    if (!request.prepare()) RS_RETURN_IF_ERROR(commit_published_job(submission));
    return submission;
  }
  release_free_memory();
  RS_RETURN_IF_ERROR(inspect_input(format,
                                   submission.published_job ? *submission.published_job : open_job,
                                   submission, stop_token));
  if (submission.inputs.ok() && !submission.published_job) {
    RS_RETURN_IF_ERROR(input::estimate_sizes(submission.request, *submission.inputs));
  }
  if (submission.published_job && (submission.inputs.ok() || submission.refused_inputs)) {
    std::vector<proto::InputFile>& files =
        submission.refused_inputs ? *submission.refused_inputs : *submission.inputs;
    RS_RETURN_IF_ERROR(check_same_headers(*submission.published_job, request, files));
    RS_RETURN_IF_ERROR(repin_equal_files(*submission.published_job, files, submission.input_warning,
                                         submission.comparison_error, stop_token));
  }
  RS_RETURN_IF_ERROR(inject_fault("coordinator.after_inspection", request.output_url()));
  return submission;
}

Result<proto::DryRunReply> sample_dry_run_input(scheduler::Submission& submission) {
  RS_RETURN_IF_ERROR(submission.inputs.status());
  std::vector<proto::InputFile>& files = *submission.inputs;
  const proto::JobRequest& request = submission.request;
  RS_RETURN_IF_ERROR(convert_to_refusal(
      run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
        // On a store the first range stands for its output, whose objects one job has written.
        const std::string& output_url = files[index].sorted_output_url();
        const bool is_represented = index > 0 && is_s3_url(output_url) &&
                                    files[index - 1].sorted_output_url() == output_url;
        return is_represented ? Status() : storage::check_readable(files[index]);
      })));
  if (request.has_text_format()) return sample_text_input(request, files);
  const uint32_t record_size = request.record_size();
  RS_ASSIGN_OR_RETURN(const sort::RecordLayout layout,
                      sort::RecordLayout::parse(request.key(), record_size));
  uint64_t record_count = 0;
  for (const proto::InputFile& file : files) record_count += file.size_bytes() / record_size;
  const uint64_t live_count =
      record_count - partition::count_retracted_records(proto::PinnedInputs(files));
  if (std::ranges::any_of(files, &proto::InputFile::is_size_estimated)) {
    submission.notices.emplace_back(
        "the sizes of compressed files are estimated; only the job counts their records");
  } else if (request.input_options().duplicate_files() == proto::DUPLICATES_SKIP &&
             files.size() > 1 && request.has_expected_record_count() &&
             live_count > request.expected_record_count()) {
    submission.notices.push_back(fmt::format(
        "record_count={} exceeds --expect-records={}; only the job finds the copies that it skips",
        live_count, request.expected_record_count()));
  } else if (const auto message = proto::check_measured_count(request, live_count)) {
    return absl::InvalidArgumentError(*message);
  }
  const uint64_t key_count = std::min(kSampleKeyCount, record_count);
  proto::DryRunReply sample;
  std::string& keys = *sample.mutable_sampled_keys();
  auto file = files.begin();
  uint64_t file_start = 0;
  for (uint64_t index = 0; index < key_count; ++index) {
    const uint64_t offset_bytes = index * record_count / key_count * record_size;
    while (file_start + file->size_bytes() <= offset_bytes) file_start += (file++)->size_bytes();
    // A compressed file is read from its start.
    const uint64_t file_offset = proto::is_compressed(*file)
                                     ? std::min(offset_bytes - file_start, index * record_size)
                                     : offset_bytes - file_start;
    const Result<std::string> record = input::read_content(*file, file_offset, record_size);
    RS_RETURN_IF_ERROR(convert_to_refusal(record.status()));
    if (record->size() < record_size) continue;
    keys += layout.get_normalized_key(reinterpret_cast<const std::byte*>(record->data()));
  }
  return sample;
}

}  // namespace rangesort::coordinator
