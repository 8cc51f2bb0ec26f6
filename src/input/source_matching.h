// Decides whether a file that is in storage now is a source of an earlier output.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "output/sources.h"
#include "proto/job.pb.h"

namespace rangesort::input {

struct SourceMatch {
  enum class Relation : uint8_t {
    kUnrelated,
    kIdentical,  // It has the source's records, under any name.
    // It has or may have some of the source's records: it was appended to, cut or corrected, or
    // cannot be compared.
    kOverlapping,
    kSimilar,   // It has another name and other content, but the first record of only this source.
    kReplaced,  // It has the source's name and starts with another record.
  };
  Relation relation = Relation::kUnrelated;
  const proto::SourceFile* source = nullptr;
  const output::OutputSources* output = nullptr;
  bool is_empty = false;  // The file has no bytes after its header.
};

// Whether a file with a source's URL and size is read although it starts with another record.
enum class ReorderedFiles : uint8_t { kIgnore, kDetect };

// Returns one match for each of `files`. Reads nothing of a file that still has a source's URL and
// version. Of any other it reads the first record, and more if that record is a source's too.
Result<std::vector<SourceMatch>> match_sources(
    std::span<const proto::InputFile* const> files, std::span<const output::OutputSources> outputs,
    uint32_t record_size, ReorderedFiles reordered_files = ReorderedFiles::kIgnore);

}  // namespace rangesort::input
