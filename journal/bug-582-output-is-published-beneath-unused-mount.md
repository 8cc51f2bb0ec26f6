# Bug 582: output is published beneath unused mount

State: open

Class: loss

Cause: Absent mounts

Known issue: An output on an absent mount that no job or leader has used is published beneath the mount point with status 0, and is invisible after the remount.

It is what release 2.0 left of [bug 7](bug-007-output-beneath-mount-point.md), as a model tester's review of the journal found.
