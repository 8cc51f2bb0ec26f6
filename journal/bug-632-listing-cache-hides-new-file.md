# Bug 632: listing cache hides new file

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 49](bug-049-caching-mount-hides-input.md).

[Bug 967](bug-967-cache-outside-the-mount-table-hides-new-file.md) has the remainder.

## Symptom

A cache of sshfs beneath unionfs hid a new file, which was left out with status 0. So could any daemon of the plain type `fuse`. On sshfs, `late_files` came from the cache.

## Cause

Overlays and the plain type were trusted, and the listing for late files did not use the guard.

## Fix

The plain type is refused like any unknown one, unless its source in the mount table is a directory, as with bindfs. An overlay is refused if a caching mount is beneath that source; if the table names no source, if the host has any such mount. The listing for late files waits for the cache like the others.

Refusing the plain type outright was rejected, since bindfs has it.

## Cost

`--include MOUNT_POINT` is needed for a daemon without a subtype, and for unionfs or mergerfs on a host with an unrelated caching mount. A commit on sshfs with a cache takes 21 s longer. A cache that the mount table does not show, as on another host or covered by the overlay itself, stays invisible.

## Tests

`test_overlay_is_refused_only_above_a_cache`, `test_daemon_without_a_subtype_or_a_source_directory_is_refused` and `test_cache_of_sshfs_hides_no_late_file` in `tests/faults/test_caching_mounts.py`.
