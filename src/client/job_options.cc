#include "client/job_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <regex>

#include "base/text_file.h"
#include "client/input_paths.h"
#include "input/directory_reader.h"
#include "output/columns.h"
#include "output/duplicate_rule.h"
#include "output/input_list.h"
#include "sort/record_layout.h"
#include "storage/url.h"
#include "text/text_schema.h"

namespace rangesort::client {
namespace {

constexpr std::string_view kFixedFormatName = "fixed";
constexpr uint32_t kDefaultRecordSize = 100;

bool has_fixed_width(const JobOptions& options) {
  if (!options.input_format.empty()) return options.input_format == kFixedFormatName;
  static const std::regex offsets("(^|[,=]) *-?[0-9]+:-?[0-9]");
  return options.record_size || std::regex_search(options.key, offsets);
}

// `options` has the name of each, and whether it was given.
Status refuse_options(std::initializer_list<std::pair<std::string_view, bool>> options,
                      std::string_view format) {
  for (const auto& [name, is_given] : options) {
    if (!is_given) continue;
    return make_error(StatusCode::kInvalidArgument, "{} does not apply to {}", name, format);
  }
  return {};
}

Status set_fixed_format(const JobOptions& options, proto::JobRequest& request) {
  RS_RETURN_IF_ERROR(refuse_options({{"--delimiter", !options.delimiter.empty()},
                                     {"--no-header", options.no_header},
                                     {"--null", !options.null_text.empty()},
                                     {"--max-bad-records", options.max_bad_record_count > 0}},
                                    "records of fixed width"));
  if (options.key.empty()) {
    return absl::InvalidArgumentError(
        "--key is required, such as --key parcel_id=0:20,time=20:8:int-be");
  }
  request.set_record_size(options.record_size.value_or(kDefaultRecordSize));
  RS_ASSIGN_OR_RETURN(const sort::RecordLayout layout,
                      sort::RecordLayout::parse(options.key, request.record_size()));
  request.set_key(layout.format_specification());
  RS_ASSIGN_OR_RETURN(*request.mutable_columns(),
                      output::normalize_columns(options.columns, layout));
  return {};
}

// The coordinator lists the files, and so completes the format.
Status set_text_format(const JobOptions& options, proto::JobRequest& request) {
  RS_RETURN_IF_ERROR(
      refuse_options({{"--record-size", options.record_size.has_value()},
                      {"--columns", !options.columns.empty()},
                      {"--record-terminator", options.record_terminator != proto::TERMINATOR_AUTO}},
                     "text formats"));
  const std::optional<text::FormatKind> kind = text::find_format_by_name(options.input_format);
  text::TextOptions text_options = {.kind = kind.value_or(text::FormatKind::kLines),
                                    .key = options.key,
                                    .no_header = options.no_header,
                                    .null_text = options.null_text};
  if (!options.delimiter.empty()) text_options.delimiter = options.delimiter;
  if (kind) RS_RETURN_IF_ERROR(text::TextFormat::parse(text_options).status());
  *request.mutable_text_format() = text::convert_to_message(text::TextSchema{text_options});
  if (!kind) request.mutable_text_format()->set_kind(proto::TextFormat::BY_EXTENSION);
  request.set_key(options.key);
  request.set_record_size(1);
  return {};
}

Status add_input_url(std::string_view option_name, std::string_view text, InputPaths& paths,
                     proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const std::string url, paths.add_input(option_name, text));
  request.add_input_urls(url);
  if (is_s3_url(url) && text.ends_with('/') && !url.ends_with('/')) request.add_prefix_urls(url);
  return absl::OkStatus();
}

Status add_listed_urls(const std::string& path, InputPaths& paths, proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  const int given_count = request.input_urls_size();
  input::ListingBudget budget;
  RS_RETURN_IF_ERROR(visit_nonblank_lines(text, [&](std::string_view line) -> Status {
    RS_RETURN_IF_ERROR(
        add_input_url("--input-list", expand_home_directory(std::string(line)), paths, request));
    return budget.add_bytes(path, output::get_list_entry_bytes(*request.input_urls().rbegin()));
  }));
  if (request.input_urls_size() > given_count) return absl::OkStatus();
  return make_error(StatusCode::kInvalidArgument, "--input-list {} holds no URL", path);
}

Result<proto::InputOptions> make_input_options(const JobOptions& options, const InputPaths& paths) {
  proto::InputOptions input_options;
  RS_ASSIGN_OR_RETURN(const auto exclusions,
                      paths.resolve_patterns("--exclude", options.exclude_patterns));
  input_options.mutable_exclude_patterns()->Add(exclusions.begin(), exclusions.end());
  RS_ASSIGN_OR_RETURN(const auto inclusions,
                      paths.resolve_patterns("--include", options.include_patterns));
  input_options.mutable_include_patterns()->Add(inclusions.begin(), inclusions.end());
  RS_ASSIGN_OR_RETURN(const auto overlaps,
                      paths.resolve_patterns("--allow-overlap", options.overlap_patterns));
  input_options.mutable_overlap_patterns()->Add(overlaps.begin(), overlaps.end());
  if (options.header_prefix.size() > options.header_bytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "--header-prefix has size_bytes={} and needs --header-bytes of at least that",
                      options.header_prefix.size());
  }
  input_options.set_header_bytes(options.header_bytes);
  input_options.set_header_prefix(options.header_prefix);
  input_options.set_trailer_bytes(options.trailer_bytes);
  input_options.set_requires_checksums(options.requires_checksums);
  input_options.set_duplicate_files(options.duplicate_files);
  input_options.set_max_bad_file_count(options.max_bad_file_count);
  input_options.set_max_bad_record_count(options.max_bad_record_count);
  input_options.set_record_terminator(options.record_terminator);
  return input_options;
}

}  // namespace

Result<std::string> parse_format_name(const std::string& name) {
  std::string lower_name = absl::AsciiStrToLower(name);
  if (lower_name == kFixedFormatName || text::find_format_by_name(lower_name)) return lower_name;
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not fixed, lines, csv, tsv or jsonl",
                    name);
}

Result<std::optional<proto::Deduplication>> make_deduplication(
    const DeduplicationOptions& options) {
  if (options.unique_fields.empty()) {
    if (options.keeps_last) return absl::InvalidArgumentError("--keep needs --unique");
    if (!options.skips_identical_records) return std::nullopt;
  }
  proto::Deduplication deduplication;
  deduplication.set_unique_fields(options.unique_fields);
  deduplication.set_keeps_last(options.keeps_last.value_or(false));
  deduplication.set_skips_identical_records(options.skips_identical_records);
  return deduplication;
}

Result<proto::JobRequest> make_job_request(const JobOptions& options) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  // /dev/null overrides the list of a configuration file.
  const bool has_list = !options.input_list_file.empty() && options.input_list_file != "/dev/null";
  if (options.input_urls.empty() && !has_list) {
    return make_error(kInvalid, "--input or --input-list is required");
  }
  if (options.output_url.empty()) return make_error(kInvalid, "--output is required");
  if (options.output_url == kStandardStreamName ||
      std::ranges::count(options.input_urls, kStandardStreamName) > 0) {
    return make_error(kInvalid, "only `sort` takes - as --input or --output");
  }
  if (options.range_count != 0 && options.range_size_bytes != 0) {
    return make_error(kInvalid, "--ranges excludes --range-size");
  }
  proto::JobRequest request;
  RS_RETURN_IF_ERROR(has_fixed_width(options) ? set_fixed_format(options, request)
                                              : set_text_format(options, request));
  RS_ASSIGN_OR_RETURN(const auto deduplication, make_deduplication(options.deduplication));
  if (deduplication) *request.mutable_deduplication() = *deduplication;
  // The coordinator resolves the format of text.
  if (!request.has_text_format()) RS_RETURN_IF_ERROR(output::normalize_deduplication(request));
  RS_ASSIGN_OR_RETURN(InputPaths paths, InputPaths::create(options.exclude_patterns));
  for (const std::string& url : options.input_urls) {
    RS_RETURN_IF_ERROR(add_input_url("--input", url, paths, request));
  }
  if (has_list) {
    RS_RETURN_IF_ERROR(add_listed_urls(options.input_list_file, paths, request));
  }
  RS_ASSIGN_OR_RETURN(*request.mutable_output_url(),
                      resolve_url_option("--output", options.output_url));
  if (options.trusts_upload_checksums && !is_s3_url(request.output_url())) {
    return make_error(kInvalid, "--trust-upload-checksums needs an S3 URL, but output={}",
                      request.output_url());
  }
  if (!options.run_storage_url.empty()) {
    RS_ASSIGN_OR_RETURN(*request.mutable_run_storage_url(),
                        resolve_url_option("--run-storage", options.run_storage_url));
    const auto contains_runs = [&](const std::string& url) {
      return url == request.run_storage_url() ||
             storage::is_below_url(request.run_storage_url(), url);
    };
    if (contains_runs(request.output_url()) ||
        std::ranges::any_of(request.input_urls(), contains_runs)) {
      return make_error(kInvalid, "--run-storage={} must be outside --input and --output",
                        request.run_storage_url());
    }
  }
  RS_ASSIGN_OR_RETURN(*request.mutable_input_options(), make_input_options(options, paths));
  request.mutable_link_urls()->Add(paths.get_link_urls().begin(), paths.get_link_urls().end());
  request.set_stable(options.stable);
  request.set_compression(options.compression);
  request.set_range_count(options.range_count);
  request.set_range_size_bytes(options.range_size_bytes);
  request.set_deadline_unix_ms(options.deadline_unix_ms);
  if (options.expected_record_count) {
    request.set_expected_record_count(*options.expected_record_count);
  }
  request.set_allow_empty(options.allow_empty);
  request.set_trusts_upload_checksums(options.trusts_upload_checksums);
  request.set_prepare(options.prepare);
  request.set_priority(options.priority);
  return request;
}

Result<std::string> resolve_url_option(std::string_view option_name, std::string_view text) {
  Result<std::string> url = storage::normalize_url(text, storage::IoErrors::kReported);
  if (url.ok() || absl::IsUnavailable(url.status())) return url;
  return make_error(StatusCode::kInvalidArgument, "{}: {}", option_name, get_message(url.status()));
}

}  // namespace rangesort::client
