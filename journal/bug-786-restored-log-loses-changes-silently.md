# Bug 786: restored log loses changes silently

State: open

Class: loss

Cause: Backups of a dataset

Known issue: If all of `_dataset` is replaced by an earlier copy, later expiries, pending entries and other changes without an output are gone silently.

It is what release 2.0 left of [bug 341](bug-341-lost-entry-without-output.md), as a model tester's review of the journal found.

## Attempts

Not attempted in code. Only a file outside `_dataset` could show the loss. Writers that only tag or acknowledge need access to `_dataset` alone, so they could not write it; each opening would need another listing; and a live backup that copied it after the log would not open. A restore of the whole root loses the same changes, and no file can show that.
