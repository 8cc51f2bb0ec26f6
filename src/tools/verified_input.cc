#include "tools/verified_input.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "dataset/job_input.h"
#include "dataset/source_indexes.h"
#include "dataset/source_table.h"
#include "dataset/url_resolver.h"
#include "input/file_names.h"
#include "input/late_outputs.h"
#include "output/input_list.h"
#include "output/merged_outputs.h"
#include "output/sources.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::tools {
namespace {

using dataset::get_identity_checksum;

// Returns the components of `url` before the first one with a glob character.
std::string get_literal_prefix(const std::string& url) {
  const size_t offset = url.find_first_of(input::kGlobCharacters);
  return offset == std::string::npos ? url : url.substr(0, url.rfind('/', offset));
}

// Returns the URLs of the omitted files, also as they are if each of the job's input URLs was moved
// to the one at its index in `input_urls`. A URL that both lists have was not moved.
std::set<std::string> list_omitted_urls(const output::Manifest& manifest,
                                        std::span<const proto::InputFile> read_files,
                                        std::span<const std::string> input_urls) {
  const std::set<std::string_view> old_urls(manifest.input_urls.begin(), manifest.input_urls.end());
  const std::set<std::string_view> new_urls(input_urls.begin(), input_urls.end());
  std::set<std::string> urls;
  // A merge of release 2.0 still lists a file that it has read beside the output that omitted it.
  std::set<std::string_view> unread_urls;
  for (const output::OmittedFile& file : manifest.omitted_files) unread_urls.insert(file.url);
  for (const proto::InputFile& file : read_files) unread_urls.erase(file.url());
  for (const output::OmittedFile& file : manifest.omitted_files) {
    if (!unread_urls.contains(file.url)) continue;
    urls.insert(file.url);
    if (input_urls.size() != manifest.input_urls.size()) continue;
    for (size_t index = 0; index < input_urls.size(); ++index) {
      if (old_urls.contains(input_urls[index]) || new_urls.contains(manifest.input_urls[index])) {
        continue;
      }
      const std::string prefix = get_literal_prefix(manifest.input_urls[index]);
      if (file.url == prefix || storage::is_below_url(file.url, prefix)) {
        urls.insert(get_literal_prefix(input_urls[index]) + file.url.substr(prefix.size()));
      }
    }
  }
  return urls;
}

std::set<std::string> list_copy_urls(const output::InputList& list) {
  std::set<std::string> urls;
  if (!list.provenance) return urls;
  for (const proto::SkippedCopy& copy : list.provenance->skipped_copies()) {
    urls.insert(copy.file().url());
  }
  for (const proto::InputFile& file : list.files) urls.erase(file.url());
  for (const proto::SourceFile& file : list.provenance->inherited_sources()) urls.erase(file.url());
  return urls;
}

void add_checksums(const std::string& url, const output::Manifest& manifest, auto& checksums) {
  auto sources = output::read_sources(url, manifest).value_or(output::OutputSources());
  output::resolve_logged_sources("", dataset::read_logged_sources, sources).IgnoreError();
  for (const proto::SourceFile& file : sources.files) checksums.insert(file.digest().checksum());
}

// Releases up to 1.3 left out the files of the outputs in --exclude-sorted and of their late
// outputs. They may have moved with the output. Without one, more records are expected, so an
// error here cannot hide a missing record.
Status add_excluded_outputs(const std::string& output_url, const output::InputList& list,
                            VerifiedInput& input) {
  std::set<std::string> urls;
  for (const std::string& url : list.options.excluded_output_urls()) {
    urls.insert(url);
    urls.insert(
        storage::join_url(storage::get_parent_url(output_url), storage::get_base_name(url)));
  }
  for (const std::string& url : urls) {
    const Result<output::Manifest> manifest = output::read_manifest(url);
    RS_RETURN_IF_ERROR(keep_outage(manifest.status()));
    if (!manifest.ok()) continue;
    add_checksums(url, *manifest, input.other_checksums);
    const input::StandaloneOutput night{{url}, &*manifest};
    for (const auto& late : input::find_missing_late_outputs({&night, 1}).missing_outputs) {
      if (late.manifest) add_checksums(late.url, *late.manifest, input.other_checksums);
    }
  }
  return {};
}

// Releases up to 1.3 recorded these in the input list.
void add_skipped_copies(const output::InputList& list, VerifiedInput& input) {
  if (!list.provenance) return;
  for (const proto::SkippedCopy& copy : list.provenance->skipped_copies()) {
    if (!copy.file().has_digest()) continue;
    input.recorded_copies.emplace(copy.file().url(), copy.file().digest().checksum());
  }
}

std::set<std::string> list_output_urls(const auto& files) {
  std::set<std::string> urls;
  for (const proto::InputFile& file : files) urls.insert(file.sorted_output_url());
  urls.erase("");
  return urls;
}

// A merge lacks the copies that its partitions recorded, if their originals are in other ones.
Status add_aliases(const output::InputList& list, VerifiedInput& input) {
  dataset::UrlResolver resolver;
  for (const std::string& url : list_output_urls(list.files)) {
    RS_ASSIGN_OR_RETURN(const auto root_url, resolver.find_root(storage::get_parent_url(url)));
    if (!root_url) {
      const Result<output::Manifest> manifest = output::read_manifest(url);
      const auto night =
          manifest.ok() ? output::read_input_list(url, *manifest) : manifest.status();
      RS_RETURN_IF_ERROR(keep_outage(night.status()));
      if (night.ok()) add_skipped_copies(*night, input);
      continue;
    }
    RS_ASSIGN_OR_RETURN(dataset::OutputSelection* const selection,
                        resolver.open_dataset(*root_url));
    // An expired partition has no input to compare any more.
    selection->select_path(dataset::get_relative_path(*root_url, url)).IgnoreError();
  }
  for (const auto& [root_url, selection] : resolver.get_datasets()) {
    for (const proto::Partition* partition : selection.list_partitions()) {
      for (const proto::SourceTableInfo& info : partition->tables()) {
        if (info.alias_count() == 0) continue;
        RS_ASSIGN_OR_RETURN(const auto table,
                            dataset::read_source_table(root_url, info.table_id()));
        for (const proto::SourceRow& row : table.rows()) {
          if (!row.has_original()) continue;
          input.recorded_copies.emplace(row.file().url(), row.file().digest().checksum());
        }
      }
    }
  }
  return {};
}

// --exclude skips a named file for any directory above it, although the job may have sorted that
// directory. Moves the named files that the job read from `options` to `input`.
Status take_listed_files(const output::InputList& list, const output::Manifest& manifest,
                         VerifyOptions& options, VerifiedInput& input, VerifyReport& report) {
  std::set<std::string> named_urls(options.input_urls.begin(), options.input_urls.end());
  for (const proto::InputFile& listed_file : list.files) {
    if (!named_urls.contains(listed_file.url()) ||
        !input::is_input_url_excluded(list.options, listed_file.url(), /*is_file=*/true)) {
      continue;
    }
    named_urls.erase(listed_file.url());
    const Result<proto::InputFile> file = pin_listed_input(listed_file, manifest);
    RS_RETURN_IF_ERROR(record_problem(file.status(), report));
    if (file.ok()) input.files.emplace_back(*file);
  }
  std::erase_if(options.input_urls, [&](const auto& url) { return !named_urls.contains(url); });
  return {};
}

// Returns for each file whether it is recorded for another output, or as omitted.
std::vector<bool> find_recorded_files(const VerifiedInput& input,
                                      std::span<const proto::ScanSummary> summaries) {
  std::vector<bool> is_recorded(summaries.size());
  std::multiset<uint64_t> unmatched_checksums = input.source_checksums;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const OptionalFile& file = input.files[index];
    const uint64_t checksum = summaries[index].checksum();
    if (!file || !file->sorted_output_url().empty()) continue;
    if (!summaries[index].corruption().empty()) {
      is_recorded[index] = input.omitted_names.contains(storage::get_base_name(file->url()));
    } else if (!unmatched_checksums.extract(checksum) && summaries[index].record_count() > 0) {
      is_recorded[index] =
          input.other_checksums.contains(get_identity_checksum(summaries[index])) ||
          input.recorded_copies.contains({file->url(), checksum});
    }
  }
  return is_recorded;
}

std::vector<bool> find_skipped_files(const VerifiedInput& input,
                                     std::span<const proto::ScanSummary> summaries) {
  std::vector<bool> is_skipped = find_recorded_files(input, summaries);
  enum class Kind { kRange, kSource, kCopy };
  const auto get_kind = [&](const proto::InputFile& file) {
    if (!file.sorted_output_url().empty()) return Kind::kRange;
    return input.copy_urls.contains(file.url()) ? Kind::kCopy : Kind::kSource;
  };
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> contents(input.inherited_contents.begin(),
                                                              input.inherited_contents.end());
  for (const Kind kind : {Kind::kRange, Kind::kSource, Kind::kCopy}) {
    const bool is_skippable =
        kind == Kind::kCopy || (kind == Kind::kSource && input.skips_duplicates);
    for (size_t index = 0; index < summaries.size(); ++index) {
      const proto::ScanSummary& summary = summaries[index];
      if (is_skipped[index] || !input.files[index] || get_kind(*input.files[index]) != kind)
        continue;
      const bool is_new =
          contents.emplace(summary.record_count(), get_identity_checksum(summary)).second;
      is_skipped[index] =
          !is_new && is_skippable && summary.record_count() > 0 && summary.corruption().empty();
    }
  }
  return is_skipped;
}

// A merge from before the retraction then has more records than its input.
void subtract_retracted_records(const std::string& output_url,
                                std::span<const output::RetractedSource> sources,
                                VerifyReport& report) {
  for (const output::RetractedSource& source : sources) {
    report.input_record_count -= source.record_count;
    report.input_checksum -= source.checksum;
  }
  if (sources.empty()) return;
  report.notices.push_back(
      fmt::format("input={} counts without file_count={} that its dataset has retracted; a merge "
                  "from before that is out of date",
                  output_url, sources.size()));
}

}  // namespace

Status record_problem(const Status& status, VerifyReport& report) {
  if (!status.ok() && !absl::IsUnavailable(status)) report.problems.push_back(get_message(status));
  return keep_outage(status);
}

Result<proto::InputFile> pin_listed_input(const proto::InputFile& listed_file,
                                          const output::Manifest& manifest) {
  Result<proto::InputFile> file = storage::pin_file(listed_file.url());
  if (absl::IsNotFound(file.status())) {
    return make_error(StatusCode::kDataLoss,
                      "input file={} is missing; if the input was moved, name it with --input",
                      listed_file.url());
  }
  if (file.ok() && proto::is_compressed(listed_file)) {
    proto::InputFile compressed_file = listed_file;
    compressed_file.clear_digest();           // It would enlarge the scan task.
    compressed_file.clear_expected_hashes();  // The same records may have been compressed again.
    compressed_file.set_compressed_bytes(file->size_bytes());
    compressed_file.set_version(file->version());
    if (file->size_bytes() > 0) return compressed_file;
    return make_error(StatusCode::kDataLoss, "input file={} changed: size_bytes=0", file->url());
  }
  if (file.ok() &&
      (!storage::try_skip_header(*file, listed_file.header_bytes(), listed_file.trailer_bytes()) ||
       (!manifest.text && file->size_bytes() != listed_file.size_bytes()) ||
       file->size_bytes() % manifest.record_size != 0)) {
    return make_error(StatusCode::kDataLoss, "input file={} changed: size_bytes={}, was {}",
                      file->url(), file->size_bytes(), listed_file.size_bytes());
  }
  if (file.ok()) file->set_sorted_output_url(listed_file.sorted_output_url());
  return file;
}

Status check_superseded_inputs(const output::InputList& list, VerifyReport& report) {
  dataset::UrlResolver resolver;
  for (const std::string& url : list_output_urls(list.files)) {
    RS_ASSIGN_OR_RETURN(const auto root_url, resolver.find_root(storage::get_parent_url(url)));
    if (!root_url) continue;
    RS_ASSIGN_OR_RETURN(const auto* const selection, resolver.open_dataset(*root_url));
    const std::string path = dataset::get_relative_path(*root_url, url);
    for (const proto::Partition& partition : selection->get_snapshot().partitions()) {
      const proto::DatasetOutput* successor = dataset::find_successor(partition, path);
      if (successor == nullptr) continue;
      if (successor->path() == path) {
        subtract_retracted_records(url, dataset::list_retracted_sources(*successor), report);
        continue;
      }
      report.problems.push_back(fmt::format(
          "input={} was superseded by output={} in version={} of its dataset; merge it again", url,
          storage::join_url(*root_url, successor->path()), successor->commit_version()));
    }
  }
  return {};
}

Result<input::InputListing> list_verified_files(const VerifyOptions& options,
                                                const proto::RecordFormat& format,
                                                proto::InputOptions input_options,
                                                VerifyReport& report) {
  if (options.input_urls.empty()) return input::InputListing();
  proto::JobRequest request;
  request.mutable_input_urls()->Add(options.input_urls.begin(), options.input_urls.end());
  request.mutable_link_urls()->Add(options.link_urls.begin(), options.link_urls.end());
  proto::set_record_format(format, request);
  request.set_allow_empty(true);
  input_options.mutable_include_patterns()->Add(options.include_patterns.begin(),
                                                options.include_patterns.end());
  // An output may have been archived below its input, under a name that starts with an underscore.
  if (input::is_hidden_name(storage::get_base_name(options.output_url))) {
    input_options.add_exclude_patterns(options.output_url);
  }
  *request.mutable_input_options() = std::move(input_options);
  RS_ASSIGN_OR_RETURN(
      input::InputListing listing,
      input::inspect_inputs(request, {.resolve_expansions = dataset::resolve_job_input}));
  RS_RETURN_IF_ERROR(listing.refusal);
  for (const std::string& url : list_output_urls(listing.files)) {
    // `options.output_url` may also be a dataset's root, or a glob.
    if (!input::is_matched_by_glob(options.output_url, storage::normalize_url(url).value_or(url))) {
      continue;
    }
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is inside the input: name only its job's input in --input",
                      options.output_url);
  }
  std::ranges::move(listing.notices, std::back_inserter(report.notices));
  return listing;
}

Result<VerifiedInput> list_named_input(const VerifyOptions& options,
                                       const output::Manifest& manifest, VerifyReport& report) {
  Result<output::InputList> list = output::read_input_list(options.output_url, manifest);
  RS_RETURN_IF_ERROR(keep_outage(list.status()));
  if (!list.ok()) list = output::InputList();  // The check of the sources reports it.
  VerifiedInput input{.has_compared_sources = list->provenance.has_value(),
                      .skips_duplicates = list->options.duplicate_files() != proto::DUPLICATES_KEEP,
                      .copy_urls = list_copy_urls(*list)};
  add_checksums(options.output_url, manifest, input.source_checksums);
  RS_RETURN_IF_ERROR(add_excluded_outputs(options.output_url, *list, input));
  RS_RETURN_IF_ERROR(add_aliases(*list, input));
  add_skipped_copies(*list, input);
  const std::set<std::string> omitted_urls =
      list_omitted_urls(manifest, list->files, options.input_urls);
  VerifyOptions other_options = options;
  RS_RETURN_IF_ERROR(take_listed_files(*list, manifest, other_options, input, report));
  // A merge inherits more omitted files than it may omit. Any other bad file is a problem below.
  list->options.set_max_bad_file_count(
      std::max<uint64_t>(list->options.max_bad_file_count(), manifest.omitted_files.size()));
  const proto::RecordFormat format = output::make_record_format(manifest);
  RS_ASSIGN_OR_RETURN(const input::InputListing listing,
                      list_verified_files(other_options, format, list->options, report));
  for (const proto::BadFile& file : listing.provenance.bad_files()) {
    if (!omitted_urls.contains(file.url())) report.problems.push_back(file.message());
  }
  for (const proto::InputFile& file : listing.files) {
    if (!omitted_urls.contains(file.url())) input.files.emplace_back(file);
  }
  for (const proto::SourceFile& file : listing.provenance.inherited_sources()) {
    input.inherited_contents.emplace(proto::count_file_records(file, format),
                                     get_identity_checksum(file.digest()));
  }
  return input;
}

void check_input(const VerifiedInput& input, std::span<const proto::ScanSummary> summaries,
                 const std::string& output_url, VerifyReport& report) {
  const std::vector<bool> is_skipped = find_skipped_files(input, summaries);
  uint64_t rejected_count = 0;
  uint64_t rejected_checksum = 0;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const proto::ScanSummary& summary = summaries[index];
    if (is_skipped[index]) continue;
    if (!summary.corruption().empty()) report.problems.push_back(summary.corruption());
    ++report.input_file_count;
    report.input_record_count += summary.record_count();
    report.input_checksum += summary.checksum();
    rejected_count += summary.rejected_count();
    rejected_checksum += summary.rejected_checksum();
  }
  if (rejected_count != report.rejected_count || rejected_checksum != report.rejected_checksum) {
    report.problems.push_back(fmt::format(
        "output={} has rejected_record_count={} with checksum={:016x}, but the input has "
        "malformed_record_count={} with checksum={:016x}",
        output_url, report.rejected_count, report.rejected_checksum, rejected_count,
        rejected_checksum));
  }
  const output::DroppedRecords dropped = report.dropped.value_or(output::DroppedRecords());
  const uint64_t record_count = report.record_count + dropped.record_count;
  const uint64_t checksum = report.checksum + dropped.checksum;
  if (report.input_record_count != record_count ||
      (input.has_whole_checksum && report.input_checksum != checksum)) {
    report.problems.push_back(fmt::format(
        "output={} has record_count={} and checksum={:016x}{}, but the input has record_count={} "
        "and "
        "checksum={:016x}",
        output_url, record_count, checksum, report.dropped ? " with its dropped duplicates" : "",
        report.input_record_count, report.input_checksum));
  }
}

}  // namespace rangesort::tools
