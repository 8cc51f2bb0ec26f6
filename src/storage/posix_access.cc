#include "storage/posix_access.h"

#include <endian.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "storage/storage_errors.h"

namespace rangesort::storage {
namespace {

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";
constexpr const char* kSecurityLabel = "security.selinux";
constexpr const char* kAttributeNames[] = {kAccessAcl, kDefaultAcl, "system.nfs4_acl",
                                           kSecurityLabel};

// Without an ACL, the group is irrelevant if its members have the permissions of everybody else,
// and new files do not inherit it.
bool does_group_affect_access(const AccessRules& rules) {
  return rules.attributes.size() > rules.attributes.count(kSecurityLabel) ||
         (rules.mode & S_ISGID) != 0 || (rules.mode & S_IRWXG) >> 3 != (rules.mode & S_IRWXO);
}

// Gives the owner an entry of its own in the ACL, which lasts when the owner changes. The first
// entry of an ACL is the owner's, and those of named users follow it.
void add_owner_to_acl(AccessRules& rules) {
  const auto acl = rules.attributes.find(kAccessAcl);
  if (acl == rules.attributes.end()) return;
  const posix_acl_xattr_entry entry{htole16(ACL_USER), htole16((rules.mode & S_IRWXU) >> 6),
                                    htole32(rules.owner)};
  acl->second.insert(sizeof(posix_acl_xattr_header) + sizeof(entry),
                     reinterpret_cast<const char*>(&entry), sizeof(entry));
}

}  // namespace

bool is_access_attribute(std::string_view name) {
  return std::ranges::count(kAttributeNames, name) > 0;
}

bool admits_everyone(const AccessRules& rules) {
  constexpr mode_t kReadBits = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
  return (rules.mode & kReadBits) == kReadBits && !rules.attributes.contains(kAccessAcl) &&
         !rules.attributes.contains(kDefaultAcl);
}

Result<AccessRules> read_access_rules(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return make_errno_error(errno, "stat", path);
  AccessRules rules{status.st_uid, status.st_gid, status.st_mode & ALLPERMS};
  std::string buffer(XATTR_SIZE_MAX, '\0');
  for (const char* name : kAttributeNames) {
    const ssize_t size_bytes = ::getxattr(path.c_str(), name, buffer.data(), buffer.size());
    if (size_bytes >= 0) {
      rules.attributes[name] = buffer.substr(0, size_bytes);
    } else if (errno != ENODATA && errno != ENOTSUP) {
      return make_errno_error(errno, fmt::format("getxattr name={}", name), path);
    }
  }
  return rules;
}

Result<bool> apply_access_rules(const std::string& path, const AccessRules& rules) {
  RS_ASSIGN_OR_RETURN(AccessRules current, read_access_rules(path));
  if (current == rules) return false;
  if ((current.owner != rules.owner || current.group != rules.group) &&
      ::chown(path.c_str(), rules.owner, rules.group) != 0) {
    return make_errno_error(errno, "chown", path);
  }
  for (const auto& [name, value] : current.attributes) {
    if (!rules.attributes.contains(name) && ::removexattr(path.c_str(), name.c_str()) != 0) {
      return make_errno_error(errno, fmt::format("removexattr name={}", name), path);
    }
  }
  // Before the ACLs, because chmod rewrites an NFSv4 ACL.
  if (::chmod(path.c_str(), rules.mode) != 0) return make_errno_error(errno, "chmod", path);
  RS_ASSIGN_OR_RETURN(current, read_access_rules(path));
  for (const auto& [name, value] : rules.attributes) {
    if (current.attributes[name] != value &&
        ::setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0) {
      return make_errno_error(errno, fmt::format("setxattr name={}", name), path);
    }
  }
  return true;
}

Result<AccessRules> make_replacement_rules(const std::string& path) {
  RS_ASSIGN_OR_RETURN(AccessRules rules, read_access_rules(path));
  // Only root can choose the owner, and only root or a member the group.
  if (::geteuid() == 0) return rules;
  if (rules.group != ::getegid() && ::group_member(rules.group) == 0) {
    if (does_group_affect_access(rules)) {
      return make_storage_error(
          StatusCode::kInvalidArgument, path,
          "the output directory has group={}, which user={} cannot keep when it replaces the "
          "directory: add the user to that group, or use a new directory below this one",
          rules.group, ::geteuid());
    }
    rules.group = ::getegid();
  }
  if (rules.owner != ::geteuid()) add_owner_to_acl(rules);
  rules.owner = ::geteuid();
  return rules;
}

void admit_directory_readers(const std::string& path, const std::string& directory_path) {
  struct stat file {};
  struct stat directory {};
  if (::stat(path.c_str(), &file) != 0 || ::stat(directory_path.c_str(), &directory) != 0 ||
      (file.st_mode & S_IROTH) != 0 ||
      ::getxattr(directory_path.c_str(), kDefaultAcl, nullptr, 0) >= 0) {
    return;
  }
  mode_t read_bits = directory.st_mode & (S_IRGRP | S_IROTH);
  const uid_t owner = ::geteuid() == 0 ? directory.st_uid : file.st_uid;
  if ((owner != file.st_uid || directory.st_gid != file.st_gid) &&
      ::lchown(path.c_str(), owner, directory.st_gid) != 0 && (read_bits & S_IROTH) == 0) {
    return;
  }
  // With an ACL, the directory's group bits are its mask, and not the rights of its group.
  if ((read_bits & S_IROTH) == 0 &&
      ::getxattr(directory_path.c_str(), kAccessAcl, nullptr, 0) >= 0) {
    read_bits = 0;
  }
  if ((read_bits & ~file.st_mode) == 0) return;
  ::fchmodat(AT_FDCWD, path.c_str(), (file.st_mode & ACCESSPERMS) | read_bits, AT_SYMLINK_NOFOLLOW);
}

}  // namespace rangesort::storage
