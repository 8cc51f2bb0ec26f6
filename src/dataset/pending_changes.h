// Builds the changes of a partition's pending files. No function performs I/O.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

proto::PendingFile make_pending_url(const std::string& url, proto::PendingFile::Reason reason,
                                    const std::string& message = "");

// `files_hash` is the sum of hash_file_version of the partition's listed files.
proto::PendingFile make_missed_input(const std::string& url, uint64_t files_hash,
                                     const std::string& message);

proto::PendingFile make_omitted_file(const proto::BadFile& file);

// Whether `pending` says how the content of its file relates to a source. Only the operator's
// declaration, or other content, lets such a file add or remove records.
bool is_verdict(const proto::PendingFile& pending);

// The URL without .gz or .zst, which is a view into `file`, and the identity of the content.
using VerdictKey = std::pair<std::string_view, std::pair<uint64_t, uint64_t>>;
VerdictKey get_verdict_key(const proto::SourceFile& file);

// Whether `pending` describes the file at its URL, and so ends when the partition accepts that URL.
bool is_ended_by_url(const proto::PendingFile& pending);

// Returns the change after which `partition` has exactly `files`. An entry stays acknowledged
// only for the content that was reported, or else for the same version, listing or absence.
proto::PendingChange make_pending_change(const proto::Partition& partition,
                                         std::span<const proto::PendingFile> files);

inline bool is_empty_change(const proto::PendingChange& change) {
  return change.resolved().empty() && change.added().empty();
}

}  // namespace rangesort::dataset
