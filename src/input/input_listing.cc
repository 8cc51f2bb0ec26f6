#include "input/input_listing.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <set>
#include <string_view>

#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "input/earlier_outputs.h"
#include "input/file_checks.h"
#include "input/file_names.h"
#include "input/input_errors.h"
#include "input/input_selection.h"
#include "input/readable_head.h"
#include "input/renamed_files.h"
#include "input/sorted_ranges.h"
#include "input/text_inspection.h"
#include "output/input_list.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/late_files.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "storage/extents.h"
#include "storage/listing_cache.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// By proto::SkippedFile::Reason.
constexpr std::array<std::string_view, 7> kSkipReasons = {
    "its name is hidden, and it is empty or a program's bookkeeping",
    "it matches --exclude",
    "the directory's manifest does not list it",
    "another output holds its records",
    "an earlier file has the same records",
    "its name indicates an unfinished upload",
    "it is a checksum file, against which the files that it lists are verified"};

// Leaves the bad files out if the request allows so many, and otherwise refuses them.
void settle_bad_files(const proto::JobRequest& request, InputSelection& selection,
                      InputListing& listing) {
  const size_t bad_count = selection.bad_files.size();
  const bool is_allowed =
      request.prepare() || bad_count <= request.input_options().max_bad_file_count();
  std::erase_if(selection.files, [&](const proto::InputFile& listed) {
    const auto entry = selection.bad_files.find(listed.url());
    if (entry == selection.bad_files.end()) return false;
    const Status& error = entry->second;
    // A range file of an output has a checksum.
    if (!is_allowed || listed.checksum() != 0) {
      selection.refusals.add_error(error);
      return false;
    }
    proto::BadFile& file = *listing.provenance.add_bad_files();
    file.set_url(listed.url());
    file.set_code(proto::convert_to_job_error(is_malformed_input(error)
                                                  ? proto::ErrorCode::kInputMalformed
                                                  : proto::ErrorCode::kInputUnreadable,
                                              error)
                      .code());
    file.set_message(get_message(error));
    if (std::cmp_less_equal(listing.provenance.bad_files_size(), RefusalList::kMaxShownCount)) {
      listing.notices.push_back("left out a bad file: " + file.message());
    }
    return true;
  });
  if (is_allowed && bad_count > RefusalList::kMaxShownCount) {
    listing.notices.push_back(fmt::format("left out file_count={} bad files in all", bad_count));
  }
}

// A misspelled pattern would leave its files in the input without a notice.
void report_unused_patterns(const proto::InputOptions& options, const InputSelection& selection,
                            InputListing& listing) {
  // For a path through a symbolic link, the client adds an absolute pattern with the same end.
  const auto is_translation_used = [&](const std::string& pattern, const std::string& url) {
    return pattern.find('/') != std::string::npos &&
           std::ranges::any_of(options.exclude_patterns(), [&](const std::string& other) {
             return other.starts_with('/') && is_matched_by_glob(other, url) &&
                    storage::get_base_name(other) == storage::get_base_name(pattern);
           });
  };
  for (const std::string& pattern : options.exclude_patterns()) {
    proto::InputOptions single_pattern;
    single_pattern.add_exclude_patterns(pattern);
    const bool is_used =
        std::ranges::any_of(selection.skipped_files, [&](const proto::SkippedFile& file) {
          return is_excluded(single_pattern, file.url()) ||
                 (file.reason() == proto::SkippedFile::EXCLUDED &&
                  (matches_ancestor(pattern, file.url()) ||
                   is_translation_used(pattern, file.url())));
        });
    if (!is_used) listing.notices.push_back(fmt::format("--exclude {} skips nothing", pattern));
  }
}

void record_skipped_files(InputSelection& selection, InputListing& listing) {
  if (!listing.sorted_urls.empty()) {
    listing.notices.push_back(
        fmt::format("skipped file_count={} that the dataset knows", listing.sorted_urls.size()));
  }
  std::array<size_t, kSkipReasons.size()> counts{};
  for (proto::SkippedFile& file : selection.skipped_files) {
    if (++counts.at(file.reason()) <= RefusalList::kMaxShownCount) {
      listing.notices.push_back(
          fmt::format("skipped {}: {}", file.url(), kSkipReasons.at(file.reason())));
    }
    *listing.provenance.add_skipped_files() = std::move(file);
  }
  for (size_t reason = 0; reason < counts.size(); ++reason) {
    if (counts[reason] <= RefusalList::kMaxShownCount) continue;
    listing.notices.push_back(fmt::format("skipped {} more names, {} in all; for each, {}",
                                          counts[reason] - RefusalList::kMaxShownCount,
                                          counts[reason], kSkipReasons[reason]));
  }
}

// The output's input list has to stay readable.
Status check_list_size(const InputListing& listing) {
  ListingBudget budget;
  const auto add_entry = [&](const std::string& url) {
    return budget.add_bytes(url, output::compute_encoded_entry_bytes(url));
  };
  const auto add_file = [&](const auto& file) {
    for (const std::string& hash : file.expected_hashes()) {
      RS_RETURN_IF_ERROR(budget.add_bytes(file.url(), 2 * hash.size()));
    }
    return add_entry(file.url());
  };
  for (const proto::InputFile& file : listing.files) {
    RS_RETURN_IF_ERROR(add_file(file));
  }
  for (const proto::SourceFile& file : listing.provenance.inherited_sources()) {
    RS_RETURN_IF_ERROR(add_file(file));
  }
  for (const proto::SkippedFile& file : listing.provenance.skipped_files()) {
    RS_RETURN_IF_ERROR(add_entry(file.url()));
  }
  return absl::OkStatus();
}

void check_record_count(const proto::JobRequest& request, const InputListing& listing,
                        bool is_dataset_input, RefusalList& refusals) {
  const std::string inputs =
      request.input_urls_size() == 1
          ? request.input_urls(0)
          : fmt::format("{} and {} more", request.input_urls(0), request.input_urls_size() - 1);
  uint64_t record_count = listing.total_bytes / request.record_size();
  for (const proto::InputFile& file : listing.files) {
    record_count -= file.sources().retracted_count();
  }
  // Only the maps find the copies, and the files that a dataset leaves out. Neither counts.
  const bool may_skip_excess =
      (is_dataset_input || request.input_options().duplicate_files() == proto::DUPLICATES_SKIP) &&
      listing.files.size() > 1 && record_count > request.expected_record_count();
  if (request.has_expected_record_count() && record_count != request.expected_record_count() &&
      !may_skip_excess) {
    refusals.add_refusal(inputs,
                         "record_count={} in file_count={} differs from --expect-records={}",
                         record_count, listing.files.size(), request.expected_record_count());
  } else if (record_count == 0 && !request.allow_empty()) {
    const bool has_bad_files = !listing.provenance.bad_files().empty();
    if (!listing.sorted_urls.empty() && !has_bad_files) {
      refusals.add_error(
          attach_reason(make_path_error(StatusCode::kInvalidArgument, inputs,
                                        "input={}: has no records that the dataset lacks", inputs),
                        kReasonAllSorted));
    } else {
      std::string_view exception;
      if (!request.input_options().exclude_patterns().empty()) exception = " outside --exclude";
      if (has_bad_files) exception = " outside its bad files";
      refusals.add_error(attach_reason(
          make_path_error(
              StatusCode::kInvalidArgument, inputs,
              "input={}: has no records{}; pass --allow-empty to accept an empty dataset", inputs,
              exception),
          has_bad_files ? "" : kReasonNoRecords));
    }
    for (const proto::BadFile& file : listing.provenance.bad_files()) {
      refusals.add_error(absl::InvalidArgumentError(file.message()));
    }
  }
}

// An output whose job was accepted after `job` is late as a whole, and hides no other file.
Status check_omissions_are_late(const proto::JobRecord& job, const InputSelection& selection) {
  const std::vector<std::string>& urls = selection.unfinished_output_urls;
  if (selection.omissions.get_count() > urls.size()) return selection.omissions.get_status();
  if (urls.empty()) return absl::OkStatus();
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    if (std::ranges::count(urls, file.sorted_output_url()) > 0) {
      return selection.omissions.get_status();
    }
  }
  return absl::OkStatus();
}

std::vector<proto::LateFile> describe_late_files(std::span<const std::string> late_urls,
                                                 std::span<const proto::InputFile> listed_files) {
  absl::flat_hash_set<std::string_view> urls(late_urls.begin(), late_urls.end());
  std::vector<proto::LateFile> late_files;
  for (const proto::InputFile& file : listed_files) {
    if (urls.erase(file.url()) == 0) continue;
    proto::LateFile& late_file = late_files.emplace_back();
    late_file.set_url(file.url());
    late_file.set_size_bytes(proto::get_stored_bytes(file));
    late_file.set_version(file.version());
  }
  return late_files;
}

// The files of an output count as emptied if its dataset has superseded it, so that the listing
// skips it, or has retracted more of its sources than the job omits.
void add_corrected_files(const proto::JobRecord& job, const InputSelection& selection,
                         InputChanges& changes) {
  if (selection.outputs.empty()) return;
  std::set<std::string_view> corrected_urls;
  for (const proto::SkippedFile& file : selection.skipped_files) {
    if (file.reason() == proto::SkippedFile::SORTED) corrected_urls.insert(file.url());
  }
  const proto::PinnedInputs inputs(job);
  std::map<std::string, size_t> omitted_counts;
  for (const proto::InputFile& file : inputs.get_files()) {
    size_t& count = omitted_counts[file.sorted_output_url()];
    count = std::max<size_t>(count, file.sources().retracted_indexes_size());
  }
  for (const ListedOutput& output : selection.outputs) {
    if (output.manifest.retracted_sources.size() > omitted_counts[output.url]) {
      corrected_urls.insert(output.url);
    }
  }
  for (const proto::InputFile& file : inputs.get_files()) {
    if (!corrected_urls.contains(file.sorted_output_url())) continue;
    changes.modified_files.emplace_back().set_url(file.url());
  }
}

Result<InputListing> check_selection(const proto::JobRequest& request,
                                     const ListingContext& context, InputSelection selection) {
  InputListing listing{.notices = std::move(selection.notices),
                       .provenance = std::move(selection.provenance),
                       .sorted_urls = std::move(selection.sorted_urls),
                       .format = proto::make_record_format(request),
                       .is_complete = selection.omissions.get_count() == 0};
  describe_sorted_ranges(request, selection);
  check_files(request, *context.job, selection);
  RS_RETURN_IF_ERROR(convert_to_refusal(inherit_provenance(request, selection, listing)));
  settle_bad_files(request, selection, listing);
  RS_RETURN_IF_ERROR(add_readable_heads(request, /*needs_versions=*/false, listing.provenance));
  report_unused_patterns(request.input_options(), selection, listing);
  record_skipped_files(selection, listing);
  for (const ListedOutput& output : selection.outputs) {
    if (!output.manifest.columns.empty()) listing.columns.insert(output.manifest.columns);
  }
  listing.files = std::move(selection.files);
  for (proto::InputFile& file : listing.files) {
    listing.total_bytes += file.size_bytes();
    file.clear_device_id();
  }
  RS_RETURN_IF_ERROR(check_list_size(listing));
  RefusalList refusals = selection.omissions;
  refusals.add_list(selection.refusals);
  // Any other refusal changes the count. The job counts the records of text and of compressed
  // files.
  if (!request.prepare() && refusals.get_count() == 0 &&
      (!request.has_text_format() || listing.total_bytes == 0) &&
      std::ranges::none_of(listing.files, proto::is_compressed)) {
    check_record_count(request, listing, context.filter_files != nullptr, refusals);
  }
  listing.refusal = refusals.get_status();
  return listing;
}

}  // namespace

Result<InputListing> inspect_inputs(const proto::JobRequest& request,
                                    const ListingContext& context) {
  const proto::RecordTerminator terminator = request.input_options().record_terminator();
  if (request.input_urls().empty() || request.record_size() == 0 ||
      !proto::RecordTerminator_IsValid(terminator)) {
    return make_error(StatusCode::kInvalidArgument,
                      "input_url_count={} and record_size={} must both be at least 1, and "
                      "record_terminator={} must be known",
                      request.input_urls_size(), request.record_size(),
                      static_cast<int>(terminator));
  }
  const storage::ListingCacheGuard cache_guard(
      [&](const std::string& path) { return is_included(request.input_options(), path); },
      context.stop_token);
  RS_RETURN_IF_ERROR(convert_to_refusal(cache_guard.wait_for_urls(request)));
  ListingContext guarded_context = context;
  guarded_context.cache_guard = &cache_guard;
  RS_ASSIGN_OR_RETURN(InputSelection selection, select_inputs(request, guarded_context));
  storage::wait_for_version_resolution(selection.files);
  if (!request.has_text_format()) return check_selection(request, context, std::move(selection));
  const bool is_own_listing = !context.job->job_id().empty();
  RS_ASSIGN_OR_RETURN(
      const proto::RecordFormat format,
      resolve_text_format(request, is_own_listing ? *context.job : *context.known_job,
                          is_own_listing, selection));
  proto::JobRequest resolved_request = request;
  proto::set_record_format(format, resolved_request);
  return check_selection(resolved_request, context, std::move(selection));
}

Result<InputListing> list_inputs(const proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(InputListing listing, inspect_inputs(request));
  RS_RETURN_IF_ERROR(listing.refusal);
  return listing;
}

Result<InputChanges> find_input_changes(const proto::JobRecord& job, const FileFilter& filter_files,
                                        const ExpansionResolver& resolve_expansions,
                                        const std::function<proto::JobRecord()>& add_digests) {
  const storage::ListingCacheGuard cache_guard(
      [&](const std::string& path) { return is_included(job.request().input_options(), path); },
      {});
  RS_RETURN_IF_ERROR(convert_to_refusal(cache_guard.wait_for_urls(job.request())));
  RS_ASSIGN_OR_RETURN(InputSelection selection,
                      select_inputs(job.request(), {.job = &job,
                                                    .cache_guard = &cache_guard,
                                                    .filter_files = filter_files,
                                                    .resolve_expansions = resolve_expansions}));
  RS_RETURN_IF_ERROR(check_omissions_are_late(job, selection));
  InputChanges changes;
  changes.late_urls = proto::find_late_urls(job, selection.files, &changes.modified_files);
  add_corrected_files(job, selection, changes);
  RS_RETURN_IF_ERROR(add_digests && !changes.late_urls.empty()
                         ? remove_renamed_files(add_digests(), selection.files, changes.late_urls)
                         : remove_renamed_files(job, selection.files, changes.late_urls));
  changes.late_files = describe_late_files(changes.late_urls, selection.files);
  std::ranges::move(selection.unfinished_output_urls, std::back_inserter(changes.late_urls));
  return changes;
}

}  // namespace rangesort::input
