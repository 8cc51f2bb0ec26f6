# Bug 838: merge reports repair without evidence as omitted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A merge with the repair of an omitted file still lists that file, so `--strict` fails, if the file had no readable record, if a map found its fault and a checksum file lists it, or if an earlier release omitted it. The same holds for a removed source that returns. No record is missing.

It is the remainder of [bug 628](bug-628-merge-reports-repaired-file-as-omitted.md), and was listed with the fix of [bug 965](bug-965-merge-takes-next-delivery-for-a-repair.md). Release 2.0 has it too.

## What is fixed

A file whose fault a map has found, such as a cut gzip file, now gets its `readable_head` at the publication, if it still has the version that the map has read. The coordinator reads it, since a worker would need a second decoder outside its memory budget. That costs three requests or more for each such file.

## What remains

Without a readable record, or without the hashes, a repair equals the next delivery under that name, and the warning is the safe result. A job records no version for a bad file that a checksum file lists. A removed source has a digest in the output's input list, but a merge knows the new file's only after its maps; that comparison was not built.

## Tests

- `test_only_the_repair_of_an_omitted_file_ends_its_warning` in `tests/integration/test_merge_warnings.py`
- The expected failure is in `tests/known_bugs/test_known_silent_omissions.py`.
