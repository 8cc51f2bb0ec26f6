# Bug 102: with a skipped raw copy, no --expect-records value is accepted

State: open

Known issue: With `--duplicate-files skip` and an uncompressed file that was sent twice, every `--expect-records` value is refused or fails. Remove or `--exclude` the copy.

Found by the model tester "input" (find 7), on 2b3457f.

## Symptom

The count without the copy was refused. The count with it failed after all maps.

## Cause

`check_record_count` (`src/input/input_listing.cc`) counts before copies are skipped, and `InputSeal::confirm_input` afterwards.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_expect_records_counts_without_a_skipped_raw_copy`. It passes the count without the copy, which is the one that should succeed.
