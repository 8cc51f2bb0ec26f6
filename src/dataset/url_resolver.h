// Finds the dataset that a URL belongs to, and the outputs that it names there. Readers and the
// input listing of a job share it, so that both take one version of each dataset.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/status.h"
#include "dataset/output_selection.h"

namespace rangesort::dataset {

// Asks the storage about each directory once. Not thread-safe.
class UrlResolver {
 public:
  // Returns the nearest of `url` and its ancestors that has a log. On S3, a denied request counts
  // as no log, because a reader's policy may cover only the prefix of a standalone output. Any
  // other error is returned, since it may hide a log.
  Result<std::optional<std::string>> find_root(const std::string& url);

  // Whether `url` is the directory of a log, which a shell includes in the expansion of ROOT/*.
  Result<bool> is_log_directory(const std::string& url);

  // Returns the one selection of this dataset, which lives as long as this object. The first call
  // fixes its version: `version`, or else the newest. Returns kInvalidArgument if a later call asks
  // for another.
  Result<OutputSelection*> open_dataset(const std::string& root_url,
                                        const std::optional<VersionName>& version = std::nullopt);

  // Whether find_root has counted a denied request as no log.
  bool has_denied_request() const { return has_denied_request_; }

  // By root URL.
  const std::map<std::string, OutputSelection>& get_datasets() const { return datasets_; }

  // Calls the function of this name for each dataset.
  Status find_unlogged_outputs();

 private:
  std::map<std::string, bool> has_log_by_url_;
  std::map<std::string, OutputSelection> datasets_;
  bool has_denied_request_ = false;
};

// For an output that no log has selected. Returns a warning if its manifest shows that it is a copy
// of a dataset's output, and otherwise an empty string. Returns an error if it is still in that
// dataset, whose log is then unreadable or has not committed it.
Result<std::string> check_outside_dataset(const std::string& output_url,
                                          const output::Manifest& manifest);

// Returns kInvalidArgument if such a copy has superseded outputs, which a merge may then include.
Status check_mergeable_copy(const std::string& output_url, const output::Manifest& manifest);

// Returns kDataLoss if `url`, which find_root has not accepted, has a damaged log.
Status check_no_damaged_log(const std::string& url);

}  // namespace rangesort::dataset
