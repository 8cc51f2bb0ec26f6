# Bug 786: restored log loses changes silently

State: open

Class: loss

Cause: Backups of a dataset

Known issue: If all of `_dataset` is replaced by an earlier copy, later expiries, pending entries and other changes without an output are gone silently.

It is what release 2.0 left of [bug 341](bug-341-lost-entry-without-output.md), as a model tester's review of the journal found.

## Attempts

The manual lets an operator give up lost entries by deleting their receipts, and the dataset must then open (bug 752). That leaves the same files as an earlier copy of `_dataset`, so no program can tell the two apart without a second record that the operator would have to delete too.

Such a record was considered, and not built. Only a file outside `_dataset` could show the loss. Writers that only tag or acknowledge need access to `_dataset` alone, so they could not write it; each opening would need another listing; and a live backup that copied it after the log would not open. A restore of the whole root loses the same changes, and no file can show that.

## Independent review

It holds for the files below the root, but a witness need not be there. A coordinator's monitor has read later versions, and local commands already keep a record for each dataset in `~/.local/state/rangesort`. Left to try: keep the highest version and its checksum in both, and refuse a log that lacks it unless an option gives it up. A new host would remain exposed.
