// Finds the checksum files beside named files, in the directories that a glob passes, and above.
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

// The target of each symbolic link in JobRequest.link_urls, by its URL.
using LinkTargets = std::map<std::string, std::string, std::less<>>;

struct ChecksumSearchResult {
  // Without NAME.md5 of a NAME beside it that the input cannot select.
  std::vector<storage::FileInfo> files;
  // Those above the input that are named for their directory, or for the one that leads to it.
  std::vector<storage::FileInfo> outer_files;
  std::vector<std::string> hadoop_urls;  // See hadoop_checksums.h.
  // By URL, the directories of `files` that may not be listed.
  std::map<std::string, Status> denials;
};

// Searches `selection.searched_directories`, the directories of the links, and those above them and
// the input. A checksum file without readable attributes is added to the omissions. The result may
// repeat `selection.checksum_files`.
Result<ChecksumSearchResult> search_checksum_files(const proto::JobRequest& request,
                                                   const LinkTargets& links,
                                                   InputSelection& selection,
                                                   const ListingContext& context);

}  // namespace rangesort::input
