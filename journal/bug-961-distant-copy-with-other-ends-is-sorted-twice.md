# Bug 961: distant copy with other ends is sorted twice

State: fixed

Class: wrong answer

A model reviewer listed it as the remainder of [bug 570](bug-570-grown-copy-beyond-31-partitions-is-sorted-again.md).

## Symptom

A copy of a source that is over 31 partitions away is sorted again with status 0 if its first and its last records have both changed.

## Cause

The `.ends` index had only checksums of those records.

## Fix

The index also has the first four entries of each source's sketch, which do not depend on a record's position. `DistantCandidates` selects a source if two of them are among the first 16 of one new file, and the overlap rule then decides. One entry would not do: it has about 27 significant bits, so 50,000 new files would match every table by chance. A file that selects over 8 sources has a reference block, and selects none.

It remains a sample. By calculation, it finds 99.6% of the copies that keep 90% of the records, and 95% of those that keep 75%. Eight entries would find 99.96% of the latter, for 16 more bytes.

## Cost

A sync with new files reads 32 bytes for each distant source instead of 16, and holds about 200 bytes for each new file. No request is added, unless a candidate's table is read. The index is in no release yet, so its format changed in place. It adds candidates only, and so no kind of refusal.

## Tests

- `test_distant_copy_that_has_changed_at_both_ends_is_not_sorted` in `tests/known_bugs/test_known_repeated_deliveries.py`
- `src/dataset/distant_candidates_test.cc`
