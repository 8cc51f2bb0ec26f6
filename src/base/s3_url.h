#pragma once

#include <string_view>

namespace rangesort {

inline constexpr std::string_view kS3Scheme = "s3://";

inline bool is_s3_url(std::string_view url) { return url.starts_with(kS3Scheme); }

}  // namespace rangesort
