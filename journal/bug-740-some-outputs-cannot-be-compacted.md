# Bug 740: some outputs cannot be compacted

State: open

Class: broken promise

Cause: Export and compaction

Known issue: An output of release 1.0, or one with too many ranges and retractions, cannot be compacted or mapped, and fails with `plan_impossible`.

It is what release 2.0 left of [bug 405](bug-405-long-record-prevents-export.md), as a model tester's review of the journal found.
