#include "client/job_options.h"

#include "base/text_file.h"
#include "sort/record_layout.h"
#include "storage/url.h"

namespace rangesort::client {

Result<proto::JobRequest> make_job_request(const JobOptions& options) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  if (options.input_urls.empty() && options.input_list_file.empty()) {
    return make_error(kInvalid, "--input or --input-list is required");
  }
  if (options.output_url.empty()) return make_error(kInvalid, "--output is required");
  if (options.key.empty()) {
    return make_error(kInvalid, "--key is required, such as --key parcel_id=0:20,time=20:8:int-be");
  }
  if (options.range_count != 0 && options.range_size_bytes != 0) {
    return make_error(kInvalid, "--ranges excludes --range-size");
  }
  RS_ASSIGN_OR_RETURN(const sort::RecordLayout layout,
                      sort::RecordLayout::parse(options.key, options.record_size));

  proto::JobRequest request;
  for (const std::string& url : options.input_urls) {
    RS_ASSIGN_OR_RETURN(*request.add_input_urls(), resolve_url_option("--input", url));
  }
  if (!options.input_list_file.empty()) {
    RS_ASSIGN_OR_RETURN(const std::string text, read_text_file(options.input_list_file));
    for (const std::string& url : split_nonblank_lines(text)) {
      RS_ASSIGN_OR_RETURN(*request.add_input_urls(),
                          resolve_url_option("--input-list", expand_home_directory(url)));
    }
    if (request.input_urls_size() == static_cast<int>(options.input_urls.size())) {
      return make_error(kInvalid, "--input-list {} holds no URL", options.input_list_file);
    }
  }
  RS_ASSIGN_OR_RETURN(*request.mutable_output_url(),
                      resolve_url_option("--output", options.output_url));
  request.set_key(layout.format_specification());
  request.set_record_size(options.record_size);
  request.set_stable(options.stable);
  request.set_range_count(options.range_count);
  request.set_range_size_bytes(options.range_size_bytes);
  request.set_deadline_unix_ms(options.deadline_unix_ms);
  if (options.expected_record_count) {
    request.set_expected_record_count(*options.expected_record_count);
  }
  request.set_allow_empty(options.allow_empty);
  return request;
}

Result<std::string> resolve_url_option(std::string_view option_name, std::string_view text) {
  Result<std::string> url = storage::normalize_url(text);
  if (url.ok()) return url;
  return make_error(StatusCode::kInvalidArgument, "{}: {}", option_name, get_message(url.status()));
}

}  // namespace rangesort::client
