# Bug 110: a completed upload warns for ever

State: fixed

Found by the model tester "clients" (find 13), on 2b3457f.

## Symptom

A night omitted `b.dat.part`. Its late output held `b.dat`, but a read of both still warned.

## Cause

Readers compared whole URLs, and an upload always changes its name.

## Fix

Under the rule of [bug 44](bug-044-merged-read-hides-late-file.md), a URL also counts as held without its upload suffix. Merges would otherwise have inherited the false warning.

## Cost

None.

## Tests

In `tests/integration/test_merge_warnings.py`: `test_merged_read_does_not_warn_of_an_upload_that_a_late_output_holds`, which got the warning on 1.2, and for both readers `test_repaired_file_is_not_reported_where_it_is_held`. The original script passes.
