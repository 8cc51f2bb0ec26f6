// Applies the rule of sort/duplicate_files.h to files in storage, which have no digest yet.
#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <vector>

#include "base/status.h"
#include "input/file_digest.h"
#include "output/sources.h"
#include "proto/pinned_inputs.h"
#include "sort/duplicate_files.h"
#include "storage/listing_cache.h"

namespace rangesort::input {

// What a listing uses besides its request.
struct ListingContext {
  std::stop_token stop_token;
  // No file is read whose version has a digest in its packed_inputs, or is in its copies.
  const proto::JobRecord* job = &proto::JobRecord::default_instance();
  const storage::ListingCacheGuard* cache_guard = nullptr;
};

struct FileMatch {
  sort::Relation relation = sort::Relation::kDifferent;
  bool is_empty = false;  // The file has no bytes after its header.
  sort::Source source;    // Unless the relation is kDifferent.
  Status error;           // Why the file is malformed or unreadable. The relation is then unknown.
};

// With kHeads, a copy of a source may be reported as overlapping it. kCopies reads such a file.
enum class ReadDepth : uint8_t { kHeads, kCopies };

// Returns one match for each of `files`, among the sources of `outputs`. Reads neither a range of
// an output nor a file that still has a source's URL and version. Adds the other files that equal a
// source to `copies`, unless that is null. Calls `visit_first_record` for each of `files` that it
// reads. Fails only for an outage or a stop request.
Result<std::vector<FileMatch>> match_files(const proto::PinnedInputs& files,
                                           std::span<const output::OutputSources> outputs,
                                           uint32_t record_size, ReadDepth depth,
                                           const ListingContext& context,
                                           proto::CopyList* copies = nullptr,
                                           const FirstRecordVisitor& visit_first_record = {});

}  // namespace rangesort::input
