# Bug 952: own files hide absent configured mount

State: fixed

Class: loss

Found by a model tester of the fixes. Release 2.0 has it too: it is a gap in the fix of bug 582, which claims this case. `dataset sync`, and `submit` with the scratch elsewhere, do notice the absent mount.

## Symptom

`sort`, or a job with a worker whose scratch is on the same disk, publishes with status 0 beneath an
unmounted entry of `/etc/fstab`, and the output is invisible after the mount.

## Cause

`check_configured_mounts` (`src/storage/configured_mounts.cc`) accepts a mount point for which `has_files` finds any file, and rangesort creates files there before any check. `SortDirectories::create_and_lock` (`src/launcher/sort_directories.cc`) writes the lock file of `.rangesort-sort-HASH` beside the output, so the check never applies to `sort`. A worker does the same in its `--scratch`, which then disables the check for every process of the host.

## Fix

`sort` and `cluster` check for the mount before they create their lock file, and a worker's scratch
subdirectory does not count as a file.

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_952_own_files_hide_absent_configured_mount.py`
