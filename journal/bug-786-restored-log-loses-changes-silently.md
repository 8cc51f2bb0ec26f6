# Bug 786: restored log loses changes silently

State: open

Class: loss

Cause: Backups of a dataset

Known issue: If all of `_dataset` is replaced by an earlier copy, later expiries, pending entries and other changes without an output are gone silently.

It is what release 2.0 left of [bug 341](bug-341-lost-entry-without-output.md), as a model tester's review of the journal found.
