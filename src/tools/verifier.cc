#include "tools/verifier.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/parallel.h"
#include "base/s3_url.h"
#include "base/sizes.h"
#include "input/input_listing.h"
#include "input/url_expansion.h"
#include "output/block_checksums.h"
#include "output/input_list.h"
#include "output/manifest.h"
#include "output/sources.h"
#include "proto/input_file.h"
#include "storage/extents.h"
#include "storage/url.h"
#include "tools/scan_task.h"

namespace rangesort::tools {
namespace {

// Tasks are small enough to spread over all threads, and few enough for one request.
constexpr uint64_t kMinTaskBytes = 16 * kMiB;
constexpr uint64_t kTargetTaskCount = 8192;
constexpr int kMaxExtentsPerTask = 256;

// Absent if the file cannot be read.
using OptionalFile = std::optional<proto::InputFile>;

// Adds the summary of the next extent of a file to that of its earlier extents.
void append_summary(const proto::Extent& extent, const proto::ScanSummary& next,
                    proto::ScanSummary& total) {
  if (total.corruption().empty()) total.set_corruption(next.corruption());
  if (total.record_count() == 0) total.set_first_key(next.first_key());
  if (!total.has_first_inversion_offset_bytes()) {
    if (total.last_key() > next.first_key()) {
      total.set_first_inversion_offset_bytes(extent.offset_bytes());
    } else if (next.has_first_inversion_offset_bytes()) {
      total.set_first_inversion_offset_bytes(next.first_inversion_offset_bytes());
    }
  }
  total.set_last_key(next.last_key());
  total.set_record_count(total.record_count() + next.record_count());
  total.set_checksum(total.checksum() + next.checksum());
  total.set_block_digest(total.block_digest() + next.block_digest());
  set_crc_sum(get_crc_sum(total) + get_crc_sum(next), total);
}

// The decompressed size of an input file may be unknown or outdated.
uint64_t get_work_bytes(const proto::InputFile& file) {
  return proto::is_compressed(file) && file.size_bytes() == 0 ? file.compressed_bytes()
                                                              : file.size_bytes();
}

// Packs files into scan tasks, and combines the results into one summary for each file.
class ScanPlan {
 public:
  ScanPlan(uint32_t record_size, uint64_t total_bytes)
      : record_size_(record_size),
        task_bytes_(storage::get_read_size(std::max(kMinTaskBytes, total_bytes / kTargetTaskCount),
                                           record_size)) {}

  // `block_bytes` is 0 for files without block checksums.
  void add_files(const std::vector<OptionalFile>& files, const std::string& key,
                 uint64_t block_bytes) {
    const uint64_t unit_bytes = std::max<uint64_t>(block_bytes, record_size_);
    uint64_t free_bytes = 0;
    for (const OptionalFile& file : files) {
      const uint64_t file_bytes = file ? get_work_bytes(*file) : 0;
      for (uint64_t offset = 0; offset < file_bytes;) {
        if (free_bytes == 0 || tasks_.back().scan().extents_size() == kMaxExtentsPerTask) {
          proto::ScanTask& task = *tasks_.emplace_back().mutable_scan();
          task.set_key(key);
          task.set_record_size(record_size_);
          task.set_block_bytes(block_bytes);
          free_bytes = task_bytes_;
        }
        // A compressed file has one reader, and only a range has a size that it must rely on.
        const bool is_compressed = proto::is_compressed(*file);
        const uint64_t size_bytes =
            is_compressed ? file_bytes
                          : std::min(round_up(free_bytes, unit_bytes), file_bytes - offset);
        *tasks_.back().mutable_scan()->add_extents() =
            storage::make_extent(*file, offset, is_compressed && block_bytes == 0 ? 0 : size_bytes);
        file_indexes_.push_back(file_count_);
        offset += size_bytes;
        free_bytes -= std::min(free_bytes, size_bytes);
      }
      ++file_count_;
    }
  }

  // Returns the summaries in the order in which the files were added.
  Result<std::vector<proto::ScanSummary>> run_scans(const TaskRunner& run_tasks) const {
    std::vector<proto::ScanSummary> summaries(file_count_);
    if (tasks_.empty()) return summaries;
    RS_ASSIGN_OR_RETURN(const std::vector<proto::TaskResult> results, run_tasks(tasks_));
    auto file_index = file_indexes_.begin();
    for (size_t task_index = 0; task_index < tasks_.size(); ++task_index) {
      const storage::ExtentList& extents = tasks_[task_index].scan().extents();
      if (task_index >= results.size() || results[task_index].scans_size() != extents.size()) {
        return make_error(StatusCode::kInternal, "task_index={} has an incomplete result",
                          task_index);
      }
      for (int index = 0; index < extents.size(); ++index) {
        append_summary(extents[index], results[task_index].scans(index), summaries[*file_index++]);
      }
    }
    return summaries;
  }

 private:
  uint32_t record_size_;
  uint64_t task_bytes_;
  std::vector<proto::Task> tasks_;
  std::vector<size_t> file_indexes_;  // For each extent.
  size_t file_count_ = 0;
};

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
                           !proto::is_compressed(expected_files[index]) &&
                           listed->second.size_bytes == expected_files[index].size_bytes();
    results[index] = is_listed ? storage::make_input_file(listed->second) : pin_one_file(index);
    return keep_outage(results[index].status());
  }));
  std::vector<OptionalFile> files(file_count);
  for (size_t index = 0; index < file_count; ++index) {
    if (results[index].ok()) {
      files[index] = *std::move(results[index]);
    } else {
      report.problems.push_back(get_message(results[index].status()));
    }
  }
  return files;
}

// The version is not compared: a copied or touched file is judged by its content.
Result<proto::InputFile> pin_listed_input(const proto::InputFile& listed_file,
                                          uint32_t record_size) {
  Result<proto::InputFile> file = storage::pin_file(listed_file.url());
  if (absl::IsNotFound(file.status())) {
    return make_error(StatusCode::kDataLoss,
                      "input file={} is missing; if the input was moved, name it with --input",
                      listed_file.url());
  }
  if (file.ok() && proto::is_compressed(listed_file)) {
    proto::InputFile compressed_file = listed_file;
    compressed_file.clear_digest();  // It would enlarge the scan task.
    compressed_file.set_compressed_bytes(file->size_bytes());
    compressed_file.set_version(file->version());
    if (file->size_bytes() > 0) return compressed_file;
    return make_error(StatusCode::kDataLoss, "input file={} changed: size_bytes=0", file->url());
  }
  if (file.ok() &&
      (!storage::try_skip_header(*file, listed_file.header_bytes()) ||
       file->size_bytes() != listed_file.size_bytes() || file->size_bytes() % record_size != 0)) {
    return make_error(StatusCode::kDataLoss, "input file={} changed: size_bytes={}, was {}",
                      file->url(), file->size_bytes(), listed_file.size_bytes());
  }
  return file;
}

Result<std::vector<OptionalFile>> pin_inputs(const VerifyOptions& options,
                                             const output::Manifest& manifest,
                                             VerifyReport& report) {
  if (options.is_output_only) return std::vector<OptionalFile>();
  if (!options.input_urls.empty()) {
    proto::JobRequest request;
    for (const std::string& url : options.input_urls) request.add_input_urls(url);
    request.set_record_size(manifest.record_size);
    request.set_allow_empty(true);
    std::set<std::string> omitted_urls;
    for (const output::OmittedFile& file : manifest.omitted_files) omitted_urls.insert(file.url);
    if (Result<output::InputList> list = output::read_input_list(options.output_url, manifest);
        list.ok()) {
      *request.mutable_input_options() = std::move(list->options);
      const proto::Provenance provenance =
          std::move(list->provenance).value_or(proto::Provenance());
      for (const proto::SkippedFile& file : provenance.skipped_files()) {
        if (file.reason() == proto::SkippedFile::DUPLICATE) omitted_urls.insert(file.url());
      }
    }
    RS_ASSIGN_OR_RETURN(input::InputListing listing, input::list_inputs(request));
    std::erase_if(listing.files,
                  [&](const auto& file) { return omitted_urls.contains(file.url()); });
    report.notices = std::move(listing.notices);
    return std::vector<OptionalFile>(listing.files.begin(), listing.files.end());
  }
  const Result<output::InputList> listed_files =
      output::read_input_list(options.output_url, manifest);
  if (absl::IsUnavailable(listed_files.status())) return listed_files.status();
  if (!listed_files.ok()) {
    report.problems.push_back(get_message(listed_files.status()));
    return std::vector<OptionalFile>();
  }
  return pin_files(
      listed_files->files,
      [&](size_t index) {
        return pin_listed_input(listed_files->files[index], manifest.record_size);
      },
      report);
}

// A reader that concatenates OUTPUT/part-* would get the records of an unlisted file.
Status check_unlisted_files(const std::string& output_url, const output::Manifest& manifest,
                            VerifyReport& report) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> listing,
                      storage->list_files(output_url));
  for (const std::string& url : input::find_unlisted_urls(output_url, manifest, listing)) {
    const bool is_range_name = storage::get_parent_url(url) == output_url &&
                               storage::get_base_name(url).starts_with("part-");
    (is_range_name ? report.problems : report.notices)
        .push_back(fmt::format("file={} is not in the manifest", url));
  }
  return absl::OkStatus();
}

// `locations` are those of `ranges`, which are all the ranges of `file`.
Status check_checksum_file(const std::string& output_url, const output::ChecksumFile& file,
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
    if (!output::matches_block_digest(checksums, ranges[index].block_digest)) {
      return make_error(StatusCode::kDataLoss,
                        "file={}: the block checksums of path={} are corrupt", pinned.url(),
                        ranges[index].path);
    }
  }
  return absl::OkStatus();
}

Status check_checksum_files(const std::string& output_url, const output::Manifest& manifest,
                            VerifyReport& report) {
  const std::vector<output::ChecksumLocation> locations = output::locate_block_checksums(manifest);
  std::vector<Status> statuses(manifest.checksum_files.size());
  RS_RETURN_IF_ERROR(
      run_in_parallel(statuses.size(), kStorageConcurrency, [&](size_t index, size_t) {
        const output::ChecksumFile& file = manifest.checksum_files[index];
        const size_t range_index =
            std::ranges::lower_bound(locations, index, {}, &output::ChecksumLocation::file_index) -
            locations.begin();
        statuses[index] = check_checksum_file(
            output_url, file, std::span(manifest.ranges).subspan(range_index, file.range_count),
            std::span(locations).subspan(range_index, file.range_count));
        return keep_outage(statuses[index]);
      }));
  for (const Status& status : statuses) {
    if (!status.ok()) report.problems.push_back(get_message(status));
  }
  return absl::OkStatus();
}

// Release 1.0 sorted an output together with a file that it already held.
Status check_sources(const std::string& output_url, const output::Manifest& manifest,
                     VerifyReport& report) {
  const Result<output::OutputSources> sources = output::read_sources(output_url, manifest);
  if (absl::IsUnavailable(sources.status())) return sources.status();
  RefusalList repeated;
  if (sources.ok()) output::find_repeated_sources({&*sources, 1}, manifest.record_size, repeated);
  const Status status = sources.ok() ? repeated.get_status() : sources.status();
  if (!status.ok() && std::ranges::count(report.problems, get_message(status)) == 0) {
    report.problems.push_back(get_message(status));
  }
  return absl::OkStatus();
}

// validate_manifest has checked the order of the ranges and continues_previous against the
// manifest's keys, so they hold for the files if each file has those keys.
void check_range(const output::ManifestRange& range, const std::string& url,
                 const proto::ScanSummary& summary, VerifyReport& report) {
  if (const Status status = output::check_range_checksum(range, url, summary.checksum());
      !status.ok()) {
    report.problems.push_back(get_message(status));
  } else if (summary.block_digest() != range.block_digest) {
    report.problems.push_back(
        fmt::format("file={}: block_digest={:016x} differs from the manifest's "
                    "block_digest={:016x}: its records were moved",
                    url, summary.block_digest(), range.block_digest));
  }
  if (summary.has_first_inversion_offset_bytes()) {
    report.problems.push_back(fmt::format("file={}: the record at offset_bytes={} is out of order",
                                          url, summary.first_inversion_offset_bytes()));
  }
  if (summary.first_key() != range.first_key || summary.last_key() != range.last_key) {
    report.problems.push_back(fmt::format(
        "file={}: its first or last key differs from the manifest's first_key or last_key", url));
  }
}

void check_output(const output::Manifest& manifest, const std::vector<OptionalFile>& files,
                  std::span<const proto::ScanSummary> summaries, VerifyReport& report) {
  sort::CrcSum crc_sum = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const OptionalFile& file = files[index];
    if (!file) continue;
    const proto::ScanSummary& summary = summaries[index];
    if (!summary.corruption().empty()) {
      report.problems.push_back(summary.corruption());
      continue;
    }
    check_range(manifest.ranges[index], file->url(), summary, report);
    report.record_count += summary.record_count();
    report.checksum += summary.checksum();
    crc_sum += get_crc_sum(summary);
    report.max_range_to_mean_ratio =
        std::max(report.max_range_to_mean_ratio, static_cast<double>(summary.record_count()) *
                                                     files.size() / manifest.record_count);
  }
  report.size_bytes = report.record_count * manifest.record_size;
  report.valsort_checksum = sort::format_crc_sum(crc_sum);
}

void check_input(std::span<const proto::ScanSummary> summaries, const std::string& output_url,
                 VerifyReport& report) {
  report.input_file_count = summaries.size();
  for (const proto::ScanSummary& summary : summaries) {
    if (!summary.corruption().empty()) report.problems.push_back(summary.corruption());
    report.input_record_count += summary.record_count();
    report.input_checksum += summary.checksum();
  }
  if (report.input_record_count != report.record_count ||
      report.input_checksum != report.checksum) {
    report.problems.push_back(fmt::format(
        "output={} has record_count={} and checksum={:016x}, but the input has record_count={} and "
        "checksum={:016x}",
        output_url, report.record_count, report.checksum, report.input_record_count,
        report.input_checksum));
  }
}

}  // namespace

Result<VerifyReport> verify_output(const VerifyOptions& options, const TaskRunner& run_tasks) {
  VerifyReport report;
  const Result<output::Manifest> manifest = output::read_required_manifest(options.output_url);
  if (absl::IsDataLoss(manifest.status())) {
    report.problems.push_back(get_message(manifest.status()));
    return report;
  }
  RS_RETURN_IF_ERROR(manifest.status());
  report.job_id = manifest->job_id;
  report.range_count = manifest->ranges.size();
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
  RS_ASSIGN_OR_RETURN(auto input_files, pin_inputs(options, *manifest, report));
  RS_RETURN_IF_ERROR(check_sources(options.output_url, *manifest, report));
  RS_RETURN_IF_ERROR(check_unlisted_files(options.output_url, *manifest, report));
  RS_RETURN_IF_ERROR(check_checksum_files(options.output_url, *manifest, report));

  uint64_t total_bytes = 0;
  for (const auto* files : {&range_files, &input_files}) {
    for (const OptionalFile& file : *files) total_bytes += file ? get_work_bytes(*file) : 0;
  }
  ScanPlan plan(manifest->record_size, total_bytes);
  plan.add_files(range_files, manifest->key,
                 uint64_t{manifest->block_record_count} * manifest->record_size);
  plan.add_files(input_files, "", 0);
  RS_ASSIGN_OR_RETURN(const std::vector<proto::ScanSummary> summaries, plan.run_scans(run_tasks));
  check_output(*manifest, range_files, summaries, report);
  if (!options.is_output_only) {
    check_input(std::span(summaries).subspan(range_files.size()), options.output_url, report);
  }
  return report;
}

}  // namespace rangesort::tools
