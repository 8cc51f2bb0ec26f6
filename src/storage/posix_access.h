// Who can use a file or directory: its owner, group, mode, ACLs and security label.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "base/status.h"

namespace rangesort::storage {

struct AccessRules {
  uid_t owner = 0;
  gid_t group = 0;
  mode_t mode = 0;                                // Without the file type.
  std::map<std::string, std::string> attributes;  // The extended attributes that govern access.

  bool operator==(const AccessRules&) const = default;
};

Result<AccessRules> read_access_rules(const std::string& path);

// Changes whatever differs from `rules`. Returns whether anything did.
Result<bool> apply_access_rules(const std::string& path, const AccessRules& rules);

// Returns the rules that this process can give a new directory, so that it admits the same users as
// the directory `path`. Returns kInvalidArgument if there are none.
Result<AccessRules> make_replacement_rules(const std::string& path);

}  // namespace rangesort::storage
