#include "input/input_selection.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>

#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "input/checksum_files.h"
#include "input/content_stream.h"
#include "input/deleted_markers.h"
#include "input/file_checks.h"
#include "input/file_names.h"
#include "input/input_errors.h"
#include "input/named_ranges.h"
#include "input/uncovered_directories.h"
#include "output/pinned_url.h"
#include "output/sources.h"
#include "proto/input_file.h"
#include "proto/output_file.h"
#include "proto/pinned_inputs.h"
#include "storage/extents.h"
#include "storage/parallel_listing.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// A file that changes during this many listings in a row is still being written.
constexpr int kMaxListingAttemptCount = 3;

// On S3 a URL costs two requests in succession, one for the prefix and one for the object.
constexpr size_t kListingConcurrency = 2 * kStorageConcurrency;

// A later run of the same command would otherwise read the output as input.
void check_output_outside(const proto::JobRequest& request, const std::string& input_url,
                          const UrlExpansion& expansion, RefusalList& refusals) {
  const std::string& output_url = request.output_url();
  if (output_url.empty()) return;
  const std::string range_url = storage::join_url(output_url, output::format_range_name(0, 1));
  const auto holds_output = [&](const std::string& directory_url) {
    // A symbolic link in the input may lead to the output's parent.
    return storage::is_below_url(range_url,
                                 storage::normalize_url(directory_url).value_or(directory_url));
  };
  // The format of text may still be unknown.
  bool is_matched = false;
  for (int kind = 0; kind <= proto::TextFormat::Kind_MAX && is_glob(input_url); ++kind) {
    const std::string name = output::format_range_name(0, 1, request.compression(),
                                                       static_cast<proto::TextFormat::Kind>(kind));
    is_matched |= (kind != 0) == request.has_text_format() &&
                  is_matched_by_glob(input_url, storage::join_url(output_url, name));
  }
  if (is_matched || std::ranges::any_of(expansion.directory_urls, holds_output)) {
    refusals.add_refusal(input_url, "output={} is inside the input; choose an output outside it",
                         output_url);
  }
}

bool has_matches(const UrlExpansion& expansion) {
  return expansion.is_resolved || !expansion.files.empty() || !expansion.checksum_files.empty() ||
         !expansion.outputs.empty() || expansion.omissions.get_count() > 0 ||
         !expansion.possible_prefixes.empty() ||
         std::ranges::count(expansion.skipped_files, proto::SkippedFile::EXCLUDED,
                            &proto::SkippedFile::reason) > 0;
}

void check_not_empty(const proto::JobRequest& request, const std::string& url,
                     const UrlExpansion& expansion, bool has_any_matches,
                     InputSelection& selection) {
  if (has_matches(expansion)) return;
  const auto& skipped = expansion.skipped_files;
  // A dataset sorts whatever arrives there later.
  if (request.prepare() || request.has_dataset()) {
    if (request.prepare()) selection.provenance.add_empty_input_urls(url);
    return selection.notices.push_back(fmt::format("input={} matches no file yet", url));
  }
  // Among several URLs, an empty directory is more likely a missing mount than an empty dataset.
  // A prefix without any key may be misspelled.
  if (request.allow_empty() && request.input_urls_size() == 1 &&
      (!is_s3_url(url) || !skipped.empty()) &&
      std::ranges::count(expansion.directory_urls, url) > 0) {
    return;
  }
  std::string hint;
  if (!skipped.empty()) {
    hint = "; hidden names of bookkeeping or empty files are skipped, such as " +
           skipped.front().url();
  } else if (is_s3_url(url) && std::ranges::count(expansion.directory_urls, url) > 0) {
    hint =
        ": the store lists no key with this prefix. MinIO hides them while an object has the "
        "prefix's name";
  }
  selection.refusals.add_error(attach_reason(
      make_path_error(StatusCode::kInvalidArgument, url, "input={}: matches no file{}", url, hint),
      has_any_matches ? "" : kReasonNoFiles));
}

// Above a directory or glob, a relative pattern may be meant for its subdirectories, or for the URL
// itself, as after a shell has expanded scans/*/2027-03-01. One that is above every URL leaves no
// input in the second meaning. Above a named file, it has both meanings only if another URL is
// searched.
void check_patterns_above(const proto::InputOptions& options,
                          std::span<const std::string* const> urls,
                          std::span<const UrlExpansion> expansions, RefusalList& refusals) {
  bool has_searched_url = false;
  for (size_t index = 0; index < urls.size(); ++index) {
    const auto is_other_file = [&](const auto& file) { return file.url() != *urls[index]; };
    has_searched_url |= std::ranges::any_of(expansions[index].files, is_other_file) ||
                        std::ranges::any_of(expansions[index].skipped_files, is_other_file);
  }
  for (const std::string& pattern : options.exclude_patterns()) {
    const auto is_below_match = [&](const std::string* url) {
      return matches_ancestor(pattern, get_root_url(*url));
    };
    const bool is_above_all = std::ranges::all_of(urls, is_below_match);
    for (size_t index = 0; index < urls.size(); ++index) {
      const std::string& url = *urls[index];
      if (!is_below_match(&url)) continue;
      const UrlExpansion& expansion = expansions[index];
      const bool is_skipped_file = !expansion.skipped_files.empty() &&
                                   expansion.skipped_files[0].url() == url &&
                                   !is_input_url_excluded(options, url, /*is_file=*/false);
      if (is_skipped_file ? has_searched_url : !is_above_all && !expansion.files.empty()) {
        refusals.add_refusal(url, "{}", describe_ambiguous_pattern(pattern));
      }
    }
  }
}

template <typename Element>
void append_elements(std::vector<Element> source, std::vector<Element>& target) {
  if (target.empty()) return target.swap(source);
  std::ranges::move(source, std::back_inserter(target));
}

// Expands a repeated URL only once.
Status expand_urls(const proto::JobRequest& request, InputSelection& selection,
                   const ListingContext& context) {
  RefusalList& refusals = selection.refusals;
  absl::flat_hash_set<std::string_view> urls;
  std::vector<const std::string*> distinct_urls;
  for (const std::string& url : request.input_urls()) {
    if (urls.insert(url).second) {
      distinct_urls.push_back(&url);
    } else {
      refusals.add_refusal(url, "is named twice");
    }
  }
  const absl::flat_hash_set<std::string_view> prefix_urls(request.prefix_urls().begin(),
                                                          request.prefix_urls().end());
  const proto::PinnedInputs pinned_inputs(*context.job);
  const std::vector<std::string> page_ends = storage::choose_page_ends(
      pinned_inputs.get_count(), [&](size_t index) { return pinned_inputs.get_file(index).url(); });
  std::vector<UrlExpansion> expansions;
  for (bool is_stale = true; is_stale;) {
    ListingBudget budget(context.stop_token, context.cache_guard, page_ends);
    expansions = std::vector<UrlExpansion>(distinct_urls.size());
    const Status status = run_in_parallel(
        expansions.size(), kListingConcurrency, [&](size_t index, size_t) -> Status {
          const std::string& url = *distinct_urls[index];
          // The resolver expands it without its pin.
          if (context.resolve_expansions && !output::split_pinned_url(url).pin.empty()) return {};
          RS_ASSIGN_OR_RETURN(
              expansions[index],
              expand_url(prefix_urls.contains(url) ? url + '/' : url, request, budget));
          return absl::OkStatus();
        });
    is_stale = false;
    if (context.cache_guard != nullptr) {
      RS_ASSIGN_OR_RETURN(is_stale, context.cache_guard->wait_for_stale_directories());
    }
    // A stale listing may name entries that no longer exist.
    if (!is_stale) RS_RETURN_IF_ERROR(status);
  }
  if (context.resolve_expansions) {
    RS_RETURN_IF_ERROR(context.resolve_expansions(request, distinct_urls, expansions));
  }
  check_patterns_above(request.input_options(), distinct_urls, expansions, refusals);
  const bool has_any_matches = std::ranges::any_of(expansions, has_matches);
  for (size_t index = 0; index < expansions.size(); ++index) {
    UrlExpansion& expansion = expansions[index];
    check_output_outside(request, *distinct_urls[index], expansion, refusals);
    check_not_empty(request, *distinct_urls[index], expansion, has_any_matches, selection);
    append_elements(std::move(expansion.files), selection.files);
    append_elements(std::move(expansion.outputs), selection.outputs);
    append_elements(std::move(expansion.directory_urls), selection.directory_urls);
    append_elements(std::move(expansion.possible_prefixes), selection.possible_prefixes);
    append_elements(std::move(expansion.listed_prefixes), selection.listed_prefixes);
    append_elements(std::move(expansion.skipped_files), selection.skipped_files);
    append_elements(std::move(expansion.unfinished_output_urls), selection.unfinished_output_urls);
    append_elements(std::move(expansion.searched_directories), selection.searched_directories);
    append_elements(std::move(expansion.literal_urls), selection.literal_urls);
    append_elements(std::move(expansion.checksum_files), selection.checksum_files);
    selection.bad_files.merge(expansion.bad_files);
    selection.omissions.add_list(expansion.omissions);
  }
  return {};
}

// The range files of an output have no header and no trailer, and an empty file needs none.
Status skip_headers(const proto::InputOptions& options, InputSelection& selection,
                    const ListingContext& context) {
  if (options.header_bytes() == 0 && options.trailer_bytes() == 0) return {};
  absl::flat_hash_set<std::string_view> output_urls;
  for (const ListedOutput& output : selection.outputs) output_urls.insert(output.url);
  const std::string& prefix = options.header_prefix();
  const auto skip_header = [&](proto::InputFile& file) -> Status {
    if (proto::get_stored_bytes(file) == 0 || !file.sorted_output_url().empty() ||
        selection.bad_files.contains(file.url()) ||
        output_urls.contains(output::get_range_output_url(file.url()).value_or(""))) {
      return {};
    }
    uint64_t header_bytes = options.header_bytes();
    if (!prefix.empty()) {
      RS_ASSIGN_OR_RETURN(const std::string start, read_content(file, 0, prefix.size()));
      if (start != prefix) header_bytes = 0;
    }
    if (storage::try_skip_header(file, header_bytes, options.trailer_bytes())) return {};
    return make_short_file_error(file, file.size_bytes(), header_bytes, options.trailer_bytes());
  };
  std::vector<Status> errors(selection.files.size());
  const size_t thread_count = prefix.empty() ? 1 : kListingConcurrency;
  RS_RETURN_IF_ERROR(run_in_parallel(errors.size(), thread_count, [&](size_t index, size_t) {
    if (context.stop_token.stop_requested()) return absl::CancelledError("the client has left");
    errors[index] = skip_header(selection.files[index]);
    return keep_outage(errors[index]);
  }));
  for (size_t index = 0; index < errors.size(); ++index) {
    if (!errors[index].ok()) selection.bad_files[selection.files[index].url()] = errors[index];
  }
  return {};
}

// An object that is named unlike the data files, such as `depot-b` or `depot.fr`, may hide a
// prefix.
void refuse_possible_prefixes(InputSelection& selection) {
  if (selection.possible_prefixes.empty()) return;
  absl::flat_hash_set<std::string_view> data_extensions;
  absl::flat_hash_set<std::string> data_directory_urls;
  for (const proto::InputFile& file : selection.files) {
    if (proto::is_empty_file(file) || !file.sorted_output_url().empty() ||
        classify_file(file) != NameKind::kData) {
      continue;
    }
    data_extensions.insert(get_extension(file.url()));
    data_directory_urls.insert(storage::get_parent_url(file.url()));
  }
  data_extensions.erase("");
  for (const storage::FileInfo& object : selection.possible_prefixes) {
    const std::string_view extension = get_extension(object.url);
    if (data_extensions.contains(extension) || classify_name(object.url) == NameKind::kUpload) {
      continue;
    }
    if (data_extensions.empty() &&
        (!extension.empty() || data_directory_urls.contains(storage::get_parent_url(object.url)))) {
      if (object.size_bytes == 0 && selection.notices.size() < RefusalList::kMaxShownCount) {
        selection.notices.push_back(fmt::format(
            "input={} is empty; if it marks a prefix, MinIO does not list the objects below it",
            object.url));
      }
      continue;
    }
    selection.omissions.add_refusal(
        object.url,
        "this {}object may mark a prefix, whose objects MinIO then "
        "does not list; delete it with all its versions, or if nothing is below it, skip it with "
        "--exclude or accept it with --include",
        object.size_bytes == 0 ? "empty " : "");
  }
}

Status apply_filter(const FileFilter& filter_files, InputSelection& selection) {
  if (!filter_files) return {};
  for (const proto::InputFile& file : selection.files) selection.sorted_urls.push_back(file.url());
  RS_RETURN_IF_ERROR(filter_files(selection.files));
  absl::flat_hash_set<std::string_view> kept_urls;
  for (const proto::InputFile& file : selection.files) kept_urls.insert(file.url());
  std::erase_if(selection.sorted_urls, [&](const auto& url) { return kept_urls.contains(url); });
  absl::erase_if(selection.bad_files,
                 [&](const auto& entry) { return !kept_urls.contains(entry.first); });
  return {};
}

Result<InputSelection> select_files(const proto::JobRequest& request,
                                    const ListingContext& context) {
  InputSelection selection;
  RS_RETURN_IF_ERROR(expand_urls(request, selection, context));
  std::optional<std::set<std::string>> marker_urls;
  const auto find_markers = [&]() -> Status {
    RS_ASSIGN_OR_RETURN(marker_urls,
                        find_deleted_markers(request.input_options(), selection.listed_prefixes));
    return {};
  };
  const auto apply_checksums = [&] { return apply_checksum_files(request, selection, context); };
  RS_RETURN_IF_ERROR(may_have_markers(selection) ? run_concurrently({apply_checksums, find_markers})
                                                 : apply_checksums());
  // A checksum file may have added absent files.
  if (!marker_urls && may_have_markers(selection)) RS_RETURN_IF_ERROR(find_markers());
  check_description_files(request, selection);
  RS_RETURN_IF_ERROR(check_uncovered_directories(*context.job, selection.files));
  refuse_possible_prefixes(selection);
  if (marker_urls) refuse_deleted_markers(*marker_urls, selection);
  RS_RETURN_IF_ERROR(apply_filter(context.filter_files, selection));
  RS_RETURN_IF_ERROR(identify_outputs(request.input_options(), selection));
  RS_RETURN_IF_ERROR(skip_headers(request.input_options(), selection, context));
  return selection;
}

}  // namespace

Result<InputSelection> select_inputs(const proto::JobRequest& request,
                                     const ListingContext& context) {
  // A file that is replaced or renamed between its listing and the read of its head is not bad.
  const auto has_changed = [](const auto& entry) {
    return absl::IsFailedPrecondition(entry.second) || absl::IsNotFound(entry.second);
  };
  for (int attempt_count = 1;; ++attempt_count) {
    Result<InputSelection> selection = select_files(request, context);
    if (!selection.ok()) return convert_to_refusal(selection.status());
    if (attempt_count == kMaxListingAttemptCount ||
        std::ranges::none_of(selection->bad_files, has_changed)) {
      return selection;
    }
  }
}

Status convert_to_refusal(const Status& status) {
  if (status.ok() || absl::IsUnavailable(status)) return status;
  return attach_reason(change_error_code(status, StatusCode::kInvalidArgument),
                       get_attached_reason(status));
}

}  // namespace rangesort::input
