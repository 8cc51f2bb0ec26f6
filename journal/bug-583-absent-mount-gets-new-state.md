# Bug 583: absent mount gets new state

State: open

Class: loss

Cause: Absent mounts

Known issue: With no saved id and only new workers, an absent mount of `--state` that is not in `/etc/fstab` gets a new state, and the accepted jobs are not seen.

It is what release 2.0 left of [bug 7](bug-007-output-beneath-mount-point.md), as a model tester's review of the journal found.

## What is fixed

A coordinator creates no state below an unmounted entry of `/etc/fstab`; see [bug 582](bug-582-output-is-published-beneath-unused-mount.md). The test is `test_no_state_is_created_beneath_a_mount_that_was_never_present` in `tests/faults/test_configured_mounts.py`.

## What remains

A new container with an empty `--state`, no saved id and only new workers sees exactly what the first start of a cluster sees.

A model reviewer proposed that only a separate command create a state. That would close the bug, and was not built: the documented start of every release would stop working for a new cluster, a bug round adds no commands, and deployments that run the step before each start, as an init container does, would be where they are now. `--cluster-id ID` gives the same protection to whoever takes one step after the first start.

The expected failure is in `tests/known_bugs/test_known_absent_mounts.py`.

## Independent review

It holds for a process without any record. Reading systemd's mount units, as proposed for bug 582, would narrow it. Only a declared first start would close it.
