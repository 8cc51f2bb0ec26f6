#include "proto/input_file.h"

#include <fmt/format.h>

namespace rangesort::proto {

SourceFile make_source_file(const InputFile& file) {
  SourceFile source;
  source.set_url(file.url());
  source.set_size_bytes(file.size_bytes());
  source.set_header_bytes(file.header_bytes());
  source.set_trailer_bytes(file.trailer_bytes());
  *source.mutable_expected_hashes() = file.expected_hashes();
  source.set_compressed_bytes(file.compressed_bytes());
  source.set_version(file.version());
  if (file.has_digest()) *source.mutable_digest() = file.digest();
  return source;
}

std::string add_removal_warning(const std::string& warning, const Provenance& provenance) {
  if (provenance.removed_sources().empty()) return warning;
  return fmt::format(
      "{}{}file_count={} in removed_sources were withdrawn from the input after being read, first "
      "path={}; check whether another file replaces them",
      warning, warning.empty() ? "" : "; ", provenance.removed_sources_size(),
      provenance.removed_sources(0).url());
}

std::optional<std::string> check_measured_count(const JobRequest& request, uint64_t record_count) {
  const std::string inputs = fmt::format("input={}{}", request.input_urls(0),
                                         request.input_urls_size() > 1 ? " and others" : "");
  const std::string_view remark = request.has_text_format() ? "" : " after decompression";
  if (request.has_expected_record_count() && record_count != request.expected_record_count()) {
    return fmt::format(
        "{}: record_count={}{}{} differs from --expect-records={}", inputs, record_count, remark,
        request.input_options().duplicate_files() == DUPLICATES_SKIP ? " and without copies" : "",
        request.expected_record_count());
  }
  if (record_count > 0 || request.allow_empty()) return std::nullopt;
  return fmt::format("{}: has no records{}; pass --allow-empty to accept an empty dataset", inputs,
                     remark);
}

}  // namespace rangesort::proto
