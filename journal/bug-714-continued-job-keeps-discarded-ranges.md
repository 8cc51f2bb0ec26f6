# Bug 714: continued job keeps discarded ranges

State: open

Class: broken promise

Cause: Full disks

Known issue: On S3 or across a restart, a job that is continued with another `--compression` or a corrected file keeps its discarded ranges, and can fail with `output_unwritable`.

It is what release 2.0 left of [bug 97](bug-097-discarded-ranges-fill-output.md), as a model tester's review of the journal found.
