# Bug 612: change feed repeats unchanged records of large key

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

If over 128 MiB of one key's records have changed, the feed also deletes and inserts unchanged records.

## Cause

Unmatched records of one key were emitted once they filled 128 MiB.

## Fix

`UnmatchedRecords` divides them by hash among 32 temporary files, recursively, and cancels within each. Reading the key again for each part would be quadratic, and a refusal would stop billing for good.

## Cost

Space in `$TMPDIR` for such a key only.

## Tests

- `src/output/unmatched_records_test.cc`, and `test_change_feed_of_a_large_key_has_no_unchanged_record`
