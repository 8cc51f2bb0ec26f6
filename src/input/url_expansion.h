// Finds the files that one input URL names. See "Input" in docs/formats.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "proto/job.pb.h"
#include "storage/storage.h"

namespace rangesort::input {

struct UrlExpansion {
  struct SortedOutput {
    std::string url;
    uint32_t record_size = 0;
  };
  std::vector<proto::InputFile> files;       // In input order.
  std::vector<SortedOutput> sorted_outputs;  // The directories read through their manifests.
  std::vector<std::string> directory_urls;   // Those whose entries are all input.
  std::vector<std::string> hidden_urls;      // Skipped: the name starts with '.' or '_'.
  std::vector<std::string> unlisted_urls;    // Skipped: beside a manifest that does not list it.
  bool is_glob = false;
};

// `url` is a glob only if it names no file or directory. A URL that matches nothing is no error.
Result<UrlExpansion> expand_url(const std::string& url);

// Returns the files in the listing of an output that are neither hidden nor in its manifest.
std::vector<std::string> find_unlisted_urls(const std::string& output_url,
                                            const output::Manifest& manifest,
                                            std::span<const storage::FileInfo> listing);

// Returns whether `url`, or a directory that holds it, matches `glob`.
bool is_matched_by_glob(const std::string& glob, const std::string& url);

}  // namespace rangesort::input
