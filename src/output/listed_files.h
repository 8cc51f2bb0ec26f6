#pragma once

#include <string>
#include <vector>

#include "output/manifest.h"
#include "storage/url.h"

namespace rangesort::output {

// Returns the URLs of all files of an output but its manifest.
inline std::vector<std::string> list_file_urls(const std::string& output_url,
                                               const Manifest& manifest) {
  std::vector<std::string> urls = {storage::join_url(output_url, manifest.input_list_path)};
  for (const ManifestRange& range : manifest.ranges) {
    urls.push_back(storage::join_url(output_url, range.path));
    if (range.sources.path.empty()) continue;
    urls.push_back(storage::join_url(output_url, range.sources.path));
  }
  for (const ChecksumFile& file : manifest.checksum_files) {
    urls.push_back(storage::join_url(output_url, file.path));
  }
  if (manifest.rejected.record_count > 0) {
    urls.push_back(storage::join_url(output_url, manifest.rejected.path));
  }
  return urls;
}

}  // namespace rangesort::output
