# Bug 124: a repeat sorts files twice if only a night's first output was deleted

State: fixed

Found by the model tester "operations" (find 9), on 2b3457f.

## Symptom

The new first output and the remaining `-late-1` both held the late file, with exit 0.

## Cause

The search for a night's outputs stopped at the absent first one, and its job excluded nothing of that night.

## Fix

The search goes on to the late outputs, and a new first job excludes them. The comparison at the end of each command (bug 16) reports a pair that already exists.

The model tester "window" (find 6) found that a late output after a gap was still missed. Without the first output, the script now probes nine more indexes, and refuses the night if one exists.

## Cost

One more probe for each night without an output, and nine for tonight.

## Tests

`test_late_output_that_outlives_the_first_one_is_not_sorted_again` in `tests/integration/test_nightly_window.py`. Before the fix, the two outputs were refused as duplicates. The original script passes.

`test_late_output_after_a_gap_refuses_a_new_first_output` in `tests/integration/test_nightly_options.py` got status 0 before that repair.
