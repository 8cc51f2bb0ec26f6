# Bug 676: unreadable segment blocks all jobs

State: open

Class: hang

Cause: Coordinator's state log

Known issue: A coordinator that is killed while MinIO stalls on a lost host leaves an unreadable segment, which blocks all jobs until that host returns.

It is what release 2.0 left of [bug 79](bug-079-unreadable-log-segment.md), as a model tester's review of the journal found.
