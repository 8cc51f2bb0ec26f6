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

bool is_access_attribute(std::string_view name);

// Whether every user may list and enter a directory with these rules.
bool admits_everyone(const AccessRules& rules);

// Changes whatever differs from `rules`. Returns whether anything did.
Result<bool> apply_access_rules(const std::string& path, const AccessRules& rules);

// Returns the rules that this process can give a new directory, so that it admits the same users as
// the directory `path`. Returns kInvalidArgument if there are none.
Result<AccessRules> make_replacement_rules(const std::string& path);

// Lets those who may list `directory_path` read the new file `path` in it, as far as this process
// and the mount allow. Does nothing if a default ACL has decided that.
void admit_directory_readers(const std::string& path, const std::string& directory_path);

}  // namespace rangesort::storage
