// The values of --partition and --file.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Whether `glob` matches the whole name of a partition, its last component, or the directories at
// its start: 2027-03-* and 2027/03 both match 2027/03/2027-03-01. An empty glob matches all.
bool matches_partition(std::string_view glob, std::string_view name);

// Whether `glob` has a wildcard that escape_glob has not escaped.
bool has_wildcard(std::string_view glob);

// Returns kInvalidArgument if `glob` is ambiguous: as for PathMatcher, or because it matches one
// partition by a directory and another by its last component.
Status check_partition_glob(const proto::DatasetSnapshot& snapshot, std::string_view glob);

// Returns the matching partitions in order, or kInvalidArgument if a nonempty glob is ambiguous or
// matches none.
Result<std::vector<const proto::Partition*>> select_partitions(
    const proto::DatasetSnapshot& snapshot, std::string_view glob);

// Matches paths against the globs of one option, and remembers what each has matched.
class PathMatcher {
 public:
  PathMatcher(std::string option_name, std::vector<std::string> globs);

  // Whether a glob matches `path` or a directory that holds it.
  bool match_path(std::string_view path);

  // Returns kInvalidArgument if a component of a glob, such as a[1], has matched both the name that
  // it spells and another one.
  Status check_unambiguous() const;

  // As check_unambiguous(), and also if a glob has matched no path; those are `kind` files.
  Status check_file_globs(std::string_view kind) const;

 private:
  struct Matches {
    bool has_path = false;
    std::set<std::string> literal_names;
    std::map<std::string, std::string> other_names;  // By the component that has matched one.
  };

  std::string option_name_;
  std::map<std::string, Matches> matches_by_glob_;
};

}  // namespace rangesort::dataset
