# Bug 838: merge reports repair without evidence as omitted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A merge with the repair of an omitted file still lists that file, so `--strict` fails, if the file had no readable record, if a map found its fault (as in a cut gzip file or bad text), or if an earlier release omitted it. The same holds for a removed source that returns. No record is missing.

It is the remainder of [bug 628](bug-628-merge-reports-repaired-file-as-omitted.md), and was listed with the fix of [bug 965](bug-965-merge-takes-next-delivery-for-a-repair.md). Release 2.0 has it too.

## What is left to try

A map that finds a bad file can report the hashes of its first records in `BadFile.readable_head`. A removed source has a digest in the output's input list, which a merge can compare.

## Tests

The expected failure is in `tests/known_bugs/test_known_silent_omissions.py`.
