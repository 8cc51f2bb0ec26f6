#include "proto/input_file.h"

#include <fmt/format.h>

namespace rangesort::proto {

std::optional<std::string> check_measured_count(const JobRequest& request, uint64_t record_count) {
  const std::string inputs = fmt::format("input={}{}", request.input_urls(0),
                                         request.input_urls_size() > 1 ? " and others" : "");
  if (request.has_expected_record_count() && record_count != request.expected_record_count()) {
    return fmt::format("{}: record_count={} after decompression differs from --expect-records={}",
                       inputs, record_count, request.expected_record_count());
  }
  if (record_count > 0 || request.allow_empty()) return std::nullopt;
  return inputs +
         ": has no records after decompression; pass --allow-empty to accept an empty dataset";
}

}  // namespace rangesort::proto
