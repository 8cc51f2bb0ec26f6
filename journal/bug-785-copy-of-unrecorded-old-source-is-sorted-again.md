# Bug 785: copy of unrecorded old source is sorted again

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: A copy is sorted again if its original was an absent source of 1.0 at the adoption, or a late copy that 1.2 left to a night that was deleted before it.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Why the log cannot decide

Release 1.0 recorded only a source's URL, size and modification time. A new file of that size in the same partition, or with that time too in another, is pending. One with only the size in another partition is a copy in one history, and the next batch of a depot with a fixed batch size in the other. The log is the same in both. For the late copy of release 1.2, no file that remains mentions its content.

## Options, none of them built

| Option | Why not |
|---|---|
| Report every file of that size | A depot with a fixed batch size would need a step for each file of 31 nights. |
| Derive the checksum from the manifest's, less those of the other files | It works only if one source is absent, and an archived night lacks all. |
| Search the adopted output for the new file's records | It decides the case of release 1.0, and is the fix left to try. The classification has only digests and no keys, and also runs in the coordinator's claim. |

## Independent review

The log cannot decide, but a program can: the adopted output has the records. The search that the table names is left to try. For the late copy of release 1.2 the argument holds.

## Tests

- `test_copy_of_an_absent_source_of_release_1_0_is_not_sorted` in `tests/known_bugs/test_known_overlaps.py`, an expected failure
