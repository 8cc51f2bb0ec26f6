#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/url_expansion.h"
#include "proto/state.pb.h"
#include "storage/listing_cache.h"

namespace rangesort::input {

// May remove and reorder the files that the input URLs name. It runs before any of them is opened
// or checked, so a file has its URL, stored size and version, and no header yet.
using FileFilter = std::function<Status(std::vector<proto::InputFile>& files)>;

// May replace what the walk has found for each of `urls`. See dataset/job_input.h.
using ExpansionResolver =
    std::function<Status(const proto::JobRequest& request, std::span<const std::string* const> urls,
                         std::span<UrlExpansion> expansions)>;

struct ChecksumSearchCache;

// What a listing uses besides its request.
struct ListingContext {
  std::stop_token stop_token;
  // The job whose input is listed again, if any.
  const proto::JobRecord* job = &proto::JobRecord::default_instance();
  const storage::ListingCacheGuard* cache_guard = nullptr;
  // In a submission, the output's job, if any. See resolve_text_format.
  const proto::JobRecord* known_job = &proto::JobRecord::default_instance();
  ChecksumSearchCache* search_cache = nullptr;
  FileFilter filter_files;               // May be empty.
  ExpansionResolver resolve_expansions;  // Likewise.
};

}  // namespace rangesort::input
