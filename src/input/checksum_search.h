// Finds the checksum files beside named files, and in the directories that a glob passes.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/input_selection.h"
#include "storage/storage.h"

namespace rangesort::input {

struct FoundChecksumFile {
  storage::FileInfo file;
  bool is_sidecar = false;  // It is NAME.md5, and NAME exists.
};

// Lets the listings of one command search a large S3 directory once. Not thread-safe.
struct ChecksumSearchCache {
  // By directory: the checksum files that a listing of their subjects' prefix would not find.
  std::map<std::string, std::vector<FoundChecksumFile>> files_by_url;
};

// Returns the checksum files in `selection.searched_directories`, except for NAME.md5 of a NAME
// beside it that the input cannot select. The result may repeat `selection.checksum_files`.
Result<std::vector<storage::FileInfo>> search_checksum_files(const proto::InputOptions& options,
                                                             const InputSelection& selection,
                                                             const ListingContext& context);

}  // namespace rangesort::input
