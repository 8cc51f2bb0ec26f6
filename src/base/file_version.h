// The version of a file is its ETag on S3, and MTIME:INODE:CTIME on POSIX, where a program can
// restore the modification time but not the change time. The device number is left out, because it
// differs between the hosts of a shared mount.
#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace rangesort {

inline constexpr char kVersionSeparator = ':';

// `pinned` may lack trailing components, which are then not compared: rangesort 1.0 stored only the
// modification time of an input file, and no version of a range file.
inline bool is_same_version(std::string_view pinned, std::string_view current) {
  return current.starts_with(pinned) && (pinned.empty() || current.size() == pinned.size() ||
                                         current[pinned.size()] == kVersionSeparator);
}

// Returns a version that stays valid after link, unlink, rename and chmod.
inline std::string remove_change_time(std::string_view version) {
  const size_t inode_offset = version.find(kVersionSeparator) + 1;
  return std::string(version.substr(0, version.find(kVersionSeparator, inode_offset)));
}

// Returns the part of a version that rangesort 1.0 stored too, and that `cp -p` preserves.
inline std::string_view get_version_time_or_etag(std::string_view version) {
  return version.substr(0, version.find(kVersionSeparator));
}

// Returns the change time in seconds since 1970, or 0 if the version has none.
inline int64_t get_change_unix_seconds(std::string_view version) {
  const size_t offset = version.rfind(kVersionSeparator);
  int64_t seconds = 0;
  if (offset != version.find(kVersionSeparator)) {
    std::from_chars(version.data() + offset + 1, version.data() + version.size(), seconds);
  }
  return seconds;
}

// Whether the file system keeps times in whole seconds. `touch` cannot set a change time, so the
// modification time decides only for a version without one.
inline bool has_whole_second_times(std::string_view version) {
  const bool has_change_time = version.find(kVersionSeparator) != version.rfind(kVersionSeparator);
  return (has_change_time ? version : get_version_time_or_etag(version)).ends_with(".000000000");
}

// For versions from different mounts or times. FUSE and CIFS mounts may number their inodes
// independently, and anew whenever the kernel drops one from its cache.
inline bool is_same_version_ignoring_inode(std::string_view pinned, std::string_view current) {
  const std::string_view change_time = pinned.substr(remove_change_time(pinned).size());
  return is_same_version(get_version_time_or_etag(pinned), current) &&
         current.ends_with(change_time);
}

// For versions from different hosts. An sshfs client sees only the second of a modification time,
// and its server all of it. Listings are compared exactly, so the seal catches what this accepts.
inline bool is_same_version_across_hosts(std::string_view pinned, std::string_view current) {
  if (has_whole_second_times(pinned) == has_whole_second_times(current)) {
    return is_same_version_ignoring_inode(pinned, current);
  }
  return current.starts_with(pinned.substr(0, pinned.find('.') + 1));
}

}  // namespace rangesort
