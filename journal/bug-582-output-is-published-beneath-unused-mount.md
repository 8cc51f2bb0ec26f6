# Bug 582: output is published beneath unused mount

State: open

Class: loss

Cause: Absent mounts

Known issue: An output on an absent mount that is not in `/etc/fstab`, and that no job or leader has used, is published beneath the mount point with status 0, and is invisible after the remount.

It is what release 2.0 left of [bug 7](bug-007-output-beneath-mount-point.md), as a model tester's review of the journal found.

## What is fixed

A path below an entry of `/etc/fstab` that is not mounted is unavailable, whatever any process has seen. Entries with `noauto` do not count, nor does a mount point that holds files: cloud images list an optional disk at `/mnt`, which hosts without it use as a plain directory. Empty directories beneath the mount point do not excuse it. The cost is one read of that file each second in which a process checks a path. The tests are in `tests/faults/test_configured_mounts.py`.

## What remains

| | History A | History B |
|---|---|---|
| Before | The host's disk for `/data` has been absent since before the cluster's first start. | `/data` is a new directory. |
| Observable in a container, or if a script or a systemd unit mounts the disk | An empty `/data`, no entry in `/etc/fstab`, no record | The same |
| Right result | Wait | Publish |

The only default that covers A refuses every new output directory.

The expected failure is in `tests/known_bugs/test_known_absent_mounts.py`.

## Independent review

It holds in a container and for a mount by a script. A systemd mount unit is a readable file, like `/etc/fstab`. Left to try: read the `Where=` of enabled mount units. The record of [bug 552](bug-552-local-sync-commits-beneath-absent-mount.md) is kept for each user and host, so a local sync by another one has this bug too.
