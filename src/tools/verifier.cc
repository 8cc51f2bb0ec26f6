#include "tools/verifier.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/parallel.h"
#include "base/s3_url.h"
#include "dataset/source_indexes.h"
#include "dataset/url_resolver.h"
#include "input/file_names.h"
#include "output/block_index.h"
#include "output/input_list.h"
#include "output/manifest.h"
#include "output/pinned_url.h"
#include "output/rejected_records.h"
#include "output/sources.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "storage/extents.h"
#include "storage/url.h"
#include "tools/kept_records.h"
#include "tools/scan_plan.h"
#include "tools/scan_task.h"
#include "tools/source_scan.h"
#include "tools/unsorted_input.h"
#include "tools/verified_input.h"

namespace rangesort::tools {
namespace {

// Lists, by URL, the S3 directories that hold many of `files`. One listing replaces many requests.
std::map<std::string, storage::FileInfo> list_large_directories(
    const std::vector<proto::InputFile>& files) {
  std::map<std::string, size_t> file_counts;
  std::map<std::string, storage::FileInfo> listed_files;
  for (const proto::InputFile& file : files) {
    const std::string directory_url(storage::get_parent_url(file.url()));
    if (!is_s3_url(directory_url) || ++file_counts[directory_url] != 2 * kStorageConcurrency)
      continue;
    const Result<storage::Storage*> storage = storage::get_storage(directory_url);
    if (!storage.ok()) continue;
    for (const storage::FileInfo& listed :
         (*storage)->list_files(directory_url).value_or(std::vector<storage::FileInfo>())) {
      listed_files[listed.url] = listed;
    }
  }
  return listed_files;
}

// Calls `pin_one_file` for each file that no listing shows with the expected size. Its errors are
// problems, unless they are transient.
Result<std::vector<OptionalFile>> pin_files(
    const std::vector<proto::InputFile>& expected_files,
    const std::function<Result<proto::InputFile>(size_t)>& pin_one_file, VerifyReport& report) {
  const size_t file_count = expected_files.size();
  const std::map<std::string, storage::FileInfo> listed_files =
      list_large_directories(expected_files);
  std::vector<Result<proto::InputFile>> results(file_count);
  RS_RETURN_IF_ERROR(run_in_parallel(file_count, kStorageConcurrency, [&](size_t index, size_t) {
    const auto listed = listed_files.find(expected_files[index].url());
    const bool is_listed = listed != listed_files.end() &&
                           expected_files[index].header_bytes() == 0 &&
                           expected_files[index].trailer_bytes() == 0 &&
                           !proto::is_compressed(expected_files[index]) &&
                           listed->second.size_bytes == expected_files[index].size_bytes();
    results[index] = is_listed ? storage::make_input_file(listed->second) : pin_one_file(index);
    if (is_listed) results[index]->set_sorted_output_url(expected_files[index].sorted_output_url());
    return keep_outage(results[index].status());
  }));
  std::vector<OptionalFile> files(file_count);
  for (size_t index = 0; index < file_count; ++index) {
    RS_RETURN_IF_ERROR(record_problem(results[index].status(), report));
    if (results[index].ok()) files[index] = *std::move(results[index]);
  }
  return files;
}

// Their URLs usually have other content by now.
void remove_retracted_files(const output::Manifest& manifest,
                            std::vector<proto::InputFile>& files) {
  const proto::RecordFormat format = output::make_record_format(manifest);
  uint32_t source_index = 0;
  std::erase_if(files, [&](const proto::InputFile& file) {
    return proto::count_file_records(file, format) > 0 &&
           std::ranges::binary_search(manifest.retracted_sources, source_index++, {},
                                      &output::RetractedSource::index);
  });
}

void subtract_retracted_input(const output::Manifest& manifest, VerifyReport& report) {
  report.input_record_count -= manifest.retracted_input.record_count;
  report.input_checksum -= manifest.retracted_input.checksum;
  for (const output::RetractedSource& source : manifest.retracted_sources) {
    report.input_record_count -= source.record_count;
    report.input_checksum -= source.checksum;
  }
}

Result<VerifiedInput> pin_inputs(const VerifyOptions& options, const output::Manifest& manifest,
                                 VerifyReport& report) {
  if (options.is_output_only) return VerifiedInput();
  if (!options.input_urls.empty()) return list_named_input(options, manifest, report);
  Result<output::InputList> listed_files = output::read_input_list(options.output_url, manifest);
  RS_RETURN_IF_ERROR(record_problem(listed_files.status(), report));
  if (!listed_files.ok()) return VerifiedInput();
  // The outputs of a dataset's version may be superseded and deleted, and hold retracted records.
  const bool uses_listed_totals =
      std::ranges::any_of(manifest.input_urls, output::has_pinned_version);
  if (uses_listed_totals) {
    subtract_retracted_input(manifest, report);
  } else {
    RS_RETURN_IF_ERROR(record_problem(check_superseded_inputs(*listed_files, report), report));
    remove_retracted_files(manifest, listed_files->files);
  }
  std::vector<uint8_t> is_absent(listed_files->files.size());
  const auto pin_input = [&](size_t index) -> Result<proto::InputFile> {
    const proto::InputFile& listed_file = listed_files->files[index];
    is_absent[index] = (uses_listed_totals && !listed_file.sorted_output_url().empty()) ||
                       options.overwritten_urls.contains(listed_file.url());
    if (is_absent[index]) return proto::InputFile();
    // In a dataset, the records that follow a lone header are a late file.
    if (options.allows_absent_input && manifest.text && listed_file.digest().record_count() == 0) {
      return proto::InputFile();
    }
    if (options.latest_checksums != nullptr && listed_file.has_digest()) {
      const auto latest = options.latest_checksums->find(listed_file.url());
      is_absent[index] = latest != options.latest_checksums->end() &&
                         latest->second != listed_file.digest().checksum();
      if (is_absent[index]) return proto::InputFile();
    }
    Result<proto::InputFile> file = pin_listed_input(listed_file, manifest);
    is_absent[index] = !file.ok() && options.allows_absent_input &&
                       absl::IsNotFound(storage::pin_file(listed_file.url()).status());
    return is_absent[index] ? proto::InputFile() : file;
  };
  const proto::RecordFormat format = output::make_record_format(manifest);
  VerifiedInput input{.has_compared_sources = listed_files->provenance.has_value()};
  RS_ASSIGN_OR_RETURN(input.files, pin_files(listed_files->files, pin_input, report));
  for (size_t index = 0; index < is_absent.size(); ++index) {
    if (!is_absent[index]) continue;
    const proto::InputFile& file = listed_files->files[index];
    if (!uses_listed_totals) ++report.absent_file_count;
    report.input_record_count += proto::count_file_records(file, format);
    report.input_checksum += file.digest().checksum();
    input.has_whole_checksum &= file.has_digest() || file.size_bytes() == 0;
  }
  return input;
}

// A reader that concatenates OUTPUT/part-* would get the records of an unlisted file.
Status check_unlisted_files(const std::string& output_url, const output::Manifest& manifest,
                            VerifyReport& report) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> listing,
                      storage->list_files(output_url));
  std::set<std::string_view> listed_paths;
  for (const output::ManifestRange& range : manifest.ranges) listed_paths.insert(range.path);
  const size_t path_offset = storage::join_url(output_url, "").size();
  for (const storage::FileInfo& file : listing) {
    const std::string& url = file.url;
    const std::string_view path = std::string_view(url).substr(path_offset);
    if (input::is_hidden_name(path) || listed_paths.contains(path)) continue;
    const bool is_range_name = storage::get_parent_url(url) == output_url &&
                               storage::get_base_name(url).starts_with("part-");
    (is_range_name ? report.problems : report.notices)
        .push_back(fmt::format("file={} is not in the manifest", url));
  }
  return absl::OkStatus();
}

// `locations` are those of `ranges`, which are all the ranges of `file`. Returns the pinned file.
Result<proto::InputFile> check_checksum_file(const std::string& output_url,
                                             const output::ChecksumFile& file, bool has_block_index,
                                             std::span<const output::ManifestRange> ranges,
                                             std::span<const output::ChecksumLocation> locations) {
  RS_ASSIGN_OR_RETURN(const proto::InputFile pinned,
                      output::pin_listed_file(output_url, file.path, file.size_bytes));
  std::string content(file.size_bytes, '\0');
  RS_RETURN_IF_ERROR(
      storage::read_file_range(pinned, 0, std::as_writable_bytes(std::span(content))));
  for (size_t index = 0; index < ranges.size(); ++index) {
    const std::string_view checksums = std::string_view(content).substr(
        locations[index].offset_bytes, locations[index].size_bytes);
    if (!output::matches_block_digest(
            has_block_index ? output::extract_block_checksums(checksums) : checksums,
            ranges[index].block_digest)) {
      return make_error(StatusCode::kDataLoss,
                        "file={}: the block checksums of path={} are corrupt", pinned.url(),
                        ranges[index].path);
    }
  }
  return pinned;
}

// Returns the block index of each range of text. If its checksum file has a problem, a range cannot
// be decoded, and is removed from `range_files`.
Result<std::vector<proto::BlockIndex>> check_checksum_files(const std::string& output_url,
                                                            const output::Manifest& manifest,
                                                            std::vector<OptionalFile>& range_files,
                                                            VerifyReport& report) {
  const std::vector<output::ChecksumLocation> locations = output::locate_block_checksums(manifest);
  std::vector<Result<proto::InputFile>> files(manifest.checksum_files.size());
  RS_RETURN_IF_ERROR(run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    const output::ChecksumFile& file = manifest.checksum_files[index];
    const size_t range_index =
        std::ranges::lower_bound(locations, index, {}, &output::ChecksumLocation::file_index) -
        locations.begin();
    files[index] =
        check_checksum_file(output_url, file, manifest.text.has_value(),
                            std::span(manifest.ranges).subspan(range_index, file.range_count),
                            std::span(locations).subspan(range_index, file.range_count));
    return keep_outage(files[index].status());
  }));
  for (const auto& file : files) RS_RETURN_IF_ERROR(record_problem(file.status(), report));
  std::vector<proto::BlockIndex> block_indexes(manifest.text ? locations.size() : 0);
  for (size_t index = 0; index < block_indexes.size(); ++index) {
    const Result<proto::InputFile>& file = files[locations[index].file_index];
    if (!file.ok()) {
      range_files[index].reset();
      continue;
    }
    *block_indexes[index].mutable_checksum_file() = *file;
    block_indexes[index].set_offset_bytes(locations[index].offset_bytes);
    block_indexes[index].set_block_digest(manifest.ranges[index].block_digest);
  }
  return block_indexes;
}

// If its column has a problem, a range's live records are unknown, and it is removed from
// `range_files`.
Result<std::vector<proto::SourceColumnFile>> pin_source_columns(
    const std::string& output_url, const output::Manifest& manifest,
    std::vector<OptionalFile>& range_files, VerifyReport& report) {
  const bool is_needed = manifest.source_count > 1 || !manifest.retracted_sources.empty();
  std::vector<Result<proto::SourceColumnFile>> results(is_needed ? manifest.ranges.size() : 0);
  RS_RETURN_IF_ERROR(
      run_in_parallel(results.size(), kStorageConcurrency, [&](size_t index, size_t) {
        results[index] = output::pin_source_column(output_url, manifest, manifest.ranges[index]);
        return keep_outage(results[index].status());
      }));
  std::vector<proto::SourceColumnFile> columns;
  for (const Result<proto::SourceColumnFile>& result : results) {
    RS_RETURN_IF_ERROR(record_problem(result.status(), report));
    if (!result.ok()) range_files[columns.size()].reset();
    columns.push_back(result.value_or(proto::SourceColumnFile()));
  }
  return columns;
}

// Release 1.0 sorted an output together with a file that it already held.
Status check_sources(const std::string& output_url, const output::Manifest& manifest,
                     VerifyReport& report) {
  const Result<output::OutputSources> sources = output::read_sources(output_url, manifest);
  RefusalList repeated;
  if (sources.ok()) output::find_repeated_sources({&*sources, 1}, repeated);
  const Status status = sources.ok() ? repeated.get_status() : sources.status();
  const bool is_reported = std::ranges::count(report.problems, get_message(status)) > 0;
  return is_reported ? Status() : record_problem(status, report);
}

// validate_manifest has checked the order of the ranges and continues_previous against the
// manifest's keys, so they hold for the files if each file has those keys.
void check_range(const output::Manifest& manifest, const output::ManifestRange& range,
                 const std::string& url, const proto::ScanSummary& summary, VerifyReport& report) {
  if (const Status status = output::check_range_checksum(range, url, summary.checksum());
      !status.ok()) {
    report.problems.push_back(get_message(status));
  } else if (manifest.text) {
    if (summary.record_count() != range.record_count ||
        summary.start_offset() != manifest.text->header.size() ||
        summary.end_offset() != range.content_bytes) {
      report.problems.push_back(fmt::format(
          "file={}: it has record_count={} from offset_bytes={} to offset_bytes={}, which "
          "contradicts the manifest",
          url, summary.record_count(), summary.start_offset(), summary.end_offset()));
    }
  } else if (summary.block_digest() != range.block_digest) {
    report.problems.push_back(
        fmt::format("file={}: block_digest={:016x} differs from the manifest's "
                    "block_digest={:016x}: its records were moved",
                    url, summary.block_digest(), range.block_digest));
  }
  if (summary.checksum() == range.checksum &&
      summary.sources().checksum() != range.sources.checksum) {
    report.problems.push_back(
        fmt::format("file={}: its records and path={} give source_checksum={:016x}, but the "
                    "manifest has {:016x}",
                    url, range.sources.path, summary.sources().checksum(), range.sources.checksum));
  }
  if (summary.has_first_inversion_offset_bytes()) {
    report.problems.push_back(fmt::format("file={}: the record at offset_bytes={} is out of order",
                                          url, summary.first_inversion_offset_bytes()));
  }
  if (summary.duplicate_count() > 0) {
    report.problems.push_back(fmt::format(
        "file={}: it has duplicate_count={}, which contradicts the manifest's deduplication", url,
        summary.duplicate_count()));
  }
  if (summary.first_key() != range.first_key || summary.last_key() != range.last_key) {
    report.problems.push_back(fmt::format(
        "file={}: its first or last key differs from the manifest's first_key or last_key", url));
  }
}

void check_output(const output::Manifest& manifest, const std::vector<OptionalFile>& files,
                  std::span<const proto::ScanSummary> summaries, VerifyReport& report) {
  uint64_t max_bytes = 0;
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const output::ManifestRange& range = manifest.ranges[index];
    const uint64_t size_bytes = manifest.count_units(range) * manifest.record_size -
                                (manifest.text ? manifest.text->header.size() : 0);
    total_bytes += size_bytes;
    const OptionalFile& file = files[index];
    if (!file) continue;
    const proto::ScanSummary& summary = summaries[index];
    if (!summary.corruption().empty()) {
      report.problems.push_back(summary.corruption());
      continue;
    }
    check_range(manifest, range, file->url(), summary, report);
    const proto::SourceSummary& sources = summary.sources();
    report.record_count += summary.record_count() - sources.retracted_count();
    report.checksum += summary.checksum() - sources.retracted_checksum();
    report.crc_sum += get_crc_sum(summary) - get_retracted_crc_sum(sources);
    report.size_bytes += size_bytes - sources.retracted_bytes();
    max_bytes = std::max(max_bytes, size_bytes);
  }
  if (max_bytes == 0) return;
  report.max_range_to_mean_ratio = static_cast<double>(max_bytes) * files.size() / total_bytes;
}

// Returns the totals of the live records that `pinned_urls` have in the versions that they name.
Result<proto::RecordTotals> sum_logged_totals(const std::vector<std::string>& pinned_urls) {
  dataset::UrlResolver resolver;
  proto::RecordTotals totals;
  for (const std::string& pinned_url : pinned_urls) {
    const output::PinnedUrl url = output::split_pinned_url(pinned_url);
    RS_ASSIGN_OR_RETURN(const auto root_url, resolver.find_root(storage::get_parent_url(url.text)));
    const Status absence = make_error(StatusCode::kNotFound, "no log has output={}", url.text);
    if (!root_url || !url.version) return absence;
    RS_ASSIGN_OR_RETURN(auto* const selection, resolver.open_dataset(*root_url, *url.version));
    const proto::DatasetOutput* entry = nullptr;
    for (const proto::Partition& partition : selection->get_snapshot().partitions()) {
      for (const proto::DatasetOutput& candidate : partition.outputs()) {
        if (output::format_pin(candidate.job_id(), candidate.commit_unix_ms()) == url.pin) {
          entry = &candidate;
        }
      }
    }
    if (entry == nullptr) return absence;
    const proto::RecordTotals live = dataset::get_live_totals(*entry);
    totals.set_record_count(totals.record_count() + live.record_count());
    totals.set_checksum(totals.checksum() + live.checksum());
  }
  return totals;
}

// An export's input list has only what its own job has counted.
Status check_exported_totals(const std::string& output_url, const output::Manifest& manifest,
                             VerifyReport& report) {
  const Result<proto::RecordTotals> totals = sum_logged_totals(manifest.input_urls);
  RS_RETURN_IF_ERROR(keep_outage(totals.status()));
  if (!totals.ok()) {
    report.notices.push_back("the input was compared only by the totals that its job recorded: " +
                             get_message(totals.status()));
  } else if (totals->record_count() != report.input_record_count ||
             totals->checksum() != report.input_checksum) {
    report.problems.push_back(fmt::format(
        "the job of output={} read record_count={} with checksum={:016x}, but the dataset's log "
        "has record_count={} and checksum={:016x}",
        output_url, report.input_record_count, report.input_checksum, totals->record_count(),
        totals->checksum()));
  }
  return {};
}

// Requires: the totals agree.
Status check_deduplication(const VerifyOptions& options, const output::Manifest& manifest,
                           const VerifiedInput& input,
                           std::span<const proto::ScanSummary> summaries, VerifyReport& report) {
  uint64_t read_count = 0;
  for (const proto::ScanSummary& summary : summaries) read_count += summary.record_count();
  if (read_count != report.input_record_count) {
    report.notices.push_back(
        "the choice of the records that remain was not checked, since the input has skipped files, "
        "retracted records or a dataset's version");
    return {};
  }
  const Result<bool> is_complete = check_kept_records(
      options.output_url, manifest, input.files, {.has_input_order = options.input_urls.empty()});
  RS_RETURN_IF_ERROR(keep_outage(is_complete.status()));
  if (!is_complete.ok()) {
    report.problems.push_back(fmt::format("the deduplication of output={} is not confirmed: {}",
                                          options.output_url, get_message(is_complete.status())));
  } else if (!*is_complete) {
    report.notices.push_back("the choice of the records that remain was checked only in a sample");
  }
  return {};
}

}  // namespace

Result<VerifyReport> verify_output(const VerifyOptions& options, const TaskRunner& run_tasks) {
  VerifyReport report;
  Result<output::Manifest> manifest = output::read_required_manifest(options.output_url);
  if (absl::IsDataLoss(manifest.status())) {
    report.problems.push_back(get_message(manifest.status()));
    return report;
  }
  RS_RETURN_IF_ERROR(manifest.status());
  manifest->retracted_sources = options.retracted_sources;
  report.job_id = manifest->job_id;
  report.range_count = manifest->ranges.size();
  report.is_text = manifest->text.has_value();
  report.rejected_count = manifest->rejected.record_count;
  report.rejected_checksum = manifest->rejected.checksum;
  report.dropped = manifest->dropped;
  report.warnings = output::get_manifest_warnings(options.output_url, *manifest);
  report.late_files = manifest->late_files;
  report.changed_files = manifest->changed_files;

  std::vector<proto::InputFile> expected_files;
  for (const output::ManifestRange& range : manifest->ranges) {
    expected_files.push_back(storage::make_input_file(
        {storage::join_url(options.output_url, range.path), range.size_bytes}));
  }
  const auto pin_range = [&](size_t index) {
    return output::pin_range_file(options.output_url, manifest->ranges[index]);
  };
  RS_ASSIGN_OR_RETURN(auto range_files, pin_files(expected_files, pin_range, report));
  for (size_t index = 0; index < range_files.size(); ++index) {
    if (OptionalFile& file = range_files[index]) {
      output::describe_range_content(*manifest, manifest->ranges[index], *file);
    }
  }
  RS_ASSIGN_OR_RETURN(const VerifiedInput input, pin_inputs(options, *manifest, report));
  if (!input.has_compared_sources) {
    RS_RETURN_IF_ERROR(check_sources(options.output_url, *manifest, report));
  }
  RS_RETURN_IF_ERROR(check_unlisted_files(options.output_url, *manifest, report));
  RS_RETURN_IF_ERROR(
      record_problem(output::check_rejected_file(options.output_url, manifest->rejected), report));
  RS_ASSIGN_OR_RETURN(const std::vector<proto::BlockIndex> block_indexes,
                      check_checksum_files(options.output_url, *manifest, range_files, report));
  RS_ASSIGN_OR_RETURN(const std::vector<proto::SourceColumnFile> source_columns,
                      pin_source_columns(options.output_url, *manifest, range_files, report));

  RS_ASSIGN_OR_RETURN(
      const std::vector<proto::ScanSummary> summaries,
      scan_files(*manifest, range_files, block_indexes, source_columns, input.files, run_tasks));
  check_output(*manifest, range_files, summaries, report);
  if (options.is_output_only) return report;
  const auto input_summaries = std::span(summaries).subspan(range_files.size());
  check_input(input, input_summaries, options.output_url, report);
  if (manifest->dropped && report.problems.empty()) {
    RS_RETURN_IF_ERROR(check_deduplication(options, *manifest, input, input_summaries, report));
  }
  // A dataset's sync reports its new files, and verify_dataset compares its outputs with the log.
  if (!options.input_urls.empty() || options.allows_absent_input || !report.problems.empty()) {
    return report;
  }
  if (std::ranges::any_of(manifest->input_urls, output::has_pinned_version)) {
    RS_RETURN_IF_ERROR(check_exported_totals(options.output_url, *manifest, report));
    return report;
  }
  RS_ASSIGN_OR_RETURN(const bool has_changed_copy,
                      check_unsorted_files(options.output_url, report));
  if (!has_changed_copy || !report.problems.empty()) return report;
  VerifyOptions listing_options = options;
  listing_options.input_urls = manifest->input_urls;
  return verify_output(listing_options, run_tasks);
}

}  // namespace rangesort::tools
