// The directory beneath an absent mount looks like storage whose files were deleted, and accepts
// writes. So a process remembers the mount points that it had at its start or has used since, and a
// path below one that is no longer mounted is unavailable. All paths are normalized. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace rangesort::storage {

// Names the file of persist_known_mounts instead of the coordinator's default.
inline constexpr char kKnownMountsVariable[] = "RANGESORT_KNOWN_MOUNTS_FILE";

// From now on keeps the used mount points in the local file `file_path` too, one on each line, so
// that they outlive this process. Deleting its lines forgets a mount. A line of another `owner` is
// from a process with other mounts, or from this one under a former host name, so it applies only
// while its mount point is an empty directory or does not exist. An empty owner is every process.
// The mounts of the start are saved too, with the rule of another owner: a standby has used none,
// and the mount of a symbolic link is not that of the resolved path. Their owner also waits for
// one that is empty and shows another source directory, and only it lists one that is missing.
// A missing file, or another file at that path, forgets nothing: a background thread
// saves the mounts there again. Call it at most once.
void persist_known_mounts(std::string file_path, std::string owner);

// Makes that thread check the file now. Waits for at most 1 s, since the file's mount may hang.
void sync_known_mounts();

// Returns kUnavailable if `path` is on a known mount that is absent. Otherwise remembers its mount.
Status check_mount(const std::string& path);

// As check_mount, before an access: first lets an automounter restore a mount that has expired.
Status trigger_and_check_mount(const std::string& path);

// As check_mount, for a path that has just failed with `error`, and that may have symbolic links.
// Returns `error` unless an absent mount explains it.
Status explain_by_absent_mount(const std::string& path, Status error);

// Returns the names in a directory at or below which a known mount may be absent. An automounter
// removes them.
std::vector<std::string> list_absent_mount_names(const std::string& directory_path);

}  // namespace rangesort::storage
