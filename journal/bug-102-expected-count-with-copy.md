# Bug 102: with a skipped raw copy, no --expect-records value is accepted

State: fixed

Found by the model tester "input" (find 7), on 2b3457f.

## Symptom

The count without the copy was refused. The count with it failed after all maps.

## Cause

`check_record_count` (`src/input/input_listing.cc`) counts before copies are skipped, and `InputSeal::confirm_input` afterwards.

## Fix

With `--duplicate-files skip`, the listing of several files refuses only a count that is too small. The job checks the count without the copies after its maps. The model tester "input3" (find 5) found that `--dry-run` still refused the right count; it now gives a notice.

## Cost

With that option, too many records are reported only after the maps, with exit status 1.

## Tests

`test_expect_records_counts_without_a_skipped_raw_copy` in `tests/integration/test_input_acceptance.py` was refused before, and so was its dry run. `test_expect_records_refuses_other_counts_although_copies_are_skipped` has the wrong counts. The original script passes.
